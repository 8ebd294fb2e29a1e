//! Each room's newest *lull*: a stretch of its timeline in which no event [`bumps`].
//!
//! Sliding sync searches backwards for the last event that does, and skips the lull in one read. So
//! a room's `bump_stamp` costs the same after any number of joins, and a message writes nothing for it.

use halyard_model::{CommitNo, Cursor, Result, TimelineEvent};
use halyard_partition::{Builder, Migration, Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::history::{SkipLull, bumps};
use ruma::{OwnedRoomId, RoomId};

use crate::{
    HistoryMemo,
    events::Place,
    timeline::{self, TIMELINE},
};

/// The lull lies after this place, and reaches to the end of the commit that wrote the row.
const LULLS: Table<OwnedRoomId, Place> = Table::new(TableNo::Lulls);

/// Reactions between messages are quicker to read than to note.
const SHORTEST: usize = 8;
const EVENTS_A_STEP: usize = 1024;

pub fn register(builder: &mut Builder) {
    let migration = Migration::of_rooms("find-lulls", extend_backwards);
    builder.quick_query(skip).migration(migration.in_background(halyard_model::Format(7)));
}

/// To be called before `events` are put in the timeline.
pub fn follow(txn: &mut Txn, room: &RoomId, events: &[TimelineEvent], memo: &mut HistoryMemo) {
    if events.iter().any(|shown| bumps(&shown.event)) {
        memo.events_before_lull = SHORTEST;
    } else if let Some(fewer) = memo.events_before_lull.checked_sub(events.len()) {
        memo.events_before_lull = fewer;
    } else {
        memo.events_before_lull = 0;
        let start = start_of_current(txn, room);
        LULLS.put(txn, room, &start);
    }
}

/// The stored lull's, unless events have come after that. A new one begins after the last event.
fn start_of_current(rows: &Rows, room: &RoomId) -> Place {
    let last = TIMELINE.range(rows, (room, CommitNo(0))..(room, THIS_COMMIT)).next_back();
    let commit = last.map_or(CommitNo(0), |run| run.key.1);
    let stored = LULLS.stamped(rows, room).filter(|(end, _)| *end >= commit);
    stored.map_or(Place { commit, index: i64::MAX }, |(_, start)| start)
}

/// For a lull that began before the cluster's format had them.
fn extend_backwards(txn: &mut Txn, room: &RoomId, _: Option<()>) -> Result<Option<()>> {
    let start = start_of_current(txn, room);
    let earlier =
        timeline::before(txn, room, Place { index: start.index.saturating_add(1), ..start });
    let quiet = earlier.take_while(|it| it.place.index < 0 || !bumps(&it.shown.event));
    let quiet = Vec::from_iter(quiet.take(EVENTS_A_STEP).map(|stored| stored.place));
    if let Some(&Place { commit, index }) = quiet.last().filter(|_| quiet.len() > SHORTEST) {
        let index = if index < 0 { i64::MIN } else { index - 1 };
        LULLS.put(txn, room, &Place { commit, index });
    }
    Ok((quiet.len() == EVENTS_A_STEP).then_some(()))
}

fn skip(view: &View, SkipLull { room, before }: SkipLull) -> Result<Cursor> {
    let place = timeline::place_of(view, before);
    let lull =
        LULLS.stamped(view, &room).filter(|(end, start)| *start < place && place.commit <= *end);
    let Some((_, Place { commit, index })) = lull else { return Ok(before) };
    Ok(match view.position_of(commit) {
        _ if commit == CommitNo(0) => Cursor::START,
        Some(position) => Cursor { position, index: index.saturating_add(1) },
        None => before,
    })
}
