//! Lets the entries of one beat share one sync of a disk.
//!
//! This is a junction whose stragglers do not wait, since a sync costs far less than a round.

use std::{
    hash::Hash,
    time::{Duration, Instant},
};

use crate::{Beats, junction::Junction};

/// An entry waits so long for the slot, but from a quarter to half of a period. Timers and links spread
/// one beat's entries over some milliseconds, however short the period is.
const PATIENCE: Duration = Duration::from_millis(5);

pub struct Syncs<Group> {
    junction: Junction<Group>,
    /// As of the last entry.
    beats: Option<Beats>,
    gathering_since: Option<Instant>,
    /// The disk's thread looks by itself then, which spares it a wake-up for each beat's first entry.
    looks_at: Option<Instant>,
}

impl<Group> Default for Syncs<Group> {
    fn default() -> Self {
        Self { junction: Junction::default(), beats: None, gathering_since: None, looks_at: None }
    }
}

impl<Group: Eq + Hash> Syncs<Group> {
    /// Notes an entry, and returns whether the disk's thread must be woken for it.
    pub fn arrive(&mut self, group: Group, beats: Beats, now: Instant) -> bool {
        self.junction.arrive(group, 1, beats, now);
        self.beats = Some(beats);
        let due = self.junction.due(*self.gathering_since.get_or_insert(now), beats);
        let patience = PATIENCE.clamp(beats.period / 4, beats.period / 2);
        let looks_soon = self.looks_at.is_some_and(|at| at <= now + patience);
        due <= now || !looks_soon
    }

    /// The thread is about to sleep, and should wake by the time returned.
    pub fn look_again(&mut self, now: Instant) -> Option<Instant> {
        let beats = self.beats.filter(|beats| now < beats.next + beats.period);
        let slot = beats.map(|beats| self.junction.next_slot(now, beats));
        self.looks_at = self.gathering_since.or(slot);
        self.looks_at
    }

    /// The thread is about to write all that has come.
    pub fn begin(&mut self, now: Instant) {
        self.looks_at = None;
        if let Some((since, beats)) = self.gathering_since.take().zip(self.beats) {
            self.junction.leave(since, beats, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const PERIOD: Duration = Duration::from_millis(20);

    #[test]
    fn a_sync_waits_for_the_beats_last_entry_but_not_for_a_straggler() {
        let (mut syncs, start) = (Syncs::default(), Instant::now());
        // Whether each entry wakes the thread, and how many syncs have taken entries by then.
        let mut play = |beat: u32, entries: [(u8, u64); 3]| {
            let beats = Beats { next: start + PERIOD * (beat + 1), period: PERIOD };
            let mut begun = 0;
            entries.map(|(group, micros)| {
                let now = start + PERIOD * beat + Duration::from_micros(micros);
                let mut sync = |syncs: &mut Syncs<u8>, at| {
                    begun += usize::from(syncs.gathering_since.is_some());
                    syncs.begin(at);
                    syncs.look_again(at + Duration::from_micros(1));
                };
                if let Some(at) = syncs.looks_at.filter(|at| *at <= now) {
                    sync(&mut syncs, at);
                }
                let wakes = syncs.arrive(group, beats, now);
                if wakes {
                    sync(&mut syncs, now);
                }
                (wakes, begun)
            })
        };
        let usual = [(0, 100), (1, 900), (2, 1100)];
        (0..5).for_each(|beat| _ = play(beat, usual));
        assert_eq!(play(5, usual), [(false, 0), (false, 0), (true, 1)]);
        assert_eq!(play(6, [(0, 100), (1, 900), (2, 6000)]), [(false, 0), (false, 0), (true, 2)]);
    }
}
