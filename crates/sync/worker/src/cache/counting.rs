//! Keeps followers' unread counts up with a room's commits, without asking the store.
//!
//! A commit is only noted when it arrives. A follower takes it in when next answered, or when the
//! note is about to be dropped.

use std::{collections::VecDeque, sync::Arc};

use halyard_model::{CountingRules, Position, RoomCommit, Unread};
use halyard_protocol::At;
use ruma::UserId;

const MOST_COMMITS: usize = 128;
/// Enough for nearly any counts without threads.
const PACKED_BYTES: usize = 48;

/// One member's counts at a position.
#[derive(Clone, Default)]
pub struct Counted {
    pub position: Position,
    pub unread: Unread,
    /// `None` for the default ones.
    pub rules: Option<Arc<CountingRules>>,
}

/// A follower's counts, as a room keeps them. Most rooms are quiet, and there they are packed into a fifth
/// of the space. Either way they lie apart, since up to half of a table's places are empty.
pub enum KeptCounts {
    Open(Arc<Counted>),
    Packed(Box<[u8; PACKED_BYTES]>),
}

impl KeptCounts {
    pub fn packed(counted: Counted) -> Self {
        Self::try_to_pack(&counted).unwrap_or_else(|| Self::Open(Arc::new(counted)))
    }

    fn try_to_pack(Counted { position, unread, rules }: &Counted) -> Option<Self> {
        let mut bytes = [0; PACKED_BYTES];
        let fits = rules.is_none() && postcard::to_slice(&(position, unread), &mut bytes).is_ok();
        fits.then(|| Self::Packed(Box::new(bytes)))
    }

    pub fn pack(&mut self) {
        if let Self::Open(counted) = self
            && let Some(packed) = Self::try_to_pack(counted)
        {
            *self = packed;
        }
    }

    pub fn get(&self) -> Arc<Counted> {
        match self {
            Self::Open(counted) => counted.clone(),
            Self::Packed(bytes) => {
                let (position, unread) =
                    postcard::from_bytes(&bytes[..]).expect("they were packed");
                Arc::new(Counted { position, unread, rules: None })
            }
        }
    }

    /// Unlike [`Self::get`], it leaves no second holder, so they can be changed in place.
    pub fn open(self) -> Arc<Counted> {
        match self {
            Self::Open(counted) => counted,
            packed => packed.get(),
        }
    }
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

    pub fn is_empty(&self) -> bool {
        self.commits.is_empty()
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

#[cfg(test)]
mod tests {
    use halyard_model::Urgency;

    use super::*;

    #[test]
    fn counts_are_packed_unless_they_have_threads_or_rules_and_come_back_the_same() {
        let mut plain = Counted { position: Position(1 << 40), ..Counted::default() };
        plain.unread.tally.notifying = 1_000_000;
        plain.unread.main.add(999_000, 1_000_000, Urgency::Notify);
        let (mut threaded, mut ruled) = (plain.clone(), plain.clone());
        let root = format!("${}", "a".repeat(43)).try_into().unwrap();
        threaded.unread.threads.insert(root, plain.unread.main);
        ruled.rules = Some(Arc::new(CountingRules::or_default(None).clone()));
        for (counted, is_packed) in [(plain, true), (threaded, false), (ruled, false)] {
            let kept = KeptCounts::packed(counted.clone());
            assert_eq!(matches!(kept, KeptCounts::Packed(_)), is_packed);
            let Counted { position, unread, rules } = &*kept.open();
            assert!(
                (position, unread, rules) == (&counted.position, &counted.unread, &counted.rules)
            );
        }
    }
}
