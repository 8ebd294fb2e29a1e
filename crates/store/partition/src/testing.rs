//! A partition in memory, with no Raft and no log, for testing commands and queries.
//!
//! It applies entries with the code that real replicas use. Commit `n` is at position `10 * n`,
//! so that code which confuses the two fails. A query as of an earlier position runs on the
//! newest rows, as it does on a replica that is ahead of its reader.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use bytes::Bytes;
use halyard_model::{
    Commit, CommitNo, CommitRecord, Format, Horizon, Ordered, PartitionId, Position, Result, Split,
};
use halyard_protocol::{Command, Query};

use crate::{
    Builder, Job, Rows, THIS_COMMIT, Txn, View,
    builder::{Answer, Decide},
    erasure,
    halves::{self, Halving},
    ledger::{COMMITS, Entry, Head, JOBS, Sealed, Summary, Target},
    memo::Memo,
    migration::{PARTITION_ITSELF, raise_format},
    rows::{Applied, Overlay, Scan, Stamped, Written, decode, encode, owner_of},
    staging,
    txn::{Draft, Pace, Verdict},
    view::Translations,
};

const POSITIONS_APART: u64 = 10;

pub struct MemoryPartition {
    builder: Builder,
    applied: Overlay,
    head: Head,
    memos: HashMap<String, Memo>,
    translations: Translations,
    /// The log orders no more commits. Only positions from before that can be read at.
    pub is_log_full: bool,
}

/// Of owners' rows and the commits' summaries, before any compression. Summaries are not kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    pub rows: usize,
    pub bytes_written: i64,
    pub bytes_kept: i64,
}

impl Target for Overlay {
    fn get(&self, key: &[u8]) -> Option<Stamped> {
        Applied::get(self, key)
    }

    fn set(&mut self, key: Bytes, row: Written) {
        self.insert(key, row);
    }
}

impl MemoryPartition {
    /// `MemoryPartition::new(|builder| halyard_history::register(builder, server_name))`
    pub fn new(register: impl FnOnce(&mut Builder)) -> Self {
        let mut builder = Builder::default();
        register(&mut builder);
        let (applied, head, memos, translations) = Default::default();
        Self { builder, applied, head, memos, translations, is_log_full: false }
    }

    /// Lets its commands write the newest format, by a commit of its own.
    pub fn finalize(&mut self) {
        let raise = |txn: &mut Txn| {
            raise_format(txn, Format::NEWEST);
            Ok(())
        };
        self.transact(PARTITION_ITSELF, raise).expect("it refuses nothing");
    }

    pub fn import<C: halyard_protocol::Import>(&mut self, command: C) -> Result<()> {
        let decide = self.builder.handler::<crate::builder::DecideImport<C>>(C::NAME);
        self.transact(command.owner(), |txn| decide(txn, command.clone()))
    }

    pub fn write<C: Command>(&mut self, command: C) -> Result<C::Reply> {
        let decide: Decide<C> = self.builder.handler(C::NAME);
        self.transact(command.owner(), |txn| decide(txn, decode(&encode(&command))))
    }

    /// As a request that saw the log at `position`.
    pub fn write_as_of<C: Command>(&mut self, position: u64, command: C) -> Result<C::Reply> {
        self.write_after_loss(Position(0), Position(position), command)
    }

    /// The same, where the log has recorded at `loss` that history may be lost.
    pub fn write_after_loss<C: Command>(
        &mut self,
        loss: Position,
        position: Position,
        command: C,
    ) -> Result<C::Reply> {
        let decide: Decide<C> = self.builder.handler(C::NAME);
        let mut log = halyard_model::Frontier::new(halyard_model::Epoch(1), Default::default());
        (log.position, log.whole_since) = (position, loss);
        let (stamp, log) = (halyard_protocol::Stamp::of_request(&log), Arc::new(log));
        let stamping = || Some(crate::Stamping::new(stamp, log.clone(), Arc::default()));
        self.transact(command.owner(), |txn| {
            txn.stamped(stamping(), |txn| decide(txn, command.clone()))
        })
    }

    /// Runs `decide` as if it were one of `owner`'s commands.
    pub fn transact<R>(
        &mut self,
        owner: &str,
        decide: impl Fn(&mut Txn) -> Result<R>,
    ) -> Result<R> {
        let mut pace = Pace::Quick;
        loop {
            let memo = self.memos.remove(owner).unwrap_or_default();
            let (verdict, memo) =
                Txn::run(self.rows(THIS_COMMIT), owner.into(), pace, memo, &decide);
            self.memos.insert(owner.to_owned(), memo);
            match verdict {
                Verdict::NeedsTime(_) => pace = Pace::Slow,
                Verdict::Reply(reply) => return reply,
                Verdict::Commit(draft, reply) => {
                    self.apply(draft);
                    return Ok(reply);
                }
            }
        }
    }

