//! The one timer of a connection.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use halyard_model::{Shard, ShardSet};
use parking_lot::Mutex;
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
/// Twice the time for which a shard's taker is charged for it.
const PARTING: Duration = Duration::from_secs(4);

/// Tells connections that the node is stopping, or has given their shard away. Asking takes no lock.
pub struct Drain {
    has_begun: AtomicBool,
    eases_until: OnceLock<Instant>,
    /// The shards that were last given away, and by when their polls are to end.
    parting: Mutex<Option<(ShardSet, Instant)>>,
    /// Each alarm holds this, and is woken when any of those changes.
    changed: Arc<Notify>,
    changes: AtomicU32,
    grid_start: Instant,
}

impl Drain {
    pub fn new() -> Self {
        let (has_begun, eases_until, parting, changed, changes) = Default::default();
        Self { has_begun, eases_until, parting, changed, changes, grid_start: Instant::now() }
    }

    pub fn connections(&self) -> usize {
        Arc::strong_count(&self.changed) - 1
    }

    /// Ends the parked polls one after another, so that their devices do not reach the standbys as a crowd.
    pub async fn ease(&self) {
        let lasts = LONGEST_EASING.min(EASING_PER_CONNECTION * self.connections() as u32);
        self.eases_until.get_or_init(|| Instant::now() + lasts);
        self.wake_alarms();
        sleep(lasts).await;
    }

    /// The same for the polls of these shards that are parked now. Later ones have their whole time.
    pub fn part_with(&self, shards: ShardSet) {
        *self.parting.lock() = Some((shards, Instant::now() + PARTING));
        self.wake_alarms();
    }

    pub fn begin(&self) {
        self.has_begun.store(true, SeqCst);
        self.wake_alarms();
    }

    fn wake_alarms(&self) {
        self.changes.fetch_add(1, SeqCst);
        self.changed.notify_waiters();
    }

    fn parts_by(&self, shard: Shard) -> Option<Instant> {
        self.parting.lock().as_ref().filter(|(shards, _)| shards.contains(shard)).map(|it| it.1)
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
    /// How many of the drain's changes came before `drained`.
    changes: u32,
}

impl Alarm {
    pub fn new(drain: &Drain, wait: Duration) -> Self {
        let due = drain.end_of(wait, Instant::now());
        let changes = drain.changes.load(SeqCst);
        let drained = Box::pin(drain.changed.clone().notified_owned());
        let timer = Box::pin(sleep_until(due));
        Self { due, armed: None, timer, drained, changes }
    }

    /// Begins the next wait.
    pub fn set(&mut self, drain: &Drain, wait: Duration, now: Instant) {
        self.due = drain.end_of(wait, now);
    }

    /// For a parked poll, whose wait an [easing](Drain::ease) or a [parting](Drain::part_with) also ends.
    pub fn poll_parked(
        &mut self,
        cx: &mut Context<'_>,
        drain: &Drain,
        shard: impl FnOnce() -> Shard,
        now: Instant,
    ) -> Poll<()> {
        let parts_by = self.notices_change(drain).then(|| drain.parts_by(shard())).flatten();
        let end = drain.eases_until.get().copied().or(parts_by);
        if let Some(end) = end.filter(|end| now < *end && *end < self.due) {
            self.due = now + (end - now).mul_f32(rand::random());
        }
        self.poll_timer(cx, drain, now)
    }

    /// `now` must have been read since the wake-up.
    pub fn poll(&mut self, cx: &mut Context<'_>, drain: &Drain, now: Instant) -> Poll<()> {
        self.notices_change(drain);
        self.poll_timer(cx, drain, now)
    }

    /// If the drain has changed, this begins to wait for its next change.
    fn notices_change(&mut self, drain: &Drain) -> bool {
        let changes = drain.changes.load(SeqCst);
        let has_changed = std::mem::replace(&mut self.changes, changes) != changes;
        if has_changed {
            self.drained.set(drain.changed.clone().notified_owned());
            self.armed = None;
        }
        has_changed
    }

    fn poll_timer(&mut self, cx: &mut Context<'_>, drain: &Drain, now: Instant) -> Poll<()> {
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

    async fn parked(alarm: &mut Alarm, drain: &Drain, shard: Shard) {
        poll_fn(|cx| alarm.poll_parked(cx, drain, || shard, Instant::now())).await;
    }

    #[tokio::test(start_paused = true)]
    async fn each_parting_ends_the_parked_polls_of_its_shards_evenly_and_only_once() {
        let (drain, timeout) = (Arc::new(Drain::new()), Duration::from_secs(30));
        let poll_twice = |nth: u16| {
            let (mut alarm, drain) = (Alarm::new(&drain, timeout), drain.clone());
            tokio::spawn(async move {
                parked(&mut alarm, &drain, Shard(nth % 3)).await;
                let ended = Instant::now();
                alarm.set(&drain, timeout, ended);
                parked(&mut alarm, &drain, Shard(nth % 3)).await;
                assert!(ended.elapsed() >= timeout);
                (nth % 3, (ended - drain.grid_start).as_secs())
            })
        };
        let polls = Vec::from_iter((0..6000).map(poll_twice));
        for shard in [Shard(0), Shard(1)] {
            sleep(Duration::from_secs(10)).await;
            drain.part_with([shard].into_iter().collect());
        }
        let mut ended = [[0; 31]; 3];
        for poll in polls {
            let (shard, second) = poll.await.unwrap();
            ended[usize::from(shard)][second as usize] += 1;
        }
        let mut parted = ended[0][10..14].iter().chain(&ended[1][20..24]);
        assert!(parted.all(|it| (350..650).contains(it)) && ended[2][30] == 2000, "{ended:?}");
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
                match is_parked {
                    true => parked(&mut alarm, &drain, Shard(0)).await,
                    false => alarm.rung(&drain).await,
                }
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
