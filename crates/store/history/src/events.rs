//! The one stored copy of each event. Every other table holds only ids, so a redaction has one
//! row to change, and old bodies show it too.
//!
//! The room's graph builds a message's signed form from this copy. So a message's content changes
//! only through [`RoomChange::redacted`](crate::RoomChange), and its row goes only in a [purge](crate::purging).

use std::sync::Arc;

use halyard_model::{
    Audience, CommitNo, Event, Extra, Json, Membership, Tally, TimelineEvent, Unsigned, Visibility,
    cut_preview,
};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn};
use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, UserId};
use serde::{Deserialize, Serialize};

use crate::members::has_joined_after;

const EVENTS: Table<(OwnedRoomId, OwnedEventId), Value> = Table::new(TableNo::Events);
/// For each state event, those that repeat its content as their `prev_content`.
const SUCCESSORS: Table<(OwnedRoomId, OwnedEventId, OwnedEventId), ()> =
    Table::new(TableNo::Successors);

/// A cursor, in terms that are known before the commit has a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub commit: CommitNo,
    pub index: i64,
}

pub struct Stored {
    pub shown: TimelineEvent,
    pub place: Place,
    /// Otherwise it has only ever entered current state.
    pub in_timeline: bool,
    pub gap: bool,
    /// The room's tally just after this event.
    pub tally: Tally,
}

/// A [`Stored`], without what its key and its stamp say.
#[derive(Serialize, Deserialize)]
struct Value {
    /// Disk formats 2 to 4 repeated it here. It is now empty.
    id: String,
    sender: OwnedUserId,
    kind: String,
    state_key: Option<String>,
    origin_server_ts: u64,
    content: Json,
    membership: Option<Membership>,
    redacts: Option<OwnedEventId>,
    unsigned: Unsigned,
    audience: Audience,
    backfill: bool,
    /// Without an id its commit is one higher, which makes the usual [`THIS_COMMIT`] one byte.
    place: Place,
    in_timeline: bool,
    gap: bool,
    tally: Tally,
}

impl Value {
    fn of(Stored { shown, place, in_timeline, gap, tally }: &Stored) -> Self {
        let event = Event::clone(&shown.event);
        Self {
            id: String::new(),
            sender: event.sender,
            kind: event.kind,
            state_key: event.state_key,
            origin_server_ts: event.origin_server_ts,
            content: event.content,
            membership: event.membership,
            redacts: event.redacts,
            unsigned: event.unsigned,
            audience: shown.audience.clone(),
            backfill: shown.backfill,
            place: Place { commit: CommitNo(place.commit.0.wrapping_add(1)), ..*place },
            in_timeline: *in_timeline,
            gap: *gap,
            tally: *tally,
        }
    }

    fn into_stored(self, id: OwnedEventId, written: CommitNo) -> Stored {
        let Self { sender, kind, state_key, origin_server_ts, content, membership, .. } = self;
        let Self { redacts, unsigned, audience, backfill, in_timeline, gap, tally, .. } = self;
        let commit = CommitNo(self.place.commit.0.wrapping_sub(self.id.is_empty().into()));
        let commit = if commit == THIS_COMMIT { written } else { commit };
        let event = Arc::new(Event {
            id,
            sender,
            kind,
            state_key,
            origin_server_ts,
            content,
            membership,
            redacts,
            unsigned,
        });
        let shown = TimelineEvent { event, audience, backfill };
        Stored { shown, place: Place { commit, ..self.place }, in_timeline, gap, tally }
    }
}

pub fn find(rows: &Rows, room: &RoomId, id: &EventId) -> Option<Stored> {
    let (written, mut value) = EVENTS.stamped(rows, (room, id))?;
    // Releases up to 0.6.0 stored previews of over 1 MiB.
    if let Extra::StrippedState(preview) = &mut value.unsigned.extra {
        let stored_bytes = preview.as_str().len();
        *preview = cut_preview(preview.clone());
        rows.let_go(stored_bytes - preview.as_str().len());
    }
    // Whoever was [shut out](crate::former_members) of shared history has it again by any later stay.
    if value.audience.visibility == Visibility::Shared {
        value.audience.exceptions.retain(|(user, at_event)| {
            *at_event != Some(Membership::Leave) || !has_joined_after(rows, room, user, written)
        });
    }
    Some(value.into_stored(id.to_owned(), written))
}

pub fn sender_and_bytes(rows: &Rows, room: &RoomId, id: &EventId) -> Option<(OwnedUserId, usize)> {
    EVENTS.measured(rows, (room, id)).map(|(value, bytes)| (value.sender, bytes))
}

pub fn is_stored(rows: &Rows, room: &RoomId, id: &EventId) -> bool {
    EVENTS.contains(rows, (room, id))
}

pub fn delete(txn: &mut Txn, room: &RoomId, id: &EventId) {
    EVENTS.delete(txn, (room, id));
}

pub fn event_if_held(rows: &Rows, room: &RoomId, id: &EventId) -> Option<Arc<Event>> {
    Some(find(rows, room, id)?.shown.event)
}

/// An event that a commit has given to history, as it is held now.
pub fn stored_event(rows: &Rows, room: &RoomId, id: &EventId) -> Arc<Event> {
    indexed(rows, room, id).shown.event
}

