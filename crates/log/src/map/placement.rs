//! Decides where each Raft group should be. No IO happens here.
//!
//! In order of urgency: replace replicas on lost or draining nodes, bring groups up to size, spread
//! each over the zones, even out replicas, and even out leaders. A group changes by one replica at a
//! time, only while it has a leader, and few groups move at once, since each move copies a partition.

mod layout;

use std::collections::{BTreeMap, BTreeSet};

use halyard_model::{ClusterMap, Format, Node, Placement, Role, Zones};

use self::layout::{Layout, Shift};
use super::liveness::Led;
use crate::Bootstrap;

/// How many replicas each group has, if there are that many nodes.
pub const COPIES: usize = 3;
/// Everything stops with the log, and one of three cannot restart while another is dead.
const LARGE_LOG: usize = 5;

/// What is known about one kind of group, beyond its placements.
pub struct Facts<'a> {
    pub role: Role,
    pub nodes: &'a BTreeMap<String, Node>,
    pub zones: &'a Zones,
    /// It has been down for so long that its replicas should be rebuilt.
    pub is_lost: &'a dyn Fn(&str) -> bool,
    /// The nodes that have no room for another replica.
    pub full: &'a BTreeSet<String>,
    /// One for each group; `None` if it has no leader. Such a group is left alone.
    pub led: &'a [Option<&'a Led>],
    /// One for each group, or none if all weigh the same.
    pub weights: &'a [u64],
}

impl Facts<'_> {
    /// The place of a replica that is yet to be copied to a full disk, to a node that is down and
    /// drained, or to one that takes nothing. That would never end.
    fn stranded(&self, placement: &Placement, led: &Led) -> Option<usize> {
        let is_stranded = |name: &String| {
            let node = &self.nodes[name];
            let is_stuck = self.full.contains(name) || led.stalled.contains(name);
            (is_stuck || node.draining && !node.live) && !led.voters.contains(name)
        };
        placement.replicas.iter().position(is_stranded).filter(|_| placement.moving)
    }

    /// While a node may yet return, or a group's weight is unknown, a move could prove needless.
    fn is_calm(&self) -> bool {
        let is_away = |(name, node): (&String, &Node)| {
            !node.live && !node.draining && node.roles.contains(&self.role) && !(self.is_lost)(name)
        };
        !self.nodes.iter().any(is_away) && self.led.iter().all(Option::is_some)
    }
}

/// The map of a new cluster.
pub fn first(
    Bootstrap { nodes, zones, partitions }: Bootstrap,
) -> Result<ClusterMap, &'static str> {
    if [Role::Log, Role::Store].iter().any(|role| !nodes.values().any(|it| it.serves(*role))) {
        return Err("a cluster's first nodes must include a log node and a store node");
    } else if partitions == 0 {
        return Err("a cluster needs at least one partition");
    }
    let place = |role, count| {
        let (is_lost, full) = (&|_: &str| false, &BTreeSet::new());
        let facts =
            Facts { role, nodes: &nodes, zones: &zones, is_lost, full, led: &[], weights: &[] };
        let mut groups = vec![Placement::default(); count];
        let mut planner = Planner::new(facts, &mut groups);
        for group in 0..count {
            planner.groups[group].replicas = planner.layout.fill(group, planner.copies());
        }
        while planner.shift_a_leader() {}
        groups
    };
    let (log, partitions) = (place(Role::Log, 1).remove(0), place(Role::Store, partitions.into()));
    let mut map = ClusterMap { version: 1, nodes, partitions, log, ..ClusterMap::default() };
    zones.into_iter().for_each(|(name, zone)| map.set_zone(&name, Some(zone)));
    map.raise_format(Format::OLDEST_WRITTEN);
    Ok(map)
}

/// Takes the next few steps towards a whole, spread and even placement.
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
    if planner.facts.is_calm() {
        planner.spread_and_even_out();
    }
    planner.replace_absent_leaders();
    planner.shift_a_leader();
}

struct Planner<'a> {
    facts: Facts<'a>,
    groups: &'a mut [Placement],
    layout: Layout<'a>,
    /// Moves under way. One that is stuck, without a leader or without room, does not hold up the others.
    moves: usize,
}

impl<'a> Planner<'a> {
    fn new(facts: Facts<'a>, groups: &'a mut [Placement]) -> Self {
        let moves = groups
            .iter()
            .zip(facts.led)
            .filter(|(group, led)| {
                group.moving && led.is_some_and(|led| facts.stranded(group, led).is_none())
            })
            .count();
        Self { layout: Layout::new(&facts, groups), facts, groups, moves }
    }

    /// A large log must not be what keeps a zone from being lost.
    fn copies(&self) -> usize {
        let zones = self.layout.zone_sizes();
        let most = if zones.len() < COPIES { LARGE_LOG } else { LARGE_LOG / 2 };
        let room: usize = zones.into_iter().map(|size| size.min(most)).sum();
        if self.facts.role == Role::Log && room >= LARGE_LOG { LARGE_LOG } else { COPIES }
    }

    fn move_limit(&self) -> usize {
        (self.layout.serving() / 2).max(4)
    }

    fn is_serving(&self, node: &str) -> bool {
        self.facts.nodes[node].serves(self.facts.role)
    }

