//! The list of threads, and bundled aggregations.

use super::*;

async fn relate(device: &Device, room: &str, rel_type: &str, parent: &str) -> Result<String> {
    let relation = json!({ "rel_type": rel_type, "event_id": parent });
    let content =
        json!({ "body": "", "m.new_content": { "body": "new" }, "m.relates_to": relation });
    device.send(room, "m.room.message", content).await
}

/// Two answers differ in events' ages.
pub fn ageless(mut value: Value) -> Value {
    value.get_mut("unsigned").and_then(Value::as_object_mut).map(|it| it.remove("age"));
    for member in value.as_object_mut().into_iter().flat_map(|it| it.values_mut()) {
        *member = ageless(member.take());
    }
    value
}

async fn threads(device: &Device, room: &str, query: &str) -> Result<Value> {
    device.get(&format!("/_matrix/client/v1/rooms/{room}/threads?{query}")).await
}

async fn bundle(device: &Device, room: &str, event: &str) -> Result<Value> {
    Ok(device.get(&format!("/rooms/{room}/event/{event}")).await?["unsigned"]["m.relations"].take())
}

#[tokio::test]
async fn threads_are_listed_by_their_last_reply_and_bundled_for_each_reader() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    let (old, new) = (&*ann.say(room, "old").await?, &*ann.say(room, "new").await?);
    let first = relate(ann, room, "m.thread", old).await?;
    relate(ann, room, "m.thread", new).await?;
    let reply = relate(bob, room, "m.thread", old).await?;
    let edit = relate(bob, room, "m.replace", &reply).await?;
    relate(ann, room, "m.replace", &reply).await?;
    let reference = relate(bob, room, "m.reference", old).await?;

    let page = threads(bob, room, "limit=1").await?;
    assert_eq!(column(&page["chunk"], "event_id"), [old]);
    let from = format!("from={}", page["next_batch"].as_str().unwrap());
    let rest = threads(bob, room, &from).await?;
    assert_eq!((column(&rest["chunk"], "event_id"), rest.get("next_batch")), (vec![new], None));
    let own = threads(bob, room, "include=participated").await?;
    assert_eq!(column(&own["chunk"], "event_id"), [old]);

    let bundled = ageless(bundle(bob, room, old).await?);
    let bundle_of = |event: &Value| ageless(event["unsigned"]["m.relations"].clone());
    assert_eq!(bundled, bundle_of(&page["chunk"][0]));
    assert_eq!(bundled["m.thread"]["latest_event"]["unsigned"]["membership"], "join");
    assert_eq!(bundled["m.reference"], json!({ "chunk": [{ "event_id": reference }] }));
    let (thread, latest) = (&bundled["m.thread"], &bundled["m.thread"]["latest_event"]);
    assert_eq!((&thread["count"], &latest["event_id"]), (&json!(2), &json!(reply)));
    assert_eq!(latest["unsigned"]["m.relations"]["m.replace"]["event_id"], edit);
    let history = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=8")).await?;
    assert_eq!(bundle_of(&history["chunk"][7]), bundled);
    let context = bob.get(&format!("/rooms/{room}/context/{old}")).await?;
    assert_eq!(bundle_of(&context["event"]), bundled);

    let ignore = json!({ "ignored_users": { &bob.user_id: {} } });
    ann.put(&format!("/user/{}/account_data/m.ignored_user_list", ann.user_id), ignore).await?;
    assert_eq!(bundle(ann, room, old).await?["m.thread"]["latest_event"]["event_id"], first);

    bob.put(&format!("/rooms/{room}/redact/{reply}/1"), json!({})).await?;
    assert_eq!(column(&threads(bob, room, "").await?["chunk"], "event_id"), [new, old]);
    bob.leave(room).await?;
    relate(ann, room, "m.thread", old).await?;
    assert_eq!(column(&threads(bob, room, "").await?["chunk"], "event_id"), [new, old]);
    assert_eq!(bundle(bob, room, old).await?["m.thread"]["count"], 1);

    let stranger = stage.server.homeserver.register("cara").await?;
    let path = format!("/_matrix/client/v1/rooms/{room}/threads");
    assert_eq!(attempt(&stranger, Method::GET, &path, Value::Null).await?, "403 M_FORBIDDEN");
    Ok(())
}

