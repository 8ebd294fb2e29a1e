//! What is read under a restarted log, which may lack a partition's last commits.

use std::{fs, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use halyard::config::Config;
use halyard_model::{AccountData, ClusterMap, Json, PartitionId};
use halyard_protocol::{Write, accounts::SetAccountData, new_request_id};
use halyard_sim::{Device, Method};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use super::{SYNC, copy_disks, exchange_disks, site_with_a_partition_apart, swap_disks};
use crate::site::{LOGS, PATIENCE, SERVER, STORES, Site, copy_dir, eventually, node};

fn partition_of(user: &str) -> PartitionId {
    ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() }.partition_of(user)
}

fn name_in(partition: PartitionId) -> String {
    let mut names = (0..).map(|number| format!("user{number}"));
    names.find(|name| partition_of(&format!("@{name}:{SERVER}")) == partition).expect("no end")
}

/// Sends new account data to the leader of the user's partition, and says if it was acknowledged.
async fn write_once(site: &Site, user: &str, kind: &str) -> Result<bool> {
    let Ok(status) = site.admin("status --json").await else { return Ok(false) };
    let (status, partition) = (serde_json::from_str::<Value>(&status)?, partition_of(user));
    let leader = status["groups"][1 + usize::from(partition.0)]["leader"].as_str();
    let Some(address) = leader.and_then(|it| node(&status, it)?["address"].as_str()) else {
        return Ok(false);
    };
    let request = new_request_id();
    let content = Json::of(&json!({ "request": request.to_string() }));
    let data = AccountData { room: None, kind: kind.into(), content };
    let command = SetAccountData { user: user.try_into()?, data };
    let write = Write {
        partition,
        request,
        settles: false,
        class: Default::default(),
        stamp: None,
        sender: halyard_protocol::Sender::Unnamed,
        command,
    };
    let network = Config::load(&site.config(LOGS[0]))?.network("operator")?;
    Ok(matches!(timeout(PATIENCE, network.call(address, write)).await?, Ok(Ok(_))))
}

/// When it returns, the log has ordered all that the partition held before.
async fn write_to(site: &Site, partition: PartitionId) -> Result<()> {
    let user = format!("@{}:{SERVER}", name_in(partition));
    eventually("a write is acknowledged", async || write_once(site, &user, "other").await).await
}

async fn commits_ordered(site: &Site) -> Result<u64> {
    let status: Value = serde_json::from_str(&site.admin("status --json").await?)?;
    let groups = status["groups"].as_array().context("no groups")?;
    Ok(groups.iter().filter_map(|group| group["commit"].as_u64()).sum())
}

/// Stops the worker, and copies the log's disk. The copy lacks only one acknowledged write, whose
/// path is returned.
///
/// Any later entry of the partition would record that write's position. A worker causes one when it
/// saves its progress or repeats a slow write. So none runs, and the write is sent only once.
pub async fn copy_log_before_last_commit(site: &mut Site, user: &str) -> Result<String> {
    site.kill(&SYNC).await?;
    let deadline = Instant::now() + PATIENCE;
    for attempt in (0..).take_while(|_| Instant::now() < deadline) {
        for partition in 0..4 {
            write_to(site, PartitionId(partition)).await?;
        }
        let copied = commits_ordered(site).await?;
        site.kill(&LOGS[..1]).await?;
        copy_dir(&site.data(LOGS[0]), &site.path(LOGS[0])).await?;
        site.start(&LOGS[..1])?;
        site.until("status", "The log is at").await?;
        let kind = format!("last{attempt}");
        if write_once(site, user, &kind).await? && commits_ordered(site).await? == copied + 1 {
            return Ok(format!("/user/{user}/account_data/{kind}"));
        }
        // The leader changed, or a job ended. There may be more commits, so the next needs a new copy.
        fs::remove_dir_all(site.path(LOGS[0]))?;
    }
    bail!("no write was acknowledged")
}

/// Every node restarts, the log on a copy that lacks only Ann's last write to a quiet partition.
/// With `is_noticed`, it also lacks two writes to another. Returns the path that she wrote to.
async fn roll_back_last_commit(is_noticed: bool) -> Result<(Site, Device, String)> {
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNC].concat()).await?;
    let status = site.settle().await?;
    let groups = status["groups"].as_array().context("no groups")?;
    let whole = groups[1..].iter().position(|it| it["replicas"]["store-4"].is_null());
    let whole = u16::try_from(whole.context("store-4 holds every partition")?)?;
    let ann = site.homeserver.register(&name_in(PartitionId(whole))).await?;
    let path = copy_log_before_last_commit(&mut site, &ann.user_id).await?;
    for _ in (0..2).filter(|_| is_noticed) {
        write_to(&site, PartitionId((whole + 1) % 4)).await?;
    }
    site.kill(&[&LOGS[..1], &stores].concat()).await?;
    exchange_disks(&site, &LOGS[..1])?;
    // Without its fourth store the log stays in doubt for a while, and orders nothing.
    site.start(&[&LOGS[..1], &stores[..3 + usize::from(is_noticed)], &SYNC].concat())?;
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
    let path = copy_log_before_last_commit(&mut site, &ann.user_id).await?;
    swap_disks(&mut site, &LOGS[..1]).await?;
    site.start(&SYNC)?;
    site.until("status", "history is lost").await?;
    // Only a follower can answer now, and its group can elect no other leader.
    let status: Value = serde_json::from_str(&site.admin("status --json").await?)?;
    let group = &status["groups"][1 + usize::from(partition_of(&ann.user_id).0)];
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
async fn nor_does_one_while_another_partition_has_no_copy_up() -> Result<()> {
    let stores = [&STORES[..], &["store-4", "store-5", "store-6"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNC].concat()).await?;
    let status = site.settle().await?;
    let holds = |nth: u16, store: &str| {
        !status["groups"][usize::from(1 + nth)]["replicas"][store].is_null()
    };
    let are_apart = |one, other| stores.iter().all(|it| holds(one, it) != holds(other, it));
    let own = (0..4).find(|own| (0..4).any(|other| are_apart(*own, other)));
    let own = own.context("every two partitions share a store")?;
    let (hers, late): (Vec<_>, Vec<_>) = stores.iter().partition(|store| holds(own, store));
    let ann = site.homeserver.register(&name_in(PartitionId(own))).await?;
    let path = copy_log_before_last_commit(&mut site, &ann.user_id).await?;
    site.kill(&[&LOGS[..1], &stores].concat()).await?;
    exchange_disks(&site, &LOGS[..1])?;
    site.start(&[&LOGS[..1], &hers, &SYNC].concat())?;

    let is_refused = async || {
        let Ok(reply) = ann.request_once(Method::GET, &path, None).await else { return Ok(false) };
        ensure!(reply.status == 503, "a read got {} {}", reply.status, reply.body);
        println!("refused: {}", reply.body);
        Ok(reply.body.to_string().contains("has yet to order the last commits"))
    };
    eventually("her partition refuses", is_refused).await?;
    site.start(&late)?;
    timeout(PATIENCE, ann.get(&path)).await?.map(drop)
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
