//! What the keeper has heard from each node, and what that makes of the map's list of nodes.
//!
//! Time is counted in the keeper's own ticks, so a jump of the clock or a pause of its process
//! declares nobody dead. A new leader starts every node's silence from zero.
//!
//! A report may have lain in a paused relay since before its node stopped. So it brings a node back only if
//! that knew that the map had given it up.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halyard_cluster::calls::{Leading, Report, is_listed_live};
use halyard_model::{ClusterMap, Format, Node, PartitionId};

use super::stalls::Stalls;

/// Six missed heartbeats. Callers fail over long before this; it only saves them the detour.
pub const DEAD_AFTER: Duration = Duration::from_secs(3);
/// Reports that are further apart than this do not show that their node still runs.
const STEADY_WITHIN: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Liveness {
    pub stalls: Stalls,
    now: Duration,
    heard: BTreeMap<String, (Node, Duration)>,
    /// Of the nodes that wrongly take themselves to be live in the map: when they began to report so, and last did.
    unaware: BTreeMap<String, (Duration, Duration)>,
    full: BTreeSet<String>,
    formats: BTreeMap<String, Format>,
    zones: BTreeMap<String, Option<String>>,
    led: BTreeMap<PartitionId, (Led, Duration)>,
}

/// A Raft group as its leader described it.
#[derive(Clone, Debug, Default)]
pub struct Led {
    pub leader: String,
    pub voters: Vec<String>,
    pub bytes: u64,
    /// See [`Leading::has_other_half`].
    pub has_other_half: bool,
    /// The nodes to which it could not be copied, with the first one first.
    pub stalled: Vec<String>,
}

impl Liveness {
    pub fn tick(&mut self, elapsed: Duration) {
        self.now += elapsed;
        self.stalls.tick(elapsed);
        self.unaware.retain(|_, (_, last)| self.now <= *last + STEADY_WITHIN);
    }

    /// Whether a report may be from before the map gave its node up. A node whose own map does not
    /// follow this one, as after a forced recovery, is believed once it has kept reporting.
    pub fn doubts(&mut self, map: &ClusterMap, Report { name, node, format, .. }: &Report) -> bool {
        if !node.live || *format < Format(8) || is_listed_live(map, name, &node.address) {
            return false;
        }
        let (since, last) = self.unaware.entry(name.clone()).or_insert((self.now, self.now));
        *last = self.now;
        self.now < *since + DEAD_AFTER
    }

    pub fn hear(&mut self, map: &ClusterMap, report: Report) {
        let Report { name, node, zone, format, leading, is_full, .. } = report;
        // A name passes to another address only once its holder is dead.
        if map.nodes.get(&name).is_some_and(|held| held.live && held.address != node.address) {
            return;
        }
        for (partition, Leading { voters, bytes, has_other_half }) in leading {
            let stalled = self.stalls.of(Some(partition));
            let led = Led { leader: name.clone(), voters, bytes, has_other_half, stalled };
            self.led.insert(partition, (led, self.now));
        }
        match is_full {
            true => self.full.insert(name.clone()),
            false => self.full.remove(&name),
        };
        self.formats.insert(name.clone(), format);
        self.zones.insert(name.clone(), zone);
        self.heard.insert(name, (node, self.now));
    }

    pub fn update_nodes(&mut self, map: &mut ClusterMap) {
        for (name, (node, _)) in &self.heard {
            if self.silence(name) < DEAD_AFTER {
                let draining = map.nodes.get(name).is_some_and(|listed| listed.draining);
                map.nodes.insert(name.clone(), Node { live: true, draining, ..node.clone() });
                if map.zone_of(name) != self.zones[name].as_deref() {
                    map.set_zone(name, self.zones[name].clone());
                }
            }
        }
        for (name, node) in &mut map.nodes {
            node.live &= self.silence(name) < DEAD_AFTER;
        }
        self.heard.retain(|name, _| map.nodes.contains_key(name));
        self.zones.retain(|name, _| map.nodes.contains_key(name));
        self.formats.retain(|name, _| map.nodes.contains_key(name));
    }

    /// The newest that the node knows. A silent one may come back with any build.
    pub fn format_of(&self, name: &str) -> Option<Format> {
        self.formats.get(name).copied().filter(|_| self.silence(name) < DEAD_AFTER)
    }

    /// Whether this leader too has waited for it in vain.
    pub fn is_silent(&self, name: &str) -> bool {
        self.silence(name) >= DEAD_AFTER
    }

    /// The nodes whose disks were full when they last reported.
    pub fn full(&self) -> &BTreeSet<String> {
        &self.full
    }

    /// `None` if no node has lately claimed to lead the partition.
    pub fn led(&self, partition: PartitionId) -> Option<&Led> {
        let (led, at) = self.led.get(&partition)?;
        (self.now - *at < DEAD_AFTER).then_some(led)
    }

    fn silence(&self, name: &str) -> Duration {
        self.now - self.heard.get(name).map_or(Duration::ZERO, |(_, at)| *at)
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::Role;

    use super::*;

    fn report(name: &str, address: &str) -> Report {
        let node = Node::new(address, [Role::Store]);
        Report {
            name: name.into(),
            node,
            zone: None,
            format: Format::NEWEST,
            licensing: Default::default(),
            leading: BTreeMap::new(),
            is_full: false,
            strain: None,
        }
    }

    fn after_hearing(address: &str) -> (Liveness, ClusterMap) {
        let (mut liveness, mut map) = (Liveness::default(), ClusterMap::default());
        liveness.hear(&map, report("a", address));
        liveness.update_nodes(&mut map);
        (liveness, map)
    }

    #[test]
    fn a_silent_node_is_dead() {
        let (mut liveness, mut map) = after_hearing("here");
        assert!(map.nodes["a"].live && !liveness.is_silent("a"));
        liveness.tick(DEAD_AFTER);
        liveness.update_nodes(&mut map);
        assert!(!map.nodes["a"].live && liveness.is_silent("a"));
    }

    #[test]
    fn a_report_from_before_a_node_was_given_up_does_not_bring_it_back() {
        let (mut liveness, mut map) = after_hearing("here");
        let mut old = report("a", "here");
        assert!(!liveness.doubts(&map, &old));
        map.nodes.get_mut("a").unwrap().live = false;
        assert!(liveness.doubts(&map, &old));
        map.nodes.clear();
        let mut doubts_after = |ms| {
            liveness.tick(Duration::from_millis(ms));
            liveness.doubts(&map, &old)
        };
        assert!([0, 0, 2000, 2000, 1000, 1000].into_iter().all(&mut doubts_after));
        assert!(!doubts_after(1000), "it keeps reporting");

        old.node.live = false;
        assert!(!Liveness::default().doubts(&map, &old), "it knows that it must join again");
    }

    #[test]
    fn a_new_leader_neither_kills_nor_revives_nodes_that_it_has_not_heard() {
        let (_, mut map) = after_hearing("here");
        map.nodes.insert("b".into(), Node { live: false, ..Node::new("there", [Role::Store]) });
        let before = map.clone();
        Liveness::default().update_nodes(&mut map);
        assert_eq!(map, before);
    }

    #[test]
    fn a_name_moves_to_a_new_address_only_after_its_holder_died() {
        let (mut liveness, mut map) = after_hearing("here");
        for expected in ["here", "there"] {
            liveness.hear(&map, report("a", "there"));
            liveness.update_nodes(&mut map);
            assert_eq!(map.nodes["a"].address, expected);
            liveness.tick(DEAD_AFTER);
            liveness.update_nodes(&mut map);
        }
    }
}
