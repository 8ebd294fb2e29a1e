//! The recorded positions of a partition's commits, in rows of many, so that recording costs one
//! write for each entry instead of two for each commit.

use std::sync::Arc;

use halyard_model::{CommitNo, Era, Position};
use quick_cache::sync::Cache;

use crate::{Rows, Table, TableNo, ledger::Target};

/// By the first commit of each run.
const RUNS: Table<CommitNo, Vec<Position>> = Table::new(TableNo::PositionRuns);

const RUN_LENGTH: u64 = 32;
/// They take up to 3 MB.
const RUNS_KEPT: usize = 8192;

/// The first commit of the run that holds `commit`, and its place there.
fn locate(commit: CommitNo) -> Option<(CommitNo, usize)> {
    let place = commit.0.checked_sub(1)? % RUN_LENGTH;
    Some((CommitNo(commit.0 - place), place as usize))
}

/// Records the positions of the commits after `recorded`, and moves it past them.
pub(crate) fn record(target: &mut impl Target, recorded: &mut CommitNo, mut new: &[Position]) {
    while !new.is_empty() {
        let (first, place) = locate(recorded.next()).expect("it follows another");
        let mut run = if place == 0 {
            Vec::new()
        } else {
            RUNS.stamped_with(first, |key| target.get(key)).expect("the run has begun").1
        };
        let fitting;
        (fitting, new) = new.split_at(new.len().min(RUN_LENGTH as usize - place));
        run.extend(fitting);
        recorded.0 += fitting.len() as u64;
        target.write(RUNS.change(first, Some(&run)), *recorded);
    }
}

pub(crate) fn of(rows: &Rows, commit: CommitNo) -> Option<Position> {
    let (first, place) = locate(commit)?;
    RUNS.get(rows, first)?.get(place).copied()
}

/// Whole runs that were read lately. Each event, membership and receipt in a reply needs its position.
pub(crate) struct KnownRuns(Cache<(Era, CommitNo), Arc<[Position]>>);

impl Default for KnownRuns {
    fn default() -> Self {
        Self(Cache::new(RUNS_KEPT))
    }
}

impl KnownRuns {
    /// As [`of`], for a reader in `era`.
    pub fn of(&self, rows: &Rows, era: Era, commit: CommitNo) -> Option<Position> {
        let (first, place) = locate(commit)?;
        if let Some(run) = self.0.get(&(era, first)) {
            return Some(run[place]);
        }
        let run = RUNS.get(rows, first)?;
        // The era vouches for nothing after the reader's commit.
        if run.len() as u64 == RUN_LENGTH && first.0 + RUN_LENGTH - 1 <= rows.upto().0 {
            self.0.insert((era, first), run[..].into());
        }
        run.get(place).copied()
    }
}

/// The newest commit up to `last` that `is_early`, which holds for all commits before some point.
///
/// It bisects at multiples of powers of two, so that searches share the runs that they read. A scan
/// would read a block from each of the tree's files.
pub(crate) fn newest(last: CommitNo, is_early: impl Fn(CommitNo) -> bool) -> CommitNo {
    let bits = (0..u64::BITS - last.0.leading_zeros()).rev();
    bits.fold(CommitNo(0), |found, bit| {
        let later = CommitNo(found.0 | 1 << bit);
        if later <= last && is_early(later) { later } else { found }
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{THIS_COMMIT, rows::Overlay};

    #[test]
    fn commits_and_positions_translate_however_they_were_batched() {
        let all = Vec::from_iter((1..=100).map(|commit| Position(10 * commit)));
        for batch in [1, 7, 32, 70] {
            let (mut applied, mut recorded) = (Overlay::new(), CommitNo(0));
            all.chunks(batch).for_each(|new| record(&mut applied, &mut recorded, new));
            let rows = Rows::new(Arc::new(applied), Overlay::new(), THIS_COMMIT);
            assert_eq!(recorded, CommitNo(100));
            assert!((0..=101).filter_map(|commit| of(&rows, CommitNo(commit))).eq(all.clone()));
            for position in 0..1020 {
                let is_early = |commit| of(&rows, commit).unwrap() <= Position(position);
                assert_eq!(newest(recorded, is_early).0, (position / 10).min(100));
            }
        }
    }
}
