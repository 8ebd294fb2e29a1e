//! A node's asks, from their gathering to their answers.
//!
//! An ask leaves at once if the line is idle, and otherwise gathers for a moment. It always leaves
//! after each of its callers came, which fences rely on. It is sent again on each new line until it
//! is answered, since the log ignores a record that it already has.

use std::{
    collections::VecDeque,
    mem::take,
    time::{Duration, Instant},
};

use halyard_model::{Parcel, Record};

use crate::{
    pace::Pace,
    packets::{Up, bytes_of},
    parcels::Cargo,
};

/// Asks get rarer as they pile up, so that a slow log gets less work and none waits for a whole sync.
const GATHER_PER_UNANSWERED: Duration = Duration::from_millis(1);
const FREE_UNANSWERED: usize = 4;
const HELD_BYTES: usize = 16 << 20;
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

pub struct Ask {
    number: u64,
    records: Vec<Record>,
    /// When its first caller came.
    pub began: Instant,
    has_fences: bool,
    pub needs_round: bool,
    callers: usize,
    bytes: usize,
}

impl Ask {
    pub fn packet(&self) -> Up {
        let Self { number, has_fences, needs_round, .. } = *self;
        Up { number, records: self.records.clone(), has_fences, needs_round, ..Up::default() }
    }
}

pub struct Uplink {
    gathering: Option<Ask>,
    cargo: Cargo,
    /// Oldest first, each with when it left on the present line.
    unanswered: VecDeque<(Ask, Instant)>,
    last_number: u64,
    last_sent: Instant,
    last_callers: usize,
    held_bytes: usize,
}

impl Uplink {
    pub fn new(now: Instant) -> Self {
        Self {
            gathering: None,
            cargo: Cargo::default(),
            unanswered: VecDeque::new(),
            last_number: 0,
            last_sent: now,
            last_callers: 0,
            held_bytes: 0,
        }
    }

    /// Returns the number of the ask that `up` becomes part of, or `None` if too much is waiting.
    pub fn add(&mut self, up: Up, now: Instant) -> Option<u64> {
        let bytes = bytes_of(&up.records);
        if bytes > 0 && self.held_bytes > HELD_BYTES {
            return None;
        }
        let ask = self.gathering.get_or_insert_with(|| {
            self.last_number += 1;
            let (records, has_fences, needs_round, callers, bytes) = Default::default();
            let number = self.last_number;
            Ask { number, records, began: now, has_fences, needs_round, callers, bytes }
        });
        ask.has_fences |= up.is_fence();
        ask.needs_round |= !up.is_fence();
        ask.records.extend(up.records);
        (ask.callers, ask.bytes) = (ask.callers + 1, ask.bytes + bytes);
        self.held_bytes += bytes;
        self.cargo.extend(up.parcels);
        Some(ask.number)
    }

    pub fn is_idle(&self) -> bool {
        self.gathering.is_none() && self.unanswered.is_empty()
    }

    pub fn last_sent(&self) -> Instant {
        self.last_sent
    }

    /// When the oldest unanswered ask left.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.unanswered.front().map(|(_, sent)| *sent)
    }

    /// Whether an unanswered ask has to wait for the log's disks.
    pub fn awaits_round(&self) -> bool {
        self.unanswered.iter().any(|(ask, _)| ask.needs_round)
    }

    /// When the ask that is gathering should leave.
    pub fn due(&self, pace: Pace) -> Option<Instant> {
        let ask = self.gathering.as_ref()?;
        if self.last_callers <= pace.few_callers() && self.unanswered.is_empty() {
            return Some(ask.began);
        }
        let backlog =
            GATHER_PER_UNANSWERED * self.unanswered.len().saturating_sub(FREE_UNANSWERED) as u32;
        Some(pace.next_after(self.last_sent).max(self.last_sent + backlog))
    }

    pub fn send(&mut self, now: Instant) -> Option<(&Ask, Vec<Parcel>)> {
        let ask = self.gathering.take()?;
        (self.last_sent, self.last_callers) = (now, ask.callers);
        self.unanswered.push_back((ask, now));
        Some((&self.unanswered.back()?.0, take(&mut self.cargo).parcels))
    }

    /// The asks to repeat on a new line.
    pub fn send_again(&mut self, now: Instant) -> impl Iterator<Item = &Ask> {
        self.unanswered.iter_mut().for_each(|(_, sent)| *sent = now);
        self.unanswered.iter().map(|(ask, _)| ask)
    }

    /// `None` if it has already been given up.
    pub fn answered(&mut self, number: u64) -> Option<Ask> {
        let (ask, _) = self.unanswered.pop_front_if(|(ask, _)| ask.number == number)?;
        self.held_bytes -= ask.bytes;
        Some(ask)
    }

    /// When the oldest ask will be given up.
    pub fn expiry(&self) -> Option<Instant> {
        let oldest = self.unanswered.front().map(|(ask, _)| ask).or(self.gathering.as_ref())?;
        Some(oldest.began + GIVE_UP_AFTER)
    }

    pub fn give_up(&mut self, now: Instant) -> Option<u64> {
        self.expiry().filter(|expiry| *expiry <= now)?;
        let ask = self.unanswered.pop_front().map(|(ask, _)| ask).or_else(|| {
            self.cargo = Cargo::default();
            self.gathering.take()
        })?;
        self.held_bytes -= ask.bytes;
        Some(ask.number)
    }
}
