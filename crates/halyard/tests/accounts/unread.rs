//! Unread counts, as a device that keeps syncing and a new one both see them.

use halyard_sim::escape;

use super::*;

const BY_THREAD: &str = r#"{"room":{"timeline":{"unread_thread_notifications":true}}}"#;

/// Ann talks, and Bob reads.
struct Chat {
    stage: Stage,
    room: String,
    /// The last answer to Bob's syncing device, and the last counts that it was given.
    synced: Value,
    held: Value,
    /// That device's filter.
    filter: Value,
}

fn pair(counts: &Value) -> Value {
    json!([counts["notification_count"], counts["highlight_count"]])
}

impl Chat {
    async fn new() -> Result<Self> {
        Self::on(Stage::new().await?).await
    }

    async fn on(stage: Stage) -> Result<Self> {
        let room = stage.room().await?;
        let mut chat =
            Self { stage, room, synced: Value::Null, held: Value::Null, filter: json!({}) };
        chat.expect([0, 0]).await?;
        Ok(chat)
    }

    async fn expect(&mut self, counts: [u64; 2]) -> Result<()> {
        let of =
            |answer: &Value| answer["rooms"]["join"][&self.room]["unread_notifications"].clone();
        let since = self.synced["next_batch"].as_str().map(|token| format!("&since={token}"));
        let (filter, since) = (escape(&self.filter.to_string()), since.unwrap_or_default());
        self.synced = self.stage.bob.get(&format!("/sync?filter={filter}{since}")).await?;
        if !of(&self.synced).is_null() {
            self.held = pair(&of(&self.synced));
        }
        let new = pair(&of(&sync(&self.stage.bob.via(1), &Value::Null).await?));
        ensure!(self.held == json!(counts), "a syncing device has {}, not {counts:?}", self.held);
        ensure!(new == json!(counts), "a new device has {new}, not {counts:?}");
        Ok(())
    }

    /// The main timeline's counts, and each thread's.
    async fn by_thread(&self) -> Result<Value> {
        let answer = self.stage.bob.get(&format!("/sync?filter={}", escape(BY_THREAD))).await?;
        let room = &answer["rooms"]["join"][&self.room];
        let mut counts = json!({ "main": pair(&room["unread_notifications"]) });
        for (root, thread) in room["unread_thread_notifications"].as_object().into_iter().flatten()
        {
            counts[root] = pair(thread);
        }
        Ok(counts)
    }

    async fn say(&self, mentions_bob: bool, relation: Option<(&str, &str)>) -> Result<String> {
        let mut content = json!({ "msgtype": "m.text", "body": "hello" });
        if mentions_bob {
            content["m.mentions"] = json!({ "user_ids": [self.stage.bob.user_id] });
        }
        if let Some((rel_type, event)) = relation {
            content["m.relates_to"] = json!({ "rel_type": rel_type, "event_id": event });
        }
        self.stage.ann.send(&self.room, "m.room.message", content).await
    }

    async fn read(&self, event: &str, thread: Option<&str>) -> Result<Value> {
        let body = thread.map_or(json!({}), |thread| json!({ "thread_id": thread }));
        let path = format!("/rooms/{}/receipt/m.read/{}", self.room, escape(event));
        self.stage.bob.post(&path, body).await
    }

    async fn ignore(&self, users: Value) -> Result<Value> {
        let path = format!("/user/{}/account_data/m.ignored_user_list", self.stage.bob.user_id);
        self.stage.bob.put(&path, json!({ "ignored_users": users })).await
    }
}

#[tokio::test]
async fn an_ignored_users_messages_do_not_count() -> Result<()> {
    let mut chat = Chat::new().await?;
    chat.say(false, None).await?;
    chat.expect([1, 0]).await?;
    chat.ignore(json!({ &chat.stage.ann.user_id: {} })).await?;
    chat.expect([0, 0]).await?;
    chat.say(false, None).await?;
    chat.say(true, None).await?;
    let cara = chat.stage.server.homeserver.register("cara").await?;
    cara.say(&cara.join(&chat.room).await?, "hello").await?;
    chat.expect([1, 0]).await?;
    chat.ignore(json!({})).await?;
    chat.expect([4, 1]).await
}

