//! Plans that change: other addresses, more machines, and a log node to spare.

use std::{fs, sync::Arc};

use anyhow::Result;
use halyard::config::Config;
use halyard_cluster::Cluster;
use halyard_model::{ClusterMap, Node};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    load::Load,
    lost_history::{copy_disks, exchange_disks},
    site::{LOGS, PATIENCE, STORES, SYNCS, Site, assert_refused, halyard, output},
};

#[tokio::test]
async fn a_cluster_whose_nodes_all_get_new_addresses_goes_on_with_its_tokens() -> Result<()> {
    let all = [&LOGS[..], &STORES, &SYNCS, &["relay-1"]].concat();
    let mut site = Site::of(&all).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&all).await?;
    site.replan(&all, &[]).await?;
    site.admin("new-address move").await?;
    site.start(&all)?;
    site.settle().await?;
    load.step().await
}

/// Gives new addresses to `moved`, and leaves the files of `uninformed` as they were.
async fn readdress(site: &mut Site, moved: &[&str], uninformed: &[&str]) -> Result<()> {
    let old = uninformed.iter().map(|node| fs::read(site.config(node)));
    let old = old.collect::<Result<Vec<_>, _>>()?;
    site.replan(moved, &[]).await?;
    site.admin("new-address move").await?;
    Ok(uninformed.iter().zip(old).try_for_each(|(node, old)| fs::write(site.config(node), old))?)
}

#[tokio::test]
async fn a_cluster_whose_files_are_copied_to_new_addresses_is_the_server_once_told() -> Result<()> {
    let all = ["node-1", "node-2", "node-3"];
    let mut site = Site::of(&all).await?;
    site.homeserver.register("ann").await?;
    copy_disks(&mut site, &all).await?;
    site.kill(&all).await?;
    exchange_disks(&site, &all)?;
    readdress(&mut site, &all, &[]).await?;
    site.start(&all)?;
    site.until("status", "Everything is in order").await?;
    site.homeserver.login("ann").await.map(drop)
}

const WITH_THREE_LOGS: [&str; 5] = ["log-1", "log-2", "log-3", "store-1", "sync-1"];

#[tokio::test]
async fn log_nodes_find_one_that_moved_though_their_files_have_its_old_address() -> Result<()> {
    let mut site = Site::of(&WITH_THREE_LOGS).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&LOGS).await?;
    readdress(&mut site, &LOGS[..1], &LOGS[1..]).await?;
    site.start(&LOGS)?;
    site.settle().await?;

    // Now it has no map either.
    site.kill(&["log-3"]).await?;
    fs::remove_dir_all(site.data("log-3"))?;
    site.start(&["log-3"])?;
    site.settle().await?;
    load.step().await
}

#[tokio::test]
async fn a_log_leader_that_keeps_running_finds_the_two_others_at_their_new_addresses() -> Result<()>
{
    let mut site = Site::of(&WITH_THREE_LOGS).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&LOGS[1..]).await?;
    readdress(&mut site, &LOGS[1..], &[]).await?;
    site.start(&LOGS[1..])?;
    site.settle().await?;
    load.step().await
}

#[tokio::test]
async fn the_status_of_a_cluster_that_has_not_begun_only_asks_for_the_other_nodes() -> Result<()> {
    let mut site = Site::planned(&["node-1", "node-2", "node-3"]).await?;
    site.start(&["node-1"])?;
    site.until("status", "Start the others").await?;
    let status = site.admin("status").await?;
    assert!(
        !["finalize", "restore", "has format"].iter().any(|it| status.contains(it)),
        "{status}"
    );
    Ok(())
}

#[tokio::test]
async fn a_first_plan_with_four_log_nodes_has_a_spare() -> Result<()> {
    let site = Site::of(&[&LOGS[..], &["log-4", "store-1", "sync-1"]].concat()).await?;
    let status = site.settle().await?;
    let members = status["groups"][0]["replicas"].as_object().into_iter().flat_map(|it| it.keys());
    assert_eq!(json!(Vec::from_iter(members)), json!(LOGS));
    Ok(())
}

