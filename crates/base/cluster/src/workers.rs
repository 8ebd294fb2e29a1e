//! What any node may ask of some worker.

use std::time::Duration;

use futures::future::join_all;
use halyard_model::{Frontier, PartitionId, Result, Role};
use halyard_protocol::{absences::IsAbsent, history::LocateMember};
use halyard_wire::Message;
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
        let locate = async { self.ask_worker(LocateMember { user: user.try_into().ok()? }).await };
        // The worker may be past a split.
        let is_known = |id: &PartitionId| id.0 < frontier.map.partition_count();
        let located = locate.await.filter(|located| located.iter().all(is_known));
        located.unwrap_or_else(|| frontier.map.partition_ids().collect())
    }

    /// The same, but without those that are down and on which they have left every room.
    pub async fn partitions_of_present(&self, frontier: &Frontier, user: &str) -> Vec<PartitionId> {
        let partition_count = frontier.map.partition_count();
        let is_absent = |partition| async move {
            self.is_down(partition).then_some(())?;
            self.ask_worker(IsAbsent { user: user.try_into().ok()?, partition, partition_count })
                .await
        };
        let if_needed = |id| async move { (is_absent(id).await != Some(true)).then_some(id) };
        let all = self.partitions_of_member(frontier, user).await;
        join_all(all.into_iter().map(if_needed)).await.into_iter().flatten().collect()
    }

    async fn ask_worker<T, M: Message<Reply = Result<T>>>(&self, asked: M) -> Option<T> {
        let map = self.map();
        let (_, worker) = map.owner_among(Role::Sync, self.name())?;
        timeout(WORKER_WAIT, self.network().call(&worker.address, asked)).await.ok()?.ok()?.ok()
    }
}
