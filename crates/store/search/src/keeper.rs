//! Keeps a store's indexes, one short *step* at a time, on a thread of low priority.
//!
//! Rooms that a search has found behind come first. Otherwise an index is *swept* now and then: every
//! room's backlog is indexed, which also takes out what was redacted or purged.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use halyard_cluster::Cluster;
use halyard_model::{CommitNo, Frontier, Horizon, PartitionId};
use halyard_partition::{Store, View};
use halyard_replica::{Disk, GroupId, WallTime, erasure_wait};
use parking_lot::Mutex;
use ruma::OwnedRoomId;
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use crate::{
    background::in_background,
    index::{self, Index, SCRUB_PERIOD, Snapshot, WRITER_BYTES},
};

/// For how long one step reads rows.
const STEP: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// An index whose partition has changed at all is swept this often.
const SWEEP_PERIOD: Duration = Duration::from_secs(600);
/// A busy one is swept after so many commits, and some more for each room that a sweep looks at.
const COMMITS_A_SWEEP: u64 = 20_000;
const COMMITS_A_ROOM: u64 = 4;

/// Where searches and the keeper meet.
#[derive(Default)]
pub struct Shelf {
    slots: Mutex<BTreeMap<PartitionId, Arc<Slot>>>,
    bell: Notify,
}

#[derive(Default)]
pub struct Slot {
    /// With a log whose history it is of.
    pub index: watch::Sender<Option<(Snapshot, Arc<Frontier>)>>,
    /// `Some` if a search has asked for a step, even with no rooms.
    wishes: Mutex<Option<BTreeSet<OwnedRoomId>>>,
    /// When the partition's other stores were last told that it is searched.
    pub told_others: Mutex<Option<Instant>>,
}

impl Shelf {
    /// From now on this partition has an index here.
    pub fn slot(&self, partition: PartitionId) -> Arc<Slot> {
        let new = || {
            self.bell.notify_one();
            Arc::default()
        };
        self.slots.lock().entry(partition).or_insert_with(new).clone()
    }

    /// Has the index compared with the log, and these rooms indexed.
    pub fn wish(&self, slot: &Slot, rooms: Vec<OwnedRoomId>) {
        slot.wishes.lock().get_or_insert_default().extend(rooms);
        self.bell.notify_one();
    }
}

impl Slot {
    /// `None` until the keeper has seen that the index is of this reader's history, and while it is damaged.
    pub fn index_for(&self, horizon: &Horizon) -> Option<Snapshot> {
        let (snapshot, log) = self.index.borrow().clone()?;
        let is_sound = !snapshot.damage.is_known();
        (is_sound && log.vouches_for(horizon.era, horizon.position)).then_some(snapshot)
    }
}

/// One index, and how far its upkeep has come.
#[derive(Default)]
pub struct Upkeep {
    index: Option<Index>,
    stage: Stage,
    /// The commit at which the last sweep began, and when.
    swept: Option<(CommitNo, WallTime)>,
    short_of_room_since: Option<WallTime>,
    /// After a failure it has no index, and makes none until then.
    paused_until: Option<Instant>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Resting,
    /// It has done the rooms up to this one.
    Sweeping(Option<OwnedRoomId>),
    Scrubbing,
}

impl Upkeep {
    fn is_due(&self, newest: CommitNo) -> bool {
        let (Some(index), Some((swept, at)), Stage::Resting) =
            (&self.index, self.swept, &self.stage)
        else {
            return true;
        };
        let commits = newest.0.saturating_sub(swept.0);
        commits >= COMMITS_A_SWEEP + COMMITS_A_ROOM * index.rooms() as u64
            || index.is_damaged()
            || commits > 0 && at.is_older_than(SWEEP_PERIOD)
            || index.may_be_scrubbed() && index.has_deletions()
    }

    /// Returns false if the disk has too little to spare.
    pub fn open(&mut self, folder: &Path, log: &Frontier, spare_bytes: u64) -> Result<bool> {
        ensure!(!self.index.as_ref().is_some_and(Index::is_damaged), "it is damaged");
        if self.index.as_ref().is_none_or(|index| !index.is_of(log)) {
            *self = Self::default();
            self.index = Some(Index::open(folder, log)?);
        }
        let index = self.index.as_ref().expect("it was just opened");
        // A merge needs room for what it replaces.
        let has_room = spare_bytes >= index.bytes() + WRITER_BYTES as u64;
        let since = self.short_of_room_since.unwrap_or_else(WallTime::now);
        self.short_of_room_since = (!has_room).then_some(since);
        // The index gives way to the rows, and keeps no deleted words for lack of room.
        let had_none = self.swept.is_some() && !index.has_deletions();
        let is_overdue =
            index.may_be_scrubbed() && (!had_none || since.is_older_than(SCRUB_PERIOD));
        if !has_room && index.rooms() > 0 && (spare_bytes == 0 || is_overdue) {
            *self = Self::default();
            index::delete(folder)?;
        }
        Ok(has_room)
    }

    /// Takes out of `rooms` those that it has finished.
    fn serve(&mut self, view: &View, rooms: &mut BTreeSet<OwnedRoomId>) -> Result<()> {
        let (Some(index), began) = (&mut self.index, Instant::now()) else { return Ok(()) };
        let mut update = index.update(view);
        for room in take(rooms) {
            // Each room gets a little time, so that a huge one does not hold up searches of the others.
            let turn = Instant::now();
            let has_time = || began.elapsed() < STEP || turn.elapsed() < STEP / 100;
            if began.elapsed() > 2 * STEP || !update.follow(&room, has_time)? {
                rooms.insert(room);
            }
        }
        update.commit()
    }

