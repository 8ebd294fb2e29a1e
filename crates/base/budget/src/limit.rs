//! How much may be under way at once, judged by how long it takes. No IO and no clock.
//!
//! There is a queue somewhere, in this node or behind it, when nearly everything is late, and goes
//! on being late. A dead partition makes only some work late, and a failover only for a moment.

use std::time::Duration;

use tokio::time::Instant;

/// With no more than this under way, what work takes is not queueing.
pub const FLOOR: usize = 16;
const LONG_QUEUE: usize = 256;
const CEILING: usize = 4096;
const PERIOD: Duration = Duration::from_millis(100);
/// How many late periods in a row make a standing queue.
const STANDING: u32 = 3;
/// Lateness that outlasts so many may be no queue. Deeper cuts then reach the floor, which tells.
const UNMOVED: u32 = 20;

pub struct Limit {
    /// The queueing delay that is allowed.
    target: Duration,
    value: usize,
    /// What work takes with no queue.
    base: Option<Duration>,
    /// The best of the last few periods.
    per_second: f64,
    late_periods: u32,
    period: Period,
}

struct Period {
    began: Instant,
    /// What each took, and beside how many others it began.
    ended: Vec<(Duration, usize)>,
    has_held_back: bool,
}

impl Period {
    fn new(began: Instant) -> Self {
        Self { began, ended: Vec::new(), has_held_back: false }
    }
}

/// Not the least, which a few requests that need no other node would set.
fn first_decile(times: &mut [(Duration, usize)]) -> Option<(Duration, usize)> {
    (!times.is_empty()).then(|| *times.select_nth_unstable((times.len() - 1) / 10).1)
}

impl Limit {
    pub fn new(now: Instant, target: Duration) -> Self {
        let (base, period) = (None, Period::new(now));
        Self { target, value: CEILING, base, per_second: 0.0, late_periods: 0, period }
    }

    pub fn value(&self) -> usize {
        self.value
    }

    /// How much gets done in `time`. Unknown unless there has been a queue.
    pub fn done_in(&self, time: Duration) -> Option<usize> {
        (self.value < CEILING).then_some((self.per_second * time.as_secs_f64()) as usize)
    }

    /// The time from one end of work to the next.
    pub fn pace(&self) -> Duration {
        Duration::from_secs(1).div_f64(self.per_second.max(FLOOR as f64))
    }

    pub fn note_held_back(&mut self) {
        self.period.has_held_back = true;
    }

    /// Work has ended that began beside `company` others, and leaves `under_way`.
    pub fn note_finished(
        &mut self,
        now: Instant,
        took: Duration,
        company: usize,
        under_way: usize,
    ) {
        self.period.ended.push((took, company));
        if now >= self.period.began + PERIOD {
            let period = std::mem::replace(&mut self.period, Period::new(now));
            self.judge(now, period, under_way);
        }
    }

    fn judge(&mut self, now: Instant, mut period: Period, under_way: usize) {
        let per_second = period.ended.len() as f64 / (now - period.began).as_secs_f64();
        self.per_second = per_second.max(0.8 * self.per_second);
        let (quick, company) = first_decile(&mut period.ended).expect("a period ends with work");
        period.ended.retain(|(_, company)| *company < FLOOR);
        let unqueued = first_decile(&mut period.ended).map(|(took, _)| took);
        // It moves by steps, so that a slow link is learnt, and one stall or quick request is not.
        let step = |base: Duration| {
            unqueued.unwrap_or(base).min(quick).clamp(base / 2, 2 * base + PERIOD / 4)
        };
        let base = *self.base.insert(self.base.map_or(unqueued.unwrap_or_default(), step));

        let allowed = base + self.target;
        self.late_periods = if quick > allowed { self.late_periods + 1 } else { 0 };
        // Little's law. Unlike a cut by some factor, it is not repeated while the queue drains.
        let enough = ((company + 1) as f64 * allowed.div_duration_f64(quick)) as usize;
        let grown = self.value + self.value / 2;
        let value = match self.late_periods {
            0 if period.has_held_back => enough.clamp(self.value, grown),
            0 => grown,
            // It may have been a stall, so the queue only stops growing.
            1..STANDING if under_way >= LONG_QUEUE => enough.max(under_way).min(self.value),
            1..STANDING if self.value == CEILING => CEILING,
            1..UNMOVED => enough.min(self.value),
            _ => (enough / 2).min(self.value),
        };
        self.value = value.clamp(FLOOR, CEILING);
    }
}
