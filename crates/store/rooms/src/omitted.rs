//! Remembers the state that a join had to do without, and puts each event of it back when it comes,
//! by whatever way. It does the same for the events that later history had to pass over.

use halyard_graph::{Head, Server};
use halyard_model::Result;
use halyard_partition::{Table, Txn};
use halyard_protocol::{
    errands::{Errand, JoinRoom, PassOver, Task},
    rooms::{ReceiveEvents, Received, Source},
};
use ruma::{OwnedEventId, OwnedRoomId};

use crate::{commands::receive_events, errands, tables::HEADS, turn::Turn};

/// Each with the join whose state lacks it.
const OMITTED: Table<(OwnedRoomId, OwnedEventId), OwnedEventId> = Table::new(183);
const PASSED_OVER: Table<(OwnedRoomId, OwnedEventId), ()> = Table::new(187);
/// The rooms that have had such rows in this stay, so that no other pays for a search.
const INCOMPLETE: Table<(OwnedRoomId,), ()> = Table::new(184);

pub fn join_room(server: &Server, txn: &mut Txn, command: JoinRoom) -> Result<Received> {
    let JoinRoom { user, receive, omitted, omitted_state } = command;
    let (room, join) = (receive.room.clone(), receive.events.first().map(|join| join.id.clone()));
    let completion = Errand::new(&room, Task::CompleteState, "");
    if !HEADS.get(txn, (&room,)).is_some_and(|head| head.has_local_members()) {
        // What an earlier stay lacked says nothing about the present.
        OMITTED.clear(txn, (&room,));
        PASSED_OVER.clear(txn, (&room,));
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

pub fn pass_over(
    server: &Server,
    txn: &mut Txn,
    PassOver { room, events }: PassOver,
) -> Result<()> {
    let passed = Turn::new(server, txn, &room).run(|graph| graph.pass_over(&events))?;
    for id in passed {
        if !PASSED_OVER.contains(txn, (&room, &id)) {
            PASSED_OVER.put(txn, (&room, &id), &());
            INCOMPLETE.put(txn, (&room,), &());
        }
    }
    Ok(())
}

/// What a request brings of the events that its room did without.
#[derive(Default)]
pub struct Returned {
    /// Each with its join.
    omitted: Vec<(OwnedEventId, OwnedEventId)>,
    passed_over: Vec<OwnedEventId>,
}

impl Returned {
    pub fn among(turn: &Turn, request: &ReceiveEvents) -> Self {
        let (room, rows) = (&request.room, &*turn.txn);
        if !turn.head().is_some_and(Head::has_local_members) || !INCOMPLETE.contains(rows, (room,))
        {
            return Self::default();
        }
        let ids = request.events.iter().chain(&request.outliers).map(|event| &event.id);
        let omitted =
            ids.clone().filter_map(|id| Some((id.clone(), OMITTED.get(rows, (room, id))?)));
        let is_news = matches!(request.source, Source::Transaction);
        let passed_over = ids.filter(|id| is_news && PASSED_OVER.contains(rows, (room, *id)));
        Self { omitted: omitted.collect(), passed_over: passed_over.cloned().collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.omitted.is_empty() && self.passed_over.is_empty()
    }

    /// Takes these events first, since the request's others may rest on them.
    pub fn receive(&self, turn: &mut Turn, request: &ReceiveEvents) -> Result<Received> {
        let (restored, received) = turn.run(|graph| {
            let mut restored = graph.restore_omitted(request, &self.omitted)?;
            graph.take_passed_over(request, &self.passed_over)?;
            let received = graph.receive(request)?;
            restored
                .extend(self.passed_over.iter().map(|id| &**id).filter(|id| graph.holds(id, true)));
            Ok((restored, received))
        })?;
        for id in restored {
            OMITTED.delete(turn.txn, (&request.room, id));
            PASSED_OVER.delete(turn.txn, (&request.room, id));
        }
        Ok(received)
    }
}
