//! Reads every thin record, gets the bodies that this worker's users need, and wakes them.
//!
//! A position is published only after everyone whom its records may concern knows that a body is
//! due. Nothing here waits for a body before reading on.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{Stream, StreamExt};
use halyard_answer::{Few, Prepared};
use halyard_cluster::{Batch, Source, Update};
use halyard_model::{
    Commit, CommitNo, Error, Frontier, Parcel, ParcelId, PartitionId, Position, Record, Result,
};

use tokio::time::{Instant, sleep};

use super::wake::Waker;
use crate::{
    Backend, Duties,
    cache::{
        directory::Directory,
        pending::{Arrival, News},
        room::Room,
        user::{Halt, User},
    },
    load,
    offload::off_thread_if_long,
    shared::Shared,
};

const PARCELS_SOUGHT_EVERY: Duration = Duration::from_millis(5);
/// A batch that is both older and longer than this is a backlog.
const BACKLOG_AGE: Duration = Duration::from_secs(3);
const BACKLOG_RECORDS: usize = 2048;

/// A body, and who is due it.
struct Wanted {
    position: Position,
    commit: CommitNo,
    parcel: Option<ParcelId>,
    about_room: bool,
    rooms: Few<Arc<Room>>,
    users: Few<Arc<User>>,
}

#[derive(Clone, Copy)]
struct Age {
    ordered_after: Instant,
    heard: Instant,
}

pub struct Following<B> {
    pub shared: Arc<Shared<B>>,
    pub waker: Waker,
}

impl<B: Backend> Following<B> {
    pub async fn run(self: Arc<Self>, updates: impl Stream<Item = Update>) {
        let mut updates = std::pin::pin!(updates);
        while let Some(update) = updates.next().await {
            match update {
                // A loss is news to every device, and that wakes them all.
                Update::Batch(batch)
                    if self.records_loss(&batch) || self.splits_too_soon(&batch) =>
                {
                    restart(&self.shared, batch.frontier_after.clone());
                }
                Update::Batch(batch) => {
                    if self.is_cheaper_to_copy(&batch) {
                        forget_users(&self.shared);
                    }
                    self.take_in(&batch);
                }
                Update::Restart(frontier) => restart(&self.shared, frontier),
            }
            tokio::task::consume_budget().await;
        }
    }

    fn records_loss(&self, batch: &Batch) -> bool {
        batch.frontier_after.whole_since != self.shared.published.now().whole_since
    }

    /// A roster that is fetched after a split lacks the users of the child.
    fn splits_too_soon(&self, batch: &Batch) -> bool {
        let directory = self.shared.directory.read();
        batch.frontier_after.partitions.len() != directory.routed.partitions.len()
            && !directory.rosters.missing.is_empty()
    }

    /// Whether this worker has long been away, and others hold all its shards by now. The stores would
    /// have to rebuild the bodies that it has missed, just when its zone's replicas are catching up.
    fn is_cheaper_to_copy(&self, batch: &Batch) -> bool {
        let is_relieved = |Duties { owned, spare, sources }| {
            owned.is_empty() && spare.iter().all(|shard| sources.contains_key(&shard))
        };
        batch.ordered_after.elapsed() > BACKLOG_AGE
            && batch.records().count() > BACKLOG_RECORDS
            && self.shared.backend.duties(&batch.frontier_after.map).is_some_and(is_relieved)
    }

