//! Shares a store's threads for searching among users, since one search can take many seconds.

use std::time::Duration;

use halyard_budget::{Holding, Principal, overloaded};
use halyard_model::Result;
use halyard_runner::{Bounds, Place, Places};
use ruma::{OwnedUserId, UserId};
use tokio::time::timeout;

/// A user may have a quarter of them.
const MOST_WAITING: usize = 4096;
/// Besides two for each core, for users who have none.
const SPARE_THREADS: usize = 32;
/// By then nobody waits for the answer.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

pub struct SearchPlaces {
    admitted: halyard_budget::Places,
    threads: Places<OwnedUserId>,
}

impl SearchPlaces {
    pub fn new(cores: usize) -> Self {
        let threads = Places::new(Bounds { all: 2 * cores, each: cores, spare: SPARE_THREADS });
        Self { admitted: halyard_budget::Places::new(MOST_WAITING), threads }
    }

    pub fn admit(&self, user: &UserId) -> Result<Holding> {
        self.admitted.take(Principal::named(user.as_str()), 1)
    }

    /// One user's searches get a thread for each core, and their others wait apart from everyone else's.
    pub async fn run_for(&self, user: &UserId) -> Result<Place<OwnedUserId>> {
        timeout(LONGEST_WAIT, self.threads.take(user.into())).await.map_err(|_| overloaded())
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
