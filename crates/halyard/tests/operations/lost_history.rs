//! Disks that go back in time, or come back empty, with no newer copy to correct them.

use std::{collections::BTreeMap, fs, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use halyard::{config::Config, node::DISK_FAILED};
use halyard_log::recovery::Suspend;
use halyard_model::ClusterMap;
use halyard_sim::{Device, Dialect, Method, escape};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    forcing::seal,
    load::{Counter, Load, RESET},
    site::{LOGS, PATIENCE, SERVER, STORES, Site, assert_refused, copy_dir, eventually},
};

const FORCE: &str = "force-recovery --accept-lost-writes";
const SYNC: [&str; 1] = ["sync-1"];

/// Restarts the nodes, and copies their disks in between.
pub async fn copy_disks(site: &mut Site, nodes: &[&str]) -> Result<()> {
    site.kill(nodes).await?;
    for node in nodes {
        copy_dir(&site.data(node), &site.path(node)).await?;
    }
    site.start(nodes)?;
    site.settle().await.map(drop)
}

/// Restarts the nodes, each with its disk and its copy exchanged.
pub async fn swap_disks(site: &mut Site, nodes: &[&str]) -> Result<()> {
    site.kill(nodes).await?;
    exchange_disks(site, nodes)?;
    site.start(nodes)
}

pub fn exchange_disks(site: &Site, nodes: &[&str]) -> Result<()> {
    for node in nodes {
        fs::rename(site.data(node), site.path("swapping"))?;
        fs::rename(site.path(node), site.data(node))?;
        fs::rename(site.path("swapping"), site.path(node))?;
    }
    Ok(())
}

async fn count(load: &mut Load, steps: usize) -> Result<()> {
    for _ in 0..steps {
        load.step().await?;
    }
    Ok(())
}

pub async fn until_listening(site: &Site) -> Result<()> {
    eventually("a worker serves", async || Ok(site.is_healthy(SYNC[0]).await.unwrap_or(false)))
        .await
}

/// A write gets a 503 that has these words.
async fn ensure_refused(counter: &Counter, words: &str) -> Result<()> {
    let path = format!("/rooms/{}/state/refused/", escape(&counter.room));
    let body = serde_json::json!({});
    let reply = counter.syncer.device.request_once(Method::PUT, &path, Some(&body)).await?;
    let (status, error) = (reply.status, reply.body.to_string());
    ensure!(status == 503 && error.contains(words), "a write got {status} {error}");
    Ok(())
}

#[tokio::test]
async fn stores_that_were_all_rolled_back_refuse_until_they_are_put_right_or_forced() -> Result<()>
{
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &STORES).await?;
    let early = load.said();
    count(&mut load, 5).await?;
    let lost = "history is lost: the log has ordered commits that are missing from partition-";

    swap_disks(&mut site, &STORES).await?;
    site.until("status", lost).await?;
    ensure_refused(&load.0[0], "missing from partition-").await?;
    assert_refused(site.admin("force-recovery").await, "start the nodes with those instead");
    swap_disks(&mut site, &STORES).await?;
    site.settle().await?;
    load.step().await?;

    swap_disks(&mut site, &STORES).await?;
    site.until("status", lost).await?;
    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), early);
    load.during(site.settle()).await.map(drop)
}

#[tokio::test]
async fn a_log_that_was_rolled_back_whole_logs_nobody_out_and_forcing_loses_nothing() -> Result<()>
{
    let mut site = Site::of(&[&LOGS[..], &STORES[..1], &SYNC].concat()).await?;
    copy_disks(&mut site, &LOGS).await?;
    let mut load = Load::new(&site.homeserver).await?;
    count(&mut load, 2).await?;
    let said = load.said();

    swap_disks(&mut site, &LOGS).await?;
    site.until("status", "history is lost: the log lacks what was served by sync-1").await?;
    site.kill(&SYNC).await?;
    site.start(&SYNC)?;
    site.until("status", "history is lost: the log lacks positions that it gave to partition-")
        .await?;
    until_listening(&site).await?;
    ensure_refused(&load.0[0], "the log lacks positions").await?;
    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.during(site.settle()).await.map(drop)
}