    fn take_in(self: &Arc<Self>, batch: &Batch) {
        self.shared.bursts.begin();
        let age = Age { ordered_after: batch.ordered_after, heard: Instant::now() };
        let (wanted, typed) = route(&mut self.shared.directory.write(), batch);
        if !self.shared.directory.read().typists.is_empty() {
            self.shared.typed.notify_one();
        }
        let mut changed: Vec<_> = typed.iter().map(|(position, room)| (room, *position)).collect();
        for (_, body) in &wanted {
            body.rooms.iter().for_each(|room| room.expect(body.position));
            body.users.iter().for_each(|user| user.expect(body.position, body.about_room));
            changed.extend(body.rooms.iter().map(|room| (room, body.position)));
        }
        changed
            .sort_unstable_by_key(|(room, position)| (room.serial, std::cmp::Reverse(*position)));
        changed.dedup_by_key(|(room, _)| room.serial);
        for (room, position) in changed {
            let wakeful = room.note_change(position);
            wakeful.iter().for_each(|(user, place)| user.note_change(*place, position));
        }
        if !batch.frontier_after.has_owners_of(&self.shared.published.now()) {
            self.shared.backend.run(load::narrow_rosters(self.shared.clone()));
        }
        let is_new_map =
            batch.frontier_after.map.version != self.shared.published.now().map.version;
        self.shared.published.set(batch.frontier_after.clone());
        if is_new_map {
            self.shared.map_changed.notify_one();
        }

        let mut by_partition: BTreeMap<PartitionId, Vec<Wanted>> = BTreeMap::new();
        let mut carried = Vec::new();
        for (partition, body) in wanted {
            match body.parcel.and_then(|id| self.shared.backend.parcel(id)) {
                Some(parcel) => carried.push((body, parcel)),
                None => by_partition.entry(partition).or_default().push(body),
            }
        }
        if !carried.is_empty() {
            tokio::spawn(self.clone().unload(carried, age));
        }
        for (partition, wanted) in by_partition {
            tokio::spawn(self.clone().fetch(partition, wanted, age));
        }
        let typed = typed.into_iter().map(|(_, room)| (room, News::Signals)).collect();
        self.waker.wake_followers(typed, age.ordered_after);
    }

    async fn unload(self: Arc<Self>, carried: Vec<(Wanted, Parcel)>, age: Age) {
        self.shared.counters.carried_bodies.increment(carried.len() as u64);
        let mut rooms = Vec::new();
        for (wanted, parcel) in carried {
            rooms.extend(hand_over(&self.shared, wanted, Ok(parcel.body())).await);
        }
        self.wake(rooms, age);
    }

    async fn fetch(self: Arc<Self>, partition: PartitionId, wanted: Vec<Wanted>, age: Age) {
        // A busy worker may read a record before the parcel that waits in another socket, and a busy
        // store is slow to answer.
        let parcel = |body: &Wanted| self.shared.backend.parcel(body.parcel?);
        let parcels = |all: &[Wanted]| all.iter().map(parcel).collect::<Option<Vec<_>>>();
        if let Some(parcels) = parcels(&wanted) {
            return self.clone().unload(wanted.into_iter().zip(parcels).collect(), age).await;
        }
        let late = async {
            loop {
                sleep(PARCELS_SOUGHT_EVERY.max(age.heard.elapsed() / 4)).await;
                if let Some(parcels) = parcels(&wanted) {
                    return parcels;
                }
            }
        };
        self.shared.counters.bodies.increment(wanted.len() as u64);
        let commits = wanted.iter().map(|body| body.commit).collect();
        let is_popular = |body: &Wanted| body.rooms.iter().any(|room| room.is_on_many_workers());
        let source =
            if wanted.iter().all(is_popular) { Source::AnyReplica } else { Source::Leader };
        let fetched = tokio::select! {
            biased;
            fetched = self.shared.backend.quick_bodies(partition, source, commits) => fetched,
            parcels = late => Ok(parcels.iter().map(|parcel| Some(parcel.body())).collect()),
        };
        let bodies = match fetched {
            Ok(bodies) => bodies.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error); wanted.len()],
        };
        assert_eq!(bodies.len(), wanted.len(), "a reply has a body for each commit");
        let mut rooms = Vec::new();
        for (wanted, body) in wanted.into_iter().zip(bodies) {
            match body.transpose() {
                Some(body) => rooms.extend(hand_over(&self.shared, wanted, body).await),
                None => drop(tokio::spawn(self.clone().fetch_large(partition, wanted, age))),
            }
        }
        self.wake(rooms, age);
    }

    async fn fetch_large(self: Arc<Self>, partition: PartitionId, wanted: Wanted, age: Age) {
        let body = self.shared.backend.large_body(partition, wanted.commit).await;
        self.wake(hand_over(&self.shared, wanted, body).await.into_vec(), age);
    }

    fn wake(&self, rooms: Vec<(Arc<Room>, News)>, age: Age) {
        self.waker.wake_followers(rooms, age.ordered_after);
        self.shared.counters.wake.record(age.heard.elapsed());
    }
}

