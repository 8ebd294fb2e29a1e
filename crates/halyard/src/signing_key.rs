//! Sees to it that other servers can check what we sign: all nodes sign with one key, and the
//! cluster remembers that key after it has been replaced.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Error, Result, anyhow};
use futures::future::join_all;
use halyard_cluster::{Cluster, Feed};
use halyard_identity::Identity;
use halyard_model::{Node, Role, now_ms};
use halyard_peers::{Peers, adopt_keys, retire};
use halyard_protocol::outgoing::ServerKey;
use halyard_wire::{Message, Network};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::config::Address;

const STORES_ASKED_FIRST: usize = 3;
/// The first stores by name, which are compared with every node that signs.
const ANCHORS: usize = 9;
/// Of further stores, and of sync nodes.
const OTHERS_ASKED: usize = 9;
const ROUNDS: usize = 30;
/// A node or a partition that is down delays a start by no more than this.
const PATIENCE: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct WhichKey;

impl Message for WhichKey {
    const NAME: &'static str = "halyard.WhichKey";
    const IS_QUESTION: bool = true;
    type Reply = Signer;
}

#[derive(Serialize, Deserialize)]
struct Signer {
    key: String,
    /// It has passed this check.
    has_started: bool,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Start,
    Refuse,
    /// For the few with another key to refuse.
    Wait,
}

/// A node answers before it asks, so of any two, one at least sees the other, and that one does not
/// start while they differ. Among nodes that start together, the key of the most prevails.
fn judge<'a>(ours: &str, signers: impl Iterator<Item = &'a Signer>) -> Verdict {
    let (same, other): (Vec<_>, Vec<_>) = signers.partition(|signer| signer.key == ours);
    if other.is_empty() {
        Verdict::Start
    } else if other.len() > same.len() || other.iter().any(|signer| signer.has_started) {
        Verdict::Refuse
    } else {
        Verdict::Wait
    }
}

/// Every pair that holds an anchor is compared, which links all nodes with few connections. One that the
/// map has as down may be starting just now.
fn whom_to_ask<'a>(own: &str, nodes: &'a BTreeMap<String, Node>) -> Vec<(&'a String, &'a Node)> {
    let is_store = |(_, it): &(&String, &Node)| it.roles.contains(&Role::Store);
    let signers = nodes.iter().filter(|it| is_store(it) || it.1.roles.contains(&Role::Sync));
    let (mut asked, syncs): (Vec<_>, Vec<_>) = signers.partition(is_store);
    let stores = asked.split_off(ANCHORS.min(asked.len()));
    let most = if asked.iter().any(|(name, _)| *name == own) { usize::MAX } else { OTHERS_ASKED };
    for mut rest in [stores, syncs] {
        rest.sort_by_key(|(name, node)| (*name == own, !node.live));
        asked.extend(rest.into_iter().take(most));
    }
    asked.retain(|(name, _)| *name != own);
    asked
}

async fn ask<'a>(network: &Network, nodes: Vec<(&'a String, String)>) -> Vec<(&'a String, Signer)> {
    let answers = nodes.into_iter().map(async |(name, address)| {
        Some((name, timeout(PATIENCE, network.call(&address, WhichKey)).await.ok()?.ok()?))
    });
    Vec::from_iter(join_all(Vec::from_iter(answers)).await.into_iter().flatten())
}

fn refusal(ours: &str, answers: &[(&String, Signer)]) -> Error {
    anyhow!(
        "this node's signing_key_file is not the signing key of {}, and other servers would drop \
         what one of them signs. Give them all the same file. To change the key, first stop every \
         store and sync node",
        answers.iter().filter(|(_, it)| it.key != ours).map(|(name, _)| name).format(", ")
    )
}

/// For a new store, before it joins. Once in the map it would be given replicas, and be missed.
pub async fn require_that_of(
    stores: &BTreeMap<String, Address>,
    network: &Network,
    identity: &Identity,
) -> Result<()> {
    let ours = identity.key_id().to_string();
    let stores = stores.iter().take(STORES_ASKED_FIRST).map(|(name, at)| (name, at.to_string()));
    let answers = ask(network, Vec::from_iter(stores)).await;
    match answers.iter().any(|(_, signer)| signer.has_started && signer.key != ours) {
        true => Err(refusal(&ours, &answers)),
        false => Ok(()),
    }
}

/// Fails if this node would sign with another key than the rest.
pub async fn require_shared(cluster: &Cluster, identity: &Identity) -> Result<()> {
    let (network, ours) = (cluster.network(), identity.key_id().to_string());
    let has_started = Arc::new(AtomicBool::new(false));
    let (key, flag) = (ours.clone(), has_started.clone());
    network.on::<WhichKey>(move |WhichKey| {
        std::future::ready(Signer { key: key.clone(), has_started: flag.load(SeqCst) })
    });
    let mut round = 0;
    loop {
        let map = cluster.map();
        let asked = whom_to_ask(cluster.name(), &map.nodes);
        let asked = Vec::from_iter(asked.into_iter().map(|(name, it)| (name, it.address.clone())));
        let answers = ask(network, asked).await;
        round += 1;
        match judge(&ours, answers.iter().map(|(_, signer)| signer)) {
            Verdict::Start => {
                has_started.store(true, SeqCst);
                return Ok(());
            }
            Verdict::Wait if round < ROUNDS => sleep(RETRY_PAUSE).await,
            Verdict::Wait | Verdict::Refuse => return Err(refusal(&ours, &answers)),
        }
    }
}

