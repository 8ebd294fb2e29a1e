//! One query's view of a replica, and the translation between commit numbers and positions.

use std::{ops::Deref, sync::Arc, time::Instant};

use halyard_model::{CommitNo, Era, Error, Hint, Horizon, Position, Result};
use halyard_protocol::At;
use quick_cache::sync::Cache;

use crate::{Rows, ledger::COMMITS, positions};

/// A snapshot of a replica that has applied at least its horizon's commit.
pub struct View {
    pub(crate) rows: Rows,
    pub horizon: Horizon,
    pub(crate) translations: Translations,
}

#[derive(Clone)]
pub(crate) struct Translations {
    /// The latest answers of [`View::commit_at`]. Each takes a search, and the reads of a room that a
    /// worker begins to follow all name one position.
    commits: Arc<Cache<(Era, Position), CommitNo>>,
    runs: Arc<positions::KnownRuns>,
}

impl Default for Translations {
    fn default() -> Self {
        Self { commits: Arc::new(Cache::new(1024)), runs: Arc::default() }
    }
}

impl Deref for View {
    type Target = Rows;

    fn deref(&self) -> &Rows {
        &self.rows
    }
}

impl View {
    /// `None` if `read` needs longer than until `deadline`.
    pub(crate) fn read_until<T>(
        mut self,
        deadline: Instant,
        read: impl FnOnce(&Self) -> T,
    ) -> Option<T> {
        self.rows.deadline = Some(deadline);
        Some(read(&self)).filter(|_| !self.is_cut_short.get())
    }

    /// Fails if something that has been read was no longer to be had as of the horizon.
    pub fn require_exact(&self) -> Result<()> {
        // Not `Unavailable`, after which the same horizon would be tried on other replicas.
        (!self.overtaken.get()).then_some(()).ok_or(Error::Overloaded { retry_after_ms: 100 })
    }

    /// `None` if the commit comes after the horizon. Commit 0 is at position 0.
    pub fn position_of(&self, commit: CommitNo) -> Option<Position> {
        if commit > self.upto() {
            return None;
        }
        if commit == CommitNo(0) {
            return Some(Position(0));
        }
        let unrecorded = &self.horizon.ordered.unrecorded;
        Some(match unrecorded.binary_search_by_key(&commit, |(commit, _)| *commit) {
            Ok(found) => unrecorded[found].1,
            Err(_) => {
                let recorded = self.translations.runs.of(self, self.horizon.era, commit);
                recorded.expect("the log keeps unrecorded positions")
            }
        })
    }

    /// A stamped value with its position, unless it comes after the horizon.
    pub fn at<T>(&self, (commit, value): (CommitNo, T)) -> Option<At<T>> {
        Some(At { position: self.position_of(commit)?, value })
    }

    /// The users whom rooms' records name, from just after `commit` up to the horizon. `None` if
    /// those commits are no longer kept.
    pub fn members_named_after(&self, commit: CommitNo) -> Option<Vec<Hint>> {
        let mut named = Vec::new();
        for commit in (commit.0 + 1..=self.upto().0).map(CommitNo) {
            let notice = COMMITS.get(self, commit)?.notice;
            if notice.room.is_some() {
                named.extend(notice.users);
            }
        }
        Some(named)
    }

    /// The newest commit at or before `position`, and within the horizon.
    pub fn commit_at(&self, position: Position) -> CommitNo {
        let position = position.min(self.horizon.position);
        let unrecorded = &self.horizon.ordered.unrecorded;
        match unrecorded[..unrecorded.partition_point(|(_, at)| *at <= position)].last() {
            Some((commit, _)) => *commit,
            None => self.recorded_commit_at(position),
        }
    }

    fn recorded_commit_at(&self, position: Position) -> CommitNo {
        let (known, key) = (&self.translations.commits, (self.horizon.era, position));
        known.get(&key).unwrap_or_else(|| {
            let is_early = |commit| self.position_of(commit).is_some_and(|at| at <= position);
            let commit = positions::newest(self.upto(), is_early);
            known.insert(key, commit);
            commit
        })
    }
}
