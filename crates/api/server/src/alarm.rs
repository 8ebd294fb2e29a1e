//! The one timer of a connection.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use tokio::{
    sync::{Notify, futures::OwnedNotified},
    time::{Instant, Sleep, sleep, sleep_until},
};

/// Waits this long end together, on a grid, so that thousands of them seldom wake the machine.
const LONG_WAIT: Duration = Duration::from_secs(5);
const GRID_NS: u64 = 100_000_000;
/// Several times what a device's move costs its standby.
const EASING_PER_CONNECTION: Duration = Duration::from_micros(1000);
const LONGEST_EASING: Duration = Duration::from_secs(6);

/// Tells connections that the node is stopping. Asking takes no lock.
pub struct Drain {
    has_begun: AtomicBool,
    begun: Arc<Notify>,
    eases_until: OnceLock<Instant>,
    /// Each alarm holds this until the easing, and `begun` from then on.
    eased_or_begun: Arc<Notify>,
    grid_start: Instant,
}

impl Drain {
    pub fn new() -> Self {
        Self {
            has_begun: AtomicBool::new(false),
            begun: Arc::default(),
            eases_until: OnceLock::new(),
            eased_or_begun: Arc::default(),
            grid_start: Instant::now(),
        }
    }

    /// Ends the parked polls one after another, so that their devices do not reach the standbys as a crowd.
    pub async fn ease(&self) {
        let connections = Arc::strong_count(&self.eased_or_begun) as u32 - 1;
        let lasts = LONGEST_EASING.min(EASING_PER_CONNECTION * connections);
        self.eases_until.get_or_init(|| Instant::now() + lasts);
        self.eased_or_begun.notify_waiters();
        sleep(lasts).await;
    }

    pub fn begin(&self) {
        self.has_begun.store(true, SeqCst);
        self.eased_or_begun.notify_waiters();
        self.begun.notify_waiters();
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun.load(SeqCst)
    }

    fn end_of(&self, wait: Duration, now: Instant) -> Instant {
        if wait < LONG_WAIT {
            return now + wait;
        }
        let after_start = (now + wait - self.grid_start).as_nanos() as u64;
        self.grid_start + Duration::from_nanos(after_start.next_multiple_of(GRID_NS))
    }
}

/// Ends a connection's waits when their time is up, or when the node drains.
///
/// Starting or stopping a timer takes a lock that all threads share, and most waits end early. So
/// the timer is left running and untouched, and is moved on only if it goes off too soon.
pub struct Alarm {
    due: Instant,
    /// When the timer goes off, and whom that and the drain then wake.
    armed: Option<(Instant, Waker)>,
    timer: Pin<Box<Sleep>>,
    drained: Pin<Box<OwnedNotified>>,
    knows_of_easing: bool,
}

impl Alarm {
    pub fn new(drain: &Drain, wait: Duration) -> Self {
        let due = drain.end_of(wait, Instant::now());
        let drained = Box::pin(drain.eased_or_begun.clone().notified_owned());
        let timer = Box::pin(sleep_until(due));
        Self { due, armed: None, timer, drained, knows_of_easing: false }
    }

    /// Begins the next wait.
    pub fn set(&mut self, drain: &Drain, wait: Duration, now: Instant) {
        self.due = drain.end_of(wait, now);
    }

    /// For a parked poll, whose wait an [easing](Drain::ease) also ends.
    pub fn poll_parked(&mut self, cx: &mut Context<'_>, drain: &Drain, now: Instant) -> Poll<()> {
        if let Some(end) = drain.eases_until.get().filter(|end| now < **end && **end < self.due) {
            self.due = now + (*end - now).mul_f32(rand::random());
        }
        self.poll(cx, drain, now)
    }

