//! Sees to it that other servers can check what we sign: all nodes sign with one key, and the
//! cluster remembers that key after it has been replaced.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use halyard_cluster::{Cluster, Feed};
use halyard_identity::Identity;
use halyard_model::Role;
use halyard_peers::Peers;
use halyard_wire::Message;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

const NODES_ASKED: usize = 9;
/// A node or a partition that is down delays a start by no more than this.
const PATIENCE: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct WhichKey;

impl Message for WhichKey {
    const NAME: &'static str = "halyard.WhichKey";
    const IS_QUESTION: bool = true;
    type Reply = String;
}

/// Fails if most of the running nodes that sign have another key. A node answers before it asks, so
/// of two that start together, one at least sees the other.
pub async fn require_shared(cluster: &Cluster, identity: &Identity) -> Result<()> {
    let (network, map, ours) = (cluster.network(), cluster.map(), identity.key_id().to_string());
    let answer = ours.clone();
    network.on::<WhichKey>(move |WhichKey| std::future::ready(answer.clone()));
    let signers = map.nodes.iter().filter(|(name, node)| {
        let signs = node.roles.contains(&Role::Store) || node.roles.contains(&Role::Sync);
        signs && node.live && *name != cluster.name()
    });
    let answers = signers.take(NODES_ASKED).map(async |(name, node)| {
        let key = timeout(PATIENCE, network.call(&node.address, WhichKey)).await.ok()?.ok()?;
        Some((name, key))
    });
    let (same, other): (Vec<_>, Vec<_>) =
        join_all(answers).await.into_iter().flatten().partition(|(_, key)| *key == ours);
    ensure!(
        other.len() <= same.len(),
        "this node's signing_key_file is not the signing key of {}, so other servers would drop \
         what it signs. Copy theirs here. To change the key, first stop every store and sync node",
        other.iter().map(|(name, _)| name).format(", ")
    );
    Ok(())
}

/// Archives our key now, and again in each new epoch, whose archive may be an old one. If that takes
/// long, it goes on after this returns.
pub async fn keep_archived(cluster: &Cluster, feed: &Feed, peers: &Peers) {
    let (mut tail, peers) = (feed.tail().subscribe(), peers.clone());
    let (is_waited_for, archived) = oneshot::channel::<()>();
    cluster.network().spawn(async move {
        let mut is_waited_for = Some(is_waited_for);
        loop {
            let epoch = tail.borrow().frontier.epoch;
            while peers.archive_own_key().await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            is_waited_for.take();
            if tail.wait_for(|tail| tail.frontier.epoch != epoch).await.is_err() {
                return;
            }
        }
    });
    let _ = timeout(PATIENCE, archived).await;
}
