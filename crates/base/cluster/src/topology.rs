//! Whom a node should ask, going by the map. No IO happens here.
//!
//! Relays form a tree under the log, in the order of their names. A relay only ever asks relays
//! with earlier names, so nodes that hold different maps still cannot form a loop.

use std::{cmp::Reverse, sync::Arc};

use halyard_model::{ClusterMap, Node, Placement, Role, affinity};
use itertools::Itertools;

/// How many relays the log's leader feeds.
const TOP_RELAYS: usize = 4;
/// How many relays one relay feeds.
const RELAY_FAN_OUT: usize = 8;
/// How many relays a node tries before it turns to the log itself.
const RELAYS_TRIED: usize = 3;
/// Few, so that an outage does not make every node connect to every other.
const GO_BETWEENS: usize = 3;

/// The addresses of the relays that `name` should use, best first.
pub fn relays_for(map: &ClusterMap, name: &str, own: &Node) -> Vec<String> {
    if own.roles.contains(&Role::Log) {
        return Vec::new();
    }
    // On a node of the log, the log itself serves the calls that a relay would.
    let mut relays: Vec<_> = (map.nodes.iter())
        .filter(|(_, node)| node.serves(Role::Relay) && !node.roles.contains(&Role::Log))
        .collect();
    if own.roles.contains(&Role::Relay) {
        let earlier = relays.partition_point(|(relay, _)| relay.as_str() < name);
        let Some(below_top) = earlier.checked_sub(TOP_RELAYS) else { return Vec::new() };
        relays.truncate(earlier);
        relays.rotate_left(below_top / RELAY_FAN_OUT);
    } else {
        // A relay that feeds relays is spared other readers.
        relays.drain(..relays.len().saturating_sub(TOP_RELAYS).div_ceil(RELAY_FAN_OUT));
        relays.sort_by_cached_key(|(relay, _)| Reverse(affinity(relay, name)));
    }
    relays.iter().take(RELAYS_TRIED).map(|(_, node)| node.address.clone()).collect()
}

/// Whom `name` should ask to pass a call on, when it reaches no member of a group. Nodes with its
/// own roles come first, since a store that still leads a partition reaches other stores.
pub fn go_betweens_for(map: &ClusterMap, name: &str, own: &Node) -> Arc<[String]> {
    let others = map.nodes.iter().filter(|(other, node)| node.live && *other != name);
    let nearest = others.k_smallest_by_key(GO_BETWEENS, |(other, node)| {
        (node.roles != own.roles, affinity(other, name))
    });
    nearest.map(|(_, node)| node.address.clone()).collect()
}

/// A group's addresses, with the preferred leader first and the dead last.
pub fn leader_candidates(map: &ClusterMap, placement: &Placement) -> Vec<String> {
    addresses_by(map, placement, |_, node| !node.live)
}

/// A group's addresses for a read: this node if it is one, else in an order that differs from
/// reader to reader. Replicas that are being moved come after those that surely have the data.
pub fn read_candidates(map: &ClusterMap, placement: &Placement, reader: &str) -> Vec<String> {
    addresses_by(map, placement, |name, node| {
        let leaving = placement.leaving.iter().any(|leaving| leaving == name);
        (!node.live, leaving, name != reader, affinity(name, reader))
    })
}

fn addresses_by<Key: Ord>(
    map: &ClusterMap,
    placement: &Placement,
    key: impl Fn(&str, &Node) -> Key,
) -> Vec<String> {
    let holders = placement.holders().filter_map(|name| map.nodes.get_key_value(name));
    let sorted = holders.sorted_by_key(|(name, node)| key(name, node));
    sorted.map(|(_, node)| node.address.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map_of(role: Role, count: usize) -> ClusterMap {
        let names = (0..count).map(|n| format!("node-{n:03}"));
        let nodes = names.map(|name| (name.clone(), Node::new(name, [role]))).collect();
        ClusterMap { nodes, ..ClusterMap::default() }
    }

    #[test]
    fn many_relays_form_a_tree_with_few_children_each_and_no_loop() {
        let map = map_of(Role::Relay, 100);
        let parents = map.nodes.iter().map(|(name, node)| {
            let sources = relays_for(&map, name, node);
            assert!(sources.iter().all(|source| source < name));
            sources.first().cloned()
        });
        let children = parents.counts();
        assert_eq!(children[&None], TOP_RELAYS);
        assert!(children.values().all(|&count| count <= RELAY_FAN_OUT));
        let worker = Node::new("worker", [Role::Sync]);
        let mut used = (0..1000).flat_map(|n| relays_for(&map, &format!("sync-{n}"), &worker));
        assert!(used.all(|relay| !children.contains_key(&Some(relay))));
    }

    #[test]
    fn a_dead_relay_moves_only_its_own_readers() {
        let mut map = map_of(Role::Relay, 4);
        let worker = Node::new("worker", [Role::Sync]);
        let choices = |map: &ClusterMap| -> Vec<_> {
            (0..100).map(|n| relays_for(map, &format!("sync-{n}"), &worker).remove(0)).collect()
        };
        let before = choices(&map);
        assert_eq!(before.iter().unique().count(), 4);
        map.nodes.get_mut("node-002").unwrap().live = false;
        for (before, after) in before.iter().zip(choices(&map)) {
            assert_eq!(*before != after, before == "node-002");
        }
    }

    #[test]
    fn a_read_prefers_its_own_node_and_leaves_the_dead_for_last() {
        let mut map = map_of(Role::Store, 3);
        map.nodes.get_mut("node-000").unwrap().live = false;
        let placement = Placement::on(map.nodes.keys().cloned().collect());
        let order = read_candidates(&map, &placement, "node-002");
        assert_eq!(order, ["node-002", "node-001", "node-000"]);
    }
}
