//! Which sticky events a newcomer is sent, from memory and from the store.

use std::time::Duration;

use anyhow::Result;
use halyard_sim::{Device, Method, escape};
use serde_json::{Value, json};

use crate::story::{Story, ids, list, refusal};

const HOUR_MS: u64 = 3_600_000;

async fn with_closed_history() -> Result<Story> {
    let (s, closed) = (Story::once().await?, json!({"history_visibility": "joined"}));
    s.olive.set_state(&s.room, "m.room.history_visibility", "", closed).await?;
    Ok(s)
}

async fn until(holds: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let wait = async {
        while !holds().await? {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await?
}

async fn stick(s: &Story, sender: &Device, body: &str, ms: u64) -> Result<String> {
    let path = s.path(&format!("send/x/{}?sticky_duration_ms={ms}", body.trim_end()));
    Ok(sender.put(&path, json!({"body": body})).await?["event_id"].as_str().unwrap().into())
}

async fn stuck(s: &Story, reader: &Device) -> Result<Vec<Value>> {
    let path = format!("/sync?filter={}", escape(r#"{"room":{"timeline":{"limit":1}}}"#));
    Ok(list(&reader.get(&path).await?["rooms"]["join"][&s.room]["sticky"]["events"]).to_vec())
}

#[tokio::test]
async fn a_newcomer_gets_those_that_are_neither_expired_nor_redacted() -> Result<()> {
    let mut s = with_closed_history().await?;
    let expired = stick(&s, &s.alice, "expired", 50).await?;
    let kept = stick(&s, &s.alice, "kept", 2 * HOUR_MS).await?;
    let redacted = stick(&s, &s.alice, "redacted", HOUR_MS).await?;
    tokio::time::sleep(Duration::from_millis(50)).await;
    let dave = s.server.homeserver.register("dave").await?;
    let event = async |id: &str| dave.get(&s.path(&format!("event/{}", escape(id)))).await;
    assert_eq!(refusal(event(&kept).await).0, 404);
    s.join(&dave).await?;
    assert_eq!(event(&kept).await?["content"]["body"], "kept");
    assert_eq!(refusal(event(&expired).await).0, 404);
    assert_eq!(stuck(&s, &dave).await?.len(), 2);
    s.alice.put(&s.path(&format!("redact/{}/1", escape(&redacted))), json!({})).await?;
    let before_restart = stuck(&s, &dave).await?;
    s.server.restart().await?;
    for events in [before_restart, stuck(&s, &dave).await?] {
        let [only] = &events[..] else { panic!("{events:?}") };
        assert_eq!(only["event_id"], kept);
        assert_eq!(only["sticky"], json!({"duration_ms": 2 * HOUR_MS}));
        let left_ms = only["unsigned"]["sticky_duration_remaining_ms"].as_u64().unwrap();
        assert!((HOUR_MS / 2..HOUR_MS).contains(&left_ms), "{left_ms}");
    }
    Ok(())
}

#[tokio::test]
async fn a_flood_is_bounded_and_bad_requests_are_refused() -> Result<()> {
    let s = Story::once().await?;
    let honest = stick(&s, &s.olive, "honest", HOUR_MS).await?;
    let mut newest = String::new();
    for nth in 0..80 {
        newest = stick(&s, &s.alice, &format!("{nth:<60000}"), HOUR_MS).await?;
    }
    s.chatter(1).await?;
    let events = stuck(&s, &s.alice).await?;
    assert_eq!(events.len(), 70);
    assert_eq!([&events[0]["event_id"], &events[69]["event_id"]], [&honest, &newest]);
    for odd in [
        "send/x/odd?sticky_duration_ms=0",
        "send/x/odd?sticky_duration_ms=-1",
        "state/x/k?sticky_duration_ms=1",
    ] {
        assert_eq!(refusal(s.olive.put(&s.path(odd), json!({})).await).0, 400);
    }
    Ok(())
}

#[tokio::test]
async fn one_opens_nothing_around_it_and_nothing_to_those_who_are_out() -> Result<()> {
    let s = with_closed_history().await?;
    let topic = |text| s.olive.set_state(&s.room, "m.room.topic", "", json!({"topic": text}));
    topic("a secret").await?;
    let id = stick(&s, &s.alice, "stuck", HOUR_MS).await?;
    for kind in ["m.thread", "m.replace", "m.reference"] {
        let relation = json!({"rel_type": kind, "event_id": id});
        let reply = json!({"body": "a secret", "m.new_content": {}, "m.relates_to": relation});
        s.alice.put(&s.path(&format!("send/x/{kind}")), reply).await?;
    }
    topic("older").await?;
    topic("newer").await?;

    let dave = s.server.homeserver.register("dave").await?;
    let reads = async || {
        let filter = escape(r#"{"room":{"include_leave":true,"timeline":{"limit":2}}}"#);
        let (room, id) = (s.path(""), escape(&id));
        let mut all = String::new();
        for path in [
            format!("/sync?filter={filter}"),
            format!("{room}event/{id}"),
            format!("{room}context/{id}?limit=0"),
            format!("{room}context/{id}"),
            format!("{room}messages?dir=b"),
            format!("/_matrix/client/v1{room}relations/{id}"),
            format!("/_matrix/client/v1{room}threads"),
        ] {
            all += &dave.request_once(Method::GET, &path, None).await?.body.to_string();
        }
        assert!(!all.contains("a secret") && !all.contains("M_UNRECOGNIZED"), "{all}");
        anyhow::Ok(all.contains(r#""stuck""#))
    };
    s.olive.moderate(&s.room, "invite", &dave.user_id).await?;
    assert!(!reads().await?);
    for removal in ["kick", "ban"] {
        s.join(&dave).await?;
        assert!(reads().await?);
        s.olive.moderate(&s.room, removal, &dave.user_id).await?;
        assert!(!reads().await?, "after a {removal}");
    }
    Ok(())
}

#[tokio::test]
async fn they_end_with_an_erasure_or_a_purge() -> Result<()> {
    let s = with_closed_history().await?;
    let erased = stick(&s, &s.alice, "erased", HOUR_MS).await?;
    let purged = stick(&s, &s.olive, "purged", HOUR_MS).await?;
    s.chatter(1).await?;
    assert_eq!(ids(&stuck(&s, &s.olive).await?), [&erased, &purged]);

    let (path, wish) = ("/account/deactivate", json!({"erase": true}));
    let session = s.alice.request(Method::POST, path, Some(&wish)).await?.body["session"].take();
    let auth = json!({
        "type": "m.login.password", "session": session, "password": Device::PASSWORD,
        "identifier": {"type": "m.id.user", "user": "alice"},
    });
    s.alice.post(path, json!({"auth": auth})).await?;
    until(async || Ok(stuck(&s, &s.olive).await?.len() == 1)).await?;
    let dave = s.server.homeserver.register("dave").await?;
    s.join(&dave).await?;
    assert_eq!(ids(&stuck(&s, &dave).await?), [&purged]);
    let event = async |id: &str| dave.get(&s.path(&format!("event/{}", escape(id)))).await;
    assert_eq!(refusal(event(&erased).await).0, 404);

    s.server.admin(&["rooms", "purge-history", &s.room, "--keep-days", "0", "--for-good"]).await?;
    assert!(stuck(&s, &dave).await?.is_empty());
    assert_eq!(refusal(event(&purged).await).0, 404);
    Ok(())
}