    fn apply(&mut self, mut draft: Draft) {
        let summary = Summary::new(&mut draft, None, self.head.commit);
        let (adopts, pieces) = staging::split(&mut draft.changes).unzip();
        for piece in pieces.into_iter().flatten() {
            self.head.apply(Entry { piece: Some(piece), ..Entry::default() }, &mut self.applied);
        }
        let positions =
            (self.head.commit > self.head.recorded && !self.is_log_full).then(|| self.position());
        let commits = vec![Sealed::new(self.head.commit.next(), &summary, draft.changes, adopts)];
        let entry =
            Entry { positions: positions.into_iter().collect(), commits, ..Entry::default() };
        self.head.apply(entry, &mut self.applied);
        debug_assert_eq!(
            self.builder.body(&self.rows(THIS_COMMIT), self.head.commit, &summary),
            draft.body,
            "a follower would give another body than the leader"
        );
    }

    fn rows(&self, upto: CommitNo) -> Rows {
        Rows::new(Arc::new(self.applied.clone()), Overlay::new(), upto)
    }

    /// The position of the newest commit.
    pub fn position(&self) -> Position {
        Position(self.head.commit.0 * POSITIONS_APART)
    }

    pub fn read<Q: Query>(&self, query: Q) -> Result<Q::Reply> {
        self.read_at(self.position(), query)
    }

    pub fn read_at<Q: Query>(&self, position: Position, query: Q) -> Result<Q::Reply> {
        let answer: Answer<Q> = self.builder.handler(Q::NAME);
        // First with no time at all, as the worst that can befall a quick query.
        let hurried =
            self.view_at(position).read_until(Instant::now(), |view| answer(view, query.clone()));
        let reply = hurried.unwrap_or_else(|| answer(&self.view_at(position), query));
        reply.map(|reply| decode(&encode(&reply)))
    }

    /// The bytes of the values that answering `query` reads.
    pub fn bytes_read<Q: Query>(&self, query: Q) -> usize {
        let (answer, view) =
            (self.builder.handler::<Answer<Q>>(Q::NAME), self.view_at(self.position()));
        answer(&view, query).expect("the query is answered");
        view.bytes_read.get()
    }

