//! The sticky events that a joined member's device is owed besides its timeline.

use std::{collections::HashSet, sync::Arc};

use halyard_model::{Event, Result, now_ms};
use ruma::RoomId;

use crate::{
    Question, RoomSource, SettingsChange, Timeline, body::Writer, event::write_at, json::JsonText,
};

/// Neither a filter nor history visibility applies to them.
pub(crate) async fn read(
    question: &Question<'_>,
    room: &impl RoomSource,
    timeline: &Timeline,
    change: SettingsChange,
) -> Result<Vec<Arc<Event>>> {
    if question.filter.omits_sticky {
        return Ok(Vec::new());
    }
    let held = question.since.position().filter(|at| question.viewer(room).has_stayed_since(*at));
    let mut events = room.sticky(change.shown_upto(held), question.upto).await?;
    if !events.is_empty() {
        let shown = HashSet::<_>::from_iter(timeline.events.iter().map(|it| &it.shown.event.id));
        events.retain(|event| {
            !shown.contains(&event.id) && !question.settings.ignores(&event.sender)
        });
    }
    Ok(events)
}

/// Writes the section. It must hold none that has expired meanwhile.
pub(crate) fn write(out: &mut Writer, question: &Question, room: &RoomId, events: &[Arc<Event>]) {
    let (now, room) = (now_ms(), question.filter.wants_room_ids().then_some(room));
    let live = events.iter().filter(|event| event.sticky().is_some_and(|it| it.until_ts > now));
    out.object(|out| {
        out.field("events").array(|out| {
            for event in live {
                let reading = question.reading(out, event);
                write_at(out.element().text(), event, room, reading, now);
                out.break_if_long();
            }
        });
    });
}
