//! Makes nodes of the events that disk format 4 kept outside the graph for want of a key.
//!
//! It listed the state that a join had *omitted*, whose events were the items of an errand, and the events
//! that later ones had *passed over*, which lay in the room's inbox. They stay there too, so one that can
//! get no place here is still judged when its key comes.

use std::collections::{HashMap, HashSet};

use halyard_graph::Server;
use halyard_model::Json;
use halyard_partition::{Table, TableNo, Txn};
use halyard_protocol::errands::{Errand, Task};
use ruma::{OwnedEventId, OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

use crate::{errands, turn::Turn};

/// Each with the first of the joins whose states lack it.
const OMITTED: Table<(OwnedRoomId, OwnedEventId), OwnedEventId> = Table::new(TableNo::Omitted);
/// Each with its parents, its depth and the number of its first descendant.
const PASSED_OVER: Table<(OwnedRoomId, OwnedEventId), (Vec<OwnedEventId>, u64, u32)> =
    Table::new(TableNo::PassedOver);
/// The rooms that may have such rows.
const INCOMPLETE: Table<(OwnedRoomId,), ()> = Table::new(TableNo::Incomplete);

const EVENTS_A_STEP: usize = 2_000;

#[derive(Serialize, Deserialize)]
pub struct PassedOverIsNext;

pub fn run(
    server: &Server,
    txn: &mut Txn,
    room: &RoomId,
    step: Option<PassedOverIsNext>,
) -> Option<PassedOverIsNext> {
    INCOMPLETE.get(txn, (room,))?;
    let outcome = if step.is_none() {
        let errand = Errand::new(room, Task::AwaitKeys, "");
        let events = errands::items(txn, &errand);
        let mut by_join = HashMap::<_, Vec<_>>::new();
        for row in OMITTED.scan(txn, (room,)) {
            by_join.entry(row.value).or_default().push(row.key.1);
        }
        errands::end(txn, &errand);
        OMITTED.clear(txn, (room,));
        Turn::new(server, txn, room).run(|graph| graph.adopt_omitted(&events, &by_join))
    } else {
        let mut passed =
            Vec::from_iter(PASSED_OVER.scan(txn, (room,)).map(|it| (it.value.1, it.key.1)));
        if passed.is_empty() {
            INCOMPLETE.delete(txn, (room,));
            return None;
        }
        passed.sort_unstable();
        let oldest = HashSet::from_iter(passed.into_iter().take(EVENTS_A_STEP).map(|(_, id)| id));
        oldest.iter().for_each(|id| PASSED_OVER.delete(txn, (room, id)));
        let trays = [Task::Judge, Task::Refetch].into_iter();
        let trays = trays.flat_map(|task| errands::of_room(txn, room, task));
        let events: Vec<Json> = trays.flat_map(|tray| errands::items(txn, &tray)).collect();
        Turn::new(server, txn, room).run(|graph| graph.adopt_passed_over(&events, &oldest))
    };
    if let Err(error) = outcome {
        tracing::warn!(%room, %error, "events that wait for a key could not be kept in the graph");
    }
    Some(PassedOverIsNext)
}
