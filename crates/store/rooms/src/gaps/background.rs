//! Says which holes are filled without waiting for a client, and acts on what that shows.
//!
//! What we missed since our first join can change what we hold: it may redact a message, or refute
//! a claimed state. Older history matters only down to a [presumed ancestor](Change::presumed).

use halyard_graph::{Change, Server};
use halyard_history::{purged_from, read_holes, read_timeline};
use halyard_model::{Cursor, Json, Result};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn, View};
use halyard_protocol::{
    errands::{Errand, Task},
    gaps::{AdoptSides, EVENTS_AN_ERRAND, Hole, ReadDueHoles, ReadHoles},
    history::ReadTimeline,
    rooms::Moment,
};
use ruma::{EventId, OwnedEventId, OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

use crate::{errands, queries::read, turn::Turn};

/// The presumed ancestors, by depth.
const PRESUMED: Table<(OwnedRoomId, u64, OwnedEventId), ()> =
    Table::new(TableNo::PresumedAncestors);

const MAX_HOLES_READ: u32 = 1_000;
const SIDES_A_COMMIT: usize = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct DecideSides(OwnedRoomId);

impl Job for DecideSides {
    const NAME: &'static str = "DecideSides";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder
        .job(|cluster, DecideSides(room)| async move { cluster.write(AdoptSides { room }).await });
}

/// Starts the room's errand, or gives it a new budget. It may be given a `redaction` to fetch again.
pub fn start(txn: &mut Txn, room: &RoomId, redaction: Option<&EventId>) {
    errands::add(txn, Errand::new(room, Task::Backfill, ""), &[Json::of(&redaction)]);
}

/// For each change but a room's first.
pub fn note(txn: &mut Txn, room: &RoomId, change: &Change) {
    change.presumed.iter().for_each(|(id, depth)| PRESUMED.put(txn, (room, *depth, id), &()));
    if change.gap || !change.presumed.is_empty() {
        start(txn, room, None);
    }
    if !change.gaps.found.is_empty() && presumed_from(txn, room, 0).next().is_some() {
        txn.enqueue(&DecideSides(room.into()));
    }
}

fn presumed_from(
    rows: &Rows,
    room: &RoomId,
    depth: u64,
) -> impl Iterator<Item = (u64, OwnedEventId)> {
    PRESUMED.range(rows, (room, depth)..=(room, u64::MAX)).map(|row| (row.key.1, row.key.2))
}

pub fn adopt_sides(server: &Server, txn: &mut Txn, AdoptSides { room }: AdoptSides) -> Result<()> {
    let mut turn = Turn::new(server, txn, &room);
    let depth = turn.run(|graph| Ok(graph.missing_depth()))?;
    let decided = Vec::from_iter(presumed_from(turn.txn, &room, depth).take(SIDES_A_COMMIT));
    turn.run(|graph| decided.iter().try_for_each(|(_, id)| graph.adopt_unless_cited(id)))?;
    decided.iter().for_each(|(depth, id)| PRESUMED.delete(turn.txn, (&room, *depth, id)));
    if decided.len() == SIDES_A_COMMIT {
        turn.txn.enqueue(&DecideSides(room.clone()));
    }
    Ok(())
}

pub fn read_due(
    server: &Server,
    view: &View,
    ReadDueHoles { room }: ReadDueHoles,
) -> Result<Vec<Hole>> {
    let (after, before) = (Cursor::START, Cursor::end_of(view.horizon.position));
    let first = ReadTimeline { room: room.clone(), after, before, backwards: false, limit: 1 };
    let first_join = read_timeline(view, first)?.entries.pop().map(|entry| entry.cursor.position);
    let first_join = purged_from(view, &room).map_or(first_join, |first| view.position_of(first));
    let depth = read(server, view, &room, |graph| Ok(graph.missing_depth()))?.unwrap_or(0);
    let least = depth.min(Moment::GREATEST_DEPTH).saturating_sub(EVENTS_AN_ERRAND);
    let goal = presumed_from(view, &room, least).next();
    let all = ReadHoles {
        room: room.clone(),
        after,
        before,
        backwards: true,
        limit: MAX_HOLES_READ,
        also_purged: true,
    };
    let mut holes = read_holes(view, all)?;
    holes.retain(|hole| {
        Some(hole.cursor.position) > first_join
            || goal.as_ref().is_some_and(|it| Moment::above_ancestors(hole.depth) > it.0)
    });
    Ok(holes)
}
