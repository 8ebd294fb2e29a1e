//! A room's newest commits, ready to be sent.
//!
//! Answers read an unchanging snapshot of this, so a mass wake-up shares no lock.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
};

use halyard_answer::{Few, Prepared, Shown, StateList, Stretch};
use halyard_model::{Cursor, Event, Hint, MEMBER, Position, RoomTotals};
use serde::{Deserialize, Serialize};

use super::company::Company;

/// Enough that a device which is a few seconds behind a busy room needs no read of the store.
const MOST_COMMITS: usize = 320;
/// Reads of the store end where these commits begin, and are shared only while that stays put.
const DROPPED_AT_ONCE: usize = 64;
/// An eighth of what all rooms may keep, so that one room of large events does not push out the others.
const MOST_WEIGHT: usize = 16 << 20;
/// A commit counts for no more towards that. A mass change must stay until all its readers have it.
const HEAVIEST_COUNTED: usize = 1 << 20;

#[derive(Clone)]
pub struct Recent {
    /// `commits` holds every commit after this, and the store is asked about the rest.
    pub from: Position,
    totals_then: Option<RoomTotals>,
    versions_then: Versions,
    /// What [`Self::last_active`] says at `from`.
    active_then: Result<Position, Position>,
    /// At `from`, once it has been read.
    company_then: Option<Company>,
    /// What was read from the store before this position may since have been redacted.
    pub redacted: Position,
    commits: VecDeque<Kept>,
    pub weight: usize,
}

#[derive(Clone)]
struct Kept {
    /// The commit's own, repeated here so that a search follows no pointer.
    position: Position,
    /// Just after the commit.
    versions: Versions,
    /// The [`mark`]s of the members whose events it brings, so that a search passes over the rest.
    members: u64,
    commit: Arc<Prepared>,
}

/// Three bits that stand for a user.
fn mark(user: &str) -> u64 {
    Hint::of(user).0.to_le_bytes()[..3].iter().fold(0, |mark, byte| mark | 1 << (byte % 64))
}

fn is_activity(commit: &Prepared) -> bool {
    !commit.timeline.is_empty() || commit.step.state.is_some()
}

/// Earlier positions with the same state as some position. Reads are filed under these, so that
/// they stay good while only messages arrive, or only members come and go.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Versions {
    pub state: Position,
    pub non_members: Position,
    /// With the same keys of its members' devices too.
    pub state_and_keys: Position,
}

impl Versions {
    pub fn at(position: Position) -> Self {
        Self { state: position, non_members: position, state_and_keys: position }
    }
}

/// What is known of a room before the first commit that is kept.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Start {
    pub from: Position,
    totals: Option<RoomTotals>,
    versions: Versions,
    active: Result<Position, Position>,
}

impl Start {
    /// `totals` are those at `from`, if known.
    pub fn at(from: Position, totals: Option<RoomTotals>) -> Self {
        Self { from, totals, versions: Versions::at(from), active: Err(from) }
    }
}

impl Recent {
    pub fn new(Start { from, totals, versions, active }: Start) -> Self {
        Self {
            from,
            totals_then: totals,
            versions_then: versions,
            active_then: active,
            company_then: None,
            redacted: from,
            commits: VecDeque::new(),
            weight: 0,
        }
    }

    /// For a worker that will keep the commits after `at`.
    pub fn start_after(&self, at: Position) -> Start {
        let from = self.last_upto(at).map_or(self.from.min(at), |kept| kept.position);
        Start {
            from,
            totals: self.totals(at),
            versions: self.versions(at),
            active: self.last_active(at),
        }
    }

    pub fn push(&mut self, commit: Arc<Prepared>, redacted: &[Arc<Event>]) {
        let position = commit.step.position;
        let mut versions = self.versions(position);
        if !commit.step.is_empty() {
            versions.state_and_keys = position;
        }
        if let Some(changed) = &commit.step.state {
            versions.state = position;
            if changed.items().iter().any(|shown| shown.event.kind != MEMBER) {
                versions.non_members = position;
            }
        }
        if !redacted.is_empty() {
            self.redacted = position;
            self.drop_commits_holding(redacted);
        }
        self.weight += commit.weight;
        let brought =
            commit.step.state.iter().flat_map(|state| state.items()).chain(&commit.sender);
        let members = brought
            .filter_map(|shown| shown.event.state_key.as_deref())
            .fold(0, |all, user| all | mark(user));
        self.commits.push_back(Kept { position, versions, members, commit });
        if self.commits.len() > MOST_COMMITS {
            self.drop_upto(self.commits[DROPPED_AT_ONCE - 1].position);
        }
        while self.is_too_heavy() {
            self.drop_upto(self.commits[self.commits.len() / 5].position);
        }
    }

    fn is_too_heavy(&self) -> bool {
        let counted = self.commits.iter().map(|kept| kept.commit.weight.min(HEAVIEST_COUNTED));
        self.weight > MOST_WEIGHT && counted.sum::<usize>() > MOST_WEIGHT
    }

    fn drop_commits_holding(&mut self, events: &[Arc<Event>]) {
        let ids: HashSet<_> = events.iter().map(|event| &event.id).collect();
        let holds = |commit: &&Arc<Prepared>| {
            let state = commit.step.state.iter().flat_map(|state| state.items());
            state
                .chain(&commit.sender)
                .map(|shown| &**shown)
                .chain(commit.timeline.iter().map(|placed| &placed.shown))
                .any(|shown| ids.contains(&shown.event.id))
        };
        if let Some(commit) = self.commits.iter().map(|kept| &kept.commit).rfind(holds) {
            self.drop_upto(commit.step.position);
        }
    }

