//! The one timer of a connection.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    task::{Poll, ready},
    time::Duration,
};

use tokio::{
    sync::{Notify, futures::Notified},
    time::{Instant, Sleep},
};

/// Waits this long end together, on a grid, so that thousands of them seldom wake the machine.
const LONG_WAIT: Duration = Duration::from_secs(5);
const GRID_NS: u64 = 100_000_000;

/// Tells connections that the node is stopping. Asking takes no lock.
pub struct Drain {
    has_begun: AtomicBool,
    begun: Notify,
    grid_start: Instant,
}

impl Drain {
    pub fn new() -> Self {
        Self { has_begun: AtomicBool::new(false), begun: Notify::new(), grid_start: Instant::now() }
    }

    pub fn begin(&self) {
        self.has_begun.store(true, SeqCst);
        self.begun.notify_waiters();
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun.load(SeqCst)
    }
}

/// Ends one task's waits when their time is up, or when the node drains.
///
/// Starting or stopping a timer takes a lock that all threads share, and most waits end early. So
/// the timer is left running, and is moved on only if it goes off too soon.
pub struct Alarm<'a> {
    timer: Pin<&'a mut Sleep>,
    drain: &'a Drain,
    /// Polled once, so that the drain wakes this task.
    _waker: Pin<Box<Notified<'a>>>,
}

impl<'a> Alarm<'a> {
    pub async fn new(drain: &'a Drain, timer: Pin<&'a mut Sleep>) -> Self {
        let mut waker = Box::pin(drain.begun.notified());
        _ = futures::poll!(&mut waker);
        Self { timer, drain, _waker: waker }
    }

    /// The time runs from this call.
    pub fn after(&mut self, wait: Duration) -> impl Future<Output = ()> {
        let (mut due, start) = (Instant::now() + wait, self.drain.grid_start);
        if wait >= LONG_WAIT {
            let after_start = (due - start).as_nanos() as u64;
            due = start + Duration::from_nanos(after_start.next_multiple_of(GRID_NS));
        }
        poll_fn(move |cx| {
            if wait.is_zero() || self.drain.has_begun() {
                return Poll::Ready(());
            }
            if due < self.timer.deadline() {
                self.timer.as_mut().reset(due);
            }
            loop {
                ready!(self.timer.as_mut().poll(cx));
                if self.timer.deadline() == due {
                    return Poll::Ready(());
                }
                self.timer.as_mut().reset(due);
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_wait_lasts_its_own_time_whatever_was_abandoned_before() {
        let (drain, seconds) = (Drain::new(), Duration::from_secs);
        let timer = pin!(sleep(Duration::MAX));
        let mut alarm = Alarm::new(&drain, timer).await;
        for (abandoned, wait) in [(30, 75), (75, 30), (30, 30), (30, 0)] {
            assert!(timeout(seconds(1), alarm.after(seconds(abandoned))).await.is_err());
            let started = Instant::now();
            alarm.after(seconds(wait)).await;
            assert_eq!(started.elapsed(), seconds(wait));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn long_waits_end_on_the_grid_and_never_early() {
        let (drain, timer) = (Drain::new(), pin!(sleep(Duration::MAX)));
        let mut alarm = Alarm::new(&drain, timer).await;
        for (wait_ms, ends_at_ms) in [(30, 30), (10_000, 10_100), (10_001, 20_200)] {
            alarm.after(Duration::from_millis(wait_ms)).await;
            assert_eq!(drain.grid_start.elapsed(), Duration::from_millis(ends_at_ms));
        }
    }
}
