//! Finds a user's rooms from a store, which keeps no rosters of the other partitions.

use std::time::Duration;

use futures::future::try_join_all;
use halyard_cluster::Cluster;
use halyard_model::{Frontier, Membership, PartitionId, Result, Role};
use halyard_protocol::history::{LocateMember, MemberRoom, RoomsOf};
use ruma::{OwnedServerName, UserId};

/// After this long without a worker's answer, every partition is asked instead.
const WORKER_WAIT: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Whereabouts {
    pub cluster: Cluster,
    pub us: OwnedServerName,
}

impl Whereabouts {
    /// The rooms in which `user` has one of `memberships`, as of `frontier`.
    pub async fn rooms_of(
        &self,
        frontier: &Frontier,
        user: &UserId,
        memberships: &[Membership],
    ) -> Result<Vec<MemberRoom>> {
        let mut rooms = self.all_rooms_of(frontier, user).await?;
        rooms.retain(|room| room.membership().is_some_and(|now| memberships.contains(&now)));
        Ok(rooms)
    }

    /// Those in which `user` ever had a membership.
    pub async fn all_rooms_of(
        &self,
        frontier: &Frontier,
        user: &UserId,
    ) -> Result<Vec<MemberRoom>> {
        // The worker may be past a split.
        let is_known = |id: &PartitionId| id.0 < frontier.map.partition_count();
        let located = self.locate(user).await.filter(|located| located.iter().all(is_known));
        let partitions = located.unwrap_or_else(|| frontier.map.partition_ids().collect());
        let query = RoomsOf::uncounted(vec![user.to_owned()]);
        let ask = |id| self.cluster.read_partition(frontier, id, query.clone());
        let answers = try_join_all(partitions.into_iter().map(ask)).await?;
        Ok(answers.into_iter().flatten().flatten().collect())
    }

    async fn locate(&self, user: &UserId) -> Option<Vec<PartitionId>> {
        let (map, network) = (self.cluster.map(), self.cluster.network());
        let (_, worker) = map.owner_among(Role::Sync, self.cluster.name())?;
        let located = network.call(&worker.address, LocateMember { user: user.to_owned() });
        tokio::time::timeout(WORKER_WAIT, located).await.ok()?.ok()?.ok()
    }
}
