//! Tells a partition that is down from one that is slow, for work that has another way.
//!
//! It is a guess, so both ways must be right.

use std::time::Duration;

use halyard_budget::{Holding, Principal, memory_for};
use halyard_model::{Error, PartitionId, Result};
use serde::Serialize;
use tokio::time::sleep;

use crate::Cluster;

/// Also the time that a partition gets regardless, since one copy can answer a read.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// For a group whose nodes are alive. The map takes about as long to give up on a node.
const DOWN_AFTER: Duration = Duration::from_secs(5);
/// A smaller write's body is free.
const LARGE_WRITE_BYTES: usize = 32 << 10;

impl Cluster {
    /// Refuses a large write to a partition that is down, if many wait for that already.
    pub(crate) fn room_to_wait(
        &self,
        partition: PartitionId,
        command: &impl Serialize,
    ) -> Result<Option<Holding>> {
        let size = || postcard::experimental::serialized_size(command).unwrap_or_default();
        let Some(bytes @ LARGE_WRITE_BYTES..) = self.is_down(partition).then(size) else {
            return Ok(None);
        };
        let stranded = self.network().resources().stranded();
        let room = stranded.take(Principal::named(partition), memory_for(bytes));
        room.map(Some).map_err(|_| Error::unavailable("the partition is down"))
    }

    pub fn partition_of(&self, owner: &str) -> PartitionId {
        self.links().map.borrow().partition_of(owner)
    }

    /// Whether it has been without a majority for much longer than a failover takes.
    pub fn is_down(&self, partition: PartitionId) -> bool {
        let map = self.map();
        partition.0 < map.partition_count()
            && (!map.has_live_majority(partition)
                || self.links().sought_for(partition) > DOWN_AFTER)
    }

    pub fn is_any_down(&self) -> bool {
        self.map().partition_ids().any(|id| self.is_down(id))
    }

    /// Gives `work` up if it is still under way while `partition` is down.
    pub async fn unless_down<F: Future>(
        &self,
        partition: PartitionId,
        work: F,
    ) -> Option<F::Output> {
        unless(|| self.is_down(partition), work).await
    }
}

/// Gives `work` up once `is_in_vain` says so. Quick work never asks.
pub async fn unless<F: Future>(mut is_in_vain: impl FnMut() -> bool, work: F) -> Option<F::Output> {
    let watching = async {
        sleep(LOOK_EVERY).await;
        while !is_in_vain() {
            sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        biased;
        done = work => Some(done),
        () = watching => None,
    }
}
