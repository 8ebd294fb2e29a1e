//! Who is in which room. No auth rules apply, so any membership can follow any other.

use std::sync::Arc;

use halyard_history::{DeleteLostState, HistoryMemo, RoomChange, take_due_leave};
use halyard_model::{
    Delta, Event, Json, MEMBER,
    Membership::{self, Ban, Invite, Join, Leave},
    StateKey, Unsigned,
};
use halyard_partition::testing::MemoryPartition;
use halyard_protocol::history::{MemberRoom, RoomOf};
use ruma::{OwnedRoomId, server_name};

use crate::server::{USERS, id_of};

pub const ROOMS: [&str; 2] = ["hall", "yard"];

/// A user and a room.
pub type Seat = (&'static str, &'static str);
/// With its time.
pub type Departure = (Seat, u64);

pub fn seats() -> impl Iterator<Item = Seat> {
    USERS.into_iter().flat_map(|user| ROOMS.map(|room| (user, room)))
}

fn room_id(name: &str) -> OwnedRoomId {
    format!("!{name}:hs.test").try_into().unwrap()
}

fn standing(rows: &MemoryPartition, (user, room): Seat) -> Option<MemberRoom> {
    rows.read(RoomOf { room: room_id(room), user: id_of(user) }).unwrap()
}

pub fn is_known(rows: &MemoryPartition, seat: Seat) -> bool {
    standing(rows, seat).is_some()
}

pub fn membership(rows: &MemoryPartition, seat: Seat) -> Option<Membership> {
    standing(rows, seat)?.membership()
}

pub fn is_present(membership: Option<Membership>) -> bool {
    matches!(membership, Some(Join | Invite))
}

/// Returns whether somebody meant the user to be out by that.
pub fn move_to(rows: &mut MemoryPartition, now: u64, seat: Seat, to: Membership) -> bool {
    let (from, user, room) = (membership(rows, seat), id_of(seat.0), room_id(seat.1));
    if from == Some(to) {
        return false;
    }
    let event = Event {
        id: format!("${now}{}{}", seat.0, seat.1).try_into().unwrap(),
        sender: user.clone(),
        kind: MEMBER.into(),
        state_key: Some(user.to_string()),
        origin_server_ts: now,
        membership: Some(to),
        content: Json::empty_object(),
        redacts: None,
        unsigned: Unsigned::default(),
    };
    let delta = Delta { key: StateKey::member(&user), old: None, new: Some(Arc::new(event)) };
    let change = RoomChange { deltas: vec![delta], ..RoomChange::default() };
    let committed = rows.transact(room.as_str(), |txn| {
        let memo = &mut HistoryMemo::default();
        Ok(halyard_history::commit(txn, server_name!("hs.test"), &room, change.clone(), memo))
    });
    committed.unwrap();
    from == Some(Join) || to == Ban || (to == Leave && from != Some(Ban))
}

/// Withdraws what only later times had, and returns those who must leave again.
pub fn finish_restore(rows: &mut MemoryPartition) -> Vec<Seat> {
    rows.jobs::<DeleteLostState>().into_iter().for_each(|job| rows.write(job).unwrap());
    let is_due = |&(user, room): &Seat| {
        let room = room_id(room);
        rows.transact(room.as_str(), |txn| Ok(take_due_leave(txn, &room, &id_of(user)))).unwrap()
    };
    seats().filter(is_due).collect()
}
