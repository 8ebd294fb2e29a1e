//! Lets a query take back the commits after its horizon, in [tables that ask for it](Table::undoable).
//!
//! A write to such a table also stores the row as it was, under the commit's number. A replica is
//! seldom far ahead of a reader, so these copies are few, and later commits sweep them away.
//!
//! A copy may hold redacted text, and on a quiet partition no later commit comes. So once a day the
//! leader also sweeps all that were ordered some seconds before. A reader behind those must ask again.

use std::{collections::BTreeMap, ops::Bound};

use bytes::Bytes;
use halyard_model::CommitNo;
use halyard_replica::{DAY, LATE_AFTER, WallTime};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Rows, THIS_COMMIT, Table, TableNo, Txn,
    erasure::LATE_SWEEP,
    ledger::HEAD,
    rows::{AsKey, Change, Key, Row, Stamped, bounds},
};

/// What each row was before the commit, with `None` for one that did not exist.
const UNDO: Table<(CommitNo, Bytes), Option<Stamped>> = Table::new(TableNo::Undo);
const DAILY_SWEEP: Table<(), DailySweep> = Table::part(TableNo::Undo, 1);

#[derive(Default, Serialize, Deserialize)]
struct DailySweep {
    /// The newest commit whose copies it may have deleted.
    upto: CommitNo,
    finished: WallTime,
}

/// How many commits can still be taken back once they have positions. A reader further behind
/// reads as of the position of the last one that cannot.
const UNDOABLE_COMMITS: u64 = 1024;
/// On average. Reading so many takes about as long as finding the next commit by a scan of its own.
const COPIES_HELD_A_COMMIT: usize = 16;
const SWEPT_A_COMMIT: usize = 1024;
/// A sweep takes a scan, however little it finds.
const COMMITS_A_SWEEP: u64 = 128;

/// The newest commit whose copies may be gone, but for the daily sweep.
pub(crate) fn settled(rows: &Rows) -> CommitNo {
    CommitNo(HEAD.get(rows, ()).unwrap_or_default().recorded.0.saturating_sub(UNDOABLE_COMMITS))
}

/// As [`settled`], for a query. It fails the query if the daily sweep has passed its horizon.
fn settled_for_reader(rows: &Rows) -> CommitNo {
    let swept = DAILY_SWEEP.get(rows, ()).unwrap_or_default().upto;
    if swept > rows.upto() {
        rows.overtaken.set(true);
    }
    swept.max(settled(rows))
}

/// For a partition's first commit to carry.
pub(crate) fn founding_row() -> Change {
    DAILY_SWEEP.change((), Some(&DailySweep { upto: CommitNo(0), finished: WallTime::now() }))
}

impl Rows {
    /// Whether the log may have yet to order `commit`. While it cannot, every reader is behind that.
    pub fn may_be_unordered(&self, commit: CommitNo) -> bool {
        commit > HEAD.get(self, ()).unwrap_or_default().recorded
    }

    /// Whether undoable tables are read as they were before `commit`.
    pub fn takes_back(&self, commit: CommitNo) -> bool {
        commit > self.upto() && commit > settled_for_reader(self)
    }
}

impl<K: Key, V: Serialize + DeserializeOwned> Table<K, V> {
    /// Replaces a row by another form of the same value, also for readers who take this commit back.
    pub fn restate(&self, txn: &mut Txn, key: impl AsKey<Key = K>, value: &V) {
        let change = self.change(key, Some(value));
        if !txn.own.contains_key(&change.key) {
            let written = txn.get(&change.key).map(|(commit, _)| commit);
            keep(txn, &change.key, written.zip(change.value.clone()));
        }
        txn.write(change);
    }
}

pub(crate) fn keep(txn: &mut Txn, key: &[u8], row: Option<Stamped>) {
    UNDO.put(txn, (THIS_COMMIT, Bytes::copy_from_slice(key)), &row);
    txn.keeps_undo = true;
    txn.undo_bytes += key.len() + row.map_or(0, |(_, value)| value.len());
}

/// What a reader must take back.
#[derive(Default)]
pub(crate) struct Ahead {
    /// The rows as they were before the first of those commits, which spares each lookup one for each commit.
    copies: BTreeMap<Bytes, Option<Stamped>>,
    /// From the first whose copies were too many or too large for that, oldest first.
    commits: Vec<CommitNo>,
}

