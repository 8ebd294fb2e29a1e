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
/// Nodes are asked so many at a time, in one order.
const ANCHORS: usize = 9;
const ROUNDS: usize = 30;
/// A node or a partition that is down delays a start by about this.
const PATIENCE: Duration = Duration::from_millis(500);
/// On top of that. An anchor takes a handshake from every node, and must not pass for down meanwhile.
const PATIENCE_PER_NODE: Duration = Duration::from_millis(5);
/// Nobody waits for a new store, and one that joins with the wrong key must be removed by hand.
const PATIENCE_BEFORE_JOINING: Duration = Duration::from_secs(3);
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

/// Every node that signs, with the stores first. One that the map has as down may be starting just now.
fn signers(nodes: &BTreeMap<String, Node>) -> Vec<(&String, &Node)> {
    let is_store = |node: &Node| node.roles.contains(&Role::Store);
    let signers = nodes.iter().filter(|(_, it)| is_store(it) || it.roles.contains(&Role::Sync));
    signers.sorted_by_key(|(_, node)| !is_store(node)).collect()
}

#[derive(Debug, PartialEq)]
enum Step {
    Start,
    AskAgain,
    AskNext,
    AskAll,
}

/// A node starts only once it has seen its key on one that has started, or has compared it with everyone's.
/// So all that have started share one key. Only the first few that are up, the *anchors*, ask everyone
/// when all start together, and the others wait for one of them. These are the answers of such a few.
fn step<'a>(ours: &str, is_anchor: bool, signers: impl Iterator<Item = &'a Signer>) -> Step {
    let signers = Vec::from_iter(signers);
    if signers.iter().any(|signer| signer.key != ours) {
        Step::AskAll
    } else if signers.iter().any(|signer| signer.has_started) {
        Step::Start
    } else if is_anchor {
        Step::AskAll
    } else if signers.is_empty() {
        Step::AskNext
    } else {
        Step::AskAgain
    }
}

/// Whether a node that has started is seen to have our key, without asking everyone.
async fn has_witness(cluster: &Cluster, ours: &str) -> bool {
    let map = cluster.map();
    let (signers, mut first) = (signers(&map.nodes), 0);
    for round in 0..ROUNDS as u32 {
        let few = signers.iter().skip(first).take(ANCHORS);
        let is_anchor = few.clone().any(|(name, _)| *name == cluster.name());
        let answers = ask_others(cluster, few.copied()).await;
        match step(ours, is_anchor, answers.iter().map(|(_, signer)| signer)) {
            Step::Start => return true,
            Step::AskAll => return false,
            Step::AskNext => first += ANCHORS,
            Step::AskAgain => sleep(RETRY_PAUSE * (1 + round)).await,
        }
    }
    false
}

async fn ask_others<'a>(
    cluster: &Cluster,
    nodes: impl Iterator<Item = (&'a String, &'a Node)>,
) -> Vec<(&'a String, Signer)> {
    let others = nodes.filter(|(name, _)| *name != cluster.name());
    let others = Vec::from_iter(others.map(|(name, it)| (name, it.address.clone())));
    let patience = PATIENCE + PATIENCE_PER_NODE * cluster.map().nodes.len() as u32;
    ask(cluster.network(), others, patience).await
}

async fn ask<'a>(
    network: &Network,
    nodes: Vec<(&'a String, String)>,
    patience: Duration,
) -> Vec<(&'a String, Signer)> {
    let answers = nodes.into_iter().map(async |(name, address)| {
        Some((name, timeout(patience, network.call(&address, WhichKey)).await.ok()?.ok()?))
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
    let answers = ask(network, Vec::from_iter(stores), PATIENCE_BEFORE_JOINING).await;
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
    if has_witness(cluster, &ours).await {
        has_started.store(true, SeqCst);
        return Ok(());
    }
    let mut round = 0;
    loop {
        let map = cluster.map();
        let answers = ask_others(cluster, signers(&map.nodes).into_iter()).await;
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
            // Or every worker of a cluster that starts would keep calling the archive's three stores.
            drop(tail.wait_for(|tail| !tail.frontier.is_provisional()).await);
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
    fn answers(others: &str) -> Vec<Signer> {
        let signer = |key: char| Signer {
            key: key.to_lowercase().collect(),
            has_started: key.is_uppercase(),
        };
        others.chars().map(signer).collect()
    }

    fn verdict(others: &str) -> Verdict {
        judge("a", answers(others).iter())
    }

    #[test]
    fn no_majority_starts_beside_a_node_with_another_key() {
        assert_eq!(["", "aA"].map(verdict), [Verdict::Start, Verdict::Start]);
        assert_eq!(["aaB", "abb"].map(verdict), [Verdict::Refuse, Verdict::Refuse]);
        assert_eq!(["ab", "AAb"].map(verdict), [Verdict::Wait, Verdict::Wait]);
    }

    #[test]
    fn only_one_that_has_started_with_the_same_key_spares_a_node_from_asking_everyone() {
        let step = |is_anchor, others| step("a", is_anchor, answers(others).iter());
        for is_anchor in [true, false] {
            assert_eq!(step(is_anchor, "aA"), Step::Start);
            assert_eq!(["Ab", "B", "b"].map(|it| step(is_anchor, it)), [const { Step::AskAll }; 3]);
        }
        assert_eq!([step(true, "aa"), step(true, "")], [Step::AskAll, Step::AskAll]);
        assert_eq!([step(false, "aa"), step(false, "")], [Step::AskAgain, Step::AskNext]);
    }

    #[test]
    fn every_signer_is_listed_although_the_map_has_it_down_and_stores_come_first() {
        let down =
            |(name, role)| (String::from(name), Node { live: false, ..Node::new("", [role]) });
        let nodes = [("a", Role::Sync), ("b", Role::Log), ("c", Role::Store), ("d", Role::Sync)];
        assert_eq!(signers(&nodes.map(down).into()).iter().map(|it| it.0).join(""), "cad");
    }
}
