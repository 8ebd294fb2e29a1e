//! The ways out of a cluster whose disks have filled up.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use halyard_log::Origin;
use halyard_sim::{Method, escape};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{
    load::{Counter, Load},
    lost_history::{exchange_disks, last_commits::copy_log_before_last_commit, until_listening},
    site::{LOGS, PATIENCE, STORES, Site, eventually, node},
};

/// A cluster in which the `full` nodes have used up three quarters of their reserves.
async fn filled(nodes: &[&str], full: &[&str]) -> Result<(Site, Load)> {
    let mut site = Site::planned(nodes).await?;
    for file in full.iter().map(|node| site.config(node)) {
        let config = fs::read_to_string(&file)?;
        fs::write(file, config.replace("[node]", "[node]\ndisk_quota_mib = 128"))?;
    }
    site.start(nodes)?;
    site.settle().await?;
    let load = Load::new(&site.homeserver).await?;
    for node in full {
        let metrics = site.metrics(node).await?;
        let free = metrics.lines().find_map(|it| it.strip_prefix("halyard_disk_free_bytes "));
        let free: f64 = free.context("no free space is shown")?.parse()?;
        fs::write(site.data(node).join("ballast"), vec![1; free as usize - (8 << 20)])?;
        let is_full = async || Ok(site.metrics(node).await?.contains("\nhalyard_disk_full 1\n"));
        eventually("the disk is full", is_full).await?;
    }
    Ok((site, load))
}

#[tokio::test]
async fn machines_can_be_added_in_place_of_full_ones() -> Result<()> {
    let (full, added) = (["node-1", "node-2", "node-3"], ["node-4", "node-5", "node-6"]);
    let (mut site, mut load) = filled(&full, &full).await?;
    site.replan(&added, &[]).await?;
    site.start(&added)?;
    for node in added {
        site.until("status", &format!("\n{node} ")).await?;
    }
    for node in full {
        site.until(&format!("drain {node}"), "").await?;
    }
    load.step().await
}

#[tokio::test]
async fn a_backup_can_be_taken_while_commits_wait_for_a_full_log() -> Result<()> {
    let nodes = ["log-1", "store-1", "sync-1"];
    let (mut site, mut load) = filled(&nodes, &nodes[..1]).await?;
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

#[tokio::test]
async fn a_leader_whose_followers_are_full_refuses_a_write_and_it_never_takes_effect() -> Result<()>
{
    let nodes = [&["log-1", "sync-1"], &STORES[..]].concat();
    let (site, mut load) = filled(&nodes, &STORES[1..]).await?;
    let leads_all = |status: Value| node(&status, STORES[0]).is_some_and(|it| it["leads"] == 4);
    let leads = async || Ok(leads_all(serde_json::from_str(&site.admin("status --json").await?)?));
    eventually("the store with room leads", leads).await?;
    // Until it has had an answer from each follower since.
    sleep(Duration::from_secs(2)).await;
    let Counter { syncer, room, .. } = load.0[0].clone();
    let (path, body) = (format!("/rooms/{}/state/refused/", escape(&room)), json!({}));
    let reply = syncer.device.request_once(Method::PUT, &path, Some(&body)).await?;
    assert!(reply.body.to_string().contains("the disk is full"), "{}", reply.body);

    STORES[1..].iter().try_for_each(|node| fs::remove_file(site.data(node).join("ballast")))?;
    load.step().await?;
    assert_eq!(syncer.device.request(Method::GET, &path, None).await?.status, 404);
    Ok(())
}

#[tokio::test]
async fn reads_go_on_after_a_whole_restart_while_commits_wait_for_a_full_log() -> Result<()> {
    let nodes = [&LOGS[..], &["store-1", "sync-1"]].concat();
    let (mut site, load) = filled(&nodes, &LOGS[1..]).await?;
    let Counter { syncer, room, .. } = &load.0[0];
    let (path, body) = (format!("/rooms/{}/state/waits/", escape(room)), json!({}));
    drop(
        timeout(
            Duration::from_secs(3),
            syncer.device.request_once(Method::PUT, &path, Some(&body)),
        )
        .await,
    );
    site.kill(&nodes).await?;
    site.start(&nodes)?;
    timeout(PATIENCE, syncer.device.state(room)).await?.map(drop)
}

#[tokio::test]
async fn no_read_misses_the_last_commit_of_a_log_that_went_back_and_is_full() -> Result<()> {
    let nodes = ["log-1", "store-1", "sync-1"];
    let (mut site, load) = filled(&nodes, &nodes[..1]).await?;
    fs::rename(site.data("log-1").join("ballast"), site.path("ballast"))?;
    let ann = &load.0[0].syncer.device;
    let path = copy_log_before_last_commit(&mut site, &ann.user_id).await?;
    fs::rename(site.path("ballast"), site.path("log-1").join("ballast"))?;

    site.kill(&nodes[..2]).await?;
    exchange_disks(&site, &nodes[..1])?;
    site.start(&nodes)?;
    site.until("status", "log-1's disk is nearly full").await?;
    until_listening(&site).await?;
    assert_eq!(timeout(PATIENCE, ann.request(Method::GET, &path, None)).await??.status, 200);
    Ok(())
}

/// A folder in the draft's place fails each write of `origin`, as a disk with no room at all does.
#[tokio::test]
async fn a_copy_that_could_not_be_marked_as_the_original_is_marked_later() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let (origin, draft) =
        (Origin::of(&site.data("node-1")), site.data("node-1").join("origin.new"));
    site.stop("node-1").await?;
    origin.mark_as_copy()?;
    fs::create_dir(&draft)?;
    site.start(&["node-1"])?;
    let has_failed =
        async || Ok(fs::read_to_string(site.path("log"))?.contains("the file `origin`"));
    eventually("a write fails", has_failed).await?;
    fs::remove_dir(draft)?;
    eventually("it is the original", async || Ok(!origin.is_copy())).await
}
