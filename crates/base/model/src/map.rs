//! The cluster's map: its nodes, their roles, and where each partition lives.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Added, Deal, Format, Licence, Licences, PartitionId, Position, Splits};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Log,
    Store,
    Relay,
    Sync,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Grows with every change.
    pub version: u64,
    pub nodes: BTreeMap<String, Node>,
    /// One entry for each partition. A [split](crate::Splits) adds one.
    pub partitions: Vec<Placement>,
    pub log: Placement,
    #[serde(default)]
    pub added: Added<MapAdditions, 5>,
    /// Absent if no node has one.
    #[serde(default)]
    pub zones: Added<Zones, 5>,
    /// Absent if there is none.
    #[serde(default)]
    pub licences: Added<Licences, 5>,
}

/// The zone of each node that has one, by the node's name. The nodes of a zone may fail together.
pub type Zones = BTreeMap<String, String>;

/// What the map has gained since its first release. Further fields go at its end, as [`Added`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapAdditions {
    format: Format,
    #[serde(default)]
    splits: Added<Splits, 5>,
    /// While the log's last record of a loss is only a precaution: the record before, or zero.
    #[serde(default)]
    pub(crate) last_sign_of_loss: Added<Position, 6>,
    /// In a [change](crate::MapChange), only what differs.
    #[serde(default)]
    pub(crate) deal: Added<Arc<Deal>, 7>,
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

/// Where a Raft group should be. The group moves towards this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Node names, with the preferred leader first.
    pub replicas: Vec<String>,
    /// Nodes that keep their copy until the group reports that it has moved off them.
    pub leaving: Vec<String>,
    /// `replicas` changed, and the group has not yet reported them as its voters.
    pub moving: bool,
}

impl Node {
    pub fn new(address: impl Into<String>, roles: impl IntoIterator<Item = Role>) -> Self {
        let (address, roles) = (address.into(), roles.into_iter().collect());
        Self { address, roles, client_url: None, live: true, draining: false }
    }

    /// Whether it should be given work of this role.
    pub fn serves(&self, role: Role) -> bool {
        self.live && !self.draining && self.roles.contains(&role)
    }
}

impl Placement {
    pub fn on(replicas: Vec<String>) -> Self {
        Self { replicas, ..Self::default() }
    }

    /// A leader that has lost its majority goes on calling itself leader, so this is judged apart.
    pub fn has_majority(&self, is_up: impl Fn(&str) -> bool) -> bool {
        2 * self.replicas.iter().filter(|name| is_up(name)).count() > self.replicas.len()
    }

    /// Every node that may have a copy now.
    pub fn holders(&self) -> impl Iterator<Item = &String> {
        self.replicas.iter().chain(&self.leaving)
    }
}

/// How strongly `key` is drawn to `node`, for rendezvous hashing.
pub fn affinity(node: &str, key: &str) -> u64 {
    xxh3_64_with_seed(key.as_bytes(), xxh3_64(node.as_bytes()))
}

impl ClusterMap {
    /// No node may write or send anything of a later format. It never falls.
    pub fn format(&self) -> Format {
        self.stored_format().max(Format::OLDEST_WRITTEN)
    }

    /// That of the last finalize, or else 5, when maps began to note it. Replayed entries may be this old.
    pub fn stored_format(&self) -> Format {
        self.added.get().map_or(Format(5), |it| it.format)
    }

    /// Its additions, with another deal or none.
    pub(crate) fn additions_with(&self, deal: Option<Deal>) -> Added<MapAdditions, 5> {
        let deal = deal.map_or_else(Added::default, |it| Added::new(it.into()));
        let added = self.added.get().map(|added| MapAdditions { deal, ..added.clone() });
        added.map_or_else(Added::default, Added::new)
    }

    pub fn raise_format(&mut self, format: Format) {
        self.edit_additions(|added| added.format = format.max(added.format));
    }

    pub(crate) fn edit_additions(&mut self, edit: impl FnOnce(&mut MapAdditions)) {
        let format = self.stored_format();
        let (splits, last_sign_of_loss, deal) = Default::default();
        let none = MapAdditions { format, splits, last_sign_of_loss, deal };
        let mut added = self.added.get().cloned().unwrap_or(none);
        edit(&mut added);
        self.added = Added::new(added);
    }

    /// `None` if there has never been one.
    pub fn splits(&self) -> Option<&Splits> {
        self.added.get()?.splits.get()
    }

    pub fn edit_splits(&mut self, edit: impl FnOnce(&mut Splits)) {
        let mut splits = self.splits().cloned().unwrap_or_default();
        edit(&mut splits);
        self.edit_additions(|added| added.splits = Added::new(splits));
    }

    pub fn zones(&self) -> &Zones {
        const NONE: &Zones = &Zones::new();
        self.zones.get().unwrap_or(NONE)
    }

    pub fn zone_of(&self, node: &str) -> Option<&str> {
        self.zones().get(node).map(String::as_str)
    }

    pub fn set_zone(&mut self, node: &str, zone: Option<String>) {
        let mut zones = std::mem::take(&mut self.zones).into_inner().unwrap_or_default();
        match zone {
            Some(zone) => zones.insert(node.to_owned(), zone),
            None => zones.remove(node),
        };
        if !zones.is_empty() {
            self.zones = Added::new(zones);
        }
    }

    /// The workers that may [skip the fence](Licence).
    pub fn licences(&self) -> &Licences {
        const NONE: &Licences = &Licences::new();
        self.licences.get().unwrap_or(NONE)
    }

    /// `None` retires it.
    pub fn set_licence(&mut self, licence: Licence, holder: Option<String>) {
        let mut licences = std::mem::take(&mut self.licences).into_inner().unwrap_or_default();
        match holder {
            Some(holder) => licences.insert(licence, holder),
            None => licences.remove(&licence),
        };
        if !licences.is_empty() {
            self.licences = Added::new(licences);
        }
    }

    pub fn nodes_in(&self, zone: &str) -> impl Iterator<Item = (&String, &Node)> {
        self.nodes.iter().filter(move |(name, _)| self.zone_of(name) == Some(zone))
    }

    pub fn has_live_majority(&self, partition: PartitionId) -> bool {
        let is_live = |name: &str| self.nodes.get(name).is_some_and(|node| node.live);
        self.partitions[usize::from(partition.0)].has_majority(is_live)
    }

    /// The node of this role that `key` belongs to. When a node comes or goes, only its own keys
    /// move. Two nodes can disagree for a moment, so ownership must never be needed for safety.
    /// A drained node owns nothing, unless only such nodes are live.
    pub fn owner_among(&self, role: Role, key: &str) -> Option<(&str, &Node)> {
        let live = self.nodes.iter().filter(|(_, node)| node.live && node.roles.contains(&role));
        live.map(|(name, node)| (name.as_str(), node))
            .max_by_key(|(name, node)| (!node.draining, affinity(name, key)))
    }

    /// Whether that is the node `name`. It stops at the first better one, so it seldom looks at many.
    pub fn is_owner_among(&self, role: Role, key: &str, name: &str) -> bool {
        let rank = |name: &str, node: &Node| {
            (node.live && node.roles.contains(&role)).then(|| (!node.draining, affinity(name, key)))
        };
        let own = self.nodes.get(name).and_then(|node| rank(name, node));
        // Backwards, since the usual names put the workers last.
        own.is_some() && self.nodes.iter().rev().all(|(other, node)| rank(other, node) <= own)
    }
}
