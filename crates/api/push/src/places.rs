//! A bounded number of places, of which no one gateway, partition or account may take all.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Places<K> {
    all: Arc<Semaphore>,
    each: usize,
    /// Each is held by its key's work, running or waiting.
    shares: Mutex<HashMap<K, Weak<Semaphore>>>,
}

pub type Place = [OwnedSemaphorePermit; 2];

impl<K: Eq + Hash> Places<K> {
    pub fn new(all: usize, each: usize) -> Self {
        Self { all: Arc::new(Semaphore::new(all)), each, shares: Mutex::default() }
    }

    pub async fn take(&self, key: K) -> Place {
        let own = self.share(key).acquire_owned().await;
        [own, self.all.clone().acquire_owned().await].map(|it| it.expect("none is ever closed"))
    }

    fn share(&self, key: K) -> Arc<Semaphore> {
        let mut shares = self.shares.lock();
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
            let kept = shares.len();
            shares.reserve(kept);
        }
        let known = shares.entry(key).or_default();
        let share = known.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(self.each)));
        *known = Arc::downgrade(&share);
        share
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    #[test]
    fn a_key_that_never_finishes_leaves_places_to_others() {
        let places = Places::new(3, 2);
        let mut hung = join_all((0..10).map(|_| places.take("hung")));
        assert!((&mut hung).now_or_never().is_none());
        let other = places.take("other").now_or_never();
        assert!(other.is_some() && places.take("third").now_or_never().is_none());
    }
}
