//! Which of a tree's files to merge next.
//!
//! Runs of one size are merged with each other, and seldom into a larger one. So a row is
//! rewritten about four times, where the library's levelled policy takes ten or more.
//!
//! The library lets us merge two whole levels into one run, or move a run to the front of another
//! level. So levels 0, 2 and 4 gather runs, levels 1 and 3 take a merge on its way there, and
//! levels 5 and 6 hold one run each. Deletions are forgotten only in level 6.
//!
//! The manifest counts a level's runs in one byte, and a tree with more could never be opened again.
//! So a full level takes no run. What is on its way there is merged with what follows it, and if
//! the disk has no room for that either, writes wait.

use std::sync::Arc;

use lsm_tree::{
    AbstractTree, AnyTree,
    compaction::{CompactionStrategy, MoveDown, PullDown},
};

pub const LAST: usize = 6;
/// How many runs levels 0, 2 and 4 gather.
const RUNS_A_MERGE: [usize; 3] = [6, 4, 3];
/// A level is full at this many runs.
const LEVEL_RUNS_MAX: usize = 64;
/// Gathered runs go straight into a last level that is at most this many times their size, in
/// bytes and in rows. A merge takes disk by the first, and time by the second.
const STRAIGHT_IN_RATIO: u64 = 3;
/// About what level 4 gathers.
const DEEP_MERGE_BYTES: u128 = 360 << 20;

/// Each has threads of its own, so that writes never wait for a long merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// Takes from levels 0 to 3.
    Shallow,
    Deep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Merge { from: usize, into: usize },
    Move { from: usize, to: usize },
}

