//! Which node suits a replica best. Nodes and groups go by their numbers here.
//!
//! Three things count, in this order:
//!
//! 1. *Crowding*: how many of the group's other replicas are in the node's zone. Nodes without a zone
//!    count as one.
//! 2. *Load*: the weight of the replicas that the node has.
//! 3. *Company*: how many groups it shares with the nodes of those other replicas. A store pays for
//!    each peer on every beat, so stores do best as trios that hold the same groups.

use std::{cmp::Reverse, collections::HashMap};

use halyard_model::Placement;
use itertools::Itertools;

use super::Facts;

/// Takes the replica at `slot` from a group, and adds one on node `to`.
#[derive(Clone, Copy)]
pub struct Shift {
    pub group: usize,
    pub slot: Option<usize>,
    pub to: Option<usize>,
}

pub struct Layout<'a> {
    nodes: Vec<Node<'a>>,
    groups: Vec<Group<'a>>,
    /// How many groups each two nodes share, with the lower number first.
    shared: HashMap<(usize, usize), i64>,
}

struct Node<'a> {
    name: &'a str,
    zone: Option<&'a str>,
    serves: bool,
    has_room: bool,
    load: u64,
    /// Only counted by [`Layout::fill`].
    leads: i64,
    groups: Vec<usize>,
}

struct Group<'a> {
    /// In the order of its placement.
    on: Vec<usize>,
    weight: u64,
    stalled_on: &'a [String],
}

impl<'a> Layout<'a> {
    pub fn new(facts: &Facts<'a>, placements: &[Placement]) -> Self {
        // A group that stalls on several nodes may be at fault itself, so the others heed only its first.
        let stalled =
            facts.led.iter().flatten().filter_map(|led| led.stalled.first()).collect_vec();
        let nodes = facts.nodes.iter().map(|(name, node)| Node {
            name,
            zone: facts.zones.get(name).map(String::as_str),
            serves: node.serves(facts.role),
            has_room: !facts.full.contains(name) && !stalled.contains(&name),
            load: 0,
            leads: 0,
            groups: Vec::new(),
        });
        let mut layout =
            Self { nodes: nodes.collect(), groups: Vec::new(), shared: HashMap::new() };
        for (group, placement) in placements.iter().enumerate() {
            let weight = facts.weights.get(group).copied().unwrap_or(1);
            let led = facts.led.get(group).copied().flatten();
            let stalled_on = led.map_or(&[][..], |led| &led.stalled);
            layout.groups.push(Group { on: Vec::new(), weight, stalled_on });
            for name in &placement.replicas {
                let node = layout.nodes.binary_search_by_key(&&**name, |node| node.name);
                let to = Some(node.expect("a node that holds a replica stays in the map"));
                layout.apply(Shift { group, slot: None, to });
            }
        }
        layout
    }

