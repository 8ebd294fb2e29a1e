//! Whose work goes first within a class, and when those who are refused may return. No IO and no clock.

use std::time::Duration;

use halyard_model::Error;
use rand::{RngExt, rngs::StdRng};
use tokio::time::Instant;

use crate::{Backlog, Claim};

/// The work that principals have done counts for half as much after each such time.
pub const HALF_LIFE: Duration = Duration::from_millis(500);
const BUCKETS: usize = 4096;
const DELAY_PER_WORK: Duration = Duration::from_millis(1);
const LONGEST_DELAY: Duration = Duration::from_secs(1);
const SOONEST_RETURN: Duration = Duration::from_secs(1);
const LATEST_RETURN: Duration = Duration::from_secs(30);
/// An overload that is younger may be a stall, and then its pace says nothing about what follows.
const YOUNG: Duration = Duration::from_secs(10);
/// What any node keeps up when nothing hinders it.
const UNHINDERED_PACE: Duration = Duration::from_micros(1500);
/// An overload has ended when nothing was refused for this long.
const CALM: Duration = Duration::from_secs(1);

pub struct Ranks {
    /// What principals have lately done or are waiting to do, in each class.
    work: Box<[u32]>,
    halved_at: Instant,
    /// Odd and secret, so that nobody can choose whose bucket they share.
    multiplier: u64,
}

impl Ranks {
    pub fn new(now: Instant, dice: &mut StdRng) -> Self {
        Self { work: vec![0; BUCKETS].into(), halved_at: now, multiplier: dice.random::<u64>() | 1 }
    }

    /// Adds to the work of the claim's principal. The claim lets pass all that come within the result.
    pub fn charge(&mut self, claim: Claim, work: i64) -> Duration {
        let hash = claim.principal.hash_value().wrapping_mul(self.multiplier);
        let bucket = (hash >> (u64::BITS - BUCKETS.ilog2())) as usize + claim.class as usize;
        let sum = &mut self.work[bucket % BUCKETS];
        *sum = (i64::from(*sum) + work).clamp(0, u32::MAX.into()) as u32;
        (DELAY_PER_WORK * *sum).min(LONGEST_DELAY)
    }

    /// Returns how many times the work was halved.
    pub fn age(&mut self, now: Instant) -> u32 {
        if now < self.halved_at + HALF_LIFE {
            return 0;
        }
        let halvings = (now - self.halved_at).div_duration_f64(HALF_LIFE) as u32;
        self.halved_at = now;
        self.work.iter_mut().for_each(|work| *work = work.unbounded_shr(halvings));
        halvings
    }
}

/// The refusals of the present overload. Nothing of an earlier one is kept.
#[derive(Default)]
pub struct Refusals {
    pub backlog: Backlog,
    overload: Option<Overload>,
}

struct Overload {
    began: Instant,
    /// When the last to be refused is due back.
    last_return: Instant,
}

impl Refusals {
    /// Whether one was given within `time`, or somebody is still due back.
    pub fn lasts(&self, time: Duration, now: Instant) -> bool {
        self.backlog.has_refused_within(time, now)
            || self.overload.as_ref().is_some_and(|it| now < it.last_return)
    }

    /// Gives each refusal the next free time, so that however many there are, they return more
    /// slowly than work gets done at this `pace`. Refusing them again would take the node's time.
    pub fn refuse(&mut self, now: Instant, pace: Duration, dice: &mut StdRng) -> Error {
        let going_on = self.overload.take().filter(|_| self.backlog.has_refused_within(CALM, now));
        let (began, last) = going_on.map_or((now, now), |it| (it.began, it.last_return));
        let pace = if now < began + YOUNG { pace.min(UNHINDERED_PACE) } else { pace };
        let last_return = (last + 4 * pace).clamp(now + SOONEST_RETURN, now + LATEST_RETURN);
        self.overload = Some(Overload { began, last_return });
        self.backlog.note_refusal(now);
        let delay = (last_return - now).mul_f64(dice.random_range(0.5..1.0));
        Error::Overloaded { retry_after_ms: delay.as_millis() as u64 }
    }
}
