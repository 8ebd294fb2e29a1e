//! What other events repeat of a message, and must lose when it is [purged](crate::purging).

use std::sync::Arc;

use halyard_model::{Event, Json};
use halyard_partition::{Rows, Txn};
use halyard_protocol::erased_users::erased_copy;
use ruma::{EventId, OwnedEventId, RoomId};
use serde_json::Value;

use crate::{commit, events, timeline};

const EDIT: &str = "m.replace";

pub enum Remnant {
    /// The event quotes its redaction's reason.
    Quote(Arc<Event>),
    /// The event has its original's text, but for what was changed.
    Edit(Arc<Event>),
}

impl Remnant {
    pub(crate) fn of<'a>(
        rows: &'a Rows,
        room: &'a RoomId,
        message: &'a Event,
    ) -> impl Iterator<Item = Self> {
        let target = message.redacts.as_ref().and_then(|id| events::event_if_held(rows, room, id));
        let quoting = target.filter(|it| split_quote(it).is_some_and(|(id, _)| id == message.id));
        let edits = timeline::children(rows, room, &message.id, EDIT, rows.upto());
        let edits = edits.filter_map(|(_, id)| events::event_if_held(rows, room, &id));
        let own = edits.filter(|it| is_edit(it) && it.sender == message.sender);
        quoting.map(Self::Quote).into_iter().chain(own.map(Self::Edit))
    }

    /// For each of a room's events in the order of their ids: that id, and the messages that it repeats.
    pub fn candidates(
        rows: &Rows,
        room: &RoomId,
        after: Option<OwnedEventId>,
    ) -> impl Iterator<Item = (OwnedEventId, Option<(OwnedEventId, Self)>)> {
        events::after(rows, room, after).map(|event| {
            let quote = split_quote(&event).map(|(id, _)| (id, Self::Quote(event.clone())));
            let edit = timeline::relation(&event).filter(|_| is_edit(&event));
            (event.id.clone(), quote.or(edit.map(|it| (it.event_id, Self::Edit(event)))))
        })
    }

    pub fn holder(&self) -> &Event {
        let (Self::Quote(event) | Self::Edit(event)) = self;
        event
    }

    /// Makes this commit's body. An edit's node must cease to share its row first.
    pub fn remove(txn: &mut Txn, room: &RoomId, remnants: &[Self]) {
        let mut body = commit::empty_body(txn, room);
        for remnant in remnants {
            let mut stored = events::indexed(txn, room, &remnant.holder().id);
            stored.shown.event = match remnant {
                Self::Quote(_) => without_quoted_reason(&stored.shown.event),
                Self::Edit(_) => {
                    timeline::drop_relation(txn, room, &stored);
                    erased_copy(&stored.shown.event)
                }
            };
            events::put(txn, room, &stored);
            body.redacted.push(stored.shown.event);
        }
        commit::publish(txn, body.totals, body, Vec::new());
    }
}

fn is_edit(event: &Event) -> bool {
    event.state_key.is_none() && timeline::relation(event).is_some_and(|it| it.rel_type == EDIT)
}

/// If an event quotes a redaction that says something: its id, and the quote without that.
fn split_quote(event: &Event) -> Option<(OwnedEventId, Json)> {
    let mut quote: Value = event.unsigned.redacted_because.as_ref()?.parse().ok()?;
    let id = EventId::parse(quote["event_id"].as_str()?).ok()?;
    let content = quote["content"].as_object_mut()?;
    content.keys().find(|name| *name != "redacts")?;
    content.retain(|name, _| name == "redacts");
    Some((id, Json::of(&quote)))
}

pub fn without_quoted_reason(event: &Arc<Event>) -> Arc<Event> {
    let mut event = event.clone();
    if let Some((_, bare)) = split_quote(&event) {
        Arc::make_mut(&mut event).unsigned.redacted_because = Some(bare);
    }
    event
}

pub(crate) fn without_reason_of(event: Arc<Event>, purged: &[OwnedEventId]) -> Arc<Event> {
    match !purged.is_empty() && split_quote(&event).is_some_and(|(id, _)| purged.contains(&id)) {
        true => without_quoted_reason(&event),
        false => event,
    }
}
