//! The order of a room's events, and of the events that relate to each.
//!
//! History that fills a gap is kept under the commit after the gap, at indexes below 0.

use std::{
    ops::{Bound, Range},
    sync::Arc,
};

use halyard_model::{CommitNo, Cursor, Event, Json, Position, Result, Tally, TimelineEvent};
use halyard_partition::{Row, Rows, Table, TableNo, Txn, View};
use halyard_protocol::history::{
    Entry, Page, ReadActivity, ReadEvent, ReadRelations, ReadTimeline,
};
use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId};
use serde::{Deserialize, Serialize};

use crate::{
    annotations, erased_users,
    events::{self, Place, Stored},
    late::is_old_notice,
    purging::{self, purged_upto},
    state,
};

/// Runs of ids, by the index of each run's first.
pub const TIMELINE: Table<(OwnedRoomId, CommitNo, i64), Run> = Table::new(TableNo::Timeline);
/// By parent, then by `rel_type`. Each event is also listed under `ANY_RELATION`.
const RELATIONS: Table<(OwnedRoomId, OwnedEventId, String, CommitNo, i64), Child> =
    Table::new(TableNo::Relations);
/// Each reply in a thread, with its root.
pub const REPLIES: Table<(OwnedRoomId, CommitNo, i64), OwnedEventId> =
    Table::new(TableNo::ThreadReplies);

const IDS_PER_ROW: usize = 64;
const PAGE_BYTES: usize = 2 << 20;
pub const ANY_RELATION: &str = "";
pub const THREAD: &str = "m.thread";
/// Longer names come only from nonsense, and would not fit in a key.
const RELATION_BYTES_MAX: usize = 255;

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub ids: Vec<OwnedEventId>,
    /// The room's tally after the last of them.
    tally: Tally,
}

#[derive(Serialize, Deserialize)]
struct Child {
    id: OwnedEventId,
    kind: String,
}

#[derive(Clone, Deserialize)]
pub struct Relation {
    pub rel_type: String,
    pub event_id: OwnedEventId,
}

pub fn relation(event: &Event) -> Option<Relation> {
    relation_in(&event.content)
}

pub fn relation_in(content: &Json) -> Option<Relation> {
    #[derive(Deserialize)]
    struct Content {
        #[serde(rename = "m.relates_to")]
        relation: Relation,
    }
    // Most need not be parsed. A client may spell the key with escapes.
    ["\"m.relates_to\"", "\\u00"].into_iter().find(|sign| content.as_str().contains(sign))?;
    let relation = content.parse::<Content>().ok()?.relation;
    let longest = relation.rel_type.len().max(relation.event_id.as_str().len());
    (longest <= RELATION_BYTES_MAX).then_some(relation)
}

/// Puts events with consecutive places in the timeline. Returns them as they now read.
pub fn extend(txn: &mut Txn, room: &RoomId, events: Vec<Stored>) -> Vec<TimelineEvent> {
    #[cfg(next_release)]
    crate::next_release::count(txn, room, events.len());
    for run in events.chunks(IDS_PER_ROW) {
        let ids = run.iter().map(|stored| stored.shown.event.id.clone()).collect();
        let (first, tally) = (run[0].place, run[run.len() - 1].tally);
        TIMELINE.put(txn, (room, first.commit, first.index), &Run { ids, tally });
    }
    events.into_iter().map(|stored| add(txn, room, stored)).collect()
}

/// A copy that is already stored wins, since it may be redacted.
fn add(txn: &mut Txn, room: &RoomId, mut stored: Stored) -> TimelineEvent {
    // Only an event that this command has composed comes with its transaction.
    if stored.shown.event.unsigned.transaction.is_none()
        && let Some(known) = events::find(txn, room, &stored.shown.event.id)
    {
        let listed = std::mem::replace(&mut stored.shown.event, known.shown.event);
        // As part of a join's state it had no state of its own, to show what it replaced.
        if stored.shown.event.unsigned.replaces_state.is_none()
            && listed.unsigned.replaces_state.is_some()
        {
            let unsigned = &mut Arc::make_mut(&mut stored.shown.event).unsigned;
            let listed = listed.unsigned.clone();
            (unsigned.replaces_state, unsigned.prev_content) =
                (listed.replaces_state, listed.prev_content);
            if unsigned.stripped_state().is_none() {
                unsigned.extra = listed.extra;
            }
        }
    }
    add_relation(txn, room, &stored.shown.event, stored.place);
    events::put(txn, room, &stored);
    stored.shown
}

