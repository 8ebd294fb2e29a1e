//! How much room the whole cluster has for messages. No IO and no clock.
//!
//! Most of a message's cost falls on other nodes than the one that admits it. So each node that is short
//! of time says so, the log's leader counts them in a [`Census`], and each worker's
//! [`Intake`](crate::Intake) follows the result. One node among several changes nothing: its work is moved.

use std::{collections::BTreeMap, time::Duration};

use halyard_health::Reading;
use halyard_model::{ClusterMap, Role};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const BUSY: f32 = 0.7;
/// A queue that refuses work keeps this much waiting.
const FULL_DELAY: Duration = Duration::from_millis(100);
/// A worker's answers merge as they wait, so it carries more with such a wait than without.
const FULL_DELAY_OF_WORKER: Duration = Duration::from_millis(200);
/// So long does a report count. A full node's may be late, and a dead one's must lapse.
const HEEDED_FOR: Duration = Duration::from_secs(2);

/// What one node says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Fill {
    #[default]
    AtEase,
    Busy,
    /// Its own work makes it late. Refusing messages would not help one that only its host holds up.
    Full,
    /// It has just started, and is loading a crowd. Each message gives those who still wait more to read.
    Loading,
}

impl Fill {
    pub fn of(reading: Reading, is_worker: bool) -> Self {
        let full_delay = if is_worker { FULL_DELAY_OF_WORKER } else { FULL_DELAY };
        if reading.is_full_of_work() && reading.delay >= full_delay {
            Self::Full
        } else if reading.busy - reading.held >= BUSY {
            Self::Busy
        } else {
            Self::AtEase
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    Ample,
    /// A tenth of some role are busy, or two are full or loading.
    Tight,
    /// Half of the stores are full, or a tenth of another role.
    Spent,
    /// Most workers are loading.
    Loading,
}

impl Room {
    /// For a worker that can ask nobody. Its own gate already follows how full it is.
    pub fn guessed_from(own: Fill) -> Self {
        match own {
            Fill::AtEase => Self::Ample,
            Fill::Busy | Fill::Full => Self::Tight,
            Fill::Loading => Self::Loading,
        }
    }

    fn of_role(role: Role, fills: &[Fill]) -> Self {
        let nodes = fills.len();
        let at_least = |least: Fill| fills.iter().filter(|fill| **fill >= least).count();
        let (loading, two) = (at_least(Fill::Loading), nodes.clamp(1, 2));
        let tenth = two.max(nodes / 10);
        // A message reaches many workers but one partition, for which they [refuse](crate::Throttle) anyway.
        let too_many = if role == Role::Store { two.max(nodes / 2) } else { tenth };
        if 2 * loading > nodes {
            Self::Loading
        } else if at_least(Fill::Full) - loading >= too_many {
            Self::Spent
        } else if at_least(Fill::Full) >= two || at_least(Fill::Busy) >= tenth {
            Self::Tight
        } else {
            Self::Ample
        }
    }
}

/// The nodes that have lately said that they are not at ease. A new leader needs nothing of the last one's.
#[derive(Default)]
pub struct Census(BTreeMap<String, (Fill, Instant)>);

impl Census {
    pub fn hear(&mut self, now: Instant, node: String, fill: Fill) {
        match fill {
            Fill::AtEase => self.0.remove(&node),
            _ => self.0.insert(node, (fill, now)),
        };
    }

    pub fn room(&mut self, now: Instant, map: &ClusterMap) -> Room {
        self.0.retain(|_, (_, heard)| now < *heard + HEEDED_FOR);
        if self.0.is_empty() {
            return Room::Ample;
        }
        let of_role = |role| {
            let nodes = map.nodes.iter().filter(|(_, node)| node.serves(role));
            let fills = Vec::from_iter(nodes.map(|(name, _)| self.fill_of(name)));
            Room::of_role(role, &fills)
        };
        let roles = [Role::Log, Role::Store, Role::Relay, Role::Sync];
        roles.into_iter().map(of_role).fold(Room::Ample, Room::max)
    }

    fn fill_of(&self, node: &str) -> Fill {
        self.0.get(node).map_or(Fill::AtEase, |(fill, _)| *fill)
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::Node;

    use super::*;

    fn room(role: Role, nodes: usize, fills: &[(usize, Fill)], age_s: u64) -> Room {
        let (mut map, mut census, now) = (ClusterMap::default(), Census::default(), Instant::now());
        let node = Node { live: true, ..Node::new("here", [role]) };
        map.nodes.extend((0..nodes).map(|nth| (nth.to_string(), node.clone())));
        let each = fills.iter().flat_map(|(count, fill)| std::iter::repeat_n(*fill, *count));
        each.enumerate().for_each(|(nth, fill)| census.hear(now, nth.to_string(), fill));
        census.room(now + Duration::from_secs(age_s), &map)
    }

    #[test]
    fn one_node_among_several_never_counts_and_a_lone_one_does() {
        for fill in [Fill::Busy, Fill::Full, Fill::Loading] {
            for nodes in [2, 3, 12, 300] {
                assert_eq!(room(Role::Sync, nodes, &[(1, fill)], 0), Room::Ample);
            }
        }
        let alone = [Fill::Busy, Fill::Full, Fill::Loading];
        let alone = alone.map(|fill| room(Role::Sync, 1, &[(1, fill)], 0));
        assert_eq!(alone, [Room::Tight, Room::Spent, Room::Loading]);
    }

    #[test]
    fn the_last_to_load_slow_the_others_and_a_zone_that_returns_stops_nobody() {
        let loading = |count| room(Role::Sync, 120, &[(count, Fill::Loading)], 0);
        assert_eq!([61, 40, 2].map(loading), [Room::Loading, Room::Tight, Room::Tight]);
    }

    #[test]
    fn a_tenth_of_the_workers_or_half_of_the_stores_spend_the_room_until_they_fall_silent() {
        for (role, least) in [(Role::Sync, 9), (Role::Relay, 9), (Role::Store, 45)] {
            let full = |count, age_s| room(role, 90, &[(count, Fill::Full)], age_s);
            let rooms = [full(least - 1, 1), full(least, 1), full(least, 2)];
            assert_eq!(rooms, [Room::Tight, Room::Spent, Room::Ample]);
        }
    }

    #[test]
    fn a_node_that_only_its_host_holds_up_is_not_full() {
        let late = Reading { delay: FULL_DELAY_OF_WORKER, busy: 1.0, ..Reading::default() };
        let fills = [late, Reading { held: 0.6, ..late }].map(|it| Fill::of(it, true));
        assert_eq!(fills, [Fill::Full, Fill::AtEase]);
    }
}
