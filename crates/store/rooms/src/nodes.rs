//! The events of the rooms' graphs, and their numbers.
//!
//! A message's content is stored once, in the room's history, where sync reads it. Its node
//! [shares](StoredNode::sharing) that copy for as long as neither changes. So before a commit
//! changes either, the node gets a copy of its own, also for readers who take that commit back.

use std::sync::Arc;

use halyard_graph::{Change, EventNo, Node, StoredId, StoredNode, Surroundings};
use halyard_model::{CommitNo, Event};
use halyard_partition::{Rows, Table, TableNo, Txn};
use ruma::{EventId, OwnedEventId, OwnedRoomId, RoomId};
use rustc_hash::FxHashMap;

use crate::{cache::RoomCache, tables::RoomRows};

const NODES: Table<(OwnedRoomId, EventNo), StoredNode> = Table::new(TableNo::GraphNodes).undoable();
/// The same rows, for reading alone.
const IDS: Table<(OwnedRoomId, EventNo), StoredId> = Table::new(TableNo::GraphNodes).undoable();
/// Keyed by event first, because `GET /event/{id}` does not name the room.
pub const EVENT_NUMBERS: Table<(OwnedEventId, OwnedRoomId), EventNo> =
    Table::new(TableNo::EventNumbers);

impl Surroundings for RoomRows<'_> {
    fn id_of(&self, no: EventNo) -> OwnedEventId {
        IDS.get(self.rows, (self.room, no)).expect("a numbered event is stored").0
    }

    fn shown(&self, id: &EventId) -> Arc<Event> {
        halyard_history::stored_event(self.rows, self.room, id)
    }
}

pub fn get(rows: &RoomRows, no: EventNo, around: &impl Surroundings) -> Arc<Node> {
    stored(rows, no).unpack(no, rows.room, around)
}

pub fn stored(rows: &RoomRows, no: EventNo) -> StoredNode {
    NODES.get(rows.rows, (rows.room, no)).expect("a numbered event is stored")
}

pub fn from<'a>(rows: &'a RoomRows, first: EventNo) -> impl Iterator<Item = Arc<Node>> + 'a {
    let stored = NODES.range(rows.rows, (rows.room, first)..(rows.room, EventNo::MAX));
    stored.map(|row| row.value.unpack(row.key.1, rows.room, rows))
}

pub fn last(rows: &Rows, room: &RoomId) -> Option<EventNo> {
    IDS.scan(rows, (room,)).next_back().map(|row| row.key.1)
}

/// A node's id, and the size of its row.
pub fn bytes(rows: &Rows, room: &RoomId, no: EventNo) -> Option<(OwnedEventId, usize)> {
    IDS.measured(rows, (room, no)).map(|(id, bytes)| (id.0, bytes))
}

/// The commit that last wrote a node.
pub fn written(rows: &Rows, room: &RoomId, no: EventNo) -> Option<CommitNo> {
    Some(IDS.stamped(rows, (room, no))?.0)
}

/// `cache` is as of the last commit. Until history has taken in `change`, no new node may be read.
pub fn write(
    txn: &mut Txn,
    room: &RoomId,
    cache: &RoomCache,
    nodes: &[Arc<Node>],
    change: &Change,
) {
    let known = cache.head.last_event();
    let redacted = change.redacted.iter().filter_map(|it| EVENT_NUMBERS.get(txn, (&it.id, room)));
    let changed = redacted.chain(nodes.iter().map(|node| node.no).filter(|no| *no <= known));
    for no in Vec::from_iter(changed) {
        if let Some(stored) = NODES.get(txn, (room, no)).filter(StoredNode::is_sharing) {
            let node = stored.unpack(no, room, &RoomRows { rows: txn, room });
            NODES.restate(txn, (room, no), &StoredNode::of(&node, room));
        }
    }

    let shown = change.timeline.iter().map(|shown| (&*shown.event.id, &*shown.event));
    let mut shown = FxHashMap::from_iter(shown);
    change.redacted.iter().for_each(|event| _ = shown.remove(&*event.id));
    for node in nodes.iter().filter(|node| node.no <= known) {
        NODES.put(txn, (room, node.no), &StoredNode::of(node, room));
    }
    for node in nodes.iter().filter(|node| node.no > known) {
        let has_id = |no, id: &EventId| match cache.state_event(no) {
            Some(auth) => auth.id() == id,
            None => IDS.get(txn, (room, no)).is_some_and(|stored| stored.0 == id),
        };
        let sharing = shown.get(&**node.id());
        let sharing = sharing.and_then(|shown| StoredNode::sharing(node, room, shown, has_id));
        let stored = sharing.unwrap_or_else(|| StoredNode::of(node, room));
        NODES.without_undo().put(txn, (room, node.no), &stored);
        EVENT_NUMBERS.put(txn, (node.id(), room), &node.no);
    }
}

/// Stores a purged message, also for readers who take this commit back.
pub fn restate(txn: &mut Txn, room: &RoomId, purged: &Arc<Node>) {
    let stored = StoredNode::purged(purged, room, &RoomRows { rows: txn, room });
    NODES.restate(txn, (room, purged.no), &stored);
}

/// Whether each of these reads back as it was given, to the byte.
pub fn read_back(rows: &RoomRows, nodes: &[Arc<Node>]) -> bool {
    nodes.iter().all(|node| get(rows, node.no, rows).signed() == node.signed())
}
