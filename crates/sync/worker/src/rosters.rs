//! Which partitions may hold each user's rooms, so that a load asks only those.
//!
//! A partition's roster is fetched once. From then on the log keeps it whole, because a commit's
//! record names every local user whose membership it changes.

use std::sync::Arc;

use futures::{StreamExt, stream};
use halyard_answer::Few;
use halyard_model::{CommitNo, CommitRecord, Error, Frontier, Hint, PartitionId, Result, Roster};
use halyard_protocol::history::ReadRoster;
use rand::seq::SliceRandom;
use ruma::UserId;
use tokio::time::timeout;

use crate::{
    Backend,
    batches::{PATIENCE, pause_after_failure},
    worker::Shared,
};

const FETCHES_AT_ONCE: usize = 16;

pub struct Rosters {
    /// Where this worker began to read the log.
    since: Arc<Frontier>,
    by_partition: Vec<Roster>,
    /// The partitions whose members from before `since` have yet to be fetched.
    missing: Vec<PartitionId>,
}

impl Rosters {
    pub fn new(since: Arc<Frontier>) -> Self {
        let ids = || since.map.partition_ids();
        let has_commits = |id: &PartitionId| since.horizon(*id).ordered.commit > CommitNo(0);
        let mut missing: Vec<_> = ids().filter(has_commits).collect();
        // Workers that start together must not all ask the same stores first.
        missing.shuffle(&mut rand::rng());
        Self { by_partition: ids().map(|_| Roster::default()).collect(), missing, since }
    }

    pub fn take_in(&mut self, record: &CommitRecord) {
        if record.room.is_some() {
            self.by_partition[usize::from(record.partition.0)].extend(record.users.iter().copied());
        }
    }

    /// `None` until every roster is whole.
    fn partitions_of(&self, user: Hint) -> Option<Few<PartitionId>> {
        let all = self.since.map.partition_ids().zip(&self.by_partition);
        let holding = all.filter(|(_, roster)| roster.may_hold(user)).map(|(id, _)| id);
        self.missing.is_empty().then(|| holding.collect())
    }
}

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
