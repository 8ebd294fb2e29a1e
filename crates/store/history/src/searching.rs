//! What an index of a room's messages is made from.
//!
//! An index follows the timeline from a place on. What changes behind that place is noted here as a
//! *revision*: history that fills a gap, a redaction, or another audience. A purge needs none, since the
//! room's floor tells of it. So a new message costs no row.

use std::ops::Bound::{Excluded, Included};

use halyard_model::{CommitNo, TimelineEvent};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::{history::Entry, search::Key};
use ruma::{OwnedRoomId, RoomId};

pub use crate::{erased_users::all as erased_users, members::room_of, state::membership_at};
use crate::{
    events::{self, Place, Stored},
    purging, timeline, totals,
};

const REVISIONS: Table<(OwnedRoomId, CommitNo, CommitNo, i64), ()> = Table::new(TableNo::Revisions);

/// The commit that made it, and the event's place.
pub type Revision = (CommitNo, Place);

/// For each event that is written.
pub(crate) fn note(
    txn: &mut Txn,
    room: &RoomId,
    Stored { shown, place, in_timeline, .. }: &Stored,
) {
    if *in_timeline && place.commit != THIS_COMMIT && Key::of_kind(&shown.event.kind).is_some() {
        REVISIONS.put(txn, (room, THIS_COMMIT, place.commit, place.index), &());
    }
}

/// In order, and also those after the horizon, as events read as redacted once they are.
pub fn revisions_after(
    rows: &Rows,
    room: &RoomId,
    (commit, place): Revision,
) -> impl Iterator<Item = Revision> {
    let last = CommitNo(THIS_COMMIT.0 - 1);
    let range =
        (Excluded((room, commit, place.commit, place.index)), Included((room, last, last, 0)));
    let revision = |(_, by, commit, index)| (by, Place { commit, index });
    REVISIONS.range(rows, range).map(move |row| revision(row.key))
}

/// The place of the last event that was purged.
pub fn floor(rows: &Rows, room: &RoomId) -> Option<Place> {
    Some(purging::floor(rows, room)?.place)
}

/// Up to the horizon, oldest first. `place` must not be below the floor.
pub fn listed_after(
    rows: &Rows,
    room: &RoomId,
    place: Place,
) -> impl Iterator<Item = (Place, TimelineEvent)> {
    let listed = (place.commit <= rows.upto()).then(|| timeline::after(rows, room, place));
    listed.into_iter().flatten().map(|stored| (stored.place, stored.shown))
}

pub fn listed_at(rows: &Rows, room: &RoomId, place: Place) -> Option<TimelineEvent> {
    Some(stored_at(rows, room, place)?.shown)
}

pub fn entry_at(view: &View, room: &RoomId, place: Place) -> Option<Entry> {
    timeline::entry(view, room, stored_at(view, room, place)?)
}

fn stored_at(rows: &Rows, room: &RoomId, place: Place) -> Option<Stored> {
    events::find(rows, room, &timeline::id_at(rows, room, place)?)
}

pub fn is_encrypted(rows: &Rows, room: &RoomId) -> bool {
    totals::at(rows, room, rows.upto()).encrypted
}
