//! Keeps the nodes of a copy away from the original, which would take them for its own.

use std::{collections::BTreeSet, pin::pin, time::Duration};

use anyhow::{Result, bail};
use futures::{StreamExt, future::select_ok, stream::FuturesUnordered};
use halyard_archive::standing::{Warden, ask_for_shunned};
use halyard_cluster::{Cluster, outlet::Acting};
use halyard_log::recovery::Peek;
use halyard_model::Role;
use halyard_wire::{Kin, Network};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{config::Config, new_address::Note, upgrades::runs_too_old};

const ASK_EVERY: Duration = Duration::from_millis(200);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
const FOLLOW_EVERY: Duration = Duration::from_secs(2);

/// For a log node whose replica has just been opened.
pub async fn recall(
    config: &Config,
    network: &Network,
    warden: &Warden,
    note: &mut Note,
) -> Result<()> {
    let map = network.call(network.address(), Peek).await?.frontier.map.clone();
    if note.needs_map() {
        note.admit_by_map(config, &map, false).await?;
    }
    let planned = config.bootstrap().nodes;
    let plan = Vec::from_iter(planned.values().map(|it| it.address.clone()));
    let original = if warden.is_copy { warden.original(&map, &plan) } else { BTreeSet::new() };
    if map.nodes.values().chain(planned.values()).any(|it| !it.roles.contains(&Role::Log))
        && let Some(address) = find_log(config, original.clone()).await?
    {
        bail!(
            "this data folder is a copy, and its original still runs at {address}. Stop that \
             cluster, keep the copy on another network, or rehearse from a restore"
        );
    }
    warden.recall(&map, original, &plan).await;
    Ok(())
}

/// Only a copy's log nodes know the original's addresses for another cluster's. Any other node would
/// call them as soon as it had the map, so it asks while it joins.
pub async fn join(
    config: &Config,
    network: &Network,
    note: &mut Note,
    joining: impl Future<Output = Cluster>,
) -> Result<Cluster> {
    if config.node.has(Role::Log) {
        return Ok(joining.await);
    }
    let (asking, logs) = (config.network("a starting node")?, config.log_addresses());
    // Such a folder must hear the map of whichever log its plan names, to be refused if that is the server's.
    asking.terms().set_kin(network.terms().kin().filter(|_| !note.is_unchecked_rehearsal()));
    let (ask, mut joining) = (|| ask_for_shunned(&asking, &logs, network), pin!(joining));
    while config.node.keeps_data() && (note.needs_map() || note.is_unchecked_rehearsal()) {
        match select_ok(logs.iter().map(|log| Box::pin(asking.call(log, Peek)))).await {
            Ok((log, _)) => {
                note.admit_by_map(config, &log.frontier.map, ask().await > Some(0)).await?;
                break;
            }
            Err(_) => sleep(ASK_EVERY).await,
        }
    }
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

/// For a node that has joined. Its folder keeps the kin that it learns, which ceases to be a rehearsal's
/// once the cluster acts as the server.
pub fn follow_standing(config: &Config, cluster: &Cluster, mut note: Note) {
    let (config, cluster, network) = (config.clone(), cluster.clone(), cluster.network());
    if config.node.keeps_data() {
        note.settle(&config, network.terms().kin());
    }
    if network.terms().kin().is_some_and(|kin| !kin.is_rehearsal) && !note.awaits_the_server() {
        return;
    }
    network.spawn(async move {
        let terms = cluster.network().terms();
        loop {
            let acting = cluster.acting_through_relays().await;
            let is_server = acting.is_ok_and(|acting| acting == Acting::AsServer);
            if is_server {
                terms.set_kin(Some(Kin { is_rehearsal: false, ..terms.kin().unwrap_or_default() }));
            }
            let (config, kin) = (config.clone(), terms.kin());
            let noting = spawn_blocking(move || {
                match is_server {
                    _ if !config.node.keeps_data() => {}
                    true => note.settle_as_server(&config, kin),
                    false => note.settle(&config, kin),
                }
                note
            });
            match noting.await {
                Ok(noted) if !is_server => note = noted,
                _ => return,
            }
            sleep(FOLLOW_EVERY).await;
        }
    });
}

/// Over connections of its own, so that nothing of the other cluster's reaches this node.
async fn find_log(config: &Config, addresses: BTreeSet<String>) -> Result<Option<String>> {
    let network = config.network("a copy")?;
    let look = async |address: String| {
        let answers = network.call(&address, Peek).await.is_ok();
        (answers || runs_too_old(&network, &address).await).then_some(address)
    };
    let looks = FuturesUnordered::from_iter(addresses.into_iter().map(look));
    let found = looks.filter_map(std::future::ready).next().await;
    network.close();
    Ok(found)
}
