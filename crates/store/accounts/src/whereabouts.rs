//! Finds a user's rooms from a store, which keeps no rosters of the other partitions.

use std::{sync::Arc, time::Duration};

use futures::{
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use halyard_cluster::Cluster;
use halyard_model::{Error, Frontier, Membership, PartitionId, Result};
use halyard_protocol::history::{MemberRoom, RoomsOf};
use ruma::{OwnedServerName, UserId};
use tokio::time::sleep;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Whereabouts {
    pub cluster: Cluster,
    pub us: OwnedServerName,
}

pub fn with_any(memberships: &[Membership], mut rooms: Vec<MemberRoom>) -> Vec<MemberRoom> {
    rooms.retain(|room| room.membership().is_some_and(|now| memberships.contains(&now)));
    rooms
}

impl Whereabouts {
    /// The rooms in which `user` has one of `memberships`, which must be no way of having left,
    /// as of `frontier`. It needs all their partitions.
    pub async fn rooms_of(
        &self,
        frontier: &Frontier,
        user: &UserId,
        memberships: &[Membership],
    ) -> Result<Vec<MemberRoom>> {
        let partitions = self.partitions_of(frontier, user).await.into_iter();
        let rooms = try_join_all(partitions.map(|id| self.rooms_on(frontier, id, user))).await?;
        Ok(with_any(memberships, rooms.into_iter().flatten().collect()))
    }

    /// Those of one partition in which `user` ever had a membership.
    pub async fn rooms_on(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        user: &UserId,
    ) -> Result<Vec<MemberRoom>> {
        let query = RoomsOf::uncounted(vec![user.to_owned()]);
        Ok(self.cluster.read_partition(frontier, partition, query).await?.pop().unwrap_or_default())
    }

    /// Does `work` with each partition's rooms of `user`. One that fails cuts no other short.
    pub async fn try_everywhere<F: Future<Output = Result<()>>>(
        &self,
        frontier: &Frontier,
        user: &UserId,
        with_left_rooms: bool,
        work: impl Fn(Vec<MemberRoom>) -> F,
    ) -> Result<()> {
        let partitions = match with_left_rooms {
            true => self.cluster.partitions_of_member(frontier, user.as_str()).await,
            false => self.partitions_of(frontier, user).await,
        };
        let work = &work;
        let parts = partitions
            .into_iter()
            .map(|id| async move { work(self.rooms_on(frontier, id, user).await?).await });
        join_all(parts).await.into_iter().collect()
    }

    /// The same for work whose repeats would show. Each partition's is tried until it succeeds, with
    /// a new frontier each time. An error means that the partitions are no longer the same.
    pub async fn insist_everywhere<T: Default, F: Future<Output = Result<T>>>(
        &self,
        user: &UserId,
        work: &impl Fn(Arc<Frontier>, PartitionId) -> F,
    ) -> Result<FuturesUnordered<impl Future<Output = Result<T>>>> {
        let first = self.cluster.frontier().await?;
        let partitions = self.partitions_of(&first, user).await.into_iter();
        let insist = move |(id, first): (PartitionId, Arc<Frontier>)| async move {
            let mut frontier = first.clone();
            loop {
                match work(frontier, id).await {
                    Err(error) if !error.is_refusal() => sleep(RETRY_PAUSE).await,
                    outcome => return outcome,
                }
                frontier = self.cluster.frontier().await?;
                if !frontier.has_owners_of(&first) || frontier.era() != first.era() {
                    return Err(Error::unavailable("the cluster has changed"));
                }
                if !self.partitions_of(&frontier, user).await.contains(&id) {
                    return Ok(T::default());
                }
            }
        };
        Ok(partitions.zip(std::iter::repeat(first)).map(insist).collect())
    }

    async fn partitions_of(&self, frontier: &Frontier, user: &UserId) -> Vec<PartitionId> {
        match user.server_name() == self.us {
            true => self.cluster.partitions_of_present(frontier, user.as_str()).await,
            false => self.cluster.partitions_of_member(frontier, user.as_str()).await,
        }
    }
}
