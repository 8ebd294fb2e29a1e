//! Every way to read a timeline finds missing history, and shows it with the state of its time.

use anyhow::Result;
use halyard_sim::{Device, Dialect, Draft, Topology, escape};
use serde_json::{Value, json};

use super::{chat, history};
use crate::{FAY, NED, Stage};

pub fn bodies(events: &Value) -> Vec<String> {
    let events = events.as_array().into_iter().flatten();
    events.filter_map(|event| event["content"]["body"].as_str().map(Into::into)).collect()
}

/// The bodies on all pages of `path`, whose answers name the next page in `field`.
pub async fn all_pages(device: &Device, path: &str, field: &str) -> Result<Vec<String>> {
    let (mut all, mut from) = (Vec::new(), String::new());
    loop {
        let page = device.get(&format!("{path}&from={from}")).await?;
        all.extend(bodies(&page["chunk"]));
        match page[field].as_str() {
            Some(next) => from = escape(next),
            None => return Ok(all),
        }
    }
}

/// Clients tell by this that an encrypted message was never meant for them.
#[tokio::test]
async fn fetched_history_says_what_the_reader_was_at_each_event() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for (join_rule, waiting) in [("public", "leave"), ("invite", "invite")] {
        let room = s.far.create_room(FAY, "12", join_rule)?;
        let early = s.far.build(&room, Draft::message(FAY, "early")).await?;
        if join_rule == "invite" {
            // So that their dates differ.
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
            s.far.invite(&room, FAY, &s.alice.user_id).await?;
        }
        let between = s.far.build(&room, Draft::message(FAY, "between")).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        let late = s.far.send(&room, Draft::message(FAY, "late")).await?;

        let read =
            async |path: String| s.alice.get(&format!("/rooms/{}/{path}", escape(&room))).await;
        let page = read("messages?dir=b&limit=50".into()).await?;
        for (id, membership) in [(early, "leave"), (between, waiting), (late, "join")] {
            let mut listed = page["chunk"].as_array().into_iter().flatten();
            for event in [
                listed.find(|event| event["event_id"] == id).unwrap_or(&Value::Null),
                &read(format!("event/{}", escape(&id))).await?,
                &read(format!("context/{}", escape(&id))).await?["event"],
            ] {
                assert_eq!(event["unsigned"]["membership"], membership, "{event}");
                assert!(event["unsigned"]["age"].is_u64(), "{event}");
            }
        }
        assert!(read("state".into()).await?[0]["unsigned"]["age"].is_u64());
    }
    Ok(())
}

/// None of our users is in the room meanwhile, so we hear of none of these changes until the join.
#[tokio::test]
async fn fetched_history_follows_changes_of_the_readers_membership_that_we_never_saw() -> Result<()>
{
    let s = Stage::start(Topology::Serve).await?;
    let (room, mut said) = (s.far.create_room(FAY, "12", "public")?, Vec::new());
    for membership in ["ban", "leave", "invite", "leave"] {
        let content = serde_json::json!({"membership": membership});
        s.far.build(&room, Draft::state(FAY, "m.room.member", &s.alice.user_id, content)).await?;
        said.push((s.far.build(&room, Draft::message(FAY, membership)).await?, membership));
    }
    s.alice.join_via(&room, s.far.name()).await?;
    let page = s.alice.get(&format!("/rooms/{}/messages?dir=b&limit=50", escape(&room))).await?;
    for (id, membership) in said {
        let mut listed = page["chunk"].as_array().into_iter().flatten();
        let event = listed.find(|event| event["event_id"] == id).unwrap_or(&Value::Null);
        assert_eq!(event["unsigned"]["membership"], membership, "{event}");
    }
    Ok(())
}

/// More is missing than one request fetches.
#[tokio::test]
async fn paging_forwards_begins_at_the_rooms_start() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    let said = chat(&s, &room, "", 1_050).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    let path = format!("/rooms/{}/messages?dir=f&limit=400", escape(&room));
    assert_eq!(all_pages(&s.alice, &path, "end").await?, said);
    Ok(())
}