/// Archives our key now, and again in each new epoch, whose archive may be an old one. If that takes
/// long, it goes on after this returns.
pub async fn keep_archived(cluster: &Cluster, feed: &Feed, peers: &Peers, key_file: &Path) {
    let (archive, file) = (cluster.clone(), key_file.with_added_extension("used"));
    let (mut tail, peers) = (feed.tail().subscribe(), peers.clone());
    let (is_waited_for, archived) = oneshot::channel::<()>();
    cluster.network().spawn(async move {
        let mut is_waited_for = Some(is_waited_for);
        loop {
            let epoch = tail.borrow().frontier.epoch;
            while archive_all(&archive, &peers, &file).await.is_err() {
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

/// A restored archive lacks the keys that were used since, so `file` has their public halves too, by server name.
async fn archive_all(cluster: &Cluster, peers: &Peers, file: &Path) -> Result<()> {
    let mut keys = peers.archive_own_key().await?;
    let read = fs::read(file).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    let mut used: BTreeMap<String, Vec<ServerKey>> = read.unwrap_or_default();
    let noted = used.entry(peers.identity().server_name.to_string()).or_default();
    let forgotten = noted.iter().filter(|it| keys.iter().all(|key| key.id != it.id));
    let forgotten = retire(forgotten.cloned().collect(), now_ms());
    if !forgotten.is_empty() {
        match adopt_keys(cluster, &peers.identity().server_name, &forgotten).await {
            Err(error) if error.is_refusal() => {
                tracing::warn!(%error, "cannot adopt {}", file.display())
            }
            adopted => adopted?,
        }
    }
    keys.extend(forgotten);
    if *noted != keys {
        *noted = keys;
        let new = file.with_added_extension(std::process::id().to_string());
        let written = fs::write(&new, serde_json::to_vec(&used)?);
        if let Err(error) = written.and_then(|()| fs::rename(&new, file)) {
            tracing::info!(%error, "cannot note the used signing keys in {}", file.display());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter for each other node's key, a capital if it has started. Ours is `a`.
    fn verdict(others: &str) -> Verdict {
        let signer = |key: char| Signer {
            key: key.to_lowercase().collect(),
            has_started: key.is_uppercase(),
        };
        judge("a", Vec::from_iter(others.chars().map(signer)).iter())
    }

    #[test]
    fn no_majority_starts_beside_a_node_with_another_key() {
        assert_eq!(["", "aA"].map(verdict), [Verdict::Start, Verdict::Start]);
        assert_eq!(["aaB", "abb"].map(verdict), [Verdict::Refuse, Verdict::Refuse]);
        assert_eq!(["ab", "AAb"].map(verdict), [Verdict::Wait, Verdict::Wait]);
    }

    #[test]
    fn a_store_and_any_other_signer_ask_each_other_although_the_map_has_them_down() {
        let down = |role| Node { live: false, ..Node::new("", [role]) };
        let mut nodes =
            BTreeMap::from_iter((10..30).map(|nth| (format!("sync-{nth}"), down(Role::Sync))));
        nodes.insert("log".into(), down(Role::Log));
        nodes.insert("the-store".into(), down(Role::Store));
        nodes.insert("a-store".into(), down(Role::Store));
        assert_eq!(whom_to_ask("a-store", &nodes).len(), 21);
        let asked = whom_to_ask("sync-10", &nodes);
        assert_eq!((asked[1].0.as_str(), asked.len()), ("the-store", 2 + OTHERS_ASKED));
    }

    #[test]
    fn among_hundreds_only_the_anchors_ask_everyone_and_everyone_asks_them() {
        let node = |role: Role, nth| (format!("{role}-{nth:03}"), Node::new("", [role]));
        let stores = (0..150).map(|nth| node(Role::Store, nth));
        let nodes = BTreeMap::from_iter(stores.chain((0..500).map(|nth| node(Role::Sync, nth))));
        let anchors = Vec::from_iter(nodes.keys().take(ANCHORS));
        for name in nodes.keys() {
            let asked = Vec::from_iter(whom_to_ask(name, &nodes).into_iter().map(|it| it.0));
            let count = if anchors.contains(&name) { 649 } else { ANCHORS + 2 * OTHERS_ASKED };
            assert_eq!(asked.len(), count);
            assert!(anchors.iter().all(|anchor| asked.contains(anchor) != (*anchor == name)));
        }
    }
}
