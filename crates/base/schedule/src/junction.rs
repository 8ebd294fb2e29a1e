//! A place where several paths meet, and go on together once for each beat.
//!
//! It notes how long after the beat things arrive, and takes as its *slot* the moment that makes
//! them wait least. What misses the slot waits a whole period, so the slot lies behind nearly all.
//! It leaves earlier as soon as every *regular* has come, so a timer is only for when one is late.
//!
//! ```text
//! beat   a  b c        slot            beat   a  b          slot   c
//!  ├─────┴──┴─┴─────────┼───────────────┼─────┴──┴───────────┼─────┴──
//!             ▲ leaves                                       ▲ leaves, and c goes with the next
//! ```

use std::{
    hash::Hash,
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;

use crate::{Beats, LONGEST_PERIOD};

const BIN: Duration = Duration::from_micros(250);
const BINS: usize = (LONGEST_PERIOD.as_micros() / BIN.as_micros()) as usize;
/// Each departure takes one part in so many off the earlier arrivals' weight.
const FADING: u64 = 64;
/// Whoever has stayed away for so many beats is no longer waited for.
const ABSENT_BEATS: u32 = 4;

pub struct Junction<Path> {
    /// By how long after a beat they arrived.
    weights: [u64; BINS],
    /// After the beat.
    slot: Duration,
    /// When each last came.
    regulars: FxHashMap<Path, Instant>,
    /// The next slot is at or after this.
    served_until: Option<Instant>,
}

impl<Path> Default for Junction<Path> {
    fn default() -> Self {
        let (slot, regulars, served_until) = Default::default();
        Self { weights: [0; BINS], slot, regulars, served_until }
    }
}

impl<Path: Eq + Hash> Junction<Path> {
    /// `weight` is how much it matters that this does not wait.
    pub fn arrive(&mut self, path: Path, weight: u32, beats: Beats, now: Instant) {
        let bin = beats.phase_of(now).as_micros() / BIN.as_micros();
        self.weights[bin as usize] += u64::from(weight) * FADING * FADING;
        self.regulars.insert(path, now);
    }

    /// When to leave with what has gathered `since` then. With no arrivals, that is on the beat.
    pub fn due(&self, since: Instant, beats: Beats) -> Instant {
        let slot = self.next_slot(since, beats);
        // One that came soon after the last slot was late for that, and has yet to come for this.
        let from = if self.regulars.len() == 1 { since } else { slot - beats.period / 2 };
        let have_all_come = self.regulars.values().all(|came| *came >= from);
        if have_all_come && !self.regulars.is_empty() { since } else { slot }
    }

    pub fn next_slot(&self, from: Instant, beats: Beats) -> Instant {
        beats.at_phase(self.slot, from.max(self.served_until.unwrap_or(from)))
    }

    /// Leaving before that was [due](Self::due) uses up no slot.
    pub fn leave(&mut self, since: Instant, beats: Beats, now: Instant) {
        if now < self.due(since, beats) {
            return;
        }
        self.served_until =
            Some(beats.at_phase(self.slot, now - beats.period / 2) + beats.period / 2);
        self.regulars.retain(|_, came| now - *came < beats.period * ABSENT_BEATS);
        self.slot = if self.regulars.is_empty() { Duration::ZERO } else { self.best_slot(beats) };
        self.weights.iter_mut().for_each(|weight| *weight -= weight.div_ceil(FADING));
    }

    fn best_slot(&self, beats: Beats) -> Duration {
        let bins = beats.period.as_micros().div_ceil(BIN.as_micros()) as usize;
        let weights = self.weights[..bins].iter().copied().map(u128::from);
        let sum = |power| -> u128 {
            weights.clone().rev().zip(0_u128..).map(|(weight, wait)| weight * wait.pow(power)).sum()
        };
        // Squares, since the slowest deliveries matter more than the mean.
        let (all, mut waits, mut squares, period) = (sum(0), sum(1), sum(2), bins as u128);
        // With a slot one bin later, all wait one longer, but the bin that it now catches not at all.
        let costs = weights.map(|caught| {
            squares = squares + 2 * waits + all - caught * period * period;
            waits = waits + all - caught * period;
            squares
        });
        BIN * costs.zip(1..).min().map_or(0, |(_, bins_caught)| bins_caught)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(20);
    const MS: Duration = Duration::from_millis(1);

    /// Paths arrive so many ms after each beat. Returns when each beat's departures were, in ms.
    fn departures(beats: impl IntoIterator<Item = Vec<u32>>) -> Vec<Vec<u128>> {
        let (mut junction, mut since) = (Junction::default(), None);
        let mut next = Instant::now();
        let mut play = |arrivals: Vec<u32>| {
            let beats = Beats { next, period: PERIOD };
            let mut left = Vec::new();
            for now in (0..80).map(|bin| beats.next + BIN * bin) {
                for path in (0..arrivals.len()).filter(|it| now == beats.next + MS * arrivals[*it])
                {
                    junction.arrive(path, 1, beats, now);
                    since.get_or_insert(now);
                }
                if let Some(since) = since.take_if(|since| junction.due(*since, beats) <= now) {
                    junction.leave(since, beats, now);
                    left.push((now - beats.next).as_millis());
                }
            }
            next += PERIOD;
            left
        };
        beats.into_iter().map(&mut play).collect()
    }

    #[test]
    fn it_leaves_once_a_beat_with_the_last_arrival_wherever_that_is() {
        for (arrivals, last) in [(vec![2, 3, 5], 5), (vec![12, 15], 15), (vec![18, 1], 1)] {
            assert_eq!(departures(vec![arrivals; 20])[10..], vec![vec![last]; 10]);
        }
    }

    #[test]
    fn a_straggler_holds_up_nobody_and_is_in_step_at_the_next_beat() {
        let usual = [vec![2, 3], vec![2, 5]].into_iter().cycle().take(200);
        let left = departures(usual.chain([vec![2, 12], vec![2, 3], vec![2, 5]]));
        assert_eq!(left[198..], [[3], [5], [5], [3], [5]]);
    }

    #[test]
    fn a_lone_path_has_gathered_already_and_never_waits() {
        assert_eq!(departures([1, 1, 9, 17, 2].map(|ms| vec![ms])), [[1], [1], [9], [17], [2]]);
    }
}