#[tokio::test]
async fn a_pinned_message_comes_with_its_context_and_replies_before_anyone_pages() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for endpoint in ["event", "context", "relations"] {
        let room = s.far.create_room(FAY, "12", "public")?;
        let mut said = chat(&s, &room, "before", 120).await?;
        let pin = s.far.build(&room, Draft::message(FAY, "rules")).await?;
        said.push("rules".into());
        said.extend(chat(&s, &room, "after", 150).await?);
        let reply =
            json!({ "body": "reply", "m.relates_to": { "rel_type": "m.thread", "event_id": pin } });
        s.far.build(&room, Draft::new(FAY, "m.room.message", reply)).await?;
        said.push("reply".into());
        s.alice.join_via(&room, s.far.name()).await?;

        let path = format!("/rooms/{}/{endpoint}/{}?limit=2", escape(&room), escape(&pin));
        match endpoint {
            "event" => assert_eq!(s.alice.get(&path).await?["content"]["body"], "rules"),
            "context" => {
                let context = s.alice.get(&path).await?;
                let around = ["events_before", "events_after"].map(|side| bodies(&context[side]));
                assert_eq!(around, [["before119"], ["after0"]]);
            }
            _ => {
                let path = format!("/_matrix/client/v1{path}");
                assert_eq!(all_pages(&s.alice, &path, "next_batch").await?, ["reply"]);
            }
        }
        assert_eq!(history(&s.alice, &room, 100).await?, said, "{endpoint}");
    }
    Ok(())
}

#[tokio::test]
async fn asking_for_an_event_opens_no_hidden_history_and_keeps_no_news_from_sync() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    let closed = json!({ "history_visibility": "joined" });
    s.far.build(&room, Draft::state(FAY, "m.room.history_visibility", "", closed)).await?;
    let secret = s.far.build(&room, Draft::message(FAY, "secret")).await?;
    chat(&s, &room, "later", 3).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    let since = s.alice.get("/sync").await?["next_batch"].as_str().map(escape).expect("a token");
    let news = s.far.build(&room, Draft::message(FAY, "news")).await?;
    for event in [&secret, &news] {
        let path = format!("/rooms/{}/event/{}", escape(&room), escape(event));
        assert!(s.alice.get(&path).await.is_err());
    }
    s.far.deliver(&room, &[news]).await?;
    let synced = s.alice.get(&format!("/sync?since={since}")).await?;
    assert_eq!(bodies(&synced["rooms"]["join"][&room]["timeline"]["events"]), ["news"]);
    Ok(())
}

/// Ned has left and the topic has changed by the time that Alice joins.
#[tokio::test]
async fn fetched_history_comes_with_the_state_of_its_own_time() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    let topic = |topic| Draft::state(FAY, "m.room.topic", "", json!({ "topic": topic }));
    let then = s.far.build(&room, topic("then")).await?;
    let join = s.near.build(&room, Draft::join(NED)).await?;
    let said = s.near.build(&room, Draft::message(NED, "before I go")).await?;
    chat(&s, &room, "", 3).await?;
    s.near.build(&room, Draft::member(NED, NED, "leave")).await?;
    s.far.build(&room, topic("now")).await?;
    s.alice.join_via(&room, s.far.name()).await?;

    let ids_of = |answer: &Value, field: &str, value: &str| {
        let state = answer["state"].as_array().into_iter().flatten();
        Vec::from_iter(state.filter(|it| it[field] == value).map(|it| it["event_id"].clone()))
    };
    let lazy = escape(r#"{"lazy_load_members":true}"#);
    for filter in [&lazy, &escape("{}")] {
        let (room, said) = (escape(&room), escape(&said));
        let context =
            s.alice.get(&format!("/rooms/{room}/context/{said}?limit=0&filter={filter}")).await?;
        assert_eq!(ids_of(&context, "state_key", NED), [&*join]);
        assert_eq!(ids_of(&context, "type", "m.room.topic"), [&*then]);
        let from = context["end"].as_str().map(escape).expect("a token");
        let page = s
            .alice
            .get(&format!("/rooms/{room}/messages?dir=b&limit=1&filter={lazy}&from={from}"))
            .await?;
        assert_eq!(ids_of(&page, "state_key", NED), [&*join]);
    }
    Ok(())
}

fn visibility(value: &str) -> Draft {
    Draft::state(FAY, "m.room.history_visibility", "", json!({ "history_visibility": value }))
}

