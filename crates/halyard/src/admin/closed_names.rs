//! The operator's side of the names that a restore has closed.

use std::time::Duration;

use anyhow::{Context, Result};
use halyard_cluster::Cluster;
use halyard_model::{Frontier, PartitionId};
use halyard_protocol::accounts::{AreNamesClosed, ReopenNames};
use tokio::time::timeout;

use super::remote::{Remote, Survey};

/// For the status, which must not wait for a partition that is down.
const PATIENCE: Duration = Duration::from_secs(1);

pub async fn reopen(remote: &Remote) -> Result<()> {
    let (cluster, mut next) = (remote.visit().await?, 0);
    // The child of a split gets the next id, so none is missed.
    while next < cluster.frontier().await?.map.partition_count() {
        let reopened = cluster.write_partition(PartitionId(next), ReopenNames).await;
        reopened.context("every partition needs a leader")?;
        next += 1;
    }
    println!("New accounts can be created again.");
    Ok(())
}

pub async fn are_closed(cluster: &Cluster, log: &Frontier) -> Result<bool> {
    Ok(!log.replaced.is_empty() && cluster.read_all(log, AreNamesClosed).await?.contains(&true))
}

pub async fn pending(remote: &Remote, survey: &Survey) -> Option<String> {
    let words =
        "Nobody gets a new account after the restore until you run `halyard admin reopen-names`.";
    let read = async { are_closed(&remote.visit().await?, &survey.frontier).await };
    (!survey.frontier.replaced.is_empty() && timeout(PATIENCE, read).await.ok()?.ok()?)
        .then(|| words.into())
}
