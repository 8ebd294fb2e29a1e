//! Going on without a node that the others are waiting for.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use halyard::{admin::Force, config::Config, node::DISK_FAILED};
use halyard_cluster::admin::{self, Request};
use halyard_log::recovery::{Peek, Suspend};
use halyard_model::ClusterMap;
use halyard_replica::{Generation, GroupId};
use halyard_sim::{Dialect, Method};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    load::{Load, RESET},
    site::{
        LOGS, PATIENCE, SERVER, STORES, SYNCS, Site, assert_refused, copy_dir, halyard, output,
    },
};

const FORCE: &str = "force-recovery --accept-lost-writes";

#[tokio::test]
async fn a_cluster_that_restarts_without_a_machine_waits_until_an_operator_accepts_the_risk()
-> Result<()> {
    let mut site = Site::of(&["node-1", "node-2", "node-3"]).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.kill(&["node-1", "node-2", "node-3"]).await?;
    site.start(&["node-2"])?;
    site.until("status", "waiting for node-1 and node-3: log").await?;
    assert_refused(site.admin(FORCE).await, "cannot make up a majority");

    site.start(&["node-3"])?;
    site.until("status", "waiting for node-1: log").await?;
    assert!(!site.is_healthy("node-2").await?);
    assert_refused(site.admin("force-recovery").await, "writes that were acknowledged are lost");
    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);

    load.during(async {
        site.replan(&["node-4"], &["node-1"]).await?;
        site.start(&["node-4"])?;
        site.until("remove node-1", "no longer").await?;
        site.settle().await
    })
    .await
    .map(drop)
}

#[tokio::test]
async fn a_cluster_that_restarts_with_one_empty_disk_can_be_forced_but_not_with_two() -> Result<()>
{
    let all = ["node-1", "node-2", "node-3"];
    let mut site = Site::of(&all).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.kill(&all).await?;
    fs::remove_dir_all(site.data("node-1"))?;
    site.start(&all)?;
    site.until("status", "waiting for node-1: log").await?;
    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.during(site.settle()).await?;

    site.kill(&all).await?;
    all[..2].iter().try_for_each(|node| fs::remove_dir_all(site.data(node)))?;
    site.start(&all)?;
    site.until("status", "waiting for node-1 and node-2: log").await?;
    assert_refused(site.admin(FORCE).await, "restore a backup");
    Ok(())
}

#[tokio::test]
async fn a_store_that_was_marked_down_before_the_log_stopped_takes_part_in_forcing() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..], &["store-1", "sync-1"]].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.kill(&["store-1"]).await?;
    until_marked_down(&site, "store-1").await?;
    site.kill(&LOGS).await?;
    site.start(&["log-1", "log-2", "store-1"])?;
    site.until("status", "waiting for log-3: log").await?;
    site.until("status", "store-1 is starting").await?;
    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.step().await
}

async fn until_marked_down(site: &Site, node: &str) -> Result<()> {
    let config = Config::load(&site.config("log-1"))?;
    let (network, log) = (config.network("operator")?, config.log_addresses());
    timeout(PATIENCE, async {
        while admin::ask(&network, &log, Request::Status).await?.frontier.map.nodes[node].live {
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    })
    .await?
}

#[tokio::test]
async fn a_partition_that_is_short_of_copies_is_found_before_the_log_is_sealed() -> Result<()> {
    let all = [&LOGS[..], &STORES, &SYNCS[..1]].concat();
    let mut site = Site::of(&all).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&all).await?;
    // As if they had started without their volumes.
    STORES[..2].iter().try_for_each(|node| fs::rename(site.data(node), site.path(node)))?;
    site.start(&all[1..])?;
    site.until("status", "waiting for log-1: log").await?;
    assert_refused(site.admin(FORCE).await, "cannot make up a majority");

    site.kill(&STORES[..2]).await?;
    for node in &STORES[..2] {
        fs::remove_dir_all(site.data(node))?;
        fs::rename(site.path(node), site.data(node))?;
    }
    site.start(&["log-1", "store-1", "store-2"])?;
    site.settle().await?;
    load.step().await
}

