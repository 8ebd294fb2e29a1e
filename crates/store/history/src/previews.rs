//! Ends the copies of a room's state that come with an invite or a knock from outside the room.
//!
//! Such a *preview* is stored in the member event. Its entries name no events, so a redaction would
//! not find them. Instead:
//!
//! | When | The preview loses |
//! |---|---|
//! | Its invite or knock leaves current state | Everything |
//! | We had only presumed that end, and stop asking whether it was right | The same, only then |
//! | We learn that some event of a state key is redacted | That key's entry, unless it is the room's current value |
//!
//! An empty preview stays, since without one the user would be shown whatever state we hold.

use std::sync::Arc;

use halyard_model::{Delta, Event, Extra, Format, Json, Membership, Result, StateKey};
use halyard_partition::{Migration, Rows, THIS_COMMIT, Table, TableNo, Txn};
use ruma::{EventId, OwnedEventId, OwnedRoomId, RoomId, ServerName};
use serde::Deserialize;
use serde_json::Value;

use crate::{RoomChange, events, state};

/// Each user's event that still has entries.
const OPEN: Table<(OwnedRoomId, String), OwnedEventId> = Table::new(TableNo::OpenPreviews);

const EVENTS_A_STEP: usize = 1024;

/// The state keys of which one commit has redacted some event.
pub struct RedactedKeys(Vec<StateKey>);

impl RedactedKeys {
    pub fn of(change: &RoomChange) -> Self {
        let listed = change.timeline.iter().map(|shown| &shown.event);
        let redacted =
            listed.chain(&change.redacted).filter(|it| it.unsigned.redacted_because.is_some());
        Self(redacted.filter_map(|event| event.slot()).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What is left of a preview once the commit's events are stored. `None` if that is all of it.
    pub fn erase_in(&self, rows: &Rows, room: &RoomId, preview: &Json) -> Option<Json> {
        #[derive(Deserialize)]
        struct Entry {
            r#type: String,
            state_key: String,
            content: Value,
        }
        let is_safe = |Entry { r#type, state_key, content }| {
            let key = StateKey::new(r#type, state_key);
            !self.0.contains(&key)
                || state::event_at(rows, room, &key, THIS_COMMIT)
                    .is_some_and(|now| now.content.parse::<Value>().is_ok_and(|it| it == content))
        };
        let all: Vec<Box<serde_json::value::RawValue>> = preview.parse().ok()?;
        let left = all.iter().filter(|entry| serde_json::from_str(entry.get()).is_ok_and(is_safe));
        let left = Vec::from_iter(left);
        (left.len() < all.len()).then(|| Json::of(&left))
    }
}

/// Notes the previews that `deltas` bring, and empties those that they end.
pub fn follow(txn: &mut Txn, ours: &ServerName, room: &RoomId, deltas: &[Delta]) {
    for Delta { key, old, new } in deltas {
        let was = old.as_ref().and_then(|old| old.membership);
        if matches!(was, Some(Membership::Invite | Membership::Knock | Membership::Leave))
            && key.key.ends_with(ours.as_str())
        {
            end_preview(txn, room, &key.key);
        }
        if let Some(new) = new.as_ref().filter(|new| has_entries(new)) {
            OPEN.put(txn, (room, &key.key), &new.id);
        }
    }
}

/// Empties a user's preview, unless its event is in current state.
pub fn end_preview(txn: &mut Txn, room: &RoomId, user: &str) {
    if let Some(event) = OPEN.get(txn, (room, user))
        && !is_current(txn, room, user, &event)
    {
        OPEN.delete(txn, (room, user));
        empty(txn, room, &event);
    }
}

/// For a `change` that ends a user's invite or knock, and may prove wrong. The preview stays until
/// their next change, or [`end_preview`].
pub fn sparing_preview(
    txn: &mut Txn,
    room: &RoomId,
    user: &str,
    change: impl FnOnce(&mut Txn) -> Result<()>,
) -> Result<()> {
    let Some(event) = OPEN.get(txn, (room, user)) else { return change(txn) };
    OPEN.delete(txn, (room, user));
    change(txn)?;
    OPEN.put(txn, (room, user), &event);
    Ok(())
}

fn is_current(rows: &Rows, room: &RoomId, user: &str, event: &EventId) -> bool {
    state::holder(rows, room, &StateKey::member(user), THIS_COMMIT).is_some_and(|it| it.id == event)
}

/// Returns the events that now read differently.
pub fn erase(txn: &mut Txn, room: &RoomId, keys: &RedactedKeys) -> Vec<Arc<Event>> {
    if keys.is_empty() {
        return Vec::new();
    }
    let open = Vec::from_iter(OPEN.scan(txn, (room,)).map(|row| row.value));
    let changed = open.iter().filter_map(|id| {
        let stored = events::indexed(txn, room, id);
        let left = keys.erase_in(txn, room, stored.shown.event.unsigned.stripped_state()?)?;
        Some(replace(txn, room, stored, left))
    });
    changed.collect()
}

fn has_entries(event: &Event) -> bool {
    event.unsigned.stripped_state().is_some_and(|preview| preview.as_str() != "[]")
}

fn empty(txn: &mut Txn, room: &RoomId, id: &EventId) {
    replace(txn, room, events::indexed(txn, room, id), Json::of(&[(); 0]));
}

fn replace(txn: &mut Txn, room: &RoomId, stored: events::Stored, preview: Json) -> Arc<Event> {
    events::rewrite(txn, room, stored, |event| {
        event.unsigned.extra = Extra::StrippedState(preview);
    })
}

/// Formats 2 to 4 kept every preview for good.
pub fn migration() -> Migration {
    Migration::of_rooms("end-old-previews", end_a_page).in_background(Format(5))
}

fn end_a_page(
    txn: &mut Txn,
    room: &RoomId,
    last: Option<OwnedEventId>,
) -> Result<Option<OwnedEventId>> {
    let page = Vec::from_iter(events::after(txn, room, last).take(EVENTS_A_STEP));
    for event in page.iter().filter(|event| has_entries(event)) {
        let user = event.state_key.as_deref().unwrap_or_default();
        match is_current(txn, room, user, &event.id) {
            true => OPEN.put(txn, (room, user), &event.id),
            false => empty(txn, room, &event.id),
        }
    }
    Ok(page.get(EVENTS_A_STEP - 1).map(|event| event.id.clone()))
}
