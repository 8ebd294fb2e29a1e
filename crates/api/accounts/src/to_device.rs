//! Sends messages to devices, here and on other servers.
//!
//! Each recipient's inbox, and each other server's queue, is written by its own command, and the
//! sender is answered when all have committed. Every part carries the same delivery id, so after a
//! failure halfway a retry fills in the rest and repeats nothing.

use futures::future::try_join;
use halyard_http::{ApiResult, Client, Ctx, Routes, Services};
use halyard_model::{Error, Json, Result};
use halyard_protocol::{accounts::DeliverToDevice, outgoing::QueueEdu};
use ruma::{
    api::{
        client::to_device::send_event_to_device as send,
        federation::transactions::edu::{DirectDeviceContent, DirectDeviceMessages, Edu},
    },
    to_device::DeviceIdOrAllDevices,
};
use serde::Serialize;

use crate::{remote, write_all};

const MAX_MESSAGE_BYTES: usize = 65_536;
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

fn check(kind: &str, messages: &DirectDeviceMessages) -> Result<()> {
    if kind.len() > MAX_TYPE_BYTES {
        return Err(Error::invalid_param(format!("A type has at most {MAX_TYPE_BYTES} bytes")));
    }
    for content in messages.values().flat_map(|devices| devices.values()) {
        let content = content.json().get();
        if !content.starts_with('{') {
            return Err(Error::bad_json("A message's content must be an object"));
        }
        if content.len() > MAX_MESSAGE_BYTES {
            return Err(Error::too_large(format!(
                "A message has at most {MAX_MESSAGE_BYTES} bytes"
            )));
        }
    }
    Ok(())
}

/// Puts the messages for our own users in their inboxes.
pub async fn deliver(services: &Services, batch: DirectDeviceContent) -> Result<()> {
    #[derive(Serialize)]
    struct Event<'a, C> {
        #[serde(rename = "type")]
        kind: &'a str,
        sender: &'a str,
        content: C,
    }

    let (kind, sender) = (&batch.ev_type.to_string(), batch.sender.as_str());
    check(kind, &batch.messages)?;
    let delivery = hash(&[sender, batch.message_id.as_str()]);
    let mut commands = Vec::new();
    for (user, devices) in batch.messages.into_iter().filter(|(user, _)| services.is_local(user)) {
        let messages = devices.into_iter().map(|(target, content)| {
            let device = match target {
                DeviceIdOrAllDevices::DeviceId(device) => Some(device),
                DeviceIdOrAllDevices::AllDevices => None,
            };
            (device, Json::of(&Event { kind, sender, content }))
        });
        commands.push(DeliverToDevice { user, delivery, messages: messages.collect() });
    }
    write_all(services, commands).await.map(drop)
}

/// Cuts one server's messages into parts of about one EDU's size, the same way each time.
fn parts(messages: DirectDeviceMessages) -> Vec<DirectDeviceMessages> {
    let (mut parts, mut room_left) = (Vec::<DirectDeviceMessages>::new(), 0);
    for (user, devices) in messages {
        for (device, content) in devices {
            let bytes = user.as_str().len() + device.to_string().len() + content.json().get().len();
            if bytes > room_left {
                parts.push(DirectDeviceMessages::new());
                room_left = PART_BYTES;
            }
            room_left = room_left.saturating_sub(bytes + PUNCTUATION_BYTES);
            let part = parts.last_mut().expect("the first message starts a part");
            part.entry(user.clone()).or_default().insert(device, content);
        }
    }
    parts
}

async fn send(
    ctx: Ctx,
    Client { user, device, body }: Client<send::v3::Request>,
) -> ApiResult<send::v3::Response> {
    let kind = body.event_type.to_string();
    check(&kind, &body.messages)?;
    let batch = |part: usize, messages| {
        let id =
            hash(&[user.as_str(), device.as_str(), &kind, body.txn_id.as_str(), &part.to_string()]);
        let id = format!("{id:032x}").into();
        let mut batch = DirectDeviceContent::new(user.clone(), body.event_type.clone(), id);
        batch.messages = messages;
        batch
    };
    let (local, remote) = remote::split_by_server(&ctx, body.messages);
    let mut queued = Vec::new();
    for (server, messages) in remote {
        queued.extend(parts(messages).into_iter().enumerate().map(|(part, messages)| QueueEdu {
            owner: user.to_string(),
            destinations: vec![server.clone()],
            edu: Json::of(&Edu::DirectToDevice(batch(part, messages))),
        }));
    }
    try_join(deliver(&ctx, batch(0, local)), write_all(&ctx, queued)).await?;
    Ok(send::v3::Response::new())
}
