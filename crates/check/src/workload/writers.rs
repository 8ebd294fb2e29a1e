//! Local writers. Each makes one write at a time, so that its own are in a known order.
//!
//! State, memberships, receipts and account data have no transaction id, so an attempt that got
//! no answer may land after a later write. A writer therefore gives a key up after such an
//! attempt, which keeps the judges exact.

use halyard_sim::{Device, Method, escape};
use serde_json::{Value, json};

use super::caller::Caller;
use crate::record::{Key, MEMBER, Message, Note, NoteId, Version};

/// Returns the event's id, if the message was acknowledged.
async fn say(caller: &mut Caller, room: &str) -> Option<String> {
    let label = caller.run.label();
    let path = format!("/rooms/{}/send/m.room.message/{label}", escape(room));
    let body = json!({"msgtype": "m.text", "body": label, "padding": "-".repeat(600)});
    let written = caller.write(Method::PUT, &path, &body).await;
    let ids = written.replies.iter().filter_map(|reply| reply["event_id"].as_str());
    let event_ids = ids.map(str::to_owned).collect();
    let message = Message { room: room.into(), label, after: None, event_ids, span: written.span };
    let id = message.event_ids.first().cloned();
    caller.run.record().messages.push(message);
    id
}

pub async fn messages(mut caller: Caller, room: String, pause_ms: u64) {
    while caller.pause(pause_ms).await {
        say(&mut caller, &room).await;
    }
}

/// Returns whether the key can be written again.
async fn set(
    caller: &mut Caller,
    (key, value): (Key, Option<&str>),
    (method, path, body): (Method, String, Value),
) -> bool {
    let written = caller.write(method, &path, &body).await;
    let version = Version { key, value: value.map(str::to_owned), span: written.span };
    caller.run.record().versions.push(version);
    written.doubtful == 0
}

pub async fn state(mut caller: Caller, room: String) {
    let mut name = caller.run.label();
    while caller.pause(150).await {
        let value = caller.run.label();
        let path = format!("/rooms/{}/state/{}/{name}", escape(&room), Key::STATE);
        let entry = (Key::new(&room, Key::STATE, &name), Some(&*value));
        if !set(&mut caller, entry, (Method::PUT, path, json!({"value": value}))).await {
            name = caller.run.label();
        }
    }
}

pub async fn account_data(mut caller: Caller) {
    let (user, mut name) = (caller.device.user_id.clone(), caller.run.label());
    while caller.pause(200).await {
        let value = caller.run.label();
        let path = format!("/user/{}/account_data/{name}", escape(&user));
        let entry = (Key::new(&user, Key::ACCOUNT_DATA, &name), Some(&*value));
        if !set(&mut caller, entry, (Method::PUT, path, json!({"value": value}))).await {
            name = caller.run.label();
        }
    }
}

pub async fn receipts(mut caller: Caller, members: Vec<(Device, String)>) {
    for (device, room) in members {
        let key = Key::new(&room, Key::RECEIPT, &device.user_id);
        caller.device = device;
        while caller.pause(150).await {
            let Some(event) = say(&mut caller, &room).await else { return };
            let path = format!("/rooms/{}/receipt/m.read/{}", escape(&room), escape(&event));
            if !set(&mut caller, (key.clone(), Some(&event)), (Method::POST, path, json!({}))).await
            {
                break;
            }
        }
        if !caller.run.is_writing() {
            return;
        }
    }
}

/// Joins and leaves, in one room after another.
pub async fn visits(mut caller: Caller, rooms: Vec<String>) {
    for room in rooms {
        let key = Key::new(&room, MEMBER, &caller.device.user_id);
        for (action, value) in [("join", Some("join")), ("leave", None)].into_iter().cycle() {
            if !caller.pause(1000).await {
                return;
            }
            let request = (Method::POST, format!("/rooms/{}/{action}", escape(&room)), json!({}));
            if !set(&mut caller, (key.clone(), value), request).await {
                break;
            }
        }
    }
}

pub fn note_content(id: &NoteId, recipient: &Device) -> Value {
    json!({&recipient.user_id: {&recipient.device_id: id}})
}

pub async fn notes(mut caller: Caller, recipient: Device) {
    let (sender, mut number) = (caller.device.user_id.clone(), 0);
    while caller.pause(150).await {
        let id = NoteId { sender: sender.clone(), recipient: recipient.user_id.clone(), number };
        let path = format!("/sendToDevice/{}/{}", Key::STATE, caller.run.label());
        let body = json!({"messages": note_content(&id, &recipient)});
        let span = caller.write(Method::PUT, &path, &body).await.span;
        caller.run.record().notes.push(Note { id, span });
        number += 1;
    }
}

pub async fn key_uploads(mut caller: Caller) {
    while caller.pause(300).await {
        let ids = [(); 4].map(|()| format!("signed_curve25519:{}", caller.run.label()));
        let keys = ids.iter().map(|id| (id, json!({"key": id, "signatures": {}})));
        let body = json!({"one_time_keys": keys.collect::<Value>()});
        if !caller.write(Method::POST, "/keys/upload", &body).await.replies.is_empty() {
            caller.run.record().one_time_keys.uploaded.extend(ids);
        }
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
    let given = written.replies.iter().filter_map(|r| r["one_time_keys"][user][device].as_object());
    let given: Vec<_> = given.flat_map(|keys| keys.keys().cloned()).collect();
    let keys = &mut caller.run.record().one_time_keys;
    keys.doubtful_claims += written.doubtful;
    keys.claimed.extend_from_slice(&given);
    !given.is_empty()
}
