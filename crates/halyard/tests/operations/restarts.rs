//! What returning devices cost after a restart of everything.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use halyard_sim::{Device, escape};
use serde_json::{Value, json};

use crate::site::Site;

const NODES: [&str; 3] = ["log-1", "store-1", "sync-1"];
const DEVICES: usize = 24;

/// Without what changes by itself.
async fn rooms_since(device: &Device, token: &str) -> Result<Value> {
    fn drop_ages(value: &mut Value) {
        match value {
            Value::Object(fields) => {
                fields.retain(|name, _| !["age", "prev_batch"].contains(&&**name));
                fields.values_mut().for_each(drop_ages);
            }
            Value::Array(items) => items.iter_mut().for_each(drop_ages),
            _ => {}
        }
    }
    let mut rooms = device.get(&format!("/sync?since={}", escape(token))).await?["rooms"].take();
    drop_ages(&mut rooms);
    Ok(rooms)
}

#[tokio::test]
async fn a_rooms_returning_devices_share_one_read_of_each_kind_and_hear_what_a_warm_worker_said()
-> Result<()> {
    let mut site = Site::of(&NODES).await?;
    let host = site.homeserver.register("host").await?;
    let room = host.create_room(json!({"preset": "public_chat"})).await?;
    let mut devices = Vec::new();
    for nth in 0..DEVICES {
        devices.push(site.homeserver.register(&format!("user{nth}")).await?);
        devices[nth].join(&room).await?;
    }
    try_join_all(devices.iter().map(|device| device.get("/sync"))).await?;
    let first = host.get("/sync").await?;
    let token = first["next_batch"].as_str().context("a token")?;

    let missed = host.say(&room, "missed").await?;
    host.put(&format!("/rooms/{room}/state/m.room.topic/"), json!({"topic": "New"})).await?;
    devices[0].post(&format!("/rooms/{room}/receipt/m.read/{missed}"), json!({})).await?;
    let sync_all = || try_join_all(devices.iter().map(|device| rooms_since(device, token)));
    let warm = sync_all().await?;
    assert_eq!(warm[1]["join"][&room]["timeline"]["events"][0]["event_id"], missed);

    site.kill(&NODES).await?;
    site.start(&NODES)?;
    site.settle().await?;
    assert_eq!(sync_all().await?, warm);
    for query in ["Query.ReadChanges", "Query.ReadTimeline", "Query.ReadReceipts"] {
        let reads =
            site.counted("store-1", &["halyard_partition_query_seconds_count", query]).await?;
        assert!((1..DEVICES / 4).contains(&reads), "{query}: {reads}");
    }
    assert!(site.counted("store-1", &["halyard_partition_read_batch_seconds_count"]).await? > 0);
    Ok(())
}
