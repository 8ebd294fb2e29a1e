//! Which rooms hold something that will grow old, so that a sweep visits no others.

use std::sync::{
    Weak,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;

/// A period is the time between two sweeps.
pub struct Aging<T> {
    period: AtomicU64,
    /// Those that took in a commit, or lost their last follower, in this period.
    stirred: Mutex<Vec<Weak<T>>>,
    weight: AtomicUsize,
}

impl<T> Default for Aging<T> {
    fn default() -> Self {
        Self { period: AtomicU64::new(1), stirred: Mutex::default(), weight: AtomicUsize::new(0) }
    }
}

impl<T> Aging<T> {
    /// Lists a room in this period, unless it was `last_listed` in it. Returns the period.
    pub fn list(&self, last_listed: u64, room: impl FnOnce() -> Weak<T>) -> u64 {
        if last_listed == self.period.load(Relaxed) {
            return last_listed;
        }
        let mut stirred = self.stirred.lock();
        stirred.push(room());
        self.period.load(Relaxed)
    }

    /// Returns the period that has ended, and its rooms.
    pub fn end_period(&self) -> (u64, Vec<Weak<T>>) {
        let mut stirred = self.stirred.lock();
        (self.period.fetch_add(1, Relaxed), std::mem::take(&mut stirred))
    }

    /// Of all rooms' recent commits.
    pub fn weight(&self) -> usize {
        self.weight.load(Relaxed)
    }

    pub fn reweigh(&self, before: usize, after: usize) {
        self.weight.fetch_add(after.wrapping_sub(before), Relaxed);
    }
}