pub fn add_relation(txn: &mut Txn, room: &RoomId, event: &Event, Place { commit, index }: Place) {
    if let Some(Relation { rel_type, event_id }) = relation(event) {
        let child = Child { id: event.id.clone(), kind: event.kind.clone() };
        for rel_type in [ANY_RELATION, &rel_type] {
            RELATIONS.put(txn, (room, &event_id, rel_type, commit, index), &child);
        }
        annotations::add(txn, room, event);
        if rel_type == THREAD {
            REPLIES.put(txn, (room, commit, index), &event_id);
        }
    }
}

pub fn has_thread(rows: &Rows, room: &RoomId, root: &EventId) -> bool {
    RELATIONS.scan(rows, (room, root, THREAD)).next().is_some()
}

/// The index at which the last run in a range of one commit begins. In a gap, a run is one event.
pub fn last_run_in(
    rows: &Rows,
    room: &RoomId,
    commit: CommitNo,
    Range { start, end }: Range<i64>,
) -> Option<i64> {
    Some(TIMELINE.range(rows, (room, commit, start)..(room, commit, end)).next_back()?.key.2)
}

/// A place with the commit that listed its event, which for one in a gap may be much later than its own.
pub fn arrival(rows: &Rows, room: &RoomId, place: Place) -> Place {
    let listed = (place.index < 0).then(|| TIMELINE.stamp(rows, (room, place.commit, place.index)));
    Place { commit: listed.flatten().unwrap_or(place.commit), ..place }
}

/// A redaction removes `m.relates_to`, so the event stops being anyone's child.
pub fn drop_relation(txn: &mut Txn, room: &RoomId, stored: &Stored) {
    let Some(Relation { rel_type, event_id }) = relation(&stored.shown.event) else { return };
    let Place { commit, index } = stored.place;
    annotations::remove(txn, room, &stored.shown.event);
    for rel_type in [ANY_RELATION, &rel_type].into_iter().filter(|_| stored.in_timeline) {
        RELATIONS.delete(txn, (room, &event_id, rel_type, commit, index));
    }
}

/// Takes an event that is being purged out of the indexes of relations.
pub fn unlist(txn: &mut Txn, room: &RoomId, stored: &Stored) {
    drop_relation(txn, room, stored);
    let reply = (room, stored.place.commit, stored.place.index);
    if REPLIES.contains(txn, reply) {
        REPLIES.delete(txn, reply);
    }
}

/// Deletes the runs that end between two places, both included.
pub fn delete_runs(txn: &mut Txn, room: &RoomId, from: Place, upto: Place) {
    let first_run = (room, from.commit, from.index.saturating_sub(IDS_PER_ROW as i64));
    for run in Vec::from_iter(TIMELINE.range(txn, first_run..=(room, upto.commit, upto.index))) {
        let key = run.key.clone();
        if places(run).all(|(place, _)| place <= upto) {
            TIMELINE.delete(txn, key);
        }
    }
}

fn places(
    Row { key: (_, commit, first), value: Run { ids, .. }, .. }: Row<
        (OwnedRoomId, CommitNo, i64),
        Run,
    >,
) -> impl DoubleEndedIterator<Item = (Place, OwnedEventId)> {
    let place = move |offset| Place { commit, index: first + offset as i64 };
    ids.into_iter().enumerate().map(move |(offset, id)| (place(offset), id))
}

/// Empty if any of it has been purged.
pub fn of_commit(rows: &Rows, room: &RoomId, commit: CommitNo) -> Vec<TimelineEvent> {
    // Point reads, which unlike a scan pass over the files that lack the row.
    let run = |first: i64| TIMELINE.get(rows, (room, commit, first));
    let ids = (0..).step_by(IDS_PER_ROW).map_while(run).flat_map(|run| run.ids);
    Option::from_iter(ids.map(|id| Some(events::find(rows, room, &id)?.shown))).unwrap_or_default()
}

