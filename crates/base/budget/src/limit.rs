//! How much may be under way at once, judged by how long it takes. No IO and no clock.
//!
//! There is a queue somewhere, in this node or behind it, when nearly everything is late, and goes
//! on being late. A dead partition makes only some work late, and a failover only for a moment.

use std::time::Duration;

use tokio::time::Instant;

/// With no more than this under way, what work takes is not queueing.
pub const FLOOR: usize = 16;
const CEILING: usize = 4096;
/// The queueing delay that is allowed. It keeps batches full and every node busy.
pub const TARGET: Duration = Duration::from_millis(50);
const PERIOD: Duration = Duration::from_millis(100);
/// How many late periods in a row make a standing queue.
const STANDING: u32 = 3;

pub struct Limit {
    value: usize,
    /// What work takes with no queue.
    base: Duration,
    /// The best of the last few periods.
    per_second: f64,
    late_periods: u32,
    period: Period,
}

struct Period {
    began: Instant,
    finished: u32,
    in_time: u32,
    quickest: Duration,
    quickest_unqueued: Option<Duration>,
    has_held_back: bool,
}

impl Period {
    fn new(began: Instant) -> Self {
        let (quickest, quickest_unqueued) = (Duration::MAX, None);
        Self { began, finished: 0, in_time: 0, quickest, quickest_unqueued, has_held_back: false }
    }
}

impl Limit {
    pub fn new(now: Instant) -> Self {
        let (base, period) = (Duration::ZERO, Period::new(now));
        Self { value: CEILING, base, per_second: 0.0, late_periods: 0, period }
    }

    pub fn value(&self) -> usize {
        self.value
    }

    /// How much gets done in `time`. Unknown unless there has been a queue.
    pub fn done_in(&self, time: Duration) -> Option<usize> {
        (self.value < CEILING).then_some((self.per_second * time.as_secs_f64()) as usize)
    }

    pub fn note_held_back(&mut self) {
        self.period.has_held_back = true;
    }

    /// Work has ended that began beside `company` others.
    pub fn note_finished(&mut self, now: Instant, took: Duration, company: usize) {
        let period = &mut self.period;
        period.finished += 1;
        period.in_time += u32::from(took <= self.base + TARGET);
        period.quickest = period.quickest.min(took);
        if company < FLOOR {
            period.quickest_unqueued = Some(period.quickest_unqueued.unwrap_or(took).min(took));
        }
        if now >= period.began + PERIOD {
            let period = std::mem::replace(period, Period::new(now));
            self.judge(now, &period);
        }
    }

    fn judge(&mut self, now: Instant, period: &Period) {
        let per_second = f64::from(period.finished) / (now - period.began).as_secs_f64();
        self.per_second = per_second.max(0.8 * self.per_second);
        // It rises by steps, so that a slow link is learnt and one stall is not.
        let raised = period.quickest_unqueued.map(|took| took.min(2 * self.base + TARGET / 2));
        self.base = raised.unwrap_or(self.base).min(period.quickest);

        let is_late = period.in_time * 10 < period.finished;
        self.late_periods = if is_late { self.late_periods + 1 } else { 0 };
        let value = if is_late && (self.late_periods >= STANDING || self.value < CEILING) {
            // Little's law. Unlike a cut by some factor, it is not repeated while the queue drains.
            let enough = self.per_second * (self.base + TARGET).as_secs_f64();
            self.value.min(enough as usize)
        } else if period.has_held_back && period.in_time < period.finished {
            self.value + self.value / 8
        } else {
            self.value + self.value / 2
        };
        self.value = value.clamp(FLOOR, CEILING);
    }
}
