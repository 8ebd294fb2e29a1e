//! A run of the feed, cut down to what one worker needs of it.
//!
//! Most commits concern none of a worker's devices. Such a record travels as a *stub*: its partition
//! and its one hint, in a sixth of the bytes. That is enough to give every commit its position, and
//! to fetch the body should the worker have come to want it meanwhile. So no answer depends on what
//! the source knows of the worker's wants.
//!
//! # Invariants
//!
//! - A sifted run leads to the same frontier as the whole one. For that, each partition's last record
//!   in it is whole, and gives the stubs before it their numbers.
//! - A stub is read as a record that lacks only `hash`, `generation`, `recorded` and `parcel`.

use halyard_model::{CommitHash, CommitNo, CommitRecord, Hint, PartitionId, Record};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{Run, Wanted, parcels::hints_of};

/// The stubs are made as it is encoded, so readers share the run until then.
#[derive(Clone, Debug)]
pub(crate) struct Sifted {
    pub run: Run,
    /// By the record's place. Empty if all are whole.
    stubs: Vec<Option<Stub>>,
}

#[derive(Clone, Copy, Debug)]
struct Stub {
    partition: PartitionId,
    is_room: bool,
    hint: Hint,
}

/// A hint is random, and so shorter as bytes than as a number.
#[derive(Serialize, Deserialize)]
enum Encoded<R> {
    Whole(R),
    Room(PartitionId, [u8; 4]),
    Account(PartitionId, [u8; 4]),
}

impl From<Run> for Sifted {
    fn from(run: Run) -> Self {
        Self { run, stubs: Vec::new() }
    }
}

impl Sifted {
    pub fn new(run: Run, wanted: &Wanted) -> Self {
        let mut recorded_later = FxHashMap::default();
        let sift = |record: &Record| {
            let Record::Commit(commit) = record else { return None };
            let stub = Stub::of(commit).filter(|_| {
                recorded_later.get(&commit.partition) >= Some(&commit.recorded)
                    && !wanted.has_any(hints_of(commit))
            });
            if stub.is_none() {
                recorded_later.insert(commit.partition, commit.recorded);
            }
            stub
        };
        let mut stubs = Vec::from_iter(run.iter().rev().map(sift));
        stubs.reverse();
        Self { run, stubs }
    }

    pub fn whole_commits(&self) -> impl Iterator<Item = &CommitRecord> {
        self.encoded().filter_map(|encoded| match encoded {
            Encoded::Whole(Record::Commit(commit)) => Some(commit),
            _ => None,
        })
    }

    fn encoded(&self) -> impl ExactSizeIterator<Item = Encoded<&Record>> {
        self.run.iter().enumerate().map(|(place, record)| match self.stubs.get(place) {
            Some(Some(it)) if it.is_room => Encoded::Room(it.partition, it.hint.0.to_le_bytes()),
            Some(Some(it)) => Encoded::Account(it.partition, it.hint.0.to_le_bytes()),
            _ => Encoded::Whole(record),
        })
    }
}

impl Stub {
    /// `None` if every worker has a use for more of the record.
    fn of(record: &CommitRecord) -> Option<Self> {
        // With every field, so that a new one has to be thought of here.
        let CommitRecord {
            partition,
            room,
            ref users,
            changes_sessions: false,
            outgoing: false,
            child: None,
            commit: _,
            hash: _,
            generation: _,
            recorded: _,
            parcel: _,
        } = *record
        else {
            return None;
        };
        match (room, &users[..]) {
            (Some(hint), []) => Some(Self { partition, is_room: true, hint }),
            (None, &[hint]) => Some(Self { partition, is_room: false, hint }),
            _ => None,
        }
    }

    fn record(self, commit: CommitNo) -> Record {
        Record::Commit(CommitRecord {
            partition: self.partition,
            commit,
            hash: CommitHash::NONE,
            generation: 0,
            recorded: CommitNo(0),
            room: self.is_room.then_some(self.hint),
            users: Vec::from_iter((!self.is_room).then_some(self.hint)),
            changes_sessions: false,
            outgoing: false,
            parcel: None,
            child: None,
        })
    }
}

impl Serialize for Sifted {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.encoded())
    }
}

