//! Sends messages to devices, here and on other servers.
//!
//! Each recipient's inbox, and each other server's queue, is written by its own command, and the
//! sender is answered when all have committed. Every part carries the same delivery id, so after a
//! failure halfway a retry fills in the rest and repeats nothing. Such a failure is a 503, since a
//! 429 says that nothing happened.

use std::collections::BTreeMap;

use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join},
    stream,
};
use halyard_http::{ApiResult, Client, Ctx, Repeatable, Routes, Sender, Services};
use halyard_identity::nests_too_deeply;
use halyard_model::{Error, Json, Result};
use halyard_protocol::{
    accounts::{DeliverToDevice, Delivery},
    outgoing::QueueEdu,
};
use ruma::{
    OwnedUserId,
    api::{
        client::to_device::send_event_to_device as send,
        federation::transactions::edu::{DirectDeviceContent, DirectDeviceMessages, Edu},
    },
    to_device::DeviceIdOrAllDevices,
};
use serde::Serialize;

use crate::{FAN_OUT, remote, write_all};

const MAX_MESSAGE_BYTES: usize = 65_536;
const MAX_SERVERS: usize = 1000;
const MAX_TYPE_BYTES: usize = 255;
/// Servers size a transaction for EDUs of 64 KiB. One that they refuse would block all behind it.
const PART_BYTES: usize = 60_000;
const PUNCTUATION_BYTES: usize = 10;

pub fn routes() -> Routes {
    Routes::new().ruma(send)
}

fn hash(parts: &[&str]) -> u128 {
    let hash = blake3::hash(Json::of(parts).as_str().as_bytes());
    u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub fn check(kind: &str, messages: &DirectDeviceMessages) -> Result<()> {
    if kind.len() > MAX_TYPE_BYTES {
        return Err(Error::invalid_param(format!("A type has at most {MAX_TYPE_BYTES} bytes")));
    }
    let mut contents = messages.values().flat_map(|devices| devices.values());
    contents.try_for_each(|content| check_content(content.json().get()))
}

pub fn check_content(content: &str) -> Result<()> {
    // A device never acknowledges a message that it cannot parse, or any after it.
    if !content.starts_with('{') || nests_too_deeply(content.as_bytes()) {
        return Err(Error::bad_json("A message's content must be an object, not too deep"));
    }
    if content.len() > MAX_MESSAGE_BYTES {
        return Err(Error::too_large(format!("A message has at most {MAX_MESSAGE_BYTES} bytes")));
    }
    Ok(())
}

/// Puts the messages for our own users in their inboxes, in order. They must have passed [`check`].
pub async fn deliver(services: &Services, batches: Vec<DirectDeviceContent>) -> Result<()> {
    let map = services.cluster.map();
    let mut by_partition = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for (user, delivery) in batches.into_iter().flat_map(deliveries) {
        if services.is_local(&user) {
            let neighbours = by_partition.entry(map.partition_of(user.as_str())).or_default();
            neighbours.entry(user).or_default().push(delivery);
        }
    }
    // Each partition has its share of the places, so one that is down keeps back only its own users' mail.
    let all = by_partition.values().map(BTreeMap::len).sum::<usize>();
    let parts = by_partition.into_values().map(|recipients| async move {
        let places = (FAN_OUT * recipients.len()).div_ceil(all);
        let to_one = |(user, deliveries)| deliver_to(services, user, deliveries);
        stream::iter(recipients).map(Ok).try_for_each_concurrent(places, to_one).await
    });
    join_all(Vec::from_iter(parts)).await.into_iter().collect()
}

async fn deliver_to(services: &Services, user: OwnedUserId, mut left: Vec<Delivery>) -> Result<()> {
    while !left.is_empty() {
        // A message to all of a user's devices is stored once for each.
        services.quotas.require_share_left(&services.cluster, user.as_str())?;
        let command = DeliverToDevice { user: user.clone(), deliveries: left.clone() };
        left.drain(..services.cluster.write(command).await?);
    }
    Ok(())
}

fn deliveries(batch: DirectDeviceContent) -> impl Iterator<Item = (OwnedUserId, Delivery)> {
    #[derive(Serialize)]
    struct Event<'a, C> {
        #[serde(rename = "type")]
        kind: &'a str,
        sender: &'a str,
        content: C,
    }

    let (kind, sender) = (batch.ev_type.to_string(), batch.sender);
    let id = hash(&[sender.as_str(), batch.message_id.as_str()]);
    batch.messages.into_iter().map(move |(user, devices)| {
        let messages = devices.into_iter().map(|(target, content)| {
            let device = match target {
                DeviceIdOrAllDevices::DeviceId(device) => Some(device),
                DeviceIdOrAllDevices::AllDevices => None,
            };
            (device, Json::of(&Event { kind: &kind, sender: sender.as_str(), content }))
        });
        (user, Delivery { id, messages: messages.collect() })
    })
}