#[tokio::test]
async fn an_empty_log_is_not_founded_over_stores_with_data_and_forcing_loses_nothing() -> Result<()>
{
    let mut site = Site::of(&[&LOGS[..], &STORES, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    // First under running stores, then with stores that restart too.
    for restarted in [LOGS.to_vec(), [LOGS, STORES].concat()] {
        let said = load.said();
        site.kill(&restarted).await?;
        LOGS.iter().try_for_each(|node| fs::remove_dir_all(site.data(node)))?;
        site.start(&restarted)?;
        site.until("status", "history is lost: the log is empty, but the stores hold").await?;
        ensure_refused(&load.0[0], "the log").await?;
        site.admin(FORCE).await?;
        load.take_reset().await?;
        assert_eq!(load.said(), said);
        load.during(site.settle()).await?;
    }
    Ok(())
}

/// With `is_emptied`, the nodes first start with no disks at all, instead of old copies.
async fn return_one_at_a_time(group: [&str; 3], other: &str, is_emptied: bool) -> Result<()> {
    let mut site = Site::of(&[&group[..], &[other], &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    match is_emptied {
        true => group.iter().try_for_each(|node| fs::create_dir(site.path(node)))?,
        false => copy_disks(&mut site, &group).await?,
    }
    count(&mut load, 2).await?;
    swap_disks(&mut site, &group).await?;
    site.until("status", "history is lost").await?;

    let [first, second, third] = group;
    for (node, rivals) in [(first, format!("{second}, {third}")), (second, third.into())] {
        swap_disks(&mut site, &[node]).await?;
        let words = match is_emptied {
            true => format!("waiting for {}:", rivals.replace(',', " and")),
            false => format!("{node} holds another history than {rivals} of"),
        };
        site.until("status", &words).await?;
    }
    swap_disks(&mut site, &[third]).await?;
    site.settle().await?;
    load.step().await
}

#[tokio::test]
async fn newer_disks_that_return_to_the_stores_one_at_a_time_are_kept() -> Result<()> {
    return_one_at_a_time(STORES, LOGS[0], false).await
}

#[tokio::test]
async fn newer_disks_that_return_to_the_log_one_at_a_time_are_kept() -> Result<()> {
    return_one_at_a_time(LOGS, STORES[0], false).await
}

#[tokio::test]
async fn disks_that_return_one_at_a_time_to_stores_that_started_empty_are_kept() -> Result<()> {
    return_one_at_a_time(STORES, LOGS[0], true).await
}

/// The log gets its newer disk back, but only a leader can see that, and it takes a disk that lags
/// to elect one.
#[tokio::test]
async fn two_stores_catch_up_with_a_third_that_runs_on_and_knows_of_a_loss() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let copied = [LOGS[0], STORES[0], STORES[1]];
    copy_disks(&mut site, &copied).await?;
    count(&mut load, 2).await?;
    site.kill(&[&STORES[..], &SYNC].concat()).await?;
    swap_disks(&mut site, &LOGS[..1]).await?;
    site.start(&STORES)?;
    site.until("status", "history is lost").await?;
    until_all_are_ready(&site).await?;

    swap_disks(&mut site, &copied).await?;
    site.start(&SYNC)?;
    site.settle().await?;
    load.step().await
}

#[tokio::test]
async fn a_disk_that_lags_stays_out_of_the_old_history_also_when_that_restarts() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.stop(STORES[0]).await?;
    load.step().await?;
    // With one member down, a restart of the others would stop the groups.
    site.signal(&STORES[1..], Signal::SIGSTOP)?;
    for node in STORES {
        copy_dir(&site.data(node), &site.path(node)).await?;
    }
    site.signal(&STORES[1..], Signal::SIGCONT)?;
    count(&mut load, 2).await?;
    site.kill(&STORES[1..]).await?;
    exchange_disks(&site, &STORES)?;
    site.start(&STORES)?;
    site.until("status", "history is lost").await?;
    until_all_are_ready(&site).await?;

    swap_disks(&mut site, &STORES[..1]).await?;
    site.kill(&STORES[1..]).await?;
    site.start(&STORES[1..])?;
    site.until("status", "the log has ordered commits that are missing").await?;
    swap_disks(&mut site, &STORES[1..]).await?;
    site.settle().await?;
    load.step().await
}

/// Three stores of four start, so that one partition has a leader and the others have none.
async fn start_without_a_store(are_disks_old: bool) -> Result<(Site, Counter)> {
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNC].concat()).await?;
    let status = site.settle().await?;
    let groups = status["groups"].as_array().context("no groups")?;
    let whole = groups[1..].iter().position(|it| it["replicas"]["store-4"].is_null());
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    let is_whole = |owner: &str| Some(usize::from(map.partition_of(owner).0)) == whole;
    let mut names = (0..).map(|number| format!("user{number}"));
    let name = names.find(|name| is_whole(&format!("@{name}:{SERVER}"))).context("no name")?;
    let device = site.homeserver.register(&name).await?;
    let mut rooms = BTreeMap::new();
    while rooms.len() < 2 {
        let room = device.create_room(serde_json::json!({})).await?;
        rooms.insert(is_whole(&room), room);
    }
    copy_disks(&mut site, &stores).await?;
    device.say(&rooms[&false], "late").await?;
    site.kill(&stores).await?;
    if are_disks_old {
        exchange_disks(&site, &stores)?;
    }
    site.start(&STORES)?;
    let syncer = device.syncer(Dialect::StateAfter, false);
    Ok((site, Counter { syncer, room: rooms[&true].clone(), said: 0 }))
}

