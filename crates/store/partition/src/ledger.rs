//! What a partition replicates, and how a replica turns it into rows.
//!
//! Applying decides nothing. Each entry names the one that its leader sent before it, and is
//! refused unless that is the last one applied. So a deposed leader's decisions, and any that
//! were built on them, have no effect.

use std::sync::Arc;

use bytes::Bytes;
use halyard_model::{
    AccountChange, AccountCommit, Added, Commit, CommitHash, CommitNo, CommitRecord, Hint, Json,
    PartitionId, Position, Result, RoomCommit,
};
use serde::{Deserialize, Serialize};

use crate::{
    Rows, THIS_COMMIT, Table, TableNo,
    halves::Halving,
    positions,
    rows::{Change, Packed, Stamped, Written, decode, encode, unstamp},
    staging::{DEFERRED, PIECE_BYTES, Piece, Staged},
    txn::Draft,
};

pub(crate) const HEAD: Table<(), Head> = Table::new(TableNo::LedgerHead);
/// The recent commits. Those after [`Head::recorded`] are the outbox to the log.
pub(crate) const COMMITS: Table<CommitNo, Summary> = Table::new(TableNo::Commits);
/// In pieces, each [`Summary::outline`] that is too large for one row.
pub(crate) const OUTLINES: Table<(CommitNo, u32), Bytes> = Table::new(TableNo::CommitOutlines);
/// The replies of the recent commits, by request id.
pub(crate) const REPLIES: Table<u128, Result<Reply>> = Table::new(TableNo::CommandReplies);
pub(crate) const JOBS: Table<(String, CommitNo, u32), QueuedJob> = Table::new(TableNo::Jobs);

impl Rows {
    /// Whether `owner` has a job of this kind that has yet to succeed.
    pub fn has_jobs<J: crate::Job>(&self, owner: &str) -> bool {
        const { assert!(J::RUNS_APART) };
        JOBS.scan(self, (crate::rows::queue_apart(J::NAME, owner),)).next().is_some()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub entry: u64,
    pub commit: CommitNo,
    /// Every commit up to here has its position in [`positions`].
    pub recorded: CommitNo,
}

/// What the log tells workers about a commit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub room: Option<Hint>,
    pub users: Vec<Hint>,
    pub outgoing: bool,
}

/// What is kept of a commit besides its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub request: Option<u128>,
    /// [`Head::recorded`] once this commit is applied.
    pub recorded: CommitNo,
    pub notice: Notice,
    /// An encoded [`Commit`], without the events that history and inboxes hold. Empty if it is in
    /// [`OUTLINES`].
    pub outline: Bytes,
    /// About how large the whole body is.
    pub body_bytes: usize,
    pub hash: Added<CommitHash, 5>,
    /// See [`CommitRecord::child`].
    pub child: Added<PartitionId, 5>,
}

impl Summary {
    /// A summary travels in one Raft entry, so a room's large outline goes among the draft's rows.
    pub fn new(draft: &mut Draft, request: Option<u128>, recorded: CommitNo) -> Self {
        let mut outline = outline(&draft.body);
        let body_bytes = outline.len() + event_bytes(&draft.body);
        if outline.len() > PIECE_BYTES && draft.notice.room.is_some() {
            let whole = std::mem::take(&mut outline);
            draft.changes.extend((0_u32..).zip(whole.chunks(PIECE_BYTES)).map(
                |(number, piece)| {
                    OUTLINES.change((THIS_COMMIT, number), Some(&whole.slice_ref(piece)))
                },
            ));
        }
        Self {
            request,
            recorded,
            notice: draft.notice.clone(),
            outline,
            body_bytes,
            hash: Added::default(),
            child: Added::default(),
        }
    }

    pub fn hash(&self) -> CommitHash {
        self.hash.into_inner().unwrap_or(CommitHash::NONE)
    }

    pub fn outline(&self, rows: &Rows, commit: CommitNo) -> Commit {
        if !self.outline.is_empty() {
            return decode(&self.outline);
        }
        decode(&Vec::from_iter(OUTLINES.scan(rows, (commit,)).map(|row| row.value)).concat())
    }

