//! When to offer a server what was set aside for it, and how far that has got.
//!
//! It goes ahead of the queues, since it is older. A payload that the server refuses is skipped until
//! the next round, so that it holds up nothing else. No IO happens here.

use std::time::Duration;

use halyard_runner::back_off;
use tokio::time::Instant;

/// For so long after a first refusal, a round precedes every transaction. So a brief one keeps the order.
const EAGER_FOR: Duration = Duration::from_secs(60);
/// A partition that does not answer delays a server's other traffic only this seldom.
const UNREADABLE_FOR: Duration = Duration::from_secs(30);

pub struct Aside {
    /// The name up to which this round has come.
    pub after: String,
    /// `None` while nothing is set aside.
    due: Option<Instant>,
    refusing_since: Option<Instant>,
    /// This round has left something behind.
    has_skipped: bool,
    /// Nothing is known to be set aside.
    pub is_guess: bool,
}

impl Aside {
    /// An earlier owner may have set something aside.
    pub fn new(now: Instant) -> Self {
        Self {
            after: String::new(),
            due: Some(now),
            refusing_since: None,
            has_skipped: false,
            is_guess: true,
        }
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn has_refused(&self) -> bool {
        self.refusing_since.is_some()
    }

    pub fn precedes_transaction(&self, now: Instant) -> bool {
        self.due.is_some_and(|due| due <= now)
            || self.refusing_since.is_some_and(|since| now < since + EAGER_FOR)
    }

    /// Starts a round, for what the server failed to take.
    pub fn restart(&mut self, now: Instant) {
        *self = Self { refusing_since: self.refusing_since, is_guess: false, ..Self::new(now) };
    }

    /// The server has refused a payload, which stays set aside.
    pub fn refused(&mut self, now: Instant) {
        self.refusing_since.get_or_insert(now);
        (self.has_skipped, self.is_guess) = (true, false);
        self.due.get_or_insert(now + back_off(Duration::ZERO));
    }

    pub fn end_round(&mut self, now: Instant) {
        self.after.clear();
        let has_skipped = std::mem::take(&mut self.has_skipped);
        self.refusing_since = self.refusing_since.filter(|_| has_skipped);
        self.due = self.refusing_since.map(|since| now + back_off(now - since));
    }

    pub fn unreadable(&mut self, now: Instant) {
        *self = Self::new(now + UNREADABLE_FOR);
    }
}
