//! Tells devices and pushers of messages that have been listed where they have read past.
//!
//! Sync may not show such a message after its descendant, and a client that has paged past its place would
//! never look again. So the timeline gets a gap, which a [notice](TimelineEvent::late_notice) carries.

use halyard_graph::Change;
use halyard_model::{Format, Result, TimelineEvent, now_ms};
use halyard_partition::{Table, TableNo, Txn};
use halyard_protocol::gaps::PassHoles;
use ruma::{OwnedEventId, OwnedRoomId, RoomId};

/// The holes that a client has paged past.
const PASSED: Table<(OwnedRoomId, OwnedEventId), ()> = Table::new(TableNo::PassedHoles);

const MESSAGES_A_NOTICE: usize = 32;

pub fn pass_holes(txn: &mut Txn, PassHoles { room, holes }: PassHoles) -> Result<()> {
    for hole in holes {
        if txn.format() >= Format(6) && !PASSED.contains(txn, (&room, &hole)) {
            PASSED.put(txn, (&room, &hole), &());
        }
    }
    Ok(())
}

pub fn announce(txn: &mut Txn, room: &RoomId, change: &mut Change) {
    if !change.gaps.late.is_empty() {
        for found in &change.gaps.found {
            if PASSED.contains(txn, (room, found)) {
                PASSED.delete(txn, (room, found));
                change.late_history = Some(found.clone());
            }
        }
    }
    let Some(cause) = change.late_news.first().or(change.late_history.as_ref()) else { return };
    if txn.format() < Format(6) {
        change.gap |= change.timeline.iter().any(|it| !it.backfill);
        return;
    }
    let notice = |ids: &[OwnedEventId]| {
        TimelineEvent::late_notice(ids.first().unwrap_or(cause), ids, now_ms())
    };
    let mut notices = Vec::from_iter(change.late_news.chunks(MESSAGES_A_NOTICE).map(notice));
    if notices.is_empty() {
        // History is neither pushed nor bridged, so this one names nothing.
        notices.push(notice(&[]));
    }
    change.timeline.splice(..0, notices);
    change.gap = true;
}
