//! Commits between their decision and their application. No IO happens here.
//!
//! A sealed commit's rows are readable at once, so its owner's next command can build on them
//! without waiting for replication. Commits gather into one Raft entry until it is taken. A large
//! commit is sent ahead one piece to an entry, between other owners' commits, and gets its number
//! only after its last piece.
//!
//! A commit costs every copy a summary, and the log and every worker a record. So commands that tell
//! nobody anything, such as acknowledgements, *share* one if they are decided in a row.

use std::{collections::VecDeque, mem::take, ops::Range, sync::Arc};

use halyard_model::{
    Added, Commit, CommitHash, CommitNo, CommitRecord, Format, PartitionId, Position, Result,
};

use super::{bodies::Body, callers::Caller, unapplied::Unapplied};
use crate::{
    hashes,
    ledger::{Entry, Head, Notice, Reply, Sealed, Summary},
    rows::{Change, Overlay, Packed},
    staging::{self, PIECE_BYTES, Piece, Staged},
    txn::Draft,
};

/// Each command's turn looks through the sharers.
const SHARERS_MAX: usize = 64;

/// What is owed once a commit, and so every earlier one, has a position.
pub struct Owed {
    pub owner: Arc<str>,
    /// The queues that have new jobs.
    pub queues: Vec<Arc<str>>,
    pub reply: Option<(Caller, Result<Reply>)>,
}

/// What follows from one entry being applied.
#[derive(Default)]
pub struct Consequences {
    pub commits: Vec<(CommitRecord, Body)>,
    pub owed: Vec<(CommitNo, Owed)>,
    /// Owners of large commits, which are not in the overlay and so keep their turn until now.
    pub turns_ended: Vec<Arc<str>>,
    rows: usize,
}

/// A commit that has no number yet, ready to be sealed at small cost.
pub struct Prepared {
    summary: Summary,
    digest: u64,
    body: Body,
    changes: Vec<Change>,
    /// How many it writes or deletes, in pieces too.
    rows: usize,
    unsent: VecDeque<Piece>,
    adopts: Option<Staged>,
    pub keeps_undo: bool,
}

impl Prepared {
    pub fn whole(mut draft: Draft, request: Option<u128>) -> Self {
        let summary = Summary::new(&mut draft, request, CommitNo(0));
        let outgoing = draft.outgoing_row();
        let body = Body { commit: draft.body, bytes: summary.body_bytes, outgoing };
        let Draft { changes, keeps_undo, .. } = draft;
        let rows = changes.len();
        let digest = hashes::digest(&changes, &summary.outline);
        Self {
            summary,
            digest,
            body,
            changes,
            rows,
            unsent: VecDeque::new(),
            adopts: None,
            keeps_undo,
        }
    }

    pub fn carry(&mut self, changes: Vec<Change>) {
        self.rows += changes.len();
        self.changes.extend(changes);
    }

    pub fn name_child(&mut self, child: PartitionId) {
        self.summary.child = Added::new(child);
    }

    pub fn cut_if_large(mut self) -> Self {
        if let Some((staged, pieces)) = staging::split(&mut self.changes) {
            (self.adopts, self.unsent) = (Some(staged), pieces.into());
        }
        self
    }

    pub fn is_large(&self) -> bool {
        self.adopts.is_some()
    }

    /// Nothing of it is in the log, and no key or kept reply needs a number of its own.
    fn may_share(&self) -> bool {
        let Notice { room, users, outgoing } = &self.summary.notice;
        matches!(self.body.commit, Commit::Silent)
            && (room.is_none() && users.is_empty() && !outgoing)
            && self.summary.request.is_none()
            && self.changes.iter().all(|change| change.blank.is_none())
    }
}

/// The next commit, while further commands may join it.
struct Shared {
    prepared: Prepared,
    /// Of different owners, each with its place among the changes.
    sharers: Vec<(Owed, Range<usize>)>,
    bytes: usize,
}

