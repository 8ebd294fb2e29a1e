//! Who goes ahead, who waits and who is refused. No IO and no clock.
//!
//! A burst or the backlog of a failover waits. Once more is waiting than they would explain, this
//! is overload: the queue is then kept short, so that a refusal is quick. A *patient* queue has been
//! told that the overload will end, and keeps ordinary writes waiting.

use std::{collections::BTreeMap, time::Duration};

use halyard_model::Error;
use tokio::time::Instant;

use crate::{
    Claim,
    gate::FAILOVER,
    limit::{FLOOR, Limit},
    ranks::{GIVING_WAY, Ranks},
};

/// The time that the queue may take to drain, which is more than a failover leaves behind.
const LONGEST_BACKLOG: Duration = Duration::from_millis(1500);
/// However slow the node is.
const SMALLEST_BACKLOG: usize = 256;
const LARGEST_BACKLOG: usize = 32_768;
/// Overload has ended when nothing was refused for this long.
const CALM: Duration = Duration::from_secs(1);
/// The same in overload. It keeps the next batch ready, and is the longest that a refusal takes.
const SHORT_BACKLOG: Duration = Duration::from_millis(40);
/// After it was last asked for. The backlog may be at another gate, or with the clients.
const PATIENT_FOR: Duration = Duration::from_secs(30);
/// Beside a crowd, writes are late however few they are, and fewer would only get less done.
const PATIENT_FLOOR: usize = 64;
/// Each holds a connection.
const PATIENT_BACKLOG: usize = 8192;

/// When a waiter is due, and a number of its own.
pub type Place = (Instant, u64);

pub struct Started {
    at: Instant,
    round: u64,
    company: usize,
}

pub enum Arrival {
    Started(Started),
    Waits(Place),
    Refused,
}

pub struct Queue<W> {
    limit: Limit,
    under_way: usize,
    /// What is under way from this round and from the last. Older work does not count against the
    /// limit, so that what hangs on a dead partition or on another server keeps nobody out.
    counted: [usize; 2],
    pub ranks: Ranks,
    waiting: BTreeMap<Place, (Claim, W)>,
    arrivals: u64,
    overloaded_until: Instant,
    /// When it was last told to be patient, and the longest wait then.
    patient: Option<(Instant, Duration)>,
    /// When this node last waited for a group that is down.
    pub outage: Option<Instant>,
}

impl<W> Queue<W> {
    pub fn new(now: Instant, target: Duration) -> Self {
        Self {
            limit: Limit::new(now, target),
            under_way: 0,
            counted: [0; 2],
            ranks: Ranks::new(now),
            waiting: BTreeMap::new(),
            arrivals: 0,
            overloaded_until: now,
            patient: None,
            outage: None,
        }
    }

    /// Whoever would be last in a full queue is refused. A waiter is refused by being dropped.
    pub fn arrive(&mut self, now: Instant, claim: Claim, waiter: impl FnOnce() -> W) -> Arrival {
        self.age(now);
        let delay = self.ranks.charge(claim, claim.work.into());
        let is_patient = self.patience(now).is_some();
        if self.waiting.is_empty() && self.has_room() {
            return Arrival::Started(self.start(now));
        }
        self.limit.note_held_back();
        self.arrivals += 1;
        let place = (now + delay, self.arrivals);
        let is_kept = is_patient && delay < GIVING_WAY;
        while self.waiting.len() >= if is_kept { PATIENT_BACKLOG } else { self.most_waiting(now) } {
            self.overloaded_until = now + CALM;
            match self.waiting.last_key_value().filter(|_| !is_patient) {
                Some((&last, _)) if place < last || self.waiting.len() > self.most_waiting(now) => {
                    self.withdraw(last);
                }
                _ => {
                    self.ranks.charge(claim, -i64::from(claim.work));
                    return Arrival::Refused;
                }
            }
        }
        self.waiting.insert(place, (claim, waiter()));
        Arrival::Waits(place)
    }

    pub fn refusal(&mut self, now: Instant, claim: Claim) -> Error {
        let is_patient = self.patience(now).is_some();
        self.ranks.refuse(now, claim, self.limit.pace(), is_patient)
    }

    pub fn be_patient(&mut self, now: Instant, longest_wait: Duration) {
        self.patient = Some((now, longest_wait));
    }

    /// The longest wait, if it is patient.
    pub fn patience(&mut self, now: Instant) -> Option<Duration> {
        self.patient.take_if(|(told, _)| now >= *told + PATIENT_FOR);
        self.patient.map(|(_, longest_wait)| longest_wait)
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Starts the next waiter, if there is room.
    pub fn next(&mut self, now: Instant) -> Option<(Started, W)> {
        self.age(now);
        let (_, (_, waiter)) = self.has_room().then(|| self.waiting.pop_first())??;
        Some((self.start(now), waiter))
    }

    pub fn withdraw(&mut self, place: Place) {
        if let Some((claim, _)) = self.waiting.remove(&place) {
            self.ranks.charge(claim, -i64::from(claim.work));
        }
    }

    /// Work that was not done, because it was refused further on, says nothing about the limit.
    /// Nor does long work beside an outage, for which it may have waited in any task.
    pub fn finish(&mut self, now: Instant, started: &Started, is_done: bool) {
        self.under_way -= 1;
        if let Some(counted) = self.counted.get_mut((self.ranks.round - started.round) as usize) {
            *counted -= 1;
        }
        let may_have_hung = self.outage >= Some(started.at) && now - started.at > FAILOVER;
        if is_done && !may_have_hung {
            self.limit.note_finished(now, now - started.at, started.company, self.under_way);
        }
    }

    fn has_room(&self) -> bool {
        let least = if self.patient.is_some() { PATIENT_FLOOR } else { 0 };
        self.counted[0] + self.counted[1] < self.limit.value().max(least)
    }

    fn most_waiting(&self, now: Instant) -> usize {
        let done_in = |time| self.limit.done_in(time).unwrap_or(usize::MAX);
        if now < self.overloaded_until {
            return done_in(SHORT_BACKLOG).clamp(FLOOR, LARGEST_BACKLOG);
        }
        // What was let in before the limit fell is backlog too.
        let excess = (self.counted[0] + self.counted[1]).saturating_sub(self.limit.value());
        done_in(LONGEST_BACKLOG).saturating_sub(excess).clamp(SMALLEST_BACKLOG, LARGEST_BACKLOG)
    }

    fn start(&mut self, at: Instant) -> Started {
        let company = self.under_way;
        self.under_way += 1;
        self.counted[0] += 1;
        Started { at, round: self.ranks.round, company }
    }

    fn age(&mut self, now: Instant) {
        match self.ranks.age(now) {
            0 => {}
            1 => self.counted = [0, self.counted[0]],
            _ => self.counted = [0; 2],
        }
    }
}