#[tokio::test]
async fn a_log_of_five_can_be_forced_with_three_but_not_with_two() -> Result<()> {
    let logs = [&LOGS[..], &["log-4", "log-5"]].concat();
    let mut site = Site::of(&[&logs[..], &["store-1", "sync-1"]].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.kill(&logs).await?;
    site.start(&logs[3..])?;
    site.until("status", "waiting for log-1 and log-2 and log-3: log").await?;
    assert_refused(site.admin(FORCE).await, "cannot make up a majority");

    site.start(&["log-3"])?;
    site.until("status", "waiting for log-1 and log-2: log").await?;
    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.step().await
}

/// Two of the three go back to old disks, and the third, which has the rest, falls silent. Every
/// other node keeps running. Returns what was said before and after the copies were made.
async fn force_onto_old_disks(group: [&str; 3]) -> Result<(Load, [Vec<u64>; 2])> {
    let mut site = Site::of(&[&LOGS[..], &STORES, &SYNCS, &["relay-1"]].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let (old, silent) = (&group[..2], group[2]);
    for node in old {
        site.stop(node).await?;
        copy_dir(&site.data(node), &site.path(node)).await?;
        site.start(&[node])?;
        site.settle().await?;
    }
    let early = load.said();
    for _ in 0..5 {
        load.step().await?;
    }
    let late = load.said();
    site.kill(&group).await?;
    for node in old {
        fs::remove_dir_all(site.data(node))?;
        fs::rename(site.path(node), site.data(node))?;
    }
    site.start(old)?;
    site.until("status", &format!("waiting for {silent}:")).await?;
    site.admin(FORCE).await?;
    load.take_reset().await?;
    let after_reset = load.clone();

    // Its rows are from the history that was given up, so it must not rejoin with them.
    load.during(async {
        site.start(&[silent])?;
        assert_eq!(site.ended(silent).await?.code(), Some(DISK_FAILED));
        site.start(&[silent])?;
        site.settle().await?;
        assert!(site.data(silent).join("set-aside-1").exists());
        site.kill(&[old[0]]).await
    })
    .await?;
    Ok((after_reset, [early, late]))
}

#[tokio::test]
async fn partitions_that_lost_ordered_commits_go_on_without_them() -> Result<()> {
    let (load, [early, _]) = force_onto_old_disks(STORES).await?;
    assert_eq!(load.said(), early);
    Ok(())
}

#[tokio::test]
async fn a_log_that_lost_positions_gets_every_commit_back_from_the_partitions() -> Result<()> {
    let (load, [_, late]) = force_onto_old_disks(LOGS).await?;
    assert_eq!(load.said(), late);
    Ok(())
}

#[tokio::test]
async fn a_forced_recovery_that_was_cut_short_serves_nobody_until_it_is_finished() -> Result<()> {
    let mut site = Site::of(&["log-1", "store-1", "sync-1"]).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let config = Config::load(&site.config("log-1"))?;
    let network = config.network("operator")?;
    network.call(&config.log_addresses()[0], Suspend).await?;
    site.until("status", "a forced recovery has not finished").await?;

    site.stop("log-1").await?;
    site.start(&["log-1"])?;
    site.until("status", "a forced recovery has not finished").await?;
    assert_eq!(load.0[0].syncer.device.request_once(Method::GET, "/sync", None).await?.status, 503);
    site.admin(FORCE).await?;
    load.take_reset().await?;
    load.step().await
}

#[tokio::test]
async fn a_cluster_can_be_forced_while_a_node_that_it_needs_has_a_new_address() -> Result<()> {
    let all = ["node-1", "node-2", "node-3"];
    let mut site = Site::of(&all).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.kill(&all).await?;
    site.replan(&["node-2"], &[]).await?;
    site.admin("new-address move").await?;
    site.start(&all[..2])?;
    site.until("status", "waiting for node-3: log").await?;
    site.until("force-recovery --accept-lost-writes", "new epoch").await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.step().await
}

#[tokio::test]
async fn a_partition_that_dies_during_forcing_does_not_keep_the_log_sealed() -> Result<()> {
    let mut site = Site::of(&["log-1", "store-1", "sync-1"]).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.kill(&["store-1"]).await?;
    seal(&site).await?;

    assert_refused(site.admin(FORCE).await, "new epoch, but most copies of partition-0");
    site.start(&["store-1"])?;
    site.settle().await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.step().await
}

/// Some partitions begin a new generation without store-4. The others need it, as store-1 is gone.
#[tokio::test]
async fn a_store_that_misses_a_part_of_forcing_keeps_the_copies_that_are_needed() -> Result<()> {
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNCS[..1]].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.kill(&stores).await?;
    site.start(&stores[1..])?;
    site.until("status", "waiting for store-1:").await?;
    seal(&site).await?;
    site.kill(&["store-4"]).await?;
    assert_refused(site.admin(FORCE).await, "new epoch, but most copies of");

    site.start(&["store-4"])?;
    site.until(FORCE, "new epoch").await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    Ok(())
}

pub async fn seal(site: &Site) -> Result<()> {
    let config = Config::load(&site.config("log-1"))?;
    config.network("operator")?.call(&config.log_addresses()[0], Suspend).await?;
    site.until("status", "a forced recovery has not finished").await
}

#[tokio::test]
async fn forcing_finishes_after_a_crash_took_one_copy_of_three_into_its_generation() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNCS[..1]].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let (said, status) = (load.said(), site.settle().await?);
    let address = crate::site::node(&status, STORES[0]).and_then(|it| it["address"].as_str());
    let until = async |site: &Site, store: &str, is_awaited: fn(&Value) -> bool| {
        let is_so = async || {
            let status: Value = serde_json::from_str(&site.admin("status --json").await?)?;
            Ok(is_awaited(&status["groups"][1]["replicas"][store]))
        };
        crate::site::eventually("a replica reaches its phase", is_so).await
    };
    seal(&site).await?;
    site.kill(&STORES).await?;
    site.start(&STORES[..2])?;
    until(&site, STORES[0], |it| it["waits_for"] == json!([STORES[2]])).await?;
    let network = Config::load(&site.config(LOGS[0]))?.network("operator")?;
    network
        .call(address.context("no address")?, Force(GroupId(0), Generation::of(0).next()))
        .await?;
    until(&site, STORES[0], |it| it["phase"].as_str().is_some_and(|it| it != "waiting")).await?;
    site.kill(&STORES[..2]).await?;
    site.start(&STORES)?;
    for store in &STORES[1..] {
        until(&site, store, |it| it["phase"] == "waiting" && it["waits_for"] == json!([])).await?;
    }

    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.step().await
}

