//! One machine is dead, and others restart. No operator is called, and no client is reset.

use std::{collections::BTreeMap, fs, time::Duration};

use anyhow::{Context, Result};
use halyard_model::ClusterMap;
use halyard_sim::{Dialect, Syncer};
use nix::sys::signal::Signal;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{
    load::Load,
    site::{LOGS, PATIENCE, SERVER, STORES, Site, copy_dir, eventually},
    splits::HURRY,
};

const MACHINES: [&str; 3] = ["node-1", "node-2", "node-3"];
const APART: [&str; 5] = [LOGS[0], LOGS[1], LOGS[2], "store-1", "sync-1"];
const MANY_ELECTIONS: Duration = Duration::from_secs(3);

async fn until_pledged(site: &Site, times: usize) -> Result<()> {
    let given =
        || anyhow::Ok(fs::read_to_string(site.path("log"))?.matches("left a pledge").count());
    eventually("each keeps a pledge", async || Ok(given()? >= times)).await
}

/// It rejoins with the disk that it has, and its copies are then needed.
async fn bring_back(site: &mut Site, load: &mut Load) -> Result<()> {
    site.start(&["node-1"])?;
    site.settle().await?;
    assert!(!site.data("node-1").join("set-aside-1").exists());
    site.kill(&["node-2"]).await?;
    load.step().await
}

#[tokio::test]
async fn the_two_that_are_left_of_three_restart_in_turn_and_one_on_an_old_disk() -> Result<()> {
    let mut site = Site::of(&MACHINES).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.stop("node-2").await?;
    copy_dir(&site.data("node-2"), &site.path("old")).await?;
    site.start(&["node-2"])?;
    site.settle().await?;
    site.kill(&["node-1"]).await?;
    load.step().await?;

    site.stop("node-3").await?;
    site.start(&["node-3"])?;
    load.step().await?;
    site.stop("node-2").await?;
    fs::remove_dir_all(site.data("node-2"))?;
    fs::rename(site.path("old"), site.data("node-2"))?;
    site.start(&["node-2"])?;
    load.step().await?;
    bring_back(&mut site, &mut load).await
}

#[tokio::test]
async fn once_the_dead_one_has_long_been_silent_the_others_may_crash_too() -> Result<()> {
    let mut site = Site::of(&MACHINES).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&["node-1"]).await?;
    for (node, pledges) in [("node-2", 2), ("node-2", 3), ("node-3", 4)] {
        until_pledged(&site, pledges).await?;
        site.kill(&[node]).await?;
        site.start(&[node])?;
        load.step().await?;
    }
    bring_back(&mut site, &mut load).await
}

#[tokio::test]
async fn with_a_log_of_five_only_partitions_wait_for_what_a_power_cut_took() -> Result<()> {
    let all = [&MACHINES[..], &LOGS[..2]].concat();
    let mut site = Site::of(&all).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&all).await?;
    site.start(&all[1..])?;
    until_only_partitions_wait(&site, "node-1").await?;
    site.start(&["node-1"])?;
    load.step().await?;
    site.settle().await?;

    site.kill(&all).await?;
    fs::remove_dir_all(site.data("node-3"))?;
    site.start(&all)?;
    until_only_partitions_wait(&site, "node-3").await?;
    let said = load.said();
    site.until("force-recovery --accept-lost-writes", "new epoch").await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.during(site.settle()).await.map(drop)
}

/// Returns with everything dead. `old-NODE` has each node's disk from before the last writes.
async fn cut_the_power(all: &[&str]) -> Result<(Site, Load)> {
    let mut site = Site::of(all).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(all).await?;
    for node in all.iter().filter(|it| !it.starts_with("sync")) {
        copy_dir(&site.data(node), &site.path(&format!("old-{node}"))).await?;
    }
    site.start(all)?;
    load.step().await?;
    site.settle().await?;
    site.kill(all).await?;
    Ok((site, load))
}

fn swap_disks(site: &Site, nodes: &[&str]) -> Result<()> {
    for node in nodes {
        let (aside, other) = (site.path("aside"), site.path(&format!("old-{node}")));
        fs::rename(site.data(node), &aside)?;
        fs::rename(&other, site.data(node))?;
        fs::rename(aside, other)?;
    }
    Ok(())
}

/// The dead store comes first.
const WITH_STORES: [&str; 7] =
    [STORES[0], STORES[1], STORES[2], LOGS[0], LOGS[1], LOGS[2], "sync-1"];

#[tokio::test]
async fn the_operators_word_ends_one_power_cut_with_a_dead_store_and_resets_nobody() -> Result<()> {
    let (mut site, mut load) = cut_the_power(&WITH_STORES).await?;
    // One old disk of the two does no harm, since the other holds the log's last commits.
    swap_disks(&site, &STORES[1..2])?;
    for _ in 0..2 {
        site.start(&WITH_STORES[1..])?;
        until_only_partitions_wait(&site, STORES[0]).await?;
        site.until("status", "no-disk-went-back").await?;
        site.until("no-disk-went-back", "No client needs a full resync").await?;
        load.step().await?;
        site.kill(&WITH_STORES[1..]).await?;
    }
    site.start(&WITH_STORES)?;
    load.step().await?;
    site.settle().await.map(drop)
}

