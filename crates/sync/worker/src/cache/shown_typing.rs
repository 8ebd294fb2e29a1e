//! Compares the typing that a device shows with what this worker knows.

use halyard_answer::{Few, SentTyping, Several, ShownTyping, TypingRooms};
use halyard_model::{Hint, Position};
use ruma::RoomId;

use super::memberships::Memberships;

/// One room's typing, without the names.
pub struct TypingOutline {
    /// Someone's time has not run out.
    pub goes_on: bool,
    /// Of the typists whose ending the log has yet to record.
    pub oldest_notice: Option<Position>,
    /// The list has not changed after this.
    pub changed: Position,
}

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
        let (mut going_on, mut ended, mut oldest_notice) = (Several::new(), Few::new(), None);
        for hint in shown.hints() {
            let alike = rooms.followed(*hint);
            match alike.clone().map(|room| room.typing_outline(upto)).find(|typing| typing.goes_on)
            {
                Some(typing) => {
                    going_on.push(*hint);
                    oldest_notice = oldest_notice.into_iter().chain(typing.oldest_notice).min();
                }
                None => ended.extend(alike.map(|room| &*room.id)),
            }
        }
        let going_on = going_on.into_iter().collect();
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
        let all =
            rooms.all_followed().map(|(hint, room)| (hint, &*room.id, room.typing_outline(upto)));
        let is_stale = |typing: &TypingOutline| shows_unheard || typing.changed > since;
        let all = Vec::from_iter(all.filter(|(.., it)| it.oldest_notice.is_some() || is_stale(it)));
        // Only a list can remember that the device was told of an ending that has no position yet.
        let can_list = all.iter().filter(|(.., it)| it.goes_on).count() <= ShownTyping::MOST_LISTED;
        let (mut going_on, mut ended) = (Vec::new(), Few::new());
        for (hint, room, typing) in &all {
            match !typing.goes_on && (can_list || is_stale(typing)) {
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
    shown.hints().iter().copied().filter(|hint| rooms.followed(*hint).count() > 1).collect()
}
