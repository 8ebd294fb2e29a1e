//! What turns one version of the cluster's map into the next. A large map has a thousand nodes,
//! and every node holds it, so only the difference travels.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Added, ClusterMap, Deal, Licence, MapAdditions, Node, PartitionId, Placement};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapChange {
    /// Of the map after the change, which applies only to the version just before.
    pub version: u64,
    /// `None` removes the node.
    pub(crate) nodes: Vec<(String, Option<Node>)>,
    pub(crate) partitions: Vec<(PartitionId, Placement)>,
    pub(crate) log: Placement,
    pub(crate) added: Added<MapAdditions, 5>,
    /// By node.
    pub(crate) zones: Vec<(String, Option<String>)>,
    /// With its holder, or `None` if it is retired.
    pub(crate) licences: Vec<(Licence, Option<String>)>,
}

impl MapChange {
    /// The change that gives the version after `before` the contents of `after`.
    pub fn between(before: &ClusterMap, after: &ClusterMap) -> Self {
        let partitions = (after.partition_ids().zip(&after.partitions).zip(&before.partitions))
            .filter(|((_, now), was)| now != was)
            .map(|((id, now), _)| (id, now.clone()));
        let dealt = after.deal().filter(|now| before.deal() != Some(now));
        let dealt = dealt.map(|now| now.changed_since(&before.deal().cloned().unwrap_or_default()));
        Self {
            version: before.version + 1,
            nodes: difference(&before.nodes, &after.nodes),
            partitions: partitions.collect(),
            log: after.log.clone(),
            zones: difference(before.zones(), after.zones()),
            licences: difference(before.licences(), after.licences()),
            added: after.additions_with(dealt),
        }
    }

    pub fn follows(&self, map: &ClusterMap) -> bool {
        let exists = |(id, _): &(PartitionId, _)| usize::from(id.0) < map.partitions.len();
        self.version == map.version + 1 && self.partitions.iter().all(exists)
    }

    /// `map` must be one that this change [follows](Self::follows).
    pub fn apply_to(&self, map: &mut ClusterMap) {
        for (name, node) in &self.nodes {
            match node {
                Some(node) => map.nodes.insert(name.clone(), node.clone()),
                None => map.nodes.remove(name),
            };
        }
        for (id, placement) in &self.partitions {
            map.partitions[usize::from(id.0)] = placement.clone();
        }
        self.zones.iter().for_each(|(name, zone)| map.set_zone(name, zone.clone()));
        self.licences
            .iter()
            .for_each(|(licence, holder)| map.set_licence(*licence, holder.clone()));
        map.log = self.log.clone();
        let before = map.deal().cloned();
        map.added = self.added.clone();
        if let Some(changed) = self.dealt() {
            map.set_deal(before.unwrap_or_default().with(changed).into());
        } else if let Some(before) = before {
            map.set_deal(before);
        }
        map.version = self.version;
    }

    fn dealt(&self) -> Option<&Deal> {
        Some(self.added.get()?.deal.get()?)
    }

    /// How many nodes, groups and holdings it describes.
    pub fn entries(&self) -> usize {
        let holdings = self.dealt().map_or(0, |deal| deal.holdings.len());
        self.nodes.len() + self.partitions.len() + holdings + 1
    }
}

/// The entries that are new or changed, and then `None` for each that is gone.
pub(crate) fn difference<K: Ord + Clone, V: PartialEq + Clone>(
    before: &BTreeMap<K, V>,
    after: &BTreeMap<K, V>,
) -> Vec<(K, Option<V>)> {
    let changed = after.iter().filter(|(key, value)| before.get(key) != Some(value));
    let removed = before.keys().filter(|key| !after.contains_key(key));
    let changed = changed.map(|(key, value)| (key.clone(), Some(value.clone())));
    changed.chain(removed.map(|key| (key.clone(), None))).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::Role;

    #[test]
    fn a_change_holds_only_what_differs_and_applies_only_once() {
        let node = |n| (format!("node-{n}"), Node::new(format!("host-{n}"), [Role::Store]));
        let (nodes, partitions) = ((0..1000).map(node).collect(), vec![Placement::default(); 300]);
        let mut map = ClusterMap { version: 7, nodes, partitions, ..ClusterMap::default() };
        ["node-1", "node-2"].iter().for_each(|name| map.set_zone(name, Some("a".into())));
        let licence = Licence::first_of(7);
        map.set_licence(licence, Some("node-1".into()));
        let mut after = ClusterMap { version: 8, ..map.clone() };
        after.set_licence(licence, None);
        after.set_licence(licence.next(), Some("node-1".into()));
        after.set_zone("node-1", None);
        after.set_zone("node-1000", Some("b".into()));
        after.nodes.extend([node(1000)]);
        after.nodes.remove("node-1");
        after.nodes.get_mut("node-2").unwrap().live = false;
        after.partitions[9] = Placement::on(vec!["node-3".into()]);
        after.log = Placement::on(vec!["node-4".into()]);
        after.raise_format(crate::Format(9));

        let change = MapChange::between(&map, &after);
        assert_eq!(change.entries(), 5);
        assert!(change.follows(&map));
        change.apply_to(&mut map);
        assert!(map == after && !change.follows(&map));
    }

    #[test]
    fn a_change_carries_only_the_holdings_that_differ() {
        let names = Vec::from_iter((0..500).map(|n| format!("sync-{n}")));
        let mut map = ClusterMap::default();
        map.raise_format(crate::Format::OLDEST_WRITTEN);

        let mut bytes_to = |deal: &Deal| {
            let mut after = ClusterMap { version: map.version + 1, ..map.clone() };
            after.set_deal(deal.clone().into());
            let bytes = postcard::to_stdvec(&MapChange::between(&map, &after)).unwrap();
            postcard::from_bytes::<MapChange>(&bytes).unwrap().apply_to(&mut map);
            assert_eq!(map, after);
            bytes.len()
        };
        let mut deal = Deal::even(&names);
        assert!((5000..12_000).contains(&bytes_to(&deal)));
        assert!(bytes_to(&deal) < 20);
        let holding = deal.holdings.remove("sync-7").unwrap();
        deal.holdings.insert("sync-500".into(), holding);
        assert!(bytes_to(&deal) < 70);
        let scope = Arc::new(crate::Scope { version: 1, shards: crate::ShardSet::all() });
        deal.scopes.extend((0..500).map(|nth| (Licence::first_of(nth), scope.clone())));
        assert!(bytes_to(&deal) > 2000);
        deal.scopes.pop_first();
        assert!(bytes_to(&deal) < 30);
    }
}
