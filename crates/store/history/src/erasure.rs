//! A commit's stored body repeats the earlier events that it changed, and those may be redacted or purged later.

use std::sync::Arc;

use halyard_model::{Commit, Event};
use halyard_partition::Rows;

use crate::events;

/// Has those events read as they do now, as the rest of an old body does.
pub fn erase_redacted(rows: &Rows, body: &mut Commit) -> bool {
    let Commit::Room(body) = body else { return false };
    let (body, mut has_changed) = (Arc::make_mut(body), false);
    for event in &mut body.redacted {
        let stored = events::find(rows, &body.room, &event.id);
        let now = stored.map_or_else(|| Event::purged(event.id.clone()), |it| it.shown.event);
        has_changed |= *event != now;
        *event = now;
    }
    has_changed
}
