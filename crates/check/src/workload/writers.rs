//! Local writers. Each makes one write at a time, so that its own are in a known order.
//!
//! A writer keeps to its key after an attempt that got no answer, so the judges see it if that
//! attempt lands over a later write.

use std::sync::Arc;

use halyard_sim::{Device, Method, escape};
use rand::{RngExt, seq::IndexedRandom};
use serde_json::{Value, json};
use tokio::sync::Notify;

use super::caller::{Caller, Request, Written};
use crate::record::{
    Federation, JOIN, Key, MEMBER, Message, Note, NoteId, Notice, TYPING_LASTS, Version,
};

/// After a write with a transaction id, how likely the writer is to retry any earlier one.
const LATE_RETRIES: f64 = 0.05;
/// Near the limit on an event, for one message in a hundred.
const LARGE_BODY: usize = 60_000;

pub fn message(device: &Device, room: &str, label: &str) -> Request {
    let path = format!("/rooms/{}/send/m.room.message/{label}", escape(room));
    // Labels count up. A large body takes another path than its neighbours, and can overtake none.
    let padding = if label.ends_with("00") { LARGE_BODY } else { 600 };
    let body = json!({"msgtype": "m.text", "body": label, "padding": "-".repeat(padding)});
    Request::new(device, Method::PUT, &path, Some(&body))
}

fn event_ids(written: &Written) -> impl Iterator<Item = String> {
    written.replies.iter().filter_map(|reply| Some(reply.body["event_id"].as_str()?.to_owned()))
}

/// Returns the message's index in the record.
pub async fn say(caller: &mut Caller, room: &str) -> usize {
    let label = caller.run.label();
    let written = caller.demand(&message(&caller.device, room, &label), &[200]).await;
    let event_ids = event_ids(&written).collect();
    let message = Message { room: room.into(), label, after: None, event_ids, span: written.span };
    let mut record = caller.run.record();
    record.federation.export(room, &message.label, message.span);
    record.messages.push(message);
    record.messages.len() - 1
}

pub async fn messages(mut caller: Caller, room: String, pause_ms: u64) {
    let mut said = Vec::new();
    while caller.pause(pause_ms).await {
        said.push(say(&mut caller, &room).await);
        if let Some(&index) = late_retry(&mut caller, &said) {
            let request =
                message(&caller.device, &room, &caller.run.record().messages[index].label);
            let written = caller.demand(&request, &[200]).await;
            caller.run.record().messages[index].event_ids.extend(event_ids(&written));
        }
    }
}

pub fn late_retry<'a, T>(caller: &mut Caller, sent: &'a [T]) -> Option<&'a T> {
    sent.choose(&mut caller.rng).filter(|_| caller.rng.random_bool(LATE_RETRIES))
}

/// Tells the hasty readers of each acknowledgement.
pub async fn announcements(mut caller: Caller, room: String, acknowledged: Arc<Notify>) {
    while caller.pause(400).await {
        say(&mut caller, &room).await;
        acknowledged.notify_waiters();
    }
}

pub async fn set(
    caller: &mut Caller,
    (key, value): (Key, Option<&str>),
    (method, path, body): (Method, String, Value),
) {
    let written = caller.write(method, &path, &body).await;
    let version = Version { key, value: value.map(str::to_owned), span: written.span };
    let mut record = caller.run.record();
    let stream = match &*version.key.kind {
        Key::RECEIPT => Federation::stream(Key::RECEIPT, &version.key.owner),
        _ => version.key.owner.clone(),
    };
    if let Some(label) = body["reason"].as_str().or(value) {
        record.federation.export(&stream, label, written.span);
    }
    record.versions.push(version);
}

pub async fn state(mut caller: Caller, room: String, pause_ms: u64) {
    let name = caller.run.label();
    while caller.pause(pause_ms).await {
        let value = caller.run.label();
        let path = format!("/rooms/{}/state/{}/{name}", escape(&room), Key::STATE);
        let entry = (Key::new(&room, Key::STATE, &name), Some(&*value));
        set(&mut caller, entry, (Method::PUT, path, json!({"value": value}))).await;
    }
}

pub async fn account_data(mut caller: Caller) {
    let (user, name) = (caller.device.user_id.clone(), caller.run.label());
    while caller.pause(200).await {
        let value = caller.run.label();
        let path = format!("/user/{}/account_data/{name}", escape(&user));
        let entry = (Key::new(&user, Key::ACCOUNT_DATA, &name), Some(&*value));
        set(&mut caller, entry, (Method::PUT, path, json!({"value": value}))).await;
    }
}

pub async fn receipts(mut caller: Caller, room: String) {
    while caller.pause(150).await {
        let message = say(&mut caller, &room).await;
        mark_read(&mut caller, message).await;
    }
}

async fn mark_read(caller: &mut Caller, message: usize) {
    let Message { room, mut event_ids, .. } = caller.run.record().messages[message].clone();
    let Some(event) = event_ids.pop_first() else { return };
    let key = Key::new(&room, Key::RECEIPT, &caller.device.user_id);
    let path = format!("/rooms/{}/receipt/m.read/{}", escape(&room), escape(&event));
    set(caller, (key, Some(&event)), (Method::POST, path, json!({}))).await;
}