    fn repair(&mut self) {
        let (copies, move_limit) = (self.copies(), self.move_limit());
        let has_zones_to_spare = self.layout.zone_sizes().len() >= COPIES;
        for group in 0..self.groups.len() {
            let Some(led) = self.facts.led[group] else { continue };
            let placement @ Placement { replicas, moving, .. } = &self.groups[group];
            let lost = replicas.iter().position(|name| (self.facts.is_lost)(name));
            let lost = lost.or(self.facts.stranded(placement, led));
            let node = |slot: usize| &self.facts.nodes[&replicas[slot]];
            let unwanted = (0..replicas.len())
                .filter(|&it| node(it).draining || !node(it).roles.contains(&self.facts.role))
                .min_by_key(|&it| node(it).live);
            // A large log shrinks once there are too few nodes for it, or too few in some zone.
            let is_large = replicas.len() > copies;
            let may_thin = is_large && has_zones_to_spare && self.is_steady(group);
            let unwanted = unwanted.or_else(|| self.layout.crowded(group).filter(|_| may_thin));
            let is_wanting = lost.or(unwanted).is_some() || replicas.len() < copies;
            let slot = match moving {
                // A move may be waiting for the very node that was lost, or has filled up.
                true if lost.is_some() => lost,
                false if is_wanting && self.moves < move_limit => lost.or(unwanted),
                _ => continue,
            };
            // The group would never make a change that leaves it without a majority.
            let can_spare = |slot| {
                let live = (0..replicas.len()).filter(|&it| it != slot && node(it).live).count();
                !node(slot).live || 2 * live >= replicas.len()
            };
            let shift = match slot {
                Some(it) if is_large && can_spare(it) => Some(Shift { group, slot, to: None }),
                _ => self.layout.best_shift(group, slot).or_else(|| self.hand_over(group, slot?)),
            };
            if let Some(shift) = shift {
                self.layout.apply(shift);
                self.begin(shift);
            }
        }
    }

    /// A group of one grows as soon as the node that is to replace its own has joined. So a group of
    /// two may shrink, if an operator has drained every node but one.
    fn hand_over(&self, group: usize, slot: usize) -> Option<Shift> {
        let (Placement { replicas, moving, .. }, role) = (&self.groups[group], self.facts.role);
        let staying =
            self.facts.nodes.iter().filter(|it| it.1.roles.contains(&role) && !it.1.draining);
        let heir = (replicas.len() == 2 && !moving).then(|| &replicas[1 - slot])?;
        (self.is_serving(heir) && staying.map(|(name, _)| name).eq([heir])).then_some(Shift {
            group,
            slot: Some(slot),
            to: None,
        })
    }

    fn begin(&mut self, Shift { group, slot, to }: Shift) {
        let placement = &mut self.groups[group];
        self.moves += usize::from(!std::mem::replace(&mut placement.moving, true));
        placement.leaving.extend(slot.map(|slot| placement.replicas.remove(slot)));
        if let Some(target) = to.map(|to| self.layout.name(to)) {
            placement.leaving.retain(|leaving| leaving != target);
            placement.replicas.push(target.to_owned());
        }
    }

    fn is_steady(&self, group: usize) -> bool {
        let placement = &self.groups[group];
        !placement.moving && placement.replicas.iter().all(|name| self.is_serving(name))
    }

    /// The best shift is often a group's second or third, which follows the first to another trio.
    /// It must wait for that one, but is reckoned with, so that no other group is moved in its place.
    fn spread_and_even_out(&mut self) {
        let most = self.move_limit() / 2;
        for _ in 0..2 * COPIES * most {
            let Some(shift) = (self.moves < most).then(|| self.layout.next_shift()).flatten()
            else {
                return;
            };
            self.layout.apply(shift);
            if !self.groups[shift.group].moving {
                self.begin(shift);
            }
        }
    }

    /// Prefers the node that took over, so that a failover is not followed by a second one.
    fn replace_absent_leaders(&mut self) {
        for group in 0..self.groups.len() {
            let replicas = &self.groups[group].replicas;
            let Some(led) = self.facts.led[group].filter(|_| !self.is_serving(&replicas[0])) else {
                continue;
            };
            let serving = (0..replicas.len()).filter(|&slot| self.is_serving(&replicas[slot]));
            if let Some(slot) = serving.min_by_key(|&slot| replicas[slot] != led.leader) {
                self.groups[group].replicas.swap(0, slot);
            }
        }
    }

    fn shift_a_leader(&mut self) -> bool {
        let mut leads = BTreeMap::<&str, u64>::new();
        for (group, placement) in self.groups.iter().enumerate() {
            *leads.entry(&placement.replicas[0]).or_default() += self.layout.weight(group);
        }
        let leads = |name: &str| leads.get(name).copied().unwrap_or(0);
        let settled = self.groups.iter().enumerate().filter(|(_, placement)| !placement.moving);
        let shifts = settled.filter_map(|(group, Placement { replicas, .. })| {
            let serving = (0..replicas.len()).filter(|&slot| self.is_serving(&replicas[slot]));
            let slot = serving.min_by_key(|&slot| leads(&replicas[slot]))?;
            let gap = leads(&replicas[0]).saturating_sub(leads(&replicas[slot]));
            self.layout.is_worth_moving(group, gap).then_some((gap, group, slot))
        });
        let Some((_, group, slot)) = shifts.max() else { return false };
        self.groups[group].replicas.swap(0, slot);
        true
    }
}

#[cfg(test)]
mod tests;
