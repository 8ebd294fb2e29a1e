//! Keeps the nodes of a copy away from the original, which would take them for its own.
//!
//! A snapshot passes for a disk that has moved. What gives it away is that the node which it was taken
//! from still runs, so a log node at a new address looks at the old ones first.

use std::{collections::BTreeSet, pin::pin, sync::LazyLock, time::Duration};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use halyard_archive::standing::{Warden, ask_for_shunned, last_log_addresses};
use halyard_cluster::Cluster;
use halyard_log::{Origin, recovery::Peek};
use halyard_model::{ClusterMap, Role};
use halyard_wire::{Message, Network};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{admin::Inspect, config::Config};

const ASK_EVERY: Duration = Duration::from_millis(200);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// An old address may still lead to this very process.
static PROCESS: LazyLock<u64> = LazyLock::new(rand::random);

#[derive(Serialize, Deserialize)]
struct WhichProcess;

impl Message for WhichProcess {
    const NAME: &'static str = "node.WhichProcess";
    type Reply = u64;
}

/// To be called before the node listens, and before anything asks whether its folder is a copy.
pub async fn notice_snapshot(config: &Config, network: &Network) -> Result<()> {
    network.on(|WhichProcess| std::future::ready(*PROCESS));
    let (mut old, new) = (last_log_addresses(&config.node.data_dir)?, config.log_addresses());
    old.retain(|address| !new.contains(address));
    mark_if_twin(config, old).await.map(drop)
}

/// For a log node whose replica has just been opened.
pub async fn recall(config: &Config, network: &Network, warden: &Warden) -> Result<()> {
    let map = network.call(network.address(), Peek).await?.frontier.map.clone();
    let planned = config.bootstrap().nodes;
    let plan = Vec::from_iter(planned.values().map(|it| it.address.clone()));
    let left = warden.original(&map, &plan);
    let old = map.nodes.get(&config.node.name).map(|it| it.address.clone());
    let twin = mark_if_twin(config, old.filter(|old| old != network.address())).await?;
    if let Some(address) = twin.filter(|_| left.is_empty() || !warden.is_copy) {
        bail!(
            "this data folder is a copy, and its original still runs at {address}. To move the node, \
             stop that one. To rehearse, start again from a plan that has only new addresses"
        );
    }
    let is_moving = !left.is_empty() && is_moving_in_turn(config, &map, warden).await?;
    let original = if warden.is_copy && !is_moving { left } else { BTreeSet::new() };
    if map.nodes.values().chain(planned.values()).any(|it| !it.roles.contains(&Role::Log)) {
        let has_log = async |network: &Network, at: &str| network.call(at, Peek).await.is_ok();
        if let Some(address) = find(config, original.clone(), has_log).await? {
            bail!(
                "this data folder is a copy, and its original still runs at {address}. Stop that \
                 cluster, keep the copy on another network, or rehearse from a restore"
            );
        }
    }
    warden.recall(&map, original, &plan).await;
    Ok(())
}

/// Only a copy's log nodes know the original's addresses for another cluster's. Any other node would
/// call them as soon as it had the map, so it asks while it joins.
pub async fn join(
    config: &Config,
    network: &Network,
    joining: impl Future<Output = Cluster>,
) -> Result<Cluster> {
    if config.node.has(Role::Log) {
        return Ok(joining.await);
    }
    let (asking, logs) = (config.network("a starting node")?, config.log_addresses());
    let (ask, mut joining) = (|| ask_for_shunned(&asking, &logs, network), pin!(joining));
    let (mut shunned, cluster) = loop {
        if let known @ Some(_) = ask().await {
            break (known, joining.await);
        }
        tokio::select! {
            () = sleep(ASK_EVERY) => {}
            cluster = &mut joining => break (ask().await, cluster),
        }
    };
    asking.close();
    let own = network.clone();
    // The addresses are free again once the copy has taken over.
    network.spawn(async move {
        while shunned > Some(0) {
            sleep(ASK_AGAIN_AFTER).await;
            shunned = ask_for_shunned(&own, &logs, &own).await.or(shunned);
        }
    });
    Ok(cluster)
}

/// A plan may give every node a new address, though they move one at a time. The log then runs without
/// this node, and any node at a new address is part of it. The first to move looks just like the first
/// of a rehearsal, so that fails.
async fn is_moving_in_turn(config: &Config, map: &ClusterMap, warden: &Warden) -> Result<bool> {
    if Origin::of(&config.node.data_dir).is_marked_as_copy() {
        return Ok(false);
    }
    let network = &config.network("a copy")?;
    let has_stayed = async |name| match map.nodes.get(name) {
        Some(node) => network.call(&node.address, Peek).await.is_ok(),
        None => false,
    };
    let has_moved = async |address: String| {
        let is_started = network.call(&address, Inspect).await.ok()?.is_started;
        Some(is_started && ask_for_shunned(network, &[address], network).await == Some(0))
    };
    let others = config.cluster.log.iter().filter(|(name, _)| **name != config.node.name);
    let stayed = join_all(map.log.replicas.iter().map(has_stayed)).await;
    let moved = join_all(others.map(|(_, address)| has_moved(address.to_string()))).await;
    network.close();
    let running = stayed.iter().chain(moved.iter().flatten()).filter(|runs| **runs).count();
    let may_be =
        stayed.contains(&true) && !moved.contains(&Some(false)) && 2 * running > stayed.len();
    ensure!(
        !may_be || warden.is_in_place || moved.contains(&Some(true)),
        "this data folder's cluster still runs, and this plan has none of its addresses. To move the \
         node, start it from a plan in which the others are where they run now. To rehearse, run \
         `halyard admin rolled-back` on this folder first"
    );
    Ok(may_be)
}

/// Gives the address at which another process runs under this node's name.
async fn mark_if_twin(
    config: &Config,
    addresses: impl IntoIterator<Item = String>,
) -> Result<Option<String>> {
    let is_twin = async |network: &Network, address: &str| {
        network.call(address, Inspect).await.is_ok_and(|it| it.name == config.node.name)
            && network.call(address, WhichProcess).await != Ok(*PROCESS)
    };
    let twin = find(config, addresses, is_twin).await?;
    if twin.is_some() {
        Origin::of(&config.node.data_dir).mark_as_copy()?;
    }
    Ok(twin)
}

/// Over connections of its own, so that nothing of the other cluster's reaches this node.
async fn find(
    config: &Config,
    addresses: impl IntoIterator<Item = String>,
    test: impl AsyncFn(&Network, &str) -> bool,
) -> Result<Option<String>> {
    let network = config.network("a copy")?;
    let look = async |address: String| test(&network, &address).await.then_some(address);
    let looks = FuturesUnordered::from_iter(addresses.into_iter().map(look));
    let found = looks.filter_map(std::future::ready).next().await;
    network.close();
    Ok(found)
}
