//! Disks that go back in time, or come back empty, with no newer copy to correct them.

mod clocks;
mod doubt;
mod forcing;
mod grants;
mod keys;
pub mod last_commits;
mod noticing;
mod quiet_rooms;
mod returning;

use std::fs;

use anyhow::{Context, Result, ensure};
use halyard_model::ClusterMap;
use halyard_sim::{Method, escape};
use serde_json::Value;
use tokio::time::timeout;

use crate::{
    load::{Counter, Load},
    site::{LOGS, PATIENCE, SERVER, STORES, Site, copy_dir, eventually},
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

/// The worker restarts too, so that it remembers nothing of the other disks.
async fn restart_with_swapped_disks(site: &mut Site, nodes: &[&str]) -> Result<()> {
    site.kill(&SYNC).await?;
    swap_disks(site, nodes).await?;
    site.start(&SYNC)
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

/// With the stores of a partition that are no majority of Ann's, and a name that belongs to it.
async fn site_with_a_partition_apart() -> Result<(Site, Vec<&'static str>, String)> {
    let stores = [&STORES[..], &["store-4", "store-5", "store-6"]].concat();
    let site = Site::of(&[&LOGS[..1], &stores, &SYNC].concat()).await?;
    let status = site.settle().await?;
    let holders = |nth: usize| {
        let replicas = &status["groups"][1 + nth]["replicas"];
        Vec::from_iter(stores.iter().copied().filter(|store| !replicas[store].is_null()))
    };
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    let holders_of = |name: &str| holders(map.partition_of(&format!("@{name}:{SERVER}")).0.into());
    let own = holders_of("ann");
    let spares_her = |dead: &Vec<&str>| own.iter().filter(|store| dead.contains(store)).count() < 2;
    let mut names = (0..1000).map(|number| format!("user{number}"));
    let name = names.find(|name| spares_her(&holders_of(name)));
    let name = name.context("no partition is apart from hers")?;
    Ok((site, holders_of(&name), name))
}
