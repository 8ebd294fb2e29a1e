//! Decides where each Raft group should be. No IO happens here.
//!
//! In order of urgency: replace replicas on lost or draining nodes, bring groups up to size, even
//! out replicas, and even out leaders. A group changes by one replica at a time, only while it has
//! a leader, and few groups move at once, since each move copies a partition.

use std::collections::{BTreeMap, BTreeSet};

use halyard_model::{ClusterMap, Format, Node, Placement, Role, affinity};
use itertools::Itertools;

use super::liveness::Led;
use crate::Bootstrap;

/// How many replicas each group has, if there are that many nodes.
pub const COPIES: usize = 3;
/// Everything stops with the log, and one of three cannot restart while another is dead.
const LARGE_LOG: usize = 5;

fn copies(role: Role, serving_nodes: usize) -> usize {
    if role == Role::Log && serving_nodes >= LARGE_LOG { LARGE_LOG } else { COPIES }
}

/// What is known about one kind of group, beyond the map.
pub struct Facts<'a> {
    pub role: Role,
    pub nodes: &'a BTreeMap<String, Node>,
    pub is_lost: &'a dyn Fn(&str) -> bool,
    /// The nodes that have no room for another replica.
    pub full: &'a BTreeSet<String>,
    /// One for each group; `None` if it has no leader.
    pub led: &'a [Option<&'a Led>],
}

impl Facts<'_> {
    /// The place of a replica that is yet to be copied to a full disk, which would never end.
    fn stranded(&self, placement: &Placement, led: &Led) -> Option<usize> {
        let is_stranded = |name| self.full.contains(name) && !led.voters.contains(name);
        placement.replicas.iter().position(is_stranded).filter(|_| placement.moving)
    }
}

/// The map of a new cluster.
pub fn first(Bootstrap { nodes, partitions }: Bootstrap) -> Result<ClusterMap, &'static str> {
    let serving = |role| nodes.iter().filter(move |(_, node)| node.serves(role));
    let members = copies(Role::Log, serving(Role::Log).count());
    let log = serving(Role::Log).take(members).map(|(name, _)| name.clone());
    let log = Placement::on(log.collect());
    if log.replicas.is_empty() || serving(Role::Store).next().is_none() {
        return Err("a cluster's first nodes must include a log node and a store node");
    } else if partitions == 0 {
        return Err("a cluster needs at least one partition");
    }

    let mut partitions = vec![Placement::default(); partitions.into()];
    let full = &BTreeSet::new();
    let facts = Facts { role: Role::Store, nodes: &nodes, is_lost: &|_| false, full, led: &[] };
    let mut planner = Planner::new(facts, &mut partitions);
    let mut leads = BTreeMap::<&str, isize>::new();
    for (group, slot) in (0..planner.groups.len()).cartesian_product(0..COPIES) {
        // Nodes that lead little are kept for leading, since swaps alone can get stuck uneven.
        let sign = if slot == 0 { 1 } else { -1 };
        let preference = |node: &str| sign * leads.get(node).unwrap_or(&0);
        if let Some(node) = planner.emptiest_outside_by(group, preference) {
            *leads.entry(node).or_default() += isize::from(slot == 0);
            *planner.load_of(node) += 1;
            planner.groups[group].replicas.push(node.to_owned());
        }
    }
    while planner.shift_a_leader() {}
    let mut map = ClusterMap { version: 1, nodes, partitions, log, ..ClusterMap::default() };
    map.raise_format(Format::NEWEST);
    Ok(map)
}

/// Takes the next few steps towards a whole and even placement.
pub fn improve(facts: Facts, groups: &mut [Placement]) {
    for (placement, led) in groups.iter_mut().zip(facts.led) {
        let wanted = BTreeSet::from_iter(&placement.replicas);
        if led.is_some_and(|led| BTreeSet::from_iter(&led.voters) == wanted) {
            placement.moving = false;
            placement.leaving.clear();
        }
    }
    let mut planner = Planner::new(facts, groups);
    planner.repair();
    while planner.moves < planner.move_limit() / 2 && planner.shift_a_replica() {}
    planner.replace_absent_leaders();
    planner.shift_a_leader();
}

struct Planner<'a> {
    facts: Facts<'a>,
    groups: &'a mut [Placement],
    /// How many replicas each serving node has.
    load: BTreeMap<&'a str, usize>,
    /// Moves under way. One that is stuck, without a leader or without room, does not hold up the others.
    moves: usize,
}

impl<'a> Planner<'a> {
    fn new(facts: Facts<'a>, groups: &'a mut [Placement]) -> Self {
        let held = groups.iter().flat_map(|placement| &placement.replicas).counts();
        let load = (facts.nodes.iter())
            .filter(|(_, node)| node.serves(facts.role))
            .map(|(name, _)| (name.as_str(), held.get(name).copied().unwrap_or(0)))
            .collect();
        let moves = groups
            .iter()
            .zip(facts.led)
            .filter(|(group, led)| {
                group.moving && led.is_some_and(|led| facts.stranded(group, led).is_none())
            })
            .count();
        Self { facts, groups, load, moves }
    }

    fn move_limit(&self) -> usize {
        (self.load.len() / 2).max(4)
    }

    fn load_of(&mut self, node: &str) -> &mut usize {
        self.load.get_mut(node).expect("only serving nodes are given replicas")
    }

    fn is_serving(&self, node: &str) -> bool {
        self.load.contains_key(node)
    }

