//! The cluster's map: its nodes, their roles, and where each partition lives.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::PartitionId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Log,
    Store,
    Relay,
    Sync,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Grows with every change.
    pub version: u64,
    pub nodes: BTreeMap<String, Node>,
    /// One entry for each partition. The number of them never changes.
    pub partitions: Vec<Placement>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Where other nodes reach it, as `host:port`.
    pub address: String,
    pub roles: BTreeSet<Role>,
    /// Where clients reach it, if it has the sync role.
    pub client_url: Option<String>,
    pub live: bool,
    /// An operator asked for its replicas to be moved away.
    pub draining: bool,
}

/// Where a partition should be. Its Raft group moves towards this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Node names, with the preferred leader first.
    pub replicas: Vec<String>,
}

impl ClusterMap {
    pub fn partition_of(&self, owner: &str) -> PartitionId {
        PartitionId::of(owner, self.partitions.len() as u16)
    }

    pub fn partition_ids(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.partitions.len() as u16).map(PartitionId)
    }
}
