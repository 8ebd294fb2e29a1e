//! What any node may ask of some worker.

use std::time::Duration;

use futures::future::join_all;
use halyard_model::{Frontier, PartitionId, Result, Role, affinity, now_ms};
use halyard_protocol::{absences::IsAbsent, history::LocateMember};
use halyard_wire::Message;
use itertools::Itertools;
use rand::seq::IteratorRandom;
use tokio::time::timeout;

use crate::Cluster;

/// After this long without a worker's answer, every partition is asked instead.
const WORKER_WAIT: Duration = Duration::from_millis(500);
const FEW_WORKERS: usize = 4;
const SAME_WORKERS_FOR_MS: u64 = 10_000;

impl Cluster {
    pub fn another_worker(&self) -> Option<String> {
        self.another_worker_that(|_| true)
    }

    /// The address of one of a few that `is_fit`, at random. They are the same few for a while, or in a cluster
    /// that starts whole each worker would connect to every other.
    pub fn another_worker_that(&self, is_fit: impl Fn(&str) -> bool) -> Option<String> {
        let (map, spell) = (self.map(), now_ms() / SAME_WORKERS_FOR_MS);
        let key = format!("{}/{spell}", self.name());
        let others = map.nodes.iter().filter(|(name, node)| {
            node.serves(Role::Sync) && node.address != self.network().address() && is_fit(name)
        });
        let few = others.k_smallest_by_key(FEW_WORKERS, |(name, _)| affinity(name, &key));
        few.choose(&mut rand::rng()).map(|(_, node)| node.address.clone())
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
