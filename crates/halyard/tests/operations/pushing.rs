//! Push on a cluster: across a recovery, with the sync node left running, and what it costs.

use std::{
    collections::BTreeSet,
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use anyhow::{Context, Result};
use axum::{Json, Router, http::StatusCode, routing::post};
use halyard_model::ClusterMap;
use halyard_sim::Device;
use serde_json::{Value, json};
use tokio::{net::TcpListener, sync::mpsc, time::timeout};

use crate::{
    lost_history::{copy_disks, swap_disks},
    site::{LOGS, PATIENCE, Site, eventually},
};

const NOTIFY: &str = "/_matrix/push/v1/notify";
const NODES: [&str; 3] = [LOGS[0], "store-1", "sync-1"];

/// With what its gateway takes. That refuses everything while `is_down`.
pub async fn site_with_gateway(
    is_down: Arc<AtomicBool>,
) -> Result<(Site, mpsc::UnboundedReceiver<Value>)> {
    let (gateway, (take, taken)) =
        (TcpListener::bind("127.0.0.1:0").await?, mpsc::unbounded_channel());
    let mut site = Site::planned(&NODES).await?;
    site.peers.insert("push.test".into(), format!("http://{}", gateway.local_addr()?));
    let notify = async move |Json(body): Json<Value>| {
        if is_down.load(SeqCst) {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        _ = take.send(body);
        Ok(r#"{"rejected":[]}"#)
    };
    tokio::spawn(axum::serve(gateway, Router::new().route(NOTIFY, post(notify))).into_future());
    site.replan(&[], &[]).await?;
    site.start(&NODES)?;
    site.settle().await?;
    Ok((site, taken))
}

pub async fn set_pusher(user: &Device) -> Result<()> {
    let pusher = json!({
        "kind": "http", "app_id": "app", "pushkey": "phone", "lang": "en",
        "app_display_name": "App", "device_display_name": "Phone",
        "data": { "url": format!("https://push.test{NOTIFY}") },
    });
    user.post("/pushers/set", pusher).await.map(drop)
}

#[tokio::test]
async fn messages_after_a_forced_recovery_are_pushed() -> Result<()> {
    let (mut site, mut taken) = site_with_gateway(Arc::default()).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let room = bob.join(&ann.create_room(json!({ "preset": "public_chat" })).await?).await?;
    set_pusher(&bob).await?;
    let mut say_and_await_push = async || {
        let event = ann.say(&room, "hello").await?;
        while taken.recv().await.context("a push")?["notification"]["event_id"] != event {}
        anyhow::Ok(())
    };

    copy_disks(&mut site, &LOGS[..1]).await?;
    timeout(PATIENCE, say_and_await_push()).await??;
    // Typing takes positions that no partition records, so the new epoch gives them out again.
    for number in 0..40 {
        let typing = json!({ "typing": number % 2 == 0, "timeout": 30_000 });
        ann.put(&format!("/rooms/{room}/typing/{}", ann.user_id), typing).await?;
    }
    timeout(PATIENCE, say_and_await_push()).await??;
    swap_disks(&mut site, &LOGS[..1]).await?;
    site.until("status", "history is lost").await?;
    site.admin("force-recovery --accept-lost-writes").await?;
    timeout(PATIENCE, say_and_await_push()).await?
}

#[tokio::test]
async fn so_is_one_that_waited_and_that_forcing_orders_again() -> Result<()> {
    let is_down = Arc::new(AtomicBool::new(false));
    let (mut site, mut taken) = site_with_gateway(is_down.clone()).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    // Each message, and the pusher's save, is the last commit of its partition.
    let (mut used, mut rooms) = (BTreeSet::from([map.partition_of(&bob.user_id)]), Vec::new());
    while rooms.len() < 2 {
        let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
        if used.insert(map.partition_of(&room)) {
            rooms.push(bob.join(&room).await?);
        }
    }
    set_pusher(&bob).await?;
    for number in 0..40 {
        let typing = json!({ "typing": number % 2 == 0, "timeout": 30_000 });
        ann.put(&format!("/rooms/{}/typing/{}", rooms[0], ann.user_id), typing).await?;
    }
    let saves = async || {
        let metrics = site.metrics(NODES[1]).await?;
        anyhow::Ok(metrics.lines().any(|it| {
            it.contains("_count{") && it.contains("AdvancePusher") && !it.ends_with(" 0")
        }))
    };
    ann.say(&rooms[0], "pushed").await?;
    eventually("the cursor is saved", saves).await?;
    is_down.store(true, SeqCst);
    let event = ann.say(&rooms[1], "waits").await?;

    site.kill(&NODES).await?;
    fs::remove_dir_all(site.data(LOGS[0]))?;
    is_down.store(false, SeqCst);
    site.start(&NODES)?;
    site.until("force-recovery --accept-lost-writes", "new epoch").await?;
    let await_push = async {
        while taken.recv().await.context("a push")?["notification"]["event_id"] != event {}
        Ok(())
    };
    timeout(PATIENCE, await_push).await?
}

#[tokio::test]
async fn a_push_reads_its_event_and_its_badge_and_little_else() -> Result<()> {
    const PUSHES: usize = 40;
    const READS: [&str; 6] =
        ["ReadToPush", "CountBadge", "ReadPusher", "ReadEvent", "ReadState", "ReadTimeline"];
    let (site, mut taken) = site_with_gateway(Arc::default()).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let room = bob.join(&ann.create_room(json!({ "preset": "public_chat" })).await?).await?;
    set_pusher(&bob).await?;
    for _ in 0..PUSHES {
        let event = ann.say(&room, "hello").await?;
        let pushed = timeout(PATIENCE, taken.recv()).await?.context("a push")?;
        assert_eq!(pushed["notification"]["event_id"], event);
    }
    let metrics = site.metrics(NODES[1]).await?;
    let is_counted = |line: &&str| {
        line.contains("_count{") && READS.iter().any(|it| line.contains(&format!("Query.{it}\"")))
    };
    let counts = metrics.lines().filter(is_counted).filter_map(|line| line.rsplit(' ').next());
    let reads = counts.map(str::parse::<usize>).sum::<Result<usize, _>>()?;
    assert!((2 * PUSHES..3 * PUSHES).contains(&reads), "{reads} reads");
    Ok(())
}