    /// `now` must have been read since the wake-up.
    pub fn poll(&mut self, cx: &mut Context<'_>, drain: &Drain, now: Instant) -> Poll<()> {
        if !self.knows_of_easing && drain.eases_until.get().is_some() {
            self.drained.set(drain.begun.clone().notified_owned());
            (self.knows_of_easing, self.armed) = (true, None);
        }
        if self.due <= now || drain.has_begun() {
            return Poll::Ready(());
        }
        let running = self.armed.as_ref().filter(|(at, _)| now < *at && *at <= self.due);
        if running.is_some_and(|(_, waker)| waker.will_wake(cx.waker())) {
            return Poll::Pending;
        }
        let at = running.map_or(self.due, |(at, _)| *at);
        if self.timer.deadline() != at {
            self.timer.as_mut().reset(at);
        }
        self.armed = Some((at, cx.waker().clone()));
        if self.timer.as_mut().poll(cx).is_ready() || self.drained.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    pub fn rung(&mut self, drain: &Drain) -> impl Future<Output = ()> {
        poll_fn(|cx| self.poll(cx, drain, Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    async fn after(alarm: &mut Alarm, drain: &Drain, wait: Duration) {
        alarm.set(drain, wait, Instant::now());
        alarm.rung(drain).await;
    }

    #[tokio::test(start_paused = true)]
    async fn each_wait_lasts_its_own_time_whatever_was_abandoned_before() {
        let (drain, seconds) = (Drain::new(), Duration::from_secs);
        let mut alarm = Alarm::new(&drain, seconds(75));
        for (abandoned, wait) in [(30, 75), (75, 30), (30, 30), (30, 0)] {
            let waiting = after(&mut alarm, &drain, seconds(abandoned));
            assert!(timeout(seconds(1), waiting).await.is_err());
            let started = Instant::now();
            after(&mut alarm, &drain, seconds(wait)).await;
            assert_eq!(started.elapsed(), seconds(wait));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn long_waits_end_on_the_grid_and_never_early() {
        let drain = Drain::new();
        let mut alarm = Alarm::new(&drain, Duration::ZERO);
        for (wait_ms, ends_at_ms) in [(30, 30), (10_000, 10_100), (10_001, 20_200)] {
            after(&mut alarm, &drain, Duration::from_millis(wait_ms)).await;
            assert_eq!(drain.grid_start.elapsed(), Duration::from_millis(ends_at_ms));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_easing_ends_parked_polls_evenly_and_leaves_idle_connections_to_the_drain() {
        let drain = Arc::new(Drain::new());
        let wait = |is_parked| {
            let (mut alarm, drain) = (Alarm::new(&drain, Duration::from_secs(30)), drain.clone());
            tokio::spawn(async move {
                let poll = if is_parked { Alarm::poll_parked } else { Alarm::poll };
                poll_fn(|cx| poll(&mut alarm, cx, &drain, Instant::now())).await;
                drain.grid_start.elapsed()
            })
        };
        let (idle, polls) = (wait(false), Vec::from_iter((1..4000).map(|_| wait(true))));
        sleep(Duration::from_secs(1)).await;
        drain.ease().await;
        sleep(Duration::from_secs(1)).await;
        drain.begin();
        let mut by_second = [0; 7];
        for poll in polls {
            by_second[poll.await.unwrap().as_secs() as usize] += 1;
        }
        assert!(by_second[1..5].iter().all(|it| (800..1200).contains(it)), "{by_second:?}");
        assert_eq!((by_second[0], by_second[6], idle.await.unwrap().as_secs()), (0, 0, 6));
    }

    #[tokio::test(start_paused = true)]
    async fn the_timer_and_the_drain_wake_whoever_waited_last() {
        for (drains, ends_at_s) in [(false, 30), (true, 2)] {
            let (drain, seconds) = (Arc::new(Drain::new()), Duration::from_secs);
            let (mut alarm, other) = (Alarm::new(&drain, seconds(30)), drain.clone());
            assert!(timeout(seconds(1), alarm.rung(&drain)).await.is_err());
            let waiting = tokio::spawn(async move { alarm.rung(&other).await });
            tokio::time::sleep(seconds(1)).await;
            if drains {
                drain.begin();
            }
            waiting.await.unwrap();
            assert_eq!(drain.grid_start.elapsed(), seconds(ends_at_s));
        }
    }
}