    /// How many stored rows the scans of `query` come across.
    pub fn rows_read<Q: Query>(&self, query: Q) -> usize {
        struct Counting(Overlay, AtomicUsize);
        impl Applied for Counting {
            fn get(&self, key: &[u8]) -> Option<Stamped> {
                Applied::get(&self.0, key)
            }

            fn range(&self, start: &[u8], end: &[u8]) -> Scan<'_, Stamped> {
                let count = |_: &_| _ = self.1.fetch_add(1, Relaxed);
                Box::new(Applied::range(&self.0, start, end).inspect(count))
            }
        }
        let counting = Arc::new(Counting(self.applied.clone(), AtomicUsize::new(0)));
        let rows = Rows::new(counting.clone(), Overlay::new(), self.head.commit);
        let view = View { rows, ..self.view_at(self.position()) };
        self.builder.handler::<Answer<Q>>(Q::NAME)(&view, query).expect("the query is answered");
        counting.1.load(Relaxed)
    }

    pub fn view_at(&self, position: Position) -> View {
        let commit = CommitNo(position.0 / POSITIONS_APART).min(self.head.commit);
        let unrecorded = vec![(commit, Position(commit.0 * POSITIONS_APART))];
        let ordered = Arc::new(Ordered { commit, unrecorded, ..Ordered::default() });
        View {
            rows: self.rows(commit).guarded(),
            horizon: Horizon { era: Default::default(), position, ordered, may_be_short: false },
            translations: self.translations.clone(),
        }
    }

    /// Each commit after `after`, as a worker would learn of it now.
    pub fn commits(&self, after: Position) -> Vec<(Position, CommitRecord, Commit)> {
        let rows = self.rows(THIS_COMMIT);
        let commit = |commit: CommitNo| {
            let summary = COMMITS.get(&rows, commit)?;
            let record = summary.record(PartitionId(0), commit);
            Some((
                Position(commit.0 * POSITIONS_APART),
                record,
                self.builder.body(&rows, commit, &summary),
            ))
        };
        (after.0 / POSITIONS_APART + 1..=self.head.commit.0)
            .map(CommitNo)
            .filter_map(commit)
            .collect()
    }

    /// Every job of this kind that was ever enqueued, oldest first.
    pub fn jobs<J: Job>(&self) -> Vec<J> {
        let rows = self.rows(THIS_COMMIT);
        let mut jobs: Vec<_> =
            JOBS.scan(&rows, ()).filter(|row| row.value.name == J::NAME).collect();
        jobs.sort_by_key(|row| row.commit);
        jobs.iter().map(|row| decode(&row.value.job)).collect()
    }

    /// Runs a migration whole, as if an earlier release had written all the rows so far.
    pub fn migrate(&mut self, name: &str) -> Result<()> {
        let migration = self.builder.migrations.0.iter().find(|it| it.name == name).cloned();
        let migration = migration.unwrap_or_else(|| panic!("{name} is not registered"));
        let mut page = self.transact(PARTITION_ITSELF, |txn| {
            migration.forget(txn);
            migration.turn_page(txn, None)
        })?;
        while !page.owners.is_empty() {
            for owner in &page.owners {
                while self.transact(owner, |txn| migration.step(txn))? {}
            }
            page = self.transact(PARTITION_ITSELF, |txn| migration.turn_page(txn, Some(&page)))?;
        }
        self.drop_memos();
        Ok(())
    }

    /// As a backup or a snapshot of its disk would have it.
    pub fn copy(&self, register: impl FnOnce(&mut Builder)) -> Self {
        Self { applied: self.applied.clone(), head: self.head, ..Self::new(register) }
    }

    /// Splits the only root, or one of its halves, and returns the child.
    pub fn split(&mut self, register: impl FnOnce(&mut Builder)) -> Self {
        self.apply(Draft::silent(Vec::new()));
        let mut child = self.copy(register);
        let split = Split { parent: PartitionId(0), child: PartitionId(1) };
        let halving = Halving { roots: 1, split, known_side: None };
        halving.apply(false, self.head.commit, &mut self.applied);
        halving.apply(true, child.head.commit, &mut child.applied);
        child
    }

    /// Sheds the other halves, and drops their rows as a rewrite would.
    pub fn shed(&mut self) {
        let newest = self.rows(THIS_COMMIT).halves().unshed().unwrap_or_default();
        let shed = |txn: &mut Txn| {
            halves::shed(txn, newest);
            Ok(())
        };
        self.transact(PARTITION_ITSELF, shed).expect("it cannot fail");
        self.applied = erasure::rewritten(&self.builder, &self.applied);
    }

    /// What `work` writes, and what it adds to the stored keys and values for good.
    pub fn cost_of(&mut self, work: impl FnOnce(&mut Self)) -> Cost {
        let (before, first) = (self.applied.clone(), self.head.commit);
        work(self);
        let mut cost = Cost::default();
        let bytes = |key: &Bytes, row: Option<&Written>| {
            row.and_then(Option::as_ref).map_or(0, |row| (key.len() + row.len()) as i64)
        };
        let summaries = COMMITS.keys(first..THIS_COMMIT);
        for (key, row) in self.applied.iter().filter(|(key, row)| before.get(*key) != Some(row)) {
            let is_summary = summaries.contains(&key.to_vec());
            if is_summary || owner_of(key).is_some() {
                cost.rows += 1;
                cost.bytes_written += bytes(key, Some(row)).max(key.len() as i64);
            }
            if owner_of(key).is_some() {
                cost.bytes_kept += bytes(key, Some(row)) - bytes(key, before.get(key));
            }
        }
        cost
    }

    /// Whether any row holds these bytes.
    pub fn contains(&self, text: &str) -> bool {
        let mut rows = self.applied.values().flatten();
        rows.any(|row| row.windows(text.len()).any(|it| it == text.as_bytes()))
    }

    pub fn newest_rows(&self) -> Rows {
        self.rows(THIS_COMMIT)
    }

    /// With the rows of a [finished](crate::amending::Restoring::finish) restore.
    pub fn amend(&mut self, rows: Vec<(Bytes, Option<Bytes>)>) {
        self.applied.extend(rows);
    }

    /// Leaves the table empty, as a release did that lacked it.
    pub fn forget(&mut self, table: crate::TableNo) {
        for key in Vec::from_iter(self.newest_rows().keys_in(&[table.name(0)])) {
            self.applied.remove(&key);
        }
    }

    /// What a change of leader does.
    pub fn drop_memos(&mut self) {
        self.memos.clear();
    }
}
