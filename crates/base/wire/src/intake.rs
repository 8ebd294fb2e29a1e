//! When a busy cluster's commands leave for their store. No IO happens here.
//!
//! A command waits for the next beat wherever it is. A store that gets them one by one wakes for
//! each, and decides it with cold caches. So they wait at their callers, and all leave at about one
//! moment, early enough to be decided by the beat. One that is made after that moment leaves at once.
//!
//! ```text
//! beat   a    b      c     departure   d     beat
//!  ├─────┴────┴──────┴─────────┼───────┴──────┤
//!                              ▲ a b c ▲ d    ▲ one entry for all four
//! ```
//!
//! How early depends on the store's *intake*, which is how many such calls it gets from everybody.
//! Each of its packets says so. Nothing waits for a store that is nearly idle, or nearly full.

use std::time::{Duration, Instant};

use halyard_schedule::Beats;
use serde::{Deserialize, Serialize};

const WINDOWS_A_SECOND: u32 = 8;
const WINDOW: Duration = Duration::from_millis(1000 / WINDOWS_A_SECOND as u64);
/// For timers, which have a millisecond's steps, and for a caller that is busy just then.
const MARGIN: Duration = Duration::from_millis(3);
/// What a slow machine takes to receive and decide one. Its beats differ, so a quick one needs it too.
const TIME_PER_CALL: Duration = Duration::from_micros(300);
/// Fewer than so many to a beat have nothing to share.
const CALLS_MIN: u32 = 3;

/// Calls a second.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Intake(u32);

impl Intake {
    /// When calls must leave for the next beat. It may have passed.
    pub fn departure(self, beats: Beats, round_trip: Duration) -> Option<Instant> {
        let calls = (beats.period * self.0).as_secs() as u32;
        let lead = MARGIN + TIME_PER_CALL * calls + round_trip / 2;
        beats.next.checked_sub(lead).filter(|_| calls >= CALLS_MIN)
    }
}

#[derive(Default)]
pub struct IntakeMeter {
    window_ends: Option<Instant>,
    /// In the last window, and in this one.
    calls: [u32; 2],
}

impl IntakeMeter {
    pub fn note_call(&mut self, now: Instant) {
        if self.window_ends.is_none_or(|ends| ends <= now) {
            let is_next = self.window_ends.is_some_and(|ends| now < ends + WINDOW);
            self.calls = [if is_next { self.calls[1] } else { 0 }, 0];
            self.window_ends = Some(now + WINDOW);
        }
        self.calls[1] += 1;
    }

    /// As of the last call.
    pub fn intake(&self) -> Intake {
        Intake(self.calls[0].max(self.calls[1]) * WINDOWS_A_SECOND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// For how many ms a call that is made on a beat waits, after a second at each of these rates.
    fn wait_after(rates: &[u32], round_trip_ms: u32) -> u128 {
        let (mut meter, mut now) = (IntakeMeter::default(), Instant::now());
        for rate in rates.iter().flat_map(|rate| std::iter::repeat_n(*rate, *rate as usize)) {
            now += Duration::from_secs(1) / rate;
            meter.note_call(now);
        }
        let beats = Beats { next: now + 20 * MS, period: 20 * MS };
        let departure = meter.intake().departure(beats, round_trip_ms * MS);
        departure.map_or(0, |at| (at - now).as_millis())
    }

    #[test]
    fn calls_wait_only_for_as_long_as_their_store_can_spare() {
        assert_eq!(wait_after(&[520], 0), 14);
        assert_eq!(wait_after(&[520], 8), 10, "a distant store");
        assert_eq!(wait_after(&[520, 2000], 0), 5);
        assert_eq!(wait_after(&[520, 4000], 0), 0, "a full one");
        assert_eq!(wait_after(&[520, 100], 0), 0, "an idle one");
        assert_eq!(wait_after(&[520, 1], 0), 0);
    }

    #[test]
    fn no_peer_can_make_a_call_wait_beyond_the_beat() {
        let beats = Beats { next: Instant::now(), period: 32 * MS };
        let departure = Intake(u32::MAX).departure(beats, Duration::MAX);
        assert!(departure.is_none_or(|at| at < beats.next));
    }
}
