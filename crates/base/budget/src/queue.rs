//! Who goes ahead, who waits and who is refused. No IO and no clock.
//!
//! Work starts at once while the [pace](crate::pace) has room. Otherwise it waits in the *lane* of
//! its class. Lanes share the room by weight, and what one does not use goes to the others. Within a
//! lane, a principal's work goes the later the more they have lately had.
//!
//! A lane refuses at once what it could not start [in time](crate::backlog).

use std::{collections::BTreeMap, time::Duration};

use halyard_model::Error;
use rand::{SeedableRng, rngs::StdRng};
use tokio::{sync::oneshot, time::Instant};

use crate::{
    Claim, Class,
    backlog::LONGEST_BURST,
    pace::Pace,
    ranks::{Ranks, Refusals},
};

/// The percentages of the room, from [`Class::Write`] on, and lastly for [`EXCESS`].
const WEIGHTS: [f64; 6] = [56.0, 10.0, 20.0, 8.0, 2.0, 4.0];
const SIGNALS: usize = Class::Signal as usize - Class::Write as usize;
/// The lane of users who have lately had far more than others, so that they cannot spend their class's share.
const EXCESS: usize = 5;
/// The [rank](Ranks::charge) from which work goes there.
const EXCESSIVE: Duration = Duration::from_millis(100);
/// So many may wait in a lane however slow the node is.
const USUALLY_WAITING: usize = 256;
/// The same in an overload. It covers the swings from one round to the next.
const FEW_WAITING: usize = 16;
/// Only a waiter that came so lately is refused in a newcomer's place, so that refusals stay quick.
const DISPLACED_WITHIN: Duration = Duration::from_millis(50);
/// Each holds a connection.
const MOST_WAITING: usize = 32_768;
/// Of the lanes' recent work.
const MEMORY: Duration = Duration::from_secs(1);

/// A waiter's lane, when it is due, and a number of its own.
#[derive(Clone, Copy)]
pub struct Place(usize, (Instant, u64));

/// Tells a waiter to start.
pub type Call = oneshot::Sender<()>;

pub enum Arrival {
    Started,
    Waits(Place),
    Refused(Error),
}

pub struct Queue {
    pub pace: Pace,
    ranks: Ranks,
    lanes: [Lane; WEIGHTS.len()],
    /// The [`Lane::served`] of the last waiter to start. An idle lane saves up nothing before it.
    served: f64,
    arrivals: u64,
    faded_at: Instant,
    dice: StdRng,
}

struct Lane {
    waiting: BTreeMap<(Instant, u64), Waiter>,
    waiting_work: f64,
    /// When it was last empty.
    in_use_since: Instant,
    /// The work that it has started over its weight. The lane with the least goes next.
    served: f64,
    /// About the work that it has started in the last [`MEMORY`].
    recent: f64,
    refusals: Refusals,
}

struct Waiter {
    claim: Claim,
    /// When it came, unless it may not be refused.
    came: Option<Instant>,
    call: Call,
}

impl Queue {
    pub fn new(now: Instant, threads: u32, seed: u64) -> Self {
        let mut dice = StdRng::seed_from_u64(seed);
        let lanes = std::array::from_fn(|_| {
            let (waiting, waiting_work, served, recent, refusals) = Default::default();
            Lane { waiting, waiting_work, in_use_since: now, served, recent, refusals }
        });
        let (pace, ranks) = (Pace::new(threads), Ranks::new(now, &mut dice));
        Self { pace, ranks, lanes, served: 0.0, arrivals: 0, faded_at: now, dice }
    }

    /// Starts the work if the waiters leave room for it.
    pub fn try_start(&mut self, now: Instant, claim: Claim) -> bool {
        self.ranks.age(now);
        let has_room = self.start_waiters();
        if has_room {
            let lane = lane_of(claim, self.ranks.charge(claim, claim.work.into()));
            self.start(lane, claim);
        }
        has_room || claim.class == Class::Delivery
    }

    /// Whoever would be last in a full lane is refused. A waiter is refused by dropping its `call`.
    pub fn arrive(
        &mut self,
        now: Instant,
        claim: Claim,
        may_be_refused: bool,
        call: impl FnOnce() -> Call,
    ) -> Arrival {
        if self.try_start(now, claim) {
            return Arrival::Started;
        }
        self.arrivals += 1;
        let rank = self.ranks.charge(claim, claim.work.into());
        let (nth, due) = (lane_of(claim, rank), (now + rank, self.arrivals));
        if may_be_refused && self.is_full(now, nth) {
            let is_new =
                |waiter: &Waiter| waiter.came.is_some_and(|at| now < at + DISPLACED_WITHIN);
            match self.lanes[nth].waiting.last_key_value() {
                Some((&last, waiter)) if due < last && is_new(waiter) => {
                    self.withdraw(Place(nth, last))
                }
                _ => {
                    self.ranks.charge(claim, -i64::from(claim.work));
                    return Arrival::Refused(self.refusal(now, Place(nth, due)));
                }
            }
        }
        let lane = &mut self.lanes[nth];
        if lane.waiting.is_empty() {
            lane.in_use_since = now;
        }
        lane.served = lane.served.max(self.served);
        lane.waiting_work += f64::from(claim.work);
        lane.waiting
            .insert(due, Waiter { claim, came: may_be_refused.then_some(now), call: call() });
        Arrival::Waits(Place(nth, due))
    }