#[tokio::test]
async fn a_store_that_is_late_does_not_let_the_others_take_writes_on_old_disks() -> Result<()> {
    let (_site, writer) = start_without_a_store(true).await?;
    // Twice as long as a partition without a leader is waited for.
    let said =
        timeout(Duration::from_secs(20), writer.syncer.device.say(&writer.room, "lost")).await;
    ensure!(!matches!(said, Ok(Ok(_))), "a write was acknowledged");
    Ok(())
}

#[tokio::test]
async fn nor_does_it_keep_them_from_taking_writes_on_their_right_ones() -> Result<()> {
    let (_site, writer) = start_without_a_store(false).await?;
    timeout(PATIENCE, writer.syncer.device.say(&writer.room, "kept")).await?.map(drop)
}

#[tokio::test]
async fn a_disk_of_a_restored_cluster_is_set_aside_after_empty_stores_were_forced() -> Result<()> {
    let all = [&LOGS[..1], &STORES, &SYNC].concat();
    let mut site = Site::of(&all).await?;
    Load::new(&site.homeserver).await?;
    site.admin("backup backup").await?;
    site.kill(&all).await?;
    fs::remove_dir_all(site.path("data"))?;
    site.admin("restore backup").await?;
    site.start(&all)?;
    site.settle().await?;
    STORES.iter().try_for_each(|node| fs::create_dir(site.path(node)))?;
    swap_disks(&mut site, &STORES).await?;
    site.until("status", "the log has ordered commits that are missing from partition-").await?;
    site.admin(FORCE).await?;
    site.settle().await?;

    swap_disks(&mut site, &STORES[..1]).await?;
    assert_eq!(site.ended(STORES[0]).await?.code(), Some(DISK_FAILED));
    site.start(&STORES[..1])?;
    site.settle().await.map(drop)
}

