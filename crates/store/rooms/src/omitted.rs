//! Remembers the state that a join had to do without, and puts each event of it back when it comes,
//! by whatever way.

use halyard_graph::{Head, Server};
use halyard_model::Result;
use halyard_partition::{Table, Txn};
use halyard_protocol::{
    errands::{Errand, JoinRoom, Task},
    rooms::{ReceiveEvents, Received},
};
use ruma::{EventId, OwnedEventId, OwnedRoomId, RoomId};

use crate::{commands::receive_events, errands, tables::HEADS, turn::Turn};

/// Each with the join whose state lacks it.
const OMITTED: Table<(OwnedRoomId, OwnedEventId), OwnedEventId> = Table::new(183);
/// The rooms that have had such rows in this stay, so that no other pays for a search.
const INCOMPLETE: Table<(OwnedRoomId,), ()> = Table::new(184);

pub fn join_room(server: &Server, txn: &mut Txn, command: JoinRoom) -> Result<Received> {
    let JoinRoom { user, receive, omitted, omitted_state } = command;
    let (room, join) = (receive.room.clone(), receive.events.first().map(|join| join.id.clone()));
    let completion = Errand::new(&room, Task::CompleteState, "");
    if !HEADS.get(txn, (&room,)).is_some_and(|head| head.has_local_members()) {
        // What an earlier stay lacked says nothing about the present.
        OMITTED.clear(txn, (&room,));
        INCOMPLETE.delete(txn, (&room,));
        errands::end(txn, &completion);
    }
    let received = receive_events(server, txn, receive)?;
    errands::end(txn, &Errand::new(&room, Task::Leave, user));
    if let Some(join) = join.filter(|_| !omitted_state.is_empty()) {
        omitted_state.iter().for_each(|id| OMITTED.put(txn, (&room, id), &join));
        INCOMPLETE.put(txn, (&room,), &());
        errands::add(txn, completion, &omitted);
    }
    Ok(received)
}

/// The omitted events that `request` brings, each with its join.
pub fn among(turn: &Turn, request: &ReceiveEvents) -> Vec<(OwnedEventId, OwnedEventId)> {
    let room = &request.room;
    if !turn.head().is_some_and(Head::has_local_members) || !INCOMPLETE.contains(turn.txn, (room,))
    {
        return Vec::new();
    }
    let all = request.events.iter().chain(&request.outliers);
    all.filter_map(|it| Some((it.id.clone(), OMITTED.get(turn.txn, (room, &it.id))?))).collect()
}

pub fn forget(txn: &mut Txn, room: &RoomId, restored: &[&EventId]) {
    restored.iter().for_each(|id| OMITTED.delete(txn, (room, *id)));
}
