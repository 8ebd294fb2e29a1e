//! Messages that arrive after a reply to them. A device is told to page back, which a bridge cannot be.

use halyard_history::{event_if_held, if_shown_to_any, late_news, present_from};
use halyard_model::{Result, RoomCommit};
use halyard_partition::Txn;
use halyard_protocol::bridges::Registration;

use crate::{
    followers::{allow_for_members, is_joined},
    items::{Interest, Owed},
};

/// They are listed under an earlier commit, so the members of that time decide who sees them.
pub fn of_room(
    txn: &mut Txn,
    bridge: &Registration,
    Interest { before, sight, .. }: &Interest,
    commit: &RoomCommit,
) -> Result<Vec<Owed>> {
    let late = late_news(txn, commit);
    if late.is_empty() || !before {
        return Ok(Vec::new());
    }
    allow_for_members(txn, commit)?;
    let room = &commit.room;
    let readers = present_from(txn, room, 0).map(|(_, user)| user).filter(|user| {
        (bridge.has_user(user) || sight.sponsors.contains(user)) && is_joined(txn, room, user)
    });
    let readers = Vec::from_iter(readers);
    let seen = late.iter().filter_map(|id| match sight.sees_all {
        true => event_if_held(txn, room, id),
        false => if_shown_to_any(txn, room, id, &readers),
    });
    Ok(seen.map(|event| Owed::event(room, &event)).collect())
}
