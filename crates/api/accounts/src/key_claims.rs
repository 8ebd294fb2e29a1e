//! Uploading a device's keys, and claiming other devices' one-time keys.

use std::collections::BTreeMap;

use futures::{FutureExt, StreamExt, future::join, stream};
use halyard_cluster::stamped;
use halyard_http::{ApiResult, Client, Ctx, Entries, Routes, Services, Signed, SpeltOut};
use halyard_model::{Error, Json, Result};
use halyard_protocol::{
    Stamp,
    accounts::{ClaimKeys, PreKey, UploadKeys},
};
use ruma::{
    OwnedDeviceId, OwnedOneTimeKeyId, OwnedUserId,
    api::{
        client::keys::{claim_keys, upload_keys},
        federation::keys::claim_keys::v1::{self as server_claim, OneTimeKeyClaims, OneTimeKeys},
    },
    encryption::OneTimeKey,
    serde::Raw,
};
use serde::Deserialize;
use serde_json::json;

use crate::{FAN_OUT, remote};

pub fn routes() -> Routes {
    Routes::new().ruma(upload).ruma(claim).ruma(answer_server)
}

pub fn pre_keys(keys: BTreeMap<OwnedOneTimeKeyId, Raw<OneTimeKey>>) -> Vec<PreKey> {
    let pre_key = |(id, key): (OwnedOneTimeKeyId, _)| PreKey {
        algorithm: id.algorithm().to_string(),
        name: id.key_name().to_string(),
        key: Json::from(&key),
    };
    keys.into_iter().map(pre_key).collect()
}

async fn upload(
    ctx: Ctx,
    Client { user, device, body, .. }: Client<upload_keys::v3::Request>,
) -> ApiResult<upload_keys::v3::Response> {
    let command = UploadKeys {
        user,
        device,
        device_keys: body.device_keys.as_ref().map(Json::from),
        one_time: pre_keys(body.one_time_keys),
        fallback: pre_keys(body.fallback_keys),
    };
    let mut counts = ctx.cluster.write(command).await?.one_time;
    // Clients that find no count upload nothing, so a zero is spelled out.
    counts.entry("signed_curve25519".into()).or_default();
    let counts = counts.into_iter().map(|(algorithm, count)| (algorithm.into(), count.into()));
    Ok(upload_keys::v3::Response::new(counts.collect()))
}

/// The keys that were claimed, and why any user's could not be. The request must have passed the fence.
async fn claim_local(
    services: &Services,
    claims: OneTimeKeyClaims,
) -> (OneTimeKeys, Option<Error>) {
    // Tells the partitions of any loss of history, which a request's own stamp may be too old for.
    let stamp = Some(Stamp::of_request(&services.feed.current()));
    let claiming = stream::iter(claims).map(|(user, devices)| {
        let algorithms = devices.into_iter().map(|(id, kind)| (id, kind.to_string())).collect();
        let claim = services.cluster.write(ClaimKeys { user: user.clone(), algorithms });
        stamped(stamp, claim).map(|it| (user, it))
    });
    let mut outcomes = claiming.buffer_unordered(FAN_OUT);
    let (mut keys, mut failure) = (OneTimeKeys::new(), None);
    while let Some((user, outcome)) = outcomes.next().await {
        let claimed = outcome.unwrap_or_else(|error| {
            // One claim in doubt puts the request in doubt.
            failure =
                failure.take().filter(|it| matches!(it, Error::Unavailable(_))).or(Some(error));
            Vec::new()
        });
        for (device, PreKey { algorithm, name, key }) in claimed {
            let id = format!("{algorithm}:{name}").try_into().expect("it was uploaded as an id");
            keys.entry(user.clone()).or_default().insert(device, [(id, Raw::from(&key))].into());
        }
    }
    (keys, failure)
}

/// A claimed key is used up, so a request fails only if it has none to hand over.
fn unless_empty(keys: OneTimeKeys, failure: Option<Error>) -> Result<OneTimeKeys> {
    failure.filter(|_| keys.is_empty()).map_or(Ok(keys), Err)
}

#[derive(Deserialize)]
struct Claimed {
    one_time_keys:
        Entries<OwnedUserId, Entries<OwnedDeviceId, Entries<OwnedOneTimeKeyId, Raw<OneTimeKey>>>>,
}

async fn claim(
    ctx: Ctx,
    Client { body, .. }: Client<claim_keys::v3::Request>,
) -> ApiResult<SpeltOut<claim_keys::v3::Response>> {
    let (local, remote) = remote::split_by_server(&ctx, body.one_time_keys);
    let asking = remote::ask_each(&ctx, remote, server_claim::Request::new, body.timeout);
    let ((mut keys, failure), (answers, mut failures)) =
        join(claim_local(&ctx, local), asking).await;
    for (server, Claimed { one_time_keys }) in answers {
        for (user, devices) in remote::own_users(&ctx, &server, one_time_keys) {
            let devices = devices.0.into_iter().map(|(device, keys)| (device, keys.0));
            keys.insert(user, devices.filter(|(_, keys)| !keys.is_empty()).collect());
        }
    }
    if let Some(error) = &failure {
        failures.insert(ctx.server_name.to_string(), json!({ "message": error.to_string() }));
    }
    let mut response = claim_keys::v3::Response::new(unless_empty(keys, failure)?);
    response.failures = failures;
    Ok(SpeltOut(response, r#"{"failures":{}}"#))
}

async fn answer_server(
    ctx: Ctx,
    Signed { body, .. }: Signed<server_claim::Request>,
) -> ApiResult<server_claim::Response> {
    let (local, _) = remote::split_by_server(&ctx, body.one_time_keys);
    ctx.feed.fresh().await?;
    let (keys, failure) = claim_local(&ctx, local).await;
    Ok(server_claim::Response::new(unless_empty(keys, failure)?))
}
