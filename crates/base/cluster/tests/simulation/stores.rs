//! A model of a partition's leader, which replicates its commits and hands them to the log.

use std::{collections::VecDeque, time::Instant};

use halyard_exchange::{Append, Appends, Hub, Partitions};
use halyard_model::{
    CommitHash, CommitNo, CommitRecord, Hint, Parcel, ParcelId, PartitionId, Record, Result,
};
use rand::RngExt;

use crate::{
    judge::body_of,
    network::Time,
    stages::Stage,
    world::{Event, LOGS, World},
};

#[derive(Default)]
pub struct Store {
    /// The commits that it does not know to be ordered. They outlast a crash.
    pub outbox: VecDeque<(CommitRecord, Time)>,
    last_commit: CommitNo,
    last_hash: CommitHash,
    proposed: CommitNo,
    replicated: CommitNo,
    /// The next entry waits for this.
    beat: Option<Time>,
    appends: Appends,
    /// Each with the number of the ask that it is part of.
    appending: Vec<(u64, Append)>,
    parcels: Vec<Parcel>,
}

impl Store {
    pub fn restart(&mut self) {
        (self.proposed, self.replicated) = (self.last_commit, self.last_commit);
        (self.appends, self.appending, self.parcels) = Default::default();
    }

    pub fn decide(&mut self, partition: usize, room: Hint, id: ParcelId, at: Time) -> CommitRecord {
        self.last_commit = self.last_commit.next();
        self.last_hash = self.last_hash.then(id.0 as _);
        let record = CommitRecord {
            partition: PartitionId(partition as u16),
            hash: self.last_hash,
            generation: 1,
            commit: self.last_commit,
            recorded: CommitNo(self.last_commit.0 - 1 - self.outbox.len() as u64),
            room: Some(room),
            users: Vec::new(),
            changes_sessions: false,
            child: None,
            outgoing: false,
            parcel: Some(id),
        };
        self.outbox.push_back((record.clone(), at));
        record
    }

    fn between(&self, after: CommitNo, upto: CommitNo) -> impl Iterator<Item = &CommitRecord> {
        let all = self.outbox.iter().map(|(record, _)| record);
        all.skip_while(move |it| it.commit <= after).take_while(move |it| it.commit <= upto)
    }

    fn append(&mut self, hub: &mut Hub, now: Instant) {
        let ordered = CommitNo(self.last_commit.0 - self.outbox.len() as u64);
        let Some(append) = self.appends.begin(ordered, self.replicated) else { return };
        let commits = self.outbox.iter().filter(|(it, _)| append.commits.contains(&it.commit));
        let records = commits.map(|(it, _)| Record::Commit(it.clone())).collect();
        let number = hub.ask(records, std::mem::take(&mut self.parcels), now);
        self.appending.push((number.expect("there is room"), append));
    }
}

impl World {
    pub fn work_as_store(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.store.append(&mut node.hub, self.began + self.now);
        self.propose(index);
    }

    fn propose(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let store = &mut node.store;
        if store.proposed == store.last_commit || store.beat > Some(self.now) {
            return;
        }
        if store.beat.take().is_none()
            && let Some(beats) = node.schedule.beats(self.began + self.now)
        {
            let beat = *store.beat.insert(beats.next - self.began);
            return self.schedule(beat, Event::Wake(index));
        }
        for record in store.between(store.proposed, store.last_commit) {
            self.judge.stages.note(record, Stage::Proposed, self.now);
        }
        store.proposed = store.last_commit;
        let (upto, mut took, prices) = (store.proposed, self.shape.replication, self.shape.prices);
        if !took.is_zero() {
            let is_slow = self.rng.random_bool(0.01);
            took = took.mul_f64(if is_slow { 3.0 } else { self.rng.random_range(0.7..1.3) });
        }
        took += prices.draw_jitter(&mut self.rng) + prices.draw_jitter(&mut self.rng);
        self.schedule(self.now + took, Event::Replicated(index, upto));
    }

    pub fn apply(&mut self, index: usize, upto: CommitNo) {
        let store = &mut self.nodes[index].store;
        for record in Vec::from_iter(store.between(store.replicated, upto).cloned()) {
            self.judge.stages.note(&record, Stage::Replicated, self.now);
            store.parcels.extend(record.parcel.and_then(|id| Parcel::of(&body_of(&record), 0, id)));
        }
        store.replicated = store.replicated.max(upto);
    }

    pub fn hear_of_append(&mut self, index: usize, number: u64, partitions: Result<Partitions>) {
        let node = &mut self.nodes[index];
        let store = &mut node.store;
        let own = PartitionId((index - LOGS) as u16);
        let ordered = partitions.ok().and_then(|mut all| all.remove(&own));
        for (_, append) in store.appending.extract_if(.., |(it, _)| *it == number) {
            let reached = ordered.as_ref().map(|it| it.commit);
            store.appends.end(append, reached).expect("the log has lost nothing");
        }
        if let Some(ordered) = ordered {
            let truth = &self.judge.frontier.partitions[usize::from(own.0)];
            assert!(ordered.commit <= truth.commit, "a commit was acknowledged before its order");
            while let Some((record, at)) =
                store.outbox.pop_front_if(|(it, _)| it.commit <= ordered.commit)
            {
                self.judge.stages.answer(&record, &self.judge.steady, self.now);
                self.judge.slowest_write =
                    self.judge.slowest_write.max(self.now - at.max(node.away_until));
            }
        }
        self.schedule(self.now, Event::Wake(index));
    }
}
