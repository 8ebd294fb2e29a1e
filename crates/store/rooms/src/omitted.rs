//! Remembers the state that a join had to do without, and puts each event of it back when it comes,
//! by whatever way. It does the same for the events that later history had to pass over.

use std::collections::{HashMap, HashSet};

use halyard_graph::Server;
use halyard_model::{Error, Json, Result, SignedEvent};
use halyard_partition::{Table, TableNo, Txn, View};
use halyard_protocol::{
    errands::{Errand, JoinRoom, PassOver, PassedOver, ReadOmitted, Task},
    rooms::{GraphEvents, ReceiveEvents, Received, Source},
};
use ruma::{EventId, OwnedEventId, OwnedRoomId, RoomId};

use crate::{
    errands, inbox, order, queries,
    tables::HEADS,
    turn::{Turn, unknown_room},
};

/// Each with the first of the joins whose states lack it.
const OMITTED: Table<(OwnedRoomId, OwnedEventId), OwnedEventId> = Table::new(TableNo::Omitted);
const PASSED_OVER: Table<(OwnedRoomId, OwnedEventId), PassedOver> = Table::new(TableNo::PassedOver);
/// The rooms that may have such rows, so that no other pays for a search.
const INCOMPLETE: Table<(OwnedRoomId,), ()> = Table::new(TableNo::Incomplete);

/// Of one room, beside those that a request brings.
const MAX_PASSED_OVER_READ: usize = 20_000;

pub fn join_room(server: &Server, txn: &mut Txn, command: JoinRoom) -> Result<Received> {
    let JoinRoom { user, receive, omitted, omitted_state, guards } = command;
    let (room, join) = (receive.room.clone(), receive.events.first().map(|join| join.id.clone()));
    let completion = Errand::new(&room, Task::CompleteState, "");
    let is_entry = !HEADS.get(txn, (&room,)).is_some_and(|head| head.has_local_members());
    let Source::RemoteJoin(version) = &receive.source else {
        return Err(Error::invalid_param("the events are not a join's"));
    };
    receive.events.iter().try_for_each(|event| order::of_handshake(txn, event))?;
    txn.need_time()?;
    let received = {
        let mut turn = Turn::new(server, txn, &room).with_version(version)?;
        Returned { guards, ..Returned::among(&turn, &receive) }.receive(&mut turn, &receive)?
    };
    let mut lacked_since = HashMap::new();
    if is_entry {
        // What only an earlier stay lacks says nothing about the present.
        lacked_since.extend(OMITTED.scan(txn, (&room,)).map(|row| (row.key.1, row.value)));
        OMITTED.clear(txn, (&room,));
        if PASSED_OVER.scan(txn, (&room,)).next().is_none() {
            INCOMPLETE.delete(txn, (&room,));
        }
        errands::end(txn, &completion);
    }
    // Others have had the join for a while, and no change of keys was announced to the room meanwhile.
    halyard_history::note_rekeyed(txn, &room, &user);
    errands::end(txn, &Errand::new(&room, Task::Leave, user));
    if let Some(join) = join.filter(|_| !omitted_state.is_empty()) {
        for id in &omitted_state {
            OMITTED.put(txn, (&room, id), lacked_since.get(id).unwrap_or(&join));
        }
        INCOMPLETE.put(txn, (&room,), &());
        errands::add(txn, completion, &omitted);
    }
    Ok(received)
}

pub fn read(
    server: &Server,
    view: &View,
    ReadOmitted { room }: ReadOmitted,
) -> Result<GraphEvents> {
    let errand = Errand::new(&room, Task::CompleteState, "");
    let waiting = errands::items(view, &errand);
    let lacked = |id: &EventId| OMITTED.contains(view, (&room, id));
    queries::read(server, view, &room, |graph| Ok(graph.omitted_for_peers(&waiting, lacked)))?
        .ok_or_else(unknown_room)
}

