//! A shut-out server's messages, which another server of the room passes on. Ned's server is shut out.

use anyhow::Result;
use halyard_sim::{Bridge, Dialect, Draft, Method, Topology, escape};
use serde_json::{Value, json};

use crate::{FAY, NED, Stage};

/// A message of Ned's that would call on Alice, and reply in the thread of `root`.
fn spam(s: &Stage, root: &str) -> Draft {
    let content = json!({
        "msgtype": "m.text", "body": "spam", "m.mentions": { "user_ids": [s.alice.user_id] },
        "m.relates_to": { "rel_type": "m.thread", "event_id": root },
    });
    Draft::new(NED, "m.room.message", content)
}

async fn page(s: &Stage) -> Result<String> {
    let path = format!("/rooms/{}/messages?dir=b&limit=99", escape(&s.room));
    Ok(s.alice.get(&path).await?.to_string())
}

async fn unread(s: &Stage) -> Result<Value> {
    Ok(s.alice.get("/sync").await?["rooms"]["join"][&s.room]["unread_notifications"].take())
}

/// What a server that has just joined is given, by each way that there is to ask for `event`.
async fn served(s: &Stage, event: &str, child: &str) -> Result<[Value; 3]> {
    let (room, ask) = (escape(&s.room), async |method, path: String, body: Option<Value>| {
        s.stranger.request(method, &path, body.as_ref()).await?.ok()
    });
    let between = json!({ "earliest_events": [], "latest_events": [child], "limit": 1 });
    let back = ask(Method::GET, format!("/v1/backfill/{room}?limit=1&v={}", escape(event)), None);
    let missing = ask(Method::POST, format!("/v1/get_missing_events/{room}"), Some(between));
    let one = ask(Method::GET, format!("/v1/event/{}", escape(event)), None);
    let events =
        [back.await?["pdus"].take(), missing.await?["events"].take(), one.await?["pdus"].take()];
    Ok(events.map(|mut events| events[0]["content"]["body"].take()))
}

#[tokio::test]
async fn they_reach_no_reader_of_ours_and_other_servers_get_them_whole() -> Result<()> {
    for order in [["deny", "near.test"], ["allow-only", "far.test"]] {
        let mut s = Stage::start(Topology::Serve).await?;
        let everything = json!({ "rooms": [{ "regex": "!.*", "exclusive": false }] });
        let bridge = Bridge::add(&s.server, "relay", json!({ "namespaces": everything })).await?;
        let root = s.near.send(&s.room, Draft::message(NED, "early")).await?;
        let dialects =
            [Dialect::Classic, Dialect::StateAfter, Dialect::Sliding, Dialect::StableSliding];
        let mut syncers = dialects.map(|dialect| s.alice.syncer(dialect, false));
        for syncer in &mut syncers {
            syncer.sync().await?;
        }
        let also_allowed = (order[0] == "allow-only").then_some("stranger.test");
        let words = ["servers"].into_iter().chain(order).chain(also_allowed);
        s.server.admin(&Vec::from_iter(words)).await?;

        // One comes as news, one is sticky, and one is sent after the message that follows it.
        let news = s.withheld(spam(&s, &root), &root).await?;
        let mut sticky = s.json(&s.withheld(Draft::message(NED, "spam"), &news).await?).await?;
        sticky["sticky"] = json!({ "duration_ms": 3_600_000 });
        let again = [s.json(&root).await?, s.near.sign_again(&s.room, sticky)?];
        let reply = s.far.send(&s.room, Draft::message(FAY, "reply").after([&news])).await?;
        s.far.transaction(again.into(), Vec::new()).await?;
        let late = s.withheld(spam(&s, &root), &reply).await?;
        s.far.set_hidden(&s.room, &late, true)?;
        s.far.send(&s.room, Draft::message(FAY, "after it").after([&late])).await?;
        s.far.deliver(&s.room, &[&late]).await?;
        let is_clean = |text: String| !["spam", &news, &late].iter().any(|it| text.contains(*it));

        for (syncer, dialect) in syncers.iter_mut().zip(dialects) {
            for answer in [syncer.sync().await?, s.alice.syncer(dialect, false).sync().await?] {
                assert!(is_clean(answer.to_string()), "{answer}");
            }
        }
        s.far.send(&s.room, Draft::message(FAY, "last")).await?;
        assert!(is_clean(json!(bridge.events_until("last").await?).to_string()));
        s.server.restart().await?;
        assert_eq!(unread(&s).await?, json!({ "notification_count": 4, "highlight_count": 0 }));
        let (room, root) = (escape(&s.room), escape(&root));
        for path in [
            format!("/rooms/{room}/context/{root}"),
            format!("/_matrix/client/v1/rooms/{room}/relations/{root}"),
            format!("/_matrix/client/v1/rooms/{room}/threads"),
        ] {
            let answer = s.alice.get(&path).await?.to_string();
            assert!(is_clean(answer.clone()) && !answer.contains("m.thread"), "{answer}");
        }
        assert!(page(&s).await?.contains("early") && is_clean(page(&s).await?));
        assert!(s.shown(&news).await.is_err());

        s.stranger.join(&s.room, &s.stranger.user("sam")).await?;
        assert_eq!(served(&s, &news, &reply).await?, ["spam"; 3]);
    }
    Ok(())
}

