//! Fetches each partition's roster once.

use std::sync::Arc;

use futures::{StreamExt, stream};
use halyard_answer::Few;
use halyard_model::{Error, Frontier, Hint, PartitionId, Result};
use halyard_protocol::history::ReadRoster;
use ruma::UserId;
use tokio::time::timeout;

use super::{PATIENCE, pause_after_failure};
use crate::{Backend, cache::rosters::Rosters, shared::Shared};

const FETCHES_AT_ONCE: usize = 16;

/// Fetches what the directory's rosters lack, until they are whole or it has been replaced.
pub async fn fetch_missing<B: Backend>(shared: Arc<Shared<B>>) {
    let (since, missing) = {
        let rosters = &shared.directory.read().rosters;
        (rosters.since.clone(), rosters.missing.clone())
    };
    let fetch = |partition| fetch(&shared, &since, partition);
    stream::iter(missing).for_each_concurrent(FETCHES_AT_ONCE, fetch).await;
    shared.rosters_fetched.notify_waiters();
}

async fn fetch<B: Backend>(shared: &Shared<B>, since: &Arc<Frontier>, partition: PartitionId) {
    let is_wanted = |rosters: &Rosters| Arc::ptr_eq(&rosters.since, since);
    while is_wanted(&shared.directory.read().rosters) {
        let query = ReadRoster { partition, epoch: since.epoch };
        match shared.backend.read(since, partition, query).await {
            Ok(roster) => {
                let rosters = &mut shared.directory.write().rosters;
                if is_wanted(rosters) {
                    rosters.by_partition[usize::from(partition.0)].merge(&roster);
                    rosters.missing.retain(|id| *id != partition);
                }
                return;
            }
            Err(error) => tracing::warn!(%error, %partition, "cannot fetch a roster yet"),
        }
        pause_after_failure().await;
    }
}

impl<B> Shared<B> {
    /// The newest routed frontier, and all partitions on which the user has a room as of it.
    pub async fn partitions_of(&self, user: &UserId) -> Result<(Arc<Frontier>, Few<PartitionId>)> {
        let look = || {
            let directory = self.directory.read();
            let partitions = directory.rosters.partitions_of(Hint::of(user.as_str()))?;
            Some((directory.routed.clone(), partitions))
        };
        let found = async {
            loop {
                let fetched = self.rosters_fetched.notified();
                match look() {
                    Some(found) => return found,
                    None => fetched.await,
                }
            }
        };
        let found = timeout(PATIENCE, found).await;
        found.map_err(|_| Error::unavailable("a partition has not yet listed its members"))
    }
}
