//! What any node may ask of some worker.

use std::time::Duration;

use halyard_model::{Frontier, PartitionId, Role};
use halyard_protocol::history::LocateMember;
use rand::seq::IteratorRandom;
use tokio::time::timeout;

use crate::Cluster;

/// After this long without a worker's answer, every partition is asked instead.
const WORKER_WAIT: Duration = Duration::from_millis(500);

impl Cluster {
    /// The address of one at random.
    pub fn another_worker(&self) -> Option<String> {
        let map = self.map();
        let workers = map.nodes.values().filter(|node| node.serves(Role::Sync));
        let others = workers.map(|node| &node.address).filter(|it| *it != self.network().address());
        others.choose(&mut rand::rng()).cloned()
    }

    /// At least those on which `user` ever had a membership, as of `frontier`.
    pub async fn partitions_of_member(&self, frontier: &Frontier, user: &str) -> Vec<PartitionId> {
        let locate = async {
            let map = self.map();
            let (_, worker) = map.owner_among(Role::Sync, self.name())?;
            let asked = LocateMember { user: user.try_into().ok()? };
            timeout(WORKER_WAIT, self.network().call(&worker.address, asked)).await.ok()?.ok()?.ok()
        };
        // The worker may be past a split.
        let is_known = |id: &PartitionId| id.0 < frontier.map.partition_count();
        let located = locate.await.filter(|located| located.iter().all(is_known));
        located.unwrap_or_else(|| frontier.map.partition_ids().collect())
    }
}