pub fn read_activity(view: &View, ReadActivity { room, at }: ReadActivity) -> Result<Position> {
    let (room, at) = (&*room, view.commit_at(at));
    let floor = purging::floor(view, room).map(|it| it.place.commit);
    let mut runs = TIMELINE.range(view, (room, floor.unwrap_or_default().min(at))..=(room, at));
    let last = runs.rfind(|run| run.value.ids.iter().any(|id| !is_old_notice(view, room, id)));
    let last = (last.map(|run| run.key.1).or(floor))
        .filter(|_| floor <= Some(at))
        .max(crate::state::last_changed(view, room, at));
    Ok(last.and_then(|commit| view.position_of(commit)).unwrap_or_default())
}

/// The room's tally just after commit `at`.
pub fn tally_at(rows: &Rows, room: &RoomId, at: CommitNo) -> Tally {
    last_upto(rows, room, at).map(|(_, tally)| tally).unwrap_or_default()
}

/// The last commit up to `at` that has or had events, and the tally after it. Of purged ones, only
/// the floor is known.
fn last_upto(rows: &Rows, room: &RoomId, at: CommitNo) -> Option<(CommitNo, Tally)> {
    let floor = purging::floor(rows, room).map(|it| (it.place.commit.min(at), it.tally));
    let last = TIMELINE.range(rows, (room, floor.unwrap_or_default().0)..=(room, at)).next_back();
    last.map(|row| (row.key.1, row.value.tally)).or(floor)
}

/// The room's tally just before the event at `place`, which is not in a gap.
pub fn tally_before(rows: &Rows, room: &RoomId, Place { commit, index }: Place) -> Tally {
    let is_after = |floor: &purging::Floor| floor.place >= Place { commit, index: index - 1 };
    if let Some(floor) = purging::floor(rows, room).filter(is_after) {
        return floor.tally;
    }
    let Some(previous) = (index as usize).checked_sub(1) else {
        return tally_at(rows, room, CommitNo(commit.0 - 1));
    };
    let offset = previous % IDS_PER_ROW;
    let run = TIMELINE.get(rows, (room, commit, (previous - offset) as i64));
    events::indexed(rows, room, &run.expect("a commit's runs are unbroken").ids[offset]).tally
}

/// The event that raised an alert, if that was by commit `upto` and has not been purged.
pub fn with_alert(rows: &Rows, room: &RoomId, number: u64, upto: CommitNo) -> Option<Stored> {
    let reaching = |at| last_upto(rows, room, CommitNo(at)).filter(|it| it.1.notifying >= number);
    let (mut first, mut last) = (purged_upto(rows, room).0, reaching(upto.0)?.0.0);
    // Most are sought from just after them, so the steps back begin small.
    let mut step = 1;
    while first < last {
        let probe = last - step.min((last - first).div_ceil(2));
        match reaching(probe) {
            Some((commit, _)) => (last, step) = (commit.0, step.saturating_mul(16)),
            None => first = probe + 1,
        }
    }
    let mut runs =
        TIMELINE.range(rows, (room, CommitNo(last), 0)..=(room, CommitNo(last), i64::MAX));
    let run = runs.find(|run| run.value.tally.notifying >= number)?;
    let mut events = run.value.ids.iter().filter_map(|id| events::find(rows, room, id));
    events.find(|it| it.tally.notifying >= number).filter(|it| it.tally.notifying == number)
}

/// Every event up to the horizon.
pub fn newest_first(rows: &Rows, room: &RoomId) -> impl Iterator<Item = Stored> {
    let first = purged_upto(rows, room).min(rows.upto());
    let runs = TIMELINE.range(rows, (room, first)..=(room, rows.upto())).rev();
    let ids = runs.flat_map(|run| run.value.ids.into_iter().rev());
    ids.take_while(|_| rows.has_time()).map_while(move |id| events::find(rows, room, &id))
}