/// Bob joins after Alice, and so after the gap that the message is listed in.
#[tokio::test]
async fn a_fetched_message_has_the_membership_of_its_time_and_not_the_present_one() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, bob) =
        (s.far.create_room(FAY, "12", "public")?, s.server.homeserver.register("bob").await?);
    s.far.build(&room, visibility("invited")).await?;
    s.far.build(&room, Draft::member(FAY, &bob.user_id, "invite")).await?;
    let said = s.far.build(&room, Draft::message(FAY, "while invited")).await?;
    s.far.build(&room, Draft::member(FAY, &bob.user_id, "leave")).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    bob.join_via(&room, s.far.name()).await?;
    assert_eq!(history(&bob, &room, 50).await?, ["while invited"]);
    let shown = bob.get(&format!("/rooms/{}/event/{}", escape(&room), escape(&said))).await?;
    assert_eq!(shown["unsigned"]["membership"], "invite");
    Ok(())
}

#[tokio::test]
async fn a_sticky_event_in_a_gap_shows_a_later_joiner_no_state_of_its_time() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (room, bob) =
        (s.far.create_room(FAY, "12", "public")?, s.server.homeserver.register("bob").await?);
    let profile = |name| {
        Draft::state(
            FAY,
            "m.room.member",
            FAY,
            json!({ "membership": "join", "displayname": name }),
        )
    };
    s.far.build(&room, visibility("joined")).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    s.far.send(&room, profile("secret")).await?;
    let call = Draft { sticky_ms: Some(3_600_000), ..Draft::message(FAY, "call") };
    let call = s.far.build(&room, call).await?;
    s.far.set_hidden(&room, &call, true)?;
    s.far.send(&room, Draft::message(FAY, "child")).await?;
    s.far.set_hidden(&room, &call, false)?;
    assert_eq!(history(&s.alice, &room, 50).await?, ["call", "child"]);
    s.far.send(&room, profile("Fay")).await?;
    bob.join_via(&room, s.far.name()).await?;

    let (room, lazy) = (escape(&room), escape(r#"{"lazy_load_members":true}"#));
    let context = format!("/rooms/{room}/context/{}?limit=0", escape(&call));
    assert!(s.alice.get(&context).await?["state"].to_string().contains("secret"));
    let page = format!("/rooms/{room}/messages?dir=f&limit=7&filter={lazy}");
    for path in [format!("{context}&filter={lazy}"), context, page] {
        let answer = bob.get(&path).await?.to_string();
        assert!(answer.contains(&call) && !answer.contains("secret"), "{path}: {answer}");
    }
    Ok(())
}

/// Ned is there until just before Alice joins. He comes back behind a hole.
#[tokio::test]
async fn the_members_at_a_token_in_a_gap_are_those_of_its_time() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    let has_joined = async |token: &Value, user: &str| {
        let at = escape(token.as_str().unwrap_or_default());
        let path = format!("/rooms/{}/members?membership=join&at={at}", escape(&room));
        let members = s.alice.get(&path).await?;
        anyhow::Ok(
            members["chunk"].as_array().into_iter().flatten().any(|it| it["state_key"] == user),
        )
    };
    s.near.build(&room, Draft::join(NED)).await?;
    let early = s.far.build(&room, Draft::message(FAY, "early")).await?;
    s.near.build(&room, Draft::member(NED, NED, "leave")).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    let mut syncer = s.alice.syncer(Dialect::StateAfter, false);
    let at = syncer.sync().await?["rooms"]["join"][&room]["timeline"]["prev_batch"].take();
    assert!(has_joined(&at, FAY).await? && !has_joined(&at, NED).await?);

    let context = format!("/rooms/{}/context/{}?limit=0", escape(&room), escape(&early));
    let at = s.alice.get(&context).await?["end"].take();
    assert!(has_joined(&at, NED).await? && !has_joined(&at, &s.alice.user_id).await?);

    s.near.build(&room, Draft::join(NED)).await?;
    let lost = s.far.build(&room, Draft::message(FAY, "lost")).await?;
    s.far.set_hidden(&room, &lost, true)?;
    s.far.send(&room, Draft::message(FAY, "next")).await?;
    let at = syncer.sync().await?["rooms"]["join"][&room]["timeline"]["prev_batch"].take();
    assert!(has_joined(&at, NED).await?);
    Ok(())
}