/// Cuts one server's messages into parts of about one EDU's size, the same way each time.
fn parts(messages: DirectDeviceMessages) -> Vec<DirectDeviceMessages> {
    let all = messages.into_iter().flat_map(|(user, devices)| {
        devices.into_iter().map(move |(device, content)| (user.clone(), device, content))
    });
    // Some servers drop a whole EDU that names a device without an id, so those are kept apart.
    let (odd, usual): (Vec<_>, _) = all.partition(|(_, device, _)| device.to_string().is_empty());
    let mut parts = Vec::<DirectDeviceMessages>::new();
    for group in [usual, odd] {
        let mut room_left = 0;
        for (user, device, content) in group {
            let bytes = user.as_str().len() + device.to_string().len() + content.json().get().len();
            if bytes > room_left {
                parts.push(DirectDeviceMessages::new());
                room_left = PART_BYTES;
            }
            room_left = room_left.saturating_sub(bytes + PUNCTUATION_BYTES);
            let part = parts.last_mut().expect("the first message starts a part");
            part.entry(user).or_default().insert(device, content);
        }
    }
    parts
}

async fn send(
    ctx: Ctx,
    Repeatable(life, Sender(Client { user, device, body, .. })): Repeatable<
        Sender<send::v3::Request>,
    >,
) -> ApiResult<send::v3::Response> {
    let kind = body.event_type.to_string();
    check(&kind, &body.messages)?;
    let batch = |part: usize, messages| {
        let id = hash(&[
            user.as_str(),
            device.as_str(),
            &kind,
            body.txn_id.as_str(),
            &life.scope(&part.to_string()),
        ]);
        let id = format!("{id:032x}").into();
        let mut batch = DirectDeviceContent::new(user.clone(), body.event_type.clone(), id);
        batch.messages = messages;
        batch
    };
    let (local, remote) = remote::split_by_server(&ctx, body.messages);
    if remote.len() > MAX_SERVERS {
        let message = format!("One request may address at most {MAX_SERVERS} other servers");
        return Err(Error::too_large(message).into());
    }
    let mut queued = Vec::new();
    for (server, messages) in remote {
        queued.extend(parts(messages).into_iter().enumerate().map(|(part, messages)| QueueEdu {
            owner: user.to_string(),
            destinations: vec![server.clone()],
            edu: Json::of(&Edu::DirectToDevice(batch(part, messages))),
        }));
    }
    try_join(deliver(&ctx, vec![batch(0, local)]), write_all(&ctx, queued)).await?;
    Ok(send::v3::Response::new())
}

#[cfg(test)]
mod tests {
    use ruma::serde::Raw;

    use super::*;

    #[test]
    fn devices_without_an_id_share_their_parts_only_with_each_other() {
        let content = || Raw::from_json_string("{}".into()).unwrap();
        let to = |id: &str| (DeviceIdOrAllDevices::DeviceId(id.into()), content());
        let user = |nth| format!("@u{nth}:far.test").try_into().unwrap();
        let messages = (0..1000).map(|nth| (user(nth), ["", "D"].map(to).into()));
        let ids_of = |part: DirectDeviceMessages| {
            Vec::from_iter(part.into_values().flatten().map(|(device, _)| device.to_string()))
        };
        let parts = parts(messages.collect());
        assert_eq!(Vec::from_iter(parts.into_iter().map(ids_of)), [["D"; 1000], [""; 1000]]);
    }
}