#[tokio::test]
async fn an_edit_counts_only_for_whom_it_mentions() -> Result<()> {
    let mut chat = Chat::new().await?;
    let message = chat.say(false, None).await?;
    chat.read(&message, None).await?;
    chat.say(false, Some(("m.replace", &message))).await?;
    chat.expect([0, 0]).await?;
    let edit = chat.say(true, Some(("m.replace", &message))).await?;
    chat.expect([1, 1]).await?;
    chat.read(&edit, None).await?;
    chat.expect([0, 0]).await
}

#[tokio::test]
async fn a_threaded_receipt_reads_only_its_own_thread() -> Result<()> {
    let launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::CLUSTER);
    let mut chat = Chat::on(Stage::launch(launch).await?).await?;
    let root = chat.say(false, None).await?;
    let reply = chat.say(true, Some(("m.thread", &root))).await?;
    let last = chat.say(false, None).await?;
    chat.expect([3, 1]).await?;
    chat.read(&last, Some("main")).await?;
    chat.expect([1, 1]).await?;
    assert_eq!(chat.by_thread().await?, json!({ "main": [0, 0], &root: [1, 1] }));
    chat.read(&reply, Some(&root)).await?;
    chat.expect([0, 0]).await?;

    chat.say(false, Some(("m.thread", &root))).await?;
    let last = chat.say(false, None).await?;
    let reply = chat.say(true, Some(("m.thread", &root))).await?;
    assert_eq!(chat.by_thread().await?, json!({ "main": [1, 0], &root: [2, 1] }));
    chat.read(&last, None).await?;
    chat.expect([1, 1]).await?;
    chat.read(&reply, Some(&root)).await?;
    chat.expect([0, 0]).await?;
    assert_eq!(chat.by_thread().await?, json!({ "main": [0, 0] }));
    Ok(())
}