/// The copy of the log is from when some partitions had no commit.
#[tokio::test]
async fn a_log_from_before_a_partitions_first_commit_does_not_found_it_again() -> Result<()> {
    let mut site = Site::of(&["log-1", "store-1", "sync-1"]).await?;
    site.homeserver.register("first").await?;
    copy_disks(&mut site, &LOGS[..1]).await?;
    Load::new(&site.homeserver).await?;
    site.kill(&["store-1", "sync-1"]).await?;
    swap_disks(&mut site, &LOGS[..1]).await?;
    // As if its replicas had since moved to stores that the old map does not list.
    fs::remove_dir_all(site.data("store-1"))?;
    site.start(&["store-1"])?;
    site.until("status", "missing from partition-0, partition-1, partition-2, partition-3").await
}

#[tokio::test]
async fn stores_that_are_all_empty_found_no_partition_again_unless_they_are_forced() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    Load::new(&site.homeserver).await?;
    site.kill(&STORES).await?;
    STORES.iter().try_for_each(|node| fs::remove_dir_all(site.data(node)))?;
    site.start(&STORES)?;
    site.until("status", "the log has ordered commits that are missing from partition-").await?;
    site.until("status", "store-1 (empty)").await?;

    site.admin(FORCE).await?;
    site.settle().await?;
    Load::new(&site.homeserver).await.map(drop)
}

/// The old map has the partition on a store that no longer holds it, and does not list its holder.
#[tokio::test]
async fn an_old_log_has_no_partition_founded_a_second_time() -> Result<()> {
    let first = ["log-1", "store-1", "sync-1"];
    let mut site = Site::of(&first).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &first[..1]).await?;
    site.replan(&["store-2", "store-3", "store-4"], &[]).await?;
    site.start(&["store-2", "store-3", "store-4"])?;
    site.settle().await?;
    site.admin("drain store-1").await?;
    site.settle().await?;
    count(&mut load, 2).await?;
    let said = load.said();

    site.kill(&["store-1", "store-2", "store-3", "store-4", "sync-1"]).await?;
    fs::remove_dir_all(site.data("store-1"))?;
    swap_disks(&mut site, &first[..1]).await?;
    site.start(&first[1..])?;
    site.until("status", "history is lost").await?;
    let status = site.admin("status").await?;
    assert!(status.contains("store-1 (empty)"), "{status}");
    site.start(&["store-2", "store-3", "store-4"])?;
    site.until("status", "history is lost: the log lacks positions").await?;
    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    Ok(())
}

#[tokio::test]
async fn a_newer_disk_that_returns_after_forcing_is_set_aside() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &STORES).await?;
    count(&mut load, 2).await?;
    swap_disks(&mut site, &STORES).await?;
    site.until("status", "history is lost").await?;
    site.admin(FORCE).await?;
    load.take_reset().await?;
    load.step().await?;

    swap_disks(&mut site, &STORES[..1]).await?;
    assert_eq!(site.ended(STORES[0]).await?.code(), Some(DISK_FAILED));
    site.start(&STORES[..1])?;
    load.during(site.settle()).await?;
    assert!(site.data(STORES[0]).join("set-aside-1").exists());
    Ok(())
}

#[tokio::test]
async fn forcing_between_two_histories_keeps_the_one_that_most_copies_hold() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &STORES).await?;
    count(&mut load, 2).await?;
    let said = load.said();
    swap_disks(&mut site, &STORES).await?;
    site.until("status", "history is lost").await?;
    swap_disks(&mut site, &STORES[..2]).await?;
    for node in &STORES[..2] {
        site.until("status", &format!("{node} holds another history than store-3 of")).await?;
    }

    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    assert_eq!(site.ended(STORES[2]).await?.code(), Some(DISK_FAILED));
    load.step().await
}

