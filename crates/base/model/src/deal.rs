//! The *deal*: which workers hold each shard. It is part of the map.
//!
//! A shard has one owner, and usually one standby in another zone. A holder is *warm* once it has said
//! that it can answer the shard's users from memory. The deal is advice: any worker answers any
//! user correctly, so a missing, stale or wrong holder costs only time.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Added, ClusterMap, Licence, Role, Scope, Shard, ShardSet};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deal {
    /// By the worker's name. None is empty.
    pub holdings: BTreeMap<String, Arc<Holding>>,
    /// How many versions of the map have changed nothing but the deal.
    pub versions: u64,
    /// Of listed licences. Unlike the rest of the deal they bind, and change only at their holder's request.
    pub scopes: BTreeMap<Licence, Arc<Scope>>,
}

/// One worker's part of the deal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// It serves their polls and writes, and sends their pushes.
    pub owned: ShardSet,
    /// It is their standby, or will be once it has filled them. None is also owned.
    pub spare: ShardSet,
    /// Those of both that it has not reported warm, or has lost since.
    pub cold: ShardSet,
    /// Those of both that it gives up once their other holders are warm.
    pub going: ShardSet,
    /// It has been told to stop. It keeps its places, since it is likely to start again.
    pub is_stopping: bool,
    pub added: Added<(), 7>,
}

impl Holding {
    pub fn held(&self) -> ShardSet {
        &self.owned | &self.spare
    }

    pub fn warm(&self) -> ShardSet {
        &self.held() - &self.cold
    }

    pub fn holds(&self, shard: Shard) -> bool {
        self.owned.contains(shard) || self.spare.contains(shard)
    }

    pub fn is_warm(&self, shard: Shard) -> bool {
        self.holds(shard) && !self.cold.contains(shard)
    }
}

impl Deal {
    /// One range for each worker, in the order of the numbers in their names, and no standbys.
    pub fn even<'a>(workers: impl IntoIterator<Item = &'a String>) -> Self {
        let mut workers = Vec::from_iter(workers);
        workers.sort_by_key(|name| (name.len(), *name));
        let start = |nth| (nth * usize::from(Shard::COUNT) / workers.len()) as u16;
        let holding = |nth| {
            let owned = ShardSet::from_iter((start(nth)..start(nth + 1)).map(Shard));
            Arc::new(Holding { cold: owned.clone(), owned, ..Holding::default() })
        };
        let holdings =
            workers.iter().enumerate().map(|(nth, name)| ((*name).clone(), holding(nth)));
        Self { holdings: holdings.collect(), ..Self::default() }
    }

    /// Empty if the worker has no part.
    pub fn holding(&self, worker: &str) -> Arc<Holding> {
        self.holdings.get(worker).cloned().unwrap_or_default()
    }

    /// This and the next two look at every worker.
    pub fn owner(&self, shard: Shard) -> Option<&str> {
        self.holders(shard).find(|(_, it)| it.owned.contains(shard)).map(|(name, _)| name)
    }

    pub fn holders(&self, shard: Shard) -> impl Iterator<Item = (&str, &Holding)> {
        let holders = self.holdings.iter().filter(move |(_, holding)| holding.holds(shard));
        holders.map(|(name, holding)| (name.as_str(), &**holding))
    }

    /// A warm holder from which `taker` can copy the shard: the owner, if that is one.
    pub fn source(&self, shard: Shard, taker: &str) -> Option<&str> {
        let warm = self.holders(shard).filter(|(name, it)| *name != taker && it.is_warm(shard));
        warm.max_by_key(|(_, it)| it.owned.contains(shard)).map(|(name, _)| name)
    }

    /// Takes each scope that is later than its licence's, and drops those of licences that `map` does not list.
    pub fn with_scopes(
        &self,
        map: &ClusterMap,
        asked: impl IntoIterator<Item = (Licence, Scope)>,
    ) -> Self {
        let mut scopes = self.scopes.clone();
        for (licence, scope) in asked {
            if scopes.get(&licence).is_none_or(|known| known.version < scope.version) {
                scopes.insert(licence, Arc::new(scope));
            }
        }
        scopes.retain(|licence, _| map.licences().contains_key(licence));
        Self { scopes, ..self.clone() }
    }

    /// What a change of the map carries: the holdings that differ, with an empty one for each that is gone.
    /// Scopes go likewise, and one that is gone has version 0.
    pub(crate) fn changed_since(&self, before: &Self) -> Self {
        let changed = crate::map_change::difference(&before.holdings, &self.holdings);
        let holdings = changed.into_iter().map(|(name, now)| (name, now.unwrap_or_default()));
        let gone = || Arc::new(Scope { version: 0, shards: ShardSet::default() });
        let scopes = crate::map_change::difference(&before.scopes, &self.scopes).into_iter();
        let scopes = scopes.map(|(licence, now)| (licence, now.unwrap_or_else(gone))).collect();
        Self { holdings: holdings.collect(), scopes, ..*self }
    }

    pub(crate) fn with(&self, changed: &Self) -> Self {
        let mut holdings = self.holdings.clone();
        for (name, holding) in &changed.holdings {
            match **holding == Holding::default() {
                true => holdings.remove(name),
                false => holdings.insert(name.clone(), holding.clone()),
            };
        }
        let mut scopes = self.scopes.clone();
        scopes.extend(changed.scopes.clone());
        scopes.retain(|_, scope| scope.version > 0);
        Self { holdings, scopes, ..*changed }
    }
}

impl ClusterMap {
    /// `None` until the cluster has a worker.
    pub fn deal(&self) -> Option<&Arc<Deal>> {
        self.added.get()?.deal.get()
    }

    pub fn set_deal(&mut self, deal: Arc<Deal>) {
        self.edit_additions(|added| added.deal = Added::new(deal));
    }

    pub fn scope_of(&self, licence: Licence) -> Option<&Scope> {
        Some(self.deal()?.scopes.get(&licence)?)
    }

    /// Where requests go, also while there is no deal.
    pub fn deal_or_even(&self) -> Arc<Deal> {
        self.deal().cloned().unwrap_or_else(|| {
            let workers = self.nodes.iter().filter(|(_, node)| node.roles.contains(&Role::Sync));
            Arc::new(Deal::even(workers.filter(|(_, node)| !node.draining).map(|(name, _)| name)))
        })
    }

    /// Grows with every change but those of the deal alone, which are many.
    pub fn version_without_deal(&self) -> u64 {
        self.version.wrapping_sub(self.deal().map_or(0, |deal| deal.versions))
    }
}
