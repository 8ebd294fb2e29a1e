//! A group's Raft log and vote.
//!
//! The newest entries are also in memory. That makes them readable before the disk's thread has
//! written them, and spares replication and applying from reading them back.

use std::{
    collections::VecDeque,
    fmt::Debug,
    io,
    ops::{Bound, Range, RangeBounds},
    sync::Arc,
};

use fjall::OwnedWriteBatch;
use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;

use super::{Applied, Rows, spans::Spans};
use crate::{
    ballot::Ballot,
    disk::{Disk, Kind, View, blocking},
    pace::Pace,
    types::{Entry, GroupId, LogId, StoredMembership, Types, Vote, decode, encode, entry_bytes},
};

/// Entries that are not yet written stay in memory even beyond this.
const RECENT_BYTES: usize = 1 << 20;
/// One call to a follower stops at the entry that reaches this.
const CALL_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct Log {
    disk: Disk,
    group: GroupId,
    rows: Rows,
    tail: Arc<Mutex<Tail>>,
    pub pace: Pace,
    pub ballot: Ballot,
}

#[derive(Default)]
struct Tail {
    vote: Option<Vote>,
    purged: Option<LogId>,
    last: Option<LogId>,
    /// Consecutive, and ending at `last` unless empty.
    recent: VecDeque<Entry>,
    recent_bytes: usize,
    /// Entries below this index can be read from the disk.
    written: u64,
    /// Those in the log, oldest first, but for any that the rows had when it was loaded.
    memberships: Vec<StoredMembership>,
    spans: Spans,
}

impl Tail {
    fn indexes(&self) -> Range<u64> {
        self.purged.next_index()..self.last.next_index()
    }

    fn note(&mut self, entry: &Entry) {
        self.last = Some(entry.log_id);
        if let EntryPayload::Membership(membership) = &entry.payload {
            self.memberships.push(StoredMembership::new(self.last, membership.clone()));
        }
    }

    fn forget_oldest_while(&mut self, forget: impl Fn(&Self, u64) -> bool) {
        while let Some(oldest) = self.recent.front()
            && forget(self, oldest.log_id.index)
        {
            self.recent_bytes -= entry_bytes(oldest);
            self.recent.pop_front();
        }
    }
}

impl Log {
    pub fn load(disk: Disk, group: GroupId, rows: Rows) -> io::Result<Self> {
        let view = disk.raft_view();
        let purged = view.decoded(&Kind::Purged.key(group))?;
        let last = match view.prefix(&Kind::Entry.key(group)).next_back() {
            Some(row) => Some(decode::<Entry>(&row?.1)?.log_id),
            None => purged,
        };
        let vote = view.decoded(&Kind::Vote.key(group))?;
        let mut tail = Tail { vote, purged, last, written: last.next_index(), ..Tail::default() };
        let unapplied = Applied::of(&rows.view())?.last.next_index()..u64::MAX;
        for entry in stored(&view, group, unapplied) {
            tail.note(&entry?);
        }
        let (tail, (pace, ballot)) = (Arc::new(Mutex::new(tail)), Default::default());
        Ok(Self { disk, group, rows, tail, pace, ballot })
    }

    pub fn vote(&self) -> Option<Vote> {
        self.tail.lock().vote
    }

    pub fn last(&self) -> Option<LogId> {
        self.tail.lock().last
    }

    /// The newest in the log, unless the rows have it.
    pub fn membership(&self) -> Option<StoredMembership> {
        self.tail.lock().memberships.last().cloned()
    }

    /// The last of the old entries that make the log larger than `bytes`, if any do.
    pub fn excess(&self, bytes: usize) -> Option<u64> {
        let tail = self.tail.lock();
        tail.spans.excess(bytes).filter(|index| tail.indexes().contains(index))
    }

    pub async fn append_synced(&self, entry: Entry) -> io::Result<()> {
        self.clone().append([entry], IOFlushed::noop()).await?;
        self.disk.write(self.disk.batch()).await
    }

    pub fn remove_all(&self, batch: &mut OwnedWriteBatch) {
        self.remove(self.tail.lock().indexes(), batch);
    }

    fn remove(&self, indexes: Range<u64>, batch: &mut OwnedWriteBatch) {
        for index in indexes {
            batch.remove(self.disk.raft(), entry_key(self.group, index));
        }
    }