/// Each partition has a majority, but each of several stores is left out of one, and would set
/// its whole database aside.
#[tokio::test]
async fn forcing_is_refused_if_the_nodes_that_it_leaves_behind_are_needed_elsewhere() -> Result<()>
{
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &stores).await?;
    count(&mut load, 2).await?;
    swap_disks(&mut site, &stores).await?;
    site.until("status", "history is lost").await?;
    until_all_are_ready(&site).await?;
    swap_disks(&mut site, &stores[..2]).await?;
    for node in &stores[..2] {
        site.until("status", &format!("{node} holds another history")).await?;
    }
    assert_refused(site.admin(FORCE).await, "would set their databases aside");

    swap_disks(&mut site, &stores[2..]).await?;
    site.settle().await?;
    load.step().await
}

async fn until_all_are_ready(site: &Site) -> Result<()> {
    let is_whole = |group: &Value| {
        let mut replicas = group["replicas"].as_object().into_iter().flat_map(|it| it.values());
        group["leader"].is_string() && replicas.all(|replica| replica["phase"] == "ready")
    };
    timeout(PATIENCE, async {
        loop {
            let status: Value = serde_json::from_str(&site.admin("status --json").await?)?;
            if status["groups"].as_array().is_some_and(|groups| groups.iter().all(is_whole)) {
                return Ok(());
            }
        }
    })
    .await?
}

/// Only one room is written to after the copy, so the other partitions agree with the log.
async fn write_to_quiet_partitions(group: [&str; 3], other: &str) -> Result<()> {
    let others = [other, SYNC[0]];
    let mut site = Site::of(&[&group[..], &others].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &group).await?;
    let mut writer = Load(load.0.split_off(load.0.len() - 1));
    count(&mut writer, 3).await?;
    let restart_everything = async |site: &mut Site| {
        site.kill(&others).await?;
        swap_disks(site, &group).await?;
        site.start(&others)
    };

    restart_everything(&mut site).await?;
    site.until("status", "history is lost").await?;
    until_listening(&site).await?;
    try_join_all(load.0.iter().map(|counter| ensure_refused(counter, ""))).await?;

    restart_everything(&mut site).await?;
    site.settle().await?;
    tokio::try_join!(load.step(), writer.step()).map(drop)
}

#[tokio::test]
async fn no_partition_takes_writes_on_stores_that_were_rolled_back() -> Result<()> {
    write_to_quiet_partitions(STORES, LOGS[0]).await
}

#[tokio::test]
async fn no_partition_takes_writes_under_a_log_that_was_rolled_back() -> Result<()> {
    write_to_quiet_partitions(LOGS, STORES[0]).await
}

async fn roll_back_every_disk(keepers: &[&str], workers: &[&str]) -> Result<()> {
    let mut site = Site::of(&[keepers, workers].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, keepers).await?;
    let mut kept = load.clone();
    count(&mut load, 3).await?;
    let (device, room) = (load.0[0].syncer.device.clone(), escape(&load.0[0].room));
    let newest = device.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await?;
    let lost_page = newest["end"].as_str().context("no pagination token")?;

    site.kill(workers).await?;
    swap_disks(&mut site, keepers).await?;
    site.start(workers)?;
    site.settle().await?;
    // Both before and after the lost positions have been given out again.
    for steps in [0, 8] {
        count(&mut kept, steps).await?;
        let mut cut_off = load.clone();
        cut_off.take_reset().await?;
        assert_eq!(cut_off.said(), kept.said());
        assert!(cut_off.0[0].syncer.sync().await?[RESET].is_null());
        let page = format!("/rooms/{room}/messages?dir=f&from={lost_page}");
        assert_eq!(device.request(Method::GET, &page, None).await?.status, 400);
    }
    Ok(())
}

#[tokio::test]
async fn a_single_disk_that_was_rolled_back_resets_exactly_the_tokens_that_it_cut_off() -> Result<()>
{
    roll_back_every_disk(&["node-1"], &[]).await
}