#[tokio::test]
async fn they_are_history_once_their_server_is_admitted_again() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let root = s.far.send(&s.room, Draft::message(FAY, "root")).await?;
    s.server.admin(&["servers", "deny", "near.test"]).await?;
    let hidden = s.withheld(spam(&s, &root), &root).await?;
    s.far.send(&s.room, Draft::message(FAY, "reply").after([&hidden])).await?;
    assert!(!page(&s).await?.contains(&hidden));

    s.server.admin(&["servers", "undeny", "near.test"]).await?;
    assert!(page(&s).await?.contains(&hidden));
    assert_eq!(s.shown(&root).await?["unsigned"]["m.relations"]["m.thread"]["count"], 1);
    assert_eq!(unread(&s).await?, json!({ "notification_count": 2, "highlight_count": 0 }));
    Ok(())
}

#[tokio::test]
async fn one_whose_key_comes_after_the_denial_is_hidden_too() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let sam = s.stranger.user("sam");
    let join = s.stranger.build(&s.room, Draft::join(&sam).after([&s.base])).await?;
    let said = s.stranger.build(&s.room, Draft::message(&sam, "spam").after([&join])).await?;
    s.stranger.withhold_keys(true);
    s.far.send(&s.room, Draft::message(FAY, "reply").after([&said])).await?;
    s.server.admin(&["servers", "deny", "stranger.test"]).await?;
    s.stranger.withhold_keys(false);
    crate::until(async || Ok(page(&s).await?.contains(&join))).await?;
    assert!(!page(&s).await?.contains(&said));
    s.server.admin(&["servers", "undeny", "stranger.test"]).await?;
    assert!(page(&s).await?.contains(&said));
    Ok(())
}

/// Fay's server passes it on as release 0.5.0 would have stored it.
#[tokio::test]
async fn one_that_is_held_without_its_content_is_fetched_before_it_is_served() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.server.admin(&["servers", "deny", "near.test"]).await?;
    let said = s.withheld(spam(&s, &s.base), &s.base).await?;
    let mut emptied = s.json(&said).await?;
    emptied["content"] = json!({});
    s.far.transaction(vec![emptied], Vec::new()).await?;
    let reply = s.far.send(&s.room, Draft::message(FAY, "reply").after([&said])).await?;

    s.stranger.join(&s.room, &s.stranger.user("sam")).await?;
    // The second request comes while the first one's question is open.
    let held = s.far.hold_answer("/event/");
    let second = async {
        let _answer = held.await?;
        served(&s, &said, &reply).await
    };
    let (first, second) = tokio::try_join!(served(&s, &said, &reply), second)?;
    assert_eq!([first, second], [["spam"; 3]; 2]);
    assert!(!page(&s).await?.contains(&said));
    Ok(())
}
