//! The ways out of a cluster whose disks have filled up.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use halyard_sim::{Method, escape};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{load::Load, site::Site};

/// A cluster in which `full` has used up all but a part of its reserve.
async fn filled(nodes: &[&str], full: &str) -> Result<(Site, Load)> {
    let mut site = Site::planned(nodes).await?;
    let config = fs::read_to_string(site.config(full))?;
    fs::write(site.config(full), config.replace("[node]", "[node]\ndisk_quota_mib = 128"))?;
    site.start(nodes)?;
    site.settle().await?;
    let load = Load::new(&site.homeserver).await?;
    let metrics = site.metrics(full).await?;
    let free = metrics.lines().find_map(|it| it.strip_prefix("halyard_disk_free_bytes "));
    let free: f64 = free.context("no free space is shown")?.parse()?;
    fs::write(site.data(full).join("ballast"), vec![1; free as usize - (28 << 20)])?;
    while !site.metrics(full).await?.contains("\nhalyard_disk_full 1\n") {
        sleep(Duration::from_millis(100)).await;
    }
    Ok((site, load))
}

#[tokio::test]
async fn a_machine_can_be_added_in_place_of_a_full_one() -> Result<()> {
    let (mut site, mut load) = filled(&["node-1"], "node-1").await?;
    site.replan(&["node-2"], &[]).await?;
    site.start(&["node-2"])?;
    site.until("drain node-1", "").await?;
    load.step().await
}

#[tokio::test]
async fn a_backup_can_be_taken_while_commits_wait_for_a_full_log() -> Result<()> {
    let nodes = ["log-1", "store-1", "sync-1"];
    let (mut site, mut load) = filled(&nodes, "log-1").await?;
    let (said, counter) = (load.said(), &load.0[0]);
    let (path, body) = (format!("/rooms/{}/state/waits/", escape(&counter.room)), json!({}));
    let write = counter.syncer.device.request_once(Method::PUT, &path, Some(&body));
    let reply = timeout(Duration::from_secs(3), write).await;
    assert!(!reply.is_ok_and(|reply| reply.is_ok_and(|it| it.status == 200)), "the log has room");
    site.admin("backup backup").await?;

    site.kill(&nodes).await?;
    fs::remove_dir_all(site.path("data"))?;
    site.admin("restore backup").await?;
    site.start(&nodes)?;
    site.settle().await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.step().await
}
