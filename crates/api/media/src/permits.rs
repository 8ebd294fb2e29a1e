//! Keeps one account or server from taking all of something slow.

use std::time::Duration;

use halyard_model::{Error, Result};
use halyard_runner::{Bounds, Place, Places};
use tokio::time::timeout;

pub const PATIENCE: Duration = Duration::from_secs(20);

pub struct Permits(Places<String>);

impl Permits {
    pub fn new(each: usize) -> Self {
        Self(Places::new(Bounds::each(each)))
    }

    pub async fn take(&self, party: &str) -> Result<Place<String>> {
        wait_for(self.0.take(party.into())).await
    }

    pub fn try_take(&self, party: &str) -> Option<Place<String>> {
        self.0.try_take(party.into())
    }
}

pub async fn wait_for<T>(place: impl Future<Output = T>) -> Result<T> {
    timeout(PATIENCE, place).await.map_err(|_| Error::Overloaded { retry_after_ms: 1000 })
}
