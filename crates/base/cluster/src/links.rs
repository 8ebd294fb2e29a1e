//! This node's copy of the map, and its routes to the log and to each partition.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use halyard_exchange::{Duty, Mark};
use halyard_model::{
    ClusterMap, Error, Frontier, Node, PartitionId, PerPartition, Placement, Result, Role,
};
use halyard_wire::{Message, Network};
use itertools::Itertools;
use parking_lot::RwLock;
use tokio::{sync::watch, time::Instant};

use crate::{
    Exchange, empty_tail,
    exchange::now,
    rounds::Candidates,
    route::{Answer, Repeatable, Route, SILENCE, Search},
    topology::{self, LogUse, Upstream},
};

const ANY_REPLICA: Search =
    Search { what: "the partition", hedge_after: Duration::from_millis(50), leader_only: false };

/// A relay rides out a failover above it, so its readers need not all try others meanwhile.
const THROUGH_RELAYS: Search =
    Search { what: "the log", hedge_after: SILENCE.saturating_mul(2), leader_only: false };

/// For a node that no other can stand in for, and whose link may only be slow.
const LONG_SILENCE: Duration = Duration::from_secs(1);

/// What a node knows of the cluster before it has a map.
#[derive(Clone, Debug, Default)]
pub struct Seeds {
    /// The addresses of the log's nodes.
    pub log: Vec<String>,
    /// The names and addresses of the relays that are not also nodes of the log.
    pub relays: BTreeMap<String, String>,
    /// Its own.
    pub zone: Option<String>,
}

impl Seeds {
    /// The place that the map will give this node, if the seeds are right. Relays start only
    /// after the log, so their silence is no reason to turn to it.
    fn upstream_of(&self, name: &str, own: &Node) -> Upstream {
        let relay =
            |(name, address): (&String, _)| (name.clone(), Node::new(address, [Role::Relay]));
        let map =
            ClusterMap { nodes: self.relays.iter().map(relay).collect(), ..Default::default() };
        let upstream = topology::upstream_of(&map, name, own);
        if upstream.relays.is_empty() {
            upstream
        } else {
            Upstream { log: LogUse::Never, ..upstream }
        }
    }
}

pub struct Links {
    pub network: Network,
    pub name: String,
    pub node: Node,
    pub zone: Option<String>,
    /// It is always the newest, but a change of the deal alone wakes none of its watchers.
    pub map: watch::Sender<Arc<ClusterMap>>,
    /// The same, for those who watch the deal too.
    pub map_with_deal: watch::Sender<Arc<ClusterMap>>,
    /// Where the log was in the last answer to a heartbeat, and when that came.
    pub last_heard: RwLock<Option<(Mark, Instant)>>,
    /// The last that this node has asked for.
    pub last_frontier: RwLock<Option<Arc<Frontier>>>,
    /// Without the addresses that have left the map, where an old copy of the log may yet boot.
    configured_log: RwLock<Vec<String>>,
    /// These two are worked out once for each map, because that looks at every node.
    upstream: RwLock<Upstream>,
    go_betweens: RwLock<Arc<[String]>>,
    to_log: Route,
    to_logs_leader: Route,
    pub exchange: Exchange,
    pub outlet: crate::outlet::Outlet,
    partitions: PerPartition<PartitionRoutes>,
    /// All partitions share these budgets of hedges. With one for each, a node that has just started
    /// could hedge all its first few thousand queries.
    budgets: [Route; 3],
}

struct PartitionRoutes {
    leader: Route,
    replica: Route,
    quick_reads: Route,
    bodies: Route,
}

impl PartitionRoutes {
    fn new([writes, queries, bodies]: &[Route; 3]) -> Self {
        Self {
            leader: writes.sibling(),
            replica: queries.sibling(),
            quick_reads: queries.sibling(),
            bodies: bodies.sibling(),
        }
    }
}

impl Links {
    pub fn new(network: Network, seeds: Seeds, name: String, node: Node) -> Self {
        Self {
            exchange: Exchange::start(&network, Duty::AskOnly, empty_tail()),
            upstream: RwLock::new(seeds.upstream_of(&name, &node)),
            network,
            name,
            node,
            zone: seeds.zone,
            map: watch::Sender::default(),
            map_with_deal: watch::Sender::default(),
            last_heard: RwLock::default(),
            last_frontier: RwLock::default(),
            configured_log: RwLock::new(seeds.log),
            go_betweens: RwLock::default(),
            to_log: Route::default(),
            to_logs_leader: Route::default(),
            outlet: Default::default(),
            partitions: PerPartition::default(),
            budgets: Default::default(),
        }
    }

