//! A commit's stored body repeats the earlier events that it changed, and those may be redacted later.

use std::sync::Arc;

use halyard_model::Commit;
use halyard_partition::Rows;

use crate::events;

/// Has those events read as they do now, as the rest of an old body does.
pub fn erase_redacted(rows: &Rows, body: &mut Commit) -> bool {
    let Commit::Room(body) = body else { return false };
    let (body, mut has_changed) = (Arc::make_mut(body), false);
    for event in &mut body.redacted {
        if let Some(now) = events::find(rows, &body.room, &event.id) {
            has_changed |= *event != now.shown.event;
            *event = now.shown.event;
        }
    }
    has_changed
}
