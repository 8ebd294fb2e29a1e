//! Push on a cluster: across a recovery, with the sync node left running, and what it costs.

use std::{
    collections::BTreeSet,
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Instant,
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
    set_pusher_with(user, "phone").await
}

async fn set_pusher_with(user: &Device, key: &str) -> Result<()> {
    let pusher = json!({
        "kind": "http", "app_id": "app", "pushkey": key, "lang": "en",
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

/// Every query that a pusher may make.
async fn reads(site: &Site) -> Result<usize> {
    let mut reads = 0;
    for query in [
        "ReadToPush",
        "ReadSurroundings",
        "CountBadge",
        "CountUnread",
        "ReadPusher",
        "LoadAccounts",
        "RoomsOf",
        "ReadEvent",
        "ReadState",
        "ReadTimeline",
    ] {
        reads += site.counted(NODES[1], &["_count{", &format!("Query.{query}\"")]).await?;
    }
    Ok(reads)
}

async fn next_event(taken: &mut mpsc::UnboundedReceiver<Value>) -> Result<Value> {
    loop {
        let mut pushed = timeout(PATIENCE, taken.recv()).await?.context("a push")?;
        if pushed["notification"]["event_id"].is_string() {
            return Ok(pushed["notification"].take());
        }
    }
}

#[tokio::test]
async fn a_push_reads_no_store_and_commits_no_cursor_of_its_own() -> Result<()> {
    const PUSHERS: usize = 12;
    let (site, mut taken) = site_with_gateway(Arc::default()).await?;
    let (ann, began) = (site.homeserver.register("ann").await?, Instant::now());
    let room = ann.create_room(json!({ "preset": "public_chat", "name": "Plot" })).await?;
    let mut users = Vec::new();
    for number in 0..PUSHERS {
        let user = site.homeserver.register(&format!("user{number}")).await?;
        user.join(&room).await?;
        set_pusher_with(&user, &format!("phone{number}")).await?;
        users.push(user);
    }
    let mut before = 0;
    for unread in 1..=20 {
        // The first reads the room's name.
        if unread == 2 {
            before = reads(&site).await?;
        }
        let event = ann.say(&room, "hello").await?;
        // Most changes of an account have no bearing on its pusher.
        let marker = json!({ "m.fully_read": event });
        users[0].post(&format!("/rooms/{room}/read_markers"), marker).await?;
        for _ in 0..PUSHERS {
            let pushed = next_event(&mut taken).await?;
            assert_eq!(
                (&pushed["event_id"], &pushed["room_name"]),
                (&json!(event), &json!("Plot"))
            );
            assert_eq!(pushed["counts"]["unread"], unread);
        }
    }
    assert_eq!(reads(&site).await? - before, 0);

    let saves = async || site.counted(NODES[1], &["_count{", "Command.AdvancePushers"]).await;
    eventually("the cursors are saved", async || Ok(saves().await? > 0)).await?;
    // There are four partitions.
    assert!(saves().await? <= 4 * began.elapsed().as_secs().div_ceil(2) as usize);
    Ok(())
}

#[tokio::test]
async fn the_first_badge_is_counted_without_the_store_unless_a_call_is_unread() -> Result<()> {
    let (site, mut taken) = site_with_gateway(Arc::default()).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let mut rooms = Vec::new();
    for _ in 0..4 {
        let room = bob.join(&ann.create_room(json!({ "preset": "public_chat" })).await?).await?;
        ann.say(&room, "old").await?;
        rooms.push(room);
    }
    let [plain, muted, mentioning, ringing] = &rooms[..] else { unreachable!() };
    for room in [muted, mentioning] {
        bob.put(&format!("/pushrules/global/room/{room}"), json!({ "actions": [] })).await?;
    }
    let mention = json!({ "body": "look", "m.mentions": { "user_ids": [bob.user_id] } });
    ann.send(mentioning, "m.room.message", mention).await?;
    ann.send(ringing, "m.call.invite", json!({})).await?;
    set_pusher(&bob).await?;
    let count = async |query| site.counted(NODES[1], &["_count{", query]).await;
    eventually("it is served", async || Ok(count("Query.ReadPusher").await? > 0)).await?;

    ann.say(plain, "new").await?;
    assert_eq!(next_event(&mut taken).await?["counts"], json!({ "unread": 5, "missed_calls": 1 }));
    assert_eq!([count("Query.CountUnread").await?, count("Query.CountBadge").await?], [1, 1]);
    Ok(())
}

#[tokio::test]
async fn a_worker_that_starts_again_carries_on_from_the_mark() -> Result<()> {
    let is_down = Arc::new(AtomicBool::new(false));
    let (mut site, mut taken) = site_with_gateway(is_down.clone()).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let room = bob.join(&ann.create_room(json!({ "preset": "public_chat" })).await?).await?;
    set_pusher(&bob).await?;
    let saves = async || site.counted(NODES[1], &["_count{", "Command.AdvancePushers"]).await;
    // The first save adds the pusher to the mark, and the second moves only that.
    for saved in 0..2 {
        let event = ann.say(&room, "pushed").await?;
        assert_eq!(next_event(&mut taken).await?["event_id"], event);
        eventually("the cursor is saved", async || Ok(saves().await? > saved)).await?;
    }
    is_down.store(true, SeqCst);
    let owed = ann.say(&room, "owed").await?;
    site.kill(&NODES[2..]).await?;
    is_down.store(false, SeqCst);
    site.start(&NODES[2..])?;
    assert_eq!(next_event(&mut taken).await?["event_id"], owed);
    Ok(())
}

/// A known issue: this asserts the fault.
#[tokio::test]
async fn a_busy_rooms_pushes_wait_for_a_fence_each() -> Result<()> {
    const BACKLOG: usize = 100;
    let is_down = Arc::new(AtomicBool::new(true));
    let (site, mut taken) = site_with_gateway(is_down.clone()).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let room = bob.join(&ann.create_room(json!({ "preset": "public_chat" })).await?).await?;
    set_pusher(&bob).await?;
    let mut owed = Vec::new();
    for _ in 0..BACKLOG {
        owed.push(ann.say(&room, "hello").await?);
    }
    is_down.store(false, SeqCst);
    // That ends the pause after the last failure.
    set_pusher(&bob).await?;
    for event in owed {
        assert_eq!(next_event(&mut taken).await?["event_id"], event);
    }
    let fences = site.counted(NODES[2], &["halyard_push_fences_awaited_total"]).await?;
    assert!(fences >= BACKLOG, "{fences} fences");
    Ok(())
}
