//! The newest events of a range that a device may see and has asked for.

use std::sync::Arc;

use halyard_model::{Cursor, Position, Result};

use crate::{Few, PageToken, Placed, Question, RoomSource, allows_event};

/// A filter that matches next to nothing must not make one answer read a room's whole history.
const MOST_EVENTS_SCANNED: usize = 10_000;
const EVENTS_PER_FURTHER_READ: usize = 256;

#[derive(Debug)]
pub struct Timeline {
    /// Oldest first.
    pub events: Few<Arc<Placed>>,
    /// Events that the device may want are missing just before these.
    pub limited: bool,
    /// Where paging backwards starts if there are no events.
    pub end: PageToken,
}

impl Timeline {
    pub(crate) async fn read(
        question: &Question<'_>,
        room: &impl RoomSource,
        after: Cursor,
        upto: Position,
    ) -> Result<Self> {
        let (viewer, limit) = (question.viewer(room), question.filter.timeline_limit());
        let wanted = |placed: &Placed| {
            let (entry, event) = (&placed.entry, &placed.shown.event);
            !entry.event.backfill
                && (event.state_key.is_some() || !question.settings.ignores(&event.sender))
                && allows_event(&question.filter.definition.room.timeline, room.id(), event)
                && viewer.can_see(entry)
        };
        let (mut events, mut scanned) = (Few::new(), 0);
        let mut before = Cursor::end_of(upto);
        let limited = 'scan: loop {
            // One more than the limit shows whether the limit cuts anything off.
            let count = if scanned > limit { EVENTS_PER_FURTHER_READ } else { limit + 1 };
            let stretch = room.timeline(after, before, count).await?;
            scanned += stretch.events.len();
            for placed in stretch.events {
                let gap = placed.entry.gap;
                if wanted(&placed) {
                    if events.len() == limit {
                        break 'scan true;
                    }
                    events.push(placed);
                }
                if gap {
                    break 'scan true;
                }
            }
            match stretch.older {
                Some(older) if scanned < MOST_EVENTS_SCANNED => before = older,
                older => break older.is_some(),
            }
        };
        events.reverse();
        Ok(Self { events, limited, end: PageToken::after(Cursor::end_of(upto)) })
    }
}
