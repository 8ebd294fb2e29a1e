//! Dehydrated devices (MSC3814). A client leaves one behind, with its private keys encrypted, so that the
//! next device to log in finds the room keys that were sent while there was none.

use std::collections::BTreeMap;

use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes, endpoint, parameters};
use halyard_model::{Error, Holder, Json, Life, Result, Session, object};
use halyard_protocol::accounts::{
    Dehydrate, DeleteDehydrated, ReadDehydrated, ReadToDevice, UploadKeys,
};
use ruma::{
    OwnedDeviceId, OwnedOneTimeKeyId, OwnedUserId,
    encryption::OneTimeKey,
    serde::{JsonObject, Raw},
};
use serde::Deserialize;
use serde_json::Value;

use crate::{key_claims::pre_keys, sessions::new_login};

const EVENTS_A_PAGE: u32 = 100;

type Reply = ApiResult<JsonReply<Raw<()>>>;

endpoint!(Put: PUT "/_matrix/client/unstable/org.matrix.msc3814.v1/dehydrated_device");
endpoint!(Get: GET "/_matrix/client/unstable/org.matrix.msc3814.v1/dehydrated_device");
endpoint!(Delete: DELETE "/_matrix/client/unstable/org.matrix.msc3814.v1/dehydrated_device");
endpoint!(GetEvents: GET "/_matrix/client/unstable/org.matrix.msc3814.v1/dehydrated_device/{device_id}/events");
// The proposal's earlier form, which matrix-sdk sends.
endpoint!(PostEvents: POST "/_matrix/client/unstable/org.matrix.msc3814.v1/dehydrated_device/{device_id}/events");

pub fn routes() -> Routes {
    Routes::new().ruma(put).ruma(get).ruma(delete).ruma(get_events).ruma(post_events)
}

fn none_stored() -> Error {
    Error::not_found("You have no dehydrated device")
}

async fn put(ctx: Ctx, client: Client<Put>) -> Reply {
    #[derive(Deserialize)]
    struct Body {
        device_id: OwnedDeviceId,
        initial_device_display_name: Option<String>,
        device_data: JsonObject,
        device_keys: Raw<JsonObject>,
        #[serde(default)]
        one_time_keys: BTreeMap<OwnedOneTimeKeyId, Raw<OneTimeKey>>,
        #[serde(default)]
        fallback_keys: BTreeMap<OwnedOneTimeKeyId, Raw<OneTimeKey>>,
    }

    let (by, Client { user, body, .. }) = (client.session(), client);
    let body: Body = body.0.json()?;
    if !body.device_data.get("algorithm").is_some_and(Value::is_string) {
        return Err(Error::bad_json("`device_data` needs an `algorithm`").into());
    }
    let (device, name) = (body.device_id, body.initial_device_display_name);
    let (mut login, _) =
        new_login(&user, Some(device.clone()), name, Life(rand::random()), Holder::Owner)?;
    login.session = Session::without_token(device.clone(), rand::random());
    let keys = UploadKeys {
        user,
        device: device.clone(),
        device_keys: Some(Json::from(&body.device_keys)),
        one_time: pre_keys(body.one_time_keys),
        fallback: pre_keys(body.fallback_keys),
    };
    ctx.cluster.write(Dehydrate { login, data: Json::of(&body.device_data), keys, by }).await?;
    Ok(object! { "device_id": device }.into())
}

async fn get(ctx: Ctx, Client { user, .. }: Client<Get>) -> Reply {
    let (device, data) = ctx.read(ReadDehydrated { user }).await?.ok_or_else(none_stored)?;
    Ok(object! { "device_id": device, "device_data": data.to_raw() }.into())
}

async fn delete(ctx: Ctx, Client { user, .. }: Client<Delete>) -> Reply {
    let device = ctx.cluster.write(DeleteDehydrated { user }).await?.ok_or_else(none_stored)?;
    Ok(object! { "device_id": device }.into())
}

/// The client goes on while there is a `next_batch`.
async fn get_events(ctx: Ctx, request: Client<GetEvents>) -> Reply {
    let Client { user, body: GetEvents(request), .. } = request;
    let from = parameters(&request.uri, "from").next();
    let (events, last) = page(&ctx, user, &request.path_args, from).await?;
    Ok(match events.is_empty() {
        true => object! { "events": events }.into(),
        false => object! { "events": events, "next_batch": last.to_string() }.into(),
    })
}

/// The client goes on until a page is empty.
async fn post_events(ctx: Ctx, request: Client<PostEvents>) -> Reply {
    #[derive(Deserialize)]
    struct Body {
        next_batch: Option<String>,
    }

    let Client { user, body: PostEvents(request), .. } = request;
    let Body { next_batch } = request.json()?;
    let (events, last) = page(&ctx, user, &request.path_args, next_batch).await?;
    Ok(object! { "events": events, "next_batch": last.to_string() }.into())
}

/// With the number of the last. Reading deletes none, so a client that fails halfway can begin again.
async fn page(
    ctx: &Ctx,
    user: OwnedUserId,
    path_args: &[String],
    token: Option<String>,
) -> Result<(Vec<Raw<JsonObject>>, u64)> {
    let after = token.filter(|it| !it.is_empty()).map_or(Ok(0), |it| it.parse());
    let after = after.map_err(|_| Error::invalid_param("The token is no `next_batch` of ours"))?;
    let frontier = ctx.feed.current();
    let stored = ctx.cluster.read(&frontier, ReadDehydrated { user: user.clone() }).await?;
    let (device, _) = stored
        .filter(|(device, _)| path_args.first().is_some_and(|named| named == device.as_str()))
        .ok_or_else(|| Error::forbidden("That is not your dehydrated device"))?;
    let query = ReadToDevice { user, device, after, limit: EVENTS_A_PAGE };
    let messages = ctx.cluster.read(&frontier, query).await?;
    let last = messages.last().map_or(after, |last| last.number);
    Ok((messages.iter().map(|message| Raw::from(&message.event)).collect(), last))
}
