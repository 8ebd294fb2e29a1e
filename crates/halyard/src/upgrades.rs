//! A node's part in an upgrade: it learns the cluster's format, marks its disk with that, and stops
//! if its release does not know it.
//!
//! It learns from its disk, from the map, and from each peer's [greeting](halyard_wire::Terms).

use std::{io, time::Duration};

use anyhow::{Error, Result, anyhow, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use halyard_cluster::Cluster;
use halyard_model::Format;
use halyard_replica::Disk;
use halyard_wire::{Age, Network, age_of, missing_step};
use itertools::Itertools;
use metrics::gauge;
use tokio::time::timeout;

use crate::{config::Config, node::disk_config};

const GREETING_WAIT: Duration = Duration::from_secs(5);

async fn age_at(network: &Network, address: &str) -> Age {
    let greeted = timeout(GREETING_WAIT, age_of(address, network.terms())).await;
    greeted.ok().and_then(Result::ok).unwrap_or(Age::Unknown)
}

/// Such a node answers no call, and must not be taken for one that has stopped.
pub async fn runs_too_old(network: &Network, address: &str) -> bool {
    age_at(network, address).await == Age::TooOld
}

/// Opening a disk of an older format than this build writes would leave it of no use to the release
/// that the other nodes run. So call this first.
pub async fn keep_old_data_from_a_running_cluster(config: &Config) -> Result<()> {
    if !config.node.keeps_data() {
        return Ok(());
    }
    // Opening it reports any error.
    let format = Disk::format_while_closed(&disk_config(config)?).ok();
    let Some(format) = format.filter(|format| *format < Format::OLDEST_WRITTEN) else {
        return Ok(());
    };
    let network = &config.network(config.node.address.to_string())?;
    let nodes = config.cluster.log.iter().chain(&config.cluster.first_stores).unique_by(|it| it.0);
    let others = nodes.filter(|(name, _)| **name != config.node.name);
    let mut ages = FuturesUnordered::from_iter(
        others.map(async |(name, address)| (name, age_at(network, &address.to_string()).await)),
    );
    let mut too_old = Vec::new();
    while let Some((name, age)) = ages.next().await {
        match age {
            // This node was down during the finalize, or is not the first of a stopped cluster.
            Age::Recent => return Ok(()),
            Age::TooOld => too_old.push(name),
            Age::Unknown => {}
        }
    }
    if !too_old.is_empty() {
        bail!(
            "the cluster still has format {format}, and an earlier release runs on {}; {}. This \
             node's data is unchanged",
            too_old.into_iter().sorted().join(", "),
            missing_step()
        );
    }
    Ok(())
}

/// Call it before the node talks to any other.
pub fn mark_disk(network: &Network, disk: Option<Disk>) -> Result<()> {
    gauge!("halyard_build_format").set(Format::NEWEST.0);
    let marked = disk.as_ref().map(Disk::format).transpose()?;
    network.terms().on_format(move |format| {
        if let Some(disk) = disk.as_ref().filter(|_| format <= Format::NEWEST) {
            disk.raise_format(format).map_err(io::Error::other)?;
        }
        gauge!("halyard_cluster_format").set(format.0);
        Ok(())
    });
    // Merely opening a disk gives it the oldest format, which says nothing of the cluster.
    if let Some(format) = marked.filter(|format| *format > Format::OLDEST_WRITTEN) {
        network.terms().learn_format(format)?;
    }
    Ok(())
}

pub fn follow_map(cluster: &Cluster) -> Result<()> {
    let (network, mut maps) = (cluster.network().clone(), cluster.watch_map());
    let learn = move |format| network.terms().learn_format(format);
    learn(maps.borrow_and_update().format())?;
    cluster.network().spawn(async move {
        while maps.changed().await.is_ok() {
            let format = maps.borrow_and_update().format();
            if let Err(error) = learn(format) {
                tracing::error!(%error, "cannot mark the disk with format {format}");
            }
        }
    });
    Ok(())
}

pub async fn until_left_behind(network: &Network) -> Error {
    let format = network.terms().format_after(Format::NEWEST).await;
    anyhow!(
        "the cluster was finalized at format {format}, and this build knows none after {}; run the \
         newer release",
        Format::NEWEST
    )
}
