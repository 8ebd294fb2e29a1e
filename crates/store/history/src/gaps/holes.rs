//! Records where in the timeline each missing parent belongs. Other servers call these
//! *backward extremities*.

use std::ops::Bound::Excluded;

use halyard_model::{CommitNo, Cursor, Result, now_ms};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::{
    gaps::{Hole, ReadHoles},
    rooms::Moment,
};
use itertools::Itertools;
use ruma::{EventId, OwnedEventId, OwnedRoomId, RoomId};

use super::{listing, slot::Slot};
use crate::{purging, timeline::place_of};

type Holes = Table<(OwnedRoomId, CommitNo, i64, OwnedEventId), u64>;

/// Each missing parent under its earliest child's slot, with its deepest child's depth. A reader
/// must find either the hole or what filled it, so it is read as of the horizon.
const HOLES: Holes = Table::new(TableNo::Holes).undoable();
/// For a parent that is missing or hidden, its earliest child's slot.
const BOUNDS: Table<(OwnedRoomId, OwnedEventId), Slot> = Table::new(TableNo::ParentBounds);
/// When each gap opened. The one before a join goes by [that join's date](super::dates).
const DATES: Table<(OwnedRoomId, CommitNo), u64> = Table::new(TableNo::GapDates);

/// Any server in a room can make holes, and those past this many order nothing but their own parents.
const MAX_HOLES_READ: usize = 10_000;
pub(super) const MAX_GAPS_COMPARED: usize = 1_000;
/// A hole of a false depth and date can draw in what is written for so long after it.
const MAX_CLOCK_LEAD_MS: u64 = 60_000;

pub(super) fn bound_of(rows: &Rows, room: &RoomId, parent: &EventId) -> Option<Slot> {
    let (written, slot) = BOUNDS.stamped(rows, (room, parent))?;
    Some(if slot.commit == THIS_COMMIT { Slot { commit: written, ..slot } } else { slot })
}

/// Notes that the parents of an event in `slot` must precede it, if they are ever listed.
pub(super) fn bound_unlisted(txn: &mut Txn, room: &RoomId, parents: &[OwnedEventId], slot: Slot) {
    for parent in parents {
        if listing(txn, room, parent).is_none() {
            bound(txn, room, parent, slot);
        }
    }
}

/// Returns the slot of the parent's earliest child.
fn bound(txn: &mut Txn, room: &RoomId, parent: &EventId, slot: Slot) -> Slot {
    if let Some(earlier) = bound_of(txn, room, parent).filter(|earlier| *earlier <= slot) {
        return earlier;
    }
    if let Some(depth) = close(txn, room, parent) {
        table(slot).put(txn, (room, slot.commit, slot.start, parent), &depth);
    }
    BOUNDS.put(txn, (room, parent), &slot);
    slot
}

pub(super) fn forget_bound(txn: &mut Txn, room: &RoomId, listed: &EventId) {
    if BOUNDS.contains(txn, (room, listed)) {
        BOUNDS.delete(txn, (room, listed));
    }
}

/// Notes that a missing parent has a child of this slot and depth.
pub(super) fn open(txn: &mut Txn, room: &RoomId, parent: &EventId, slot: Slot, depth: u64) {
    let slot = bound(txn, room, parent, slot);
    let key = (room, slot.commit, slot.start, parent);
    if HOLES.get(txn, key) < Some(depth) {
        table(slot).put(txn, key, &depth);
    }
}

/// Returns the hole's depth, if there was one.
pub(super) fn close(txn: &mut Txn, room: &RoomId, parent: &EventId) -> Option<u64> {
    let slot = bound_of(txn, room, parent)?;
    let key = (room, slot.commit, slot.start, parent);
    HOLES.get(txn, key).inspect(|_| table(slot).delete(txn, key))
}

pub(super) fn is_open(rows: &Rows, room: &RoomId, parent: &EventId) -> bool {
    bound_of(rows, room, parent)
        .is_some_and(|slot| HOLES.contains(rows, (room, slot.commit, slot.start, parent)))
}

pub(super) fn of_gap(
    rows: &Rows,
    room: &RoomId,
    gap: CommitNo,
) -> impl Iterator<Item = OwnedEventId> {
    HOLES.scan(rows, (room, gap)).take(MAX_HOLES_READ).map(|row| row.key.3)
}

