//! Partitions split while users write and poll, whatever crashes meanwhile.

mod repairs;

use std::{fs, path::Path};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use halyard_sim::Dialect;
use serde_json::Value;

use crate::{
    load::Load,
    site::{LOGS, STORES, SYNCS, Site, assert_refused, copy_dir, eventually},
};

const NODE: [&str; 1] = ["node-1"];
/// Shortens the waits between splits, and before the other half is shed and dropped.
pub const HURRY: &str = "split.pause=return;erasure.days_ahead=return(0)";
const STEPS: [&str; 6] = [
    "split.before_commit",
    "fork.linked",
    "fork.listed",
    "split.committed",
    "split.shed",
    "erasure.rewriting_row",
];

pub fn partitions(status: &Value) -> usize {
    status["groups"].as_array().map_or(0, |groups| groups.len() - 1)
}

async fn cluster() -> Result<Site> {
    let nodes = [&LOGS[..], &STORES, &SYNCS].concat();
    let mut site = Site::planned(&nodes).await?;
    site.environment.insert("FAILPOINTS", HURRY.into());
    site.start(&nodes)?;
    site.settle().await?;
    Ok(site)
}

pub async fn split_to(site: &Site, count: usize) -> Result<()> {
    site.admin(&format!("split --to {count}")).await?;
    let status = site.settle().await?;
    ensure!(partitions(&status) == count, "{status}");
    Ok(())
}

/// A new device of each user finds its room, with the last thing that was said there.
pub async fn assert_whole(site: &Site, load: &Load) -> Result<()> {
    let checks = load.0.iter().enumerate().map(async |(number, counter)| {
        let device = site.homeserver.login(&format!("counter{number}")).await?;
        let response = device.syncer(Dialect::StateAfter, false).sync().await?;
        let rooms = response["rooms"]["join"].as_object().map_or(0, |rooms| rooms.len());
        ensure!(
            rooms == 1 && counter.numbers(&response).last() == Some(&counter.said),
            "{response}"
        );
        Ok(())
    });
    try_join_all(checks).await?;
    let listed = site.admin("accounts list").await?;
    ensure!(listed.matches("@counter").count() == load.0.len(), "{listed}");
    Ok(())
}

/// The partitions in whose files the text is found.
fn holders(data: &Path, text: &str) -> Result<Vec<String>> {
    let mut found = Vec::new();
    for tree in fs::read_dir(data.join("db/rows"))? {
        let tree = tree?.path();
        let files = ["tables", "blobs"].map(|it| fs::read_dir(tree.join(it)).into_iter().flatten());
        let mut files =
            files.into_iter().flatten().flatten().filter_map(|it| fs::read(it.path()).ok());
        if files.any(|bytes| bytes.windows(text.len()).any(|it| it == text.as_bytes())) {
            found.push(tree.display().to_string());
        }
    }
    Ok(found)
}

#[tokio::test]
async fn a_cluster_splits_under_load_and_is_backed_up_restored_and_split_again() -> Result<()> {
    let mut site = cluster().await?;
    let mut load = Load::new(&site.homeserver).await?;
    assert_refused(site.admin("split partition-4").await, "there is no partition-4");
    assert_refused(site.admin("split --to 3").await, "no split can be undone");
    assert_refused(site.admin("split --to 4000").await, "at most");
    site.admin("split partition-1").await?;
    load.during(split_to(&site, 12)).await?;
    assert_whole(&site, &load).await?;

    site.admin("backup kept").await?;
    load.during(split_to(&site, 14)).await?;
    let with_disks = [LOGS, STORES].concat();
    site.kill(&with_disks).await?;
    with_disks.iter().try_for_each(|node| fs::remove_dir_all(site.data(node)))?;
    site.admin("restore kept").await?;
    site.start(&with_disks)?;
    assert_eq!(partitions(&site.settle().await?), 12);
    load.take_reset().await?;
    load.during(split_to(&site, 16)).await?;
    assert_whole(&site, &load).await
}