#[tokio::test]
async fn those_who_need_no_partition_that_forcing_left_out_can_sync() -> Result<()> {
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNCS[..1]].concat()).await?;
    let status = site.settle().await?;
    let map = ClusterMap { partitions: vec![Default::default(); 4], ..Default::default() };
    let stays = |owner: &str| {
        let replicas = &status["groups"][1 + usize::from(map.partition_of(owner).0)]["replicas"];
        stores[2..].iter().any(|store| replicas[store].is_null())
    };
    let mut syncers = BTreeMap::new();
    for name in (0..).map(|number| format!("user{number}")) {
        let user = format!("@{name}:{SERVER}");
        if let Entry::Vacant(free) = syncers.entry(map.partition_of(&user)) {
            let device = site.homeserver.register(&name).await?;
            free.insert((stays(&user), device.syncer(Dialect::StateAfter, false)));
        } else if syncers.len() == map.partitions.len() {
            break;
        }
    }
    let (_, syncer) = syncers.values_mut().find(|it| it.0).context("no partition stays")?;
    syncer.sync().await?;
    site.kill(&stores).await?;
    site.start(&stores[..2])?;
    site.until("status", "waiting for store-3").await?;
    seal(&site).await?;
    assert_refused(site.admin(FORCE).await, "new epoch, but most copies of");
    assert_eq!(timeout(PATIENCE, syncer.sync()).await??[RESET], true);
    Ok(())
}

/// The paused store keeps the command from ending before the crash.
#[tokio::test]
async fn forcing_goes_on_when_a_log_node_crashes_after_the_seal() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..], &["store-1", "sync-1"]].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.kill(&LOGS).await?;
    site.start(&LOGS[..2])?;
    site.until("status", "waiting for log-3").await?;
    let mut command = halyard();
    command.current_dir(site.path("")).args(["admin", "--dir", "."]).args(FORCE.split(' '));
    let forcing = tokio::spawn(async move { output(&mut command, "").await });
    let config = Config::load(&site.config("log-1"))?;
    let (network, log) = (config.network("operator")?, &config.log_addresses()[0]);
    let sealed = async {
        while !network.call(log, Peek).await?.is_sealed {}
        anyhow::Ok(())
    };
    timeout(PATIENCE, sealed).await??;
    site.signal(&["store-1"], Signal::SIGSTOP)?;
    site.kill(&["log-2"]).await?;
    site.start(&["log-2"])?;
    site.signal(&["store-1"], Signal::SIGCONT)?;
    forcing.await??;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    Ok(())
}