    pub fn adopt(&self, map: &Arc<ClusterMap>) {
        self.map.send_if_modified(|held| {
            if map.version <= held.version {
                return false;
            }
            let is_more_than_dealt = map.version_without_deal() != held.version_without_deal();
            if is_more_than_dealt {
                let lists =
                    |map: &ClusterMap, at: &str| map.nodes.values().any(|it| it.address == at);
                self.configured_log.write().retain(|at| lists(map, at) || !lists(held, at));
                let new = topology::upstream_of(map, &self.name, &self.node);
                if std::mem::replace(&mut *self.upstream.write(), new.clone()).relays != new.relays
                {
                    self.to_log.forget();
                }
                *self.go_betweens.write() = topology::go_betweens_for(map, &self.name, &self.node);
                let (log, go_betweens) = (self.log_members(map), self.go_betweens.read().clone());
                self.exchange.tell(|hub| new.direct(hub, &log, &go_betweens, now()));
                self.exchange.share_with(topology::takers_of_parcels(map));
            }
            *held = map.clone();
            is_more_than_dealt
        });
        self.map_with_deal.send_if_modified(|held| {
            (map.version > held.version).then(|| *held = map.clone()).is_some()
        });
    }

    /// Whoever holds a frontier must be able to reach all its partitions.
    pub fn learn_splits(&self, map: &Arc<ClusterMap>) {
        if map.partition_count() > self.map.borrow().partition_count() {
            self.adopt(map);
        }
    }

    pub fn has_relays(&self) -> bool {
        !self.upstream.read().relays.is_empty()
    }

    /// How many relays the cluster has.
    pub fn relay_count(&self) -> usize {
        self.upstream.read().all_relays
    }

    fn candidates(&self, addresses: Vec<String>) -> Candidates {
        Candidates { go_betweens: self.go_betweens.read().clone(), ..Candidates::only(addresses) }
    }

    fn log_members(&self, map: &ClusterMap) -> Vec<String> {
        let listed = topology::leader_candidates(map, &map.log);
        listed.into_iter().chain(self.configured_log.read().iter().cloned()).unique().collect()
    }

    fn ways_to_log(&self) -> Candidates {
        let Upstream { mut relays, mut spare_relays, log, .. } = self.upstream.read().clone();
        match log {
            LogUse::AfterRelays => relays.extend(self.log_members(&self.map.borrow())),
            LogUse::IfNoRelayIsReached => spare_relays.extend(self.log_members(&self.map.borrow())),
            LogUse::Never => {}
        }
        Candidates { spares: spare_relays, ..self.candidates(relays) }
    }

    /// The nodes that this one would need at once if another failed.
    pub fn standbys(&self) -> Vec<String> {
        let mut standbys = self.upstream.read().relays.clone();
        if standbys.is_empty() {
            standbys = self.log_members(&self.map.borrow());
        }
        if !self.has_relays() || self.node.roles.contains(&halyard_model::Role::Relay) {
            standbys.extend(topology::takers_of_parcels(&self.map.borrow()));
        }
        standbys.extend(topology::fellow_replicas(&self.map.borrow(), &self.name));
        standbys
    }

