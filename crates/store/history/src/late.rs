//! Tells devices, pushers and bridges of events that are listed, filled in or opened where they may have read past.
//!
//! Sync may not show such an event after its descendant. So the commit counts in the room's
//! [totals](halyard_model::RoomTotals::late_listings), which makes the syncs across it `limited`. It adds
//! nothing to the timeline, and so no other reader has to know of it.
//!
//! Format 6 put a [notice](TimelineEvent::late_notice) there instead.

use std::{collections::HashMap, ops::Bound::Excluded, sync::Arc};

use halyard_model::{Audience, CommitNo, Cursor, Event, Membership, RoomCommit, TimelineEvent};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::history::{Entry, Page, ReadTimeline};
use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId};

use crate::{events, timeline::place_of};

/// The messages that were sent to us too late for sync, and the late [erasures], under the commit that
/// listed them. Unlike history, they are pushed and bridged.
const NEWS: Table<(OwnedRoomId, CommitNo, i64), Vec<OwnedEventId>> = Table::new(TableNo::LateNews);
/// Its rows have this index, which is after the commit's gap and before its own events.
const INDEX: i64 = -1;

pub fn announce(txn: &mut Txn, body: &mut RoomCommit, news: Vec<OwnedEventId>) {
    body.gap = true;
    body.totals.late_listings = body.totals.late_listings.wrapping_add(1).max(1);
    if !news.is_empty() {
        NEWS.put(txn, (&body.room, THIS_COMMIT, INDEX), &news);
    }
}

/// The late redactions that erase something which we have held. Any device may have that, wherever they
/// are listed. Ask before they take effect.
pub fn erasures(
    rows: &Rows,
    room: &RoomId,
    timeline: &[TimelineEvent],
    redacted: &[Arc<Event>],
) -> Vec<OwnedEventId> {
    let late = timeline.iter().filter(|it| it.backfill).map(|it| &it.event);
    let by_target =
        HashMap::<_, _>::from_iter(late.filter_map(|it| Some((it.redacts.as_ref()?, &it.id))));
    let erasure = |pruned: &Arc<Event>| {
        let redaction = *by_target.get(&pruned.id)?;
        let held = events::event_if_held(rows, room, &pruned.id)?;
        (held.content != pruned.content).then(|| redaction.clone())
    };
    redacted.iter().filter_map(erasure).collect()
}

/// Whether devices may keep a message empty, which is about to get its content back.
///
/// History counts only if the content `is_sent`, or each page that a reader has completed would reset every
/// timeline. So would each page of the messages that the operator had hidden.
pub fn was_read_empty(held: &TimelineEvent, is_sent: bool) -> bool {
    let event = &held.event;
    (is_sent || !held.backfill)
        && event.state_key.is_none()
        && !(event.is_hidden() || event.is_purged())
}

/// Whether sync has left an event out, by its `old` audience, for someone who may now read it.
pub fn was_passed_over(old: &Audience, now: &TimelineEvent) -> bool {
    let new = &now.audience;
    let mut users = old.exceptions.iter().chain(&new.exceptions).map(|(user, _)| user);
    let gains = |user: &OwnedUserId| {
        let mut others = [None, Some(Membership::Join)].into_iter();
        others.any(|held| new.includes(user, held, false) && !old.includes(user, held, false))
    };
    !now.backfill && users.any(gains)
}

/// That of the commit which is being made.
pub fn late_news(rows: &Rows, commit: &RoomCommit) -> Vec<OwnedEventId> {
    let stored = commit.gap.then(|| NEWS.get(rows, (&commit.room, THIS_COMMIT, INDEX))).flatten();
    let noticed = commit.timeline.iter().flat_map(|it| it.event.late_messages());
    stored.into_iter().flatten().chain(noticed).collect()
}

/// Gives a page that goes forwards a notice wherever it passes late news.
pub fn add_notices(view: &View, query: &ReadTimeline, page: &mut Page) {
    let before = page.entries.last().filter(|_| page.more).map_or(query.before, |it| it.cursor);
    let [after, before] = [query.after, before].map(|cursor| place_of(view, cursor));
    if after >= before {
        return;
    }
    let [after, before] = [after, before].map(|it| Excluded((&query.room, it.commit, it.index)));
    let notices = NEWS.range(view, (after, before)).filter_map(|row| {
        let cursor = Cursor { position: view.position_of(row.key.1)?, index: INDEX };
        let event = TimelineEvent::late_notice(&row.value, cursor.position.0);
        Some(Entry { cursor, event, gap: false, erased: None })
    });
    let limit = query.limit as usize;
    page.entries.extend(notices.take(limit + 1));
    page.entries.sort_by_key(|entry| entry.cursor);
    page.more |= page.entries.len() > limit;
    page.entries.truncate(limit);
}

/// Forgets the oldest news, up to a commit whose events are purged.
pub fn purge(txn: &mut Txn, room: &RoomId, [from, upto]: [CommitNo; 2]) {
    let rows = NEWS.range(txn, (room, from, INDEX)..=(room, upto, INDEX));
    for key in Vec::from_iter(rows.map(|row| row.key)) {
        NEWS.delete(txn, key);
    }
}

/// Whether a listed id is that of a notice of format 6.
pub fn is_old_notice(rows: &Rows, room: &RoomId, id: &EventId) -> bool {
    Event::may_be_late_notice(id)
        && events::find(rows, room, id).is_some_and(|it| it.shown.event.is_late_notice())
}