#[tokio::test]
async fn so_does_a_cluster_whose_disks_were_all_rolled_back_together() -> Result<()> {
    roll_back_every_disk(&[LOGS, STORES].concat(), &SYNC).await
}

#[tokio::test]
async fn nodes_that_run_on_follow_the_map_of_a_log_that_went_back_past_a_forcing() -> Result<()> {
    let mut site = Site::of(&["log-1", "store-1", "sync-1"]).await?;
    copy_disks(&mut site, &LOGS[..1]).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let config = Config::load(&site.config("log-1"))?;
    // The store may not hear of the last, and from a single one the map would soon catch up.
    for _ in 0..3 {
        config.network("operator")?.call(&config.log_addresses()[0], Suspend).await?;
        site.until(FORCE, "new epoch").await?;
    }
    swap_disks(&mut site, &LOGS[..1]).await?;
    site.until(FORCE, "new epoch").await?;
    load.take_reset().await?;

    site.replan(&STORES[1..], &[]).await?;
    site.start(&STORES[1..])?;
    site.admin("drain store-1").await?;
    site.settle().await.map(drop)
}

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
    let stores = [&STORES[..], &["store-4", "store-5", "store-6"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNC].concat()).await?;
    let status = site.settle().await?;
    let holders = |nth: usize| {
        let replicas = &status["groups"][1 + nth]["replicas"];
        Vec::from_iter(stores.iter().copied().filter(|store| !replicas[store].is_null()))
    };
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    let own = holders(usize::from(map.partition_of(&format!("@ann:{SERVER}")).0));
    let spares_her = |dead: &Vec<&str>| own.iter().filter(|store| dead.contains(store)).count() < 2;
    let dead = (0..4).map(holders).find(spares_her).context("no partition is apart from hers")?;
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

async fn claim_around_forcing(is_claim_lost: bool) -> Result<()> {
    let mut site = Site::of(&[LOGS[0], STORES[0], SYNC[0]]).await?;
    let ann = site.homeserver.register("ann").await?;
    let upload =
        async |keys: Value| ann.post("/keys/upload", json!({ "one_time_keys": keys })).await;
    let claim = async || {
        let wanted = json!({ "one_time_keys": { &ann.user_id: { &ann.device_id: "curve25519" } } });
        let answer = ann.post("/keys/claim", wanted).await?;
        anyhow::Ok(answer["one_time_keys"][&ann.user_id][&ann.device_id].clone())
    };
    upload(json!({ "curve25519:a": "A", "curve25519:b": "B" })).await?;
    copy_disks(&mut site, &STORES[..1]).await?;
    assert_eq!(claim().await?, json!({ "curve25519:a": "A" }));
    if is_claim_lost {
        swap_disks(&mut site, &STORES[..1]).await?;
        site.until("status", "history is lost").await?;
    } else {
        seal(&site).await?;
    }
    site.admin(FORCE).await?;

    upload(json!({ "curve25519:c": "C" })).await?;
    // A later forcing that loses nothing neither drops a key nor brings one back.
    seal(&site).await?;
    site.admin(FORCE).await?;
    site.kill(&LOGS[..1]).await?;
    site.start(&LOGS[..1])?;
    site.settle().await?;
    if !is_claim_lost {
        assert_eq!(claim().await?, json!({ "curve25519:b": "B" }));
    }
    assert_eq!(claim().await?, json!({ "curve25519:c": "C" }));
    assert_eq!(ann.get("/sync").await?["device_one_time_keys_count"]["curve25519"], 0);
    assert_eq!(claim().await?, Value::Null);
    Ok(())
}

#[tokio::test]
async fn forcing_gives_out_no_one_time_key_whose_claim_it_gave_up() -> Result<()> {
    claim_around_forcing(true).await
}

#[tokio::test]
async fn and_keeps_them_if_it_loses_nothing() -> Result<()> {
    claim_around_forcing(false).await
}