#[tokio::test]
async fn redacted_messages_stop_counting() -> Result<()> {
    let mut chat = Chat::new().await?;
    let mut messages = Vec::new();
    for number in 0..5 {
        messages.push(chat.say(number == 0, None).await?);
    }
    chat.expect([5, 1]).await?;
    for (left, message) in (0..5).rev().zip(messages) {
        let path = format!("/rooms/{}/redact/{}/{left}", chat.room, escape(&message));
        chat.stage.ann.put(&path, json!({})).await?;
        chat.expect([left, 0]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn muting_a_room_reaches_a_device_that_is_already_syncing() -> Result<()> {
    let mut chat = Chat::new().await?;
    for _ in 0..3 {
        chat.say(false, None).await?;
    }
    chat.expect([3, 0]).await?;
    let rule = format!("/pushrules/global/room/{}", escape(&chat.room));
    chat.stage.bob.put(&rule, json!({ "actions": [] })).await?;
    chat.expect([0, 0]).await?;
    chat.stage.bob.call(Method::DELETE, &rule, None).await?;
    chat.expect([3, 0]).await
}

#[tokio::test]
async fn a_room_is_listed_when_something_hidden_changes_its_counts() -> Result<()> {
    let mut chat = Chat::new().await?;
    chat.filter = json!({ "room": { "timeline": { "types": [] }, "ephemeral": { "types": [] } } });
    let message = chat.say(true, None).await?;
    chat.expect([1, 1]).await?;
    chat.stage.ann.send(&chat.room, "x.silent", json!({})).await?;
    chat.expect([1, 1]).await?;
    assert_eq!(chat.synced["rooms"]["join"][&chat.room], Value::Null);
    chat.read(&message, None).await?;
    chat.expect([0, 0]).await?;
    chat.say(false, None).await?;
    chat.expect([1, 0]).await?;
    chat.stage.bob.say(&chat.room, "read").await?;
    chat.expect([0, 0]).await?;

    chat.filter = json!({});
    chat.ignore(json!({ &chat.stage.ann.user_id: {} })).await?;
    let cara = chat.stage.server.homeserver.register("cara").await?;
    let message = cara.say(&cara.join(&chat.room).await?, "hello").await?;
    chat.expect([1, 0]).await?;
    chat.say(true, None).await?;
    chat.expect([1, 0]).await?;
    assert_eq!(chat.synced["rooms"]["join"][&chat.room], Value::Null);
    let path = format!("/rooms/{}/redact/{}/1", chat.room, escape(&message));
    chat.stage.ann.put(&path, json!({})).await?;
    chat.expect([0, 0]).await
}

fn keyword(pattern: &str) -> Value {
    json!({ "pattern": pattern, "actions": ["notify", { "set_tweak": "highlight" }] })
}

#[tokio::test]
async fn a_keyword_highlights_from_when_it_is_set_also_in_a_muted_room() -> Result<()> {
    let launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::CLUSTER);
    let mut chat = Chat::on(Stage::launch(launch).await?).await?;
    let (ann, bob, room) = (&chat.stage.ann.clone(), &chat.stage.bob.clone(), &chat.room.clone());
    bob.put("/pushrules/global/content/cake", keyword("cake")).await?;
    let cake = ann.say(room, "there is Cake!").await?;
    ann.say(room, "and pancakes").await?;
    chat.expect([2, 1]).await?;
    bob.put(&format!("/pushrules/global/room/{}", escape(room)), json!({ "actions": [] })).await?;
    ann.say(room, "more cake").await?;
    chat.expect([2, 2]).await?;
    ann.put(&format!("/rooms/{room}/redact/{}/1", escape(&cake)), json!({})).await?;
    chat.expect([1, 1]).await?;
    bob.call(Method::DELETE, "/pushrules/global/content/cake", None).await?;
    chat.expect([0, 0]).await
}

#[tokio::test]
async fn a_rule_that_counts_would_ignore_is_refused() -> Result<()> {
    let mut chat = Chat::new().await?;
    let (ann, bob) = (&chat.stage.ann.clone(), &chat.stage.bob.clone());
    let add = async |nth| {
        let path = format!("/pushrules/global/content/{nth}");
        bob.request(Method::PUT, &path, Some(&keyword(&format!("w?rd{nth}")))).await
    };
    let mut taken = 0;
    while taken < 100 && add(taken).await?.status == 200 {
        taken += 1;
    }
    let refusal = add(taken).await?;
    assert_eq!((refusal.status, &refusal.body["errcode"]), (403, &json!("M_FORBIDDEN")));
    for nth in [0, taken - 1, taken] {
        ann.say(&chat.room, &format!("word{nth}")).await?;
    }
    chat.expect([3, 2]).await?;

    let first = "/pushrules/global/content/0/enabled";
    bob.put(first, json!({ "enabled": false })).await?;
    assert_eq!(add(taken).await?.status, 200);
    let enable = json!({ "enabled": true });
    assert_eq!(bob.request(Method::PUT, first, Some(&enable)).await?.status, 403);
    Ok(())
}

#[tokio::test]
async fn a_keyword_applies_in_a_room_that_is_joined_later() -> Result<()> {
    let stage = Stage::new().await?;
    stage.bob.put("/pushrules/global/content/cake", keyword("c?ke")).await?;
    let room = &stage.room().await?;
    stage.ann.say(room, "cake").await?;
    let is_highlighted = async || {
        let synced = sync(&stage.bob, &Value::Null).await?;
        Ok(pair(&synced["rooms"]["join"][room]["unread_notifications"]) == json!([1, 1]))
    };
    eventually("the keyword highlights", is_highlighted).await
}

#[tokio::test]
async fn a_change_to_a_default_rule_or_for_a_sender_applies_to_all_that_is_unread() -> Result<()> {
    let mut chat = Chat::new().await?;
    let (ann, bob) = (&chat.stage.ann.clone(), &chat.stage.bob.clone());
    ann.send(&chat.room, "m.room.message", json!({ "msgtype": "m.notice", "body": "beep" }))
        .await?;
    chat.expect([0, 0]).await?;
    let notices = "/pushrules/global/override/.m.rule.suppress_notices/enabled";
    bob.put(notices, json!({ "enabled": false })).await?;
    chat.expect([1, 0]).await?;
    chat.say(true, None).await?;
    chat.expect([2, 1]).await?;
    bob.put(&format!("/pushrules/global/sender/{}", ann.user_id), json!({ "actions": [] })).await?;
    chat.expect([1, 1]).await
}