    pub fn refusal(&mut self, now: Instant, Place(nth, _): Place) -> Error {
        let pace = self.pace.time_for(1.0 / self.share_of(nth));
        self.lanes[nth].refusals.refuse(now, pace, &mut self.dice)
    }

    pub fn withdraw(&mut self, Place(nth, due): Place) {
        if let Some(Waiter { claim, .. }) = self.lanes[nth].waiting.remove(&due) {
            self.lanes[nth].waiting_work -= f64::from(claim.work);
            self.ranks.charge(claim, -i64::from(claim.work));
        }
    }

    /// For work that could not be told in advance.
    pub fn charge(&mut self, claim: Claim, work: u32) {
        self.ranks.charge(claim, work.into());
    }

    /// For how long the next write has been due, if that shows a lack of room. A burst's wait does not: it
    /// was admitted on purpose, and is over before any work could be moved.
    pub fn lasting_wait_of_writes(&self, now: Instant) -> Duration {
        let lane = &self.lanes[0];
        let is_lasting =
            lane.refusals.backlog.is_overloaded(now) || now >= lane.in_use_since + LONGEST_BURST;
        let next = lane.waiting.first_key_value().filter(|_| is_lasting);
        next.map_or(Duration::ZERO, |((due, _), _)| now.saturating_duration_since(*due))
    }

    /// The probe has come through. Starts the waiters that there is room for.
    pub fn end_round(&mut self, now: Instant) {
        let faded = now - std::mem::replace(&mut self.faded_at, now);
        let kept = (-faded.div_duration_f64(MEMORY)).exp();
        self.lanes.iter_mut().for_each(|lane| lane.recent *= kept);
        self.pace.end_round(now);
        self.start_waiters();
    }

    /// Returns whether there is room for more.
    fn start_waiters(&mut self) -> bool {
        while self.pace.has_room() {
            let Some(nth) = self.next_lane() else { return true };
            let lane = &mut self.lanes[nth];
            let (_, Waiter { claim, call, .. }) = lane.waiting.pop_first().expect("it has waiters");
            self.served = lane.served;
            lane.served += f64::from(claim.work) / WEIGHTS[nth];
            lane.waiting_work -= f64::from(claim.work);
            self.start(nth, claim);
            // A waiter withdraws before it stops listening.
            _ = call.send(());
        }
        false
    }

    fn start(&mut self, nth: usize, claim: Claim) {
        self.pace.spend(claim.work);
        self.lanes[nth].recent += f64::from(claim.work);
    }

    fn lanes_in_use(&self) -> impl Iterator<Item = usize> {
        (0..WEIGHTS.len()).filter(|nth| !self.lanes[*nth].waiting.is_empty())
    }

    fn next_lane(&self) -> Option<usize> {
        self.lanes_in_use().min_by(|a, b| self.lanes[*a].served.total_cmp(&self.lanes[*b].served))
    }

    fn recent(&self) -> f64 {
        self.lanes.iter().map(|lane| lane.recent).sum()
    }

    /// The part of the room that a lane can count on: that of its weight, or what it has lately had.
    fn share_of(&self, nth: usize) -> f64 {
        let others = self.lanes_in_use().filter(|other| *other != nth);
        let by_weight = WEIGHTS[nth] / (WEIGHTS[nth] + others.map(|it| WEIGHTS[it]).sum::<f64>());
        by_weight.max(self.lanes[nth].recent / self.recent().max(1.0))
    }

    fn is_full(&self, now: Instant, nth: usize) -> bool {
        let lane = &self.lanes[nth];
        let backlog = lane.refusals.backlog;
        let (is_overload, time) = (backlog.is_overloaded(now), backlog.longest_wait(now));
        // Nobody minds if signals are refused in a burst.
        let least = if is_overload || nth == SIGNALS { FEW_WAITING } else { USUALLY_WAITING };
        // The lowest class that waits is refused first.
        let is_lowest = is_overload && !self.lanes_in_use().any(|other| other > nth);
        let time = if is_lowest { time / 2 } else { time };
        let is_too_slow = || {
            let drains_in = self.pace.time_for(lane.waiting_work / self.share_of(nth));
            drains_in.max(self.pace.round_so_far(now)) >= time
        };
        lane.waiting.len() >= MOST_WAITING || (lane.waiting.len() >= least && is_too_slow())
    }
}

fn lane_of(claim: Claim, rank: Duration) -> usize {
    match claim.class {
        Class::Write | Class::Read | Class::Signal if rank >= EXCESSIVE => EXCESS,
        class => (class as usize).saturating_sub(Class::Write as usize),
    }
}
