//! Which shards this worker serves for good. The users of any other are *visitors*.
//!
//! A balancer that doubts a worker scatters its users over all the others, and soon takes them back.
//! So visitors are forgotten quickly, and their shards are not read ahead.

use halyard_model::{Shard, ShardSet};
use rustc_hash::FxHashMap;

/// A shard that is not dealt to this worker is its own once so many users have polled here in so
/// many censuses in a row, which take a minute.
const LASTING_USERS: usize = 4;
const LASTING_CENSUSES: u32 = 6;

/// For each shard that has a user here, how many of them have a request under way.
pub type Census = FxHashMap<Shard, usize>;

#[derive(Default)]
pub struct OwnShards {
    /// `None` while the map has no deal. Nobody is a visitor then.
    pub dealt: Option<ShardSet>,
    lasted: FxHashMap<Shard, u32>,
}

impl OwnShards {
    pub fn has(&self, shard: Shard) -> bool {
        self.dealt.as_ref().is_none_or(|dealt| dealt.contains(shard))
            || self.lasted.get(&shard).is_some_and(|censuses| *censuses >= LASTING_CENSUSES)
    }

    pub fn take_in(&mut self, census: &Census) {
        let peopled = census.iter().filter(|(_, users)| **users >= LASTING_USERS);
        let lasted = |shard| self.lasted.get(shard).map_or(1, |censuses| censuses + 1);
        self.lasted = peopled.map(|(shard, _)| (*shard, lasted(shard))).collect();
    }
}
