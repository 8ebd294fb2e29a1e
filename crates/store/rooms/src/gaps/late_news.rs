//! Tells devices and pushers of messages that have been listed where they have read past.
//!
//! Sync may not show such a message after its descendant, and a client that has paged past its place would
//! never look again. So the timeline gets a gap, which a [notice](TimelineEvent::late_notice) carries.

use halyard_graph::Change;
use halyard_model::{Format, TimelineEvent, now_ms};

const MESSAGES_A_NOTICE: usize = 32;

pub fn announce(format: Format, change: &mut Change) {
    if change.late_news.is_empty() {
        return;
    }
    if format < Format(6) {
        change.gap |= change.timeline.iter().any(|it| !it.backfill);
        return;
    }
    let notices = change.late_news.chunks(MESSAGES_A_NOTICE);
    change.timeline.splice(..0, notices.map(|ids| TimelineEvent::late_notice(ids, now_ms())));
    change.gap = true;
}
