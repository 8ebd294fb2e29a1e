//! A member's unread counts, and how a commit changes them.
//!
//! The store counts once, when the member is loaded. From then on a worker puts each commit's
//! [alerts](Alert) to the member's rules, and adds. Where that cannot tell, it asks the store again.

use std::{borrow::Cow, collections::BTreeMap};

use ruma::{OwnedEventId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{Alert, CountingRules, RoomCommit, Tally, Thread};

/// How many of a member's unread threads a device is told of one by one.
pub const THREADS_LISTED: usize = 100;
/// How many are counted apart until a device asks for them.
pub const THREADS_LISTED_UNASKED: usize = 4;
/// The store counts more alerts than this sooner than a worker tries them.
const MOST_ALERTS_TRIED: u64 = 1024;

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
    /// The alerts of its timeline, or none if each is [plain](Alert::plain).
    pub raised: Vec<Alert>,
    /// Earlier alerts, as they were and as they now are. Most are of events that it redacts.
    pub amended: Vec<(Alert, Alert)>,
    /// In the order of users.
    pub thread_marks: Vec<ThreadMark>,
    /// Any count may have changed, in a way that only the store can tell.
    pub recounts_all: bool,
    /// A member who has given up a watch. If they set it again, it starts anew.
    pub unwatched_by: Option<OwnedUserId>,
    /// The last of the alerts that it purges, or 0.
    pub purged_upto: u64,
}

impl UnreadChanges {
    pub fn is_empty(&self) -> bool {
        self.raised.is_empty()
            && self.thread_marks.is_empty()
            && self.unwatched_by.is_none()
            && !self.amends()
    }

    /// Whether earlier events may now count otherwise.
    pub fn amends(&self) -> bool {
        self.recounts_all || self.purged_upto > 0 || !self.amended.is_empty()
    }
}

/// What is unread in the main timeline or in one thread: some of the numbers in `read+1..=newest`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    pub read: u64,
    pub newest: u64,
    pub count: Count,
    /// Bit `n` says whether `newest - n` counts. So a receipt that lags a little needs no store.
    pub last_notifications: u64,
    pub last_highlights: u64,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.count.notifications == 0
    }

    /// Adds each number after `after`, up to `upto`.
    pub fn add(&mut self, after: u64, upto: u64, urgency: Urgency) {
        let (Count { notifications, highlights }, length) = (urgency.count(), upto - after);
        let count =
            Count { notifications: notifications * length, highlights: highlights * length };
        let (last_notifications, last_highlights) =
            (ones(count.notifications), ones(count.highlights));
        self.merge(Self { read: after, newest: upto, count, last_notifications, last_highlights });
    }

    fn merge(&mut self, other: Self) {
        if other.is_empty() {
            return;
        }
        if self.is_empty() {
            return *self = other;
        }
        let newest = self.newest.max(other.newest);
        let both = |bits: fn(&Self) -> u64| {
            shifted(bits(self), newest - self.newest) | shifted(bits(&other), newest - other.newest)
        };
        *self = Self {
            read: self.read.min(other.read),
            newest,
            count: self.count + other.count,
            last_notifications: both(|it| it.last_notifications),
            last_highlights: both(|it| it.last_highlights),
        };
    }

    fn may_hold(&self, number: u64) -> bool {
        !self.is_empty() && self.read < number && number <= self.newest
    }

    fn withdraw(&mut self, number: u64, count: Count) -> Option<()> {
        self.count = Count {
            notifications: self.count.notifications.checked_sub(count.notifications)?,
            highlights: self.count.highlights.checked_sub(count.highlights)?,
        };
        self.keep_last(!shifted(1, self.newest - number));
        Some(())
    }

    fn read_upto(&mut self, number: u64) -> Option<()> {
        if number >= self.newest {
            *self = Self::default();
        } else if self.may_hold(number) {
            let left = self.newest - number;
            let unbroken = Count { notifications: self.newest - self.read, highlights: 0 };
            self.keep_last(ones(left));
            self.count = match left <= u64::BITS.into() {
                true => Count {
                    notifications: self.last_notifications.count_ones().into(),
                    highlights: self.last_highlights.count_ones().into(),
                },
                false => (self.count == unbroken)
                    .then_some(Count { notifications: left, highlights: 0 })?,
            };
            self.read = number;
        }
        Some(())
    }

    fn keep_last(&mut self, bits: u64) {
        self.last_notifications &= bits;
        self.last_highlights &= bits;
    }
}