pub struct Pipeline {
    partition: PartitionId,
    /// As it will be once everything here is applied.
    head: Head,
    hash: CommitHash,
    unapplied: Unapplied,
    entry: Entry,
    entry_bytes: usize,
    consequences: Consequences,
    staging: VecDeque<(Prepared, Owed)>,
    shared: Option<Shared>,
    /// For the partition's first commit to carry.
    pub founding_rows: Vec<Change>,
    /// The partition's as this leadership began, or the cluster's if it had no commit.
    pub format: Format,
}

impl Pipeline {
    pub fn new(
        partition: PartitionId,
        head: Head,
        hash: CommitHash,
        abandoned: Vec<(u64, u32)>,
    ) -> Self {
        Self {
            partition,
            head,
            hash,
            unapplied: Unapplied::default(),
            entry: Entry { abandoned, ..Entry::default() },
            entry_bytes: 0,
            consequences: Consequences::default(),
            staging: VecDeque::new(),
            shared: None,
            founding_rows: Vec::new(),
            format: Format::OLDEST_WRITTEN,
        }
    }

    /// The rows that `owner` has written and the replica may not have applied.
    pub fn overlay(&mut self, owner: &str) -> Overlay {
        if self.shared.iter().flat_map(|it| &it.sharers).any(|(owed, _)| *owed.owner == *owner) {
            self.seal_shared();
        }
        self.unapplied.overlay(owner)
    }

    pub fn is_empty(&self) -> bool {
        self.consequences.owed.is_empty() && self.staging.is_empty() && self.shared.is_none()
    }

    pub fn is_full(&self) -> bool {
        self.entry_bytes + self.shared.as_ref().map_or(0, |shared| shared.bytes) >= PIECE_BYTES
    }

    /// Whether waiting could not make the next entry any cheaper.
    pub fn is_bulky(&self) -> bool {
        self.is_full() || !self.staging.is_empty()
    }

    /// Has the next entry record these positions, as far as they carry on from those recorded.
    pub fn record(&mut self, positions: &[(CommitNo, Position)]) {
        for (commit, position) in positions {
            if *commit == self.head.recorded.next() && *commit <= self.head.commit {
                self.entry.positions.push(*position);
                self.head.recorded = *commit;
            }
        }
    }

    /// Makes `owed` wait for the next entry, and for every commit sealed so far.
    pub fn owe(&mut self, owed: Owed) {
        self.seal_shared();
        self.consequences.owed.push((self.head.commit, owed));
    }

    pub fn commit(&mut self, prepared: Prepared, owed: Owed) {
        if prepared.is_large() {
            self.staging.push_back((prepared, owed));
        } else if prepared.may_share() {
            self.share(prepared, owed);
        } else {
            self.seal(prepared, owed);
        }
    }

    fn share(&mut self, mut prepared: Prepared, owed: Owed) {
        let (changes, digest) = (take(&mut prepared.changes), take(&mut prepared.digest));
        prepared.rows = 0;
        let shared = self.shared.get_or_insert(Shared { prepared, sharers: Vec::new(), bytes: 0 });
        let first = shared.prepared.changes.len();
        shared.sharers.push((owed, first..first + changes.len()));
        shared.bytes += changes.iter().map(Change::size).sum::<usize>();
        shared.prepared.digest = hashes::both(shared.prepared.digest, digest);
        shared.prepared.carry(changes);
        if shared.sharers.len() == SHARERS_MAX {
            self.seal_shared();
        }
    }

    /// Whatever follows calls this first, so commits stay in the order of their decisions.
    fn seal_shared(&mut self) {
        let Some(Shared { prepared, sharers, .. }) = self.shared.take() else { return };
        let commit = self.head.commit.next();
        for (owed, own) in sharers {
            self.unapplied.push(&owed.owner, commit, Packed::new(&prepared.changes[own], commit));
            self.consequences.owed.push((commit, owed));
        }
        self.add_to_entry(prepared);
    }

