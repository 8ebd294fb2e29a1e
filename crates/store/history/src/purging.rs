//! Deletes the oldest part of a room's timeline, a step at a time.
//!
//! The place of the last event that went is the room's *floor*, and only rises. A step is one commit,
//! which deletes what it passes, so nothing is ever hidden but still stored. Up to the floor:
//!
//! - no event is listed, relates to another or is unread;
//! - messages have no row, and a late event that belongs there gets none if it is as old;
//! - state events and deltas stay, so that any token still gets exact state;
//! - holes stay, since the graph tells a replay from news by them, but no client has one filled.
//!
//! Like a redaction, a purge shows at every horizon. Whoever reads back to the floor meets a
//! [stub](TimelineEvent::stub).

use std::sync::Arc;

use halyard_model::{Added, CommitNo, Cursor, Event, RoomCommit, StateKey, Tally, TimelineEvent};
use halyard_partition::{Rows, Table, TableNo, Txn, View};
use halyard_protocol::{history::Entry, purging::RETENTION};
use ruma::{EventId, OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

use crate::{
    Remnant, alerts, commit,
    events::{self, Place, Stored},
    late, state, timeline,
};

const FLOORS: Table<OwnedRoomId, Floor> = Table::new(TableNo::Floors);

/// A step holds up the room's other commands for a few milliseconds.
const EVENTS_A_STEP: usize = 128;
const BYTES_A_STEP: usize = 1 << 20;
/// How far a step looks for an event that decides.
const EVENTS_JUDGED: usize = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Floor {
    pub place: Place,
    /// The room's, just after that place.
    pub tally: Tally,
    /// The commit with which the timeline once began.
    first: CommitNo,
    /// The latest date that any purge of the room has counted as old.
    pub old_upto_ms: Added<u64, 8>,
}

pub fn floor(rows: &Rows, room: &RoomId) -> Option<Floor> {
    FLOORS.get(rows, room)
}

/// The commit of the last event that was purged, or 0. A scan that starts there passes over no
/// deleted rows.
pub fn purged_upto(rows: &Rows, room: &RoomId) -> CommitNo {
    floor(rows, room).map_or(CommitNo(0), |floor| floor.place.commit)
}

/// The commit of the first event that was purged.
pub fn purged_from(rows: &Rows, room: &RoomId) -> Option<CommitNo> {
    Some(floor(rows, room)?.first)
}

/// The events that follow the floor, if it has no cutoff: an import's, or one from before format 8.
pub fn after_undated_floor(rows: &Rows, room: &RoomId) -> Option<impl Iterator<Item = Arc<Event>>> {
    let floor = floor(rows, room).filter(|it| it.old_upto_ms.get().is_none())?;
    Some(timeline::after(rows, room, floor.place).map(|it| it.shown.event))
}

/// Whether a purge took this state event out of the timeline.
pub fn is_purged_state(rows: &Rows, room: &RoomId, id: &EventId) -> bool {
    let listed = events::find(rows, room, id).filter(|it| it.in_timeline);
    listed.zip(floor(rows, room)).is_some_and(|(event, floor)| event.place <= floor.place)
}

pub fn retention_setting(rows: &Rows, room: &RoomId) -> Option<Arc<Event>> {
    state::event_at(rows, room, &StateKey::new(RETENTION, ""), rows.upto())
}

impl Floor {
    pub fn covers(self, commit: CommitNo, index: i64) -> bool {
        Place { commit, index } < self.place
    }

    /// For a range that ends at `before` and reaches below the floor.
    pub fn stub(self, view: &View, before: Cursor) -> Entry {
        let last = Cursor { index: before.index.saturating_sub(1), ..before };
        let position = view.position_of(self.place.commit);
        let own = position.map_or(last, |position| Cursor { position, index: self.place.index });
        Entry { cursor: own.min(last), event: TimelineEvent::stub(), gap: true, erased: None }
    }
}

/// For a body that was rebuilt without events. A worker that lags may ask for one that had some.
pub fn fill_if_purged(rows: &Rows, commit: CommitNo, body: &mut RoomCommit) {
    if floor(rows, &body.room).is_some_and(|floor| floor.place >= Place { commit, index: 0 }) {
        (body.timeline, body.gap) = (vec![TimelineEvent::stub()], true);
        body.unread.recounts_all = true;
    }
}

/// The timeline from its start, for as long as `is_old` holds of each event's [arrival](timeline::arrival)
/// and date. Where it cannot say, the next event decides.
fn oldest(
    rows: &Rows,
    room: &RoomId,
    is_old: impl Fn(Place, u64) -> Option<bool>,
) -> impl Iterator<Item = Stored> {
    let start = floor(rows, room).map_or(Place { commit: CommitNo(0), index: 0 }, |it| it.place);
    let mut events = timeline::after(rows, room, start).take(EVENTS_JUDGED);
    let next_run = move || {
        let mut run = Vec::new();
        loop {
            let event = events.next()?;
            let arrival = timeline::arrival(rows, room, event.place);
            let verdict = is_old(arrival, event.shown.event.origin_server_ts);
            if run.len() < EVENTS_A_STEP {
                run.push(event);
            }
            if let Some(is_old) = verdict {
                return is_old.then_some(run);
            }
        }
    };
    std::iter::from_fn(next_run).flatten()
}

/// The events that one commit purges.
pub struct PurgeStep(Vec<Stored>);

impl PurgeStep {
    pub fn is_due(rows: &Rows, room: &RoomId, is_old: impl Fn(Place, u64) -> Option<bool>) -> bool {
        oldest(rows, room, is_old).next().is_some()
    }

    pub fn next(rows: &Rows, room: &RoomId, is_old: impl Fn(Place, u64) -> Option<bool>) -> Self {
        let mut bytes = 0;
        let fits = |it: &Stored| {
            let before = bytes;
            bytes += it.shown.event.bytes();
            before < BYTES_A_STEP
        };
        Self(oldest(rows, room, is_old).take(EVENTS_A_STEP).take_while(fits).collect())
    }

    /// Those that will have no row. Their nodes must cease to share it first.
    pub fn messages(&self) -> impl Iterator<Item = &Event> {
        self.0.iter().map(|it| &*it.shown.event).filter(|event| event.state_key.is_none())
    }

    /// Some of what would outlast these messages. It goes first, in steps of its own.
    pub fn remnants(&self, rows: &Rows, room: &RoomId) -> Vec<Remnant> {
        let all = self.messages().flat_map(|message| Remnant::of(rows, room, message));
        let lasting = all.filter(|it| self.messages().all(|message| message.id != it.holder().id));
        lasting.take(EVENTS_A_STEP).collect()
    }

    /// `old_upto_ms` is the latest date that this purge counts as old, if it goes by dates.
    pub fn commit(self, txn: &mut Txn, room: &RoomId, old_upto_ms: Option<u64>) {
        let Some(last) = self.0.last() else { return };
        let (from, earlier) = (self.0[0].place, floor(txn, room));
        let (was, first) =
            earlier.map_or((Tally::default(), from.commit), |it| (it.tally, it.first));
        let last_live = self.0.iter().rfind(|it| it.place.index >= 0);
        let old_upto_ms = old_upto_ms.max(earlier.and_then(|it| it.old_upto_ms.into_inner()));
        let floor = Floor {
            place: last.place,
            tally: last_live.map_or(was, |it| it.tally),
            first,
            old_upto_ms: old_upto_ms
                .map(|it| Added::if_allowed(txn.format(), it))
                .unwrap_or_default(),
        };
        self.0.iter().for_each(|stored| timeline::unlist(txn, room, stored));
        self.messages().for_each(|message| events::delete(txn, room, &message.id));
        timeline::delete_runs(txn, room, from, floor.place);
        crate::date_blocks::purge(txn, room, from, floor.place);
        let begun = earlier.map_or(CommitNo(0), |it| it.place.commit);
        late::purge(txn, room, [begun, floor.place.commit]);
        FLOORS.put(txn, room, &floor);

        let mut body = commit::empty_body(txn, room);
        // A cache that drops this event's commit drops all earlier ones too.
        body.redacted.push(Event::purged(last_live.unwrap_or(last).shown.event.id.clone()));
        if floor.tally.notifying > was.notifying {
            alerts::purge(txn, room, was.notifying + 1..=floor.tally.notifying);
            body.unread.purged_upto = floor.tally.notifying;
        }
        commit::publish(txn, body.totals, body, Vec::new());
    }
}
