//! Some disks have lost a split that others have kept.

use std::fs;

use anyhow::{Context, Result};
use serde_json::Value;

use super::{HURRY, assert_whole, partitions, split_to};
use crate::{
    load::Load,
    lost_history::{copy_disks, exchange_disks, swap_disks},
    site::{LOGS, STORES, SYNCS, Site, assert_refused, eventually},
};

const FORCE: &str = "force-recovery --accept-lost-writes";
const SIX: [&str; 6] = ["store-1", "store-2", "store-3", "store-4", "store-5", "store-6"];
/// Enough for some to be in every partition.
const BYSTANDERS: usize = 40;

async fn site_of(stores: &[&str], failpoints: &str) -> Result<(Site, Load)> {
    let nodes = [&LOGS[..1], stores, &SYNCS[..1]].concat();
    let mut site = Site::planned(&nodes).await?;
    let load = populate(&mut site, &nodes, failpoints).await?;
    Ok((site, load))
}

async fn populate(site: &mut Site, nodes: &[&str], failpoints: &str) -> Result<Load> {
    site.environment.insert("FAILPOINTS", failpoints.into());
    site.start(nodes)?;
    site.settle().await?;
    for number in 0..BYSTANDERS {
        site.homeserver.register(&format!("bystander{number}")).await?;
    }
    Load::new(&site.homeserver).await
}

fn holders(status: &Value, id: usize) -> Vec<&'static str> {
    SIX.into_iter().filter(|store| !status["groups"][1 + id]["replicas"][store].is_null()).collect()
}

async fn split(site: &Site, id: usize) -> Result<Value> {
    site.admin(&format!("split partition-{id}")).await?;
    site.settle().await
}

async fn assert_recovered(site: &Site, load: &mut Load, count: usize) -> Result<()> {
    assert_eq!(partitions(&site.settle().await?), count);
    load.take_reset().await?;
    load.during(split_to(site, count + 1)).await?;
    assert_eq!(site.admin("accounts list").await?.matches("@bystander").count(), BYSTANDERS);
    assert_whole(site, load).await
}

/// Half of the stores go back to before three splits, two of which came before one that survives.
async fn lose_earlier_splits(also: &[&str]) -> Result<(Site, Load)> {
    let (mut site, load) = site_of(&SIX, HURRY).await?;
    let status = site.settle().await?;
    let old = [&holders(&status, 0), also].concat();
    let apart = (1..4).find(|id| holders(&status, *id).iter().all(|it| !old.contains(it)));
    copy_disks(&mut site, &old).await?;
    // In turn, so that no replica is moved to even out the stores.
    let apart = apart.context("no partition is apart")?;
    for parent in [0, apart, 4, apart, 0] {
        split(&site, parent).await?;
    }
    site.kill(&old).await?;
    exchange_disks(&site, &old)?;
    site.start(&old)?;
    site.until("status", "history is lost").await?;
    Ok((site, load))
}

#[tokio::test]
async fn lost_children_are_made_again_although_forcing_dies_after_each_step() -> Result<()> {
    let (mut site, mut load) = lose_earlier_splits(&[]).await?;
    for step in ["reshaped", "split_again", "reshaped", "split_again", "reshaped"] {
        site.environment.insert("FAILPOINTS", format!("force.{step}=panic").into());
        assert_refused(site.admin(FORCE).await, step);
    }
    site.environment.remove("FAILPOINTS");
    site.admin(FORCE).await?;
    assert_recovered(&site, &mut load, 8).await
}

#[tokio::test]
async fn children_that_neither_the_log_nor_a_disk_knows_of_are_made_again() -> Result<()> {
    let (site, mut load) = lose_earlier_splits(&LOGS[..1]).await?;
    site.admin(FORCE).await?;
    assert_recovered(&site, &mut load, 8).await
}

#[tokio::test]
async fn the_last_copy_of_a_child_goes_on_with_a_store_from_before_the_split() -> Result<()> {
    let (mut site, mut load) = site_of(&STORES, HURRY).await?;
    copy_disks(&mut site, &STORES[2..]).await?;
    split(&site, 0).await?;
    load.step().await?;
    let said = load.said();
    site.kill(&[&LOGS[..1], &STORES].concat()).await?;
    exchange_disks(&site, &STORES[2..])?;
    fs::remove_dir_all(site.data(LOGS[0]))?;
    site.start(&[&LOGS[..1], &STORES[1..]].concat())?;
    site.until(FORCE, "new epoch").await?;
    fs::remove_dir_all(site.data(STORES[0]))?;
    site.start(&STORES[..1])?;
    site.settle().await?;
    let mut reset = load.clone();
    reset.take_reset().await?;
    assert_eq!(reset.said(), said);
    assert_recovered(&site, &mut load, 5).await
}

#[tokio::test]
async fn a_lost_child_is_made_again_from_the_rows_that_its_parent_has_not_shed() -> Result<()> {
    let (site, mut load) = site_of(&STORES, &format!("{HURRY};fork.lost=1*return")).await?;
    site.admin("split partition-0").await?;
    site.until("status", "missing from partition-4").await?;
    site.admin(FORCE).await?;
    assert_recovered(&site, &mut load, 5).await
}

#[tokio::test]
async fn a_parent_that_ran_on_under_a_newer_map_makes_its_lost_child_again() -> Result<()> {
    let (mut site, mut load) = site_of(&STORES, &format!("{HURRY};fork.lost=1*return")).await?;
    copy_disks(&mut site, &LOGS[..1]).await?;
    // Further than the old log gets by itself.
    for change in ["drain", "undrain"].repeat(10) {
        site.admin(&format!("{change} store-3")).await?;
    }
    site.admin("split partition-0").await?;
    site.until("status", "missing from partition-4").await?;
    swap_disks(&mut site, &LOGS[..1]).await?;
    site.until(FORCE, "new epoch").await?;
    assert_recovered(&site, &mut load, 5).await
}