impl Step {
    pub fn strategy(self) -> Arc<dyn CompactionStrategy> {
        match self {
            Self::Merge { from, into } => Arc::new(PullDown(from as u8, into as u8)),
            Self::Move { from, to } => Arc::new(MoveDown(from as u8, to as u8)),
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Level {
    runs: usize,
    bytes: u64,
    rows: u64,
}

#[derive(Debug, Default)]
pub struct Levels([Level; LAST + 1]);

impl Levels {
    pub fn of(lsm: &AnyTree) -> Self {
        let mut levels = Self::default();
        for (ours, level) in levels.0.iter_mut().zip(lsm.current_version().iter_levels()) {
            let tables = level.iter().flat_map(|run| run.iter());
            let rows = tables.map(|table| table.metadata.item_count).sum();
            *ours = Level { runs: level.run_count(), bytes: level.size(), rows };
        }
        levels
    }

    /// A merge writes its files before it deletes the old ones. One that `has_room` denies is put
    /// off, which slows reads. The newest files alone are always merged, since the reserve holds them.
    pub fn next(&self, depth: Depth, has_room: impl Fn(u64) -> bool) -> Option<Step> {
        let gathered = |from| self.gathered(from, &has_room);
        let steps = match depth {
            Depth::Shallow => [self.passed(1), self.passed(3), gathered(0), gathered(2)],
            Depth::Deep => [self.outgrown(), gathered(4), None, None],
        };
        steps.into_iter().flatten().find(|step| match *step {
            Step::Merge { from: 0, into } if into == LAST || self.0[into].runs == 0 => true,
            Step::Merge { from, into } => has_room(self.0[from].bytes + self.0[into].bytes),
            Step::Move { .. } => true,
        })
    }

    /// Empties a level into the next, whether or not that is due.
    pub fn sunk(&self, from: usize) -> Option<Step> {
        let moved = self.passed(from).filter(|_| from % 2 == 1 && self.0[from].runs == 1);
        moved.or((self.0[from].runs > 0).then_some(Step::Merge { from, into: from + 1 }))
    }

    /// While the last level is being rewritten, nothing else may go straight into it.
    pub fn with_last_taken(mut self, is_taken: bool) -> Self {
        self.0[LAST - 1].runs += usize::from(is_taken);
        self
    }

    fn passed(&self, from: usize) -> Option<Step> {
        let can_pass = self.0[from].runs > 0 && self.0[from + 1].runs < LEVEL_RUNS_MAX;
        can_pass.then_some(Step::Move { from, to: from + 1 })
    }

    fn gathered(&self, from: usize, has_room: impl Fn(u64) -> bool) -> Option<Step> {
        let (Level { runs, bytes, rows }, last) = (self.0[from], self.0[LAST]);
        (runs >= RUNS_A_MERGE[from / 2]).then_some(())?;
        let is_near = self.are_empty_below(from)
            && last.bytes <= STRAIGHT_IN_RATIO * bytes
            && last.rows <= STRAIGHT_IN_RATIO * rows
            && (last.runs == 0 || has_room(bytes + last.bytes));
        Some(Step::Merge { from, into: if is_near { LAST } else { from + 1 } })
    }

    /// At this size, rewriting level 5 for each merge into it has cost as much as merging it on.
    fn outgrown(&self) -> Option<Step> {
        let [upper, last] = [LAST - 1, LAST].map(|level| u128::from(self.0[level].bytes));
        let is_due = upper > 0 && (upper >= last || upper * upper >= 2 * last * DEEP_MERGE_BYTES);
        is_due.then_some(Step::Merge { from: LAST - 1, into: LAST })
    }

    fn are_empty_below(&self, level: usize) -> bool {
        self.0[level + 1..LAST].iter().all(|level| level.runs == 0)
    }
}

/// A backup's rows arrive in key order, so their files need no merging. No flush may end
/// between this call and its step.
pub fn in_order(lsm: &AnyTree) -> Option<Step> {
    let (levels, version) = (Levels::of(lsm), lsm.current_version());
    let keys = |level| version.level(level).map(|level| level.aggregate_key_range());
    let is_apart = || {
        levels.0[LAST].runs == 0
            || !keys(0).zip(keys(LAST)).is_some_and(|(new, old)| new.overlaps_with_key_range(&old))
    };
    (levels.0[0].runs == 1 && levels.are_empty_below(0) && is_apart())
        .then_some(Step::Move { from: 0, to: LAST })
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLUSH_BYTES: u64 = 5 << 20;

    /// Returns the most runs that there were, and how often each byte was merged. No merge has room for
    /// more than `room` bytes. It ends early if writes have to wait.
    fn grow(flushes: u64, room: u64) -> (usize, u64) {
        let (mut levels, mut most_runs, mut merged) = (Levels::default(), 0, 0);
        for _ in 0..flushes {
            levels.0[0] = Level {
                runs: levels.0[0].runs + 1,
                bytes: levels.0[0].bytes + FLUSH_BYTES,
                rows: 0,
            };
            let next = |levels: &Levels| {
                [Depth::Shallow, Depth::Deep]
                    .into_iter()
                    .find_map(|it| levels.next(it, |bytes| bytes <= room))
            };
            while let Some(step) = next(&levels) {
                let (Step::Merge { from, into: to } | Step::Move { from, to }) = step;
                assert!(levels.0[from + 1..to].iter().all(|level| level.runs == 0), "it overtakes");
                let taken = std::mem::take(&mut levels.0[from]);
                let Level { runs, bytes, .. } = &mut levels.0[to];
                *bytes += taken.bytes;
                if let Step::Move { .. } = step {
                    assert_eq!(taken.runs, 1);
                    *runs += 1;
                } else {
                    (*runs, merged) = (1, merged + *bytes);
                }
            }
            assert!(levels.0.iter().all(|level| u8::try_from(level.runs).is_ok()), "{levels:?}");
            if levels.0[0].runs >= RUNS_A_MERGE[0] {
                assert_eq!(levels.0[2].runs, LEVEL_RUNS_MAX, "writes wait too soon");
                assert!(levels.next(Depth::Shallow, |_| true).is_some(), "room does not help");
                break;
            }
            most_runs = most_runs.max(levels.0.iter().map(|level| level.runs).sum());
        }
        (most_runs, merged.div_ceil(flushes * FLUSH_BYTES))
    }

    #[test]
    fn runs_and_rewrites_stay_few_as_a_tree_grows() {
        for (flushes, rewrites_max) in [(100, 4), (400, 6), (2000, 10)] {
            let (runs, rewrites) = grow(flushes, u64::MAX);
            assert!(runs <= 12 && rewrites <= rewrites_max, "{flushes}: {runs}, {rewrites}");
        }
    }

    #[test]
    fn new_rows_go_straight_in_only_with_room_and_if_the_old_ones_are_not_many_more() {
        let into = |old_rows, has_room: bool| {
            let mut levels = Levels::default();
            levels.0[0] = Level { runs: RUNS_A_MERGE[0], bytes: FLUSH_BYTES, rows: 1000 };
            levels.0[LAST] = Level { runs: 1, bytes: FLUSH_BYTES, rows: old_rows };
            levels.next(Depth::Shallow, |_| has_room)
        };
        assert_eq!(
            [into(3000, true), into(8000, true), into(3000, false)],
            [LAST, 1, 1].map(|into| Some(Step::Merge { from: 0, into }))
        );
    }

    #[test]
    fn without_room_only_the_newest_files_are_merged() {
        assert!(grow(400, 0).1 <= 2);
    }

    #[test]
    fn however_little_room_there_is_no_level_has_more_runs_than_the_manifest_can_count() {
        for room in [0, 100 << 20, 200 << 20, 1 << 30, 10 << 30] {
            assert!(grow(100_000, room).0 < 3 * LEVEL_RUNS_MAX);
        }
    }
}
