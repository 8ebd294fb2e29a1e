//! A member's unread counts, and how a commit changes them.
//!
//! Each event that notifies anyone has a number: the room's tally just after it. Most are plain
//! messages of the main timeline, which the tally alone accounts for. An [`Alert`] describes any
//! other, once for the whole room.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{OwnedEventId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{RoomCommit, Tally};

/// How many of a member's unread threads are counted one by one.
pub const THREADS_LISTED: usize = 100;

/// The users whom a member ignores.
pub type Ignored = BTreeSet<OwnedUserId>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub notifications: u64,
    pub highlights: u64,
}

impl std::ops::Add for Count {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            notifications: self.notifications + other.notifications,
            highlights: self.highlights + other.highlights,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Urgency {
    Silent,
    Notify,
    Highlight,
}

impl Urgency {
    pub fn count(self) -> Count {
        Count {
            notifications: (self != Self::Silent).into(),
            highlights: (self == Self::Highlight).into(),
        }
    }
}

/// Whom one event notifies, and where.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    pub number: u64,
    pub sender: OwnedUserId,
    /// The root. `None` is the main timeline.
    pub thread: Option<OwnedEventId>,
    pub everyone: Urgency,
    /// Local members whom it highlights in any case.
    pub named: BTreeSet<OwnedUserId>,
}

impl Alert {
    pub fn count_for(&self, user: &UserId, ignored: &Ignored) -> Count {
        match () {
            () if ignored.contains(&self.sender) => Count::default(),
            () if self.named.contains(user) => Urgency::Highlight.count(),
            () => self.everyone.count(),
        }
    }
}

/// A member has read a thread, or every thread, up to a number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadMark {
    pub user: OwnedUserId,
    pub thread: Option<OwnedEventId>,
    pub upto: u64,
}

/// What a commit does to unread counts beyond its tally and its read marks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadChanges {
    /// One that the tally had before this commit replaces a withdrawn one.
    pub raised: Vec<Alert>,
    /// Of events that are now redacted, or have got their content.
    pub withdrawn: Vec<Alert>,
    /// In the order of users.
    pub thread_marks: Vec<ThreadMark>,
    /// Members from whom the event of one of these alerts may be hidden. Encoded by [`crate::Commit`].
    #[serde(skip)]
    pub hidden_from: BTreeSet<OwnedUserId>,
}

impl UnreadChanges {
    pub fn is_empty(&self) -> bool {
        self.raised.is_empty() && self.withdrawn.is_empty() && self.thread_marks.is_empty()
    }
}

/// What is unread in the main timeline or in one thread: some of the numbers in `read+1..=newest`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    pub read: u64,
    pub newest: u64,
    pub count: Count,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.count.notifications == 0
    }

    /// `count` is that of events numbered from `first` to `last`.
    pub fn add(&mut self, first: u64, last: u64, count: Count) {
        if count.notifications > 0 {
            self.read = if self.is_empty() { first - 1 } else { self.read.min(first - 1) };
            (self.newest, self.count) = (self.newest.max(last), self.count + count);
        }
    }

    fn may_hold(&self, number: u64) -> bool {
        !self.is_empty() && self.read < number && number <= self.newest
    }

    fn withdraw(&mut self, number: u64, count: Count) -> Option<()> {
        if self.may_hold(number) {
            self.count = Count {
                notifications: self.count.notifications.checked_sub(count.notifications)?,
                highlights: self.count.highlights.checked_sub(count.highlights)?,
            };
        }
        Some(())
    }

    fn read_upto(&mut self, number: u64) -> Option<()> {
        if number >= self.newest {
            *self = Self::default();
        } else if self.may_hold(number) {
            let unbroken = Count { notifications: self.newest - self.read, highlights: 0 };
            (self.count == unbroken).then_some(())?;
            (self.read, self.count.notifications) = (number, self.newest - number);
        }
        Some(())
    }
}

/// All that one member has not read in one room, before their push rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread {
    /// The room's tally when this was true.
    pub tally: Tally,
    pub main: Backlog,
    /// By root. None is empty.
    pub threads: BTreeMap<OwnedEventId, Backlog>,
    /// Threads beyond [`THREADS_LISTED`], together.
    pub unlisted: Backlog,
}