/// Each in turn speaks, sends a receipt and types, with silence after the last two.
pub async fn murmurs(mut caller: Caller, typists: Vec<Device>, room: String) {
    for device in typists {
        let user = device.user_id.clone();
        caller.device = device;
        let message = say(&mut caller, &room).await;
        caller.pause(200).await;
        mark_read(&mut caller, message).await;
        if !caller.pause(3000).await {
            return;
        }
        let path = format!("/rooms/{}/typing/{}", escape(&room), escape(&user));
        let body = json!({"typing": true, "timeout": TYPING_LASTS / 1000});
        let span = caller.write(Method::PUT, &path, &body).await.span;
        caller.run.record().federation.export(Federation::TYPING, &user, span);
        caller.run.record().notices.push(Notice { room: room.clone(), user, span });
        if !caller.pause(3000).await {
            return;
        }
    }
}

/// Joins and leaves, every second time by invitation.
pub async fn visits(mut caller: Caller, host: Device, room: String) {
    let visitor = caller.device.clone();
    let key = Key::new(&room, MEMBER, &visitor.user_id);
    for action in [JOIN, "leave", "invite", JOIN, "leave"].into_iter().cycle() {
        if !caller.pause(1000).await {
            return;
        }
        caller.device = if action == "invite" { &host } else { &visitor }.clone();
        let body = json!({"user_id": visitor.user_id, "reason": caller.run.label()});
        let request = (Method::POST, format!("/rooms/{}/{action}", escape(&room)), body);
        let value = Some(action).filter(|&action| action != "leave");
        set(&mut caller, (key.clone(), value), request).await;
    }
}

/// Gives the device a new identity again and again. Its user is in this room.
pub async fn key_changes(mut caller: Caller, room: String) {
    let (user, device) = (caller.device.user_id.clone(), caller.device.device_id.clone());
    while caller.pause(1000).await {
        let label = caller.run.label();
        let body = json!({"device_keys": {
            "user_id": user,
            "device_id": device,
            "algorithms": [],
            "keys": {format!("ed25519:{device}"): label},
            "signatures": {},
        }});
        let span = caller.write(Method::POST, "/keys/upload", &body).await.span;
        let change = Notice { room: room.clone(), user: user.clone(), span };
        let mut record = caller.run.record();
        record.federation.export(&Federation::stream("keys", &user), &label, span);
        record.key_changes.push(change);
    }
}

pub fn note_content(id: &NoteId, recipient: &Device) -> Value {
    json!({&recipient.user_id: {&recipient.device_id: id}})
}

/// Returns the request, for a later retry.
async fn note(caller: &mut Caller, sender: &str, recipient: &Device, number: usize) -> Request {
    let id = NoteId { sender: sender.into(), recipient: recipient.user_id.clone(), number };
    let path = format!("/sendToDevice/{}/{}", Key::STATE, caller.run.label());
    let body = json!({"messages": note_content(&id, recipient)});
    let request = Request::new(&caller.device, Method::PUT, &path, Some(&body));
    let span = caller.demand(&request, &[200]).await.span;
    caller.run.record().notes.push(Note { id, span });
    request
}

pub async fn notes(mut caller: Caller, recipient: Device) {
    let (sender, mut sent) = (caller.device.user_id.clone(), Vec::new());
    while caller.pause(150).await {
        sent.push(note(&mut caller, &sender, &recipient, sent.len()).await);
        if let Some(request) = late_retry(&mut caller, &sent) {
            caller.demand(request, &[200]).await;
        }
    }
}

/// Sends notes without a pause, and returns the first one's request.
pub async fn burst(caller: &mut Caller, recipient: &Device, count: usize) -> Request {
    let sender = caller.run.label();
    let first = note(caller, &sender, recipient, 0).await;
    for number in 1..count {
        note(caller, &sender, recipient, number).await;
    }
    first
}

pub async fn repeat((mut caller, request): (Caller, Request)) {
    while caller.pause(2000).await {
        caller.demand(&request, &[200]).await;
    }
}

pub async fn key_uploads(mut caller: Caller) {
    while caller.pause(300).await {
        let ids = [(); 4].map(|()| format!("signed_curve25519:{}", caller.run.label()));
        let keys = ids.iter().map(|id| (id, json!({"key": id, "signatures": {}})));
        let body = json!({"one_time_keys": keys.collect::<Value>()});
        let span = caller.write(Method::POST, "/keys/upload", &body).await.span;
        caller.run.record().one_time_keys.uploaded.extend(ids.map(|id| (id, span)));
    }
}

pub async fn key_claims(mut caller: Caller, owner: Device) {
    while caller.pause(160).await {
        claim(&mut caller, &owner).await;
    }
}

/// Returns whether there was a key.
pub async fn claim(caller: &mut Caller, owner: &Device) -> bool {
    let (user, device) = (&owner.user_id, &owner.device_id);
    let body = json!({"one_time_keys": {user: {device: "signed_curve25519"}}});
    let written = caller.write(Method::POST, "/keys/claim", &body).await;
    let given =
        written.replies.iter().filter_map(|r| r.body["one_time_keys"][user][device].as_object());
    let given: Vec<_> =
        given.flat_map(|keys| keys.keys()).map(|id| (id.clone(), written.span)).collect();
    let keys = &mut caller.run.record().one_time_keys;
    keys.doubtful_claims.extend(std::iter::repeat_n(written.span, written.doubtful));
    keys.claimed.extend_from_slice(&given);
    !given.is_empty()
}
