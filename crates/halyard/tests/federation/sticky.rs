//! Other servers' sticky events: when they are shown, and for how long they are passed on.

use std::time::Duration;

use anyhow::{Context, Result};
use halyard_sim::{Dialect, Draft, Method, Topology, escape};
use serde_json::{Value, json};

use crate::{FAY, NED, Stage};

const HOUR_MS: u64 = 3_600_000;

/// Delivers a message of Fay's or Ned's as a sticky one. Returns its id.
async fn stick(s: &Stage, draft: Draft, parent: &str, duration_ms: u64) -> Result<String> {
    let server = if draft.sender == NED { &s.near } else { &s.far };
    let mut event = s.json(&s.withheld(draft, parent).await?).await?;
    event["sticky"] = json!({ "duration_ms": duration_ms });
    let answer = server.transaction(vec![server.sign_again(&s.room, event)?], Vec::new()).await?;
    answer["pdus"].as_object().and_then(|it| it.keys().next().cloned()).context("it has a verdict")
}

#[tokio::test]
async fn one_that_soft_failed_is_synced_once_when_the_state_allows_it() -> Result<()> {
    let mut s = Stage::start(Topology::Serve).await?;
    s.alice.set_power(&s.room, &[(FAY, -1), (NED, -1)]).await?;
    let mut syncer = s.alice.syncer(Dialect::StateAfter, false);
    let mut news = async || {
        let events = syncer.sync().await?["rooms"]["join"][&s.room]["timeline"]["events"].take();
        let bodies = events.as_array().into_iter().flatten().map(|it| &it["content"]["body"]);
        anyhow::Ok(Vec::from_iter(bodies.filter_map(Value::as_str)).join(" "))
    };
    let call = stick(&s, Draft::message(FAY, "call"), &s.base, HOUR_MS).await?;
    stick(&s, Draft::message(FAY, "expired"), &s.base, 50).await?;
    stick(&s, Draft::message(NED, "muted"), &s.base, HOUR_MS).await?;
    s.far.send(&s.room, Draft::message(FAY, "plain").after([&s.base])).await?;
    tokio::time::sleep(Duration::from_millis(50)).await;
    assert_eq!(news().await?, "");

    s.server.restart().await?;
    let unmuted = s.alice.set_power(&s.room, &[(FAY, 0), (NED, -1)]).await?;
    assert_eq!(news().await?, "call");
    let mut next = s.json(&s.withheld(Draft::message(FAY, "next"), &unmuted).await?).await?;
    next["prev_events"] = json!([unmuted, call]);
    s.far.transaction(vec![s.far.sign_again(&s.room, next)?], Vec::new()).await?;
    s.alice.set_power(&s.room, &[(FAY, 0), (NED, 0)]).await?;
    assert_eq!(news().await?, "next muted");

    let filter = escape(r#"{"room":{"timeline":{"limit":1}}}"#);
    let first = s.alice.get(&format!("/sync?filter={filter}")).await?;
    let stuck = &first["rooms"]["join"][&s.room]["sticky"]["events"];
    assert!(stuck[0]["event_id"] == call && stuck[1].is_null(), "{stuck}");
    let page = s.alice.get(&format!("/rooms/{}/messages?dir=b&limit=99", escape(&s.room))).await?;
    assert_eq!(page.to_string().matches(&call).count(), 1);
    Ok(())
}

#[tokio::test]
async fn a_server_that_joins_later_reads_none_that_has_expired_whatever_its_date() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let closed = json!({ "history_visibility": "joined" });
    let base = s.alice.set_state(&s.room, "m.room.history_visibility", "", closed).await?;
    let ahead = s.json(&base).await?["origin_server_ts"].as_u64().map(|ts| ts + HOUR_MS / 2);
    let early = |body| Draft { timestamp: ahead, ..Draft::message(FAY, body) };
    let expired = stick(&s, early("expired"), &base, 50).await?;
    let kept = stick(&s, early("kept"), &base, HOUR_MS).await?;
    tokio::time::sleep(Duration::from_millis(50)).await;
    s.stranger.join(&s.room, &s.stranger.user("sam")).await?;
    for (id, body) in [(kept, json!("kept")), (expired, Value::Null)] {
        let path = format!("/v1/event/{}", escape(&id));
        let answer = s.stranger.request(Method::GET, &path, None).await?.ok()?;
        assert_eq!(answer["pdus"][0]["content"]["body"], body);
    }
    Ok(())
}

#[tokio::test]
async fn a_flood_that_soft_fails_pushes_out_only_its_own() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.alice.set_power(&s.room, &[(FAY, -1), (NED, -1)]).await?;
    let mut sent = vec![stick(&s, Draft::message(NED, "honest"), &s.base, HOUR_MS).await?];
    for nth in 0..34 {
        let large = Draft::message(FAY, &format!("{nth:<60000}"));
        sent.push(stick(&s, large, &s.base, HOUR_MS).await?);
    }
    s.alice.set_power(&s.room, &[(FAY, 0), (NED, 0)]).await?;
    s.alice.say(&s.room, "later").await?;

    let extension = "org.matrix.msc4354.sticky_events";
    let body = json!({
        "lists": { "all": { "timeline_limit": 1, "required_state": {} } },
        "extensions": { extension: { "enabled": true } },
    });
    let answer = s.alice.post("/_matrix/client/v4/sync", body).await?;
    let stuck = answer["extensions"][extension]["rooms"][&s.room]["events"].as_array();
    sent.drain(1..4);
    assert_eq!(Vec::from_iter(stuck.into_iter().flatten().map(|it| it["event_id"].clone())), sent);
    Ok(())
}