impl Unread {
    pub fn total(&self) -> Count {
        let threads = self.threads.values().map(|thread| thread.count);
        threads.fold(self.main.count + self.unlisted.count, |sum, count| sum + count)
    }

    /// Keeps the threads with the newest unread events listed.
    pub fn unlist_oldest_threads(&mut self) {
        if self.threads.len() <= THREADS_LISTED {
            return;
        }
        let mut newest = Vec::from_iter(self.threads.values().map(|thread| thread.newest));
        let oldest_listed = *newest.select_nth_unstable(self.threads.len() - THREADS_LISTED).1;
        for (_, old) in self.threads.extract_if(.., |_, thread| thread.newest < oldest_listed) {
            self.unlisted.add(old.read + 1, old.newest, old.count);
        }
    }

    /// The counts after the room's next commit. `None` if only the store can tell, as when the
    /// member has read part of a mixed backlog.
    pub fn after(mut self, commit: &RoomCommit, user: &UserId, ignored: &Ignored) -> Option<Self> {
        let UnreadChanges { raised, withdrawn, thread_marks, hidden_from } = &commit.unread;
        let recounts = raised.iter().any(|alert| alert.number <= self.tally.notifying);
        (!recounts && !hidden_from.contains(user)).then_some(())?;
        self.add_plain_messages(commit, ignored)?;
        for alert in raised {
            let count = alert.count_for(user, ignored);
            let backlog = match &alert.thread {
                _ if count.notifications == 0 => continue,
                // It may be one of those that are counted together.
                Some(root) if !self.unlisted.is_empty() && !self.threads.contains_key(root) => {
                    return None;
                }
                Some(root) => self.threads.entry(root.clone()).or_default(),
                None => &mut self.main,
            };
            backlog.add(alert.number, alert.number, count);
        }
        for alert in withdrawn {
            let backlog = match &alert.thread {
                Some(_) if self.unlisted.may_hold(alert.number) => return None,
                Some(root) => self.threads.get_mut(root),
                None => Some(&mut self.main),
            };
            if let Some(backlog) = backlog {
                backlog.withdraw(alert.number, alert.count_for(user, ignored))?;
            }
        }
        if let Ok(own) = commit.read_marks.binary_search_by_key(&user, |(reader, _)| reader) {
            self.main.read_upto(commit.read_marks[own].1.tally.notifying)?;
        }
        let own = &thread_marks[thread_marks.partition_point(|mark| *mark.user < *user)..];
        for mark in own.iter().take_while(|mark| mark.user == user) {
            self.read_threads(mark)?;
        }
        if !commit.unread.is_empty() {
            self.threads.retain(|_, thread| !thread.is_empty());
            self.unlist_oldest_threads();
        }
        (self.unlisted.is_empty() || self.threads.len() >= THREADS_LISTED).then_some(self)
    }

    /// They are what the tally has gained beyond the commit's alerts.
    fn add_plain_messages(&mut self, commit: &RoomCommit, ignored: &Ignored) -> Option<()> {
        let (before, raised) = (self.tally, &commit.unread.raised);
        self.tally = commit.totals.tally;
        let room_mentions = raised.iter().filter(|alert| alert.everyone == Urgency::Highlight);
        (before.room_mentions + room_mentions.count() as u64 == self.tally.room_mentions)
            .then_some(())?;
        let plain = self.tally.notifying.checked_sub(before.notifying + raised.len() as u64)?;
        let mut senders = commit.timeline.iter().map(|shown| &shown.event.sender);
        if plain > 0 && !ignored.is_empty() && senders.clone().any(|one| ignored.contains(one)) {
            return senders.all(|one| ignored.contains(one)).then_some(());
        }
        let count = Count { notifications: plain, highlights: 0 };
        self.main.add(before.notifying + 1, self.tally.notifying, count);
        Some(())
    }

    fn read_threads(&mut self, mark: &ThreadMark) -> Option<()> {
        match &mark.thread {
            None => (self.threads.values_mut().chain([&mut self.unlisted]))
                .try_for_each(|thread| thread.read_upto(mark.upto)),
            Some(_) if !self.unlisted.is_empty() => None,
            Some(root) => self.threads.get_mut(root).map_or(Some(()), |it| it.read_upto(mark.upto)),
        }
    }
}
