//! Holds back loads and catch-ups while the queries of devices that are up to date are queueing.
//!
//! A delivery may need a query, such as a quiet room's first unread count. Those run on the async
//! thread, which gets only its share of a core that the threads of a returning crowd also use.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

/// A query that has waited longer for its turn is late, and the others are then held for as long.
const LATE: Duration = Duration::from_millis(100);
/// So a store that is always late still loads its users.
const HOLD_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Precedence {
    held_until: Mutex<Option<Instant>>,
}

impl Precedence {
    pub fn note_turn(&self, queued: Instant) {
        if queued.elapsed() > LATE {
            *self.held_until.lock() = Some(Instant::now() + LATE);
        }
    }

    pub async fn give_way(&self) {
        let held_until = || self.held_until.lock().filter(|until| *until > Instant::now());
        let holding = async {
            while let Some(until) = held_until() {
                sleep_until(until).await;
            }
        };
        _ = timeout(HOLD_MAX, holding).await;
    }
}
