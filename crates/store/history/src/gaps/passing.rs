//! Says whether a client may have read past the place of a late event.
//!
//! No reader goes past a hole, unless that has been made *passable* because no server filled it. So
//! nobody has been at a place while the next hole of its gap is not passable. That covers all ordinary
//! backfill. Anywhere else a late event must be [announced](crate::late), whatever has delayed it.
//!
//! ```text
//! a (b) c d     fetching `b` tells nobody, since no reader has come further than `c`
//! a [b] c d     `b` is passable, so readers may have come to `a`
//! a     c d     `b` waited for a key, and left no hole
//! ```

use halyard_model::{MissingEvent, Result, TimelineEvent};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::gaps::{HOLES_A_WALK, PassHoles, ReadPassable};
use itertools::Itertools;
use ruma::{EventId, OwnedEventId, OwnedRoomId, RoomId};

use super::{Slots, holes, listing, slot::Slot};
use crate::purging;

const PASSABLE: Table<(OwnedRoomId, OwnedEventId), ()> = Table::new(TableNo::PassedHoles);

/// In a gap with more holes than a reader looks at, it may pass the others too.
pub fn allow(txn: &mut Txn, PassHoles { room, holes }: PassHoles) -> Result<()> {
    let gaps = holes.iter().filter_map(|hole| Some(holes::bound_of(txn, &room, hole)?.commit));
    let gaps = gaps.unique().map(|gap| Vec::from_iter(holes::of_gap(txn, &room, gap)));
    let unnamed = Vec::from_iter(gaps.filter(|all| all.len() >= HOLES_A_WALK).flatten());
    for hole in holes.into_iter().chain(unnamed) {
        if holes::is_open(txn, &room, &hole) && !PASSABLE.contains(txn, (&room, &hole)) {
            PASSABLE.put(txn, (&room, &hole), &());
        }
    }
    Ok(())
}

/// One that has been filled since the horizon is left out, which only makes its reader look again.
pub fn read(view: &View, query: ReadPassable) -> Result<Vec<OwnedEventId>> {
    let ReadPassable { room, mut holes } = query;
    holes.retain(|hole| PASSABLE.stamp(view, (&room, hole)).is_some_and(|at| at <= view.upto()));
    Ok(holes)
}

pub(super) fn forget(txn: &mut Txn, room: &RoomId, filled: &EventId) {
    if PASSABLE.contains(txn, (room, filled)) {
        PASSABLE.delete(txn, (room, filled));
    }
}

/// Whether a commit puts an event, or a new hole, where a client may have been. Ask before it closes any hole.
pub(super) fn is_behind_readers(
    rows: &Rows,
    room: &RoomId,
    timeline: &[TimelineEvent],
    missing: &[MissingEvent],
    slots: &Slots,
) -> bool {
    // A redaction waits for its target, so ordinary backfill lists it behind its reader, who then sees
    // that target redacted.
    let comes_with_target = |target: &OwnedEventId| listing(rows, room, target).is_none();
    let listed = timeline
        .iter()
        .filter(|it| it.backfill && !it.event.redacts.as_ref().is_some_and(comes_with_target));
    let listed = listed.map(|it| &it.event.id).filter(|id| listing(rows, room, id).is_none());
    let orphans = missing.iter().map(|it| &it.cited_by).filter(|id| slots.contains_key(id));
    let floor = purging::floor(rows, room);
    // One without a slot stays in this commit, where sync passes over it.
    listed.chain(orphans).any(|id| {
        slots.get(id).is_none_or(|&slot @ Slot { commit, start: index }| {
            commit != THIS_COMMIT
                && floor.is_none_or(|floor| !floor.covers(commit, index))
                && holes::next_in_gap(rows, room, slot)
                    .all(|it| PASSABLE.contains(rows, (room, &it)))
        })
    })
}
