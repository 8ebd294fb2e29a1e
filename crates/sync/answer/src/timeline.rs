//! The newest events of a range that a device may see and has asked for.

use std::sync::Arc;

use halyard_model::{Cursor, Position, Result};
use ruma::OwnedEventId;

use crate::{Few, PageToken, Placed, Question, RoomSource, bundles::parent_of};

/// A filter that matches next to nothing must not make one answer read a room's whole history.
const MOST_EVENTS_SCANNED: usize = 10_000;
/// Of those from before the user's first membership. They usually go back to the room's beginning.
const MOST_HIDDEN_FROM_NEWCOMER: usize = 256;
const EVENTS_PER_FURTHER_READ: usize = 256;
/// Shared out evenly among an answer's rooms, within the bounds below.
const ALL_ROOMS_BYTES: usize = 128 << 20;
const FEWEST_BYTES: usize = 256 << 10;
const MOST_BYTES_SCANNED: usize = 32 << 20;
/// In a timeline, or a page of history. A thousand ordinary events fit.
pub const MOST_TIMELINE_BYTES: usize = 4 << 20;

#[derive(Debug)]
pub struct Timeline {
    /// Oldest first.
    pub events: Few<Arc<Placed>>,
    /// Events that the device may want are missing just before these.
    pub limited: bool,
    /// Where paging backwards starts if there are no events.
    pub end: PageToken,
    pub(crate) hidden: Hidden,
    /// The events to which those that were left out relate.
    pub(crate) parents_of_hidden: Vec<OwnedEventId>,
    /// The position that it ends at.
    pub(crate) upto: Position,
    /// Roughly, as JSON.
    pub(crate) bytes: usize,
}

/// What the events that a filter or an ignore left out may have done to the user's unread counts.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Hidden {
    pub may_raise: bool,
    pub may_lower: bool,
}

pub(crate) fn share_of_bytes(question: &Question) -> usize {
    (ALL_ROOMS_BYTES / question.rooms.max(1)).clamp(FEWEST_BYTES, MOST_BYTES_SCANNED)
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
                && viewer.can_see(entry)
        };
        let share = share_of_bytes(question);
        let mut sieve = question.filter.timeline.sieve();
        let (mut events, mut scanned, mut unseen) = (Few::new(), 0, 0);
        let (mut bytes_kept, mut bytes_scanned) = (0, 0);
        let arrived = viewer.memberships.first().map(|first| first.position);
        let arrived = arrived.filter(|_| after == Cursor::START);
        let (mut hidden, mut parents_of_hidden) = (Hidden::default(), Vec::new());
        let mut before = Cursor::end_of(upto);
        let limited = 'scan: loop {
            // One more than the limit shows whether the limit cuts anything off.
            let count = if scanned > limit { EVENTS_PER_FURTHER_READ } else { limit + 1 };
            let stretch = room.timeline(after, before, count).await?;
            scanned += stretch.events.len();
            for placed in stretch.events {
                let placed = placed.for_viewer(viewer);
                // Sync shows no late event, so it ends there and leaves that to paging.
                let gap = placed.entry.gap
                    || placed.entry.event.backfill && viewer.can_see(&placed.entry);
                let event = &placed.shown.event;
                bytes_scanned += event.bytes();
                let is_early = Some(placed.entry.cursor.position) < arrived;
                unseen += usize::from(is_early && !viewer.can_see(&placed.entry));
                let is_shown = wanted(&placed) && sieve.allows(room.id(), event).await;
                if !is_shown {
                    parents_of_hidden.extend(parent_of(event));
                }
                if is_shown {
                    if events.len() == limit || bytes_kept >= share.min(MOST_TIMELINE_BYTES) {
                        break 'scan true;
                    }
                    bytes_kept += event.bytes();
                    events.push(placed);
                } else if event.sender == question.user || event.kind == "m.room.redaction" {
                    hidden.may_lower = true;
                } else {
                    hidden.may_raise |= !question.settings.ignores(&event.sender);
                }
                if gap || unseen > MOST_HIDDEN_FROM_NEWCOMER {
                    break 'scan true;
                }
            }
            match stretch.older {
                Some(older) if scanned < MOST_EVENTS_SCANNED && bytes_scanned < share => {
                    before = older
                }
                older => break older.is_some(),
            }
        };
        let limited = limited || has_late_listings(room, after, upto).await?;
        events.reverse();
        let end = PageToken::after(Cursor::end_of(upto));
        Ok(Self { events, limited, end, hidden, parents_of_hidden, upto, bytes: bytes_kept })
    }
}

/// Whether the range has listed events in what the device may have read before it.
async fn has_late_listings(room: &impl RoomSource, after: Cursor, upto: Position) -> Result<bool> {
    if after == Cursor::START {
        return Ok(false);
    }
    let count = room.totals(upto).await?.late_listings;
    Ok(count > 0 && count != room.totals(after.position).await?.late_listings)
}
