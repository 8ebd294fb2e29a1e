//! Keeps a short burst of work on one thread.
//!
//! Tokio wakes a further thread whenever two tasks are ready, and that one wakes the next. A node's
//! work comes in bursts of many tasks of some microseconds, so much of its CPU then goes into waking,
//! stealing and moving cache lines. Here a thread that wakes beside another waits until the burst has
//! lasted [`SOLO`], or has ended. Tokio wakes no third meanwhile. A node that is never idle has all
//! its threads at once.
//!
//! That still wakes a second thread for nothing, which matters where bursts are a few tasks long. Such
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
        let state = Mutex::new(State { asleep: 0, resting: 0, burst_began: now, last_woken: now });
        Arc::new(Self { solo, state, idle: Condvar::new() })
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
        self.idle.wait_while_until(&mut state, |state| state.asleep < all, due);
        state.last_woken = Instant::now();
        if state.asleep == all {
            state.burst_began = state.last_woken;
        }
        state.asleep -= 1;
    }

    fn sleep(&self, state: &mut State) {
        state.asleep += 1;
        if state.asleep == count() {
            self.idle.notify_one();
        }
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
    fn a_long_one_gets_every_thread() {
        let (runtime, all_at_once) =
            (idle_runtime(&Threads::new()), Arc::new(Barrier::new(THREADS)));
        let tasks = std::iter::repeat_n(all_at_once, THREADS)
            .map(|barrier| runtime.spawn(async move { barrier.wait().is_leader() }));
        let leaders = runtime.block_on(try_join_all(tasks)).unwrap();
        assert_eq!(leaders.iter().filter(|it| **it).count(), 1);
    }
}
