//! Shares a store's threads for searching among users, since one search can take many seconds.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use halyard_budget::{Holding, Places, Principal, overloaded};
use halyard_model::Result;
use parking_lot::Mutex;
use ruma::{OwnedUserId, UserId};
use rustc_hash::FxHashMap;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

/// A user may have a quarter of them.
const MOST_WAITING: usize = 4096;
/// So many users can each keep all cores busy before another waits.
const THREADS_A_CORE: usize = 8;
/// By then nobody waits for the answer.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

pub struct SearchPlaces {
    cores: usize,
    admitted: Places,
    threads: Arc<Semaphore>,
    threads_of: Mutex<FxHashMap<OwnedUserId, Weak<Semaphore>>>,
}

impl SearchPlaces {
    pub fn new(cores: usize) -> Self {
        let threads = Arc::new(Semaphore::new(THREADS_A_CORE * cores));
        Self { cores, admitted: Places::new(MOST_WAITING), threads, threads_of: <_>::default() }
    }

    pub fn admit(&self, user: &UserId) -> Result<Holding> {
        self.admitted.take(Principal::named(user.as_str()), 1)
    }

    /// One user's searches get a thread for each core, and their others wait apart from everyone else's.
    pub async fn run_for(&self, user: &UserId) -> Result<[OwnedSemaphorePermit; 2]> {
        let own = {
            let mut all = self.threads_of.lock();
            all.retain(|_, threads| threads.strong_count() > 0);
            let own = all.get(user).and_then(Weak::upgrade);
            let own = own.unwrap_or_else(|| Arc::new(Semaphore::new(self.cores)));
            all.insert(user.into(), Arc::downgrade(&own));
            own
        };
        let one_of = async |threads: Arc<Semaphore>| {
            threads.acquire_owned().await.expect("it is never closed")
        };
        let both = async { [one_of(own).await, one_of(self.threads.clone()).await] };
        timeout(LONGEST_WAIT, both).await.map_err(|_| overloaded())
    }
}

#[cfg(test)]
mod tests {
    use ruma::user_id;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_user_whose_searches_never_end_holds_up_only_her_own() {
        let (places, eve, bob) =
            (SearchPlaces::new(2), user_id!("@eve:a.test"), user_id!("@bob:a.test"));
        let waiting = Vec::from_iter(std::iter::from_fn(|| places.admit(eve).ok()));
        let running = [places.run_for(eve).await.unwrap(), places.run_for(eve).await.unwrap()];
        assert!(places.run_for(eve).await.is_err());
        assert!(places.admit(bob).is_ok() && places.run_for(bob).await.is_ok());
        drop((waiting, running));
        assert!(places.run_for(eve).await.is_ok());
    }
}