/// Sends the `events` by which our last member leaves to the servers whose joins wait for a key too. They
/// have heard of our join, and the state that would name them is not completed any more.
///
/// Those joins are unchecked, so each must have come from a server that could pass the events on anyway.
pub fn send_farewell(turn: &mut Turn, room: &RoomId, events: Vec<Json>) -> Result<()> {
    if events.is_empty() {
        return Ok(());
    }
    let told = halyard_history::servers(turn.txn, room);
    let later = inbox::unjudged_from(turn.txn, room, &told);
    let omitted = errands::items(turn.txn, &Errand::new(room, Task::CompleteState, ""));
    if later.is_empty() && omitted.is_empty() {
        return Ok(());
    }
    let lacked = HashSet::<_>::from_iter(OMITTED.scan(turn.txn, (room,)).map(|row| row.key.1));
    let mut servers = turn.run(|graph| {
        let mut servers = graph.joining_servers(&omitted, |id| lacked.contains(id));
        servers.extend(graph.joining_servers(&later, |id| !graph.holds(id, true)));
        Ok(servers)
    })?;
    servers.retain(|server| !told.contains(server));
    halyard_outgoing::send_pdus(turn.txn, Vec::from_iter(servers), events);
    Ok(())
}

pub fn pass_over(
    server: &Server,
    txn: &mut Txn,
    PassOver { room, events }: PassOver,
) -> Result<()> {
    let passed = Turn::new(server, txn, &room).run(|graph| graph.pass_over(&events))?;
    for (id, event) in passed {
        if !PASSED_OVER.contains(txn, (&room, &id)) {
            PASSED_OVER.put(txn, (&room, &id), &event);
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
    /// All that were passed over, if it brings any of them.
    passed_over: HashMap<OwnedEventId, PassedOver>,
    /// As in [`JoinRoom`].
    guards: Vec<SignedEvent>,
}

impl Returned {
    pub fn among(turn: &Turn, request: &ReceiveEvents) -> Self {
        let (room, rows) = (&request.room, &*turn.txn);
        if !INCOMPLETE.contains(rows, (room,)) {
            return Self::default();
        }
        let ids = request.events.iter().chain(&request.outliers).map(|event| &event.id);
        let omitted =
            ids.clone().filter_map(|id| Some((id.clone(), OMITTED.get(rows, (room, id))?)));
        let passed_over =
            ids.filter_map(|id| Some((id.clone(), PASSED_OVER.get(rows, (room, id))?)));
        let mut passed_over = HashMap::from_iter(passed_over);
        if !passed_over.is_empty() {
            let others = PASSED_OVER.scan(rows, (room,)).take(MAX_PASSED_OVER_READ);
            passed_over.extend(others.map(|row| (row.key.1, row.value)));
        }
        Self { omitted: omitted.collect(), passed_over, guards: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.omitted.is_empty() && self.passed_over.is_empty()
    }

    /// Takes these events first, since the request's others may rest on them.
    pub fn receive(&self, turn: &mut Turn, request: &ReceiveEvents) -> Result<Received> {
        let mut waiting = self.passed_over.clone();
        let (restored, received) = turn.run(|graph| {
            let restored = graph.restore_omitted(request, &self.omitted)?;
            if matches!(request.source, Source::Transaction | Source::RemoteJoin(_))
                && !waiting.is_empty()
            {
                graph.take_passed_over(request, &mut waiting)?;
            }
            let received = graph.receive(request)?;
            if matches!(received, Received::Done { .. }) && !waiting.is_empty() {
                graph.take_passed_over(request, &mut waiting)?;
            }
            graph.guard_join(request, &self.guards)?;
            Ok((restored, received))
        })?;
        restored.into_iter().for_each(|id| OMITTED.delete(turn.txn, (&request.room, id)));
        for id in self.passed_over.keys().filter(|id| !waiting.contains_key(*id)) {
            PASSED_OVER.delete(turn.txn, (&request.room, id));
        }
        Ok(received)
    }
}
