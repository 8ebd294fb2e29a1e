//! Which sticky events a newcomer is sent, from memory and from the store.

use std::time::Duration;

use anyhow::Result;
use halyard_sim::{Device, escape};
use serde_json::{Value, json};

use crate::story::{Story, list, refusal};

const HOUR_MS: u64 = 3_600_000;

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
    let mut s = Story::once().await?;
    let closed = json!({"history_visibility": "joined"});
    s.olive.set_state(&s.room, "m.room.history_visibility", "", closed).await?;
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
