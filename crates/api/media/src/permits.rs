//! Keeps one account or server from taking all of something slow.

use std::{convert::Infallible, sync::Arc, time::Duration};

use halyard_model::{Error, Result};
use quick_cache::sync::Cache;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

const PARTIES_REMEMBERED: usize = 10_000;
pub const PATIENCE: Duration = Duration::from_secs(20);

pub struct Permits {
    each: usize,
    parties: Cache<String, Arc<Semaphore>>,
}

impl Permits {
    pub fn new(each: usize) -> Self {
        Self { each, parties: Cache::new(PARTIES_REMEMBERED) }
    }

    pub async fn take(&self, party: &str) -> Result<OwnedSemaphorePermit> {
        wait_for(self.of(party)).await
    }

    pub fn try_take(&self, party: &str) -> Option<OwnedSemaphorePermit> {
        self.of(party).try_acquire_owned().ok()
    }

    fn of(&self, party: &str) -> Arc<Semaphore> {
        let new = || Ok::<_, Infallible>(Arc::new(Semaphore::new(self.each)));
        let Ok(permits) = self.parties.get_or_insert_with(party, new);
        permits
    }
}

pub async fn wait_for(permits: Arc<Semaphore>) -> Result<OwnedSemaphorePermit> {
    let permit = timeout(PATIENCE, permits.acquire_owned()).await;
    Ok(permit.map_err(|_| Error::Overloaded { retry_after_ms: 1000 })?.expect("never closed"))
}
