//! The time and the period that all nodes share, so that their beats fall together.
//!
//! Machines' own clocks can differ by more than a period. So each append and each packet of the
//! exchange carries its sender's time, and a node that is behind moves up to it.

use std::{
    hash::Hash,
    sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

use crate::{LONGEST_PERIOD, load::Writers};

const ALL_THE_TIME: f32 = u16::MAX as f32;
const REPORTS_REMEMBERED: f32 = 16.0;

/// One node's copy, which all its roles share.
pub struct Schedule {
    started: Instant,
    /// What the shared clock read then, with every later correction.
    started_micros: AtomicU64,
    period_micros: AtomicU16,
    /// On the log's leader: the mean of the latest reports, in parts of [`ALL_THE_TIME`].
    workers_busy: AtomicU16,
    writers: Writers,
}

/// What one node tells another of its schedule.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cue {
    clock_micros: u64,
    period_micros: u16,
}

/// The beats as they stand at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Beats {
    pub next: Instant,
    pub period: Duration,
}

impl Schedule {
    /// `clock` is this machine's own time.
    pub fn new(clock: Duration, now: Instant) -> Self {
        let started_micros = (clock.as_micros() as u64).into();
        let (period_micros, workers_busy) = Default::default();
        Self { started: now, started_micros, period_micros, workers_busy, writers: Writers::new() }
    }

    pub fn cue(&self, now: Instant) -> Cue {
        Cue { clock_micros: self.micros(now), period_micros: self.period_micros.load(Relaxed) }
    }

    /// A reading is old by the time that it arrives, so clocks never push each other onwards.
    pub fn hear(&self, cue: Cue, now: Instant) {
        let started_micros = cue.clock_micros.saturating_sub(self.micros_since_start(now));
        self.started_micros.fetch_max(started_micros, Relaxed);
    }

    /// For a cue from the direction of the log, which also sets the period.
    pub fn follow(&self, cue: Cue, now: Instant) {
        self.hear(cue, now);
        self.set_period(cue.period());
    }

    pub fn set_period(&self, period: Duration) {
        self.period_micros.store(period.min(LONGEST_PERIOD).as_micros() as u16, Relaxed);
    }

    /// A device has sent this worker a write.
    pub fn note_writer(&self, device: impl Hash, now: Instant) {
        self.writers.note(device, now - self.started);
    }

    /// Another node has told this one of so many.
    pub fn add_writers(&self, count: u32) {
        self.writers.untold.fetch_add(count, Relaxed);
    }

    /// For the next ask to tell the log of.
    pub fn take_writers(&self) -> u32 {
        self.writers.untold.swap(0, Relaxed)
    }

    /// A worker has reported for what share of the time it worked.
    pub fn note_worker(&self, busy: f32) {
        let mean = self.workers_busy() + (busy - self.workers_busy()) / REPORTS_REMEMBERED;
        self.workers_busy.store((mean * ALL_THE_TIME) as u16, Relaxed);
    }

    pub fn workers_busy(&self) -> f32 {
        f32::from(self.workers_busy.load(Relaxed)) / ALL_THE_TIME
    }

    /// `None` while the cluster is quiet.
    pub fn beats(&self, now: Instant) -> Option<Beats> {
        self.beats_of(self.cue(now), now)
    }

    /// The same with another node's period.
    pub fn beats_of(&self, cue: Cue, now: Instant) -> Option<Beats> {
        let period = cue.period();
        (!period.is_zero()).then(|| Beats { next: self.next_multiple(period, now), period })
    }

    /// When work that may wait for `span` goes on, or `None` while the cluster is quiet. That is once in so
    /// many beats, of which `turn` picks one, and early enough before it to share its ask.
    pub fn next_gathering(&self, span: Duration, turn: u32, now: Instant) -> Option<Instant> {
        let period = self.beats(now)?.period;
        let count = (span.div_duration_f32(period) as u32).max(1);
        let lead = period * (turn % count) + period / 3;
        Some(self.next_multiple(period * count, now + lead) - lead)
    }

    /// When the shared clock next reads a multiple of `period`.
    pub fn next_multiple(&self, period: Duration, after: Instant) -> Instant {
        let into_period = self.micros(after) % period.as_micros() as u64;
        let whole_micros = self.started + Duration::from_micros(self.micros_since_start(after));
        whole_micros + (period - Duration::from_micros(into_period))
    }

    fn micros(&self, now: Instant) -> u64 {
        self.started_micros.load(Relaxed).saturating_add(self.micros_since_start(now))
    }

    fn micros_since_start(&self, now: Instant) -> u64 {
        (now - self.started).as_micros() as u64
    }
}

impl Cue {
    fn period(self) -> Duration {
        LONGEST_PERIOD.min(Duration::from_micros(self.period_micros.into()))
    }
}

impl Beats {
    /// How long after a beat that is.
    pub(crate) fn phase_of(self, at: Instant) -> Duration {
        let nanos = (at - self.next).as_nanos() as i64 - (self.next - at).as_nanos() as i64;
        Duration::from_nanos(nanos.rem_euclid(self.period.as_nanos() as i64) as u64)
    }

    /// The first moment with that phase, at or after `from`.
    pub(crate) fn at_phase(self, phase: Duration, from: Instant) -> Instant {
        let nanos = (self.period + phase - self.phase_of(from)).as_nanos();
        from + Duration::from_nanos((nanos % self.period.as_nanos()) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn clocks_that_hear_each_other_beat_together_and_no_faster() {
        let mut now = Instant::now();
        let (behind, ahead) = (Schedule::new(MS, now), Schedule::new(71 * MS, now));
        assert!(ahead.beats(now).is_none(), "in a quiet cluster no entry waits");
        ahead.set_period(16 * MS);
        for _ in 0..100 {
            let (early, late) = (behind.cue(now), ahead.cue(now));
            now += MS;
            behind.follow(late, now);
            ahead.hear(early, now);
        }
        assert_eq!(ahead.micros(now), 171_000);
        let entries = [&ahead, &behind].map(|it| it.beats(now).map(|it| it.next));
        assert_eq!(entries, [Some(now + 5 * MS), Some(now + 6 * MS)]);
    }

    #[test]
    fn work_gathers_for_its_span_at_most_and_each_turn_has_a_beat_of_its_own() {
        let start = Instant::now();
        let schedule = Schedule::new(Duration::ZERO, start);
        assert_eq!(schedule.next_gathering(100 * MS, 0, start), None);
        schedule.set_period(30 * MS);
        for (turn, expected) in [(0, [80, 170]), (1, [50, 140]), (2, [20, 110]), (3, [80, 170])] {
            let due = |at| schedule.next_gathering(100 * MS, turn, start + at * MS).unwrap();
            let mut moments = Vec::from_iter((0..110).map(|at| (due(at) - start).as_millis()));
            moments.dedup();
            assert_eq!(moments, expected);
        }
    }

    #[test]
    fn no_cue_puts_a_beat_far_off() {
        let now = Instant::now();
        let schedule = Schedule::new(Duration::ZERO, now);
        schedule.follow(Cue { clock_micros: u64::MAX, period_micros: u16::MAX }, now);
        assert!(schedule.beats(now + MS).unwrap().next <= now + MS + LONGEST_PERIOD);
    }
}
