//! A worker's leave to send messages without passing the fence. `halyard_cluster::licences` has the protocol.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Shard, ShardSet};

/// A process, and which of its licences this is. It is one number, which JSON can take as a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Licence(u128);

/// The node that holds each licence, by name.
pub type Licences = BTreeMap<Licence, String>;

/// The shards for whose users a licence may vouch. One that has no scope covers all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// Its holder numbers its requests, from 1.
    pub version: u64,
    pub shards: ShardSet,
}

impl Scope {
    pub fn version_of(scope: Option<&Self>) -> u64 {
        scope.map_or(0, |scope| scope.version)
    }

    pub fn covers(scope: Option<&Self>, shard: Shard) -> bool {
        scope.is_none_or(|scope| scope.shards.contains(shard))
    }
}

impl Licence {
    /// `process` is drawn at random. A name would not do: a paused process may share its successor's.
    pub fn first_of(process: u64) -> Self {
        Self(process.into())
    }

    pub fn process(self) -> u64 {
        self.0 as u64
    }

    /// A process gives up each licence for good before it takes the next.
    pub fn number(self) -> u64 {
        (self.0 >> u64::BITS) as u64
    }

    pub fn next(self) -> Self {
        Self(self.0 + (1 << u64::BITS))
    }
}
