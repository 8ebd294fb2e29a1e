//! Answers what keys users have.
//!
//! Another server's keys are asked for each time and never cached, so a lost device-list update
//! cannot leave us handing out a stale list.

use std::time::Duration;

use futures::future::{join, try_join_all};
use halyard_http::{ApiResult, Client, Ctx, Entries, Routes, Services, Signed, SpeltOut};
use halyard_identity::RESERVED_KEY;
use halyard_model::{Error, Json, Result};
use halyard_protocol::accounts::{AddOwnSignatures, NoteCopy, ReadKeys, UserKeys};
use itertools::Itertools;
use ruma::{
    OwnedDeviceId, OwnedUserId, UInt, UserId,
    api::{
        client::keys::get_keys,
        federation::{
            device::get_devices::v1 as server_devices, keys::get_keys::v1 as server_query,
        },
    },
    encryption::{CrossSigningKey, DeviceKeys},
    serde::Raw,
};
use serde::Deserialize;
use serde_json::Value;

use crate::remote::{self, ByUser, Sound, own_users, sound};

const NO_KEYS: &str = r#"{"failures":{}, "device_keys":{},
    "master_keys":{}, "self_signing_keys":{}, "user_signing_keys":{}}"#;

pub fn routes() -> Routes {
    Routes::new().ruma(query).ruma(answer_server).ruma(list_devices_for_server)
}

/// One read for each partition, however many users there are. The error says why some users are left out.
async fn read_local(
    services: &Services,
    users: Vec<OwnedUserId>,
    with_names: bool,
) -> Result<(Vec<(OwnedUserId, UserKeys)>, Option<Error>)> {
    let frontier = &services.feed.fresh().await?;
    let groups =
        users.into_iter().into_group_map_by(|user| frontier.map.partition_of(user.as_str()));
    let reads = groups.into_iter().map(|(partition, users)| async move {
        let query = ReadKeys { users: users.clone(), with_names };
        let read = services.cluster.read_partition(frontier, partition, query);
        let down = || Err(Error::unavailable(format!("partition-{partition} is down")));
        let mut keys =
            match services.cluster.unless_down(partition, read).await.unwrap_or_else(down) {
                Err(error @ Error::Unavailable(_)) => return Ok(Err(error)),
                keys => keys?,
            };
        // Earlier releases let a device have this id, with which no answer could be parsed.
        keys.iter_mut().for_each(|keys| keys.devices.retain(|device, _| device != RESERVED_KEY));
        Ok::<_, Error>(Ok(users.into_iter().zip(keys)))
    });
    let (found, mut failures): (Vec<_>, Vec<_>) =
        try_join_all(reads).await?.into_iter().partition_result();
    Ok((found.into_iter().flatten().collect(), failures.pop()))
}

/// An empty list of devices asks for all of them.
async fn query_local(
    services: &Services,
    wanted: ByUser<Vec<OwnedDeviceId>>,
    reader: Option<&UserId>,
) -> Result<(get_keys::v3::Response, Option<Error>)> {
    let mut response = get_keys::v3::Response::new();
    let (found, failure) =
        read_local(services, wanted.keys().cloned().collect(), reader.is_some()).await?;
    for (user, mut keys) in found {
        let named = &wanted[&user];
        keys.devices.retain(|device, _| named.is_empty() || named.contains(device));
        let devices = keys.devices.into_iter().map(|(device, keys)| (device, Raw::from(&keys)));
        response.device_keys.insert(user.clone(), devices.collect());
        let entry = |key: Option<Json>| key.map(|key| (user.clone(), Raw::from(&key)));
        response.master_keys.extend(entry(keys.signing.master));
        response.self_signing_keys.extend(entry(keys.signing.self_signing));
        if reader == Some(&user) {
            response.user_signing_keys.extend(entry(keys.signing.user_signing));
        }
    }
    Ok((response, failure))
}