/// At each step in turn, every one of `nodes` that reaches it dies.
async fn crash_at_every_step(mut site: Site, nodes: &[&str]) -> Result<()> {
    let mut load = Load::new(&site.homeserver).await?;
    for (count, step) in (5..).zip(STEPS) {
        site.environment.insert("FAILPOINTS", format!("{HURRY};{step}=panic").into());
        site.kill(nodes).await?;
        site.start(nodes)?;
        site.environment.insert("FAILPOINTS", HURRY.into());
        // It may die before it has answered, or of an earlier split's last steps.
        let has_died = async {
            while !site.has_ended(nodes)? {
                _ = site.admin(&format!("split --to {count}")).await;
                tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(crate::site::PATIENCE, has_died).await??;
        site.kill(nodes).await?;
        site.start(nodes)?;
        let split_again = async {
            // On a busy machine a start can take longer than a command waits for the log.
            site.until("status", "The log is at").await?;
            split_to(&site, count).await
        };
        load.during(split_again).await?;
        assert_whole(&site, &load).await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_only_copy_survives_a_crash_at_every_step() -> Result<()> {
    crash_at_every_step(Site::of(&NODE).await?, &NODE).await
}

#[tokio::test]
async fn three_copies_survive_a_crash_at_every_step() -> Result<()> {
    crash_at_every_step(cluster().await?, &STORES).await
}

#[tokio::test]
async fn each_half_drops_the_others_rows_from_its_files() -> Result<()> {
    let mut site = Site::planned(&NODE).await?;
    site.environment.insert("FAILPOINTS", HURRY.into());
    site.start(&NODE)?;
    site.settle().await?;
    let mut load = Load::new(&site.homeserver).await?;
    let pad = || rand::random::<u32>() | 1 << 31;
    // Compression replaces any four bytes that it has seen, which digits often are.
    let text = || String::from_iter([(); 4].map(|()| rand::random_range('\u{4e00}'..='\u{9fff}')));
    let texts = Vec::from_iter(load.0.iter().map(|_| text()));
    for (counter, text) in load.0.iter().zip(&texts) {
        // Compression may join the ends of a body with those of another.
        counter.syncer.device.say(&counter.room, &format!("{}{text}{}", pad(), pad())).await?;
    }
    load.during(split_to(&site, 8)).await?;
    let is_held_once = |text: &String| Ok(holders(&site.data(NODE[0]), text)?.len() == 1);
    for text in &texts {
        eventually("one half alone holds a message", async || is_held_once(text)).await?;
    }
    site.kill(&NODE).await?;
    site.start(&NODE)?;
    load.step().await?;
    assert_whole(&site, &load).await
}

#[tokio::test]
async fn a_store_that_missed_splits_or_has_an_older_disk_gets_the_children() -> Result<()> {
    let mut site = cluster().await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.stop(STORES[0]).await?;
    copy_dir(&site.data(STORES[0]), &site.path("old")).await?;
    site.start(&STORES[..1])?;
    load.during(split_to(&site, 10)).await?;
    for old in [Some(site.path("old")), None] {
        site.kill(&STORES[..1]).await?;
        fs::remove_dir_all(site.data(STORES[0]))?;
        old.into_iter().try_for_each(|old| fs::rename(old, site.data(STORES[0])))?;
        site.start(&STORES[..1])?;
        load.during(site.settle()).await?;
        // Now its copies are needed.
        site.kill(&STORES[1..2]).await?;
        load.step().await?;
        assert_whole(&site, &load).await?;
        site.start(&STORES[1..2])?;
        site.settle().await?;
    }
    Ok(())
}

#[tokio::test]
async fn sizeable_partitions_split_by_themselves_once_there_are_stores_for_them() -> Result<()> {
    let mut site = Site::planned(&NODE).await?;
    // Whatever has a file is sizeable, and none is large.
    site.environment
        .insert("FAILPOINTS", format!("{HURRY};split.bytes=return({})", 1 << 30).into());
    site.start(&NODE)?;
    assert_eq!(partitions(&site.settle().await?), 4);
    let mut load = Load::new(&site.homeserver).await?;
    site.replan(&["store-2"], &[]).await?;
    site.start(&["store-2"])?;
    load.during(site.until("status", "partition-7")).await?;
    assert_eq!(partitions(&site.settle().await?), 8);
    assert_whole(&site, &load).await
}

/// Those of `nodes` go back to before some splits, and recovery is forced.
async fn force_after_rolling_back(nodes: &[&str], keeps_disks: bool, left: usize) -> Result<()> {
    let mut site = cluster().await?;
    let mut load = Load::new(&site.homeserver).await?;
    split_to(&site, 6).await?;
    site.kill(nodes).await?;
    for node in nodes {
        copy_dir(&site.data(node), &site.path(node)).await?;
    }
    site.start(nodes)?;
    load.during(split_to(&site, 10)).await?;
    site.kill(nodes).await?;
    for node in nodes {
        fs::remove_dir_all(site.data(node))?;
        if keeps_disks {
            fs::rename(site.path(node), site.data(node))?;
        }
    }
    site.start(nodes)?;
    site.until("status", "history is lost").await?;
    site.admin("force-recovery --accept-lost-writes").await?;
    assert_eq!(partitions(&site.settle().await?), left);
    load.take_reset().await?;
    assert_whole(&site, &load).await?;
    load.during(split_to(&site, 12)).await?;
    assert_whole(&site, &load).await
}

#[tokio::test]
async fn forcing_keeps_the_splits_that_only_the_log_has_lost() -> Result<()> {
    force_after_rolling_back(&LOGS, true, 10).await
}

#[tokio::test]
async fn forcing_finds_the_splits_again_when_the_log_is_gone() -> Result<()> {
    force_after_rolling_back(&LOGS, false, 10).await
}

#[tokio::test]
async fn forcing_gives_up_the_splits_that_the_stores_have_lost() -> Result<()> {
    force_after_rolling_back(&STORES, true, 6).await
}
