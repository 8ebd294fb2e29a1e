//! Whether the disk has stopped answering. No IO and no clock.

use std::time::{Duration, Instant};

/// No working disk takes this long over one round of writes.
const STALL: Duration = Duration::from_secs(1);
/// Nor does it keep a group waiting this long for its rows to be flushed, merged or read.
const STALL_OF_CHORES: Duration = Duration::from_secs(5);
/// So that nodes whose disks are all slow do not pass the lead around.
const REMEMBERED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Stalls {
    round_began: Option<Instant>,
    last_ended: Option<Instant>,
    /// Since when each write of rows that is held up has waited for the background threads, and each watched read has run.
    held: Vec<Instant>,
}

impl Stalls {
    pub fn begin_round(&mut self, now: Instant) {
        self.round_began = Some(now);
    }

    pub fn end_round(&mut self, now: Instant) {
        if self.round_waited(now) >= STALL {
            self.last_ended = Some(now);
        }
        self.round_began = None;
    }

    pub fn hold(&mut self, since: Instant) {
        self.held.push(since);
    }

    pub fn release(&mut self, since: Instant) {
        if let Some(place) = self.held.iter().position(|held| *held == since) {
            self.held.swap_remove(place);
        }
    }

    /// The longest of the waits that are under way.
    pub fn waited(&self, now: Instant) -> Duration {
        self.held.iter().map(|since| now - *since).fold(self.round_waited(now), Duration::max)
    }

    fn round_waited(&self, now: Instant) -> Duration {
        self.round_began.map_or(Duration::ZERO, |began| now - began)
    }

    pub fn is_recent(&self, now: Instant) -> bool {
        self.round_waited(now) >= STALL
            || self.waited(now) >= STALL_OF_CHORES
            || self.last_ended.is_some_and(|ended| now - ended < REMEMBERED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known issue: this fails once it is mended.
    #[test]
    fn a_read_that_hangs_counts_only_after_five_seconds() {
        let (mut stalls, start) = (Stalls::default(), Instant::now());
        stalls.hold(start);
        let is_recent = |ms| stalls.is_recent(start + Duration::from_millis(ms));
        assert_eq!([4900, 5000].map(is_recent), [false, true]);
    }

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
