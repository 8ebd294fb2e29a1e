//! What a partition replicates, and how a replica turns it into rows.
//!
//! Applying decides nothing. Each entry names the one that its leader sent before it, and is
//! refused unless that is the last one applied. So a deposed leader's decisions, and any that
//! were built on them, have no effect.

use std::sync::Arc;

use bytes::Bytes;
use halyard_model::{Commit, CommitNo, CommitRecord, Hint, PartitionId, Position, RoomCommit};
use serde::{Deserialize, Serialize};

use crate::{
    Rows, Table,
    rows::{Change, Stamped, encode},
};

pub(crate) const HEAD: Table<(), Head> = Table::new(0);
/// The recent commits. Those after [`Head::recorded`] are the outbox to the log.
pub(crate) const COMMITS: Table<CommitNo, Summary> = Table::new(1);
pub(crate) const POSITIONS: Table<CommitNo, Position> = Table::new(2);
pub(crate) const COMMITS_BY_POSITION: Table<(Position,), CommitNo> = Table::new(3);
/// The replies of the recent commits, by request id.
pub(crate) const REPLIES: Table<u128, Bytes> = Table::new(4);
pub(crate) const JOBS: Table<(String, CommitNo, u32), QueuedJob> = Table::new(5);
/// The pieces of large commits, which mean nothing until a commit adopts them.
pub(crate) const STAGED: Table<(u64, u32), Vec<Change>> = Table::new(6);

/// How many commits keep their body and their reply. It must outlast the log's tail, from which
/// workers learn what to fetch, and the time for which callers resend a request.
pub(crate) const COMMITS_KEPT: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub entry: u64,
    pub commit: CommitNo,
    /// Every commit up to here has its position in [`POSITIONS`].
    pub recorded: CommitNo,
}

/// What the log tells workers about a commit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub room: Option<Hint>,
    pub users: Vec<Hint>,
    pub outgoing: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    pub request: Option<u128>,
    pub recorded: CommitNo,
    pub notice: Notice,
    /// An encoded [`Commit`], without the events that history's tables hold.
    pub outline: Bytes,
}

impl Notice {
    pub fn record(
        self,
        partition: PartitionId,
        commit: CommitNo,
        recorded: CommitNo,
    ) -> CommitRecord {
        let Self { room, users, outgoing } = self;
        CommitRecord { partition, commit, recorded, room, users, outgoing }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueuedJob {
    pub name: String,
    pub job: Bytes,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// Random.
    pub id: u64,
    pub follows: u64,
    /// The positions of the commits that follow [`Head::recorded`].
    pub positions: Vec<Position>,
    /// Changes to [`STAGED`], which belong to no commit.
    pub staging: Vec<Change>,
    /// The commits that follow [`Head::commit`].
    pub commits: Vec<Sealed>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub request: Option<u128>,
    pub notice: Notice,
    pub outline: Bytes,
    pub changes: Vec<Change>,
    /// The staged pieces that hold the rest of its changes.
    pub adopts: Option<u64>,
}

pub(crate) fn outline(body: &Commit) -> Bytes {
    let Commit::Room(room) = body else { return encode(body) };
    encode(&Commit::Room(Arc::new(RoomCommit {
        room: room.room.clone(),
        timeline: Vec::new(),
        deltas: Vec::new(),
        redacted: room.redacted.clone(),
        receipts: room.receipts.clone(),
        key_changes: room.key_changes.clone(),
        read_marks: room.read_marks.clone(),
        forgotten_by: room.forgotten_by.clone(),
        ..**room
    })))
}

impl Head {
    /// Passes each row that `entry` changes to `write`, unless the entry is refused.
    pub fn apply(
        &mut self,
        entry: Entry,
        rows: &Rows,
        mut write: impl FnMut(Bytes, Option<Stamped>),
    ) -> bool {
        if entry.follows != self.entry {
            return false;
        }
        self.entry = entry.id;
        let mut write = |change: &Change, commit| {
            let (key, row) = change.numbered(commit);
            write(key, row);
        };
        for position in entry.positions {
            self.recorded = self.recorded.next();
            write(&POSITIONS.change(self.recorded, Some(&position)), self.commit);
            write(&COMMITS_BY_POSITION.change((position,), Some(&self.recorded)), self.commit);
        }
        entry.staging.iter().for_each(|change| write(change, self.commit));
        for Sealed { request, notice, outline, changes, adopts } in entry.commits {
            self.commit = self.commit.next();
            let mut write = |change: &Change| write(change, self.commit);
            for piece in adopts.into_iter().flat_map(|staged| STAGED.scan(rows, (staged,))) {
                piece.value.iter().for_each(&mut write);
                write(&STAGED.change(piece.key, None));
            }
            changes.iter().for_each(&mut write);
            let summary = Summary { request, recorded: self.recorded, notice, outline };
            write(&COMMITS.change(self.commit, Some(&summary)));
            self.expired(rows).for_each(|change| write(&change));
        }
        write(&HEAD.change((), Some(self)), self.commit);
        true
    }

    fn expired(&self, rows: &Rows) -> impl Iterator<Item = Change> {
        let commit = self.commit.0.checked_sub(COMMITS_KEPT).map(CommitNo);
        let request = commit.and_then(|commit| COMMITS.get(rows, commit)?.request);
        let summary = commit.map(|commit| COMMITS.change(commit, None));
        summary.into_iter().chain(request.map(|request| REPLIES.change(request, None)))
    }
}