    pub fn name(&self, node: usize) -> &'a str {
        self.nodes[node].name
    }

    pub fn weight(&self, group: usize) -> u64 {
        self.groups[group].weight
    }

    pub fn serving(&self) -> usize {
        self.nodes.iter().filter(|node| node.serves).count()
    }

    /// How many serving nodes each zone has, if any.
    pub fn zone_sizes(&self) -> Vec<usize> {
        self.nodes.iter().filter(|it| it.serves).counts_by(|it| it.zone).into_values().collect()
    }

    /// A gap of the group's own weight would only be mirrored. The margin is for weights that waver.
    pub fn is_worth_moving(&self, group: usize, gap: u64) -> bool {
        2 * gap > 3 * self.weight(group)
    }

    pub fn apply(&mut self, Shift { group, slot, to }: Shift) {
        let Group { on, weight, .. } = &mut self.groups[group];
        let from = slot.map(|slot| on.remove(slot));
        for (node, change) in [(from, -1), (to, 1)] {
            let Some(node) = node else { continue };
            on.iter().for_each(|&it| *self.shared.entry(pair(node, it)).or_default() += change);
            let Node { load, groups, .. } = &mut self.nodes[node];
            *load = load.saturating_add_signed(change * *weight as i64);
            match change {
                1 => groups.push(group),
                _ => groups.retain(|held| *held != group),
            }
        }
        on.extend(to);
    }

    /// Places a group that has no replica yet, with its preferred leader first.
    pub fn fill(&mut self, group: usize, copies: usize) -> Vec<String> {
        for slot in 0..copies {
            // Nodes that lead little are kept for leading, since swaps alone can get stuck uneven.
            let sign = if slot == 0 { 1 } else { -1 };
            let to = self.best_node(group, None, |node| sign * self.nodes[node].leads);
            to.inspect(|&to| self.nodes[to].leads += i64::from(slot == 0));
            self.apply(Shift { group, slot: None, to });
        }
        self.groups[group].on.iter().map(|&node| self.name(node).to_owned()).collect()
    }

    /// Where the replica at `slot`, or a further one, should go.
    pub fn best_shift(&self, group: usize, slot: Option<usize>) -> Option<Shift> {
        Some(Shift { group, slot, to: Some(self.best_node(group, slot, |_| 0)?) })
    }

    /// The slot of the replica that most crowds its zone, if any does and all zones are known.
    pub fn crowded(&self, group: usize) -> Option<usize> {
        let on = &self.groups[group].on;
        let slots = on.iter().enumerate().map(|(slot, &node)| {
            (self.crowding(group, Some(slot), node), self.nodes[node].load, slot)
        });
        let (crowding, _, slot) = slots.max()?;
        let are_known = || self.nodes.iter().all(|node| node.zone.is_some() || !node.serves);
        (crowding > 0 && are_known()).then_some(slot)
    }

    /// One that spreads a group, or else one that relieves the fullest node that can be relieved.
    pub fn next_shift(&self) -> Option<Shift> {
        let is_whole =
            |&group: &usize| self.groups[group].on.iter().all(|&it| self.nodes[it].serves);
        let spreading = (0..self.groups.len()).filter(is_whole).find_map(|group| {
            let shift = self.best_shift(group, Some(self.crowded(group)?))?;
            self.change_by(shift, Self::crowding).is_some_and(|it| it < 0).then_some(shift)
        });
        let takers = self.nodes.iter().filter(|node| node.serves && node.has_room);
        let least = takers.map(|node| node.load).min()?;
        let relieving = |(from, node): (usize, &Node)| {
            let shifts = node.groups.iter().copied().filter(is_whole).filter_map(|group| {
                let is_worth = |load| self.is_worth_moving(group, node.load.saturating_sub(load));
                let slot = self.groups[group].on.iter().position(|&it| it == from);
                let shift = is_worth(least).then(|| self.best_shift(group, slot))??;
                let is_spread = self.change_by(shift, Self::crowding)? <= 0;
                (is_spread && is_worth(self.nodes[shift.to?].load)).then_some(shift)
            });
            // Of equals, a leader is spared.
            shifts.max_by_key(|&shift| (self.change_by(shift, Self::company), shift.slot))
        };
        let fullest_first = self.nodes.iter().enumerate().sorted_by_key(|(_, it)| Reverse(it.load));
        spreading.or_else(|| fullest_first.into_iter().find_map(relieving))
    }

    fn best_node(
        &self,
        group: usize,
        slot: Option<usize>,
        tie: impl Fn(usize) -> i64,
    ) -> Option<usize> {
        let is_open = |&node: &usize| {
            let Node { name, serves, has_room, .. } = self.nodes[node];
            let Group { on, stalled_on, .. } = &self.groups[group];
            serves && has_room && !on.contains(&node) && stalled_on.iter().all(|it| it != name)
        };
        let open = (0..self.nodes.len()).filter(is_open);
        let best = open.min_set_by_key(|&it| (self.crowding(group, slot, it), self.nodes[it].load));
        best.into_iter().min_by_key(|&node| (-self.company(group, slot, node), tie(node)))
    }

    /// The nodes of the group's replicas, but for the one at `slot`.
    fn others(&self, group: usize, slot: Option<usize>) -> impl Iterator<Item = usize> {
        let on = self.groups[group].on.iter().enumerate();
        on.filter(move |(at, _)| Some(*at) != slot).map(|(_, node)| *node)
    }

    fn crowding(&self, group: usize, slot: Option<usize>, node: usize) -> i64 {
        let zone = self.nodes[node].zone;
        self.others(group, slot).filter(|&other| self.nodes[other].zone == zone).count() as i64
    }

    fn company(&self, group: usize, slot: Option<usize>, node: usize) -> i64 {
        self.others(group, slot).filter_map(|other| self.shared.get(&pair(node, other))).sum()
    }

    fn change_by(
        &self,
        Shift { group, slot, to }: Shift,
        measure: fn(&Self, usize, Option<usize>, usize) -> i64,
    ) -> Option<i64> {
        let from = self.groups[group].on[slot?];
        Some(measure(self, group, slot, to?) - measure(self, group, slot, from))
    }
}

fn pair(one: usize, other: usize) -> (usize, usize) {
    (one.min(other), one.max(other))
}
