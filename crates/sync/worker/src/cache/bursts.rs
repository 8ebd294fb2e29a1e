//! Has a busy worker on one core write to its clients in bursts.
//!
//! On a small machine, waking the network costs several times what a further packet does. Most
//! answers follow a packet of the feed, so the others wait for the next one and leave with them.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use halyard_budget::requeue;
use parking_lot::Mutex;
use tokio::{
    runtime::{Handle, RuntimeMetrics},
    sync::Notify,
    time::{Instant, timeout, timeout_at},
};

/// A busy feed's packets come sooner than this.
const LONGEST_GAP: Duration = Duration::from_millis(16);
const PERIOD: Duration = Duration::from_millis(100);
/// With fewer responses a second, the core has time for each by itself.
const BUSY_RATE: f64 = 1000.0;

pub struct Bursts {
    /// `None` if there are several threads, which answer side by side and at once.
    thread: Option<RuntimeMetrics>,
    is_busy: AtomicBool,
    /// How often the thread had slept when the last burst began. That lasts until it sleeps again.
    sleeps_before: AtomicU64,
    begun: Notify,
    responses: AtomicU64,
    counted_since: Mutex<Instant>,
}

impl Bursts {
    pub fn new() -> Self {
        Self {
            thread: Some(Handle::current().metrics()).filter(|all| all.num_workers() == 1),
            is_busy: AtomicBool::new(false),
            sleeps_before: AtomicU64::new(0),
            begun: Notify::new(),
            responses: AtomicU64::new(0),
            counted_since: Mutex::new(Instant::now()),
        }
    }

    /// A packet of the feed has come.
    pub fn begin(&self) {
        if let Some(thread) = &self.thread {
            self.sleeps_before.store(thread.worker_park_count(0), Relaxed);
            let (now, mut since) = (Instant::now(), self.counted_since.lock());
            let period = now - *since;
            if period >= PERIOD {
                let rate = self.responses.swap(0, Relaxed) as f64 / period.as_secs_f64();
                self.is_busy.store(rate >= BUSY_RATE, Relaxed);
                *since = now;
            }
        }
        self.begun.notify_waiters();
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy.load(Relaxed)
    }

    /// For a response that is ready to be written.
    pub async fn join(&self) {
        let Some(thread) = &self.thread else { return };
        self.responses.fetch_add(1, Relaxed);
        if !self.is_busy() {
            return;
        }
        if thread.worker_park_count(0) == self.sleeps_before.load(Relaxed) {
            // So that the burst's answers are all made first, and then all written.
            return requeue().await;
        }
        if Box::pin(timeout(LONGEST_GAP, self.begun.notified())).await.is_err() {
            self.is_busy.store(false, Relaxed);
            self.begun.notify_waiters();
        }
    }

    /// Waits until `due`, or for a burst that begins shortly before it.
    pub async fn near(&self, due: Instant) {
        while Instant::now() + self.leeway() < due
            && timeout_at(due, self.begun.notified()).await.is_ok()
        {}
    }

    /// Waits for the next burst if the worker is busy, and otherwise for `pause`.
    pub async fn next_or(&self, pause: Duration) {
        match self.is_busy() {
            true => _ = timeout(LONGEST_GAP, self.begun.notified()).await,
            false => tokio::time::sleep(pause).await,
        }
    }

    fn leeway(&self) -> Duration {
        if self.is_busy() { LONGEST_GAP } else { Duration::ZERO }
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
            bursts.join().await;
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
    async fn only_a_busy_workers_stray_response_waits_for_the_feed() {
        for (responses, wait) in [(90, Duration::ZERO), (110, GAP)] {
            let bursts = after_a_period_of(responses).await;
            assert_eq!(with_feed(&bursts, bursts.join()).await, Duration::ZERO);
            sleep(GAP).await;
            assert_eq!(with_feed(&bursts, bursts.join()).await, wait);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_feed_holds_responses_once() {
        let bursts = after_a_period_of(110).await;
        for wait in [LONGEST_GAP, Duration::ZERO] {
            sleep(GAP).await;
            let began = Instant::now();
            bursts.join().await;
            assert_eq!(began.elapsed(), wait);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_worker_does_what_is_nearly_due_in_a_burst() {
        let due_in = Duration::from_millis(50);
        for (responses, wait) in [(90, due_in), (110, 5 * GAP)] {
            let bursts = after_a_period_of(responses).await;
            assert_eq!(with_feed(&bursts, bursts.near(Instant::now() + due_in)).await, wait);
        }
    }
}