#[tokio::test]
async fn the_operators_word_is_refused_if_the_disks_show_that_they_went_back() -> Result<()> {
    let (mut site, mut load) = cut_the_power(&WITH_STORES).await?;
    let (stores, logs, both) = (&WITH_STORES[1..3], &WITH_STORES[3..6], &WITH_STORES[1..6]);
    for (old, why) in [(stores, "agrees with the log"), (logs, ""), (both, "started on copies")] {
        swap_disks(&site, old)?;
        site.start(both)?;
        until_only_partitions_wait(&site, STORES[0]).await?;
        let said = site.admin("no-disk-went-back").await;
        let refusal = format!("{:#}", said.expect_err(&format!("{old:?} went back")));
        assert!(refusal.contains(why) && refusal.contains("or force recovery"), "{refusal}");
        site.kill(both).await?;
        swap_disks(&site, old)?;
    }
    site.start(&WITH_STORES)?;
    load.step().await
}

async fn until_only_partitions_wait(site: &Site, awaited: &str) -> Result<()> {
    let all = "partition-0, partition-1, partition-2, partition-3";
    eventually("the log has a leader, and the partitions wait", async || {
        let status = site.admin("status").await.unwrap_or_default();
        Ok(status.contains(&format!("waiting for {awaited}: {all}"))
            && status.contains(&format!("Start {awaited} with its data"))
            && !status.contains("without a leader"))
    })
    .await
}

#[tokio::test]
async fn with_a_log_of_three_the_status_says_what_to_type() -> Result<()> {
    let mut site = Site::of(&MACHINES).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&MACHINES).await?;
    site.start(&MACHINES[1..])?;
    site.until("status", "Start node-1 with its data").await?;
    let status = site.admin("status").await?;
    let command = status.lines().find_map(|line| line.strip_prefix("    halyard admin --dir . "));
    site.admin(command.context(status.clone())?).await?;
    load.take_reset().await?;
    load.step().await
}

/// The stores get their map first, so they wait by the time that the log does.
#[tokio::test]
async fn a_log_and_stores_that_both_wait_are_forced_together() -> Result<()> {
    let keepers = [LOGS, STORES].concat();
    let mut site = Site::of(&[&keepers[..], &["sync-1"]].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&keepers).await?;
    site.start(&[&LOGS, &STORES[1..]].concat())?;
    until_only_partitions_wait(&site, STORES[0]).await?;
    site.kill(&LOGS).await?;
    site.start(&LOGS[1..])?;
    site.until("status", "Start log-1 and store-1 with").await?;
    let said = load.said();
    site.admin("force-recovery --accept-lost-writes").await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.step().await
}

/// Two users whose accounts outlast an outage, and of whom only the first has a room that does not.
struct TwoUsers([(Syncer, String); 2]);

impl TwoUsers {
    async fn new(site: &Site, lost: &[&str]) -> Result<Self> {
        let status = site.settle().await?;
        let count = status["groups"].as_array().context("no groups")?.len() - 1;
        let map = ClusterMap { partitions: vec![Default::default(); count], ..Default::default() };
        let stays = |owner: &str| {
            let replicas =
                &status["groups"][1 + usize::from(map.partition_of(owner).0)]["replicas"];
            lost.iter().filter(|store| !replicas[store].is_null()).count() < 2
        };
        let mut users = BTreeMap::new();
        let names = (0..200).map(|number| format!("user{number}"));
        for name in names.filter(|name| stays(&format!("@{name}:{SERVER}"))) {
            let device = site.homeserver.register(&name).await?;
            let room = device.create_room(json!({})).await?;
            users.insert(stays(&room), (device.syncer(Dialect::StateAfter, false), room));
            if users.len() == 2 {
                break;
            }
        }
        Ok(Self([false, true].map(|it| users.remove(&it).unwrap())))
    }

    async fn only_one_waits_for(&mut self, site: &mut Site, lost: &[&str]) -> Result<()> {
        let [(held_up, away), (spared, room)] = &mut self.0;
        (held_up.since, spared.since) = (None, None);
        assert!(timeout(PATIENCE, spared.sync()).await??["rooms"]["join"][&*room].is_object());
        assert!(site.is_healthy("sync-1").await?);
        let returning = async {
            sleep(Duration::from_secs(1)).await;
            site.start(lost)
        };
        let (response, ()) = tokio::try_join!(held_up.sync(), returning)?;
        assert!(
            response["rooms"]["join"][&*away].is_object(),
            "a sync lacked a room that was away"
        );
        site.settle().await.map(drop)
    }
}

#[tokio::test]
async fn a_partition_that_waits_stops_no_other_users_sync_after_every_worker_has_restarted()
-> Result<()> {
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &["sync-1"]].concat()).await?;
    let mut users = TwoUsers::new(&site, &stores[2..]).await?;
    // The copies that remain have then been sent everything.
    for store in &stores[..2] {
        site.stop(store).await?;
        site.start(&[store])?;
        site.settle().await?;
    }
    site.kill(&[&stores[..], &["sync-1"]].concat()).await?;
    site.start(&[&stores[..2], &["sync-1"]].concat())?;
    users.only_one_waits_for(&mut site, &stores[2..]).await
}

