//! When a node that is down is given up, and its replicas are rebuilt elsewhere.
//!
//! A rebuild copies all of a node's data, so it waits for longer than a reboot takes. Every node of the
//! log counts, by its own ticks, for how long the map has shown a node as down. One that has
//! restarted is [told](super::briefing). So a change of leader does not begin the wait again.

use std::{collections::BTreeMap, time::Duration};

use halyard_model::ClusterMap;

/// Machines that vanish together were cut off, and have not died. Nor would the rest have room for
/// all that they held.
const ZONE_PATIENCE: u32 = 12;
/// Long enough for a process to restart.
const LEAST_PATIENCE: Duration = Duration::from_secs(15);

pub struct Absences {
    replace_after: Duration,
    down_for: BTreeMap<String, Duration>,
}

impl Absences {
    pub fn new(replace_after: Duration) -> Self {
        Self { replace_after: replace_after.max(LEAST_PATIENCE), down_for: BTreeMap::new() }
    }

    pub fn down_for(&self) -> &BTreeMap<String, Duration> {
        &self.down_for
    }

    /// Goes on from another node's counts, where those began earlier.
    pub fn hear(&mut self, counts: &BTreeMap<String, Duration>) {
        for (name, down_for) in &mut self.down_for {
            *down_for = counts.get(name).copied().unwrap_or_default().max(*down_for);
        }
    }

    pub fn tick(&mut self, elapsed: Duration, map: &ClusterMap) {
        let down = map.nodes.iter().filter(|(_, node)| !node.live).map(|(name, _)| {
            (name.clone(), self.down_for.get(name).copied().unwrap_or_default() + elapsed)
        });
        self.down_for = down.collect();
    }

    /// Those that were waited for long enough.
    pub fn overdue<'a>(&'a self, map: &'a ClusterMap) -> impl Iterator<Item = &'a str> {
        let is_with_its_zone = |name| {
            let Some(zone) = map.zone_of(name) else { return false };
            let mut others = map.nodes_in(zone).filter(|(other, _)| *other != name).peekable();
            others.peek().is_some() && others.all(|(_, node)| !node.live)
        };
        self.down_for.iter().filter_map(move |(name, down_for)| {
            let down_for = *down_for + super::liveness::DEAD_AFTER;
            let is_overdue = down_for >= self.replace_after
                && (down_for / ZONE_PATIENCE >= self.replace_after || !is_with_its_zone(name));
            is_overdue.then_some(name.as_str())
        })
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::{Node, Role};

    use super::*;

    #[test]
    fn a_reboot_is_waited_for_and_a_whole_zone_for_much_longer() {
        let mut map = ClusterMap::default();
        for name in ["a1", "a2", "b1", "b2", "c1"] {
            map.nodes.insert(name.into(), Node::new(name, [Role::Store]));
            map.set_zone(name, Some(name[..1].into()));
        }
        let mut absences = Absences::new(Duration::from_secs(300));
        let mut after = |seconds, down: &str| {
            map.nodes.iter_mut().for_each(|(name, node)| node.live = !down.contains(name));
            absences.tick(Duration::from_secs(seconds), &map);
            Vec::from_iter(absences.overdue(&map)).join(" ")
        };
        assert_eq!([after(290, "a1"), after(1, ""), after(290, "a1")], ["", "", ""]);
        assert_eq!(after(300, "a1 b1 b2 c1"), "a1 c1");
        assert_eq!([after(3290, "b1 b2"), after(10, "b1 b2")], ["", "b1 b2"]);
    }

    #[test]
    fn the_wait_ends_although_every_node_of_the_log_restarts_within_it() {
        let mut map = ClusterMap::default();
        map.nodes.insert("a".into(), Node { live: false, ..Node::new("", [Role::Store]) });
        let restarted = |leader: &Absences| {
            let mut next = Absences::new(leader.replace_after);
            next.tick(Duration::ZERO, &map);
            next.hear(leader.down_for());
            next.tick(Duration::from_secs(40), &map);
            Some(next)
        };
        let leaders =
            std::iter::successors(Some(Absences::new(Duration::from_secs(300))), restarted);
        assert_eq!(leaders.take(20).position(|it| it.overdue(&map).count() == 1), Some(8));
    }
}