fn ahead(rows: &Rows) -> &Ahead {
    rows.ahead.get_or_init(|| {
        let mut ahead = Ahead::default();
        if rows.upto() == THIS_COMMIT {
            return ahead;
        }
        let after = |commit: CommitNo| UNDO.range(rows, (commit.next(),)..);
        let (mut all, read_before) =
            (after(rows.upto().max(settled_for_reader(rows))), rows.bytes_read.get());
        let (mut last, mut count, mut most) = (None, 0, 0);
        let rest = all.find_map(|Row { key: (commit, key), value, .. }| {
            count += 1;
            most += if last.replace(commit) == Some(commit) { 0 } else { COPIES_HELD_A_COMMIT };
            ahead.copies.entry(key).or_insert(value);
            (count >= most || rows.bytes_read.get() - read_before > rows.allowance / 4)
                .then_some(commit)
        });
        ahead
            .commits
            .extend(std::iter::successors(rest, |commit| Some(after(*commit).next()?.key.0)));
        ahead
    })
}

/// What the row was for the reader, if it has changed since.
pub(crate) fn row(rows: &Rows, key: &[u8]) -> Option<Option<Stamped>> {
    let Ahead { copies, commits } = ahead(rows);
    let stored = |commit| UNDO.get(rows, (commit, Bytes::copy_from_slice(key)));
    copies.get(key).cloned().or_else(|| commits.iter().find_map(stored))
}

/// The same for every row from `start` to just before `end`.
pub(crate) fn range(rows: &Rows, start: &[u8], end: &[u8]) -> BTreeMap<Bytes, Option<Stamped>> {
    let Ahead { copies, commits } = ahead(rows);
    let stored = commits.iter().rev().flat_map(|&commit| {
        let at = |key| (commit, Bytes::copy_from_slice(key));
        UNDO.range(rows, at(start)..at(end))
    });
    // The oldest copy of a row comes last, and stays.
    let mut earlier = BTreeMap::new();
    earlier.extend(stored.map(|copy| (copy.key.1, copy.value)));
    let held = copies.range::<[u8], _>(bounds(start, end.max(start)));
    earlier.extend(held.map(|(key, row)| (key.clone(), row.clone())));
    earlier
}

/// A leader's way through the copies that nobody reads any more.
#[derive(Default)]
pub(crate) struct Sweeper {
    /// The last key deleted. Starting after it spares each scan the engine's tombstones.
    last: (CommitNo, Bytes),
    /// The next sweep waits until this commit is settled.
    due: CommitNo,
    /// Where the daily sweep will end, while one is under way.
    daily_upto: Option<CommitNo>,
    /// When a due sweep last found no copy at all.
    was_clean: WallTime,
    /// The earlier leaders' last commit. Its copies may be the oldest, so the daily sweep waits for it.
    inherited: CommitNo,
}

impl Sweeper {
    pub fn after(inherited: CommitNo) -> Self {
        Self { inherited, ..Self::default() }
    }

    /// Deletions for some commit to carry.
    pub fn sweep(&mut self, rows: &Rows) -> Vec<Change> {
        let settled = settled(rows);
        if settled < self.due {
            return Vec::new();
        }
        let deletions = self.sweep_upto(rows, settled);
        if deletions.len() < SWEPT_A_COMMIT {
            self.due = CommitNo(settled.0 + COMMITS_A_SWEEP);
        }
        deletions
    }

    /// The rows of a commit of its own, if one is due. Between two calls, readers must have had time
    /// to learn what is `ordered`.
    pub fn sweep_daily(&mut self, rows: &Rows, ordered: CommitNo) -> Vec<Change> {
        let last = DAILY_SWEEP.get(rows, ());
        if last.is_none() {
            // An earlier release's copies have their seven days from the upgrade.
            self.was_clean = WallTime::now();
        }
        let DailySweep { mut finished, upto: swept } = last.unwrap_or_default();
        let Some(upto) = self.daily_upto else {
            if finished.is_older_than(DAY) && ordered >= self.inherited {
                match UNDO.range(rows, (self.last.0.min(ordered),)..).next() {
                    Some(copy) if copy.key.0 <= ordered => {
                        self.daily_upto = Some(ordered.max(swept));
                    }
                    Some(_) => {}
                    None => self.was_clean = WallTime::now(),
                }
            }
            return Vec::new();
        };
        let mut changes = self.sweep_upto(rows, upto);
        if changes.len() < SWEPT_A_COMMIT {
            if [finished, self.was_clean].iter().all(|time| time.is_older_than(LATE_AFTER)) {
                changes.push(LATE_SWEEP.change((), Some(&())));
            }
            (finished, self.daily_upto) = (WallTime::now(), None);
        }
        changes.push(DAILY_SWEEP.change((), Some(&DailySweep { upto, finished })));
        changes
    }