/// The holes that come first after a slot's events in its gap. They share a place.
pub(super) fn next_in_gap(
    rows: &Rows,
    room: &RoomId,
    slot: Slot,
) -> impl Iterator<Item = OwnedEventId> {
    let later = (room, slot.commit, slot.start + 1)..=(room, slot.commit, Cursor::END_OF_GAP);
    let mut holes = HOLES.range(rows, later).take(MAX_HOLES_READ).map(|row| row.key).peekable();
    let first = holes.peek().map(|key| key.2);
    holes.take_while(move |key| Some(key.2) == first).map(|key| key.3)
}

/// No earlier horizon reaches the gap of this commit.
fn table(slot: Slot) -> Holes {
    if slot.commit == THIS_COMMIT { HOLES.without_undo() } else { HOLES }
}

/// Our clock dates it, unless that of its commit's events is a little ahead: their ancestors are then
/// dated ahead too.
pub(super) fn date_this_gap(txn: &mut Txn, room: &RoomId, written_ms: u64) {
    let now = now_ms();
    DATES.put(txn, (room, THIS_COMMIT), &written_ms.clamp(now, now + MAX_CLOCK_LEAD_MS));
}

pub(super) fn date_of(rows: &Rows, room: &RoomId, gap: CommitNo) -> Option<u64> {
    DATES.get(rows, (room, gap))
}

/// The deepest holes of one gap.
pub(super) struct Deepest {
    /// The last that has one.
    pub slot: Slot,
    pub depth: u64,
    /// All that they lead to had been written by then.
    pub seen_ms: u64,
}

/// For each gap that has holes, oldest first.
pub(super) fn deepest_of_each_gap(rows: &Rows, room: &RoomId) -> Vec<Deepest> {
    let holes = HOLES.scan(rows, (room,)).take(MAX_HOLES_READ);
    let holes = holes.map(|row| (Slot { commit: row.key.1, start: row.key.2 }, row.value));
    let gaps = holes.chunk_by(|(slot, _)| slot.commit);
    let deepest = gaps.into_iter().filter_map(|(_, holes)| holes.max_by_key(|(_, depth)| *depth));
    let dated = |(slot, depth): (Slot, u64)| Deepest {
        slot,
        depth: Moment::above_ancestors(depth),
        seen_ms: date_of(rows, room, slot.commit).unwrap_or(u64::MAX),
    };
    deepest.take(MAX_GAPS_COMPARED).map(dated).collect()
}

/// Every ancestor of a listed event that we lack is less deep than this. It is 0 if we lack none.
pub fn missing_depth(rows: &Rows, room: &RoomId, event: Option<&EventId>) -> u64 {
    let last = event.and_then(|id| listing(rows, room, id)).map_or(THIS_COMMIT, |it| it.commit);
    let holes = HOLES.range(rows, (room, CommitNo(0))..=(room, last)).rev();
    holes.take(MAX_HOLES_READ).map(|row| row.value).max().map_or(0, Moment::above_ancestors)
}

/// An event that we lack, in history that is not purged.
pub fn newest_missing(rows: &Rows, room: &RoomId) -> Option<OwnedEventId> {
    let (_, commit, index, event) = HOLES.scan(rows, (room,)).next_back()?.key;
    let floor = purging::floor(rows, room).map(|it| (it.place.commit, it.place.index));
    (Some((commit, index)) > floor).then_some(event)
}

pub fn read(view: &View, query: ReadHoles) -> Result<Vec<Hole>> {
    let [after, before] = [query.after, query.before].map(|cursor| place_of(view, cursor));
    let floor = purging::floor(view, &query.room).filter(|_| !query.also_purged);
    let after = floor.map_or(after, |floor| floor.place.max(after));
    if after >= before {
        return Ok(Vec::new());
    }
    let [after, before] = [after, before].map(|it| Excluded((&query.room, it.commit, it.index)));
    let holes = HOLES.range(view, (after, before)).filter_map(|row| {
        let (_, commit, index, event) = row.key;
        let cursor = Cursor { position: view.position_of(commit)?, index };
        Some(Hole { event, cursor, depth: row.value })
    });
    let limit = query.limit as usize;
    Ok(if query.backwards {
        holes.rev().take(limit).collect()
    } else {
        holes.take(limit).collect()
    })
}
