//! Remembers which servers have lately joined a room through us. They may have been out of it until
//! then, whatever our state said.

use halyard_model::SignedEvent;
use halyard_partition::{Table, TableNo, Txn};
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId};
use serde::Deserialize;

/// Each server's last join, oldest first.
const HOSTED: Table<(OwnedRoomId,), Vec<(OwnedServerName, OwnedEventId)>> =
    Table::new(TableNo::Hosted);
const MAX_SERVERS: usize = 32;

/// Does nothing for an event that is not a join.
pub fn note(txn: &mut Txn, room: &RoomId, event: &SignedEvent) {
    #[derive(Deserialize)]
    struct Member {
        sender: OwnedUserId,
        content: serde_json::Value,
    }

    if let Ok(Member { sender, content }) = event.pdu.parse()
        && content["membership"] == "join"
    {
        let mut joins = joins(txn, room);
        joins.retain(|(server, _)| server != sender.server_name());
        joins.push((sender.server_name().into(), event.id.clone()));
        joins.drain(..joins.len().saturating_sub(MAX_SERVERS));
        HOSTED.put(txn, (room,), &joins);
    }
}

pub fn joins(txn: &Txn, room: &RoomId) -> Vec<(OwnedServerName, OwnedEventId)> {
    HOSTED.get(txn, (room,)).unwrap_or_default()
}