pub fn id_at(rows: &Rows, room: &RoomId, Place { commit, index }: Place) -> Option<OwnedEventId> {
    let run = TIMELINE.range(rows, (room, commit, i64::MIN)..=(room, commit, index)).next_back()?;
    run.value.ids.into_iter().nth(usize::try_from(index.abs_diff(run.key.2)).ok()?)
}

/// Every event after `place`, oldest first.
pub fn after(rows: &Rows, room: &RoomId, place: Place) -> impl Iterator<Item = Stored> {
    let first_run = (room, place.commit, place.index.saturating_sub(IDS_PER_ROW as i64));
    let runs = TIMELINE.range(rows, first_run..=(room, rows.upto(), i64::MAX));
    let later = runs.flat_map(places).filter(move |(other, _)| *other > place);
    later.map(move |(_, id)| events::indexed(rows, room, &id))
}

/// Newest first.
pub fn before(rows: &Rows, room: &RoomId, place: Place) -> impl Iterator<Item = Stored> {
    let floor = purging::floor(rows, room).map(|floor| floor.place);
    let first = floor.map_or(CommitNo(0), |it| it.commit.min(place.commit));
    let runs = TIMELINE.range(rows, (room, first, i64::MIN)..=(room, place.commit, place.index));
    let earlier = runs.flat_map(places).rev().filter(move |(other, _)| *other < place);
    let kept = earlier.take_while(move |(other, _)| Some(*other) > floor);
    kept.map(move |(_, id)| events::indexed(rows, room, &id))
}

/// Newest first.
pub fn events_before(
    rows: &Rows,
    room: &RoomId,
    place: Place,
) -> impl Iterator<Item = (Place, Arc<Event>)> {
    before(rows, room, place).map(|stored| (stored.place, stored.shown.event))
}

pub fn is_listed(rows: &Rows, room: &RoomId, id: &EventId) -> bool {
    let floor = purging::floor(rows, room).map(|floor| floor.place);
    events::find(rows, room, id).is_some_and(|it| it.in_timeline && Some(it.place) > floor)
}

pub fn read_timeline(view: &View, query: ReadTimeline) -> Result<Page> {
    let (room, after, before) =
        (&query.room, place_of(view, query.after), place_of(view, query.before));
    let floor = purging::floor(view, room).filter(|floor| after < floor.place.min(before));
    let after = floor.map_or(after, |floor| floor.place.min(before));
    let first_run = (room, after.commit, after.index.saturating_sub(IDS_PER_ROW as i64));
    let ids = TIMELINE
        .range(view, first_run..(room, before.commit, before.index))
        .filter(|run| run.commit <= view.upto())
        .flat_map(places)
        .filter_map(|(place, id)| (after < place && place < before).then_some(id))
        // Only a reader who goes on from a token has anything to learn from one.
        .filter(|id| query.after != Cursor::START || !is_old_notice(view, room, id));
    let mut page = page(view, room, ids, query.backwards, query.limit);
    if let Some(floor) = floor.filter(|_| query.backwards && !page.more) {
        page.more = page.entries.len() >= query.limit as usize;
        page.entries.extend((!page.more).then(|| floor.stub(view, query.before)));
    }
    Ok(page)
}

/// What relates to `parent` with the types that `query` names, strictly between two places.
pub fn related<'a>(
    view: &'a View,
    query: &'a ReadRelations,
    parent: &'a EventId,
    [after, before]: [Place; 2],
) -> impl DoubleEndedIterator<Item = (Place, OwnedEventId)> {
    let rel_type = query.rel_type.as_deref().unwrap_or(ANY_RELATION);
    let bound =
        |Place { commit, index }| Bound::Excluded((&query.room, parent, rel_type, commit, index));
    RELATIONS
        .range(view, (bound(after), bound(before)))
        .filter(|row| row.commit <= view.upto())
        .filter(|row| query.event_type.as_ref().is_none_or(|kind| *kind == row.value.kind))
        .map(|row| (Place { commit: row.key.3, index: row.key.4 }, row.value.id))
}

