//! Forcing or restoring a cluster that was restored by a clock which has since been put back.

#![cfg(target_os = "linux")]

use std::{fs, time::Duration};

use anyhow::Result;
use halyard::node::DISK_FAILED;
use tokio::{process::Command, time::sleep};

use super::{FORCE, SYNC, restart_with_swapped_disks, swap_disks};
use crate::{
    load::Load,
    site::{LOGS, STORES, Site, output},
};

const DAY: u32 = 86_400;
const FAST_CLOCK: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t which, struct timespec *time) {
    long failed = syscall(SYS_clock_gettime, which, time);
    time->tv_sec += which == CLOCK_REALTIME ? AHEAD : 0;
    return failed;
}";

pub async fn set_clock_ahead(site: &mut Site, seconds: u32) -> Result<()> {
    let library = site.path(&format!("clock-{seconds}.so"));
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", &format!("-DAHEAD={seconds}"), "-xc", "-", "-o"]).arg(&library);
    output(&mut cc, FAST_CLOCK).await?;
    site.environment.insert("LD_PRELOAD", library);
    Ok(())
}

/// All its nodes have restarted with the right time.
async fn restored_a_day_ahead(logs: &[&str], stores: &[&str]) -> Result<Site> {
    let all = [logs, stores, &SYNC].concat();
    let mut site = Site::of(&all).await?;
    Load::new(&site.homeserver).await?;
    site.admin("backup backup").await?;
    site.kill(&all).await?;
    fs::remove_dir_all(site.path("data"))?;
    set_clock_ahead(&mut site, DAY).await?;
    site.admin("restore backup").await?;
    site.start(logs)?;
    // As if they started a minute later, and so in a generation that the log does not know of.
    set_clock_ahead(&mut site, DAY + 60).await?;
    site.start(&[stores, &SYNC].concat())?;
    site.settle().await?;

    site.kill(&all).await?;
    site.environment.remove("LD_PRELOAD");
    site.start(&all)?;
    site.settle().await?;
    Ok(site)
}

/// Forces recovery with empty disks in `nodes`, and then gives the first its former one.
async fn ensure_former_disk_is_set_aside(site: &mut Site, nodes: &[&str]) -> Result<()> {
    nodes.iter().try_for_each(|node| fs::create_dir(site.path(node)))?;
    swap_disks(site, nodes).await?;
    site.until("status", "history is lost").await?;
    site.until(FORCE, "new epoch").await?;
    site.settle().await?;

    swap_disks(site, &nodes[..1]).await?;
    assert_eq!(site.ended(nodes[0]).await?.code(), Some(DISK_FAILED));
    site.start(&nodes[..1])?;
    site.settle().await?;
    assert!(site.data(nodes[0]).join("set-aside-1").exists());
    Ok(())
}

#[tokio::test]
async fn a_store_disk_that_forcing_gave_up_is_set_aside_though_its_clock_was_ahead() -> Result<()> {
    let mut site = restored_a_day_ahead(&LOGS[..1], &STORES).await?;
    ensure_former_disk_is_set_aside(&mut site, &STORES).await
}

#[tokio::test]
async fn a_log_disk_that_forcing_gave_up_is_set_aside_though_its_clock_was_ahead() -> Result<()> {
    let mut site = restored_a_day_ahead(&LOGS, &STORES[..1]).await?;
    ensure_former_disk_is_set_aside(&mut site, &LOGS).await
}

/// The first restore is ahead by the clock, and by a forced recovery too.
#[tokio::test]
async fn of_two_restores_of_one_backup_neither_displaces_the_other() -> Result<()> {
    let keepers = [&LOGS[..1], &STORES].concat();
    let mut site = restored_a_day_ahead(&LOGS[..1], &STORES).await?;
    site.kill(&STORES).await?;
    crate::forcing::seal(&site).await?;
    site.start(&STORES[1..])?;
    site.until(FORCE, "new epoch").await?;
    fs::remove_dir_all(site.data(STORES[0]))?;
    site.start(&STORES[..1])?;
    site.settle().await?;

    site.kill(&[&keepers[..], &SYNC].concat()).await?;
    keepers.iter().try_for_each(|node| fs::rename(site.data(node), site.path(node)))?;
    site.admin("restore backup").await?;
    site.start(&[&keepers[..], &SYNC].concat())?;
    site.until("reopen-names", "again").await?;
    let ann = site.homeserver.register("ann").await?;
    site.settle().await?;

    // The cluster starts on the first restore by mistake, and its own disks return in turn.
    restart_with_swapped_disks(&mut site, &keepers).await?;
    site.settle().await?;
    swap_disks(&mut site, &STORES[..1]).await?;
    site.until("status", "store-1 holds another history than store-2, store-3").await?;
    // Long enough for their leaders to have called it.
    sleep(Duration::from_secs(3)).await;
    restart_with_swapped_disks(&mut site, &[LOGS[0], STORES[1], STORES[2]]).await?;
    site.settle().await?;
    assert!(!site.data(STORES[0]).join("set-aside-1").exists());
    ann.get("/account/whoami").await.map(drop)
}

#[tokio::test]
async fn nodes_that_run_on_follow_the_map_of_a_log_that_replaces_one_from_ahead() -> Result<()> {
    let mut site = restored_a_day_ahead(&LOGS[..1], &STORES[..1]).await?;
    fs::create_dir(site.path(LOGS[0]))?;
    swap_disks(&mut site, &LOGS[..1]).await?;
    site.until(FORCE, "new epoch").await?;

    site.replan(&STORES[1..], &[]).await?;
    site.start(&STORES[1..])?;
    site.admin("drain store-1").await?;
    site.settle().await.map(drop)
}
