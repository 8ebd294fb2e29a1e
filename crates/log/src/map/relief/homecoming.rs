//! Lets a worker that has been away take its shards back within seconds. It has no IO and no clock.
//!
//! A worker's room is otherwise judged by what its present shards cost it. One that owns none is busy only
//! with the feed and its refill, so each shard would seem to cost many times what it does. Nor does it show
//! a slow machine that it is late while it catches up. Meanwhile its stand-ins carry more than their share,
//! and the loss of one of those takes longer.

use std::time::{Duration, Instant};

use halyard_health::Reading;

/// The map takes a worker's shards away after so long a silence.
pub const AWAY_AFTER: Duration = Duration::from_secs(3);
const LASTS: Duration = Duration::from_secs(20);
/// A worker that is away again sooner gets its shards back as warily as one that was slow.
const ONCE_IN: Duration = Duration::from_secs(60);
/// With the price of the shards that are arriving. So a machine of half the usual speed can still bear it.
const MOST_BUSY: f32 = 0.5;
const ROUNDS_TO_ARRIVE: f32 = 2.0;

#[derive(Default)]
pub struct Homecoming {
    began: Option<Instant>,
    has_ended: bool,
}

impl Homecoming {
    /// The worker is heard again, and owns nothing.
    pub fn begin(&mut self, now: Instant) {
        self.has_ended = self.began.replace(now).is_some_and(|last| now < last + ONCE_IN);
    }

    /// It has been slow with shards of its own.
    pub fn end(&mut self) {
        self.has_ended = true;
    }

    pub fn is_on(&self, now: Instant) -> bool {
        !self.has_ended && self.began.is_some_and(|began| now < began + LASTS)
    }
}

/// How many shards such a worker may take in one of the dealer's rounds, if each takes `cost` of a usual
/// worker's time while it arrives.
pub fn room(reading: Reading, cost: f32) -> usize {
    let spare = MOST_BUSY - reading.busy.max(reading.busy_lately);
    (spare / cost.max(f32::EPSILON) / ROUNDS_TO_ARRIVE) as usize
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use halyard_cluster::{shards::Strain, warmth::Warmth};
    use halyard_model::{ClusterMap, Deal, Node, Role};

    use super::*;
    use crate::map::{TICK, dealer::Dealer, relief::Relief};

    /// Twelve workers around the real dealer. Each is a tenth busy with no shard, and a quarter with its share.
    struct World {
        map: ClusterMap,
        dealer: Dealer,
        relief: Relief,
        now: Instant,
    }

    fn name(nth: usize) -> String {
        format!("sync-{nth}")
    }

    impl World {
        fn settled() -> Self {
            let (mut map, dealer, relief) = <(ClusterMap, _, _)>::default();
            map.nodes.extend((0..12).map(|nth| (name(nth), Node::new("", [Role::Sync]))));
            let mut world = Self { map, dealer, relief, now: Instant::now() };
            // Their first start counts as a return.
            world.play(70, Some(Duration::ZERO));
            world
        }

        /// The first four have this delay, or are away. Returns the fewest shards that one of those then owns.
        fn play(&mut self, seconds: u32, their_delay: Option<Duration>) -> usize {
            for _ in 0..4 * seconds {
                self.now += TICK;
                let deal = self.map.deal().cloned().unwrap_or_default();
                for nth in 0..12 {
                    let delay = if nth < 4 { their_delay } else { Some(Duration::ZERO) };
                    self.map.nodes.get_mut(&name(nth)).unwrap().live = delay.is_some();
                    let (Some(delay), holding) = (delay, deal.holding(&name(nth))) else {
                        continue;
                    };
                    let busy = 0.1 + 0.15 * holding.owned.len() as f32 / 341.0;
                    self.relief.hear(&name(nth), Strain { delay, busy }, self.now);
                    self.dealer.hear(&name(nth), true);
                    let warmth = Warmth { warm: holding.held(), is_stopping: false };
                    self.dealer.hear_warmth(name(nth), warmth);
                }
                self.dealer.advice = self.relief.advise(&deal, self.now);
                if let Some(holdings) = self.dealer.tick(TICK, &self.map) {
                    self.map.set_deal(Arc::new(Deal { holdings, ..Deal::default() }));
                }
            }
            let deal = self.map.deal().unwrap();
            (0..4).map(|nth| deal.holding(&name(nth)).owned.len()).min().unwrap()
        }

        /// What they own 6 s after they have caught up.
        fn leave_and_return(&mut self) -> usize {
            assert_eq!(self.play(15, None), 0);
            assert_eq!(self.play(1, Some(TICK)), 0, "they are late");
            self.play(6, Some(Duration::ZERO))
        }
    }

    #[test]
    fn workers_that_were_away_have_their_shards_back_within_seconds_unless_they_keep_leaving() {
        for held_the_logs_leader in [false, true] {
            let mut world = World::settled();
            if held_the_logs_leader {
                (world.dealer, world.relief) = Default::default();
            }
            let [first, second] = [(); 2].map(|()| world.leave_and_return());
            assert!(first > 300 && second < 100, "{first}, {second}");
        }
    }
}
