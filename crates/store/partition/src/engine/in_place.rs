//! Runs short reads on the async threads, in slices of time.
//!
//! A flood of reads waits here, and not in front of Raft's heartbeats. Each slice is a share of what
//! the thread has just spent on everything else, so a busy node does not starve its readers.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use halyard_model::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::oneshot;

const SLICE_MIN: Duration = Duration::from_micros(500);
const SLICE_MAX: Duration = Duration::from_millis(15);

pub struct InPlace {
    queue: Arc<Mutex<Queue>>,
    runners_max: usize,
    share: f32,
}

#[derive(Default)]
struct Queue {
    reads: VecDeque<Box<dyn FnOnce() + Send>>,
    runners: usize,
}

impl InPlace {
    pub fn new(runners_max: usize, share: f32) -> Self {
        Self { queue: Arc::default(), runners_max, share }
    }

    /// The caller bounds how many wait. One that has gone by then is skipped.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let (caller, done) = oneshot::channel();
        self.push(Box::new(move || {
            if !caller.is_closed() {
                _ = caller.send(work());
            }
        }));
        done.await.map_err(Error::unavailable)
    }

    fn push(&self, read: Box<dyn FnOnce() + Send>) {
        let mut queue = self.queue.lock();
        queue.reads.push_back(read);
        if queue.runners < self.runners_max.min(queue.reads.len()) {
            queue.runners += 1;
            drop(queue);
            tokio::spawn(work_off(self.queue.clone(), self.share));
        }
    }
}

async fn work_off(queue: Arc<Mutex<Queue>>, share: f32) {
    let next_or_leave = || {
        let mut queue = queue.lock();
        let read = queue.reads.pop_front();
        queue.runners -= usize::from(read.is_none());
        read
    };
    loop {
        let yielded = Instant::now();
        tokio::task::yield_now().await;
        let slice_ends =
            Instant::now() + yielded.elapsed().clamp(SLICE_MIN, SLICE_MAX).mul_f32(share);
        loop {
            let Some(read) = next_or_leave() else { return };
            read();
            if Instant::now() >= slice_ends {
                break;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::future::join_all;

    use super::*;

    /// How many times another task runs, for `busy` each time, while 200 reads are worked off.
    async fn runs_of_another_task(busy: Duration, read: Duration) -> usize {
        let runs = Arc::new(AtomicUsize::new(0));
        let counted = runs.clone();
        let other = tokio::spawn(async move {
            loop {
                counted.fetch_add(1, Relaxed);
                std::thread::sleep(busy);
                tokio::task::yield_now().await;
            }
        });
        let in_place = InPlace::new(1, 1.0);
        join_all((0..200).map(|_| in_place.run(move || std::thread::sleep(read)))).await;
        other.abort();
        runs.load(Relaxed)
    }

    #[tokio::test]
    async fn reads_and_other_tasks_do_not_starve_each_other() {
        assert!(runs_of_another_task(SLICE_MAX, Duration::ZERO).await < 25);
        assert!(runs_of_another_task(Duration::ZERO, Duration::from_millis(1)).await >= 10);
    }
}
