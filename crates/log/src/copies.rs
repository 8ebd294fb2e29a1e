//! Finds out whether a log that has restarted whole runs on [copies](crate::Origin) that may be old.
//!
//! An acknowledged write was on a majority of the log, and of its partition. A folder that is no copy,
//! and did not begin empty, still has whatever its node had. So such folders
//! *vouch* for a group if every majority includes one.
//! If they vouch for the log, or for every partition, a loss would show as a disagreement. Otherwise
//! nothing can show it, and the log records that [history may be lost](halyard_model::Frontier::whole_since).

use std::{collections::BTreeSet, io, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use halyard_cluster::Cluster;
use halyard_model::{ClusterMap, CommitNo, Frontier, Placement, ReignKind};
use halyard_replica::{Disk, Host, Phase};
use halyard_wire::{Message, Network};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{Origin, audits::ANSWER_WAIT, leader::Leader};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const PAUSE_PER_NODE: Duration = Duration::from_millis(2);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Or has begun empty, and so cannot vouch either.
#[derive(Serialize, Deserialize)]
struct IsCopy;

impl Message for IsCopy {
    const NAME: &'static str = "node.IsCopy";
    type Reply = bool;
}

/// What a node tells the log of its folder.
#[derive(Clone)]
pub struct Folder {
    origin: Origin,
    is_copy: watch::Sender<bool>,
}

impl Folder {
    /// To be called once the folder's database is open, and before any of its replicas is.
    pub fn serve(origin: Origin, disk: &Disk, network: &Network) -> Self {
        let holds_nothing = [disk.groups(), disk.partitions()].iter().flatten().all(Vec::is_empty);
        let is_empty = holds_nothing || origin.began_empty();
        let (is_copy, asked) = watch::channel(origin.is_copy() || is_empty);
        if origin.is_copy() {
            tracing::info!("the data folder is a copy");
        } else if is_empty {
            tolerate(origin.mark_as_empty());
        } else {
            renew(&origin);
        }
        network.on(move |IsCopy| std::future::ready(*asked.borrow()));
        Self { origin, is_copy }
    }

    /// Takes a copy for the original, once the log has judged the start, every partition has proven the
    /// log, and the folder has caught up. Then keeps it unlike the copies that are made while the node runs.
    pub async fn keep_original(self, host: Host, cluster: Cluster) {
        let began_empty = self.origin.began_empty();
        let is_whole = |log: &Frontier| {
            (has_caught_up(&host)
                && log.reign_kind == ReignKind::Ordinary
                && log.unproven.is_empty())
                || (began_empty && is_unused(log))
        };
        if *self.is_copy.borrow() {
            // Every store of a new cluster asks, so each does less often where there are many.
            while !cluster.frontier().await.is_ok_and(|log| is_whole(&log)) {
                sleep(RETRY_INTERVAL.max(PAUSE_PER_NODE * cluster.map().nodes.len() as u32)).await;
            }
            self.is_copy.send_replace(false);
            while !self.on_disk(renew).await {
                sleep(RENEWAL_INTERVAL).await;
            }
        }
        loop {
            sleep(RENEWAL_INTERVAL).await;
            self.on_disk(renew_unless_replaced).await;
        }
    }

    async fn on_disk(&self, work: fn(&Origin) -> bool) -> bool {
        let origin = self.origin.clone();
        spawn_blocking(move || work(&origin)).await.unwrap_or(false)
    }
}

/// An operator may put a copy in the folder's place first, and restart the node afterwards.
fn renew_unless_replaced(origin: &Origin) -> bool {
    !origin.is_copy() && renew(origin)
}

fn renew(origin: &Origin) -> bool {
    tolerate(origin.renew())
}

/// A node with a full disk must still start. Says whether the file was written.
fn tolerate(written: io::Result<()>) -> bool {
    written.inspect_err(|error| tracing::warn!(%error, "cannot write the file `origin`")).is_ok()
}

fn is_unused(log: &Frontier) -> bool {
    log.partitions.iter().all(|ordered| ordered.commit == CommitNo(0))
}

fn has_caught_up(host: &Host) -> bool {
    let replicas = host.statuses();
    let is_ready = |group| replicas.iter().any(|it| it.group == group && it.phase == Phase::Ready);
    host.doubt().is_none() && host.disk().groups().is_ok_and(|all| all.into_iter().all(is_ready))
}

/// Each node of the log does this before it would begin an ordinary reign, once the stores are up.
pub(crate) async fn judge_start(leader: &Leader, cluster: &Cluster) {
    loop {
        if let Ok(log) = cluster.frontier().await {
            if log.reign_kind == ReignKind::Ordinary || (leader.began_empty && is_unused(&log)) {
                return;
            }
            match survey(cluster.network(), &log.map, Survey::is_vouched_for).await.may_have_lost()
            {
                Some(true) => {
                    return leader
                        .note_loss(&log, "the cluster has started on copies or empty folders");
                }
                Some(false) => return,
                None => {}
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Whether the log has all that it ever ordered, as far as the folders show.
pub(crate) async fn vouch_for_log(network: &Network, map: &ClusterMap) -> bool {
    let is_enough = |survey: &Survey| survey.vouches_for(&map.log);
    is_enough(&survey(network, map, is_enough).await)
}

/// Whether a loss would show as a disagreement between the log and a partition.
pub(crate) async fn vouch_for_cluster(network: &Network, map: &ClusterMap) -> bool {
    survey(network, map, Survey::is_vouched_for).await.is_vouched_for()
}

async fn survey<'a>(
    network: &Network,
    map: &'a ClusterMap,
    is_enough: impl Fn(&Survey<'a>) -> bool,
) -> Survey<'a> {
    let holders = map.partitions.iter().chain([&map.log]).flat_map(Placement::holders).unique();
    let nodes = holders.filter_map(|name| map.nodes.get_key_value(name));
    let mut answers = FuturesUnordered::new();
    for (name, node) in nodes {
        let call = timeout(ANSWER_WAIT, network.call(&node.address, IsCopy));
        answers.push(async move { (name.as_str(), call.await) });
    }
    let mut survey = Survey { map, originals: BTreeSet::new(), copies: BTreeSet::new() };
    while !is_enough(&survey)
        && let Some((name, answer)) = answers.next().await
    {
        match answer {
            Ok(Ok(true)) => survey.copies.insert(name),
            Ok(Ok(false)) => survey.originals.insert(name),
            _ => continue,
        };
    }
    survey
}

/// The nodes that have answered. Any other may be on a copy.
struct Survey<'a> {
    map: &'a ClusterMap,
    originals: BTreeSet<&'a str>,
    copies: BTreeSet<&'a str>,
}

impl Survey<'_> {
    fn vouches_for(&self, group: &Placement) -> bool {
        !group.has_majority(|node| !self.originals.contains(node))
    }

    fn is_vouched_for(&self) -> bool {
        self.vouches_for(&self.map.log) || self.map.partitions.iter().all(|it| self.vouches_for(it))
    }

    /// `None` if too few have answered.
    fn may_have_lost(&self) -> Option<bool> {
        let has_answered = |node: &str| self.originals.contains(node) || self.copies.contains(node);
        match self.is_vouched_for() {
            true => Some(false),
            false => self.map.log.has_majority(has_answered).then_some(true),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The log is on a, b and c. One partition is on x, y and z, and the other on w, x and y.
    fn may_have_lost(originals: &str, copies: &str) -> Option<bool> {
        let on = |nodes: &str| Placement::on(nodes.split(' ').map_into().collect());
        let partitions = vec![on("x y z"), on("w x y")];
        let map = &ClusterMap { log: on("a b c"), partitions, ..ClusterMap::default() };
        let [originals, copies] = [originals, copies].map(|nodes| nodes.split(' ').collect());
        Survey { map, originals, copies }.may_have_lost()
    }

    #[test]
    fn originals_vouch_if_one_is_in_each_majority_of_the_log_or_of_every_partition() {
        assert_eq!(may_have_lost("a b", "c w x y z"), Some(false));
        assert_eq!(may_have_lost("x y", "a b c w z"), Some(false));
        assert_eq!(may_have_lost("c", "a b w x y z"), Some(true), "c may have been down");
        assert_eq!(may_have_lost("y z", "a b c w x"), Some(true));
    }

    #[test]
    fn a_silent_node_vouches_for_nothing_but_silence_alone_is_no_loss() {
        assert_eq!(may_have_lost("a", "b"), Some(true));
        assert_eq!(may_have_lost("a x", ""), None);
    }
}
