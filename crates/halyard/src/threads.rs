//! Keeps a short burst of work on one thread.
//!
//! Tokio wakes a further thread whenever two tasks are ready, and that one wakes the next. A node's
//! work comes in bursts of many tasks of some microseconds, so much of its CPU then goes into waking,
//! stealing and moving cache lines. Here a thread that wakes beside another waits until the burst has
//! lasted [`SOLO`], or has ended. Tokio wakes no third meanwhile. A node that is never idle has all
//! its threads at once.
//!
//! A node with much to do would only fall behind by that. So its recent load *earns* it further
//! threads that never wait.
//!
//! Waiting still wakes a second thread for nothing, which matters where bursts are a few tasks long. Such
//! nodes also let their spare threads [rest](resting).

mod resting;

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle, Runtime};

/// Also the longest that this holds a ready task while a thread is free.
const SOLO: Duration = Duration::from_millis(4);
/// Threads for each core's worth of work, since that comes in bursts. Half a core earns the second.
const EARNED_BY_A_CORE: f32 = 4.0;
/// The load is a mean over so many times [`SOLO`].
const SOLOS_REMEMBERED: u32 = 32;

/// Those of one runtime.
pub struct Threads {
    solo: Duration,
    state: Mutex<State>,
    idle: Condvar,
}

struct State {
    /// With those that wait here, and those that rest.
    asleep: usize,
    resting: usize,
    burst_began: Instant,
    /// When a thread last began to work.
    last_woken: Instant,
    /// How many have worked on average, up to `load_noted`.
    load: f32,
    load_noted: Instant,
}

impl State {
    /// A thread that rests may have been replaced, and is then one too many.
    fn working(&self, all: usize) -> usize {
        all.saturating_sub(self.asleep)
    }

    fn earned(&self) -> usize {
        ((self.load * EARNED_BY_A_CORE) as usize).max(1)
    }
}

fn count() -> usize {
    Handle::current().metrics().num_workers()
}

impl Threads {
    pub fn new() -> Arc<Self> {
        Self::with_solo(SOLO)
    }

    fn with_solo(solo: Duration) -> Arc<Self> {
        let now = Instant::now();
        let (asleep, resting, load) = Default::default();
        let state =
            State { asleep, resting, burst_began: now, last_woken: now, load, load_noted: now };
        Arc::new(Self { solo, state: Mutex::new(state), idle: Condvar::new() })
    }

    pub fn runtime(self: &Arc<Self>) -> io::Result<Runtime> {
        self.taking_turns(&mut Builder::new_multi_thread()).enable_all().build()
    }

    fn taking_turns<'a>(self: &Arc<Self>, builder: &'a mut Builder) -> &'a mut Builder {
        let (waking, sleeping) = (self.clone(), self.clone());
        builder
            .on_thread_unpark(move || waking.wake())
            .on_thread_park(move || sleeping.sleep(&mut sleeping.state.lock()))
    }

    fn wake(&self) {
        let (all, mut state) = (count(), self.state.lock());
        let due = state.burst_began + self.solo;
        self.idle.wait_while_until(&mut state, |state| state.working(all) >= state.earned(), due);
        self.note_load(&mut state, all);
        state.last_woken = state.load_noted;
        if state.asleep == all {
            state.burst_began = state.last_woken;
        }
        state.asleep -= 1;
    }

    fn sleep(&self, state: &mut State) {
        let all = count();
        self.note_load(state, all);
        state.asleep += 1;
        if state.working(all) < state.earned() {
            self.idle.notify_one();
        }
    }

    fn note_load(&self, state: &mut State, all: usize) {
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut state.load_noted, now);
        let weight = gap.div_duration_f32(self.solo * SOLOS_REMEMBERED).min(1.0);
        state.load += (state.working(all) as f32 - state.load) * weight;
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, sync::Barrier, thread};

    use futures::future::try_join_all;

    use super::*;

    pub const THREADS: usize = 4;

    pub fn idle_runtime(threads: &Arc<Threads>) -> Runtime {
        let mut builder = Builder::new_multi_thread();
        threads.taking_turns(&mut builder).worker_threads(THREADS).enable_time();
        let runtime = builder.build().unwrap();
        let metrics = runtime.metrics();
        while (0..THREADS).any(|nth| metrics.worker_park_unpark_count(nth).is_multiple_of(2)) {
            thread::yield_now();
        }
        runtime
    }

    #[test]
    fn a_short_burst_stays_on_one_thread() {
        let runtime = idle_runtime(&Threads::with_solo(Duration::from_secs(600)));
        let step = || async {
            thread::sleep(Duration::from_millis(1));
            thread::current().id()
        };
        let burst = runtime
            .spawn(async move { try_join_all((0..100).map(|_| tokio::spawn(step()))).await });
        let threads = runtime.block_on(burst).unwrap().unwrap();
        // The first thread to stop never sleeps again, so the others would wait out their time.
        runtime.shutdown_background();
        assert_eq!(HashSet::<_>::from_iter(threads).len(), 1);
    }

    #[test]
    fn a_load_of_one_core_gets_four_threads_without_a_wait() {
        let threads = Threads::with_solo(Duration::from_secs(6000));
        let (runtime, all_at_once) = (idle_runtime(&threads), Arc::new(Barrier::new(THREADS)));
        threads.state.lock().load = 1.1;
        let tasks = std::iter::repeat_n(all_at_once, THREADS)
            .map(|barrier| runtime.spawn(async move { barrier.wait().is_leader() }));
        let leaders = runtime.block_on(try_join_all(tasks)).unwrap();
        assert_eq!(leaders.iter().filter(|it| **it).count(), 1);
    }

    #[test]
    fn a_long_one_gets_every_thread() {
        let (runtime, all_at_once) =
            (idle_runtime(&Threads::new()), Arc::new(Barrier::new(THREADS)));
        let tasks = std::iter::repeat_n(all_at_once, THREADS)
            .map(|barrier| runtime.spawn(async move { barrier.wait().is_leader() }));
        let leaders = runtime.block_on(try_join_all(tasks)).unwrap();
        assert_eq!(leaders.iter().filter(|it| **it).count(), 1);
    }
}
