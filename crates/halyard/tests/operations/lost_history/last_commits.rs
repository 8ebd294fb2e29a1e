//! What is read under a restarted log, which may lack a partition's last commits.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use halyard_model::ClusterMap;
use halyard_sim::{Device, Method};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{SYNC, copy_disks, exchange_disks, site_with_a_partition_apart, swap_disks};
use crate::site::{LOGS, PATIENCE, SERVER, STORES, Site, eventually};

/// Every node restarts, the log on a copy that lacks only Ann's last write to a quiet partition.
/// With `is_noticed`, it also lacks two writes to another. Returns the path that she wrote to.
async fn roll_back_last_commit(is_noticed: bool) -> Result<(Site, Device, String)> {
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNC].concat()).await?;
    let status = site.settle().await?;
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    let groups = status["groups"].as_array().context("no groups")?;
    let whole = groups[1..].iter().position(|it| it["replicas"]["store-4"].is_null());
    let is_whole = |owner: &str| Some(usize::from(map.partition_of(owner).0)) == whole;
    let mut names = (0..).map(|number| format!("user{number}"));
    let mut name = |whole| names.find(|name| is_whole(&format!("@{name}:{SERVER}")) == whole);
    let ann = site.homeserver.register(&name(true).context("no name")?).await?;
    let bob = site.homeserver.register(&name(false).context("no name")?).await?;
    let path = |user: &Device| format!("/user/{}/account_data/last", user.user_id);
    copy_disks(&mut site, &LOGS[..1]).await?;
    ann.put(&path(&ann), json!({})).await?;
    for count in (0..2).filter(|_| is_noticed) {
        bob.put(&path(&bob), json!({ "count": count })).await?;
    }
    site.kill(&[&LOGS[..1], &stores, &SYNC].concat()).await?;
    exchange_disks(&site, &LOGS[..1])?;
    // Without its fourth store the log stays in doubt for a while, and orders nothing.
    site.start(&[&LOGS[..1], &stores[..3 + usize::from(is_noticed)], &SYNC].concat())?;
    let path = path(&ann);
    Ok((site, ann, path))
}

#[tokio::test]
async fn no_read_misses_the_last_commit_that_a_log_lost_and_has_yet_to_order_again() -> Result<()> {
    let (_site, ann, path) = roll_back_last_commit(false).await?;
    timeout(PATIENCE, ann.get(&path)).await?.map(drop)
}

/// Only the partition's leader was told that the commit had a position.
#[tokio::test]
async fn nor_does_one_that_a_follower_answers_under_stores_that_run_on() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    let ann = site.homeserver.register("ann").await?;
    copy_disks(&mut site, &LOGS[..1]).await?;
    let path = format!("/user/{}/account_data/last", ann.user_id);
    ann.put(&path, json!({})).await?;
    site.kill(&SYNC).await?;
    swap_disks(&mut site, &LOGS[..1]).await?;
    site.start(&SYNC)?;
    site.until("status", "history is lost").await?;
    // Only a follower can answer now, and its group can elect no other leader.
    let status: Value = serde_json::from_str(&site.admin("status --json").await?)?;
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    let group = &status["groups"][1 + usize::from(map.partition_of(&ann.user_id).0)];
    let follower = STORES.iter().find(|store| group["leader"] != **store);
    let others = Vec::from_iter(STORES.into_iter().filter(|store| Some(store) != follower));
    site.kill(&others).await?;
    // The worker goes on looking for the two others.
    let is_not_answered = async || {
        match timeout(Duration::from_secs(5), ann.request_once(Method::GET, &path, None)).await {
            Ok(Err(_not_listening)) => return Ok(false),
            Ok(Ok(reply)) => ensure!(reply.status == 503, "a read got {}", reply.body),
            Err(_elapsed) => {}
        }
        Ok(true)
    };
    eventually("the worker listens", is_not_answered).await
}

#[tokio::test]
async fn reads_go_on_when_the_log_restarts_while_a_partition_has_no_copy_up() -> Result<()> {
    let (mut site, dead, _) = site_with_a_partition_apart().await?;
    let ann = site.homeserver.register("ann").await?;
    site.kill(&[&dead, &LOGS[..1]].concat()).await?;
    site.start(&LOGS[..1])?;
    timeout(PATIENCE, ann.get("/devices")).await?.map(drop)
}

#[tokio::test]
async fn nor_does_one_while_a_loss_elsewhere_keeps_it_from_being_ordered() -> Result<()> {
    let (site, ann, path) = roll_back_last_commit(true).await?;
    site.until("status", "history is lost").await?;
    let is_refused = async || {
        let Ok(reply) = ann.request_once(Method::GET, &path, None).await else { return Ok(false) };
        ensure!(reply.status == 503, "a read got {} {}", reply.status, reply.body);
        Ok(reply.body.to_string().contains("history is lost"))
    };
    eventually("the refusal names the loss", is_refused).await
}

#[tokio::test]
async fn a_write_that_is_refused_for_a_loss_elsewhere_stops_no_read() -> Result<()> {
    let (mut site, old, name) = site_with_a_partition_apart().await?;
    let ann = site.homeserver.register("ann").await?;
    copy_disks(&mut site, &old).await?;
    site.homeserver.register(&name).await?;
    let path = format!("/user/{}/account_data/last", ann.user_id);
    ann.put(&path, json!({ "is_kept": true })).await?;
    site.kill(&LOGS[..1]).await?;
    swap_disks(&mut site, &old).await?;
    site.start(&LOGS[..1])?;
    site.until("status", "history is lost").await?;
    timeout(PATIENCE, ann.get(&path)).await??;

    let body = json!({});
    let write = timeout(Duration::from_secs(5), ann.request_once(Method::PUT, &path, Some(&body)));
    ensure!(!matches!(write.await, Ok(Ok(reply)) if reply.status != 503), "it was not refused");
    let read = timeout(PATIENCE, ann.get(&path)).await.context("her reads have stopped")??;
    assert_eq!(read, json!({ "is_kept": true }));

    swap_disks(&mut site, &old).await?;
    site.settle().await?;
    timeout(PATIENCE, ann.put(&path, body)).await?.map(drop)
}
