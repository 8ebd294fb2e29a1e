//! Puts one audit to all stores, for however many nodes want to know its outcome.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use halyard_cluster::{
    Batcher,
    admin::{Audit, Audited, Testimony},
};
use halyard_model::{ClusterMap, Error, Role};
use halyard_protocol::Declined;
use halyard_wire::Network;
use itertools::Itertools;
use tokio::time::timeout;

use crate::{copies, leader::Leader};

/// A store gives up on a partition sooner.
pub const ANSWER_WAIT: Duration = Duration::from_millis(2500);
/// A link that passes nothing for this long is taken for broken.
const SILENCE: Duration = Duration::from_millis(300);
const GO_BETWEENS: usize = 3;
/// For each node that asked, so that a large cluster which starts whole is not audited without end.
const PAUSE_PER_CALLER: Duration = Duration::from_millis(5);

pub struct Audits {
    network: Network,
    leader: Arc<Leader>,
    rounds: Batcher<(), Audited>,
}

impl Audits {
    pub fn new(network: &Network, leader: Arc<Leader>) -> Self {
        let (asking, log) = (network.clone(), leader.clone());
        let pause = |callers| PAUSE_PER_CALLER * callers as u32;
        let rounds = Batcher::spaced(network, usize::MAX, pause, move |_| {
            let (network, map) = (asking.clone(), log.frontier().map.clone());
            async move { Ok(ask_stores(&network, &map).await) }
        });
        Self { network: network.clone(), leader, rounds }
    }

    pub async fn of_all(&self) -> Result<Audited, Declined> {
        let log = self.leader.fence().await?;
        let mut audited = self.rounds.submit(()).await.map_err(Declined::Failed)?;
        self.leader.proofs.lock().apply_operators_word(&mut audited, &log);
        Ok(audited)
    }

    /// Takes the operator's word that no disk went back, unless a disk shows otherwise.
    pub async fn hear_operator(&self) -> Result<(), Declined> {
        let refuse = |why: String| Err(Declined::Failed(Error::invalid_param(why)));
        let log = self.leader.fence().await?;
        let (audited, is_vouched_for) =
            tokio::join!(self.of_all(), copies::vouch_for_log(&self.network, &log.map));
        let audited = audited?;
        let is_whole =
            |id: &_| matches!(audited.get(id), Some(Testimony::Held | Testimony::Agrees(_)));
        let doubtful = Vec::from_iter(log.map.partition_ids().filter(|id| !is_whole(id)));
        if !doubtful.is_empty() {
            return refuse(format!(
                "no running copy of {} agrees with the log, so a store is still starting or a disk \
                 did go back. Start the nodes with their newest disks, or force recovery",
                doubtful.iter().map(|id| format!("partition-{id}")).join(", ")
            ));
        }
        if !is_vouched_for {
            return refuse(
                "the log nodes have started on copies of their data folders, which may be old. Start \
                 them on the originals, or force recovery"
                    .into(),
            );
        }
        tracing::warn!("an operator has said that no disk went back");
        self.leader.proofs.lock().take_operators_word();
        Ok(())
    }
}

async fn ask_stores(network: &Network, map: &ClusterMap) -> Audited {
    let stores = map.nodes.values().filter(|node| node.roles.contains(&Role::Store));
    let calls = stores.map(|node| timeout(ANSWER_WAIT, ask_store(network, map, &node.address)));
    let (mut answers, mut audited) = (FuturesUnordered::from_iter(calls), Audited::new());
    while audited.values().filter(|it| it.is_final()).count() < map.partitions.len()
        && let Some(answer) = answers.next().await
    {
        for (partition, testimony) in answer.into_iter().flatten().flatten() {
            let strongest = audited.entry(partition).or_insert(testimony);
            *strongest = testimony.max(*strongest);
        }
    }
    audited
}

/// Through other nodes if need be, since a store that is not heard keeps the cluster in doubt.
async fn ask_store(network: &Network, map: &ClusterMap, store: &str) -> Option<Audited> {
    if let Ok(audited) = network.call_unless_silent(store, Audit, SILENCE).await {
        return Some(audited);
    }
    let others =
        map.nodes.values().filter(|it| ![store, network.address()].contains(&&*it.address));
    // The link to another store is the likeliest to be broken too.
    let nearest =
        others.k_smallest_by_key(GO_BETWEENS, |it| (!it.live, it.roles.contains(&Role::Store)));
    let calls = nearest.map(|via| Box::pin(network.call_via(&via.address, store, Audit, SILENCE)));
    let mut answers = FuturesUnordered::from_iter(calls).filter_map(|answer| ready(answer.ok()));
    answers.next().await
}

#[cfg(test)]
mod tests {
    use halyard_model::{CommitNo, Node, PartitionId};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_store_that_is_out_of_reach_is_audited_through_another_node() {
        let node = async || {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let network = Network::new(&[0; 32], listener.local_addr().unwrap().to_string());
            let accepting = tokio::spawn(network.serve(listener));
            (network, accepting)
        };
        let ((store, accepting), (worker, _)) = (node().await, node().await);
        let agrees = || Audited::from([(PartitionId(0), Testimony::Agrees(CommitNo(0)))]);
        store.on(move |Audit| ready(agrees()));
        worker.call(store.address(), Audit).await.unwrap();
        // From here on only the worker, which has a connection, reaches the store.
        accepting.abort();
        accepting.await.unwrap_err();

        let nodes = [("store", &store, Role::Store), ("worker", &worker, Role::Sync)];
        let nodes = nodes.map(|(name, it, role)| (name.into(), Node::new(it.address(), [role])));
        let partitions = vec![Default::default()];
        let map = ClusterMap { nodes: nodes.into(), partitions, ..ClusterMap::default() };
        let leader = Network::new(&[0; 32], "leader");
        let audit = async { while ask_stores(&leader, &map).await != agrees() {} };
        timeout(Duration::from_secs(60), audit).await.expect("the store was never heard");
    }
}