    /// It looks at every node, which takes too long to do for every group on every tick.
    fn emptiest_outside(&self, group: usize) -> Option<&'a str> {
        self.emptiest_outside_by(group, |_| 0)
    }

    fn emptiest_outside_by(&self, group: usize, tie: impl Fn(&str) -> isize) -> Option<&'a str> {
        let holds = |node: &str| self.groups[group].replicas.iter().any(|held| held == node);
        // Ties differ by group, so that a lost node's replicas are rebuilt from many others.
        let salt = group.to_string();
        let outside =
            self.load.iter().filter(|(node, _)| !holds(node) && !self.facts.full.contains(**node));
        outside
            .min_by_key(|(node, load)| (**load, tie(node), affinity(node, &salt)))
            .map(|(node, _)| *node)
    }

    fn repair(&mut self) {
        let copies = copies(self.facts.role, self.load.len());
        for group in 0..self.groups.len() {
            let Some(led) = self.facts.led[group] else { continue };
            let placement @ Placement { replicas, moving, .. } = &self.groups[group];
            let lost = replicas.iter().position(|name| (self.facts.is_lost)(name));
            let lost = lost.or(self.facts.stranded(placement, led));
            let unwanted = replicas.iter().position(|name| {
                let node = &self.facts.nodes[name];
                node.draining || !node.roles.contains(&self.facts.role)
            });
            let is_wanting = lost.or(unwanted).is_some() || replicas.len() < copies;
            let slot = match moving {
                // A move may be waiting for the very node that was lost, or has filled up.
                true if lost.is_some() => lost,
                false if is_wanting && self.moves < self.move_limit() => lost.or(unwanted),
                _ => continue,
            };
            // A large log shrinks once there are too few nodes for it.
            if let Some(slot) = slot.filter(|_| replicas.len() > copies) {
                self.retire_replica(group, slot);
            } else if let Some(target) = self.emptiest_outside(group) {
                self.move_replica(group, slot, target);
            }
        }
    }

    /// Puts `target` in place of the replica at `slot`, or beside the others.
    fn move_replica(&mut self, group: usize, slot: Option<usize>, target: &str) {
        *self.load_of(target) += 1;
        if let Some(slot) = slot {
            self.retire_replica(group, slot);
        }
        let placement = self.set_moving(group);
        placement.leaving.retain(|leaving| leaving != target);
        placement.replicas.push(target.to_owned());
    }

    fn retire_replica(&mut self, group: usize, slot: usize) {
        let retired = self.set_moving(group).replicas.remove(slot);
        if let Some(load) = self.load.get_mut(retired.as_str()) {
            *load -= 1;
        }
        self.groups[group].leaving.push(retired);
    }

    fn set_moving(&mut self, group: usize) -> &mut Placement {
        let placement = &mut self.groups[group];
        self.moves += usize::from(!std::mem::replace(&mut placement.moving, true));
        placement
    }

    fn is_steady(&self, group: usize) -> bool {
        let placement = &self.groups[group];
        !placement.moving
            && self.facts.led[group].is_some()
            && placement.replicas.iter().all(|name| self.is_serving(name))
    }

    fn shift_a_replica(&mut self) -> bool {
        let with_room = self.load.iter().filter(|(node, _)| !self.facts.full.contains(**node));
        let by_load = with_room.sorted_by_key(|(_, load)| **load).collect_vec();
        let shifts =
            (0..self.groups.len()).filter(|&group| self.is_steady(group)).filter_map(|group| {
                let replicas = &self.groups[group].replicas;
                let is_outside = |node: &str| replicas.iter().all(|held| held != node);
                let (_, least) = by_load.iter().find(|(node, _)| is_outside(node))?;
                let loads = replicas.iter().map(|name| self.load[name.as_str()]);
                // Of equals this takes the last, which spares the leader.
                let (slot, fullest) = loads.enumerate().max_by_key(|(_, load)| *load)?;
                let gap = fullest.checked_sub(**least).filter(|gap| *gap > 1)?;
                Some((gap, slot, group))
            });
        let Some((_, slot, group)) = shifts.max() else { return false };
        let target = self.emptiest_outside(group).expect("a node outside it has less load");
        self.move_replica(group, Some(slot), target);
        true
    }

    /// Prefers the node that took over, so that a failover is not followed by a second one.
    fn replace_absent_leaders(&mut self) {
        for group in 0..self.groups.len() {
            let replicas = &self.groups[group].replicas;
            let Some(led) = self.facts.led[group].filter(|_| !self.is_serving(&replicas[0])) else {
                continue;
            };
            let serving = replicas.iter().positions(|name| self.is_serving(name));
            if let Some(slot) = serving.min_by_key(|&slot| replicas[slot] != led.leader) {
                self.groups[group].replicas.swap(0, slot);
            }
        }
    }

    fn shift_a_leader(&mut self) -> bool {
        let leads = self.groups.iter().map(|placement| &placement.replicas[0]).counts();
        let leads = |name: &String| leads.get(name).copied().unwrap_or(0);
        let settled = self.groups.iter().enumerate().filter(|(_, placement)| !placement.moving);
        let shifts = settled.filter_map(|(group, Placement { replicas, .. })| {
            let serving = replicas.iter().positions(|name| self.is_serving(name));
            let slot = serving.min_by_key(|&slot| leads(&replicas[slot]))?;
            let gap = leads(&replicas[0]).checked_sub(leads(&replicas[slot]))?;
            (gap > 1).then_some((gap, group, slot))
        });
        let Some((_, group, slot)) = shifts.max() else { return false };
        self.groups[group].replicas.swap(0, slot);
        true
    }
}

#[cfg(test)]
mod tests;