    /// Asks the log, through a relay if there is one.
    pub async fn ask_log<T: Send + 'static>(&self, message: impl Repeatable<T>) -> Result<T> {
        let search = if self.has_relays() { THROUGH_RELAYS } else { Search::for_leader("the log") };
        self.to_log.ask(&self.network, search, || self.ways_to_log(), message).await.reply
    }

    /// Asks the log's leader what no relay passes on.
    pub async fn ask_log_leader<T: Send + 'static>(
        &self,
        message: impl Repeatable<T>,
    ) -> Result<T> {
        let members = || self.candidates(self.log_members(&self.map.borrow()));
        self.to_logs_leader
            .ask(&self.network, Search::for_leader("the log"), members, message)
            .await
            .reply
    }

    /// Asks each of the log's own nodes in turn, and gives up after one round.
    pub async fn ask_log_directly<T>(&self, message: impl Repeatable<T>) -> Option<T> {
        let members = self.log_members(&self.map.borrow());
        self.ask_each(members, message).await
    }

    /// Asks each of this node's relays in turn, and gives up after one round.
    pub async fn ask_relay<T>(&self, message: impl Repeatable<T>) -> Option<T> {
        let relays = self.upstream.read().relays.clone();
        self.ask_each(relays, message).await
    }

    async fn ask_each<T>(&self, addresses: Vec<String>, message: impl Repeatable<T>) -> Option<T> {
        for address in addresses {
            if let Ok(Ok(answer)) =
                self.network.call_unless_silent(&address, message.clone(), SILENCE).await
            {
                return Some(answer);
            }
        }
        None
    }

    pub async fn call_node<M: Message + Clone>(
        &self,
        address: &str,
        message: M,
    ) -> Result<M::Reply> {
        let go_betweens = self.go_betweens.read().clone();
        let mut reply =
            self.network.call_unless_silent(address, message.clone(), LONG_SILENCE).await;
        for via in go_betweens.iter().filter(|via| *via != address) {
            if reply.is_err() {
                reply = self.network.call_via(via, address, message.clone(), LONG_SILENCE).await;
            }
        }
        reply.map_err(Error::unavailable)
    }

    pub async fn ask_leader<T: Send + 'static>(
        &self,
        id: PartitionId,
        message: impl Repeatable<T>,
    ) -> Answer<T> {
        let search = Search::for_leader("the partition's leader");
        let route = &self.routes(id).leader;
        route.ask(&self.network, search, || self.leader_first(id), message).await
    }

    pub async fn ask_replica<T: Send + 'static>(
        &self,
        id: PartitionId,
        message: impl Repeatable<T>,
    ) -> Result<T> {
        let candidates = || {
            let map = self.map.borrow();
            let Some(placement) = placement(&map, id) else { return self.candidates(Vec::new()) };
            let mut nodes = topology::read_candidates(&map, placement, &self.name);
            // A preferred leader that does not lead has given way, and is probably slow.
            let preferred = placement.replicas.first().and_then(|name| map.nodes.get(name));
            let leader = self.routes(id).leader.last_to_answer();
            if let Some((preferred, leader)) = preferred.zip(leader)
                && ![&leader, self.network.address()].contains(&&*preferred.address)
            {
                nodes.sort_by_key(|address| *address == preferred.address);
            }
            self.candidates(nodes)
        };
        self.routes(id).replica.ask(&self.network, ANY_REPLICA, candidates, message).await.reply
    }

    /// As far as this node has followed the log.
    pub fn granted_generation(&self, id: PartitionId) -> u64 {
        self.exchange.tail().borrow().frontier.granted_generation(id)
    }

    /// Asks any replica, but the leader first. A follower would wait a beat for the newest commit,
    /// and would have to cache a further partition's rows.
    pub async fn read_quickly<T: Send + 'static>(
        &self,
        id: PartitionId,
        message: impl Repeatable<T>,
    ) -> Result<T> {
        let (route, candidates) = (&self.routes(id).quick_reads, || self.leader_first(id));
        route.ask(&self.network, ANY_REPLICA, candidates, message).await.reply
    }

    /// The replica that [answers first](Self::read_quickly) has been slow about it.
    pub fn leave_slow_replica(&self, id: PartitionId) {
        self.routes(id).quick_reads.leave_slow_node(ANY_REPLICA, self.leader_first(id).addresses);
    }

    /// Asks any replica, but the leader first, which has new commits soonest and in memory.
    pub async fn ask_for_bodies<T: Send + 'static>(
        &self,
        id: PartitionId,
        message: impl Repeatable<T>,
    ) -> Result<T> {
        let candidates = || self.leader_first(id);
        self.routes(id).bodies.ask(&self.network, ANY_REPLICA, candidates, message).await.reply
    }

    /// For how long this node has been looking in vain for a partition's leader, or for any copy.
    pub fn sought_for(&self, id: PartitionId) -> Duration {
        let PartitionRoutes { leader, quick_reads, replica, .. } = self.routes(id);
        leader.sought_for().max(quick_reads.sought_for()).max(replica.sought_for())
    }

    /// The one that has lately taken this node's writes, or else the preferred one.
    fn leader_first(&self, id: PartitionId) -> Candidates {
        let map = self.map.borrow();
        let nodes = |placement| topology::leader_candidates(&map, placement);
        let mut nodes = placement(&map, id).map(nodes).unwrap_or_default();
        if let Some(leader) = self.routes(id).leader.last_to_answer() {
            nodes.sort_by_key(|address| *address != leader);
        }
        self.candidates(nodes)
    }

    fn routes(&self, id: PartitionId) -> &PartitionRoutes {
        self.partitions.get_or_init(id, || PartitionRoutes::new(&self.budgets))
    }
}

/// A caller may have heard of a split first. Its search goes on until the map has too.
fn placement(map: &ClusterMap, id: PartitionId) -> Option<&Placement> {
    map.partitions.get(usize::from(id.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_log_is_not_looked_for_at_a_configured_address_that_it_has_left() {
        let [own, earlier, configured, later] =
            [1, 2, 3, 4].map(|port| format!("127.0.0.1:{port}"));
        let seeds = Seeds { log: vec![configured.clone()], ..Seeds::default() };
        let network = Network::new(&[0; 32], &own);
        network.close();
        let links = Links::new(network, seeds, "store".into(), Node::new(&own, [Role::Store]));
        let looks_there = |(version, address)| {
            let nodes = [("log".into(), Node::new(address, [Role::Log]))].into();
            let map = Arc::new(ClusterMap { version, nodes, ..ClusterMap::default() });
            links.adopt(&map);
            links.log_members(&map).contains(&configured)
        };
        // A map may be older than the configuration.
        let maps = [(1, &earlier), (2, &earlier), (3, &configured), (4, &later), (5, &later)];
        assert_eq!(maps.map(looks_there), [true, true, true, false, false]);
    }
}