/// A room's events in the order of their ids.
pub fn after(
    rows: &Rows,
    room: &RoomId,
    last: Option<OwnedEventId>,
) -> impl Iterator<Item = Arc<Event>> {
    let last = last.map(|id| (room.to_owned(), id));
    EVENTS
        .scan_after(rows, (room,), last)
        .map(|row| row.value.into_stored(row.key.1, row.commit).shown.event)
}

/// For an id taken from one of this crate's tables.
pub fn indexed(rows: &Rows, room: &RoomId, id: &EventId) -> Stored {
    find(rows, room, id).expect("an event is stored with its index rows")
}

/// The event as a part of state, which every later member is shown. If history visibility hides its
/// time from some of them, only its copy in the timeline says what it replaced.
pub fn event(rows: &Rows, room: &RoomId, id: &EventId) -> Arc<Event> {
    let TimelineEvent { event, audience, .. } = indexed(rows, room, id).shown;
    if audience.visibility > Visibility::Shared { event.without_prev_content() } else { event }
}

pub fn put(txn: &mut Txn, room: &RoomId, stored: &Stored) {
    let event = &stored.shown.event;
    if let (Some(replaced), Some(_)) =
        (&event.unsigned.replaces_state, &event.unsigned.prev_content)
    {
        SUCCESSORS.put(txn, (room, replaced, &event.id), &());
    }
    crate::searching::note(txn, room, stored);
    crate::date_blocks::outdate(txn, room, stored);
    EVENTS.put(txn, (room, &event.id), &Value::of(stored));
}

/// Stores an event that enters current state, unless it is known. Returns it as it now reads.
pub fn keep_for_state(txn: &mut Txn, room: &RoomId, event: Arc<Event>) -> Arc<Event> {
    if let Some(stored) = find(txn, room, &event.id) {
        return stored.shown.event;
    }
    let audience = Audience { visibility: Visibility::Joined, exceptions: Vec::new() };
    let shown = TimelineEvent { event, audience, backfill: true };
    let place = Place { commit: THIS_COMMIT, index: 0 };
    let stored = Stored { shown, place, in_timeline: false, gap: false, tally: Tally::default() };
    put(txn, room, &stored);
    stored.shown.event
}

/// Replaces `stored` by its `pruned` form. Returns every event that now reads differently.
pub fn redact(txn: &mut Txn, room: &RoomId, stored: Stored, pruned: &Event) -> Vec<Arc<Event>> {
    let mut changed = vec![rewrite(txn, room, stored, |event| {
        event.content = pruned.content.clone();
        event.redacts = pruned.redacts.clone();
        if event.state_key.is_none() {
            event.unsigned.extra = pruned.unsigned.extra.clone();
        }
        event.unsigned.redacted_because = pruned.unsigned.redacted_because.clone();
    })];
    let successors: Vec<_> =
        SUCCESSORS.scan(txn, (room, &pruned.id)).map(|row| row.key.2).collect();
    for id in successors {
        changed.push(rewrite(txn, room, indexed(txn, room, &id), |event| {
            event.unsigned.prev_content = Some(Json::clone(&pruned.content));
        }));
    }
    changed
}

/// Sets a user's membership at an event of the timeline. If that is a change, it returns the old audience and the event.
pub fn admit(
    txn: &mut Txn,
    room: &RoomId,
    id: &EventId,
    user: &UserId,
    membership: Membership,
) -> Option<(Audience, TimelineEvent)> {
    let mut stored = find(txn, room, id).filter(|stored| stored.in_timeline)?;
    let old = stored.shown.audience.clone();
    let exceptions = &mut stored.shown.audience.exceptions;
    match exceptions.binary_search_by(|(other, _)| (**other).cmp(user)) {
        Ok(found) if exceptions[found].1 == Some(membership) => return None,
        Ok(found) => exceptions[found].1 = Some(membership),
        Err(place) => exceptions.insert(place, (user.to_owned(), Some(membership))),
    }
    put(txn, room, &stored);
    Some((old, stored.shown))
}

pub fn rewrite(
    txn: &mut Txn,
    room: &RoomId,
    mut stored: Stored,
    edit: impl FnOnce(&mut Event),
) -> Arc<Event> {
    edit(Arc::make_mut(&mut stored.shown.event));
    put(txn, room, &stored);
    stored.shown.event
}

#[cfg(test)]
mod tests {
    use halyard_partition::testing::MemoryPartition;
    use ruma::{event_id, owned_user_id, room_id};

    use super::*;

    #[test]
    fn a_long_preview_that_an_earlier_release_stored_is_read_short() {
        let (room, id, long) = (room_id!("!room:far"), event_id!("$invite"), "x".repeat(64_000));
        let extra = Extra::StrippedState(Json::of(&[&long, "short", &long]));
        let invite = Arc::new(Event {
            id: id.to_owned(),
            sender: owned_user_id!("@eve:far"),
            kind: halyard_model::MEMBER.into(),
            state_key: Some("@ann:here".into()),
            origin_server_ts: 1,
            content: Json::empty_object(),
            membership: Some(Membership::Invite),
            redacts: None,
            unsigned: Unsigned { extra, ..Unsigned::default() },
        });
        let mut store = MemoryPartition::new(|_| {});
        store.transact(room.as_str(), |txn| Ok(keep_for_state(txn, room, invite.clone()))).unwrap();
        assert!(store.contains(&long));
        let read = stored_event(&store.newest_rows(), room, id);
        assert_eq!(read.unsigned.stripped_state(), Some(&Json::of(&["short"])));
    }
}