#[tokio::test]
async fn a_step_that_never_succeeds_leaves_the_log_unsealed_and_costs_no_rows() -> Result<()> {
    let (mut site, mut load) = lose_earlier_splits(&[]).await?;
    site.environment.insert("FAILPOINTS", "force.stuck=return".into());
    assert_refused(site.admin(FORCE).await, "in a new epoch, but not every partition");
    site.environment.remove("FAILPOINTS");
    site.until("status", "history is lost").await?;
    assert!(!site.admin("status").await?.contains("has not finished"));
    site.until(FORCE, "new epoch").await?;
    assert_recovered(&site, &mut load, 8).await
}

async fn one_partition_that_never_sheds() -> Result<(Site, Load)> {
    let first = [&LOGS[..1], &STORES, &SYNCS[..1]].concat();
    let mut site = Site::planned(&first).await?;
    site.environment.insert("HALYARD__CLUSTER__PARTITIONS", "1".into());
    let load = populate(&mut site, &first, &format!("{HURRY};split.unshed=return")).await?;
    Ok((site, load))
}

/// Six stores have one replica each, so the two halves share none.
async fn split_apart(site: &mut Site) -> Result<()> {
    split(site, 0).await?;
    site.replan(&SIX[3..], &[]).await?;
    site.start(&SIX[3..])?;
    eventually("the halves are apart", async || {
        site.settle().await?;
        let copies =
            |store| fs::read_dir(site.data(store).join("db/rows")).map_or(0, Iterator::count);
        Ok(SIX.into_iter().all(|store| copies(store) == 1))
    })
    .await
}

#[tokio::test]
async fn an_old_parent_lacks_rows_that_its_child_has_and_those_are_only_saved() -> Result<()> {
    let (mut site, _) = one_partition_that_never_sheds().await?;
    copy_disks(&mut site, &STORES).await?;
    for number in 0..BYSTANDERS {
        site.homeserver.register(&format!("newcomer{number}")).await?;
    }
    split_apart(&mut site).await?;
    let all = holders(&site.settle().await?, 0);
    let (first, later): (Vec<&str>, Vec<&str>) = all.iter().partition(|it| STORES.contains(it));
    site.kill(&all).await?;
    exchange_disks(&site, &first)?;
    later.iter().try_for_each(|node| fs::remove_dir_all(site.data(node)))?;
    site.start(&all)?;
    site.until("status", "force-recovery").await?;
    let said = site.admin(FORCE).await?;
    let saved = said.split(' ').find(|word| word.ends_with(".rows")).context("nothing is saved")?;
    assert!(fs::metadata(saved)?.len() > 0);
    site.settle().await?;
    let kept = site.admin("accounts list").await?.matches("@newcomer").count();
    assert!((1..BYSTANDERS).contains(&kept), "with {kept} kept, this is no known issue any more");
    Ok(())
}

async fn lose_every_copy_of(half: usize, also: &[&str]) -> Result<()> {
    let (mut site, mut load) = one_partition_that_never_sheds().await?;
    split_apart(&mut site).await?;
    let lost = [&holders(&site.settle().await?, half), also].concat();
    site.kill(&lost).await?;
    lost.iter().try_for_each(|node| fs::remove_dir_all(site.data(node)))?;
    site.environment.insert("FAILPOINTS", format!("{HURRY};force.seeded=panic").into());
    site.start(&lost)?;
    site.until("status", "history is lost").await?;
    assert_refused(site.admin(FORCE).await, "seeded");
    site.environment.insert("FAILPOINTS", HURRY.into());
    site.admin(FORCE).await?;
    assert_recovered(&site, &mut load, 2).await
}

#[tokio::test]
async fn a_lost_parent_is_founded_from_the_rows_that_its_child_has_not_shed() -> Result<()> {
    lose_every_copy_of(0, &[]).await
}

#[tokio::test]
async fn so_is_a_child_that_had_moved_away_and_was_lost_with_the_log() -> Result<()> {
    lose_every_copy_of(1, &LOGS[..1]).await
}

#[tokio::test]
async fn a_child_goes_on_unforced_with_a_store_that_missed_the_split_while_another_is_dead()
-> Result<()> {
    let (mut site, mut load) = site_of(&STORES, HURRY).await?;
    site.kill(&STORES[2..]).await?;
    site.admin("split partition-0").await?;
    site.until("status", "partition-4").await?;
    // Every partition has to answer this.
    site.until("accounts list", "@bystander").await?;
    site.kill(&STORES[..1]).await?;
    site.environment.insert("FAILPOINTS", format!("{HURRY};fork.lost=1*return").into());
    site.start(&STORES[2..])?;
    for number in 0..BYSTANDERS {
        site.homeserver.register(&format!("newcomer{number}")).await?;
    }
    load.step().await
}

#[tokio::test]
async fn forcing_ends_although_a_log_node_that_it_leaves_behind_has_a_later_split() -> Result<()> {
    let nodes = [&LOGS[..], &STORES[..1], &SYNCS[..1]].concat();
    let mut site = Site::planned(&nodes).await?;
    let mut load = populate(&mut site, &nodes, HURRY).await?;
    copy_disks(&mut site, &LOGS).await?;
    // The map gets further than the old log takes it by itself.
    split_to(&site, 8).await?;
    load.step().await?;
    swap_disks(&mut site, &LOGS).await?;
    site.until("status", "history is lost").await?;
    swap_disks(&mut site, &LOGS[2..]).await?;
    site.until("status", "log-3 holds another history").await?;
    site.admin(FORCE).await?;
    load.take_reset().await?;
    load.step().await
}
