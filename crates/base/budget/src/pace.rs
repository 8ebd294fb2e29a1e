//! How quickly a queue starts work, judged by the node's own delay. No IO and no clock.
//!
//! The runtime takes ready tasks in order, so a woken poll comes first only if few others are
//! ready. A *probe* therefore waits in the same line as the work, and the time from one probe to the
//! next is a *round*. While probes are late, new work starts at a limited rate, which settles where
//! the delay is at its target.
//!
//! Woken polls wait in a list of their own, and may wait much longer: an answer then tells of more
//! writes at the same cost, so that a worker carries several times as many. They are answered in
//! batches, and a probe's wait for those says only that the worker is not idle.
//!
//! Time spent waiting for another node never counts. So a dead partition, a slow link or a silent
//! server holds back nothing here.

use std::time::Duration;

use tokio::time::Instant;

/// The delay at which the rate is steady. A shorter one costs goodput, because batches are smaller.
const TARGET: Duration = Duration::from_millis(40);
/// A probe that takes this long begins the limit. Shorter ones are the usual bursts.
const LATE: Duration = Duration::from_millis(100);
/// Nothing more starts behind a probe that has waited this long.
const STUCK: Duration = Duration::from_millis(200);
/// Without a limit, the next arrival after this long brings a probe.
const PROBE_EVERY: Duration = Duration::from_millis(50);
/// From the end of one probe to the next, while there is a limit.
const PAUSE: Duration = Duration::from_millis(10);
/// Work delays the node only some time after its start, so the rate must not follow each probe fully.
const DAMPING: Duration = Duration::from_millis(100);
/// A lasting delay changes the rate by its full ratio to the target in this time.
const SETTLING: Duration = Duration::from_millis(600);
/// The same, while the node is [at ease](Pace::is_at_ease).
const REOPENING: Duration = Duration::from_millis(50);
const EASY_FOR: Duration = Duration::from_millis(300);
/// Room that is not used is saved up for this long.
const BURST: Duration = Duration::from_millis(100);
/// The limit ends when it has held nothing back for this long.
const UNUSED: Duration = Duration::from_millis(500);
/// Woken polls may wait for this long before it counts as delay, and the rest counts for a part.
const ANSWERS_SLACK: Duration = Duration::from_millis(200);
const ANSWERS_PART: u32 = 5;
/// A probe waits for a batch of answers at each of its steps: its timer, and two queues.
const BATCHES_MET: u32 = 3;
/// The most of a probe's wait that batches explain.
const MOST_FOR_BATCHES: Duration = Duration::from_millis(150);
/// Units of work a second. A node that is late for other reasons still starts that much.
const LEAST_RATE: f64 = 200.0;
/// What the node has lately done without being late is less than it can do.
const HEADROOM: f64 = 1.2;

/// How a worker's woken polls fare.
#[derive(Clone, Copy, Default)]
pub struct Answering {
    pub wait: Duration,
    /// What a long batch of them has lately taken.
    pub batch: Duration,
}

pub struct Pace {
    pub answering: Answering,
    /// Where the rate begins if the node has lately done less.
    first_rate: f64,
    /// The work a second when a probe was last on time.
    easy_rate: f64,
    /// When the probe under way was due.
    probe: Option<Instant>,
    round_began: Option<Instant>,
    last_delay: Duration,
    limit: Option<Limit>,
}

struct Limit {
    /// Units of work a second.
    rate: f64,
    /// What may start as of `filled_at`. Large work leaves a debt.
    room: f64,
    filled_at: Instant,
    held_back_at: Instant,
    /// When a probe last took over a quarter of the target.
    strained_at: Instant,
}

impl Pace {
    pub fn new(first_rate: u32) -> Self {
        let (easy_rate, probe, round_began, last_delay, limit) = Default::default();
        let (answering, first_rate) = (Answering::default(), first_rate.into());
        Self { answering, first_rate, easy_rate, probe, round_began, last_delay, limit }
    }

    /// Units of work a second that the node is thought to manage now.
    pub fn rate(&self) -> f64 {
        let guess = || self.first_rate.max(self.usual_rate());
        self.limit.as_ref().map_or_else(guess, |limit| limit.rate)
    }

