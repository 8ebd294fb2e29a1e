//! Who is typing, and in which rooms a device has been told of it.
//!
//! No store keeps typing, so a worker that starts knows of none, and cannot tell what ended while it
//! was away. Instead each token names the rooms in which its device shows someone typing, and any
//! worker that knows of nobody typing in one of them says so. Where they are too many, the
//! worker assumes the worst from what it knows.

use std::sync::Arc;

use halyard_model::{Hint, MEMBER, Membership, Position, Result, StateKey};
use ruma::{OwnedUserId, RoomId, UserId};
use smallvec::SmallVec;

use crate::{Question, RoomSource, Step, paged::steps_about};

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
pub struct TypingRooms(SmallVec<[Hint; 12]>);

/// The rooms whose typists an answer lists, each with whether there are none.
pub trait SentTyping<'a>: Iterator<Item = (&'a RoomId, bool)> + Clone {}

impl<'a, Lists: Iterator<Item = (&'a RoomId, bool)> + Clone> SentTyping<'a> for Lists {}

impl TypingRooms {
    pub fn hints(&self) -> &[Hint] {
        &self.0
    }

    /// Takes in the lists that are about to be sent. A hint of `ambiguous` stands for several of the
    /// user's rooms, so one empty list does not end it.
    pub fn take_in<'a>(&mut self, lists: impl SentTyping<'a>, ambiguous: &[Hint]) {
        let lists = lists.map(|(room, is_empty)| (is_empty, Hint::of(room.as_str())));
        for (_, hint) in lists.clone().filter(|(is_empty, it)| *is_empty && !ambiguous.contains(it))
        {
            _ = self.0.binary_search(&hint).map(|place| self.0.remove(place));
        }
        for (_, hint) in lists.filter(|(is_empty, _)| !is_empty) {
            _ = self.0.binary_search(&hint).map_err(|place| self.0.insert(place, hint));
        }
    }

    pub fn has(&self, room: &RoomId) -> bool {
        !self.0.is_empty() && self.0.binary_search(&Hint::of(room.as_str())).is_ok()
    }
}

impl FromIterator<Hint> for TypingRooms {
    fn from_iter<I: IntoIterator<Item = Hint>>(hints: I) -> Self {
        let mut hints: SmallVec<_> = hints.into_iter().collect();
        hints.sort_unstable();
        hints.dedup();
        Self(hints)
    }
}

/// Every member now typing, unless the device shows just them. `since` is `None` for a room that is
/// new to the device.
pub(crate) async fn typists(
    question: &Question<'_>,
    room: &impl RoomSource,
    since: Option<Position>,
    has_ignored_changed: bool,
    is_shown: impl Fn(&OwnedUserId) -> bool,
) -> Result<Option<Vec<OwnedUserId>>> {
    let shows_any = question.typing_rooms.has(room.id());
    let mut typists = Vec::new();
    if let Some(typing) = room.typing().filter(|typing| typing.value.clone().next().is_some()) {
        let users = typing.value.clone();
        let keys = move || users.map(StateKey::member).collect();
        let steps = steps_about(room, since.unwrap_or(question.upto), question.upto, keys).await?;
        let absent = room.absent_typists().await?;
        let mut has_moved = false;
        for user in typing.value.filter(|user| is_shown(user)) {
            let has_joined = is_last_move_a_join(&steps, user);
            has_moved |= has_joined.is_some();
            if has_joined.unwrap_or_else(|| !absent.contains(&user)) {
                typists.push(user.clone());
            }
        }
        let is_unchanged = !(has_ignored_changed || has_moved) && Some(typing.position) <= since;
        if shows_any && is_unchanged && !typists.is_empty() {
            return Ok(None);
        }
    }
    // Nothing ends the typing that a device shows in a room which its user has left.
    let left_earlier = |token| question.viewer(room).upto(token).last_stay_end().is_some();
    let returns = since.is_none() && question.since.position().is_some_and(left_earlier);
    Ok((shows_any || returns || !typists.is_empty()).then_some(typists))
}

fn is_last_move_a_join(steps: &[Arc<Step>], user: &UserId) -> Option<bool> {
    let member =
        steps.iter().rev().find_map(|it| it.state.as_ref()?.get((MEMBER, user.as_str())))?;
    Some(member.event.membership == Some(Membership::Join))
}
