//! Who is typing, and in which rooms a device has been told of it.
//!
//! No store keeps typing, so a worker that starts knows of none, and cannot tell what ended while it
//! was away. Instead each token names the rooms in which its device shows someone typing, and any
//! worker that knows of nobody typing in one of them says so.

use halyard_model::{Hint, Position};
use ruma::{OwnedUserId, RoomId};

use crate::{Few, Question, RoomSource, RoomUpdate, Section};

/// Each makes the token four bytes longer.
pub(crate) const MOST_TYPING_ROOMS: usize = 64;

/// The rooms in which a device shows someone typing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TypingRooms(Few<Hint>);

impl TypingRooms {
    pub fn hints(&self) -> &[Hint] {
        &self.0
    }

    /// Takes in the lists that are about to be sent, and withholds those that it has no place for.
    pub fn take_in(&mut self, rooms: &mut [RoomUpdate]) {
        for RoomUpdate { id, section } in rooms {
            let Section::Join(_, joined) = section else { continue };
            let Some(typists) = &joined.typing else { continue };
            let hint = Hint::of(id.as_str());
            match (self.0.binary_search(&hint), typists.is_empty()) {
                (Ok(place), true) => _ = self.0.remove(place),
                (Err(_), false) if self.0.len() == MOST_TYPING_ROOMS => joined.typing = None,
                (Err(place), false) => self.0.insert(place, hint),
                (Ok(_), false) | (Err(_), true) => {}
            }
        }
    }

    pub(crate) fn has(&self, room: &RoomId) -> bool {
        !self.0.is_empty() && self.0.contains(&Hint::of(room.as_str()))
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
    is_shown: impl Fn(&OwnedUserId) -> bool,
) -> Option<Vec<OwnedUserId>> {
    let shows_any = question.typing_rooms.has(room.id());
    let mut typists = Vec::new();
    if let Some(typing) = room.typing() {
        let mut shown = typing.value.filter(|user| is_shown(user)).peekable();
        let is_unchanged = since.is_some_and(|since| typing.position <= since);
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