/// Records were missed, so every user is loaded again. Their tokens stay valid.
fn restart<B: Backend>(shared: &Arc<Shared<B>>, frontier: Arc<Frontier>) {
    let fresh = Directory::new(frontier.clone(), shared.backend.wants(), shared.aging.clone());
    let stale = {
        let mut directory = shared.directory.write();
        let stale = std::mem::replace(&mut *directory, fresh);
        directory.rosters.inherit(&stale.rosters, &stale.routed);
        directory.shards.iter_mut().for_each(|(id, shard)| shard.inherit(&stale.shards[id]));
        stale
    };
    stale.shards.users().for_each(|user| user.retire(&shared.directory, Halt::Reload));
    shared.published.set(frontier);
    shared.backend.run(load::fetch_missing(shared.clone()));
    metrics::counter!("halyard_sync_restarts_total").increment(1);
}

/// The worker then wants no body, and fills its shards as after a start.
fn forget_users<B>(shared: &Shared<B>) {
    let users = Vec::from_iter(shared.directory.read().shards.users().cloned());
    // The balancer has given up their polls, which would have each of them loaded from the stores.
    let halt = Halt::Failed(Error::unavailable("this sync node has been away"));
    users.iter().for_each(|user| user.retire(&shared.directory, halt.clone()));
    let directory = &mut *shared.directory.write();
    for room in Vec::from_iter(directory.rooms.iter().cloned()) {
        directory.drop_if_deserted(&room, u64::MAX);
    }
    for (_, shard) in directory.shards.iter_mut() {
        shard.note_all_forgotten();
    }
    if !users.is_empty() {
        tracing::info!("other sync nodes have taken over its shards; copying them anew");
    }
}

type Routed = (Vec<(PartitionId, Wanted)>, Vec<(Position, Arc<Room>)>);

/// The bodies that someone here is due, and the rooms whose typists changed.
fn route(directory: &mut Directory, batch: &Batch) -> Routed {
    let (mut wanted, mut typed) = (Vec::new(), Vec::new());
    for (position, record) in batch.positioned() {
        match record {
            Record::Commit(record) => {
                directory.rosters.take_in(record);
                directory.shards.take_in(position, record);
                let about_room = record.room.is_some();
                let rooms =
                    record.room.map(|hint| directory.touch(hint, position)).unwrap_or_default();
                let named = record.users.iter().flat_map(|hint| directory.shards.users_with(*hint));
                let mut users: Few<_> =
                    named.filter(|user| !about_room || user.follows_rooms()).cloned().collect();
                // Two users with one hint may both be named.
                users.sort_unstable_by_key(Arc::as_ptr);
                users.dedup_by_key(|user| Arc::as_ptr(user));
                if !rooms.is_empty() || !users.is_empty() {
                    let (commit, parcel) = (record.commit, record.parcel);
                    let body = Wanted { position, commit, parcel, about_room, rooms, users };
                    wanted.push((record.partition, body));
                }
            }
            Record::Typing(record) => {
                let room = directory.note_typing(record, position, batch);
                typed.extend(room.map(|room| (position, room)));
            }
            Record::MapChange(_) | Record::Reign(_) => {}
        }
    }
    directory.routed = batch.frontier_after.clone();
    (wanted, typed)
}

/// Returns the rooms whose followers are to be woken.
async fn hand_over<B>(
    shared: &Shared<B>,
    wanted: Wanted,
    body: Result<Commit>,
) -> Few<(Arc<Room>, News)> {
    let position = wanted.position;
    let arrival = match body {
        Ok(Commit::Room(commit)) => {
            let items = commit.deltas.len() + commit.timeline.len();
            let prepare = move || {
                let prepared = Arc::new(Prepared::new(position, &commit));
                Arrival::Room(commit, prepared)
            };
            off_thread_if_long(items, prepare).await
        }
        Ok(Commit::Account(commit)) => Arrival::Account(commit),
        Ok(Commit::Silent) => Arrival::Silent,
        Err(error) => {
            tracing::warn!(%error, %position, "cannot fetch a commit; its readers will ask the store");
            metrics::counter!("halyard_sync_bodies_lost_total").increment(1);
            Arrival::Lost
        }
    };
    wanted.rooms.iter().for_each(|room| room.arrive(position, &arrival));
    for user in &wanted.users {
        user.arrive(&shared.directory, (position, wanted.about_room), &arrival);
        tokio::task::consume_budget().await;
    }
    wanted.rooms.into_iter().map(|room| (room, arrival.news())).collect()
}
