//! Disks that go back in time, or come back empty, with no newer copy to correct them.

mod doubt;
mod forcing;
mod last_commits;
mod noticing;
mod one_time_keys;
mod returning;

use std::fs;

use anyhow::{Result, ensure};
use halyard_sim::{Method, escape};
use serde_json::Value;
use tokio::time::timeout;

use crate::{
    load::{Counter, Load},
    site::{PATIENCE, Site, copy_dir, eventually},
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
