//! How long a request waits after a round in which no node had the answer.
//!
//! A group without an answer may be starved, and every round adds to that. So pauses grow, and
//! requests that wait for one group let one of their number do the asking.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

pub const FIRST_PAUSE: Duration = Duration::from_millis(5);
/// Until an ordinary failover would be over, rounds are at most this far apart.
const FAILOVER_PAUSE: Duration = Duration::from_millis(50);
const FAILOVER: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

pub fn next_pause(last: Duration, searching: Duration) -> Duration {
    let limit = searching.saturating_sub(FAILOVER) / 4;
    (2 * last).min(limit.clamp(FAILOVER_PAUSE, LONGEST_PAUSE))
}

/// Shared by the requests for one group.
#[derive(Default)]
pub struct Pauses {
    /// Since the last answer.
    failed_rounds: AtomicU64,
    answered: Notify,
}

impl Pauses {
    /// Waits for up to `length`, and longer while other requests' rounds go on failing.
    pub async fn after_failed_round(&self, length: Duration) {
        let answered = self.answered.notified();
        let mut seen = self.failed_rounds.fetch_add(1, Relaxed) + 1;
        let length = length.mul_f32(rand::random_range(0.5..1.0));
        sleep(length).await;
        let others_ask = async {
            while std::mem::replace(&mut seen, self.failed_rounds.load(Relaxed)) != seen {
                sleep(length).await;
            }
        };
        tokio::select! {
            () = answered => {}
            // The others may be failing for reasons of their own.
            _ = timeout(LONGEST_PAUSE - length, others_ask) => {}
        }
    }

    pub fn note_answer(&self) {
        if self.failed_rounds.load(Relaxed) > 0 {
            self.failed_rounds.store(0, Relaxed);
            self.answered.notify_waiters();
        }
    }
}
