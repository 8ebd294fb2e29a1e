//! Who goes ahead, who waits and who is refused. No IO and no clock.
//!
//! A burst or the backlog of a failover waits. Once more is waiting than they would explain, this
//! is overload: the queue is then kept short, so that a refusal is quick.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use crate::{
    Claim,
    limit::{FLOOR, Limit, TARGET},
};

/// The time that the queue may take to drain, which is more than a failover leaves behind.
const LONGEST_BACKLOG: Duration = Duration::from_millis(1500);
/// However slow the node is.
const SMALLEST_BACKLOG: usize = 256;
const LARGEST_BACKLOG: usize = 32_768;
/// Overload has ended when nothing was refused for this long.
const CALM: Duration = Duration::from_secs(1);
/// Work counts against the limit for this round and the next, so that what hangs on a dead partition
/// or on another server keeps nobody out. Each round also halves the work that parties have done.
pub const ROUND: Duration = Duration::from_millis(500);
const PARTY_BUCKETS: usize = 4096;
/// A waiter lets pass all that arrive within this much for each unit of its party's work.
const DELAY_PER_WORK: Duration = Duration::from_millis(1);
const GIVING_WAY: Duration = Duration::from_millis(100);
const LONGEST_DELAY: Duration = Duration::from_secs(1);

/// When a waiter is due, and a number of its own.
pub type Place = (Instant, u64);

pub struct Started {
    at: Instant,
    round: u64,
    company: usize,
}

pub struct Queue<W> {
    limit: Limit,
    under_way: usize,
    round: u64,
    round_began: Instant,
    /// What is under way from this round and from the last.
    counted: [usize; 2],
    /// What parties have lately done or are waiting to do.
    work: Box<[u32]>,
    waiting: BTreeMap<Place, (Claim, W)>,
    arrivals: u64,
    overloaded_until: Instant,
}

impl<W> Queue<W> {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: Limit::new(now),
            under_way: 0,
            round: 0,
            round_began: now,
            counted: [0; 2],
            work: vec![0; PARTY_BUCKETS].into(),
            waiting: BTreeMap::new(),
            arrivals: 0,
            overloaded_until: now,
        }
    }

    /// Starts the work, or says where it must wait. Waiters that are refused are dropped, and the
    /// new one may be among them.
    pub fn arrive(
        &mut self,
        now: Instant,
        claim: Claim,
        waiter: impl FnOnce() -> W,
    ) -> Result<Started, Place> {
        self.age(now);
        let work = self.charge(claim, claim.work.into());
        if self.waiting.is_empty() && self.has_room() {
            return Ok(self.start(now));
        }
        self.limit.note_held_back();
        self.arrivals += 1;
        let delay = DELAY_PER_WORK * work + GIVING_WAY * claim.gives_way.into();
        let place = (now + delay.min(LONGEST_DELAY), self.arrivals);
        self.waiting.insert(place, (claim, waiter()));
        while self.waiting.len() > self.most_waiting(now)
            && let Some((&last, _)) = self.waiting.last_key_value()
        {
            self.withdraw(last);
            self.overloaded_until = now + CALM;
        }
        Err(place)
    }

    /// Starts the next waiter, if there is room.
    pub fn next(&mut self, now: Instant) -> Option<(Started, W)> {
        self.age(now);
        let (_, (_, waiter)) = self.has_room().then(|| self.waiting.pop_first())??;
        Some((self.start(now), waiter))
    }

    pub fn withdraw(&mut self, place: Place) {
        if let Some((claim, _)) = self.waiting.remove(&place) {
            self.charge(claim, -i64::from(claim.work));
        }
    }

    pub fn finish(&mut self, now: Instant, started: &Started) {
        self.under_way -= 1;
        if let Some(counted) = self.counted.get_mut((self.round - started.round) as usize) {
            *counted -= 1;
        }
        self.limit.note_finished(now, now - started.at, started.company);
    }

    /// Adds to the work of the claim's party, and returns the sum.
    pub fn charge(&mut self, claim: Claim, work: i64) -> u32 {
        let sum = &mut self.work[claim.party.0 as usize % PARTY_BUCKETS];
        *sum = (i64::from(*sum) + work).clamp(0, u32::MAX.into()) as u32;
        *sum
    }

    fn has_room(&self) -> bool {
        self.counted[0] + self.counted[1] < self.limit.value()
    }

    fn most_waiting(&self, now: Instant) -> usize {
        let (time, least) = match now < self.overloaded_until {
            true => (TARGET, FLOOR),
            false => (LONGEST_BACKLOG, SMALLEST_BACKLOG),
        };
        self.limit.done_in(time).unwrap_or(usize::MAX).clamp(least, LARGEST_BACKLOG)
    }

    fn start(&mut self, at: Instant) -> Started {
        let company = self.under_way;
        self.under_way += 1;
        self.counted[0] += 1;
        Started { at, round: self.round, company }
    }

    fn age(&mut self, now: Instant) {
        if now < self.round_began + ROUND {
            return;
        }
        let rounds = (now - self.round_began).div_duration_f64(ROUND) as u32;
        (self.round, self.round_began) = (self.round + u64::from(rounds), now);
        self.counted = [0, if rounds == 1 { self.counted[0] } else { 0 }];
        self.work.iter_mut().for_each(|work| *work = work.unbounded_shr(rounds));
    }
}
