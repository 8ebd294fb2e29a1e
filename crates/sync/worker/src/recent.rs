//! A room's newest commits, ready to be sent.
//!
//! Answers read an unchanging snapshot of this, so a mass wake-up shares no lock.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
};

use halyard_answer::{Prepared, Stretch};
use halyard_model::{Cursor, Event, Position, RoomTotals};

/// Enough that a device which is a few seconds behind a busy room needs no read of the store.
const MOST_COMMITS: usize = 256;

#[derive(Clone)]
pub struct Recent {
    /// `commits` holds every commit after this, and the store is asked about the rest.
    pub from: Position,
    totals_then: Option<RoomTotals>,
    /// State did not change between this and `from`.
    state_settled: Position,
    /// What was read from the store before this position may since have been redacted.
    pub redacted: Position,
    /// Each with the position at which state last changed, that commit included.
    commits: VecDeque<(Arc<Prepared>, Position)>,
    pub weight: usize,
}

impl Recent {
    /// `totals` are those at `from`, if known.
    pub fn new(from: Position, totals: Option<RoomTotals>) -> Self {
        let (state_settled, redacted, commits) = (from, from, VecDeque::new());
        Self { from, totals_then: totals, state_settled, redacted, commits, weight: 0 }
    }

    pub fn push(&mut self, commit: Arc<Prepared>, redacted: &[Arc<Event>]) {
        let position = commit.step.position;
        let changed = commit.step.state.is_some();
        let state_settled = if changed { position } else { self.state_version(position) };
        if !redacted.is_empty() {
            self.redacted = position;
            self.drop_commits_holding(redacted);
        }
        self.weight += commit.weight;
        self.commits.push_back((commit, state_settled));
        if self.commits.len() > MOST_COMMITS {
            self.drop_upto(self.commits[0].0.step.position);
        }
    }

    fn drop_commits_holding(&mut self, events: &[Arc<Event>]) {
        let ids: HashSet<_> = events.iter().map(|event| &event.id).collect();
        let holds = |commit: &&Arc<Prepared>| {
            let state = commit.step.state.iter().flat_map(|state| state.items());
            state
                .map(|shown| &**shown)
                .chain(commit.timeline.iter().map(|placed| &placed.shown))
                .any(|shown| ids.contains(&shown.event.id))
        };
        if let Some(commit) = self.commits.iter().map(|(commit, _)| commit).rfind(holds) {
            self.drop_upto(commit.step.position);
        }
    }

    pub fn has_commits_upto(&self, position: Position) -> bool {
        self.commits.front().is_some_and(|(commit, _)| commit.step.position <= position)
    }

    pub fn drop_upto(&mut self, position: Position) {
        while let Some((commit, state_settled)) =
            self.commits.pop_front_if(|(commit, _)| commit.step.position <= position)
        {
            (self.from, self.totals_then) = (commit.step.position, Some(commit.step.totals));
            self.state_settled = state_settled;
            self.weight -= commit.weight;
        }
        self.commits.shrink_to(2 * self.commits.len());
    }

    pub fn between(
        &self,
        after: Position,
        upto: Position,
    ) -> impl DoubleEndedIterator<Item = &Prepared> {
        let range = self.count_upto(after.min(upto))..self.count_upto(upto);
        self.commits.range(range).map(|(commit, _)| &**commit)
    }

    /// A position with the same state as `at`, which all reads of that state can be filed under.
    pub fn state_version(&self, at: Position) -> Position {
        match self.last_upto(at) {
            Some((_, state_settled)) => *state_settled,
            None if at >= self.from => self.state_settled,
            None => at,
        }
    }

    pub fn totals(&self, at: Position) -> Option<RoomTotals> {
        let before_all = self.totals_then.filter(|_| at >= self.from);
        self.last_upto(at).map(|(commit, _)| commit.step.totals).or(before_all)
    }

    /// Like [`halyard_answer::RoomSource::timeline`], for a `before` that is later than `from`.
    pub fn timeline(&self, after: Cursor, before: Cursor, limit: usize) -> Stretch {
        let mut events = self.between(after.position, before.position).rev().flat_map(|commit| {
            let earlier = commit.timeline.partition_point(|placed| placed.entry.cursor < before);
            commit.timeline[..earlier].iter().rev()
        });
        let newest: halyard_answer::Few<_> = events.by_ref().take(limit).cloned().collect();
        let older = match events.next() {
            Some(_) => newest.last().map(|oldest| oldest.entry.cursor),
            None => Some(Cursor::end_of(self.from)).filter(|end| after < *end),
        };
        Stretch { events: newest, older }
    }

    fn last_upto(&self, position: Position) -> Option<&(Arc<Prepared>, Position)> {
        self.commits.get(self.count_upto(position).checked_sub(1)?)
    }

    fn count_upto(&self, position: Position) -> usize {
        self.commits.partition_point(|(commit, _)| commit.step.position <= position)
    }
}
