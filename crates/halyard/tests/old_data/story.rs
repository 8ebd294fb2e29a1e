//! What goes into a kept folder: a little of everything that the store holds.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use halyard_sim::{Device, Draft, Homeserver, RemoteServer, escape};
use serde_json::{Value, json};

use crate::{Kept, gateway::Gateway};

const MODERATOR: &str = "@moderator:far.test";
const SLIDING: &str = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";
/// Fields that depend on when a request is made.
const PASSING: [&str; 4] = ["next_batch", "pos", "valid_until_ts", "signatures"];

fn first_message(room: &str) -> String {
    format!("/rooms/{}/send/m.room.message/first", escape(room))
}

fn lasting(mut answer: Value) -> Value {
    if let Some(fields) = answer.as_object_mut() {
        fields.retain(|field, _| !PASSING.contains(&&**field));
    }
    drop_ages(&mut answer);
    answer
}

/// An event's `unsigned.age` depends on when it is read.
fn drop_ages(value: &mut Value) {
    if let Some(Value::Object(unsigned)) = value.get_mut("unsigned") {
        unsigned.remove("age");
    }
    match value {
        Value::Object(fields) => fields.values_mut().for_each(drop_ages),
        Value::Array(items) => items.iter_mut().for_each(drop_ages),
        _ => {}
    }
}

