//! Tells a partition that is down from one that is slow, for work that has another way.
//!
//! It is a guess, so both ways must be right.

use std::time::Duration;

use halyard_model::PartitionId;
use tokio::time::sleep;

use crate::Cluster;

/// Also the time that a partition gets regardless, since one copy can answer a read.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// For a group whose nodes are alive. The map takes about as long to give up on a node.
const DOWN_AFTER: Duration = Duration::from_secs(5);

impl Cluster {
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
