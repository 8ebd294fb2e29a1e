//! Each kind of loss is noticed, and nothing is answered or founded as if it had not happened.

use std::fs;

use anyhow::{Context, Result};
use halyard_sim::{Method, escape};

use super::{FORCE, SYNC, copy_disks, count, ensure_refused, swap_disks, until_listening};
use crate::{
    load::{Load, RESET},
    site::{LOGS, STORES, Site, assert_refused},
};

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
