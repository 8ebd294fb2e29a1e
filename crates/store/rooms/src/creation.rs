//! Keeps a room from being created late, once another has taken over the alias that it claimed.

use halyard_model::{Error, Result};
use halyard_partition::{Table, Txn};
use halyard_protocol::rooms::AbandonRoom;
use ruma::{OwnedRoomId, RoomId};

use crate::tables::HEADS;

const ABANDONED: Table<OwnedRoomId, ()> = Table::new(100);

pub fn abandon(txn: &mut Txn, AbandonRoom { room }: AbandonRoom) -> Result<bool> {
    let exists = HEADS.get(txn, (&room,)).is_some_and(|head| head.has_state());
    if !exists {
        ABANDONED.put(txn, &room, &());
    }
    Ok(!exists)
}

pub fn require_not_abandoned(txn: &Txn, room: &RoomId) -> Result<()> {
    if ABANDONED.contains(txn, room) {
        return Err(Error::refused(400, "M_ROOM_IN_USE", "Another room has taken the alias"));
    }
    Ok(())
}
