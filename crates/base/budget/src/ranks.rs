//! Whose work goes first, and when those who are refused may return. No IO and no clock.

use std::time::Duration;

use halyard_model::Error;
use tokio::time::Instant;

use crate::Claim;

/// Each round halves the work that parties have done.
pub const ROUND: Duration = Duration::from_millis(500);
const PARTY_BUCKETS: usize = 4096;
const DELAY_PER_WORK: Duration = Duration::from_millis(1);
pub const GIVING_WAY: Duration = Duration::from_millis(100);
const LONGEST_DELAY: Duration = Duration::from_secs(1);
const SOONEST_RETURN: Duration = Duration::from_secs(1);
const LATEST_RETURN: Duration = Duration::from_secs(30);
/// In an overload that is known to end.
const LATEST_PATIENT_RETURN: Duration = Duration::from_secs(4);
/// An overload that is younger may be a stall, and then its pace says nothing about what follows.
const YOUNG: Duration = Duration::from_secs(10);
/// What any node keeps up when nothing hinders it.
const UNHINDERED_PACE: Duration = Duration::from_micros(1500);
/// A refusal after so long without one begins a new overload.
const LULL: Duration = Duration::from_secs(2);

pub struct Ranks {
    /// What parties have lately done or are waiting to do.
    work: Box<[u32]>,
    pub round: u64,
    round_began: Instant,
    /// When the last to be refused is due back, of messages and of what gives way.
    last_return: [Instant; 2],
    /// The first and the last refusal of the latest overload.
    overload: Option<(Instant, Instant)>,
}

impl Ranks {
    pub fn new(now: Instant) -> Self {
        let work = vec![0; PARTY_BUCKETS].into();
        Self { work, round: 0, round_began: now, last_return: [now; 2], overload: None }
    }

    /// Adds to the work of the claim's party. The claim lets pass all that come within the result.
    pub fn charge(&mut self, claim: Claim, work: i64) -> Duration {
        let sum = &mut self.work[claim.party.0 as usize % PARTY_BUCKETS];
        *sum = (i64::from(*sum) + work).clamp(0, u32::MAX.into()) as u32;
        (DELAY_PER_WORK * *sum + GIVING_WAY * claim.gives_way.into()).min(LONGEST_DELAY)
    }

    /// Returns how many rounds have ended.
    pub fn age(&mut self, now: Instant) -> u32 {
        if now < self.round_began + ROUND {
            return 0;
        }
        let rounds = (now - self.round_began).div_duration_f64(ROUND) as u32;
        (self.round, self.round_began) = (self.round + u64::from(rounds), now);
        self.work.iter_mut().for_each(|work| *work = work.unbounded_shr(rounds));
        rounds
    }

    /// Gives each refusal the next free time, so that however many there are, they return more
    /// slowly than work gets done at this `pace`. Refusing them again would take the node's time.
    pub fn refuse(
        &mut self,
        now: Instant,
        claim: Claim,
        pace: Duration,
        is_patient: bool,
    ) -> Error {
        let going_on = self.overload.filter(|(_, last)| now < *last + LULL);
        let began = going_on.map_or(now, |(first, _)| first);
        self.overload = Some((began, now));
        let pace = if now < began + YOUNG { pace.min(UNHINDERED_PACE) } else { pace };
        let latest = if is_patient { LATEST_PATIENT_RETURN } else { LATEST_RETURN };
        let last = &mut self.last_return[usize::from(claim.gives_way)];
        *last = (*last + 4 * pace).clamp(now + SOONEST_RETURN, now + latest);
        let delay = (*last - now).mul_f64(rand::random_range(0.5..1.0));
        Error::Overloaded { retry_after_ms: delay.as_millis() as u64 }
    }
}
