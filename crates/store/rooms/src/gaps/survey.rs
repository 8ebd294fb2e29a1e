//! Works out, once for each room, what disk formats 2 and 3 did not record: the join by which we came
//! in, and the parents that its history lacks.

use halyard_graph::{Graph, Server};
use halyard_model::Result;
use halyard_partition::{Rows, Txn};
use ruma::{OwnedEventId, RoomId};

use crate::tables::{CAVEATS, ENTRIES, HEADS, MISSING, RoomRows};

pub fn record(server: &Server, txn: &mut Txn, room: &RoomId) -> Result<()> {
    if ENTRIES.contains(txn, (room,)) {
        return Ok(());
    }
    let Some(head) = HEADS.get(txn, (room,)) else { return Ok(()) };
    txn.need_time()?;
    let rows = RoomRows { rows: txn, room };
    let graph = Graph::open(server, room, head, &rows)?;
    let (entry, missing) = (graph.find_entry(), unrecorded_parents(txn, room, &graph));
    ENTRIES.put(txn, (room,), &entry.unwrap_or(0));
    missing.iter().for_each(|(parent, listed)| MISSING.put(txn, (room, parent), listed));
    Ok(())
}

/// The rows that [`record`] would add to [`MISSING`].
pub fn unrecorded_parents(
    rows: &Rows,
    room: &RoomId,
    graph: &Graph,
) -> Vec<(OwnedEventId, OwnedEventId)> {
    if ENTRIES.contains(rows, (room,)) {
        return Vec::new();
    }
    let missing = CAVEATS.scan(rows, (room,)).filter_map(|row| {
        let listed = graph.gap_for_parent(&row.value)?;
        (!MISSING.contains(rows, (room, &row.key.1))).then_some((row.key.1, listed))
    });
    missing.collect()
}
