//! Which partitions may hold each user's rooms, so that a load asks only those.
//!
//! A partition's roster is fetched once. From then on the log keeps it whole, because a commit's
//! record names every local user whose membership it changes, each remote user who is new to its room,
//! and then that room.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use halyard_answer::Few;
use halyard_model::{ClusterMap, CommitNo, CommitRecord, Frontier, Hint, PartitionId, Roster};
use rand::seq::SliceRandom;
use ruma::RoomId;

pub struct Rosters {
    /// Where this worker began to read the log.
    pub since: Arc<Frontier>,
    pub by_partition: Vec<Roster>,
    /// The partitions whose members from before `since` have yet to be fetched.
    pub missing: Vec<PartitionId>,
    /// From before `since`, those of missing partitions that have had no commit meanwhile.
    pub inherited: BTreeMap<PartitionId, Roster>,
    /// The halves whose rosters still hold the other half's users. Each has the child of its last
    /// split, and the users who have been named since.
    pub halved: BTreeMap<PartitionId, (PartitionId, Roster)>,
}

impl Rosters {
    pub fn new(since: Arc<Frontier>) -> Self {
        let ids = || since.map.partition_ids();
        let may_have_commits = |id: &PartitionId| {
            since.horizon(*id).ordered.commit > CommitNo(0) || !since.is_sure_of(*id)
        };
        let mut missing: Vec<_> = ids().filter(may_have_commits).collect();
        // Workers that start together must not all ask the same stores first.
        missing.shuffle(&mut rand::rng());
        let begin = |id| {
            if may_have_commits(&id) { Roster::default() } else { Roster::whole() }
        };
        let by_partition = ids().map(begin).collect();
        Self { by_partition, missing, since, inherited: BTreeMap::new(), halved: BTreeMap::new() }
    }

    /// Keeps what still holds of `earlier`, which had taken in every record up to `routed`.
    pub fn inherit(&mut self, earlier: &Self, routed: &Frontier) {
        for id in &self.missing {
            let nth = usize::from(id.0);
            let roster = match earlier.missing.contains(id) {
                true => earlier.inherited.get(id),
                false => earlier.by_partition.get(nth),
            };
            if routed.partitions.get(nth) == self.since.partitions.get(nth) {
                self.inherited.extend(roster.map(|roster| (*id, roster.clone())));
            }
        }
    }

    /// A child starts with its parent's roster, which must be whole.
    pub fn take_in(&mut self, record: &CommitRecord) {
        let nth = usize::from(record.partition.0);
        if let Some(child) = record.child {
            self.by_partition.push(self.by_partition[nth].clone());
            self.halved
                .extend([record.partition, child].map(|id| (id, (child, Roster::default()))));
        }
        if record.room.is_some() {
            let inherited = self.inherited.get_mut(&record.partition);
            let since_split = self.halved.get_mut(&record.partition).map(|(_, roster)| roster);
            for roster in
                inherited.into_iter().chain(since_split).chain([&mut self.by_partition[nth]])
            {
                roster.extend(record.users.iter().copied());
            }
        }
    }

    /// Takes a half's own roster, as of the split that made `child` or later, unless it has had another.
    pub fn narrow(&mut self, half: PartitionId, child: PartitionId, own: &Roster) {
        if let Entry::Occupied(halved) = self.halved.entry(half)
            && halved.get().0 == child
        {
            let mut roster = halved.remove().1;
            roster.merge(own);
            self.by_partition[usize::from(half.0)] = roster;
        }
    }

    /// False only if no user of another server ever had a membership in the room. `map` is as of the
    /// last record that was taken in.
    pub fn may_be_federated(&self, map: &ClusterMap, room: &RoomId) -> bool {
        let partition = map.partition_of(room.as_str());
        self.missing.contains(&partition)
            || self.by_partition[usize::from(partition.0)].may_hold(Hint::of(room.as_str()))
    }

    /// `None` until every roster is whole.
    pub fn partitions_of(&self, user: Hint) -> Option<Few<PartitionId>> {
        let all = (0..).map(PartitionId).zip(&self.by_partition);
        let holding = all.filter(|(_, roster)| roster.may_hold(user)).map(|(id, _)| id);
        self.missing.is_empty().then(|| holding.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_split_a_user_is_sought_in_both_halves_until_each_has_said_and_no_later_one_is_lost()
    {
        let map = ClusterMap { partitions: vec![Default::default()], ..Default::default() };
        let mut rosters = Rosters::new(Arc::new(Frontier::new(Default::default(), Arc::new(map))));
        let ([ann, bob], ids) = (["@ann:a", "@bob:a"].map(Hint::of), [0, 1, 2].map(PartitionId));
        let record = |partition, user: Option<Hint>, child| CommitRecord {
            generation: 0,
            partition,
            commit: CommitNo(1),
            hash: Default::default(),
            recorded: CommitNo(0),
            room: user.map(|_| Hint(0)),
            users: user.into_iter().collect(),
            changes_sessions: false,
            outgoing: false,
            parcel: None,
            child,
        };
        let found =
            |rosters: &Rosters| [ann, bob].map(|it| rosters.partitions_of(it).unwrap().into_vec());
        rosters.take_in(&record(ids[0], Some(ann), None));
        rosters.take_in(&record(ids[0], None, Some(ids[1])));
        rosters.take_in(&record(ids[1], Some(bob), None));
        assert_eq!(found(&rosters), [&ids[..2], &ids[1..2]]);
        rosters.narrow(ids[1], ids[1], &Roster::default());
        assert_eq!(found(&rosters), [&ids[..1], &ids[1..2]]);
        rosters.take_in(&record(ids[0], None, Some(ids[2])));
        rosters.narrow(ids[0], ids[1], &Roster::default());
        assert_eq!(found(&rosters)[0], [ids[0], ids[2]], "that answer was to an earlier question");
    }
}