    pub fn record(&self, partition: PartitionId, commit: CommitNo) -> CommitRecord {
        let Notice { room, users, outgoing } = self.notice.clone();
        let changes_sessions = room.is_none()
            && matches!(decode(&self.outline), Commit::Account(body) if body.changes_sessions());
        CommitRecord {
            partition,
            commit,
            hash: self.hash(),
            generation: 0,
            recorded: self.recorded,
            room,
            users,
            changes_sessions,
            child: self.child.into_inner(),
            outgoing,
            parcel: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    pub encoded: Bytes,
    pub awaits: Awaited,
}

/// The queue of jobs for which a reply waits. Up to format 4 this was a `bool`, which is encoded as the first two are.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Awaited {
    Nothing,
    OwnQueue,
    Queue(Arc<str>),
}

impl Awaited {
    pub fn queue(&self, owner: &Arc<str>) -> Option<Arc<str>> {
        match self {
            Self::Nothing => None,
            Self::OwnQueue => Some(owner.clone()),
            Self::Queue(queue) => Some(queue.clone()),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueuedJob {
    pub name: String,
    pub job: Bytes,
    /// That of the command which left it.
    pub payer: Added<Option<halyard_protocol::Payer>, 6>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// Random.
    pub id: u64,
    pub follows: u64,
    /// The positions of the commits that follow [`Head::recorded`].
    pub positions: Vec<Position>,
    /// The commits that follow [`Head::commit`].
    pub commits: Vec<Sealed>,
    /// Applied after the commits, which may be earlier ones of the same owner.
    pub piece: Option<Piece>,
    /// Keys of [`DEFERRED`] whose commit an earlier leader never sealed.
    pub abandoned: Vec<(u64, u32)>,
    pub halving: Added<Halving, 5>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub rows: Packed,
    pub adopts: Option<Staged>,
}

impl Sealed {
    pub fn new(
        commit: CommitNo,
        summary: &Summary,
        mut changes: Vec<Change>,
        adopts: Option<Staged>,
    ) -> Self {
        changes.push(COMMITS.change(commit, Some(summary)));
        Self { rows: Packed::new(&changes, commit), adopts }
    }

    pub fn summary(&self) -> Summary {
        let row = self.rows.rows().last().and_then(|(_, row)| row);
        decode(&unstamp(row.expect("a commit's last row is its summary")).1)
    }
}

fn event_bytes(body: &Commit) -> usize {
    const ENVELOPE_BYTES: usize = 300;
    let room = match body {
        Commit::Room(room) => room,
        Commit::Account(account) => {
            let bytes = account.changes.iter().map(|change| match change {
                AccountChange::ToDevice(_, message) => message.event.as_str().len(),
                _ => 0,
            });
            return bytes.sum();
        }
        _ => return 0,
    };
    let timeline = room.timeline.iter().map(|shown| Some(&shown.event));
    let events = timeline.chain(room.deltas.iter().map(|delta| delta.new.as_ref()));
    events.map(|event| ENVELOPE_BYTES + event.map_or(0, |event| event.content.as_str().len())).sum()
}

fn outline(body: &Commit) -> Bytes {
    let room = match body {
        Commit::Room(room) => room,
        Commit::Account(account) => {
            let mut account = AccountCommit::clone(account);
            for change in &mut account.changes {
                if let AccountChange::ToDevice(_, message) = change {
                    message.event = Json::empty_object();
                }
            }
            return encode(&Commit::Account(Arc::new(account)));
        }
        _ => return encode(body),
    };
    encode(&Commit::Room(Arc::new(RoomCommit {
        room: room.room.clone(),
        timeline: Vec::new(),
        deltas: Vec::new(),
        sender: None,
        redacted: room.redacted.clone(),
        receipts: room.receipts.clone(),
        key_changes: room.key_changes.clone(),
        read_marks: room.read_marks.clone(),
        unread: room.unread.clone(),
        forgotten_by: room.forgotten_by.clone(),
        ..**room
    })))
}

/// Where an entry is applied. It reads its own writes.
pub(crate) trait Target {
    fn get(&self, key: &[u8]) -> Option<Stamped>;
    fn set(&mut self, key: Bytes, row: Written);

    fn write(&mut self, change: Change, commit: CommitNo) {
        self.unpack(&Packed::new(&[change], commit));
    }

    fn unpack(&mut self, packed: &Packed) {
        packed.rows().for_each(|(key, row)| self.set(key, row));
    }
}

impl Head {
    /// The commits that applying `entries` would add.
    pub fn commits_in(mut self, entries: &[Entry]) -> Vec<&Sealed> {
        let mut commits = Vec::new();
        for entry in entries {
            if entry.follows == self.entry {
                self.entry = entry.id;
                commits.extend(&entry.commits);
            }
        }
        commits
    }

    /// Returns false, having changed nothing, if the entry is refused.
    pub fn apply(&mut self, entry: Entry, target: &mut impl Target) -> bool {
        if entry.follows != self.entry {
            return false;
        }
        self.entry = entry.id;
        positions::record(target, &mut self.recorded, &entry.positions);
        for Sealed { rows, adopts } in entry.commits {
            let commit = self.commit.next();
            if let Some(staged) = adopts {
                staged.adopt(commit, target);
            }
            target.unpack(&rows);
            self.commit = commit;
        }
        if let Some(piece) = entry.piece {
            piece.apply(target);
        }
        for piece in entry.abandoned {
            target.write(DEFERRED.change(piece, None), self.commit);
        }
        target.write(HEAD.change((), Some(self)), self.commit);
        true
    }
}