    pub fn has_commits_upto(&self, position: Position) -> bool {
        self.commits.front().is_some_and(|kept| kept.position <= position)
    }

    pub fn drop_upto(&mut self, position: Position) {
        while let Some(Kept { position, versions, commit, .. }) =
            self.commits.pop_front_if(|kept| kept.position <= position)
        {
            (self.from, self.totals_then) = (position, Some(commit.totals));
            self.versions_then = versions;
            if is_activity(&commit) {
                self.active_then = Ok(position);
            }
            if let Some((company, changed)) =
                self.company_then.as_mut().zip(commit.step.state.as_ref())
            {
                company.take_in(changed);
            }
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
        self.commits.range(range).map(|kept| &*kept.commit)
    }

    pub fn versions(&self, at: Position) -> Versions {
        match self.last_upto(at) {
            Some(kept) => kept.versions,
            None if at >= self.from => self.versions_then,
            None => Versions::at(at),
        }
    }

    /// The member's value at `at` if one of these commits has it, and otherwise the position under
    /// which a read of it is filed.
    pub fn member(&self, at: Position, user: &str) -> Result<&Arc<Shown>, Position> {
        let mark = mark(user);
        let newest_first = self.commits.range(..self.count_upto(at)).rev();
        let found = newest_first.filter(|kept| kept.members & mark == mark).find_map(
            |Kept { commit, .. }| {
                let changed =
                    commit.step.state.as_ref().and_then(|state| state.get((MEMBER, user)));
                changed.or(commit
                    .sender
                    .as_ref()
                    .filter(|sender| sender.event.state_key.as_deref() == Some(user)))
            },
        );
        found.ok_or_else(|| self.versions(at.min(self.from)).state)
    }

    /// The last position up to `at` at which the timeline or the state changed, if this worker saw
    /// that, and otherwise the position to ask the store about.
    pub fn last_active(&self, at: Position) -> Result<Position, Position> {
        match (self.between(Position(0), at).rfind(|it| is_activity(it)), self.active_then) {
            (Some(last), _) => Ok(last.step.position),
            (None, Ok(then) | Err(then)) if then <= at => self.active_then,
            (None, _) => Err(at),
        }
    }

    /// Unless the state has changed between `at` and `from`.
    pub fn company(&self, at: Position) -> Option<&Company> {
        let then = self.versions_then.state;
        self.company_then
            .as_ref()
            .filter(|_| then <= at && self.versions(at.max(self.from)).state == then)
    }

    /// Whether the room may be encrypted, and its company has yet to be read.
    pub fn lacks_company(&self) -> bool {
        self.company_then.is_none() && self.is_encrypted(Position(u64::MAX)) != Some(false)
    }

    /// Takes what was read as of `at`, unless that is no longer where these commits begin.
    pub fn learn(&mut self, at: Position, totals: RoomTotals, company: Option<Company>) {
        if at == self.from {
            self.totals_then = Some(totals);
        }
        if (self.versions_then.state..=self.from).contains(&at) {
            self.company_then = company;
        }
    }

    /// Whether it is known that none of these keys changed in a range.
    pub fn leaves_alone(&self, state: &[Arc<Shown>], after: Position, upto: Position) -> bool {
        let mut changes = self.between(after, upto).filter_map(|commit| commit.step.state.as_ref());
        let is_among = |changed: &StateList, event: &Event| {
            changed.get((&event.kind, event.state_key.as_deref().unwrap_or_default())).is_some()
        };
        (self.versions_then.state..=upto).contains(&after)
            && !changes.any(|changed| state.iter().any(|shown| is_among(changed, &shown.event)))
    }

    pub fn totals(&self, at: Position) -> Option<RoomTotals> {
        let before_all = self.totals_then.filter(|_| at >= self.from);
        self.last_upto(at).map(|kept| kept.commit.totals).or(before_all)
    }

    pub fn is_encrypted(&self, at: Position) -> Option<bool> {
        Some(self.totals(at)?.encrypted)
    }

    /// Like [`halyard_answer::RoomSource::timeline`], for a `before` that is later than `from`.
    pub fn timeline(&self, after: Cursor, before: Cursor, limit: usize) -> Stretch {
        let mut events = self.between(after.position, before.position).rev().flat_map(|commit| {
            let earlier = commit.timeline.partition_point(|placed| placed.entry.cursor < before);
            commit.timeline[..earlier].iter().rev()
        });
        let newest: Few<_> = events.by_ref().take(limit).cloned().collect();
        let older = match events.next() {
            Some(_) => newest.last().map(|oldest| oldest.entry.cursor),
            None => Some(Cursor::end_of(self.from)).filter(|end| after < *end),
        };
        Stretch { events: newest, older }
    }

    fn last_upto(&self, position: Position) -> Option<&Kept> {
        self.commits.get(self.count_upto(position).checked_sub(1)?)
    }

    fn count_upto(&self, position: Position) -> usize {
        match self.commits.back() {
            Some(last) if last.position <= position => self.commits.len(),
            _ => self.commits.partition_point(|kept| kept.position <= position),
        }
    }
}
