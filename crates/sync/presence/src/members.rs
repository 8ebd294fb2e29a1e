//! The users whom this worker shows to somebody, and their status messages.
//!
//! A local user's message is a row of their account. Each worker that shows the user reads that row itself, and
//! again whenever it has reason to doubt it. The table's copy stands in only until the first read.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use halyard_model::{Hint, Position};
use parking_lot::Mutex;
use ruma::{OwnedUserId, UserId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{Presence, Status, clock::Micros, rolls::Roll, table::Table};

/// Every real stamp is later. A user of whom nothing is known has a made-up one up to this, so that they too have
/// a place in an answer's pages.
pub const UNKNOWN_UPTO: Micros = 1 << u32::BITS;

pub struct Member {
    pub user: OwnedUserId,
    /// The stamp of the last change that viewers must be told of.
    shown_at: AtomicU64,
    is_local: bool,
    inner: Mutex<Inner>,
}

#[derive(Default)]
struct Inner {
    rolls: SmallVec<[Weak<Roll>; 2]>,
    /// With when its read began.
    message: Option<(Micros, Option<Arc<str>>)>,
    is_queued: bool,
    /// How often it has been doubted, and how many of those doubts a read has settled.
    doubts: u32,
    settled: u32,
    /// No read has ended yet, well or badly.
    is_untried: bool,
}

impl Member {
    pub(crate) fn shown_at(&self) -> Micros {
        self.shown_at.load(SeqCst)
    }

    pub(crate) fn made_up_stamp(user: &UserId) -> Micros {
        Micros::from(Hint::of(user.as_str()).0) + 1
    }

    pub(crate) fn is_untried(&self) -> bool {
        self.inner.lock().is_untried
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        let inner = self.inner.lock();
        inner.settled < inner.doubts
    }

    pub(crate) fn status(&self, table: &Table) -> Status {
        let mut status =
            table.get(&self.user).map(|it| it.claim.status.clone()).unwrap_or_default();
        if let Some((_, message)) = &self.inner.lock().message {
            status.message = message.clone();
        }
        status
    }

    pub(crate) fn enrol(&self, roll: &Arc<Roll>) {
        let rolls = &mut self.inner.lock().rolls;
        if rolls.len() == rolls.capacity() {
            rolls.retain(|it| it.strong_count() > 0);
        }
        rolls.push(Arc::downgrade(roll));
    }

    /// Returns the rolls that list the member.
    pub(crate) fn note_change(&self, stamp: Micros) -> Vec<Arc<Roll>> {
        self.shown_at.fetch_max(stamp, SeqCst);
        self.inner.lock().rolls.iter().filter_map(Weak::upgrade).collect()
    }

    /// Whether the account's message, as last read, is not this one.
    pub(crate) fn disagrees_with(&self, message: &Option<Arc<str>>) -> bool {
        self.inner.lock().message.as_ref().is_some_and(|(_, own)| own != message)
    }
}

#[derive(Default)]
pub struct Members {
    by_hint: FxHashMap<Hint, SmallVec<[Arc<Member>; 1]>>,
    /// Whose messages are to be read. It has a lock of its own, so that taking from it holds up no answer.
    doubted: Mutex<VecDeque<Weak<Member>>>,
}

impl Members {
    pub fn get(&self, hint: Hint, user: &UserId) -> Option<&Arc<Member>> {
        self.by_hint.get(&hint)?.iter().find(|it| it.user == user)
    }

    pub fn add(&mut self, user: &UserId, is_local: bool, shown_at: Option<Micros>) -> Arc<Member> {
        let shown_at = shown_at.unwrap_or(Member::made_up_stamp(user)).into();
        let inner = Mutex::new(Inner { is_untried: is_local, ..Inner::default() });
        let member = Arc::new(Member { user: user.into(), shown_at, is_local, inner });
        self.by_hint.entry(Hint::of(user.as_str())).or_default().push(member.clone());
        self.doubt(&member);
        member
    }

    pub fn doubt(&self, member: &Arc<Member>) {
        let mut inner = member.inner.lock();
        inner.doubts += u32::from(member.is_local);
        if member.is_local && !std::mem::replace(&mut inner.is_queued, true) {
            // A change must not wait for the first reads of a worker that has just started.
            match inner.message {
                Some(_) => self.doubted.lock().push_front(Arc::downgrade(member)),
                None => self.doubted.lock().push_back(Arc::downgrade(member)),
            }
        }
    }

    pub fn forget_unlisted(&mut self) {
        self.by_hint.retain(|_, alike| {
            alike.retain(|member| Arc::strong_count(member) > 1);
            !alike.is_empty()
        });
    }
}

/// A read of one account's message. It must be as of a position that the log had reached after this was made.
pub struct Doubt {
    pub member: Arc<Member>,
    began: Micros,
    settles: u32,
}

impl Doubt {
    fn new(member: Arc<Member>, began: Micros) -> Self {
        let settles = member.inner.lock().doubts;
        Self { member, began, settles }
    }
}

impl Presence {
    /// The log has ordered a change of these users' messages.
    pub(crate) fn doubt_messages<'h>(&self, users: impl IntoIterator<Item = &'h Hint>) {
        let members = &self.table.read().members;
        let alike = users.into_iter().filter_map(|hint| members.by_hint.get(hint));
        alike.flatten().for_each(|member| members.doubt(member));
    }

    /// All changes of messages and all gaps up to there have been noted.
    pub fn note_position(&self, position: Position) {
        self.doubted_upto.store(position.0, SeqCst);
    }

    pub(crate) fn doubt_all_messages(&self) {
        let members = &self.table.read().members;
        members.by_hint.values().flatten().for_each(|member| members.doubt(member));
    }

    /// Each must be passed to [`Self::learn_message`] or [`Self::miss_message`].
    pub fn next_doubts(&self, most: usize) -> Vec<Doubt> {
        let (members, began) = (&self.table.read().members, self.clock.now());
        let next = std::iter::from_fn(|| members.doubted.lock().pop_front());
        let begin = |member: Arc<Member>| {
            member.inner.lock().is_queued = false;
            Doubt::new(member, began)
        };
        next.filter_map(|it| it.upgrade()).take(most).map(begin).collect()
    }

    /// For a caller who would rather not wait for its turn.
    pub fn doubt_of(&self, user: &UserId) -> Option<Doubt> {
        let member = self.table.read().members.get(Hint::of(user.as_str()), user)?.clone();
        Some(Doubt::new(member, self.clock.now()))
    }

    /// `row` is `None` if the account has never had a message, and else holds the one that it has now.
    pub fn learn_message(&self, doubt: &Doubt, row: Option<Option<&str>>) {
        let &Doubt { ref member, began, settles } = doubt;
        let message = Status::message(row.flatten());
        let learn = || {
            let mut inner = member.inner.lock();
            let is_later = inner.message.as_ref().is_none_or(|(last, _)| *last <= began);
            (inner.is_untried, inner.settled) = (false, inner.settled.max(settles));
            is_later.then(|| inner.message.replace((began, message.clone())))
        };
        // Most users have none, and then no answer changes.
        if row.is_none()
            && let table = self.table.read()
            && member.status(&table).message.is_none()
        {
            return drop(learn());
        }
        self.change(|table| {
            // After a first read, it is unknown what another worker has shown.
            if learn().is_some_and(|former| former.is_none_or(|(_, former)| former != message)) {
                table.stamp += 1;
                table.tell_viewers(member, table.stamp);
            }
        });
    }

    /// The read has failed. The caller is to [repeat](Self::doubt_again) it after a while.
    pub fn miss_message(&self, doubt: &Doubt) {
        doubt.member.inner.lock().is_untried = false;
    }

    pub fn doubt_again(&self, Doubt { member, .. }: Doubt) {
        self.table.read().members.doubt(&member);
    }
}