#[tokio::test]
async fn one_machine_that_grows_to_three_is_in_order_only_with_three_copies() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    site.stop("node-1").await?;
    site.replan(&STORES[1..], &[]).await?;
    // As on the first machine, which has only its own file.
    let config = site.config("node-1");
    let status = async |seconds: &str| {
        let arguments = ["status", "--json", "--wait", seconds];
        output(halyard().args(["admin", "--config"]).arg(&config).args(arguments), "").await
    };
    site.start(&["node-1"])?;
    site.until("status", "Not in order:\n- store-2 has not joined").await?;
    site.until("accounts registration-token", "").await?;
    assert_refused(status("2").await, "short of replicas");

    site.start(&STORES[1..])?;
    let grown: Value = serde_json::from_str(&status("180").await?)?;
    for group in grown["groups"].as_array().unwrap().iter().skip(1) {
        assert_eq!(group["replicas"].as_object().unwrap().len(), 3, "{group}");
    }
    Ok(())
}

#[tokio::test]
async fn a_disk_from_before_a_single_node_grew_waits_for_the_others() -> Result<()> {
    let all = ["node-1", "node-2", "node-3"];
    let mut site = Site::of(&all[..1]).await?;
    let mut load = Load::new(&site.homeserver).await?;
    copy_disks(&mut site, &all[..1]).await?;
    site.stop("node-1").await?;
    site.replan(&all[1..], &[]).await?;
    site.start(&all[..1])?;
    site.until("status", "waiting for node-2 and node-3: log").await?;
    // As on the first machine, which has only its own file.
    let mut status = halyard();
    status.args(["admin", "--config"]).arg(site.config("node-1")).args(["status", "--wait", "2"]);
    assert_refused(output(&mut status, "").await, "waiting for node-2 and node-3: log");

    site.start(&all[1..])?;
    for group in site.settle().await?["groups"].as_array().unwrap() {
        assert_eq!(group["replicas"].as_object().unwrap().len(), 3, "{group}");
    }
    load.step().await?;

    site.kill(&all).await?;
    exchange_disks(&site, &all[..1])?;
    site.start(&all[..1])?;
    site.until("status", "waiting for node-2 and node-3: log").await?;
    site.start(&all[1..])?;
    site.settle().await?;
    load.step().await
}

/// A single node whose groups are all moving to a second, which went away before it copied any.
async fn site_whose_growth_failed() -> Result<(Site, Load)> {
    let mut site = Site::of(&["node-1"]).await?;
    let load = Load::new(&site.homeserver).await?;
    site.replan(&["node-2"], &[]).await?;
    let config = Config::load(&site.config("node-2"))?;
    let Config { node, .. } = &config;
    let network = config.network(node.address.to_string())?;
    let entry = Node::new(node.address.to_string(), node.roles.clone());
    let cluster = Cluster::join(network.clone(), config.seeds(), node.name.clone(), entry).await;
    let is_moving = |map: &Arc<ClusterMap>| map.partitions.iter().all(|it| it.moving);
    timeout(PATIENCE, cluster.watch_map().wait_for(is_moving)).await??;
    network.close();
    site.kill(&["node-1"]).await?;
    site.start(&["node-1"])?;
    site.until("status", "waiting for node-2: log").await?;
    Ok((site, load))
}

#[tokio::test]
async fn a_single_node_whose_growth_failed_serves_with_its_former_plan() -> Result<()> {
    let (mut site, mut load) = site_whose_growth_failed().await?;
    site.kill(&["node-1"]).await?;
    site.replan(&[], &["node-2"]).await?;
    site.start(&["node-1"])?;
    load.step().await?;

    site.replan(&["node-2", "node-3"], &[]).await?;
    site.start(&["node-2", "node-3"])?;
    site.settle().await?;
    load.step().await
}

#[tokio::test]
async fn a_single_node_whose_growth_failed_serves_once_it_is_forced() -> Result<()> {
    let (mut site, mut load) = site_whose_growth_failed().await?;
    site.admin("force-recovery --accept-lost-writes").await?;
    site.replan(&[], &["node-2"]).await?;
    load.take_reset().await?;
    load.step().await?;

    site.kill(&["node-1"]).await?;
    site.start(&["node-1"])?;
    load.step().await
}

#[tokio::test]
async fn nodes_that_run_on_find_the_log_after_all_its_nodes_have_moved() -> Result<()> {
    let mut site = Site::of(&[&WITH_THREE_LOGS[..], &["relay-1"]].concat()).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&LOGS).await?;
    readdress(&mut site, &LOGS, &[]).await?;
    site.start(&LOGS)?;
    site.settle().await?;
    load.step().await
}