pub async fn tell(server: &Homeserver, far: &RemoteServer) -> Result<Kept> {
    let (ann, bob) = (server.register("ann").await?, server.register("bob").await?);
    let room =
        ann.create_room(json!({ "preset": "public_chat", "room_alias_name": "quay" })).await?;
    let (here, own) = (format!("/rooms/{}", escape(&room)), format!("/user/{}", ann.user_id));
    bob.join(&room).await?;
    far.join(&room, MODERATOR).await?;
    ann.put(&first_message(&room), json!({ "body": "Before the token" })).await?;
    let fork = ann.set_power(&room, &[(MODERATOR, 100)]).await?;
    // One ancestor is delivered after its child, and another never.
    let mut missing = Vec::new();
    for body in ["Late", "Lost"] {
        let event = far.build(&room, Draft::message(MODERATOR, body).after([&fork])).await?;
        far.set_hidden(&room, &event, true)?;
        far.send(&room, Draft::message(MODERATOR, "After a gap").after([&event])).await?;
        missing.push(event);
    }
    far.set_hidden(&room, &missing[0], false)?;
    far.deliver(&room, &missing[..1]).await?;
    far.send(&room, Draft::join("@cara:far.test").after([&fork])).await?;
    let filter = json!({ "room": { "timeline": { "limit": 3 } } });
    let filter = ann.post(&format!("{own}/filter"), filter).await?;
    let filter = filter["filter_id"].as_str().context("no filter")?;
    let sync = ann.get(&format!("/sync?filter={filter}")).await?;
    let since = sync["next_batch"].as_str().context("no sync token")?;
    let page = sync["rooms"]["join"][&room]["timeline"]["prev_batch"].as_str();
    let page = page.context("no pagination token")?;
    let list = json!({ "ranges": [[0, 9]], "timeline_limit": 20, "required_state": [["*", "*"]] });
    let lists = json!({ "conn_id": "kept", "lists": { "all": list } });
    let slid = ann.post(SLIDING, lists.clone()).await?;
    let slide = format!("{SLIDING}?pos={}", slid["pos"].as_str().context("no pos")?);

    bob.post("/pushers/set", Gateway::pusher()).await?;
    let file = ann.post("/_matrix/media/v3/upload", json!({ "a": "file" })).await?;
    let file = file["content_uri"].as_str().and_then(|it| it.strip_prefix("mxc://"));
    let file = format!("/_matrix/client/v1/media/download/{}", file.context("no address")?);
    let regret = bob.say(&room, "A regret").await?;
    bob.put(&format!("{here}/redact/{}/1", escape(&regret)), json!({})).await?;
    let read = bob.say(&room, "After the token").await?;
    bob.post(&format!("{here}/receipt/m.read/{}", escape(&read)), json!({})).await?;
    // The room is left forked, with Cara's join resolved away.
    far.send(&room, Draft::join_rule(MODERATOR, "invite").after([&fork])).await?;
    bob.put("/sendToDevice/x/1", json!({ "messages": { &ann.user_id: { "*": { "a": 1 } } } }))
        .await?;
    ann.put(&format!("{own}/account_data/x"), json!({ "a": 1 })).await?;
    ann.put(&format!("{own}{here}/tags/m.favourite"), json!({})).await?;
    ann.post("/keys/upload", json!({ "one_time_keys": { "curve25519:a": "key" } })).await?;
    let made = ann.post("/room_keys/version", json!({ "algorithm": "x", "auth_data": {} })).await?;
    let version = made["version"].as_str().context("no version")?;

    let backed_up = json!({
        "first_message_index": 0, "forwarded_count": 0, "is_verified": true, "session_data": {},
    });
    ann.put(&format!("/room_keys/keys/{}/session?version={version}", escape(&room)), backed_up)
        .await?;
    ann.put(&format!("{own}{here}/account_data/y"), json!({ "b": 2 })).await?;
    let profile = format!("/profile/{}", bob.user_id);
    bob.put(&format!("{profile}/displayname"), json!({ "displayname": "Bob" })).await?;
    bob.put(&format!("{profile}/avatar_url"), json!({ "avatar_url": "mxc://a/b" })).await?;
    let device_keys = json!({
        "user_id": bob.user_id, "device_id": bob.device_id, "algorithms": ["x"],
        "keys": { format!("ed25519:{}", bob.device_id): "key" }, "signatures": {},
    });
    let one_time_keys = json!({ "curve25519:b": "bob's key" });
    bob.post("/keys/upload", json!({ "device_keys": device_keys, "one_time_keys": one_time_keys }))
        .await?;
    let invited = bob.create_room(json!({ "invite": [ann.user_id], "name": "Jetty" })).await?;
    // The profile reaches the room in the background.
    let member = format!("{here}/state/m.room.member/{}", bob.user_id);
    let deadline = Instant::now() + Duration::from_secs(180);
    while ann.get(&member).await?["avatar_url"].is_null() {
        ensure!(Instant::now() < deadline, "the profile never reaches the room");
    }
    bob.say(&invited, "Before Ann joins").await?;
    bob.say(&room, "Unread").await?;

    let mut answers = Vec::new();
    for path in [
        format!("/sync?use_state_after=true&since={since}"),
        format!("/sync?filter={filter}&since={since}"),
        format!("{here}/messages?dir=b&limit=100&from={page}"),
        format!("{here}/messages?dir=f&limit=100&from={page}"),
        format!("{here}/state"),
        "/joined_rooms".into(),
        format!("/directory/room/%23quay:{}", server.name()),
        "/account/whoami".into(),
        "/room_keys/version".into(),
        format!("/room_keys/keys?version={version}"),
        format!("{own}/account_data/x"),
        format!("{own}{here}/account_data/y"),
        format!("{own}{here}/tags"),
        format!("{own}/filter/{filter}"),
        format!("{here}/event/{}", escape(&regret)),
        format!("{here}/joined_members"),
        profile,
        file,
        "/_matrix/key/v2/server".into(),
    ] {
        let answer = lasting(ann.get(&path).await?);
        answers.push((path, answer));
    }
    let query = json!({ "device_keys": { &bob.user_id: [] } });
    let keys = ann.post("/keys/query", query.clone()).await?;
    // Not asked now, since it uses the key up.
    let claim = json!({ "one_time_keys": { &bob.user_id: { &bob.device_id: "curve25519" } } });
    let claimed = json!({ "one_time_keys": { &bob.user_id: { &bob.device_id: one_time_keys } } });
    let slid = lasting(ann.post(&slide, lists.clone()).await?);
    let queries = vec![
        (slide, lists, slid),
        ("/keys/query".into(), query, keys),
        ("/keys/claim".into(), claim, claimed),
    ];
    Ok(Kept {
        access_token: ann.access_token,
        room,
        answers,
        queries,
        has_pusher: true,
        writers: None,
    })
}

/// The old graph takes a new event, and an old transaction id still makes none. Gives its id.
pub async fn carry_on(ann: &Device, room: &str) -> Result<String> {
    let merge = ann.say(room, "After the upgrade").await?;
    ann.put(&first_message(room), json!({ "body": "Before the token" })).await?;
    let newest = ann.get(&format!("/rooms/{}/messages?dir=b&limit=1", escape(room))).await?;
    ensure!(newest["chunk"][0]["event_id"] == merge, "{merge} is not the newest of {newest}");
    Ok(merge)
}

/// Version 0.1.0 went on counting Bob's redacted message as unread.
pub fn uncount_redacted(kept: &mut Kept) {
    let room = &kept.room;
    let counts = [format!("/rooms/join/{room}/unread_notifications"), format!("/rooms/{room}")];
    let answers = kept.answers.iter_mut().map(|it| &mut it.1);
    for answer in answers.chain(kept.queries.iter_mut().map(|it| &mut it.2)) {
        for counts in &counts {
            if let Some(count) = answer.pointer_mut(&format!("{counts}/notification_count")) {
                *count = json!(count.as_i64().map(|count| count - 1));
            }
        }
    }
}
