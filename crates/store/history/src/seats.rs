//! The rooms to which each shard's local users are joined, for workers that check writes from memory.

use halyard_model::{Membership, Result};
use halyard_partition::{BY_SHARD_SINCE, Builder, ByShard, Migration, TableNo, Txn};
use halyard_protocol::writers::{ReadSeats, Seat};
use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};

use crate::{
    members::{self, Move},
    state,
};

const SEATS: ByShard<OwnedRoomId> = ByShard::new(TableNo::SeatsByShard);

const MEMBERS_A_STEP: usize = 1024;

pub fn register(builder: &mut Builder, ours: OwnedServerName) {
    let list_old = move |txn: &mut Txn, room: &RoomId, from| list_old(txn, &ours, room, from);
    builder
        .migration(Migration::of_rooms("seats-by-shard", list_old).in_background(BY_SHARD_SINCE))
        .query(|view, ReadSeats(wanted)| {
            Ok(SEATS.of(view, &wanted.shards).map(|(user, room)| Seat::new(&user, &room)).collect())
        });
}

/// `moves` are those of local users.
pub fn follow(txn: &mut Txn, room: &RoomId, moves: &[Move]) {
    for change in moves.iter().filter(|change| change.gain(Membership::Join) != 0) {
        SEATS.set(txn, &change.user, room, change.to == Some(Membership::Join));
    }
}

fn list_old(
    txn: &mut Txn,
    ours: &ServerName,
    room: &RoomId,
    from: Option<u64>,
) -> Result<Option<u64>> {
    let mut present = Vec::from_iter(
        members::present_from(txn, room, from.unwrap_or(0)).take(MEMBERS_A_STEP + 1),
    );
    let next = (present.len() > MEMBERS_A_STEP).then(|| present.remove(MEMBERS_A_STEP).0);
    for (_, user) in present.iter().filter(|(_, user)| user.server_name() == ours) {
        let is_joined = state::membership(txn, room, user) == Some(Membership::Join);
        SEATS.set(txn, user, room, is_joined);
    }
    Ok(next)
}
