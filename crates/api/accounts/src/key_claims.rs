//! Uploading a device's keys, and claiming other devices' one-time keys.

use std::collections::BTreeMap;

use futures::future::join;
use halyard_http::{ApiResult, Client, Ctx, Routes, Services, Signed, SpeltOut};
use halyard_model::{Json, Result};
use halyard_protocol::accounts::{ClaimKeys, PreKey, UploadKeys};
use ruma::{
    OwnedOneTimeKeyId,
    api::{
        client::keys::{claim_keys, upload_keys},
        federation::keys::claim_keys::v1::{self as server_claim, OneTimeKeyClaims, OneTimeKeys},
    },
    encryption::OneTimeKey,
    serde::Raw,
};

use crate::{remote, write_all};

pub fn routes() -> Routes {
    Routes::new().ruma(upload).ruma(claim).ruma(answer_server)
}

fn pre_keys(keys: BTreeMap<OwnedOneTimeKeyId, Raw<OneTimeKey>>) -> Vec<PreKey> {
    let pre_key = |(id, key): (OwnedOneTimeKeyId, _)| PreKey {
        algorithm: id.algorithm().to_string(),
        name: id.key_name().to_string(),
        key: Json::from(&key),
    };
    keys.into_iter().map(pre_key).collect()
}

async fn upload(
    ctx: Ctx,
    Client { user, device, body }: Client<upload_keys::v3::Request>,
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

async fn claim_local(services: &Services, claims: OneTimeKeyClaims) -> Result<OneTimeKeys> {
    let users: Vec<_> = claims.keys().cloned().collect();
    let commands = claims.into_iter().map(|(user, devices)| {
        let algorithms = devices.into_iter().map(|(id, kind)| (id, kind.to_string())).collect();
        ClaimKeys { user, algorithms }
    });
    let mut keys = OneTimeKeys::new();
    for (user, claimed) in users.into_iter().zip(write_all(services, commands.collect()).await?) {
        for (device, PreKey { algorithm, name, key }) in claimed {
            let id = format!("{algorithm}:{name}").try_into().expect("it was uploaded as an id");
            keys.entry(user.clone()).or_default().insert(device, [(id, Raw::from(&key))].into());
        }
    }
    Ok(keys)
}

async fn claim(
    ctx: Ctx,
    Client { body, .. }: Client<claim_keys::v3::Request>,
) -> ApiResult<SpeltOut<claim_keys::v3::Response>> {
    let (local, remote) = remote::split_by_server(&ctx, body.one_time_keys);
    let requests = remote.into_iter().map(|(to, claims)| (to, server_claim::Request::new(claims)));
    let asking = remote::ask_each(&ctx, requests.collect(), body.timeout);
    let (local, (answers, failures)) = join(claim_local(&ctx, local), asking).await;
    let mut response = claim_keys::v3::Response::new(local?);
    response.failures = failures;
    for (server, answer) in answers {
        response.one_time_keys.extend(remote::own_users(&server, answer.one_time_keys));
    }
    Ok(SpeltOut(response, r#"{"failures":{}}"#))
}

async fn answer_server(
    ctx: Ctx,
    Signed { body, .. }: Signed<server_claim::Request>,
) -> ApiResult<server_claim::Response> {
    let (local, _) = remote::split_by_server(&ctx, body.one_time_keys);
    Ok(server_claim::Response::new(claim_local(&ctx, local).await?))
}
