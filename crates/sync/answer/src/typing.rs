//! Who is typing, and in which rooms a device has been told of it.
//!
//! No store keeps typing, so a worker that starts knows of none, and cannot tell what ended while it
//! was away. Instead each token names the rooms in which its device shows someone typing, and any
//! worker that knows of nobody typing in one of them says so. Where they are too many, the
//! worker assumes the worst from what it knows.

use halyard_model::{Hint, Position};
use ruma::{OwnedUserId, RoomId};

use crate::{Few, Question, RoomSource, RoomUpdate, Section};

/// What a token says of the typing that its device shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShownTyping {
    Listed(TypingRooms),
    /// In too many rooms to list, and only from notices after this position.
    Unlisted {
        after: Position,
    },
}

impl ShownTyping {
    /// Each makes the token four bytes longer.
    pub const MOST_LISTED: usize = 64;

    /// For a device that shows typing in `rooms`, from notices after `after`.
    pub fn new(rooms: TypingRooms, after: Position) -> Self {
        if rooms.0.len() <= Self::MOST_LISTED {
            Self::Listed(rooms)
        } else {
            Self::Unlisted { after }
        }
    }
}

impl Default for ShownTyping {
    fn default() -> Self {
        Self::Listed(TypingRooms::default())
    }
}

/// The rooms in which a device may show someone typing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TypingRooms(Few<Hint>);

impl TypingRooms {
    pub fn hints(&self) -> &[Hint] {
        &self.0
    }

    /// Takes in the lists that are about to be sent.
    pub fn take_in(&mut self, rooms: &[RoomUpdate]) {
        for RoomUpdate { id, section } in rooms {
            let Section::Join(_, joined) = section else { continue };
            let Some(typists) = &joined.typing else { continue };
            let hint = Hint::of(id.as_str());
            match (self.0.binary_search(&hint), typists.is_empty()) {
                (Ok(place), true) => _ = self.0.remove(place),
                (Err(place), false) => self.0.insert(place, hint),
                (Ok(_), false) | (Err(_), true) => {}
            }
        }
    }

    pub(crate) fn has(&self, room: &RoomId) -> bool {
        !self.0.is_empty() && self.0.binary_search(&Hint::of(room.as_str())).is_ok()
    }
}

impl FromIterator<Hint> for TypingRooms {
    fn from_iter<I: IntoIterator<Item = Hint>>(hints: I) -> Self {
        let mut hints: Few<_> = hints.into_iter().collect();
        hints.sort_unstable();
        Self(hints)
    }
}

/// Everyone now typing, unless the device shows just them. `since` is `None` for a room that is
/// new to the device.
pub(crate) fn typists(
    question: &Question<'_>,
    room: &impl RoomSource,
    since: Option<Position>,
    has_ignored_changed: bool,
    is_shown: impl Fn(&OwnedUserId) -> bool,
) -> Option<Vec<OwnedUserId>> {
    let shows_any = question.typing_rooms.has(room.id());
    let mut typists = Vec::new();
    if let Some(typing) = room.typing() {
        let mut shown = typing.value.filter(|user| is_shown(user)).peekable();
        let is_unchanged =
            !has_ignored_changed && since.is_some_and(|since| typing.position <= since);
        if shows_any && is_unchanged && shown.peek().is_some() {
            return None;
        }
        typists.extend(shown.cloned());
    }
    // Nothing ends the typing that a device shows in a room which its user has left.
    let left_earlier = |token| question.viewer(room).upto(token).last_stay_end().is_some();
    let returns = since.is_none() && question.since.position().is_some_and(left_earlier);
    (shows_any || returns || !typists.is_empty()).then_some(typists)
}
