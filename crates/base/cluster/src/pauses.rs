//! How requests wait for a group in which no node has the answer.
//!
//! Such a group may be starved, and every round of calls adds to that. So the requests pass one permit round
//! at one round each, ever further apart, and all go on as soon as one has been answered.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::{Mutex as Permits, MutexGuard, Notify},
    time::{Instant, sleep_until},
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

pub fn jittered(pause: Duration) -> Duration {
    pause.mul_f32(rand::random_range(0.5..1.0))
}

/// While this is kept, the group's other requests wait.
pub type Permit<'a> = MutexGuard<'a, ()>;

/// Shared by the requests for one group.
#[derive(Default)]
pub struct Pauses {
    outage: Mutex<Option<Outage>>,
    permits: Permits<()>,
    answered: Notify,
}

#[derive(Clone, Copy)]
struct Outage {
    began: Instant,
    pause: Duration,
    next_round: Instant,
}

impl Pauses {
    pub fn note_failed_round(&self) {
        let now = Instant::now();
        let (began, pause) = match self.outage() {
            // Rounds that were under way together count as one.
            Some(outage) if now < outage.next_round => return,
            Some(Outage { began, pause, .. }) => (began, next_pause(pause, now - began)),
            None => (now, FIRST_PAUSE),
        };
        *self.outage.lock() = Some(Outage { began, pause, next_round: now + jittered(pause) });
    }

    pub fn note_answer(&self) {
        if self.outage.lock().take().is_some() {
            self.answered.notify_waiters();
        }
    }

    /// Waits until a round may begin, which is at once if the group has been answering.
    pub async fn permit(&self) -> Option<Permit<'_>> {
        let answered = self.answered.notified();
        self.outage()?;
        let permitted = async {
            let permit = self.permits.lock().await;
            sleep_until(self.outage()?.next_round).await;
            Some(permit)
        };
        tokio::select! {
            biased;
            () = answered => None,
            permit = permitted => permit,
        }
    }

    pub fn length_of_outage(&self) -> Duration {
        self.outage().map_or(Duration::ZERO, |outage| outage.began.elapsed())
    }

    /// One that nobody has lately looked into is taken to be over.
    fn outage(&self) -> Option<Outage> {
        self.outage.lock().filter(|outage| outage.next_round.elapsed() < FAILOVER)
    }
}
