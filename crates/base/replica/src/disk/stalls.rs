//! Whether the disk has stopped answering. No IO and no clock.

use std::time::{Duration, Instant};

/// No working disk takes this long over one round of writes.
const STALL: Duration = Duration::from_secs(1);
/// So that nodes whose disks are all slow do not pass the lead around.
const REMEMBERED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Stalls {
    round_began: Option<Instant>,
    last_ended: Option<Instant>,
}

impl Stalls {
    pub fn begin_round(&mut self, now: Instant) {
        self.round_began = Some(now);
    }

    pub fn end_round(&mut self, now: Instant) {
        if self.waited(now) >= STALL {
            self.last_ended = Some(now);
        }
        self.round_began = None;
    }

    /// For the round that is under way.
    pub fn waited(&self, now: Instant) -> Duration {
        self.round_began.map_or(Duration::ZERO, |began| now - began)
    }

    pub fn is_recent(&self, now: Instant) -> bool {
        self.waited(now) >= STALL || self.last_ended.is_some_and(|ended| now - ended < REMEMBERED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_round_counts_while_it_lasts_and_for_a_while_after() {
        let (mut stalls, start) = (Stalls::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        stalls.begin_round(at(0));
        stalls.end_round(at(900));
        assert!(!stalls.is_recent(at(5000)));
        stalls.begin_round(at(5000));
        assert_eq!([5900, 6000].map(|ms| stalls.is_recent(at(ms))), [false, true]);
        stalls.end_round(at(7000));
        assert_eq!([16_900, 17_000].map(|ms| stalls.is_recent(at(ms))), [true, false]);
    }
}
