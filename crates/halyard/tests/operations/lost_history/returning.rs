//! The newer disks are put back, in any order, and keep what they hold.

use std::fs;

use anyhow::Result;
use halyard::node::DISK_FAILED;
use nix::sys::signal::Signal;

use super::{
    SYNC, copy_disks, count, exchange_disks, restart_with_swapped_disks, swap_disks,
    until_all_are_ready, until_listening,
};
use crate::{
    load::Load,
    site::{LOGS, STORES, Site, copy_dir},
};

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
        // Two stores go on without the third. The log has no witness, and waits for all.
        if node == STORES[1] {
            load.step().await?;
            break;
        }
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

/// Its own disk lagged, and so it has no newer one. `restarted` go down with the other two.
async fn outvote_a_store_that_joined_two_old_disks(restarted: &[&str]) -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &STORES).await?;
    count(&mut load, 2).await?;
    swap_disks(&mut site, &STORES).await?;
    site.until("status", "history is lost").await?;
    until_all_are_ready(&site).await?;

    site.kill(restarted).await?;
    swap_disks(&mut site, &STORES[..2]).await?;
    site.start(restarted)?;
    site.settle().await?;
    assert!(site.data(STORES[2]).join("outvoted").exists());
    site.kill(&STORES[..1]).await?;
    load.step().await
}

#[tokio::test]
async fn newer_disks_outvote_a_store_that_joined_two_old_ones_and_runs_on() -> Result<()> {
    outvote_a_store_that_joined_two_old_disks(&[]).await
}

#[tokio::test]
async fn so_they_do_when_the_whole_cluster_restarts() -> Result<()> {
    outvote_a_store_that_joined_two_old_disks(&[SYNC[0], LOGS[0], STORES[2]]).await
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

#[tokio::test]
async fn a_worker_that_started_under_the_logs_old_disk_restarts_for_the_newer() -> Result<()> {
    let mut site = Site::of(&[LOGS[0], STORES[0], SYNC[0]]).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &LOGS[..1]).await?;
    count(&mut load, 3).await?;
    site.kill(&SYNC).await?;
    swap_disks(&mut site, &LOGS[..1]).await?;
    site.until("status", "history is lost").await?;
    site.start(&SYNC)?;
    until_listening(&site).await?;

    swap_disks(&mut site, &LOGS[..1]).await?;
    assert_eq!(site.ended(SYNC[0]).await?.code(), Some(DISK_FAILED));
    site.start(&SYNC)?;
    site.settle().await?;
    load.step().await
}

#[tokio::test]
async fn a_worker_that_started_under_a_log_with_commits_of_its_own_is_named() -> Result<()> {
    let keepers = [LOGS[0], STORES[0]];
    let mut site = Site::of(&[&keepers[..], &SYNC].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &keepers).await?;
    site.homeserver.register("stranger").await?;
    restart_with_swapped_disks(&mut site, &STORES[..1]).await?;
    crate::site::eventually("the worker serves", async || {
        Ok(site.is_healthy(SYNC[0]).await.unwrap_or(false))
    })
    .await?;

    swap_disks(&mut site, &LOGS[..1]).await?;
    site.until("status", "the log lacks what was served by sync-1").await?;
    site.kill(&SYNC).await?;
    site.start(&SYNC)?;
    site.settle().await?;
    load.step().await
}
