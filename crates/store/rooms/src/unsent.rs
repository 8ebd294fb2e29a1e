//! Keeps the content of a redacted event from going out to the servers that are still owed it.

use std::{collections::BTreeSet, sync::Arc};

use halyard_graph::Server;
use halyard_model::{CommitNo, Event, Json, Result, SignedEvent};
use halyard_partition::{Builder, Job, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::{
    errands::ReadIfRedacted,
    outgoing::{IsQueued, RedactedInQueue, Slots, owner},
};
use ruma::{
    EventId, OwnedEventId, OwnedRoomId, OwnedServerName, RoomId, RoomVersionId,
    room_version_rules::RoomVersionRules,
};
use serde::{Deserialize, Serialize};

use crate::{nodes::EVENT_NUMBERS, queries};

/// The later commits that queued an event again.
const PASSED_ON: Table<(OwnedRoomId, OwnedEventId, CommitNo), ()> = Table::new(TableNo::PassedOn);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TellSenders(RedactedInQueue);

impl Job for TellSenders {
    const NAME: &'static str = "TellSenders";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder.query(|view, IsQueued { room, event, server }| {
        let stored = EVENT_NUMBERS.stamped(view, (&event, &room));
        Ok(stored.is_some_and(|(commit, _)| halyard_outgoing::owes_up_to(view, &server, commit)))
    });
    builder.job(|cluster, TellSenders(redacted)| async move {
        let (map, slots) =
            (cluster.map(), BTreeSet::from_iter(redacted.destinations.iter().map(Slots::of)));
        let mut outcome = Ok(());
        for (_, node) in slots.into_iter().filter_map(|slot| owner(&map, slot)) {
            outcome = outcome.and(cluster.call_node(&node.address, redacted.clone()).await);
        }
        // The job is repeated until that node has heard, or another has its slots.
        outcome
    });
}

pub fn read_if_redacted(
    server: &Server,
    view: &View,
    query: ReadIfRedacted,
) -> Result<Option<Json>> {
    Ok(queries::read(server, view, &query.room, |graph| Ok(graph.if_redacted(&query.pdu)))?
        .flatten())
}

/// Queues events that an earlier commit stored.
pub fn pass_on(txn: &mut Txn, room: &RoomId, server: OwnedServerName, events: Vec<SignedEvent>) {
    events.iter().for_each(|event| PASSED_ON.put(txn, (room, &event.id, THIS_COMMIT), &()));
    halyard_outgoing::send_pdus(txn, vec![server], events.into_iter().map(|it| it.pdu).collect());
}

/// Must come before the events' rows are written again, which tell the commit that queued them.
pub fn redact(txn: &mut Txn, room: &RoomId, version: &RoomVersionId, events: &[Arc<Event>]) {
    let Some(rules) = version.rules().filter(|_| !events.is_empty()) else { return };
    for event in events.iter().filter(|it| it.unsigned.redacted_because.is_some()) {
        prune(txn, room, &rules, &event.id);
    }
}

pub fn prune(txn: &mut Txn, room: &RoomId, rules: &RoomVersionRules, event: &EventId) {
    let stored = EVENT_NUMBERS.stamped(txn, (event, room)).map(|(commit, _)| commit);
    let passed_on = PASSED_ON.scan(txn, (room, event)).map(|row| row.key.2);
    for commit in Vec::from_iter(passed_on.chain(stored)) {
        if let Some(redacted) = halyard_outgoing::redact_pdu(txn, commit, event, rules) {
            txn.enqueue(&TellSenders(redacted));
        }
    }
}
