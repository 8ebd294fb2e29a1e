//! The loop that serves a burst: it looks at each connection that has been woken, and then sends all their responses.
//!
//! A connection that waits for its client or for news is a [`Row`], and has no task. Whatever wakes it, be
//! that its user, its socket or its timer, only lists it here. The loop runs while any are listed, on as
//! many threads as they keep busy. It knows which rows come next, and so fetches their memory ahead.
//!
//! When the worker is short of time, the lists grow and the threads' own queues do not. Answers merge as they
//! wait, while requests are still read and refused at once. The gate is told how long the answers wait.
//!
//! # Invariants
//!
//! - A row is listed once at most, and counts as listed until its visit is over. So no two threads visit it.
//! - A wake-up during the visit lists it again afterwards.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use halyard_budget::{Answering, Resources};
use halyard_worker::prefetch;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    task::{unconstrained, yield_now},
    time::Instant,
};

use crate::batch::{Batch, MOST_RESPONSES};

/// Devices outside a crowd are held too.
const LONGEST_HOLD: Duration = Duration::from_millis(60);
/// So many rows ahead is a row's own memory fetched, and half as many ahead what that points to.
const AHEAD: usize = 4;

const RESTING: u8 = 0;
const LISTED: u8 = 1;
const WOKEN_AGAIN: u8 = 2;

/// What a row waits for, which decides its list.
#[derive(Clone, Copy, Default)]
pub enum Awaits {
    /// A request that is likely no poll, or the sending of what a task has made.
    #[default]
    Request,
    News,
    /// It has been answered, and would only bring the device's next poll.
    NextPoll,
}

