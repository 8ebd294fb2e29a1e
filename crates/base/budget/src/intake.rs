//! How many messages and signals one worker takes, going by the whole cluster's [`Room`]. No IO and no clock.
//!
//! There is usually no limit. One begins when the room is spent for longer than a burst lasts, or while most
//! workers are loading. It then falls while there is no room, rises while there is, and ends once all get in.
//!
//! Each write is given the next free time, and refused if that is too far off. Signals and busy senders may
//! wait less long than others, so they get only what those leave.
//!
//! # Invariants
//!
//! - The rate never falls below its floor, and no verdict holds it down for good.
//! - Only a request whose sender is known takes any of it.

use std::time::Duration;

use halyard_model::Result;
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use crate::{
    Claim, Class, Room,
    backlog::LONGEST_BURST,
    ranks::{Ranks, Refusals},
};

/// Writes a second for each thread: while the cluster loads, and the least to which a full one is cut.
const WHILE_LOADING: f64 = 5.0;
const WHILE_FULL: f64 = 25.0;
/// Nor is it cut below this share of the most that it has carried. If that gives no room, messages are not the cause.
const LEAST_SHARE: f64 = 0.5;
/// For the same reason, it rises again after so long without room.
const LONGEST_CUT: Duration = Duration::from_secs(10);
/// The rate's factors for each second. A change shows in the room about one and a half seconds later.
const AMPLE: f64 = 1.35;
const TIGHT: f64 = 1.1;
const SPENT: f64 = 0.8;
/// While it refuses nothing it does not run further ahead of its use, or those who have backed off would return to no limit.
const MOST_UNUSED: f64 = 2.0;
/// A limit ends when it has had room, and refused nothing, for this long.
const ENDS_AFTER: Duration = Duration::from_secs(5);
/// So much unused time may be made up for.
const CREDIT: Duration = Duration::from_millis(250);
/// However low the rate, so many messages may wait. That leaves their senders a lead over busy ones.
const LEAST_WAITING: f64 = 4.0;
/// The [rank](Ranks::charge) from which a sender is busy.
const BUSY_SENDER: Duration = Duration::from_millis(4);
/// Those who are refused return no more slowly, since a low rate does not last.
const SLOWEST_RETURNS: f64 = 150.0;
/// Of the rate that was admitted.
const MEMORY: Duration = Duration::from_secs(1);

pub struct Intake {
    threads: f64,
    limit: Option<Limit>,
    heard_at: Instant,
    spent_since: Option<Instant>,
    /// Since the room was last heard.
    taken: u32,
    taken_per_s: f64,
    dice: StdRng,
}

struct Limit {
    per_s: f64,
    most_taken_per_s: f64,
    /// When the next write may go.
    free_at: Instant,
    /// When the cluster last had no room.
    short_at: Instant,
    ranks: Ranks,
    /// Of messages, and of signals.
    refusals: [Refusals; 2],
}

impl Intake {
    pub fn new(now: Instant, threads: u32, seed: u64) -> Self {
        Self {
            threads: threads.into(),
            limit: None,
            heard_at: now,
            spent_since: None,
            taken: 0,
            taken_per_s: 0.0,
            dice: StdRng::seed_from_u64(seed),
        }
    }

