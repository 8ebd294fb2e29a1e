//! Gives a runtime only as many threads as its load needs.
//!
//! Tokio's threads are fixed in number, but it never wakes one that is running a task. So a spare thread
//! *rests* inside a task that does nothing, and the node then costs what it would with fewer.
//! A thread of our own looks now and then. If all that do not rest have been busy for
//! [`SOLO`](super::SOLO), it doubles their number and soon looks again.
//! If that has long not happened, it lets one more rest, but none that the load has earned.
//!
//! # Invariants
//!
//! - One thread never rests.
//! - A resting thread holds no task that another cannot take, and another watches the sockets.

use std::{
    io,
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use tokio::{
    runtime::Handle,
    task::{JoinHandle, block_in_place},
};

use super::Threads;

/// After so long without a change, one more thread rests.
const EASE: Duration = Duration::from_millis(250);
/// Each look is a wake-up. This is no multiple of a period, so looks fall on every part of a beat.
const LOOK_INTERVAL: Duration = Duration::from_micros(37_300);

/// Dropping it has its thread work again.
struct Rest {
    task: JoinHandle<()>,
    end: Sender<()>,
}

impl Drop for Rest {
    fn drop(&mut self) {
        _ = self.end.send(());
    }
}

impl Threads {
    /// Until the result is dropped, which must be before the runtime is.
    pub fn let_rest(self: Arc<Self>) -> io::Result<impl Sized> {
        let ((guard, dropped), runtime) = (mpsc::channel(), Handle::current());
        let look = move || self.follow_load(&runtime, &dropped);
        thread::Builder::new().name("threads".into()).spawn(look)?;
        Ok(guard)
    }

    fn follow_load(self: Arc<Self>, runtime: &Handle, dropped: &Receiver<()>) {
        let (all, mut rests) = (runtime.metrics().num_workers(), Vec::<Rest>::new());
        let (mut pause, mut changed) = (LOOK_INTERVAL, Instant::now());
        while all > 1 && dropped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            rests.retain(|rest| !rest.task.is_finished());
            let (are_all_busy, since, spare) = {
                let mut state = self.state.lock();
                self.note_load(&mut state, all);
                let since = state.last_woken.max(changed).elapsed();
                (state.asleep == state.resting, since, all.saturating_sub(state.earned()))
            };
            rests.truncate(spare);
            pause = LOOK_INTERVAL;
            if are_all_busy && since >= self.solo {
                rests.truncate(rests.len().saturating_sub(all - rests.len()));
                (pause, changed) = (self.solo, Instant::now());
            } else if !are_all_busy && rests.len() < spare && changed.elapsed() >= EASE {
                rests.push(self.clone().begin_rest(runtime));
                changed = Instant::now();
            }
        }
    }

    fn begin_rest(self: Arc<Self>, runtime: &Handle) -> Rest {
        let (end, ended) = mpsc::channel();
        let give_up = end.clone();
        let task = runtime.spawn(async move {
            // This puts the tasks that only this thread could run where others can take them.
            block_in_place(|| ());
            // A second task wakes another thread. It then waits in a slot that only this one reads. So
            // if it runs, a new thread has taken this one's place meanwhile, and resting gains nothing.
            tokio::spawn(async {});
            tokio::spawn(async move { give_up.send(()) });
            let mut state = self.state.lock();
            state.resting += 1;
            self.sleep(&mut state);
            _ = parking_lot::MutexGuard::unlocked(&mut state, || ended.recv());
            (state.asleep, state.resting) = (state.asleep - 1, state.resting - 1);
        });
        Rest { task, end }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures::future::try_join_all;

    use super::{
        super::tests::{THREADS, idle_runtime},
        *,
    };

    #[test]
    fn spare_threads_rest_until_work_needs_them_all_and_then_again() {
        let threads = Threads::new();
        let runtime = idle_runtime(&threads);
        let _rest = runtime.block_on(async { threads.clone().let_rest().unwrap() });
        for _ in 0..2 {
            while threads.state.lock().resting < THREADS - 1 {
                thread::sleep(Duration::from_millis(10));
            }
            let tasks = std::iter::repeat_n(Arc::new(Barrier::new(THREADS)), THREADS)
                .map(|barrier| runtime.spawn(async move { barrier.wait().is_leader() }));
            let leaders = runtime.block_on(try_join_all(tasks)).unwrap();
            assert_eq!(leaders.iter().filter(|it| **it).count(), 1);
        }
    }

    /// Nothing ends these rests, so a task that one of them held would never finish.
    #[test]
    fn a_thread_that_begins_to_rest_in_the_midst_of_work_holds_none_of_it() {
        let threads = Threads::with_solo(Duration::ZERO);
        let runtime = idle_runtime(&threads);
        let work = || async {
            for _ in 0..200 {
                tokio::task::yield_now().await;
            }
            tokio::spawn(tokio::time::sleep(Duration::from_millis(1))).await.is_ok()
        };
        for _ in 0..100 {
            let tasks = Vec::from_iter((0..50).map(|_| runtime.spawn(work())));
            let _rests =
                Vec::from_iter((1..THREADS).map(|_| threads.clone().begin_rest(runtime.handle())));
            assert_eq!(runtime.block_on(try_join_all(tasks)).unwrap(), [true; 50]);
        }
    }
}
