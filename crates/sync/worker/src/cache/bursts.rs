//! Has a busy worker write to its clients in bursts.
//!
//! On a small machine, waking the network costs several times what a further packet does. The feed,
//! fences and the stores' replies all come once a beat, so nothing need be held back for that.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use halyard_cluster::LONGEST_PERIOD;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

const PERIOD: Duration = Duration::from_millis(100);
/// One large room's message is a period's worth of responses, so the rate is a mean over several.
const MEMORY: Duration = Duration::from_millis(500);
/// In responses a second. With fewer, reading each request as it comes wakes the worker no more
/// often than reading twice a beat.
const BUSY_RATE: f64 = 400.0;
/// Each turn between busy and quiet moves every socket to another set, at two system calls each.
const QUIET_RATE: f64 = 200.0;

pub struct Bursts {
    is_busy: AtomicBool,
    begun: Notify,
    responses: AtomicU64,
    /// The rate, and when it was last worked out.
    rate: Mutex<(f64, Instant)>,
}

impl Bursts {
    pub fn new() -> Self {
        Self {
            is_busy: AtomicBool::new(false),
            begun: Notify::new(),
            responses: AtomicU64::new(0),
            rate: Mutex::new((0.0, Instant::now())),
        }
    }

    /// A packet of the feed has come.
    pub fn begin(&self) {
        let (now, (rate, since)) = (Instant::now(), &mut *self.rate.lock());
        let period = now - *since;
        if period >= PERIOD {
            let lately = self.responses.swap(0, Relaxed) as f64 / period.as_secs_f64();
            *rate += (lately - *rate) * period.div_duration_f64(MEMORY).min(1.0);
            self.is_busy
                .store(*rate >= if self.is_busy() { QUIET_RATE } else { BUSY_RATE }, Relaxed);
            *since = now;
        }
        self.begun.notify_waiters();
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy.load(Relaxed)
    }

    pub fn count_response(&self) {
        self.responses.fetch_add(1, Relaxed);
    }

    /// Waits until `due`, or for a burst that begins shortly before it.
    pub async fn near(&self, due: Instant) {
        while Instant::now() + self.leeway() < due
            && timeout_at(due, self.begun.notified()).await.is_ok()
        {}
    }

    fn leeway(&self) -> Duration {
        if self.is_busy() { LONGEST_PERIOD } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const GAP: Duration = Duration::from_millis(8);

    async fn after_a_period_of(responses: usize) -> Bursts {
        let bursts = Bursts::new();
        for _ in 0..responses {
            bursts.count_response();
        }
        sleep(PERIOD).await;
        bursts.begin();
        bursts
    }

    /// How long `wait` takes while packets come every [`GAP`].
    async fn with_feed(bursts: &Bursts, wait: impl Future) -> Duration {
        let began = Instant::now();
        let feed = async {
            loop {
                sleep(GAP).await;
                bursts.begin();
            }
        };
        tokio::select! {
            _ = wait => began.elapsed(),
            () = feed => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_worker_whose_responses_come_in_clumps_turns_busy_once_and_quiet_when_they_end() {
        let (bursts, mut turns) = (Bursts::new(), Vec::new());
        let clumps = [10, 150, 0, 0, 90, 20, 0, 130].repeat(20);
        for (nth, responses) in clumps.iter().chain(&[0; 10]).enumerate() {
            let was_busy = bursts.is_busy();
            (0..*responses).for_each(|_| bursts.count_response());
            sleep(PERIOD).await;
            bursts.begin();
            turns.extend((bursts.is_busy() != was_busy).then_some(nth));
        }
        assert!(matches!(turns[..], [0..10, quiet] if quiet >= clumps.len()), "{turns:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_worker_does_what_is_nearly_due_in_a_burst() {
        let due_in = Duration::from_millis(50);
        for (responses, wait) in [(190, due_in), (210, 3 * GAP)] {
            let bursts = after_a_period_of(responses).await;
            assert_eq!(with_feed(&bursts, bursts.near(Instant::now() + due_in)).await, wait);
        }
    }
}