    /// The entries that exist in `wanted`, up to the one that reaches `max_bytes`.
    async fn read(&self, wanted: Range<u64>, max_bytes: usize) -> io::Result<Vec<Entry>> {
        let (older, recent) = {
            let tail = self.tail.lock();
            let held = tail.indexes();
            let (start, end) = (wanted.start.max(held.start), wanted.end.min(held.end));
            let boundary = tail.recent.front().map_or(held.end, |entry| entry.log_id.index);
            let offset = |index: u64| index.saturating_sub(boundary) as usize;
            let recent = tail.recent.range(offset(start.min(end))..offset(end));
            let recent = take_bytes(recent.cloned().map(Ok), max_bytes)?;
            let older = start..end.min(boundary);
            ((!older.is_empty()).then(|| (older, self.disk.raft_view())), recent)
        };
        let Some((older, view)) = older else { return Ok(recent) };
        let group = self.group;
        blocking(move || {
            take_bytes(stored(&view, group, older).chain(recent.into_iter().map(Ok)), max_bytes)
        })
        .await
    }
}

pub(super) fn entry_key(group: GroupId, index: u64) -> [u8; 13] {
    let mut key = [0; 13];
    key[..5].copy_from_slice(&Kind::Entry.key(group));
    key[5..].copy_from_slice(&index.to_be_bytes());
    key
}

fn stored(
    view: &View,
    group: GroupId,
    indexes: Range<u64>,
) -> impl Iterator<Item = io::Result<Entry>> + use<> {
    let (start, end) = (entry_key(group, indexes.start), entry_key(group, indexes.end));
    view.range((Bound::Included(&start), Bound::Excluded(&end))).map(|row| decode(&row?.1))
}

fn take_bytes(
    entries: impl Iterator<Item = io::Result<Entry>>,
    max_bytes: usize,
) -> io::Result<Vec<Entry>> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for entry in entries {
        let entry = entry?;
        bytes += entry_bytes(&entry);
        taken.push(entry);
        if bytes >= max_bytes {
            break;
        }
    }
    Ok(taken)
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        self.read(start..end, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read(start..end, CALL_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let tail = self.tail.lock();
        Ok(LogState { last_purged_log_id: tail.purged, last_log_id: tail.last })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let last = self.tail.lock().vote.replace(*vote);
        let mut batch = self.disk.batch();
        batch.insert(self.disk.raft(), Kind::Vote.key(self.group), encode(vote));
        // The term and whom we voted for in it are synced already. Who won it may be forgotten
        // until that leader's first entry is synced, which takes this write with it.
        // `tests/votes.rs` holds openraft to what makes that safe.
        if vote.committed && last.is_some_and(|last| last.leader_id.term == vote.leader_id.term) {
            self.disk.submit_unhurried(batch);
            return Ok(());
        }
        self.ballot.cast(self.disk.write(batch)).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let (mut rows, mut end) = (Vec::new(), 0);
        for entry in entries {
            let key = entry_key(self.group, entry.log_id.index);
            rows.push((key.into(), encode(&entry).into()));
            end = entry.log_id.index + 1;
            let mut tail = self.tail.lock();
            tail.note(&entry);
            tail.recent_bytes += entry_bytes(&entry);
            tail.spans.add(entry.log_id.index, entry_bytes(&entry));
            tail.recent.push_back(entry);
        }
        let tail = self.tail.clone();
        self.disk.submit_entries(self.group, self.pace.beats(), rows, move |result| {
            if result.is_ok() {
                let mut tail = tail.lock();
                tail.written = tail.written.max(end);
                tail.forget_oldest_while(|tail, index| {
                    // The newest entry stays, however large: it is about to be read.
                    let beyond = tail.recent_bytes - entry_bytes(&tail.recent[0]) >= RECENT_BYTES;
                    beyond && index < tail.written
                });
            }
            flushed.io_completed(result);
        });
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let mut batch = self.disk.batch();
        let end = last.next_index();
        {
            let mut tail = self.tail.lock();
            self.remove(end..tail.indexes().end, &mut batch);
            while let Some(entry) = tail.recent.pop_back_if(|entry| entry.log_id.index >= end) {
                tail.recent_bytes -= entry_bytes(&entry);
            }
            tail.memberships.retain(|membership| membership.log_id().next_index() <= end);
            if end < tail.indexes().end {
                tail.last = last.max(tail.purged);
            }
        }
        // Synced, so that every earlier append has reported and `written` can be set back.
        self.disk.write(batch).await?;
        let mut tail = self.tail.lock();
        tail.written = tail.written.min(end);
        Ok(())
    }

    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        self.rows.persist(upto).await?;
        let mut batch = self.disk.batch();
        let mut tail = self.tail.lock();
        let held = tail.indexes();
        self.remove(held.start..held.end.min(upto.index + 1), &mut batch);
        batch.insert(self.disk.raft(), Kind::Purged.key(self.group), encode(&upto));
        tail.forget_oldest_while(|_, index| index <= upto.index);
        tail.memberships.retain(|membership| membership.log_id().index() > Some(upto.index));
        tail.purged = Some(upto);
        if held.end <= upto.index + 1 {
            tail.last = Some(upto);
        }
        // A failure stops the node.
        self.disk.submit_unhurried(batch);
        Ok(())
    }
}