#[tokio::test]
async fn nor_does_one_of_which_no_copy_is_up_even_in_a_new_epoch_or_after_a_split() -> Result<()> {
    let all = [&LOGS[..], &STORES, &["store-4", "store-5", "sync-1"]].concat();
    let mut site = Site::planned(&all).await?;
    site.environment.insert("FAILPOINTS", HURRY.into());
    site.environment.remove("HALYARD__CLUSTER__REPLACE_AFTER_S");
    site.start(&all)?;
    let replicas = &site.settle().await?["groups"][1]["replicas"];
    let lost = Vec::from_iter(all.iter().copied().filter(|it| !replicas[it].is_null()));
    let mut users = TwoUsers::new(&site, &lost).await?;
    // A partition without a commit needs no seed, and none is logged.
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    let names = (0..200).map(|number| format!("other{number}"));
    let names = names.map(|name| (map.partition_of(&format!("@{name}:{SERVER}")), name));
    for name in BTreeMap::from_iter(names).values() {
        site.homeserver.register(name).await?;
    }
    for is_renewed in [false, true] {
        if is_renewed {
            site.kill(&LOGS).await?;
            fs::remove_dir_all(site.data(LOGS[0]))?;
            site.start(&LOGS)?;
            site.until("force-recovery --accept-lost-writes", "new epoch").await?;
            site.settle().await?;
            site.admin("split partition-0").await?;
            site.settle().await?;
            let log = || fs::read_to_string(site.path("log"));
            for seed in (0..5).map(|nth| format!("list of members partition={nth}")) {
                eventually(&seed, async || Ok(log()?.contains(&seed))).await?;
            }
        }
        site.kill(&[&lost[..], &["sync-1"]].concat()).await?;
        site.start(&["sync-1"])?;
        users.only_one_waits_for(&mut site, &lost).await?;
    }
    Ok(())
}

/// Returns with the first node back, and the second dead.
async fn silence_one_and_kill_its_peers_keeper(nodes: &[&str]) -> Result<(Site, Load)> {
    let mut site = Site::of(nodes).await?;
    let load = Load::new(&site.homeserver).await?;
    fs::write(site.path("log"), "")?;
    site.signal(&nodes[..1], Signal::SIGSTOP)?;
    until_pledged(&site, 2).await?;
    site.kill(&nodes[1..2]).await?;
    site.signal(&nodes[..1], Signal::SIGCONT)?;
    Ok((site, load))
}

#[tokio::test]
async fn a_store_releases_a_log_node_from_a_pledge_whose_keeper_is_dead() -> Result<()> {
    let (_site, mut load) = silence_one_and_kill_its_peers_keeper(&APART).await?;
    load.step().await
}

/// The node goes back to its disk from the stop, and finds only the peer that slept meanwhile.
#[tokio::test]
async fn a_stopped_log_node_goes_on_with_either_peer_and_then_never_with_the_other() -> Result<()> {
    let mut site = Site::of(&APART).await?;
    let mut load = Load::new(&site.homeserver).await?;
    for (asleep, awake) in [(LOGS[1], LOGS[2]), (LOGS[2], LOGS[1])] {
        site.stop("log-1").await?;
        copy_dir(&site.data("log-1"), &site.path("old")).await?;
        site.signal(&[asleep], Signal::SIGSTOP)?;
        site.start(&["log-1"])?;
        load.step().await?;

        site.kill(&["log-1"]).await?;
        site.signal(&[awake], Signal::SIGSTOP)?;
        site.signal(&[asleep], Signal::SIGCONT)?;
        fs::remove_dir_all(site.data("log-1"))?;
        fs::rename(site.path("old"), site.data("log-1"))?;
        fs::write(site.path("log"), "")?;
        site.start(&["log-1"])?;
        let words = format!("log-1 is not voting in log yet: it needs [{awake:?}]");
        eventually(&words, async || Ok(fs::read_to_string(site.path("log"))?.contains(&words)))
            .await?;
        site.signal(&[awake], Signal::SIGCONT)?;
        site.settle().await?;
        load.step().await?;
    }
    Ok(())
}

/// A known issue: this asserts the fault. Three machines have no fourth to release them.
#[tokio::test]
async fn a_pledge_keeps_its_giver_from_the_peer_that_returns_while_its_keeper_is_dead() -> Result<()>
{
    let (mut site, mut load) = silence_one_and_kill_its_peers_keeper(&MACHINES).await?;
    sleep(MANY_ELECTIONS).await;
    assert!(site.admin("status").await?.contains("without a leader: log"));

    site.kill(&["node-3"]).await?;
    site.start(&["node-3"])?;
    site.until("force-recovery --accept-lost-writes", "new epoch").await?;
    load.take_reset().await?;
    load.step().await
}