#[derive(Deserialize)]
struct RemoteKeys {
    device_keys: Entries<OwnedUserId, Entries<OwnedDeviceId, Sound<DeviceKeys>>>,
    #[serde(default)]
    master_keys: Entries<OwnedUserId, Sound<CrossSigningKey>>,
    #[serde(default)]
    self_signing_keys: Entries<OwnedUserId, Sound<CrossSigningKey>>,
}

async fn query(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_keys::v3::Request>,
) -> ApiResult<SpeltOut<get_keys::v3::Response>> {
    let (local, remote) = remote::split_by_server(&ctx, body.device_keys);
    let asking = remote::ask_each(&ctx, remote, server_query::Request::new, body.timeout);
    let (local, (answers, failures)) = join(query_local(&ctx, local, Some(&user)), asking).await;
    let (mut response, failure) = local?;
    response.failures = failures;
    let failure = failure.map(|error| Value::from_iter([("message", error.to_string())]));
    response.failures.extend(failure.map(|it| (ctx.server_name.to_string(), it)));
    for (server, RemoteKeys { device_keys, master_keys, self_signing_keys }) in answers {
        let devices = own_users(&ctx, &server, device_keys);
        response.device_keys.extend(devices.map(|(user, devices)| (user, sound(devices))));
        let signing = |keys| own_users(&ctx, &server, keys).map(|(user, Sound(key))| (user, key));
        response.master_keys.extend(signing(master_keys));
        response.self_signing_keys.extend(signing(self_signing_keys));
    }
    let others = response.master_keys.iter().filter(|(owner, _)| **owner != user);
    let master_keys = others.map(|(owner, key)| (owner.clone(), Json::from(key))).collect_vec();
    if !master_keys.is_empty() {
        let signed = ctx.read(AddOwnSignatures { user, master_keys }).await?;
        response
            .master_keys
            .extend(signed.into_iter().map(|(owner, key)| (owner, Raw::from(&key))));
    }
    Ok(SpeltOut(response, NO_KEYS))
}

/// Another server cannot be told that an answer lacks some users, and may take them to have no devices.
fn whole<T>((found, failure): (T, Option<Error>)) -> Result<T> {
    failure.map_or(Ok(found), Err)
}

async fn answer_server(
    ctx: Ctx,
    Signed { body, .. }: Signed<server_query::Request>,
) -> ApiResult<server_query::Response> {
    let (local, _) = remote::split_by_server(&ctx, body.device_keys);
    let keys = whole(query_local(&ctx, local, None).await?)?;
    let mut response = server_query::Response::new(keys.device_keys);
    response.master_keys = keys.master_keys;
    response.self_signing_keys = keys.self_signing_keys;
    Ok(response)
}

const COPY_NOTED_WITHIN: Duration = Duration::from_secs(2);

async fn list_devices_for_server(
    ctx: Ctx,
    Signed { origin, body }: Signed<server_devices::Request>,
) -> ApiResult<server_devices::Response> {
    if !ctx.is_local(&body.user_id) {
        return Err(Error::invalid_param("That is not one of our users").into());
    }
    let (user, keys) = whole(read_local(&ctx, vec![body.user_id], false).await?)?.remove(0);
    let (stream_id, is_empty) = (keys.stream_id, keys.devices.is_empty());
    let note = NoteCopy { user: user.clone(), server: origin, stream_id, is_empty };
    // A partition that takes no writes, as on full disks, must still give out keys.
    let noting = tokio::spawn(async move { ctx.cluster.write(note).await });
    let _ = tokio::time::timeout(COPY_NOTED_WITHIN, noting).await;
    let mut response = server_devices::Response::new(user, UInt::new_saturating(keys.stream_id));
    let describe = |(device, keys)| server_devices::UserDevice::new(device, Raw::from(&keys));
    response.devices = keys.devices.into_iter().map(describe).collect();
    response.master_key = keys.signing.master.as_ref().map(Raw::from);
    response.self_signing_key = keys.signing.self_signing.as_ref().map(Raw::from);
    Ok(response)
}
