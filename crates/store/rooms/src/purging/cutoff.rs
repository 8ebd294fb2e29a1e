//! Stands in for the cutoff of a purge that recorded none.
//!
//! The cutoff was later than the date of what the purge took, and purged events keep their nodes. So an
//! event is surely old if it is dated no later than one of them. Any other is kept.

use halyard_graph::EventNo;
use halyard_history::{after_undated_floor, is_purged_state, purged_upto};
use halyard_model::now_ms;
use halyard_partition::Rows;
use ruma::RoomId;

use super::node_of;
use crate::{nodes, tables::RoomRows};

/// On each side of the floor.
const EVENTS_READ: usize = 32;

/// The latest date of the purged events near the floor, if that has no cutoff. Call it before a change's
/// nodes are [written](nodes::write).
pub fn last_purged_ms(rows: &Rows, room: &RoomId) -> Option<u64> {
    let kept = Vec::from_iter(after_undated_floor(rows, room)?.take(EVENTS_READ));
    // A purge also takes events that are dated far ahead.
    let too_new_ms = kept.first().map_or_else(now_ms, |it| it.origin_server_ts);
    // Fetched history is numbered in no useful order, so only its children lead to it.
    let children = Vec::from_iter(kept.iter().filter_map(|it| node_of(rows, room, &it.id)));
    let parents = children.iter().flat_map(|it| it.parents());
    let parents = parents.filter_map(|id| node_of(rows, room, id));

    let rows_of_room = RoomRows { rows, room };
    let last = (1..=last_by_floor(&rows_of_room)).rev().take(EVENTS_READ);
    let near = parents.chain(last.map(|no| nodes::get(&rows_of_room, no, &rows_of_room)));
    let purged = near.filter(|it| it.is_purged() || is_purged_state(rows, room, it.id()));
    purged.map(|it| it.written_ms()).filter(|it| *it < too_new_ms).max()
}

/// The last event that had come by the floor's commit.
fn last_by_floor(of_room: &RoomRows) -> EventNo {
    let RoomRows { rows, room } = *of_room;
    let floor = purged_upto(rows, room);
    let (mut low, mut high) = (0, nodes::last(rows, room).unwrap_or_default());
    while low < high {
        let middle = high - (high - low) / 2;
        let node = nodes::get(of_room, middle, of_room);
        match nodes::EVENT_NUMBERS.stamp(rows, (node.id(), room)) <= Some(floor) {
            true => low = middle,
            false => high = middle - 1,
        }
    }
    low
}