impl<'de> Deserialize<'de> for Sifted {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut next_commits = FxHashMap::default();
        let read = |encoded: Encoded<Record>| {
            let (partition, is_room, hint) = match encoded {
                Encoded::Whole(record) => {
                    if let Record::Commit(whole) = &record {
                        next_commits.insert(whole.partition, whole.commit);
                    }
                    return Some(record);
                }
                Encoded::Room(partition, hint) => (partition, true, hint),
                Encoded::Account(partition, hint) => (partition, false, hint),
            };
            let commit = next_commits.get_mut(&partition)?;
            commit.0 = commit.0.checked_sub(1)?;
            Some(Stub { partition, is_room, hint: Hint(u32::from_le_bytes(hint)) }.record(*commit))
        };
        let backwards: Option<Vec<_>> =
            Vec::deserialize(from)?.into_iter().rev().map(read).collect();
        let backwards = backwards.ok_or_else(|| D::Error::custom("a stub has no number"))?;
        Ok(Run::from_iter(backwards.into_iter().rev()).into())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use halyard_model::{ClusterMap, Epoch, Frontier, ParcelId, Placement};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const PARTITIONS: u16 = 24;

    fn frontier() -> Frontier {
        let partitions = vec![Placement::default(); PARTITIONS.into()];
        Frontier::new(Epoch(1), Arc::new(ClusterMap { partitions, ..ClusterMap::default() }))
    }

    /// Each thing that every worker needs has so small a `chance`.
    fn order(log: &mut Frontier, count: usize, chance: f64, rng: &mut StdRng) -> Run {
        let next = |_| {
            let partition = PartitionId(rng.random_range(0..PARTITIONS));
            let last = &log.partitions[usize::from(partition.0)];
            let room = rng.random_bool(0.7).then(|| Hint(rng.random()));
            let named = usize::from(room.is_none()) + usize::from(rng.random_bool(chance));
            let record = Record::Commit(CommitRecord {
                partition,
                commit: last.commit.next(),
                hash: last.hash.then(rng.random()),
                generation: 1,
                recorded: CommitNo(if rng.random_bool(chance) { 0 } else { last.commit.0 / 2 }),
                room,
                users: (0..named).map(|_| Hint(rng.random())).collect(),
                changes_sessions: rng.random_bool(chance),
                outgoing: rng.random_bool(chance),
                parcel: Some(ParcelId(rng.random())),
                child: None,
            });
            log.advance(&record);
            record
        };
        (0..count).map(next).collect()
    }

    fn commits(run: &Run) -> Vec<CommitRecord> {
        Sifted::from(run.clone()).whole_commits().cloned().collect()
    }

    fn wanting_every(nth: usize, run: &Run) -> Wanted {
        let (mut wanted, commits) = (Wanted::default(), commits(run));
        wanted
            .change(commits.iter().step_by(nth).flat_map(hints_of).map(|it| (it, true)).collect());
        wanted
    }

    fn send(run: &Run, wanted: &Wanted) -> (Run, usize) {
        let sent = postcard::to_stdvec(&Sifted::new(run.clone(), wanted)).unwrap();
        (postcard::from_bytes::<Sifted>(&sent).unwrap().run, sent.len())
    }

    #[test]
    fn a_worker_comes_to_the_same_frontier_and_routes_alike_even_through_another() {
        let (mut log, mut worker, rng) = (frontier(), frontier(), &mut StdRng::seed_from_u64(1));
        let routed = |it: CommitRecord| {
            (it.partition, it.commit, it.room, it.users, it.changes_sessions, it.outgoing)
        };
        for count in 1..300 {
            let run = order(&mut log, count, 0.1, rng);
            let (first, _) = send(&run, &wanting_every(3, &run));
            assert!(run.iter().step_by(3).eq(first.iter().step_by(3)));
            let (second, _) = send(&first, &wanting_every(4, &run));
            assert!(
                commits(&run).into_iter().map(routed).eq(commits(&second).into_iter().map(routed))
            );
            second.iter().for_each(|record| worker.follow(record));
            assert_eq!(worker, log);
        }
    }

    #[test]
    fn a_commit_that_is_not_wanted_takes_six_bytes() {
        let run = order(&mut frontier(), 2000, 0.0, &mut StdRng::seed_from_u64(1));
        let bytes = |nth| send(&run, &wanting_every(nth, &run)).1 / run.len();
        assert_eq!([bytes(2000), bytes(16)], [6, 8]);
        assert!(bytes(1) >= 30);
    }
}
