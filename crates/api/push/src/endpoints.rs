//! Setting and listing pushers.

use futures::future::try_join_all;
use halyard_cluster::unless;
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes, Services, check_choice};
use halyard_model::{Error, Json, Result};
use halyard_protocol::push::{
    FindPushers, ListPushers, Pusher, PusherId, SetPusher, SignPushKey, sign_of_key,
};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedUserId,
    api::client::push::{
        PusherIds, PusherKind,
        get_pushers::v3 as get,
        set_pusher::v3::{self as set, PusherAction},
    },
    serde::Raw,
};

const LONGEST_APP_ID: usize = 64;
const LONGEST_KEY: usize = 512;
const SETTINGS_BYTES: usize = 8 << 10;

pub fn routes() -> Routes {
    Routes::new().ruma(list).ruma(set)
}

async fn list(ctx: Ctx, request: Client<get::Request>) -> ApiResult<JsonReply<Raw<()>>> {
    let pushers = ctx.read(ListPushers { user: request.user }).await?;
    Ok(Json::object([("pushers", Json::array(pushers.into_iter().map(|it| it.settings)))]).into())
}

async fn set(ctx: Ctx, request: Client<set::Request>) -> ApiResult<set::Response> {
    let Client { user, device, body, .. } = request;
    let post = match body.action {
        PusherAction::Post(post) => post,
        PusherAction::Delete(ids) => {
            ctx.cluster.write(SetPusher { id: id_of(user, ids)?, pusher: None }).await?;
            return Ok(set::Response::new());
        }
        _ => return Err(Error::invalid_param("A pusher is set or deleted").into()),
    };
    let PusherKind::Http(data) = &post.pusher.kind else {
        return Err(Error::invalid_param("Only pushers of the kind `http` are served").into());
    };
    check_choice("format", data.format.as_ref(), &["event_id_only"])?;
    ctx.peers.check_gateway(&data.url)?;
    let (settings, id) = (Json::of(&post.pusher), id_of(user, post.pusher.ids)?);
    if settings.as_str().len() > SETTINGS_BYTES {
        return Err(Error::too_large(format!("A pusher has at most {SETTINGS_BYTES} bytes")).into());
    }
    let sign = sign_of_key(&id.app, &id.key);
    ctx.cluster.write(SignPushKey { user: id.user.clone(), sign }).await?;
    let (log, set_ts) = (ctx.feed.current(), MilliSecondsSinceUnixEpoch::now().get().into());
    let (since, cursor) = (log.position, log.position);
    let pusher = Some((Pusher { device, settings, set_ts, since, cursor }, log.epoch));
    ctx.cluster.write(SetPusher { id: id.clone(), pusher }).await?;
    if !post.append {
        take_from_others(&ctx, id).await?;
    }
    Ok(set::Response::new())
}

fn id_of(
    user: OwnedUserId,
    PusherIds { app_id: app, pushkey: key, .. }: PusherIds,
) -> Result<PusherId> {
    if app.chars().count() > LONGEST_APP_ID || key.len() > LONGEST_KEY {
        return Err(Error::invalid_param(format!(
            "`app_id` has at most {LONGEST_APP_ID} characters, and `pushkey` {LONGEST_KEY} bytes"
        )));
    }
    Ok(PusherId { user, app, key })
}

/// A phone that has changed hands must not show its last owner's messages.
async fn take_from_others(
    services: &Services,
    PusherId { user, app, key }: PusherId,
) -> Result<()> {
    let (cluster, log, sign) =
        (&services.cluster, &*services.feed.current(), sign_of_key(&app, &key));
    let query = FindPushers::WithKey { app, key };
    let find = |partition| {
        let lacks_it = move || {
            cluster.is_down(partition) && services.worker.lacks_on_roster(log, partition, sign)
        };
        let read = unless(lacks_it, cluster.read_partition(log, partition, query.clone()));
        async { read.await.unwrap_or(Ok(Vec::new())) }
    };
    let found = try_join_all(Vec::from_iter(log.map.partition_ids().map(find))).await?;
    for id in found.into_iter().flatten().filter(|other| other.user != user) {
        services.cluster.write(SetPusher { id, pusher: None }).await?;
    }
    Ok(())
}
