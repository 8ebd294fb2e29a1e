//! Threads for the commands that need time.
//!
//! An owner has one such command at a time, but an account can make as many rooms as it likes. So
//! work that names its payer runs one piece at a time for each, and on only half of the threads.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use halyard_replica::lower_priority;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

const WAITING_PER_PAYER_MAX: usize = 64;

pub struct Deciding {
    threads: Arc<Semaphore>,
    paid: Arc<Semaphore>,
    /// Each is held by its payer's work, running or waiting.
    payers: Mutex<HashMap<Arc<str>, Weak<Semaphore>>>,
}

/// What a piece of work must pass before it runs.
pub struct Place(Vec<Arc<Semaphore>>);

impl Deciding {
    pub fn new(threads: usize) -> Self {
        let [threads, paid] = [threads, threads / 2].map(Semaphore::new).map(Arc::new);
        Self { threads, paid, payers: Mutex::default() }
    }

    /// `None` if too much of the payer's work is waiting.
    pub fn admit(&self, payer: Option<Arc<str>>) -> Option<Place> {
        let Some(payer) = payer else { return Some(Place(vec![self.threads.clone()])) };
        let mut payers = self.payers.lock();
        payers.retain(|_, permit| permit.strong_count() > 0);
        let held = payers.entry(payer).or_default();
        let permit = held.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(1)));
        *held = Arc::downgrade(&permit);
        (held.strong_count() <= WAITING_PER_PAYER_MAX)
            .then(|| Place(vec![permit, self.paid.clone(), self.threads.clone()]))
    }
}

impl Place {
    /// Runs `work` on a thread of its own, because a lowered priority cannot be raised again.
    pub async fn run<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let mut passed = Vec::new();
        for gate in self.0 {
            passed.push(gate.acquire_owned().await);
        }
        let (done, result) = oneshot::channel();
        std::thread::spawn(move || {
            lower_priority();
            drop(done.send(work()));
            drop(passed);
        });
        result.await.expect("a slow command does not panic")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{FutureExt, future::join_all};
    use parking_lot::RwLock;

    use super::*;

    #[tokio::test]
    #[expect(clippy::await_holding_lock, reason = "the gate is meant to block other threads")]
    async fn payers_with_endless_work_leave_threads_to_others() {
        let (deciding, gate) = (Deciding::new(6), Arc::new(RwLock::new(())));
        let closed = gate.write();
        let flood = |payer: &str| {
            let places = (0..300).filter_map(|_| deciding.admit(Some(payer.into())));
            let mut work = join_all(places.map(|place| {
                let gate = gate.clone();
                tokio::task::unconstrained(place.run(move || drop(gate.read())))
            }));
            assert!((&mut work).now_or_never().is_none());
            tokio::spawn(work)
        };
        let runs = async |payer: Option<&str>| {
            let work = deciding.admit(payer.map(Arc::from)).unwrap().run(|| ());
            tokio::time::timeout(Duration::from_secs(20), work).await.unwrap();
        };
        let mut floods = vec![flood("ann")];
        runs(Some("bob")).await;
        floods.extend(["b", "c", "d", "e", "f", "g"].map(flood));
        runs(None).await;

        drop(closed);
        for done in join_all(floods).await {
            assert_eq!(done.unwrap().len(), WAITING_PER_PAYER_MAX);
        }
        runs(Some("ann")).await;
    }
}