    /// `None` while there is no limit.
    pub fn per_s(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.per_s)
    }

    /// Otherwise the room makes no difference to it.
    pub fn is_in_use(&self) -> bool {
        self.taken > 0 || self.spent_since.is_some() || self.limit.is_some()
    }

    /// About twice a second.
    pub fn hear(&mut self, now: Instant, room: Room) {
        let passed = now - std::mem::replace(&mut self.heard_at, now);
        let kept = (-passed.div_duration_f64(MEMORY)).exp();
        let lately = f64::from(std::mem::take(&mut self.taken)) / passed.as_secs_f64().max(0.001);
        self.taken_per_s = kept * self.taken_per_s + (1.0 - kept) * lately;
        self.spent_since = (room == Room::Spent).then(|| self.spent_since.unwrap_or(now));
        let spent_for = self.spent_since.map_or(Duration::ZERO, |since| now - since);
        let room = if spent_for > LONGEST_CUT { Room::Tight } else { room };

        let (taken, least) = (self.taken_per_s, WHILE_FULL * self.threads);
        let begins = room == Room::Loading || (room == Room::Spent && spent_for >= LONGEST_BURST);
        if self.limit.is_none() && begins {
            self.limit = Some(Limit::new(now, taken.max(least), &mut self.dice));
        }
        let Some(limit) = &mut self.limit else { return };
        // A worker that was paused has not seen the room for all that time.
        let by = |factor: f64| factor.powf(passed.min(MEMORY).as_secs_f64());
        // Bursts may be refused however little of the rate they use.
        let is_too_low = limit.refusals.iter().any(|it| it.lasts(MEMORY, now));
        let most = if is_too_low { f64::INFINITY } else { least.max(MOST_UNUSED * taken) };
        let rise = |factor| (limit.per_s * by(factor)).min(limit.per_s.max(most));
        let most_taken = limit.most_taken_per_s.max(taken);
        let floor = limit.per_s.min(least.max(LEAST_SHARE * most_taken));
        (limit.per_s, limit.most_taken_per_s) = match room {
            Room::Ample => (rise(AMPLE), most_taken),
            Room::Tight => (rise(TIGHT), most_taken),
            Room::Spent => (floor.max(limit.per_s.min(taken) * by(SPENT)), most_taken),
            Room::Loading => (WHILE_LOADING * self.threads, 0.0),
        };
        if room >= Room::Spent {
            limit.short_at = now;
        }
        let is_refusing = limit.refusals.iter().any(|it| it.lasts(ENDS_AFTER, now));
        if now >= limit.short_at + ENDS_AFTER && !is_refusing {
            self.limit = None;
        }
    }

    /// Refuses a request that would be refused whoever has sent it, before that is found out.
    pub fn check(&mut self, now: Instant, class: Class) -> Result<()> {
        let Some(limit) = &mut self.limit else { return Ok(()) };
        limit.wait(now, class, false, &mut self.dice).map(drop)
    }

    /// Returns how long the write must wait. Each counts as one, since the nodes' gates go by its size.
    pub fn take(&mut self, now: Instant, claim: Claim) -> Result<Duration> {
        let mut wait = Duration::ZERO;
        if let Some(limit) = &mut self.limit {
            limit.ranks.age(now);
            let is_busy = limit.ranks.charge(claim, 1) >= BUSY_SENDER;
            wait = limit.wait(now, claim.class, is_busy, &mut self.dice)?;
            let earliest = now.checked_sub(CREDIT).unwrap_or(now);
            limit.free_at = limit.free_at.max(earliest) + time_for(1.0, limit.per_s);
        }
        self.taken = self.taken.saturating_add(1);
        Ok(wait)
    }

    /// A partition has refused a write that was taken, which therefore says nothing of what the cluster carries.
    pub fn note_refused_later(&mut self) {
        self.taken = self.taken.saturating_sub(1);
    }
}

impl Limit {
    fn new(now: Instant, per_s: f64, dice: &mut StdRng) -> Self {
        let (ranks, refusals) = (Ranks::new(now, dice), Default::default());
        Self { per_s, most_taken_per_s: 0.0, free_at: now, short_at: now, ranks, refusals }
    }

    fn wait(
        &mut self,
        now: Instant,
        class: Class,
        is_busy: bool,
        dice: &mut StdRng,
    ) -> Result<Duration> {
        let is_signal = class == Class::Signal;
        let refusals = &mut self.refusals[usize::from(is_signal)];
        let longest = refusals.backlog.longest_wait(now).max(time_for(LEAST_WAITING, self.per_s));
        let longest = longest / if is_signal { 8 } else { 1 } / if is_busy { 2 } else { 1 };
        let wait = self.free_at.saturating_duration_since(now);
        match wait <= longest {
            true => Ok(wait),
            false => {
                Err(refusals.refuse(now, time_for(0.25, self.per_s.max(SLOWEST_RETURNS)), dice))
            }
        }
    }
}

fn time_for(writes: f64, per_s: f64) -> Duration {
    Duration::from_secs_f64(writes / per_s)
}

#[cfg(test)]
mod tests;