    fn sweep_upto(&mut self, rows: &Rows, upto: CommitNo) -> Vec<Change> {
        if upto < self.last.0 {
            return Vec::new();
        }
        let end = (upto.next(), Bytes::new());
        let due = UNDO.range(rows, (Bound::Excluded(self.last.clone()), Bound::Excluded(end)));
        let deletions = due.take(SWEPT_A_COMMIT).map(|copy| {
            self.last = copy.key;
            UNDO.change(&self.last, None)
        });
        deletions.collect()
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::Position;

    use super::*;
    use crate::{ledger::Target, rows::Overlay, testing::MemoryPartition};

    const TABLE: Table<(u8,), u64> = Table::new(TableNo::Test4).undoable();

    fn key_of(commit: u64) -> Bytes {
        format!("key {commit}").into()
    }

    fn taken_back(rows: &Rows) -> Vec<u64> {
        (1..=4).filter(|commit| row(rows, &key_of(*commit)).is_some()).collect()
    }

    #[test]
    fn a_lookup_reads_no_copy_by_itself_unless_a_commit_has_many() {
        for keys in [3, 200] {
            let mut store = MemoryPartition::new(|_| {});
            let mut put = |keys: std::ops::Range<u8>, value: u64| {
                let put = |txn: &mut Txn| {
                    keys.clone().for_each(|key| TABLE.put(txn, (key,), &value));
                    Ok(())
                };
                store.transact("owner", put).unwrap();
                store.position()
            };
            let before = put(0..100, 0);
            for (value, keys) in (1..).zip([1, 2, keys, keys + 20, 1]) {
                put(0..keys, value);
            }
            let view = store.view_at(before);
            assert!((0..=u8::MAX).all(|key| TABLE.get(&view, (key,)) == (key < 100).then_some(0)));
            assert!(
                TABLE.scan(&view, ()).map(|row| (row.key.0, row.value)).eq((0..100).zip([0; 100]))
            );
            assert_eq!(ahead(&view).commits.len(), if keys == 3 { 0 } else { 3 });
        }
    }

    #[test]
    fn every_position_reads_as_it_was_through_puts_and_deletions() {
        let (mut store, mut model) = (MemoryPartition::new(|_| {}), BTreeMap::new());
        let mut history = vec![(Position(0), model.clone())];
        for step in 0..60_u64 {
            let (key, deletes) = ((step * 7 % 5) as u8, step % 3 == 0);
            let change = |txn: &mut Txn| {
                TABLE.put(txn, (key,), &u64::MAX);
                if deletes {
                    TABLE.delete(txn, (key,))
                } else {
                    TABLE.put(txn, (key,), &step)
                }
                Ok(())
            };
            store.transact("owner", change).unwrap();
            _ = if deletes { model.remove(&key) } else { model.insert(key, step) };
            history.push((store.position(), model.clone()));
        }
        for (position, model) in history {
            let view = store.view_at(position);
            let scanned = TABLE.scan(&view, ()).rev().map(|row| (row.key.0, row.value));
            assert!(scanned.eq(model.clone().into_iter().rev()), "at {position}");
            assert!((0..5).all(|key| TABLE.get(&view, (key,)) == model.get(&key).copied()));
        }
    }

    #[test]
    fn only_copies_that_no_reader_uses_are_swept_and_each_once() {
        let mut applied = Overlay::new();
        for commit in (1..=4).map(CommitNo) {
            applied.write(UNDO.change((commit, key_of(commit.0)), Some(&None)), commit);
        }
        let head =
            crate::ledger::Head { recorded: CommitNo(UNDOABLE_COMMITS + 2), ..<_>::default() };
        applied.write(HEAD.change((), Some(&head)), head.recorded);
        let rows = Rows::new(std::sync::Arc::new(applied), Overlay::new(), CommitNo(0));
        assert_eq!(taken_back(&rows), [3, 4]);
        let mut sweeper = Sweeper::default();
        assert_eq!([(); 2].map(|()| sweeper.sweep(&rows).len()), [2, 0]);
    }

    #[test]
    fn the_daily_sweep_takes_what_was_ordered_a_call_before_and_fails_readers_behind_that() {
        let mut applied = Overlay::new();
        for commit in (1..=4).map(CommitNo) {
            applied.write(UNDO.change((commit, key_of(commit.0)), Some(&None)), commit);
        }
        let rows = |applied: &Overlay, upto| {
            Rows::new(std::sync::Arc::new(applied.clone()), Overlay::new(), upto)
        };
        let mut sweeper = Sweeper::default();
        for ordered in [2, 4, 4, 4].map(CommitNo) {
            for change in sweeper.sweep_daily(&rows(&applied, THIS_COMMIT), ordered) {
                applied.write(change, CommitNo(5));
            }
        }
        for (upto, is_overtaken) in [(1, true), (2, false)] {
            let rows = rows(&applied, CommitNo(upto));
            assert_eq!(taken_back(&rows), [3, 4]);
            assert_eq!(rows.overtaken.get(), is_overtaken);
        }
    }
}