fn shifted(bits: u64, by: u64) -> u64 {
    if by < u64::BITS.into() { bits << by } else { 0 }
}

fn ones(count: u64) -> u64 {
    !shifted(u64::MAX, count)
}

/// All that one member has not read in one room, under their rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread {
    /// The room's tally when this was true.
    pub tally: Tally,
    pub main: Backlog,
    /// By root. None is empty, and each has all that counts in its thread.
    pub threads: BTreeMap<OwnedEventId, Backlog>,
    /// The other threads, together.
    pub unlisted: Backlog,
    /// The member has read no reply after this number by a mark for its own thread.
    pub read_in_threads: u64,
    /// No unread alert that the rules silence has a higher number. It is 0 if there is none.
    pub silenced_in_main: u64,
    pub silenced_in_threads: u64,
    /// All the rules' watches apply to the alerts after this number, if that is known.
    pub watched_after: Option<u64>,
}

impl Unread {
    pub fn total(&self) -> Count {
        let threads = self.threads.values().map(|thread| thread.count);
        threads.fold(self.main.count + self.unlisted.count, |sum, count| sum + count)
    }

    /// The same under `new` rules, if it takes no store to tell. It was counted under `old` ones.
    pub fn under_other_rules(
        &self,
        old: Option<&CountingRules>,
        new: Option<&CountingRules>,
    ) -> Option<Self> {
        let is_all_silenced = old.is_none()
            && self.total().highlights == 0
            && new.is_some_and(CountingRules::notify_only_of_highlights);
        let newest = |it: &Backlog| if it.is_empty() { 0 } else { it.newest };
        let in_threads = self.threads.values().chain([&self.unlisted]).map(newest);
        (self.is_all_read() || is_all_silenced).then(|| Self {
            tally: self.tally,
            read_in_threads: self.read_in_threads,
            silenced_in_main: self.silenced_in_main.max(newest(&self.main)),
            silenced_in_threads: in_threads.fold(self.silenced_in_threads, u64::max),
            ..Self::default()
        })
    }

    /// Whether it may count an alert with a lower number.
    pub fn may_have_before(&self, number: u64) -> bool {
        let mut all = self.threads.values().chain([&self.main, &self.unlisted]);
        all.any(|it| !it.is_empty() && it.read + 1 < number)
    }

    /// Then the counts are zero under any rules.
    pub fn is_all_read(&self) -> bool {
        self.total().notifications == 0 && self.silenced_in_main.max(self.silenced_in_threads) == 0
    }

    /// Whether it lists every unread thread, or the [`THREADS_LISTED`] with the newest unread events.
    pub fn lists_newest_threads(&self) -> bool {
        // A thread whose newest reply was redacted may be older than it seems.
        let is_newer =
            |it: &Backlog| it.newest > self.unlisted.newest && it.last_notifications & 1 == 1;
        self.unlisted.is_empty()
            || self.threads.len() >= THREADS_LISTED && self.threads.values().all(is_newer)
    }

    /// The counts after the room's next commit. `None` if only the store can tell, as when the
    /// member has read part of a long and mixed backlog.
    pub fn after(
        mut self,
        commit: &RoomCommit,
        user: &UserId,
        own_rules: Option<&CountingRules>,
    ) -> Option<Self> {
        let UnreadChanges {
            raised,
            amended,
            thread_marks,
            recounts_all,
            unwatched_by,
            purged_upto,
        } = &commit.unread;
        (!recounts_all && unwatched_by.as_deref() != Some(user)).then_some(())?;
        let rules = CountingRules::or_default(own_rules);
        let watched_after = self.watched_after.unwrap_or(u64::MAX);
        let urgency = |alert: &Alert| {
            let is_sure = alert.number > watched_after
                || !rules.watches().any(|it| alert.watches.contains(&it));
            is_sure.then(|| rules.urgency(alert, user))
        };
        let before = std::mem::replace(&mut self.tally, commit.totals.tally).notifying;
        let gained = self.tally.notifying.checked_sub(before)?;
        if *purged_upto > 0 {
            let mut all =
                [&mut self.main, &mut self.unlisted].into_iter().chain(self.threads.values_mut());
            all.try_for_each(|backlog| backlog.read_upto(*purged_upto))?;
        }
        for (was, is) in amended {
            match (urgency(was)?, urgency(is)?) {
                (old, new) if old == new => {}
                (old, Urgency::Silent) => self.withdraw(is, old.count())?,
                _ => return None,
            }
        }
        if raised.is_empty() && own_rules.is_none() {
            self.main.add(before, self.tally.notifying, Urgency::Notify);
        } else if gained > 0 {
            let alerts = (gained <= MOST_ALERTS_TRIED).then(|| match raised.is_empty() {
                true => Cow::Owned(commit.plain_alerts(before).collect()),
                false => Cow::Borrowed(&raised[..]),
            });
            let alerts = alerts.filter(|alerts| alerts.len() as u64 == gained)?;
            for alert in alerts.iter() {
                self.add(alert, urgency(alert)?);
            }
        }
        if let Ok(own) = commit.read_marks.binary_search_by_key(&user, |(reader, _)| reader) {
            let upto = commit.read_marks[own].1.tally.notifying;
            self.main.read_upto(upto)?;
            self.silenced_in_main *= u64::from(self.silenced_in_main > upto);
        }
        let own = &thread_marks[thread_marks.partition_point(|mark| *mark.user < *user)..];
        for mark in own.iter().take_while(|mark| mark.user == user) {
            self.read_threads(mark)?;
        }
        if !commit.unread.is_empty() {
            self.threads.retain(|_, thread| !thread.is_empty());
            self.unlist_oldest_threads();
        }
        Some(self)
    }

