//! What requests cost the stores, counted from their metrics.

use std::time::Duration;

use anyhow::{Context, Result};
use halyard_sim::{Bridge, Dialect, Method, escape};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{BOB, Stage};

#[tokio::test]
async fn finding_a_users_rooms_does_not_ask_each_of_the_sixteen_partitions() -> Result<()> {
    const ROUNDS: usize = 10;
    let stage = Stage::new(&[]).await?;
    let (ann, user) = (&stage.ann, escape(&stage.ann.user_id));
    let member = format!("/rooms/{}/state/m.room.member/{user}", escape(&stage.room));
    ann.syncer(Dialect::StateAfter, false).sync().await?;
    for round in 0..ROUNDS {
        let name = json!({ "displayname": round.to_string() });
        ann.call(Method::PUT, &format!("/profile/{user}/displayname"), Some(&name)).await?;
        let renamed = async {
            while ann.get(&member).await?["displayname"] != name["displayname"] {}
            anyhow::Ok(())
        };
        timeout(Duration::from_secs(120), renamed).await??;
        let joined = ann.call(Method::GET, "/joined_rooms", None).await?;
        assert_eq!(joined["joined_rooms"], json!([stage.room]));
    }
    let scrape = stage.get("metrics")?.send().await?.text().await?;
    let counted = |line: &&str| line.contains("_count{") && line.contains("Query.RoomsOf");
    let count = scrape.lines().find(counted).and_then(|line| line.rsplit(' ').next());
    let count: usize = count.context("no partition was asked")?.parse()?;
    // Two a round, with room for a store that did not wait for a slow worker.
    assert!(count < 8 * ROUNDS, "{count} queries");
    Ok(())
}

async fn count_queries(stage: &Stage, names: &[&str]) -> Result<usize> {
    let scrape = stage.get("metrics")?.send().await?.text().await?;
    let is_named = |line: &str| names.iter().any(|name| line.contains(&format!("Query.{name}\"")));
    let counts = scrape.lines().filter(|line| line.contains("_count{") && is_named(line));
    counts.map(|line| Ok(line.rsplit(' ').next().context("no count")?.parse::<usize>()?)).sum()
}

#[tokio::test]
async fn a_syncing_users_signals_read_nothing_and_reach_a_server_that_joins_later() -> Result<()> {
    const READS: [&str; 3] = ["RoomOf", "ReadServers", "ReadEvent"];
    let stage = Stage::new(&[]).await?;
    let bea = stage.server.homeserver.register("bea").await?;
    let room = bea.create_room(json!({ "preset": "public_chat" })).await?;
    let mut syncer = bea.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    let event = bea.say(&room, "hello").await?;
    syncer.sync().await?;
    let typing = |room: &str| format!("/rooms/{}/typing/{}", escape(room), escape(&bea.user_id));
    let notice = json!({ "typing": true });

    let before = count_queries(&stage, &READS).await?;
    bea.put(&typing(&room), notice.clone()).await?;
    let markers = json!({ "m.fully_read": event, "m.read": event });
    bea.post(&format!("/rooms/{}/read_markers", escape(&room)), markers).await?;
    assert_eq!(bea.request(Method::PUT, &typing(&stage.room), Some(&notice)).await?.status, 403);
    assert_eq!(count_queries(&stage, &READS).await?, before);

    stage.far.join(&room, BOB).await?;
    bea.put(&typing(&room), notice.clone()).await?;
    let is_heard = || stage.far.received_edus().iter().any(|edu| edu["edu_type"] == "m.typing");
    let hearing = async {
        while !is_heard() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), hearing).await?;
    bea.leave(&room).await?;
    assert_eq!(bea.request(Method::PUT, &typing(&room), Some(&notice)).await?.status, 403);
    Ok(())
}

#[tokio::test]
async fn requests_are_counted_by_endpoint_and_status_whichever_way_they_go() -> Result<()> {
    let stage = Stage::new(&[]).await?;
    let ann = &stage.ann;
    ann.syncer(Dialect::StateAfter, false).sync().await?;
    // The second is too long to arrive in one read.
    for text in ["short".to_owned(), "long".repeat(10_000)] {
        ann.say(&stage.room, &text).await?;
        assert!(ann.say("!nowhere:far.test", &text).await.is_err());
    }
    assert_eq!(ann.request(Method::GET, "/made/up", None).await?.status, 404);
    let scrape = stage.get("metrics")?.send().await?.text().await?;
    let send = "PUT /_matrix/client/v3/rooms/{room_id}/send/{event_type}/{txn_id}";
    for (endpoint, status, count) in [
        ("GET /_matrix/client/v3/sync", 200, 1),
        (send, 200, 2),
        (send, 403, 2),
        ("unknown", 404, 1),
    ] {
        let labels = format!("endpoint=\"{endpoint}\",status=\"{status}\"");
        let line = format!("halyard_requests_total{{{labels}}} {count}\n");
        assert!(scrape.contains(&line), "no {line} in {scrape}");
    }
    Ok(())
}

#[tokio::test]
async fn a_bridges_messages_read_neither_its_registration_nor_its_users_account() -> Result<()> {
    const READS: [&str; 2] = ["ReadRegistry", "ReadSessionForBridge"];
    let stage = Stage::new(&[]).await?;
    let bridge = Bridge::add(&stage.server, "irc", json!({})).await?;
    bridge.bot.join(&stage.room).await?;
    bridge.events_until(&bridge.bot.say(&stage.room, "first").await?).await?;
    assert!(count_queries(&stage, &READS[1..]).await? > 0);
    let before = count_queries(&stage, &READS).await?;
    for _ in 0..40 {
        bridge.events_until(&bridge.bot.say(&stage.room, "further").await?).await?;
    }
    // A worker that has just started may list its couriers again.
    assert!(count_queries(&stage, &READS).await? < before + 4);
    Ok(())
}