#[tokio::test]
async fn threads_and_bundles_are_made_of_what_the_reader_may_see() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    let closed = json!({ "history_visibility": "joined" });
    ann.set_state(room, "m.room.history_visibility", "", closed).await?;
    let (old, new) = (&*ann.say(room, "old").await?, &*ann.say(room, "new").await?);
    let edit = relate(ann, room, "m.replace", old).await?;
    let reply = relate(ann, room, "m.thread", old).await?;
    relate(ann, room, "m.thread", new).await?;
    bob.leave(room).await?;
    for rel_type in ["m.thread", "m.thread", "m.replace", "m.reference"] {
        relate(ann, room, rel_type, old).await?;
    }
    bob.join(room).await?;

    assert_eq!(column(&threads(bob, room, "").await?["chunk"], "event_id"), [new, old]);
    assert_eq!(column(&threads(ann, room, "").await?["chunk"], "event_id"), [old, new]);
    let bundled = bundle(bob, room, old).await?;
    assert_eq!(
        (&bundled["m.replace"]["event_id"], bundled.get("m.reference")),
        (&json!(edit), None)
    );
    assert_eq!(bundled["m.thread"]["latest_event"]["event_id"], reply);
    relate(ann, room, "m.thread", old).await?;
    assert_eq!(bundle(bob, room, old).await?["m.thread"]["count"], 2);
    Ok(())
}

#[tokio::test]
async fn relations_recurse_three_levels_in_the_order_of_the_timeline() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, room) = (&stage.ann, &stage.room().await?);
    let root = &ann.say(room, "root").await?;
    let first = &*relate(ann, room, "m.thread", root).await?;
    let edit = &*relate(ann, room, "m.replace", first).await?;
    let second = &*relate(ann, room, "m.thread", root).await?;
    let deep = &*relate(ann, room, "m.reference", edit).await?;
    relate(ann, room, "m.reference", deep).await?;
    let path = format!("/_matrix/client/v1/rooms/{room}/relations/{root}");
    let all = async |query: &str| {
        let (mut found, mut from) = (Vec::new(), Some(String::new()));
        while let Some(token) = from {
            let page = ann.get(&format!("{path}{query}&from={token}")).await?;
            found.extend(column(&page["chunk"], "event_id").into_iter().map(str::to_owned));
            from = page["next_batch"].as_str().map(Into::into);
        }
        anyhow::Ok(found)
    };
    for limit in [1, 3, 50] {
        let query = format!("?recurse=true&limit={limit}");
        assert_eq!(all(&query).await?, [deep, second, edit, first]);
        assert_eq!(all(&format!("{query}&dir=f")).await?, [first, edit, second, deep]);
    }
    assert_eq!(all("?recurse=false").await?, [second, first]);
    assert_eq!(all("/m.thread?recurse=true").await?, [second, first]);
    for (query, depth) in [("", None), ("?recurse=false", Some(1)), ("?recurse=true", Some(3))] {
        assert_eq!(ann.get(&format!("{path}{query}")).await?["recursion_depth"].as_u64(), depth);
    }
    Ok(())
}

#[tokio::test]
async fn a_user_reacts_alike_only_once_until_that_is_redacted() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob, room) = (&stage.ann, &stage.bob, &stage.room().await?);
    let (vote, other) = (&ann.say(room, "vote").await?, &ann.say(room, "other").await?);
    let to = |event: &str, key: &str| json!({ "m.relates_to": { "rel_type": "m.annotation", "event_id": event, "key": key } });
    let path = |id: &str| format!("/rooms/{room}/send/m.reaction/{id}");
    let first = bob.put(&path("first"), to(vote, "+1")).await?;
    assert_eq!(bob.put(&path("first"), to(vote, "+1")).await?, first);
    let again = async || attempt(bob, Method::PUT, &path("second"), to(vote, "+1")).await;
    assert_eq!(again().await?, "400 M_DUPLICATE_ANNOTATION");

    ann.send(room, "m.reaction", to(vote, "+1")).await?;
    bob.send(room, "m.reaction", to(other, "+1")).await?;
    bob.send(room, "m.reaction", to(vote, &"+".repeat(9000))).await?;
    bob.send(room, "org.test.vote", to(vote, "+1")).await?;
    let first = first["event_id"].as_str().unwrap();
    bob.put(&format!("/rooms/{room}/redact/{first}/1"), json!({})).await?;
    assert_eq!(again().await?, "200");
    Ok(())
}

#[tokio::test]
async fn no_thread_starts_at_a_reply_and_no_outsider_learns_what_is_one() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, room) = (&stage.ann, &stage.ann.create_room(json!({})).await?);
    let reply = relate(ann, room, "m.thread", &ann.say(room, "root").await?).await?;
    let nested = json!({ "m.relates_to": { "rel_type": "m.thread", "event_id": reply } });
    let path = &format!("/rooms/{room}/send/m.room.message/nested");
    for (user, due) in [(ann, "400 M_UNKNOWN"), (&stage.bob, "403 M_FORBIDDEN")] {
        assert_eq!(attempt(user, Method::PUT, path, nested.clone()).await?, due);
    }
    Ok(())
}
