//! Disks that go back around a grant.

use anyhow::Result;

use super::{SYNC, copy_disks, count, exchange_disks, swap_disks};
use crate::{
    load::Load,
    site::{LOGS, STORES, Site},
};

const NODES: [&str; 5] = [SYNC[0], LOGS[0], STORES[0], STORES[1], STORES[2]];

/// Each partition gets one, and no commit.
async fn cause_a_grant(site: &mut Site) -> Result<()> {
    site.kill(&STORES[..2]).await?;
    site.start(&STORES[1..2])?;
    let all = "short of a ready replica: partition-0, partition-1, partition-2, partition-3";
    site.until("status", all).await?;
    site.start(&STORES[..1])?;
    site.settle().await.map(drop)
}

#[tokio::test]
async fn stores_from_before_a_grant_report_the_loss_and_their_newer_disks_end_it() -> Result<()> {
    let mut site = Site::of(&NODES).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &STORES).await?;
    cause_a_grant(&mut site).await?;
    count(&mut load, 2).await?;
    swap_disks(&mut site, &STORES).await?;
    site.until("status", "the log has ordered commits that are missing").await?;
    swap_disks(&mut site, &STORES).await?;
    site.settle().await?;
    load.step().await
}

#[tokio::test]
async fn a_grant_that_only_one_store_remembers_stops_nobody() -> Result<()> {
    let mut site = Site::of(&NODES).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &NODES[1..4]).await?;
    cause_a_grant(&mut site).await?;
    site.kill(&NODES).await?;
    exchange_disks(&site, &NODES[1..4])?;
    site.start(&NODES)?;
    site.settle().await?;
    load.step().await
}
