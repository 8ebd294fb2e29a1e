//! Keeps a room from being created late, once another has taken over the alias that it claimed.

use halyard_model::{Error, Result};
use halyard_partition::{Table, TableNo, Txn};
use halyard_protocol::rooms::AbandonRoom;
use ruma::{OwnedRoomAliasId, OwnedRoomId, RoomAliasId, RoomId};

use crate::tables::HEADS;

const ABANDONED: Table<OwnedRoomId, ()> = Table::new(TableNo::AbandonedRooms);
/// An import's id comes again when its entry is corrected, so only the alias that it lost is barred.
const LOST_ALIASES: Table<(OwnedRoomId, OwnedRoomAliasId), ()> = Table::new(TableNo::LostAliases);

pub fn abandon(txn: &mut Txn, AbandonRoom { room, alias }: AbandonRoom) -> Result<bool> {
    let exists = HEADS.get(txn, (&room,)).is_some_and(|head| head.has_state());
    if !exists {
        ABANDONED.put(txn, &room, &());
        alias.inspect(|alias| LOST_ALIASES.put(txn, (&room, alias), &()));
    }
    Ok(!exists)
}

pub fn require_not_abandoned(txn: &Txn, room: &RoomId) -> Result<()> {
    refuse_if(ABANDONED.contains(txn, room))
}

pub fn require_not_lost(txn: &Txn, room: &RoomId, alias: &RoomAliasId) -> Result<()> {
    refuse_if(LOST_ALIASES.contains(txn, (room, alias)))
}

fn refuse_if(is_taken: bool) -> Result<()> {
    if is_taken {
        return Err(Error::refused(400, "M_ROOM_IN_USE", "Another room has taken the alias"));
    }
    Ok(())
}
