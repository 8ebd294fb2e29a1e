//! Compares Synapse's state groups.
//!
//! A group holds some keys, and may name an earlier group that holds the rest. Two chains that meet
//! differ only in what they hold before that.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use anyhow::Result;
use halyard_model::StateKey;
use itertools::Itertools;
use quick_cache::{Weighter, sync::Cache};
use ruma::OwnedEventId;
use tokio::sync::Semaphore;

use crate::{Pass, database::Parameter};

/// About 200 MB.
const KEYS_CACHED: u64 = 800_000;
/// Each may hold two whole states.
const COMPARISONS_AT_ONCE: usize = 8;
const EDGES: &str = "WITH RECURSIVE chain (later, earlier) AS (
        SELECT state_group, prev_state_group FROM state_group_edges WHERE state_group = $1
        UNION SELECT state_group, prev_state_group FROM state_group_edges JOIN chain ON state_group = earlier
    ) SELECT later, earlier FROM chain";
const KEYS: &str = "SELECT state_group, type, state_key, event_id FROM state_groups_state WHERE state_group = ANY($1)";

type Keys = Arc<HashMap<StateKey, OwnedEventId>>;

pub struct StateGroups {
    cache: Cache<i64, Keys, ByKeys>,
    turns: Semaphore,
}

#[derive(Clone)]
struct ByKeys;

impl Weighter<i64, Keys> for ByKeys {
    fn weight(&self, _: &i64, keys: &Keys) -> u64 {
        keys.len() as u64 + 2
    }
}

impl Default for StateGroups {
    fn default() -> Self {
        // So few items make one shard, in which the state of the largest room fits.
        let cache = Cache::with_weighter(32, KEYS_CACHED, ByKeys);
        Self { cache, turns: Semaphore::new(COMPARISONS_AT_ONCE) }
    }
}

impl StateGroups {
    /// What makes the state `to` of the state `from`, or of the empty one.
    pub async fn changes(
        &self,
        pass: &Pass,
        from: Option<i64>,
        to: i64,
    ) -> Result<BTreeMap<StateKey, Option<OwnedEventId>>> {
        let _turn = self.turns.acquire().await?;
        let old = if let Some(from) = from { self.chain(pass, from).await? } else { Vec::new() };
        let new = self.chain(pass, to).await?;
        let shared = old
            .iter()
            .rev()
            .zip(new.iter().rev())
            .take_while(|(one, other)| one.0 == other.0)
            .count();
        let unshared = [&old, &new].into_iter().flat_map(|chain| &chain[..chain.len() - shared]);
        let keys = unshared.flat_map(|(_, keys)| keys.keys());
        let changed = keys.filter(|key| value(&old, key) != value(&new, key));
        Ok(changed.map(|key| (key.clone(), value(&new, key).cloned())).collect())
    }

    /// The group itself, and then each earlier one.
    async fn chain(&self, pass: &Pass, group: i64) -> Result<Vec<(i64, Keys)>> {
        let edges = pass.database.rows(EDGES, &[Parameter::Number(group)]).await?;
        let mut edges = HashMap::<i64, i64>::from_iter(edges);
        let groups = std::iter::successors(Some(group), |later| edges.remove(later));
        let cached = Vec::from_iter(groups.map(|group| (group, self.cache.get(&group))));
        let unread = Vec::from_iter(cached.iter().filter(|it| it.1.is_none()).map(|it| it.0));
        let mut rows = Vec::new();
        if !unread.is_empty() {
            rows = pass.database.rows(KEYS, &[Parameter::Numbers(unread)]).await?;
        }
        let mut read: HashMap<i64, _> = rows
            .into_iter()
            .map(|(group, kind, key, event)| (group, (StateKey { kind, key }, event)))
            .into_group_map();
        let mut keep = |group| {
            let keys = Keys::new(read.remove(&group).into_iter().flatten().collect());
            self.cache.insert(group, keys.clone());
            keys
        };
        Ok(cached
            .into_iter()
            .map(|(group, keys)| (group, keys.unwrap_or_else(|| keep(group))))
            .collect())
    }
}

fn value<'a>(chain: &'a [(i64, Keys)], key: &StateKey) -> Option<&'a OwnedEventId> {
    chain.iter().find_map(|(_, keys)| keys.get(key))
}
