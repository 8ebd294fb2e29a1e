//! Push across a recovery, with the sync node left running.

use anyhow::{Context, Result};
use axum::{Json, Router, routing::post};
use serde_json::{Value, json};
use tokio::{net::TcpListener, sync::mpsc, time::timeout};

use crate::{
    lost_history::{copy_disks, swap_disks},
    site::{LOGS, PATIENCE, Site},
};

const NOTIFY: &str = "/_matrix/push/v1/notify";

#[tokio::test]
async fn messages_after_a_forced_recovery_are_pushed() -> Result<()> {
    let (gateway, (take, mut taken)) =
        (TcpListener::bind("127.0.0.1:0").await?, mpsc::unbounded_channel());
    let nodes = [LOGS[0], "store-1", "sync-1"];
    let mut site = Site::planned(&nodes).await?;
    site.peers.insert("push.test".into(), format!("http://{}", gateway.local_addr()?));
    let notify = async move |Json(body): Json<Value>| _ = take.send(body);
    tokio::spawn(axum::serve(gateway, Router::new().route(NOTIFY, post(notify))).into_future());
    site.replan(&[], &[]).await?;
    site.start(&nodes)?;
    site.settle().await?;

    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let room = bob.join(&ann.create_room(json!({ "preset": "public_chat" })).await?).await?;
    let pusher = json!({
        "kind": "http", "app_id": "app", "pushkey": "phone", "lang": "en",
        "app_display_name": "App", "device_display_name": "Phone",
        "data": { "url": format!("https://push.test{NOTIFY}") },
    });
    bob.post("/pushers/set", pusher).await?;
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
