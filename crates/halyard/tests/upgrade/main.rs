//! This release and a test build of the next in one cluster. `tests/run upgrade` builds that, from
//! the code under `cfg(next_release)`: a format, a field on the wire, a call, tables and a migration.
//! `tests/run last_release` builds the release before this one, and plays the test that needs that.

#[allow(dead_code, reason = "shared with the tests of operations")]
#[path = "../operations/load.rs"]
mod load;
#[allow(dead_code, reason = "shared with the tests of operations")]
#[path = "../operations/site.rs"]
mod site;
mod traffic;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use halyard_model::Format;
use halyard_sim::Dialect;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use self::{
    load::{Load, RESET},
    site::{HALYARD, Site, assert_refused, eventually, output},
    traffic::Traffic,
};

const OLD: u32 = Format::NEWEST.0;
const NEW: u32 = OLD + 1;
const REFUSAL: &str = "run the newer release";
const NODES: [&str; 5] = ["node-1", "node-2", "node-3", "relay-1", "sync-1"];

/// A folder with optimized builds of both releases, which make this a benchmark.
fn timed_builds() -> Option<PathBuf> {
    std::env::var_os("TIMED_BUILDS").map(PathBuf::from)
}

fn this_release() -> PathBuf {
    timed_builds().map_or(HALYARD.into(), |folder| folder.join("halyard"))
}

fn next_release() -> PathBuf {
    let examples = Path::new(HALYARD).with_file_name("examples");
    timed_builds().unwrap_or(examples).join("next-release")
}

async fn restart(site: &mut Site, node: &str) -> Result<()> {
    site.stop(node).await?;
    site.start(&[node])?;
    eventually("it is back", async || Ok(site.is_healthy(node).await.unwrap_or(false))).await
}

async fn roll(site: &mut Site, traffic: &mut Traffic, nodes: &[&str]) -> Result<()> {
    for node in nodes {
        traffic.before_step(site).await?;
        restart(site, node).await?;
        site.settle().await?;
    }
    Ok(())
}

async fn census(site: &Site) -> Result<Vec<Value>> {
    Ok(serde_json::from_str(&site.admin("census").await?)?)
}

/// Each room's count is exact, whenever it was made and whoever led its partition.
async fn require_migrated(site: &Site) -> Result<()> {
    let rooms = census(site).await?;
    let is_exact = rooms.iter().all(|room| room["counted"] == room["events"]);
    ensure!(!rooms.is_empty() && is_exact, "{rooms:?}");
    Ok(())
}

async fn require_old_node_refuses(site: &mut Site, node: &str) -> Result<()> {
    let binary = std::mem::replace(&mut site.binary, this_release());
    assert_refused(output(&mut site.node_command(node), "").await, REFUSAL);
    site.binary = binary;
    Ok(())
}

#[tokio::test]
async fn a_cluster_is_rolled_forward_back_forward_and_finalized_under_load() -> Result<()> {
    let mut site = Site::planned(&NODES).await?;
    site.binary = this_release();
    site.start(&NODES)?;
    site.settle().await?;
    let (mut load, mut traffic) = (Load::new(&site.homeserver).await?, Traffic::default());
    let mut sleeper = load.0[0].syncer.device.syncer(Dialect::Sliding, false);
    sleeper.sync().await?;
    load.during(async {
        site.binary = next_release();
        roll(&mut site, &mut traffic, &NODES[..4]).await?;
        assert!(site.admin("status").await?.contains("has yet to reach sync-1"));
        assert_refused(site.admin("finalize").await, "sync-1 is not running a release");
        roll(&mut site, &mut traffic, &NODES[4..]).await?;
        assert!(site.admin("status").await?.contains("`halyard admin finalize` ends the upgrade"));
        let is_untouched = |it: &Value| it["counted"].is_null() && it["last_worker"].is_null();
        assert!(census(&site).await?.iter().all(is_untouched));

        site.binary = this_release();
        roll(&mut site, &mut traffic, &NODES).await?;
        assert_eq!(site.settle().await?["pending"], json!([]));

        site.binary = next_release();
        roll(&mut site, &mut traffic, &NODES).await?;
        assert_eq!(site.settle().await?["format"], OLD);
        traffic.before_step(&site).await?;
        site.admin("finalize").await?;
        site.until("status", &format!("The cluster has format {NEW}")).await?;
        assert_eq!(site.settle().await?["pending"], json!([]));
        traffic.judge(&site).await
    })
    .await?;
    assert!(sleeper.sync().await?[RESET].is_null());
    require_migrated(&site).await?;
    assert!(census(&site).await?.iter().any(|room| room["last_worker"].is_string()));

    for node in ["node-1", "sync-1"] {
        site.stop(node).await?;
        require_old_node_refuses(&mut site, node).await?;
    }
    site.binary = this_release();
    assert_refused(site.admin("status").await, REFUSAL);
    Ok(())
}