/// What relates to `parent` up to commit `at`, newest first.
pub fn children<'a>(
    rows: &'a Rows,
    room: &RoomId,
    parent: &EventId,
    rel_type: &str,
    at: CommitNo,
) -> impl Iterator<Item = (Place, OwnedEventId)> + use<'a> {
    let bound = |commit| (room.to_owned(), parent.to_owned(), rel_type.to_owned(), commit);
    let found = RELATIONS.range(rows, bound(CommitNo(0))..=bound(at)).rev();
    let found = found.filter(|row| row.commit <= rows.upto());
    found.map(|row| (Place { commit: row.key.3, index: row.key.4 }, row.value.id))
}

/// A row of the index of relations: the parent, the `rel_type` and the child's place.
pub type RelationKey = (OwnedEventId, String, CommitNo, i64);

/// The room's whole index of relations, from a key on.
pub fn relations_from(
    rows: &Rows,
    room: &RoomId,
    from: Option<RelationKey>,
) -> impl Iterator<Item = (RelationKey, OwnedEventId)> {
    let all = || RELATIONS.scan(rows, (room,)).map(|row| row.key);
    let from = from.map(|(parent, kind, commit, index)| (room.into(), parent, kind, commit, index));
    let range = from.or_else(|| all().next()).zip(all().next_back());
    let found = range.into_iter().flat_map(|(first, last)| RELATIONS.range(rows, first..=last));
    found.map(|Row { key, value, .. }| ((key.1, key.2, key.3, key.4), value.id))
}

/// Replies in threads with their roots, newest first. A redacted one is still among them.
pub fn replies_before(
    rows: &Rows,
    room: &RoomId,
    before: Place,
) -> impl Iterator<Item = (Place, OwnedEventId)> {
    let range = (room, CommitNo(0), i64::MIN)..(room, before.commit, before.index);
    let found = REPLIES.range(rows, range).rev().filter(|row| row.commit <= rows.upto());
    found.map(|row| (Place { commit: row.key.1, index: row.key.2 }, row.value))
}

pub fn read_event(view: &View, query: ReadEvent) -> Result<Option<Entry>> {
    Ok(events::find(view, &query.room, &query.event)
        .and_then(|stored| entry(view, &query.room, stored)))
}

/// A listed event, if history visibility shows it to one of these members, who are joined now.
pub fn if_shown_to_any(
    rows: &Rows,
    room: &RoomId,
    id: &EventId,
    members: &[OwnedUserId],
) -> Option<Arc<Event>> {
    let Stored { shown, place, .. } = events::find(rows, room, id).filter(|it| it.in_timeline)?;
    let then = |user| state::membership_at(rows, room, user, place.commit);
    members
        .iter()
        .any(|user| shown.audience.includes(user, then(user), true))
        .then_some(shown.event)
}

/// A cursor between commits, or past the horizon, falls at the end of the commit before it.
pub fn place_of(view: &View, cursor: Cursor) -> Place {
    let commit = view.commit_at(cursor.position);
    let inside = view.position_of(commit) == Some(cursor.position);
    Place { commit, index: if inside { cursor.index } else { i64::MAX } }
}

pub fn entry(view: &View, room: &RoomId, stored: Stored) -> Option<Entry> {
    let position = view.position_of(stored.place.commit)?;
    let cursor = Cursor { position, index: stored.place.index };
    let erased = erased_users::position(view, room, &stored.shown.event);
    Some(Entry { cursor, event: stored.shown, gap: stored.gap, erased })
}

pub fn page(
    view: &View,
    room: &RoomId,
    mut ids: impl DoubleEndedIterator<Item = OwnedEventId>,
    backwards: bool,
    limit: u32,
) -> Page {
    let mut ids = std::iter::from_fn(|| if backwards { ids.next_back() } else { ids.next() });
    let (mut entries, mut bytes) = (Vec::new(), 0);
    for id in ids.by_ref().take(limit as usize) {
        let stored = events::indexed(view, room, &id);
        bytes += stored.shown.event.bytes();
        entries.extend(entry(view, room, stored));
        if (bytes >= PAGE_BYTES && entries.len() >= 2) || !view.has_time() {
            break;
        }
    }
    Page { entries, more: ids.next().is_some() }
}
