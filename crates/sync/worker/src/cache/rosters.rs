//! Which partitions may hold each user's rooms, so that a load asks only those.
//!
//! A partition's roster is fetched once. From then on the log keeps it whole, because a commit's
//! record names every local user whose membership it changes, and its room if that gains a remote user.

use std::sync::Arc;

use halyard_answer::Few;
use halyard_model::{CommitNo, CommitRecord, Frontier, Hint, PartitionId, Roster};
use rand::seq::SliceRandom;
use ruma::RoomId;

pub struct Rosters {
    /// Where this worker began to read the log.
    pub since: Arc<Frontier>,
    pub by_partition: Vec<Roster>,
    /// The partitions whose members from before `since` have yet to be fetched.
    pub missing: Vec<PartitionId>,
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

    /// False only if no user of another server ever had a membership in the room.
    pub fn may_be_federated(&self, room: &RoomId) -> bool {
        let partition = self.since.map.partition_of(room.as_str());
        self.missing.contains(&partition)
            || self.by_partition[usize::from(partition.0)].may_hold(Hint::of(room.as_str()))
    }

    /// `None` until every roster is whole.
    pub fn partitions_of(&self, user: Hint) -> Option<Few<PartitionId>> {
        let all = self.since.map.partition_ids().zip(&self.by_partition);
        let holding = all.filter(|(_, roster)| roster.may_hold(user)).map(|(id, _)| id);
        self.missing.is_empty().then(|| holding.collect())
    }
}
