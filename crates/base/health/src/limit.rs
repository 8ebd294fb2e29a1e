//! How much work has proved too much for a node. It has no IO and no clock.
//!
//! A reading shows too much room until a node is full, and none of the trouble that only the work itself
//! brings. So a node that took work, turned slow and had to give work away again is taken to be full with
//! that much. Otherwise the work would come back after every rest, and leave again.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Load;

/// Work that a node has gained this lately is blamed for its slowness.
const BLAMED_FOR: Duration = Duration::from_secs(15);
/// A spell may have set the limit, so it is soon tried again. Each time that it proves right, it lasts twice as long.
const FIRST_TERM: Duration = Duration::from_secs(20);
const LONGEST_TERM: Duration = Duration::from_secs(160);
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);

/// Whoever counts a node's units keeps one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Limit {
    units: u32,
    blamed_for: Duration,
    too_many: u32,
    term: Duration,
    /// Since the term began.
    age: Duration,
}

impl Limit {
    /// Call it on each tick, with the units that the node has now.
    pub fn note(&mut self, Load { reading, units }: Load, elapsed: Duration) {
        let before = std::mem::replace(&mut self.units, units);
        (self.blamed_for, self.age) = (self.blamed_for.saturating_sub(elapsed), self.age + elapsed);
        if units > before && before > 0 {
            self.blamed_for = BLAMED_FOR;
        } else if units < before && reading.is_slow() && !self.blamed_for.is_zero() {
            let is_relapse = self.is_watchful();
            self.term = if is_relapse { LONGEST_TERM.min(2 * self.term) } else { FIRST_TERM };
            (self.too_many, self.age, self.blamed_for) = (before, Duration::ZERO, Duration::ZERO);
        } else if units >= self.too_many && reading.is_well() && self.blamed_for.is_zero() {
            self.too_many = 0;
        }
    }

    /// Whether a limit holds, or another would be a relapse. Work returns in steps, so that may be long in coming.
    pub fn is_watchful(&self) -> bool {
        !self.term.is_zero() && self.age < self.term + RELAPSE_WITHIN
    }

    /// The load by which the node is judged when it is to take work.
    pub fn apply(&self, mut load: Load) -> Load {
        if self.too_many > 0 && self.age < self.term {
            // The time for which it is held does not grow with its work.
            let (part, held) = (load.units as f32 / self.too_many as f32, load.reading.held);
            load.reading.busy_lately = load.reading.busy_lately.max(held + (1.0 - held) * part);
        }
        load
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LATE, Reading};

    const SECOND: Duration = Duration::from_secs(1);

    fn load(units: u32, is_slow: bool) -> Load {
        let delay = LATE * is_slow.into();
        Load { reading: Reading { delay, worst: delay, ..Reading::default() }, units }
    }

    fn pass(limit: &mut Limit, seconds: u32, load: Load) {
        (0..seconds).for_each(|_| limit.note(load, SECOND));
    }

    /// For how many seconds it is then limited, if it gives work away so long after it took some.
    fn relapse(limit: &mut Limit, after_s: u32) -> usize {
        pass(limit, 1, load(5, false));
        pass(limit, after_s, load(10, false));
        pass(limit, 1, load(5, true));
        let is_limited = |_: &u32| {
            let busy = limit.apply(load(5, false)).with(5).busy_lately;
            pass(limit, 1, load(5, false));
            busy >= 1.0
        };
        (0..).take_while(is_limited).count()
    }

    #[test]
    fn work_that_made_a_node_slow_stays_away_twice_as_long_each_time() {
        let mut limit = Limit::default();
        assert_eq!([(); 5].map(|()| relapse(&mut limit, 12)), [20, 40, 80, 160, 160]);
        pass(&mut limit, 200, load(5, false));
        assert_eq!(relapse(&mut limit, 1), 20);
    }

    #[test]
    fn a_spell_sets_no_limit_and_nor_does_slowness_that_passes_with_the_work_in_place() {
        let mut limit = Limit::default();
        assert_eq!(relapse(&mut limit, 30), 0);
        pass(&mut limit, 5, load(10, true));
        pass(&mut limit, 1, load(10, false));
        assert_eq!(limit.apply(load(10, false)), load(10, false));
    }
}