    fn add(&mut self, alert: &Alert, urgency: Urgency) {
        let backlog = match &alert.thread {
            _ if urgency == Urgency::Silent => return self.note_silenced(alert),
            None => &mut self.main,
            Some(Thread { root, first })
                if self.unlisted.is_empty() || *first > self.unlisted.newest =>
            {
                self.threads.entry(root.clone()).or_default()
            }
            Some(Thread { root, .. }) => self.threads.get_mut(root).unwrap_or(&mut self.unlisted),
        };
        backlog.add(alert.number - 1, alert.number, urgency);
    }

    fn note_silenced(&mut self, alert: &Alert) {
        let newest = match alert.thread {
            None => &mut self.silenced_in_main,
            Some(_) => &mut self.silenced_in_threads,
        };
        *newest = alert.number.max(*newest);
    }

    fn withdraw(&mut self, alert: &Alert, count: Count) -> Option<()> {
        let backlog = match alert.thread.as_ref().map(|thread| self.threads.get_mut(&thread.root)) {
            None => &mut self.main,
            Some(Some(listed)) => listed,
            Some(None)
                if alert.number <= self.read_in_threads && self.unlisted.may_hold(alert.number) =>
            {
                return None;
            }
            Some(None) => &mut self.unlisted,
        };
        if backlog.may_hold(alert.number) {
            backlog.withdraw(alert.number, count)?;
            self.note_silenced(alert);
        }
        Some(())
    }

    fn read_threads(&mut self, mark: &ThreadMark) -> Option<()> {
        match mark.thread.as_ref().map(|root| self.threads.get_mut(root)) {
            Some(listed) => {
                self.read_in_threads = self.read_in_threads.max(mark.upto);
                match listed {
                    Some(listed) => listed.read_upto(mark.upto),
                    None => self.unlisted.is_empty().then_some(()),
                }
            }
            None => {
                self.silenced_in_threads *= u64::from(self.silenced_in_threads > mark.upto);
                let mut all = self.threads.values_mut().chain([&mut self.unlisted]);
                all.try_for_each(|thread| thread.read_upto(mark.upto))
            }
        }
    }

    fn unlist_oldest_threads(&mut self) {
        if self.threads.len() <= THREADS_LISTED {
            return;
        }
        let mut newest = Vec::from_iter(self.threads.values().map(|thread| thread.newest));
        let oldest_listed = *newest.select_nth_unstable(self.threads.len() - THREADS_LISTED).1;
        for (_, old) in self.threads.extract_if(.., |_, thread| thread.newest < oldest_listed) {
            self.unlisted.merge(old);
        }
    }
}

impl RoomCommit {
    /// Its timeline's alerts if all are plain. `before` is the room's tally before it.
    pub fn plain_alerts(&self, before: u64) -> impl Iterator<Item = Alert> {
        let live = self.timeline.iter().filter(|shown| !shown.backfill);
        let alerts = live.filter_map(|shown| Alert::plain(0, &shown.event, self.totals.joined));
        alerts.zip(before + 1..).map(|(alert, number)| Alert { number, ..alert })
    }
}