    pub fn sweep(&mut self, view: &View) -> Result<()> {
        let (Some(index), began) = (&mut self.index, Instant::now()) else { return Ok(()) };
        let mut done = match take(&mut self.stage) {
            Stage::Resting => {
                self.swept = Some((view.upto(), WallTime::now()));
                None
            }
            Stage::Sweeping(done) => done,
            Stage::Scrubbing => {
                self.stage = if index.scrub()? { Stage::Scrubbing } else { Stage::Resting };
                return Ok(());
            }
        };
        let (mut update, has_time) = (index.update(view), || began.elapsed() < STEP);
        for room in view.rooms(done.clone().as_deref()) {
            if !(has_time() && update.follow(&room, has_time)?) {
                self.stage = Stage::Sweeping(done);
                return update.commit();
            }
            done = Some(room);
        }
        update.forget_moved_rooms()?;
        update.commit()?;
        if index.may_be_scrubbed() && index.has_deletions() {
            self.stage = Stage::Scrubbing;
        }
        Ok(())
    }
}

pub struct Keeper {
    pub store: Store,
    pub cluster: Cluster,
    pub disk: Disk,
    pub folder: PathBuf,
    pub shelf: Arc<Shelf>,
}

impl Keeper {
    pub async fn run(self) {
        let kept = std::fs::read_dir(&self.folder).into_iter().flatten().flatten();
        for number in kept.filter_map(|it| it.file_name().to_str()?.parse().ok()) {
            self.shelf.slot(PartitionId(number));
        }
        let (mut upkeeps, mut last_swept) = (BTreeMap::new(), PartitionId(0));
        loop {
            let slots = self.shelf.slots.lock().clone();
            if slots.is_empty() {
                self.shelf.bell.notified().await;
            } else if !self.round(&slots, &mut upkeeps, &mut last_swept).await {
                _ = timeout(erasure_wait(LOOK_EVERY), self.shelf.bell.notified()).await;
            }
        }
    }

    /// Takes a step for each index that a search waits for, and then one step of one sweep. Says
    /// whether it did anything.
    async fn round(
        &self,
        slots: &BTreeMap<PartitionId, Arc<Slot>>,
        upkeeps: &mut BTreeMap<PartitionId, Upkeep>,
        last_swept: &mut PartitionId,
    ) -> bool {
        let (mut has_worked, mut due) = (false, Vec::new());
        for (&partition, slot) in slots {
            let Some(newest) = self.store.newest_commit(partition) else {
                if self.disk.groups().is_ok_and(|all| !all.contains(&GroupId(partition.0.into()))) {
                    upkeeps.remove(&partition);
                    self.shelf.slots.lock().remove(&partition);
                    self.discard(partition, slot).await;
                }
                continue;
            };
            let (upkeep, wishes) =
                (upkeeps.entry(partition).or_default(), slot.wishes.lock().take());
            if wishes.is_some() {
                has_worked |= self.step(partition, slot, upkeep, wishes).await.is_some();
            }
            due.extend((upkeep.is_due(newest) || self.disk.is_full()).then_some(partition));
        }
        due.sort_by_key(|partition| partition <= last_swept);
        for partition in due {
            let upkeep = upkeeps.entry(partition).or_default();
            if self.step(partition, &slots[&partition], upkeep, None).await.is_some() {
                *last_swept = partition;
                return true;
            }
        }
        has_worked
    }

    /// `None` if it could do nothing.
    async fn step(
        &self,
        partition: PartitionId,
        slot: &Slot,
        upkeep: &mut Upkeep,
        mut wishes: Option<BTreeSet<OwnedRoomId>>,
    ) -> Option<()> {
        upkeep.paused_until.is_none_or(|until| until <= Instant::now()).then_some(())?;
        let log = self.cluster.frontier().await.ok()?;
        (partition.0 < log.map.partition_count()).then_some(())?;
        let view = self.store.view(partition, log.horizon(partition)).await.ok()?;
        view.require_exact().ok()?;
        let (folder, spare_bytes) = (self.folder_of(partition), self.disk.spare_bytes());
        let was_damaged = upkeep.index.as_ref().is_some_and(Index::is_damaged);
        let (mut lent, vouching) = (take(upkeep), log.clone());
        let work = move || {
            let has_room = lent.open(&folder, &vouching, spare_bytes)?;
            match &mut wishes {
                _ if !has_room => wishes = None,
                Some(rooms) => lent.serve(&view, rooms)?,
                None => lent.sweep(&view)?,
            }
            Ok((lent, has_room, wishes))
        };
        match off_thread(work).await {
            Ok((lent, has_room, left)) => {
                *upkeep = lent;
                slot.index.send_replace(upkeep.index.as_ref().map(|it| (it.snapshot(), log)));
                if let Some(rooms) = left.filter(|rooms| !rooms.is_empty()) {
                    self.shelf.wish(slot, rooms.into_iter().collect());
                }
                has_room.then_some(())
            }
            Err(error) => {
                tracing::warn!(%partition, %error, "a search index has failed, and will be made again");
                metrics::counter!("halyard_search_index_failures_total").increment(1);
                self.discard(partition, slot).await;
                upkeep.paused_until =
                    (!was_damaged).then(|| Instant::now() + erasure_wait(PAUSE_AFTER_FAILURE));
                None
            }
        }
    }

    fn folder_of(&self, partition: PartitionId) -> PathBuf {
        self.folder.join(partition.0.to_string())
    }

    async fn discard(&self, partition: PartitionId, slot: &Slot) {
        slot.index.send_replace(None);
        let folder = self.folder_of(partition);
        if let Err(error) = off_thread(move || Ok(index::delete(&folder)?)).await {
            tracing::warn!(%partition, %error, "cannot delete a search index");
        }
    }
}

async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    in_background("indexing", work).await?
}
