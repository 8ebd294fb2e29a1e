//! Puts one audit to all stores, for however many nodes want to know its outcome.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use halyard_cluster::{
    Batcher,
    admin::{Audit, Audited},
};
use halyard_model::{ClusterMap, Role};
use halyard_protocol::Declined;
use halyard_wire::Network;
use tokio::time::timeout;

use crate::leader::Leader;

/// A store gives up on a partition sooner.
pub const ANSWER_WAIT: Duration = Duration::from_millis(2500);
/// For each node that asked, so that a large cluster which starts whole is not audited without end.
const PAUSE_PER_CALLER: Duration = Duration::from_millis(5);

pub struct Audits {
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
        Self { leader, rounds }
    }

    pub async fn of_all(&self) -> Result<Audited, Declined> {
        self.leader.fence().await?;
        self.rounds.submit(()).await.map_err(Declined::Failed)
    }
}

async fn ask_stores(network: &Network, map: &ClusterMap) -> Audited {
    let stores = map.nodes.values().filter(|node| node.roles.contains(&Role::Store));
    let calls = stores.map(|node| timeout(ANSWER_WAIT, network.call(&node.address, Audit)));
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
