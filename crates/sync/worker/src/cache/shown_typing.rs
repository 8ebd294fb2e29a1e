//! Compares the typing that a device shows with what this worker knows.

use halyard_answer::{Few, SentTyping, Several, ShownTyping, TypingRooms};
use halyard_model::{Hint, Position};
use ruma::RoomId;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::memberships::Memberships;

/// One room's typing, without the names.
pub struct TypingOutline {
    /// When the last typist's time runs out.
    pub until: Option<Instant>,
    /// Of the typists whose ending the log has yet to record.
    pub oldest_notice: Option<Position>,
    /// The list has not changed after this.
    pub changed: Position,
}

/// Rooms in which someone is typing at least until a moment, unless they change after a position.
///
/// A device shows typing in the same rooms for many polls, and each room that is looked at is cold.
#[derive(Default)]
pub struct Ongoing {
    /// Sorted.
    hints: SmallVec<[Hint; 12]>,
    until: Option<Instant>,
    upto: Position,
    /// None of their typists' notices is older.
    oldest_notice: Option<Position>,
}

impl TypingOutline {
    fn goes_on(&self, now: Instant) -> bool {
        self.until > Some(now)
    }
}

impl Ongoing {
    /// Keeps what is still known of the `shown` rooms at `upto`.
    fn bring_forward(
        &mut self,
        rooms: &Memberships,
        shown: &TypingRooms,
        upto: Position,
        now: Instant,
    ) {
        // A token that lists no rooms has the oldest notice instead, so that must be exact.
        let may_be_unlisted = shown.hints().len() > ShownTyping::MOST_LISTED / 2;
        if self.until <= Some(now) || upto < self.upto || may_be_unlisted {
            self.hints.clear();
        }
        if !self.hints.is_empty() {
            let changed = rooms.among_changed(self.upto, [].into_iter()).map(|room| room.hint);
            let changed =
                Several::from_iter(changed.filter(|hint| self.hints.binary_search(hint).is_ok()));
            self.hints.retain(|hint| {
                !changed.contains(hint) && shown.hints().binary_search(hint).is_ok()
            });
        }
        if self.hints.is_empty() {
            (self.until, self.oldest_notice) = (None, None);
        }
        self.upto = upto;
    }

    fn add(&mut self, place: usize, hint: Hint, typing: &TypingOutline) {
        self.hints.insert(place, hint);
        self.until = self.until.into_iter().chain(typing.until).min();
        self.oldest_notice = self.oldest_notice.into_iter().chain(typing.oldest_notice).min();
    }
}

#[derive(Default)]
pub struct TypingReview {
    /// Stands in for the list that a token lacks.
    assumed: TypingRooms,
    /// Where the device may show typing once it is told what has ended.
    going_on: TypingRooms,
    /// Those of its hints that stand for several of the user's rooms.
    ambiguous: Few<Hint>,
    /// Of the typists in those rooms.
    oldest_notice: Option<Position>,
}

impl TypingReview {
    /// With the rooms in which the device must be told that nobody is typing. A room that the user
    /// has left is not among them.
    pub fn new<'a>(
        rooms: &'a Memberships,
        shown: &ShownTyping,
        since: Position,
        upto: Position,
    ) -> (Self, Few<&'a RoomId>) {
        match shown {
            ShownTyping::Listed(shown) => Self::of_listed(rooms, shown, upto),
            ShownTyping::Unlisted { after } => {
                Self::of_unlisted(rooms, since, upto, *after < rooms.heard_after)
            }
        }
    }

    fn of_listed<'a>(
        rooms: &'a Memberships,
        shown: &TypingRooms,
        upto: Position,
    ) -> (Self, Few<&'a RoomId>) {
        if shown.hints().is_empty() {
            return Default::default();
        }
        let (mut known, mut ended, now) = (rooms.typing.borrow_mut(), Few::new(), Instant::now());
        known.bring_forward(rooms, shown, upto, now);
        for hint in shown.hints() {
            let Err(place) = known.hints.binary_search(hint) else { continue };
            let alike = rooms.followed(*hint);
            match alike.clone().map(|room| room.typing_outline(upto)).find(|it| it.goes_on(now)) {
                Some(typing) => known.add(place, *hint, &typing),
                None => ended.extend(alike.map(|room| &*room.id)),
            }
        }
        let (going_on, oldest_notice) =
            (known.hints.iter().copied().collect(), known.oldest_notice);
        let ambiguous = ambiguous(rooms, &going_on);
        (Self { assumed: TypingRooms::default(), going_on, ambiguous, oldest_notice }, ended)
    }

    /// The device is taken to show typing wherever there is some, or may have been at `since`.
    fn of_unlisted(
        rooms: &Memberships,
        since: Position,
        upto: Position,
        shows_unheard: bool,
    ) -> (Self, Few<&RoomId>) {
        let now = Instant::now();
        let all =
            rooms.all_followed().map(|(hint, room)| (hint, &*room.id, room.typing_outline(upto)));
        let is_stale = |typing: &TypingOutline| shows_unheard || typing.changed > since;
        let all = Vec::from_iter(all.filter(|(.., it)| it.oldest_notice.is_some() || is_stale(it)));
        // Only a list can remember that the device was told of an ending that has no position yet.
        let can_list =
            all.iter().filter(|(.., it)| it.goes_on(now)).count() <= ShownTyping::MOST_LISTED;
        let (mut going_on, mut ended) = (Vec::new(), Few::new());
        for (hint, room, typing) in &all {
            match !typing.goes_on(now) && (can_list || is_stale(typing)) {
                true => ended.push(*room),
                false => going_on.push(*hint),
            }
        }
        let going_on = going_on.into_iter().collect();
        let review = Self {
            assumed: all.iter().map(|(hint, ..)| *hint).collect(),
            ambiguous: ambiguous(rooms, &going_on),
            going_on,
            oldest_notice: all.iter().filter_map(|(.., typing)| typing.oldest_notice).min(),
        };
        (review, ended)
    }

    /// The rooms in which the device may show typing now.
    pub fn shown<'a>(&'a self, shown: &'a ShownTyping) -> &'a TypingRooms {
        match shown {
            ShownTyping::Listed(rooms) => rooms,
            ShownTyping::Unlisted { .. } => &self.assumed,
        }
    }

    /// What the device shows once it has been sent `lists`, which were made from `notices`.
    pub fn after<'a>(
        &self,
        lists: impl SentTyping<'a>,
        notices: impl Iterator<Item = Position>,
    ) -> ShownTyping {
        let mut shown = self.going_on.clone();
        shown.take_in(lists, &self.ambiguous);
        let oldest = notices.chain(self.oldest_notice).min();
        ShownTyping::new(shown, oldest.map(Position::previous).unwrap_or_default())
    }
}

fn ambiguous(rooms: &Memberships, shown: &TypingRooms) -> Few<Hint> {
    let is_ambiguous = |hint: &Hint| rooms.has_alike && rooms.followed(*hint).count() > 1;
    shown.hints().iter().copied().filter(is_ambiguous).collect()
}