    /// The same, going by the time before the limit. It holds again once a stall is over.
    pub fn usual_rate(&self) -> f64 {
        HEADROOM * self.easy_rate
    }

    /// Whether probes have long been far quicker than the target, so that there is room for more.
    pub fn is_at_ease(&self, now: Instant) -> bool {
        let is_overdue = self.overdue(now) >= TARGET / 4;
        !is_overdue && self.limit.as_ref().is_none_or(|limit| now >= limit.strained_at + EASY_FOR)
    }

    /// Room comes steadily and not once a round. Batches would make the delay swing.
    pub fn has_room(&mut self, now: Instant) -> bool {
        let overdue = self.overdue(now);
        if self.limit.is_none() && overdue >= LATE {
            self.begin_limit(now);
        }
        let Some(limit) = &mut self.limit else { return true };
        let elapsed = now - std::mem::replace(&mut limit.filled_at, now);
        let elapsed = elapsed.saturating_sub(overdue.saturating_sub(STUCK));
        let delay = overdue.max(self.last_delay).min(STUCK);
        let gained = limit.rate * ratio(delay) * elapsed.as_secs_f64();
        limit.room = (limit.room + gained).min(limit.rate * BURST.as_secs_f64());
        limit.room > 0.0
    }

    /// For how long the probe under way has waited for other work than answers.
    fn overdue(&self, now: Instant) -> Duration {
        let for_batches = MOST_FOR_BATCHES.min(BATCHES_MET * self.answering.batch);
        self.probe.map_or(Duration::ZERO, |due| now.saturating_duration_since(due + for_batches))
    }

    fn begin_limit(&mut self, now: Instant) {
        let (rate, room) = (self.rate(), 0.0);
        self.limit =
            Some(Limit { rate, room, filled_at: now, held_back_at: now, strained_at: now });
    }

    pub fn spend(&mut self, work: f64) {
        if let Some(limit) = &mut self.limit {
            limit.room = (limit.room - work).max(-limit.rate * BURST.as_secs_f64());
        }
    }

    pub fn note_held_back(&mut self, now: Instant) {
        self.limit.iter_mut().for_each(|limit| limit.held_back_at = now);
    }

    /// Whether the caller must now send a probe, and then [end the round](Self::end_round).
    pub fn begins_probe(&mut self, now: Instant) -> bool {
        let is_due =
            self.probe.is_none() && self.round_began.is_none_or(|began| now >= began + PROBE_EVERY);
        if is_due {
            self.probe = Some(now);
        }
        is_due
    }

    /// The probe has come through. Returns when the next is due, if there is a limit.
    pub fn end_round(&mut self, now: Instant, recent_rate: f64) -> Option<Instant> {
        self.has_room(now);
        let of_answers = self.answering.wait.saturating_sub(ANSWERS_SLACK) / ANSWERS_PART;
        let delay = self.overdue(now).max(of_answers);
        let probed = now.saturating_duration_since(self.probe.take()?);
        if self.limit.is_none() && delay >= LATE {
            self.begin_limit(now);
        }
        // One stall between prompt probes does not show a lack of room.
        let lasting = delay.min(std::mem::replace(&mut self.last_delay, delay));
        let began = self.round_began.replace(now).unwrap_or(now);
        if delay < TARGET / 4 && self.limit.is_none() {
            self.easy_rate = recent_rate;
        }
        self.limit.take_if(|limit| delay < TARGET && now >= limit.held_back_at + UNUSED);
        let limit = self.limit.as_mut()?;

        if delay >= TARGET / 4 {
            limit.strained_at = now;
        }
        let round = PAUSE + probed;
        if lasting > TARGET || limit.held_back_at >= began {
            let settling = if now >= limit.strained_at + EASY_FOR { REOPENING } else { SETTLING };
            let change = ratio(lasting).max(0.25).powf(round.div_duration_f64(settling).min(0.5));
            limit.rate = (limit.rate * change).max(LEAST_RATE);
        }
        self.probe = Some(now + PAUSE);
        self.probe
    }
}

/// How much faster or slower than usual work starts at this delay.
fn ratio(delay: Duration) -> f64 {
    (DAMPING + TARGET).div_duration_f64(DAMPING + delay)
}
