//! The one ordered log, and the cluster's map.
//!
//! One Raft group gives each thin record its position. Its state is small: the [`Frontier`] and the
//! rosters on disk, and a recent tail in memory. Only its leader serves, and that leader also keeps the map.
//!
//! [`Frontier`]: halyard_model::Frontier

mod audits;
pub mod copies;
pub mod doubts;
mod founding;
mod grants;
mod jumps;
mod leader;
mod lineage;
mod machine;
mod map;
mod members;
mod notices;
mod origin;
mod proofs;
pub mod recovery;
mod rosters;
mod rounds;
mod serve;

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use halyard_model::{ClusterMap, Node, Zones};
use halyard_replica::{GroupId, Host};
use halyard_wire::Network;

use crate::{leader::Leader, machine::LogMachine, map::Keeper};
pub use crate::{map::COPIES, origin::Origin};

/// What a new cluster starts from. Once the log has a map of its own, that map counts instead.
#[derive(Clone, Debug)]
pub struct Bootstrap {
    /// At least the first log and store nodes, and the same on every node. Others add themselves.
    pub nodes: BTreeMap<String, Node>,
    pub zones: Zones,
    pub partitions: u16,
}

impl Bootstrap {
    pub fn first_map(self) -> io::Result<ClusterMap> {
        map::first(self).map_err(|problem| io::Error::new(io::ErrorKind::InvalidInput, problem))
    }
}

/// This node's part in the log, for [`doubts::settle`].
pub struct Log(Arc<Leader>);

impl Log {
    /// Asks the partitions for the rosters that the log lacks, whenever this node leads.
    pub fn keep_rosters(&self, cluster: &halyard_cluster::Cluster) {
        cluster.network().spawn(rosters::keep_seeded(self.0.clone(), cluster.clone()));
    }
}

/// Opens this node's replica of the log and serves it on `network`. It does not wait for a quorum.
/// A node that has been down for `replace_after` has its replicas rebuilt elsewhere.
pub async fn start(
    host: &Host,
    network: &Network,
    bootstrap: Bootstrap,
    replace_after: Duration,
) -> io::Result<Log> {
    let first_map = Arc::new(bootstrap.first_map()?);

    let tail = halyard_cluster::empty_tail();
    let is_sealed = Arc::<AtomicBool>::default();
    let rosters = Arc::default();
    let (machine, maps) = LogMachine::new(tail.clone(), is_sealed.clone(), Arc::clone(&rosters));
    let group = host.open(GroupId::LOG, machine, members::of(&first_map)).await?;
    members::follow(network, host.name(), group.clone(), maps, first_map.clone());

    let leader = Arc::new(Leader::new(group, tail, is_sealed, rosters));
    let keeper = Arc::new(Keeper::new(network.clone(), leader.clone(), first_map, replace_after));
    serve::register(network, &leader, &keeper);
    rounds::serve(network, leader.clone());
    network.spawn(keeper.clone().summon_the_silent(network.clone()));
    network.spawn(keeper.clone().brief_followers(network.clone()));
    network.spawn(keeper.run(network.clone()));
    Ok(Log(leader))
}
