//! Keeps followers' unread counts up with a room's commits, without asking the store.
//!
//! A commit is only noted when it arrives. A follower takes it in when next answered, or when the
//! note is about to be dropped.

use std::{collections::VecDeque, sync::Arc};

use halyard_model::{CountingRules, Position, RoomCommit, Unread};
use halyard_protocol::At;
use ruma::UserId;

const MOST_COMMITS: usize = 128;

/// One member's counts at a position.
#[derive(Clone, Default)]
pub struct Counted {
    pub position: Position,
    pub unread: Unread,
    /// `None` for the default ones.
    pub rules: Option<Arc<CountingRules>>,
}

/// The room's commits after `from` that bear on anyone's counts.
pub struct Countable {
    from: Position,
    commits: VecDeque<At<Arc<RoomCommit>>>,
}

impl Countable {
    pub fn new(from: Position) -> Self {
        Self { from, commits: VecDeque::new() }
    }

    /// If that makes too many, returns the position up to which they should be dropped.
    pub fn push(&mut self, position: Position, commit: Arc<RoomCommit>) -> Option<Position> {
        if !(commit.timeline.is_empty() && commit.read_marks.is_empty() && commit.unread.is_empty())
        {
            self.commits.push_back(At { position, value: commit });
        }
        (self.commits.len() > MOST_COMMITS).then(|| self.commits[MOST_COMMITS / 2].position)
    }

    pub fn has_commits_upto(&self, position: Position) -> bool {
        self.commits.front().is_some_and(|commit| commit.position <= position)
    }

    pub fn drop_upto(&mut self, position: Position) {
        while let Some(commit) = self.commits.pop_front_if(|commit| commit.position <= position) {
            self.from = commit.position;
        }
        self.commits.shrink_to(2 * self.commits.len());
    }

    /// Whether every commit after `counted` is here.
    pub fn continues(&self, counted: &Counted) -> bool {
        counted.position >= self.from
    }

    /// [`Self::advance`], with no copy unless an answer still reads them.
    pub fn advance_shared(
        &self,
        mut counted: Arc<Counted>,
        user: &UserId,
        upto: Position,
    ) -> Option<Arc<Counted>> {
        self.continues(&counted).then_some(())?;
        if self.commits.back().is_some_and(|last| last.position > counted.position) {
            let own = Arc::make_mut(&mut counted);
            *own = self.advance(std::mem::take(own), user, upto)?;
        }
        Some(counted)
    }

    /// `counted` with the commits up to `upto` taken in, unless only the store can tell.
    pub fn advance(&self, mut counted: Counted, user: &UserId, upto: Position) -> Option<Counted> {
        self.continues(&counted).then_some(())?;
        let newer = self.commits.iter().rev().take_while(|it| it.position > counted.position);
        let first = self.commits.len() - newer.count();
        for commit in self.commits.range(first..).take_while(|commit| commit.position <= upto) {
            counted.unread = counted.unread.after(&commit.value, user, counted.rules.as_deref())?;
            counted.position = commit.position;
        }
        Some(counted)
    }
}
