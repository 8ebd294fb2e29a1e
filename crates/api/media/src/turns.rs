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

pub struct Turns {
    each: usize,
    parties: Cache<String, Arc<Semaphore>>,
}

impl Turns {
    pub fn new(each: usize) -> Self {
        Self { each, parties: Cache::new(PARTIES_REMEMBERED) }
    }

    pub async fn take(&self, party: &str) -> Result<OwnedSemaphorePermit> {
        let new = || Ok::<_, Infallible>(Arc::new(Semaphore::new(self.each)));
        let Ok(turns) = self.parties.get_or_insert_with(party, new);
        wait_for(turns).await
    }
}

pub async fn wait_for(turns: Arc<Semaphore>) -> Result<OwnedSemaphorePermit> {
    let turn = timeout(PATIENCE, turns.acquire_owned()).await;
    Ok(turn.map_err(|_| Error::Overloaded { retry_after_ms: 1000 })?.expect("never closed"))
}
