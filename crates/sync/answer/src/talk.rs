//! The usual news of a room: a few messages, receipts or typists, for a member who has stayed.
//!
//! Nearly every answer is of this kind, so it is picked straight from the room's commits, with no
//! copy and no wait. [`Talk::of`] decides nothing that is hard. It gives up at whatever the room's
//! [update](crate::RoomUpdate) would have to leave out, cut short or read, and where it does not,
//! the two are rendered to the same bytes.

use std::sync::Arc;

use halyard_model::{Position, Receipt, Unread};
use halyard_protocol::{At, Viewer};
use ruma::{OwnedUserId, RoomId};

use crate::{Placed, Prepared, Question, SentTyping, Several, Shown};

/// Of one room's events, as JSON. More belongs on the budget for answers.
const MOST_BYTES: usize = 24 << 10;
const MOST_RECEIPTS: usize = 32;

/// What a filter or a list asks of a room, where it picks no events by their sender or type.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    pub(crate) limit: usize,
    /// The senders' member events come along.
    pub(crate) is_lazy: bool,
    pub(crate) typing: bool,
    pub(crate) receipts: bool,
    pub(crate) by_thread: bool,
}

/// What is in memory of a room whose state and keys have not changed since the token, and to which
/// the user was joined then.
pub trait Lately {
    fn id(&self) -> &RoomId;

    fn viewer(&self) -> Viewer<'_>;

    /// Every commit in the question's range, oldest first.
    fn commits(&self) -> impl Iterator<Item = &Prepared>;

    /// Unless it would have to be read.
    fn member(&self, user: &str) -> Option<&Arc<Shown>>;

    /// Who is typing, and when that last changed. All of them are joined.
    fn typing(&self) -> Option<At<impl Iterator<Item = &OwnedUserId>>>;

    /// Under the user's rules.
    fn unread(&self) -> &Unread;
}

#[derive(Debug)]
pub struct Talk<'a> {
    pub(crate) id: &'a RoomId,
    pub(crate) terms: Terms,
    /// Oldest first.
    pub(crate) events: Several<&'a Placed>,
    /// Their member events, in the order of their ids.
    pub(crate) senders: Several<&'a Shown>,
    /// Everyone now typing, if that changed.
    pub(crate) typing: Option<Several<&'a OwnedUserId>>,
    /// Oldest first.
    pub(crate) receipts: Several<&'a Receipt>,
    pub(crate) unread: &'a Unread,
}

impl<'a> Talk<'a> {
    /// `None` if the news is not of the usual kind.
    pub fn of(question: &Question, terms: Terms, room: &'a impl Lately) -> Option<Self> {
        let (since, unread) = (question.since.position()?, room.unread());
        let (events, senders, receipts) = Default::default();
        let mut talk =
            Self { id: room.id(), terms, events, senders, typing: None, receipts, unread };
        (!terms.by_thread || unread.lists_newest_threads()).then_some(())?;
        for commit in room.commits() {
            (!(commit.gap || commit.withdraws || commit.has_late_sticky)).then_some(())?;
            for placed in &commit.timeline {
                talk.add_event(question, room, commit, placed)?;
            }
            for receipt in &commit.receipts {
                talk.add_receipt(question, receipt)?;
            }
        }
        let bytes = talk.events.iter().map(|it| &it.shown).chain(talk.senders.iter().copied());
        (bytes.map(|shown| shown.event.bytes()).sum::<usize>() <= MOST_BYTES).then_some(())?;
        talk.senders.sort_unstable_by_key(|member| &member.event.state_key);
        if terms.typing {
            talk.typing = typists(question, room, since);
        }
        Some(talk)
    }

    pub fn sent_typing(all: &[Self]) -> impl SentTyping<'a> {
        all.iter().filter_map(|room| Some((room.id, room.typing.as_ref()?.is_empty())))
    }

    pub fn has_news(&self) -> bool {
        !self.events.is_empty() || self.has_signals()
    }

    pub(crate) fn has_signals(&self) -> bool {
        self.typing.is_some() || !self.receipts.is_empty()
    }

    fn add_event(
        &mut self,
        question: &Question,
        room: &'a impl Lately,
        commit: &'a Prepared,
        placed: &'a Placed,
    ) -> Option<()> {
        let (entry, event) = (&placed.entry, &placed.shown.event);
        let is_plain = self.events.len() < self.terms.limit
            && !(entry.event.backfill || entry.erased.is_some())
            && event.state_key.is_none()
            && !question.settings.ignores(&event.sender)
            && room.viewer().can_see(entry);
        is_plain.then(|| self.events.push(placed))?;
        let is_sender = |it: &Shown| it.event.state_key.as_deref() == Some(event.sender.as_str());
        if self.terms.is_lazy && !self.senders.iter().any(|known| is_sender(known)) {
            let brought = commit.sender.as_ref().filter(|member| is_sender(member));
            let member = brought.or_else(|| room.member(event.sender.as_str()))?;
            (!member.is_tombstone()).then(|| self.senders.push(member))?;
        }
        Some(())
    }

    fn add_receipt(&mut self, question: &Question, receipt: &'a Receipt) -> Option<()> {
        let is_own = receipt.user == question.user;
        let is_shown = self.terms.receipts
            && (is_own || !receipt.private)
            && !question.settings.ignores(&receipt.user);
        match is_shown {
            true => (self.receipts.len() < MOST_RECEIPTS).then(|| self.receipts.push(receipt)),
            // The user's own may have changed the counts all the same.
            false => (!is_own).then_some(()),
        }
    }
}

fn typists<'a>(
    question: &Question,
    room: &'a impl Lately,
    since: Position,
) -> Option<Several<&'a OwnedUserId>> {
    let (mut typists, mut is_changed) = (Several::new(), true);
    if let Some(At { position, value }) = room.typing() {
        typists.extend(value.filter(|user| !question.settings.ignores(user)));
        is_changed = position > since;
    }
    let shows_any = question.typing_rooms.has(room.id());
    let is_news = if typists.is_empty() { shows_any } else { is_changed || !shows_any };
    is_news.then_some(typists)
}