#[tokio::test]
async fn the_last_release_is_rolled_to_this_one_back_forward_and_finalized() -> Result<()> {
    let last_release = PathBuf::from(std::env::var("LAST_RELEASE")?);
    let mut site = Site::planned(&NODES).await?;
    fs::create_dir(site.path("archive"))?;
    site.environment.insert("HALYARD__ARCHIVE__FOLDER", site.path("archive"));
    site.binary = last_release.clone();
    site.start(&NODES)?;
    site.settle().await?;
    let (mut load, mut traffic) = (Load::new(&site.homeserver).await?, Traffic::default());
    load.during(async {
        for (binary, partitions) in [(this_release(), 5), (last_release, 6), (this_release(), 7)] {
            site.binary = binary;
            roll(&mut site, &mut traffic, &NODES[..2]).await?;
            site.admin(&format!("split --to {partitions}")).await?;
            roll(&mut site, &mut traffic, &NODES[2..]).await?;
            site.admin("verify --archive").await?;
        }
        traffic.before_step(&site).await?;
        site.admin("finalize").await?;
        site.until("status", &format!("The cluster has format {OLD}")).await?;
        assert_eq!(site.settle().await?["pending"], json!([]));
        traffic.judge(&site).await
    })
    .await?;
    site.admin("verify --archive").await.map(drop)
}

#[tokio::test]
async fn nodes_that_missed_the_finalize_return_only_with_the_new_release() -> Result<()> {
    let mut site = Site::of(&NODES).await?;
    site.binary = next_release();
    for node in ["node-1", "node-2", "relay-1"] {
        restart(&mut site, node).await?;
        site.settle().await?;
    }
    let mut load = Load::new(&site.homeserver).await?;

    site.admin("split --to 6").await?;
    site.kill(&["node-3"]).await?;
    site.signal(&["sync-1"], Signal::SIGSTOP)?;
    site.until("finalize", "node-3 is down, and can return only with the new release").await?;
    site.signal(&["sync-1"], Signal::SIGCONT)?;
    assert!(!site.ended("sync-1").await?.success());
    assert!(fs::read_to_string(site.path("log"))?.contains("was finalized at format"));
    load.step().await?;

    // Its disk still has the old format, so only its peers can tell it.
    require_old_node_refuses(&mut site, "node-3").await?;
    site.start(&["node-3", "sync-1"])?;
    site.settle().await?;
    site.kill(&["node-1"]).await?;
    load.step().await?;
    require_migrated(&site).await
}

#[tokio::test]
async fn a_backup_has_the_clusters_format_and_not_its_nodes() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.binary = next_release();
    restart(&mut site, "node-1").await?;
    site.settle().await?;
    site.admin("backup before").await?;
    site.admin("finalize").await?;
    site.until("status", &format!("The cluster has format {NEW}")).await?;
    site.settle().await?;
    site.admin("backup after").await?;

    site.stop("node-1").await?;
    fs::remove_dir_all(site.data("node-1"))?;
    site.admin("restore after").await?;
    require_old_node_refuses(&mut site, "node-1").await?;
    site.start(&["node-1"])?;
    assert_eq!(site.settle().await?["format"], NEW);
    require_migrated(&site).await?;

    site.stop("node-1").await?;
    fs::remove_dir_all(site.data("node-1"))?;
    site.admin("restore before").await?;
    site.binary = this_release();
    assert_refused(site.admin("verify after").await, &format!("has format version {NEW}"));
    site.start(&["node-1"])?;
    assert_eq!(site.settle().await?["format"], OLD);
    load.take_reset().await?;
    load.step().await
}

#[tokio::test]
async fn a_cluster_that_the_next_release_founds_has_its_format() -> Result<()> {
    let mut site = Site::planned(&["node-1", "sync-1"]).await?;
    site.binary = next_release();
    site.start(&["node-1"])?;
    require_old_node_refuses(&mut site, "sync-1").await?;
    site.start(&["sync-1"])?;
    assert_eq!(site.settle().await?["format"], NEW);
    let mut load = Load::new(&site.homeserver).await?;
    site.settle().await?;
    load.step().await?;
    require_migrated(&site).await
}