    pub fn seal(&mut self, prepared: Prepared, owed: Owed) {
        self.seal_shared();
        let rows = self.add_to_entry(prepared);
        self.unapplied.push(&owed.owner, self.head.commit, rows);
        self.owe(owed);
    }

    /// Gives it the next number, and returns its rows.
    fn add_to_entry(
        &mut self,
        Prepared { mut summary, digest, body, mut changes, rows, adopts, .. }: Prepared,
    ) -> Packed {
        let commit = self.head.commit.next();
        self.head.commit = commit;
        if commit == CommitNo(1) {
            changes.append(&mut self.founding_rows);
        }
        summary.recorded = self.head.recorded;
        // The random id of the last entry tells apart the histories from before there were hashes.
        self.hash = self.hash.then(digest ^ self.head.entry);
        summary.hash = Added::new(self.hash);
        let sealed = Sealed::new(commit, &summary, changes, adopts);
        self.entry_bytes += sealed.rows.size();
        let packed = sealed.rows.clone();
        self.entry.commits.push(sealed);
        self.consequences.rows += rows;
        self.consequences.commits.push((summary.record(self.partition, commit), body));
        packed
    }

    pub fn take_entry(&mut self) -> (Entry, Consequences) {
        self.seal_shared();
        if let Some((mut prepared, owed)) = self.staging.pop_front() {
            self.entry.piece = prepared.unsent.pop_front();
            if let Some((piece, staged)) = self.entry.piece.as_ref().zip(prepared.adopts) {
                if piece.number == staged.pieces / 2 {
                    fail::fail_point!("partition.midway_through_staging");
                }
                self.staging.push_back((prepared, owed));
            } else {
                self.consequences.turns_ended.push(owed.owner.clone());
                self.seal(prepared, owed);
            }
        }
        let id = rand::random();
        let follows = std::mem::replace(&mut self.head.entry, id);
        self.entry_bytes = 0;
        (Entry { id, follows, ..take(&mut self.entry) }, take(&mut self.consequences))
    }