/// Stores 3 and 4 share two partitions, and each is left behind in another.
#[tokio::test]
async fn two_stores_that_both_missed_a_forced_recovery_give_way_in_turn() -> Result<()> {
    let stores = [&STORES[..], &["store-4"]].concat();
    let mut site = Site::of(&[&LOGS[..1], &stores, &SYNCS[..1]].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.kill(&stores).await?;
    site.start(&stores[..2])?;
    site.until("status", "waiting for store-3").await?;
    seal(&site).await?;
    assert_refused(site.admin(FORCE).await, "new epoch, but most copies of");

    site.start(&stores[2..])?;
    until_rebuilt(&mut site).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.step().await
}

/// Under a service manager. A node sets its database aside, unless its replica is first moved away.
async fn until_rebuilt(site: &mut Site) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while let Err(status) = site.admin("status --wait 1").await {
        ensure!(Instant::now() < deadline, status);
        site.revive()?;
    }
    Ok(())
}

const MACHINES: [&str; 3] = ["node-1", "node-2", "node-3"];

/// Its copy of the log stays on its disk, and is never opened.
#[tokio::test]
async fn a_node_that_once_had_the_log_role_gives_way_too() -> Result<()> {
    let mut site = Site::of(&MACHINES).await?;
    Load::new(&site.homeserver).await?;
    site.kill(&MACHINES).await?;
    site.start(&MACHINES[..2])?;
    site.until(FORCE, "new epoch").await?;
    let file = fs::read_to_string(site.config("node-3"))?;
    site.replan(&["log-1"], &[]).await?;
    fs::write(site.config("node-3"), file.replace("roles = [\"log\", ", "roles = ["))?;
    site.start(&["log-1", "node-3"])?;
    assert_eq!(site.ended("node-3").await?.code(), Some(DISK_FAILED));
    site.start(&["node-3"])?;
    until_rebuilt(&mut site).await?;
    assert!(site.data("node-3").join("set-aside-1").exists());
    Ok(())
}

/// Its copy of the log knows only machines that are gone.
#[tokio::test]
async fn so_does_a_machine_from_before_a_restore_on_others() -> Result<()> {
    let (mut site, others) = (Site::of(&MACHINES).await?, ["node-4", "node-5", "node-6"]);
    Load::new(&site.homeserver).await?;
    site.admin("backup backup").await?;
    site.kill(&MACHINES).await?;
    site.replan(&others, &MACHINES).await?;
    site.admin("restore backup --take-over").await?;
    site.start(&others)?;
    site.settle().await?;
    site.replan(&["node-3"], &[]).await?;
    site.admin("new-address move").await?;
    site.start(&["node-3"])?;
    assert_eq!(site.ended("node-3").await?.code(), Some(DISK_FAILED));
    site.start(&["node-3"])?;
    until_rebuilt(&mut site).await?;
    assert!(site.data("node-3").join("set-aside-1").exists());
    Ok(())
}

/// As when the log is sealed just after a grant, which only one of them has heard of.
#[tokio::test]
async fn forcing_joins_two_copies_that_run_in_different_generations() -> Result<()> {
    let mut site = Site::of(&[&LOGS[..1], &STORES, &SYNCS[..1]].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let (said, status) = (load.said(), site.settle().await?);
    let address = crate::site::node(&status, STORES[0]).and_then(|it| it["address"].as_str());
    seal(&site).await?;
    site.kill(&[STORES[0], STORES[2]]).await?;
    site.start(&STORES[..1])?;
    site.until("status", "waiting for store-3: partition-0").await?;
    let network = Config::load(&site.config(LOGS[0]))?.network("operator")?;
    let force = Force(GroupId(0), Generation::of(0).next());
    network.call(address.context("no address")?, force).await?;
    site.until("status", "without a leader: partition-0").await?;

    site.admin(FORCE).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.step().await
}
