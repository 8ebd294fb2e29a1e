//! This node's copy of the map, and its routes to the log and to each partition.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use halyard_model::{ClusterMap, Error, Node, PartitionId, Result};
use halyard_wire::Network;
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::{
    rounds::Candidates,
    route::{Answer, Repeatable, Route, SILENCE, Search},
    topology,
};

const ANY_REPLICA: Search =
    Search { what: "the partition", hedge_after: Duration::from_millis(50), leader_only: false };

pub struct Links {
    pub network: Network,
    pub name: String,
    pub node: Node,
    pub map: watch::Sender<Arc<ClusterMap>>,
    configured_log: Vec<String>,
    /// These two are worked out once for each map, because that looks at every node.
    relays: RwLock<Vec<String>>,
    go_betweens: RwLock<Arc<[String]>>,
    upstream: Route,
    partitions: OnceLock<Vec<PartitionRoutes>>,
}

#[derive(Default)]
struct PartitionRoutes {
    leader: Route,
    replica: Route,
    bodies: Route,
}

impl Links {
    pub fn new(network: Network, configured_log: Vec<String>, name: String, node: Node) -> Self {
        Self {
            network,
            name,
            node,
            map: watch::Sender::default(),
            configured_log,
            relays: RwLock::default(),
            go_betweens: RwLock::default(),
            upstream: Route::default(),
            partitions: OnceLock::new(),
        }
    }

    pub fn adopt(&self, map: &Arc<ClusterMap>) {
        self.map.send_if_modified(|held| {
            let newer = map.version > held.version;
            if newer {
                let routes = || map.partition_ids().map(|_| PartitionRoutes::default()).collect();
                self.partitions.get_or_init(routes);
                let relays = topology::relays_for(map, &self.name, &self.node);
                if std::mem::replace(&mut *self.relays.write(), relays.clone()) != relays {
                    self.upstream.forget();
                }
                *self.go_betweens.write() = topology::go_betweens_for(map, &self.name, &self.node);
                *held = map.clone();
            }
            newer
        });
    }

    pub fn has_relays(&self) -> bool {
        !self.relays.read().is_empty()
    }

    fn candidates(&self, addresses: Vec<String>) -> Candidates {
        Candidates { addresses, go_betweens: self.go_betweens.read().clone() }
    }

    /// Asks the log, through a relay if there is one.
    pub async fn ask_log<T>(&self, message: impl Repeatable<T>) -> Result<T> {
        let search = Search { leader_only: !self.has_relays(), ..Search::for_leader("the log") };
        let candidates = || {
            let map = self.map.borrow();
            let members = topology::leader_candidates(&map, &map.log);
            self.candidates([&self.relays.read()[..], &members, &self.configured_log].concat())
        };
        self.upstream.ask(&self.network, search, candidates, message).await.reply
    }

    /// Asks each of this node's relays in turn, and gives up after one round.
    pub async fn ask_relay<T>(&self, message: impl Repeatable<T>) -> Option<T> {
        let relays = self.relays.read().clone();
        for relay in relays {
            if let Ok(Ok(answer)) =
                self.network.call_unless_silent(&relay, message.clone(), SILENCE).await
            {
                return Some(answer);
            }
        }
        None
    }

    pub async fn ask_leader<T>(
        &self,
        id: PartitionId,
        message: impl Repeatable<T>,
    ) -> Result<Answer<T>> {
        let search = Search::for_leader("the partition's leader");
        let route = &self.routes(id)?.leader;
        Ok(route.ask(&self.network, search, || self.leader_first(id), message).await)
    }

    pub async fn ask_replica<T>(&self, id: PartitionId, message: impl Repeatable<T>) -> Result<T> {
        let candidates = || {
            let map = self.map.borrow();
            let placement = &map.partitions[usize::from(id.0)];
            self.candidates(topology::read_candidates(&map, placement, &self.name))
        };
        self.routes(id)?.replica.ask(&self.network, ANY_REPLICA, candidates, message).await.reply
    }

    /// Asks any replica, but the leader first, which has new commits soonest and in memory.
    pub async fn ask_for_bodies<T>(
        &self,
        id: PartitionId,
        message: impl Repeatable<T>,
    ) -> Result<T> {
        let candidates = || self.leader_first(id);
        self.routes(id)?.bodies.ask(&self.network, ANY_REPLICA, candidates, message).await.reply
    }

    fn leader_first(&self, id: PartitionId) -> Candidates {
        let map = self.map.borrow();
        self.candidates(topology::leader_candidates(&map, &map.partitions[usize::from(id.0)]))
    }

    fn routes(&self, id: PartitionId) -> Result<&PartitionRoutes> {
        let routes = self.partitions.get().and_then(|routes| routes.get(usize::from(id.0)));
        routes.ok_or_else(|| Error::invalid_param(format!("there is no partition {id}")))
    }
}