    pub fn applied(&mut self, consequences: &Consequences) {
        metrics::counter!("halyard_partition_rows_total").increment(consequences.rows as u64);
        if let Some((newest, _)) = consequences.commits.last() {
            self.unapplied.forget_upto(newest.commit);
        }
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::{Commit, Hint, RoomCommit};

    use super::*;
    use crate::{Rows, THIS_COMMIT, Table, TableNo, ledger::COMMITS, rows::encode};

    const ROW: Table<u8, u8> = Table::new(TableNo::Test4);

    fn nothing_owed() -> Owed {
        Owed { owner: "owner".into(), queues: Vec::new(), reply: None }
    }

    fn decide(pipeline: &mut Pipeline, value: u8) -> (Entry, Consequences) {
        let draft = Draft::silent(vec![ROW.change(0_u8, Some(&value))]);
        pipeline.seal(Prepared::whole(draft, None), nothing_owed());
        pipeline.take_entry()
    }

    fn read(applied: &Overlay, pending: &Overlay) -> Option<u8> {
        ROW.get(&Rows::new(Arc::new(applied.clone()), pending.clone(), THIS_COMMIT), 0_u8)
    }

    #[test]
    fn silent_commands_in_a_row_share_a_commit_and_each_owner_reads_only_its_own_rows() {
        const NUMBERED: Table<(CommitNo,), u8> = Table::new(TableNo::Test5);
        let mut pipeline = Pipeline::new(PartitionId(0), Head::default(), CommitHash::NONE, vec![]);
        let plain = |key: u8| (ROW.change(key, Some(&key)), None);
        let numbered = (NUMBERED.change((THIS_COMMIT,), Some(&0)), None);
        let with_reply = (plain(6).0, Some(7));
        let commands = [plain(0), plain(1), plain(2), plain(3), numbered, plain(5), with_reply];
        for (owner, (change, request)) in "abacdef".split_inclusive(|_| true).zip(commands) {
            // As the leader does before it decides.
            let own = Rows::new(Arc::new(Overlay::new()), pipeline.overlay(owner), THIS_COMMIT);
            let has_written = change.key == plain(2).0.key;
            assert_eq!([0_u8, 1].map(|key| ROW.contains(&own, key)), [has_written, false]);
            let prepared = Prepared::whole(Draft::silent(vec![change]), request);
            pipeline.commit(prepared, Owed { owner: owner.into(), ..nothing_owed() });
        }
        let (entry, consequences) = pipeline.take_entry();
        let awaited = consequences.owed.iter().map(|(commit, _)| commit.0);
        assert_eq!(Vec::from_iter(awaited), [1, 1, 2, 2, 3, 4, 5]);
        let mut applied = Overlay::new();
        assert!(Head::default().apply(entry, &mut applied));
        let rows = Rows::new(Arc::new(applied), Overlay::new(), THIS_COMMIT);
        assert_eq!(Vec::from_iter(ROW.scan(&rows, ()).map(|row| row.commit.0)), [1, 1, 2, 2, 4, 5]);
        pipeline.applied(&consequences);
        assert!(pipeline.overlay("a").is_empty() && pipeline.is_empty());
    }

    #[test]
    fn a_stale_leaders_entries_are_refused_even_where_their_numbers_fit() {
        let (mut head, mut applied) = (Head::default(), Overlay::new());
        let [mut stale, mut current] =
            [(); 2].map(|()| Pipeline::new(PartitionId(0), head, CommitHash::NONE, vec![]));
        assert!(head.apply(decide(&mut current, 1).0, &mut applied));
        assert!(!head.apply(decide(&mut stale, 2).0, &mut applied));
        assert!(!head.apply(decide(&mut stale, 3).0, &mut applied));
        assert_eq!((head.commit, read(&applied, &Overlay::new())), (CommitNo(1), Some(1)));
    }

    #[test]
    fn a_commits_hash_is_that_of_its_record_before_and_after_it_is_applied() {
        let (mut head, mut applied) = (Head::default(), Overlay::new());
        let mut pipeline = Pipeline::new(PartitionId(0), head, CommitHash::NONE, vec![]);
        let (entries, made): (Vec<_>, Vec<_>) = (0..3).map(|_| decide(&mut pipeline, 1)).unzip();
        let records = Vec::from_iter(made.iter().map(|it| &it.commits[0].0));
        assert!(records.is_sorted_by(|earlier, later| later.hash.follows(earlier.hash)));
        for (done, entry) in entries.iter().enumerate() {
            let rows = Rows::new(Arc::new(applied.clone()), Overlay::new(), THIS_COMMIT);
            let find = |wanted| hashes::after(&rows, &entries[done..], wanted);
            assert!(records.iter().all(|it| find(Some(it.commit)) == Some((it.commit, it.hash))));
            assert_eq!((find(None), find(Some(CommitNo(4)))), (find(Some(CommitNo(3))), None));
            head.apply(entry.clone(), &mut applied);
        }
    }

    #[test]
    fn a_staged_row_reads_as_before_until_its_commit_even_after_an_abandoned_attempt() {
        const FILLER: Table<u8, Vec<u8>> = Table::new(TableNo::Test5);
        let (mut head, mut applied) = (Head::default(), Overlay::new());
        let mut pipeline = Pipeline::new(PartitionId(0), head, CommitHash::NONE, vec![]);
        head.apply(decide(&mut pipeline, 1).0, &mut applied);
        for (value, entries) in [(2, 2), (3, 3)] {
            pipeline = Pipeline::new(PartitionId(0), head, CommitHash::NONE, vec![]);
            let filler = FILLER.change(0_u8, Some(&vec![0; PIECE_BYTES]));
            let draft = Draft::silent(vec![ROW.change(0_u8, Some(&value)), filler]);
            pipeline.commit(Prepared::whole(draft, None).cut_if_large(), nothing_owed());
            for _ in 0..entries {
                assert_eq!(read(&applied, &Overlay::new()), Some(1));
                assert!(head.apply(pipeline.take_entry().0, &mut applied));
            }
        }
        assert_eq!((head.commit, read(&applied, &Overlay::new())), (CommitNo(2), Some(3)));
    }

    /// As of a redaction of a state event that very many replaced.
    #[test]
    fn no_entry_is_large_however_much_a_commits_body_holds_besides_its_events() {
        let room = ruma::owned_room_id!("!room:test");
        let user = ruma::UserId::parse(format!("@{}:test", "a".repeat(200))).unwrap();
        let body = RoomCommit {
            room,
            timeline: Vec::new(),
            gap: false,
            deltas: Vec::new(),
            sender: None,
            redacted: Vec::new(),
            receipts: Vec::new(),
            key_changes: vec![user; 20_000],
            read_marks: Vec::new(),
            unread: Default::default(),
            forgotten_by: None,
            totals: Default::default(),
        };
        let mut draft = Draft { body: Commit::Room(body.into()), ..Draft::silent(Vec::new()) };
        draft.notice.room = Some(Hint::of("!room:test"));
        let (body, mut head, mut applied) = (draft.body.clone(), Head::default(), Overlay::new());
        let mut pipeline = Pipeline::new(PartitionId(0), head, CommitHash::NONE, vec![]);
        pipeline.commit(Prepared::whole(draft, None).cut_if_large(), nothing_owed());
        while head.commit == CommitNo(0) {
            let entry = pipeline.take_entry().0;
            assert!(encode(&entry).len() < 3 * PIECE_BYTES);
            head.apply(entry, &mut applied);
        }
        let rows = Rows::new(Arc::new(applied), Overlay::new(), THIS_COMMIT);
        assert!(COMMITS.get(&rows, head.commit).unwrap().outline(&rows, head.commit) == body);
    }

    #[test]
    fn a_flag_shows_while_another_large_commit_that_puts_it_is_unfinished() {
        const FLAG: Table<u8, ()> = Table::new(TableNo::Test5);
        const FILLER: Table<u8, Vec<u8>> = Table::new(TableNo::Test6);
        let (mut head, mut applied) = (Head::default(), Overlay::new());
        let mut pipeline = Pipeline::new(PartitionId(0), head, CommitHash::NONE, vec![]);
        for _ in 0..2 {
            let flag = Change { is_flag: true, ..FLAG.change(0_u8, Some(&())) };
            let draft = Draft::silent(vec![flag, FILLER.change(0_u8, Some(&vec![0; PIECE_BYTES]))]);
            pipeline.commit(Prepared::whole(draft, None).cut_if_large(), nothing_owed());
        }
        while head.commit == CommitNo(0) {
            head.apply(pipeline.take_entry().0, &mut applied);
        }
        assert!(FLAG.contains(&Rows::new(Arc::new(applied), Overlay::new(), THIS_COMMIT), 0_u8));
    }

    #[test]
    fn an_owner_reads_its_newest_write_however_far_applying_lags() {
        for lag in [0, 1, 5] {
            let (mut head, mut applied) = (Head::default(), Overlay::new());
            let mut pipeline = Pipeline::new(PartitionId(0), head, CommitHash::NONE, vec![]);
            let mut in_flight = VecDeque::new();
            for value in 0..30 + lag {
                if value < 30 {
                    in_flight.push_back(decide(&mut pipeline, value));
                }
                if value >= lag {
                    let (entry, consequences) = in_flight.pop_front().unwrap();
                    head.apply(entry, &mut applied);
                    pipeline.applied(&consequences);
                }
                let overlay = pipeline.overlay("owner");
                assert_eq!(read(&applied, &overlay), Some(value.min(29)));
            }
            assert!(pipeline.overlay("owner").is_empty());
        }
    }
}
