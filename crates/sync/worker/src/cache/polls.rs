//! A user's parked polls, and the wake-up that they are owed.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::sync::{Notify, futures::Notified};

use super::pending::News;

const NEVER: u64 = u64::MAX;

pub struct Polls {
    of_rooms: Notify,
    /// Those that show no room, which no message, receipt or typing concerns.
    of_keys: Notify,
    /// The moment by which they must be woken for typing or a receipt.
    signals_due: AtomicU64,
}

impl Default for Polls {
    fn default() -> Self {
        Self { of_rooms: Notify::new(), of_keys: Notify::new(), signals_due: NEVER.into() }
    }
}

impl Polls {
    pub fn next_wake(&self, shows_rooms: bool) -> Notified<'_> {
        if shows_rooms { self.of_rooms.notified() } else { self.of_keys.notified() }
    }

    /// Any wake-up takes along the signals that have come before it.
    pub fn wake(&self, news: News) {
        self.signals_due.store(NEVER, SeqCst);
        self.of_rooms.notify_waiters();
        if news == News::State {
            self.of_keys.notify_waiters();
        }
    }

    /// Returns whether that is sooner than was owed already.
    pub fn owe_signals(&self, moment: u64) -> bool {
        self.signals_due.fetch_min(moment, SeqCst) > moment
    }

    pub fn are_owed_signals_by(&self, moment: u64) -> bool {
        self.signals_due.load(SeqCst) <= moment
    }
}