/// What a row holds. None of these may wait.
pub trait Visited: Send + Sized + 'static {
    /// Why it leaves its row.
    type Exit;

    fn prefetch(&self);

    fn prefetch_beyond(&self, _depth: usize) {}

    /// Does what it can, and may add one response to `batch`.
    fn visit(&mut self, cx: &mut Context<'_>, batch: &mut Batch) -> Poll<Self::Exit>;

    /// Its response has gone to the kernel, which has taken all but `unsent`, if that is known.
    fn sent(&mut self, cx: &mut Context<'_>, unsent: Option<&[u8]>) -> Poll<Self::Exit>;

    fn awaits(&self) -> Awaits;

    /// It may [come back](Row::put).
    fn leave(self, row: Arc<Row<Self>>, exit: Self::Exit);
}

pub struct Row<T> {
    state: AtomicU8,
    /// An [`Awaits`].
    awaits: AtomicU8,
    rows: Arc<Rows<T>>,
    content: Mutex<Option<T>>,
}

pub struct Rows<T> {
    runtime: Handle,
    resources: Resources,
    listed: Mutex<Listed<T>>,
}

/// A device asks again as soon as it is answered, and reading that request costs about as much as the
/// answer did. So while a crowd is woken, those requests are held for the others' answers.
struct Listed<T> {
    /// By what they have awaited.
    lists: [VecDeque<Arc<Row<T>>>; 3],
    held_since: Instant,
    timed: Timed,
    loops: usize,
}

/// One woken poll at a time is timed, from the end of its list to the front.
struct Timed {
    since: Instant,
    ahead: usize,
    /// That of the one before.
    last_wait: Duration,
}

impl<T: Visited> Rows<T> {
    pub fn new(resources: Resources) -> Arc<Self> {
        let (lists, now) = (Default::default(), Instant::now());
        let timed = Timed { since: now, ahead: 0, last_wait: Duration::ZERO };
        let listed = Mutex::new(Listed { lists, held_since: now, timed, loops: 0 });
        Arc::new(Self { runtime: Handle::current(), resources, listed })
    }

    pub fn add(self: &Arc<Self>, content: T) {
        let (state, awaits, empty) = Default::default();
        Arc::new(Row { state, awaits, rows: self.clone(), content: empty }).put(content);
    }

    fn list(self: &Arc<Self>, row: Arc<Row<T>>) {
        let mut listed = self.listed.lock();
        let nth = usize::from(row.awaits.load(SeqCst));
        if nth == Awaits::NextPoll as usize && listed.lists[nth].is_empty() {
            listed.held_since = Instant::now();
        }
        listed.lists[nth].push_back(row);
        let is_short = listed.len() > listed.loops * MOST_RESPONSES;
        if is_short && listed.loops < self.runtime.metrics().num_workers() {
            listed.loops += 1;
            drop(listed);
            self.runtime.spawn(self.clone().run());
        }
    }

    async fn run(self: Arc<Self>) {
        let (mut rows, mut batch, mut longest) = (Vec::new(), Batch::default(), Duration::ZERO);
        loop {
            let began = Instant::now();
            let wait = self.listed.lock().take(&mut rows, began);
            // Tokio would take the rows' sockets and timers for one task's, and soon call none ready.
            unconstrained(async { serve(&rows, &mut batch) }).await;
            rows.drain(..).for_each(Row::end_visit);
            longest = began.elapsed().max(longest * 7 / 8);
            self.resources.note_answering(Answering { wait, batch: longest });
            if let mut listed = self.listed.lock()
                && listed.len() == 0
            {
                listed.loops -= 1;
                return;
            }
            yield_now().await;
        }
    }
}

impl<T> Listed<T> {
    fn len(&self) -> usize {
        self.lists.iter().map(VecDeque::len).sum()
    }

    /// As many as one batch has room for. Requests get half of that, and polls that have been held
    /// for long get half of the rest. Returns how long woken polls wait.
    fn take(&mut self, rows: &mut Vec<Arc<Row<T>>>, now: Instant) -> Duration {
        let [requests, woken, held] = &mut self.lists;
        let mut take = |list: &mut VecDeque<_>, leaving: usize| {
            let count = list.len().min(MOST_RESPONSES - rows.len() - leaving);
            rows.extend(list.drain(..count));
            count
        };
        let rest = MOST_RESPONSES - take(requests, MOST_RESPONSES / 2);
        let overdue =
            if now - self.held_since > LONGEST_HOLD { held.len().min(rest / 2) } else { 0 };
        let answers = take(woken, overdue);
        if !(halyard_worker::lab::on(1) && rest < MOST_RESPONSES && overdue == 0) {
            take(held, 0);
        }
        take(requests, 0);
        self.timed.wait(now, answers, woken.len())
    }
}

impl Timed {
    /// So many have just been `taken` from the list, and so many are `left`.
    fn wait(&mut self, now: Instant, taken: usize, left: usize) -> Duration {
        let has_arrived = self.ahead <= taken;
        let waited = if self.ahead == 0 || left == 0 { Duration::ZERO } else { now - self.since };
        match has_arrived {
            true => *self = Self { since: now, ahead: left, last_wait: waited },
            false => self.ahead -= taken,
        }
        waited.max(self.last_wait)
    }
}

fn serve<T: Visited>(rows: &[Arc<Row<T>>], batch: &mut Batch) {
    // Each stays locked, and its socket open, until the batch has gone.
    let mut responding = Vec::new();
    rows.iter().take(AHEAD).for_each(|row| prefetch::<Row<T>>(row));
    for (nth, row) in rows.iter().enumerate() {
        rows.get(nth + AHEAD).inspect(|row| prefetch::<Row<T>>(row));
        if halyard_worker::lab::on(7) {
            rows.get(nth + 3).inspect(|it| it.content.lock().iter().for_each(T::prefetch));
            for depth in [1, 2] {
                rows.get(nth + 3 - depth).inspect(|it| it.content.lock().iter().for_each(|it| it.prefetch_beyond(depth)));
            }
        } else if let Some(soon) = rows.get(nth + AHEAD / 2) {
            soon.content.lock().iter().for_each(T::prefetch);
        }
        row.state.store(LISTED, SeqCst);
        let (mut content, waker) = (row.content.lock(), Waker::from(row.clone()));
        let Some(visited) = &mut *content else { continue };
        let visit = visited.visit(&mut Context::from_waker(&waker), batch);
        if batch.len() > responding.len() {
            responding.push((row, content, waker));
        } else {
            row.settle(&mut content, visit);
        }
    }
    for ((row, mut content, waker), unsent) in responding.into_iter().zip(batch.send()) {
        let visited = content.as_mut().expect("it has stayed locked");
        let visit = visited.sent(&mut Context::from_waker(&waker), unsent);
        row.settle(&mut content, visit);
    }
    batch.clear();
}

impl<T: Visited> Row<T> {
    /// It is visited soon.
    pub fn put(self: Arc<Self>, content: T) {
        *self.content.lock() = Some(content);
        self.awaits.store(Awaits::Request as u8, SeqCst);
        self.wake();
    }

    fn settle(self: &Arc<Self>, content: &mut Option<T>, visit: Poll<T::Exit>) {
        match visit {
            Poll::Pending => {
                content.iter().for_each(|it| self.awaits.store(it.awaits() as u8, SeqCst))
            }
            Poll::Ready(exit) => content.take().expect("it was visited").leave(self.clone(), exit),
        }
    }

    fn end_visit(self: Arc<Self>) {
        if self.state.compare_exchange(LISTED, RESTING, SeqCst, SeqCst).is_err() {
            self.rows.list(self.clone());
        }
    }
}

impl<T: Visited> Wake for Row<T> {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN_AGAIN, SeqCst) == RESTING {
            self.rows.list(self.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use tokio::{task::JoinSet, time::advance};

    use super::*;

    type Visits = Arc<Mutex<Vec<(usize, Waker)>>>;

    /// Notes each visit, and the newest of the numbers that it has been told.
    #[derive(Default)]
    struct Probe {
        number: usize,
        awaits: Awaits,
        visits: Visits,
        told_and_seen: Arc<[AtomicUsize; 2]>,
    }

    impl Visited for Probe {
        type Exit = ();

        fn prefetch(&self) {}

        fn visit(&mut self, cx: &mut Context<'_>, _: &mut Batch) -> Poll<()> {
            let [told, seen] = &*self.told_and_seen;
            seen.store(told.load(SeqCst), SeqCst);
            self.visits.lock().push((self.number, cx.waker().clone()));
            Poll::Pending
        }

        fn sent(&mut self, _: &mut Context<'_>, _: Option<&[u8]>) -> Poll<()> {
            unreachable!("it has no response")
        }

        fn awaits(&self) -> Awaits {
            self.awaits
        }

        fn leave(self, _: Arc<Row<Self>>, (): ()) {}
    }

    async fn next_visits(visits: &Visits, count: usize) -> Vec<(usize, Waker)> {
        while visits.lock().len() < count {
            yield_now().await;
        }
        std::mem::take(&mut *visits.lock())
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_for_a_crowds_answers_but_not_for_long() {
        const CROWD: usize = 10 * MOST_RESPONSES;
        let (rows, visits) = (Rows::new(Resources::default()), Visits::default());
        for number in 0..=CROWD {
            let awaits = if number == 0 { Awaits::NextPoll } else { Awaits::News };
            rows.add(Probe { number, awaits, visits: visits.clone(), ..Probe::default() });
        }
        let all = next_visits(&visits, CROWD + 1).await;
        for (waited, place) in [(Duration::ZERO, CROWD), (2 * LONGEST_HOLD, MOST_RESPONSES - 1)] {
            all.iter().chain(&all).for_each(|(_, waker)| waker.wake_by_ref());
            advance(waited).await;
            let order = next_visits(&visits, CROWD + 1).await;
            assert_eq!(order.len(), CROWD + 1, "each is listed once");
            assert_eq!(order.iter().position(|(number, _)| *number == 0), Some(place));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn other_requests_pass_a_crowds_answers_but_never_stop_them() {
        const CROWD: usize = 4 * MOST_RESPONSES;
        let (rows, visits) = (Rows::new(Resources::default()), Visits::default());
        for number in 0..2 * CROWD {
            let awaits = if number < CROWD { Awaits::News } else { Awaits::Request };
            rows.add(Probe { number, awaits, visits: visits.clone(), ..Probe::default() });
        }
        next_visits(&visits, 2 * CROWD).await.iter().for_each(|(_, waker)| waker.wake_by_ref());
        let order = next_visits(&visits, 2 * CROWD).await;
        let answers = order[..MOST_RESPONSES].iter().filter(|(number, _)| *number < CROWD);
        assert_eq!(answers.count(), MOST_RESPONSES / 2);
    }

    #[test]
    fn the_wait_of_answers_is_that_of_the_last_to_be_timed_or_of_a_slower_one() {
        let (began, ms) = (Instant::now(), Duration::from_millis);
        let mut timed = Timed { since: began, ahead: 0, last_wait: Duration::ZERO };
        let steps =
            [(0, 10, 20), (100, 10, 30), (200, 10, 30), (300, 10, 20), (500, 10, 10), (600, 10, 0)];
        let waits = steps.map(|(at, taken, left)| timed.wait(began + ms(at), taken, left));
        assert_eq!(waits, [0, 100, 200, 200, 300, 0].map(ms));
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 3)]
    async fn no_wake_up_is_lost_whenever_it_comes() {
        let rows = Rows::new(Resources::default());
        let tell = |_| {
            let probe = Probe::default();
            let (visits, numbers) = (probe.visits.clone(), probe.told_and_seen.clone());
            rows.add(probe);
            async move {
                let (waker, [told, seen]) = (next_visits(&visits, 1).await.remove(0).1, &*numbers);
                for number in 1..=200 {
                    told.store(number, SeqCst);
                    waker.wake_by_ref();
                    while seen.load(SeqCst) < number {
                        yield_now().await;
                    }
                }
            }
        };
        JoinSet::from_iter((0..3 * MOST_RESPONSES).map(tell)).join_all().await;
    }
}
