//! Turns a change to a room into rows, and into the body that workers are given.

use std::sync::Arc;

use halyard_model::{
    Audience, CommitNo, Delta, Error, Event, GapChanges, Hint, Membership, Result, RoomCommit,
    RoomTotals, StateKey, TimelineEvent, UnreadChanges,
};
use halyard_partition::{Rows, THIS_COMMIT, Txn};
use halyard_protocol::history::{AdmitReader, Forget, NoteKeyChange};
use ruma::{OwnedEventId, OwnedUserId, RoomId, ServerName, UserId};

use crate::{
    HistoryMemo, absences,
    counter::Counter,
    events::{self, Place, Stored},
    gaps::{self, Filed, readers::Restated},
    late,
    members::{self, Move},
    people,
    previews::{self, RedactedKeys},
    purging, rekeyed, remnants, state, sticky, timeline, totals, watches,
};

/// What one commit does to a room.
#[derive(Clone, Debug, Default)]
pub struct RoomChange {
    /// Parents before children.
    pub timeline: Vec<TimelineEvent>,
    pub gaps: GapChanges,
    /// History is missing just before `timeline`.
    pub gap: bool,
    /// The late messages that were sent to us. `None` if nobody is to be told of late events.
    pub late_news: Option<Vec<OwnedEventId>>,
    pub deltas: Vec<Delta>,
    /// Earlier events that are now redacted, already pruned. One without `redacted_because` had come
    /// pruned, and is now whole. Unknown ones are skipped.
    pub redacted: Vec<Arc<Event>>,
    /// Those that are now whole were sent to us, and not fetched for a reader.
    pub has_sent_originals: bool,
    /// Earlier events, each with the audience that it turns out to have. Unlisted ones are skipped.
    pub restated: Vec<(OwnedEventId, Audience)>,
}

/// Indexes `change` and publishes it. Call it at most once in a command.
///
/// Returns the late events that it has not stored, since they belong to what is [purged](purging).
pub fn commit(
    txn: &mut Txn,
    server_name: &ServerName,
    room: &RoomId,
    change: RoomChange,
    memo: &mut HistoryMemo,
) -> Vec<OwnedEventId> {
    let redacted_keys = RedactedKeys::of(&change);
    let RoomChange {
        mut timeline,
        gaps,
        gap,
        late_news,
        deltas,
        redacted,
        has_sent_originals,
        restated,
    } = change;
    let before = memo.totals.unwrap_or_else(|| totals::at(txn, room, THIS_COMMIT));
    let mut body = RoomCommit { gap, ..body_with(room, before) };
    let is_local = |user: &UserId| user.server_name() == server_name;

    let arrived = timeline.iter().map(|shown| &shown.event).chain(&redacted);
    let sticking =
        arrived.filter(|event| event.is_still_sticky()).map(|it| it.id.clone()).collect();
    // A member event that was only state learns what it replaced.
    if timeline
        .iter()
        .any(|it| it.event.membership.is_some() && events::is_stored(txn, room, &it.event.id))
    {
        memo.forget_speakers();
    }
    body.deltas = state::apply(txn, room, deltas);
    previews::follow(txn, server_name, room, &body.deltas);
    let erasures = late::erasures(txn, room, &timeline, &redacted);
    let late_news = late_news.map(|news| [news, erasures].concat());
    // Their audiences are differences from the state that the deltas lead to.
    let Filed { dropped, mut is_behind_readers } =
        gaps::file(txn, server_name, room, &mut timeline, gaps);
    crate::lulls::follow(txn, room, &timeline, memo);
    let encryption = totals::encryption();
    body.totals.encrypted |= body.deltas.iter().any(|delta| delta.key == encryption);
    let mut moves: Vec<_> = body.deltas.iter().filter_map(Move::of).collect();
    members::apply(txn, room, &moves, &mut body.totals);
    let newcomers = moves.iter().filter(|it| it.from.is_none() && !is_local(&it.user));
    let mut newcomers = Vec::from_iter(newcomers.map(|it| Hint::of(it.user.as_str())));
    let have_remotes_moved =
        moves.iter().any(|it| it.gain(Membership::Join) != 0 && !is_local(&it.user));
    moves.retain(|change| is_local(&change.user));
    crate::seats::follow(txn, room, &moves);

    let joined = moves.iter().filter(|change| change.gain(Membership::Join) > 0);
    let joiners = joined.map(|change| &*change.user).collect();
    let search = watches::follow(txn, room, moves.iter().map(|change| &*change.user), memo);
    let mut counter = Counter::new(txn, server_name, room, body.totals, search, joiners);
    // Before the timeline, which takes the stored copy of an event that was only state so far.
    let mut rewritten = Vec::new();
    for event in redacted {
        let event = remnants::without_reason_of(event, &dropped);
        let Some(stored) = events::find(txn, room, &event.id) else { continue };
        if event.unsigned.redacted_because.is_some() {
            counter.withdraw(txn, &stored);
            timeline::drop_relation(txn, room, &stored);
        } else if stored.in_timeline {
            is_behind_readers |= late::was_read_empty(&stored.shown, has_sent_originals);
            counter.recount(txn, &stored, &event);
            timeline::add_relation(txn, room, &event, stored.place);
        }
        let changed = events::redact(txn, room, stored, &event);
        rewritten.push(changed[0].clone());
        body.redacted.extend(changed);
    }
    let Restated { last, has_opened } = gaps::readers::replace(txn, server_name, room, restated);
    body.redacted.extend(last);
    is_behind_readers |= has_opened;
    if let Some(news) = late_news.filter(|news| !news.is_empty() || is_behind_readers && !gap) {
        late::announce(txn, &mut body, news);
    }
    let first_in_sync = timeline.iter().position(|shown| !shown.backfill);
    let placed = timeline.into_iter().enumerate().map(|(index, shown)| {
        if !shown.backfill {
            counter.count(txn, &shown);
        }
        let place = Place { commit: THIS_COMMIT, index: index as i64 };
        let gap = body.gap && (index == 0 || Some(index) == first_in_sync);
        Stored { shown, place, in_timeline: true, gap, tally: counter.tally }
    });
    let placed = placed.collect();
    body.timeline = timeline::extend(txn, room, placed);
    body.redacted.extend(previews::erase(txn, room, &redacted_keys));
    (body.totals.tally, body.totals.calls_before) = (counter.tally, counter.calls_before);
    counter.save(txn, &mut body);
    let restated = state::note_redacted(txn, room, &mut body.deltas, &rewritten);
    let restated: Vec<_> = restated.iter().filter_map(Move::of).collect();
    members::apply(txn, room, &restated, &mut body.totals);
    moves.extend(restated.into_iter().filter(|change| is_local(&change.user)));
    let values = body.deltas.iter_mut().filter_map(|delta| delta.new.as_mut());
    for new in values.filter(|new| new.unsigned.prev_content.is_some()) {
        *new = events::event(txn, room, &new.id);
    }
    people::follow(txn, server_name, room, &body.deltas);
    sticky::follow(txn, &mut body, sticking);
    memo.follow(&body);
    hide_erased_in(txn, &mut body);
    body.sender = lone_sender(&body)
        .and_then(|user| memo.member_event(user, || member_event(txn, room, user, THIS_COMMIT)));
    let is_empty = body.timeline.is_empty() && body.deltas.is_empty() && body.redacted.is_empty();
    if !is_empty || body.totals.late_listings != before.late_listings {
        // Workers' rosters then hold these users, and the room. Its servers may have changed.
        if !newcomers.is_empty() || have_remotes_moved {
            newcomers.push(Hint::of(room.as_str()));
        }
        let users = moves.iter().map(|change| Hint::of(change.user.as_str()));
        let ends = absences::follow(txn, room, &moves);
        publish(txn, before, body, users.chain(newcomers).chain(ends).collect());
    }
    dropped
}

/// The body of a commit that changes nothing.
pub fn empty_body(rows: &Rows, room: &RoomId) -> RoomCommit {
    body_with(room, totals::at(rows, room, THIS_COMMIT))
}

fn body_with(room: &RoomId, totals: RoomTotals) -> RoomCommit {
    RoomCommit {
        room: room.to_owned(),
        timeline: Vec::new(),
        gap: false,
        deltas: Vec::new(),
        sender: None,
        redacted: Vec::new(),
        receipts: Vec::new(),
        key_changes: Vec::new(),
        read_marks: Vec::new(),
        unread: UnreadChanges::default(),
        forgotten_by: None,
        totals,
    }
}

pub fn publish(txn: &mut Txn, before: RoomTotals, body: RoomCommit, users: Vec<Hint>) {
    totals::put(txn, &body.room, before, body.totals);
    txn.publish_room(body, users);
}

pub fn fill_body(rows: &Rows, commit: CommitNo, body: &mut RoomCommit) {
    body.timeline = timeline::of_commit(rows, &body.room, commit);
    body.deltas = state::deltas_of_commit(rows, &body.room, commit);
    hide_erased_in(rows, body);
    body.sender = lone_sender(body).and_then(|user| member_event(rows, &body.room, user, commit));
    if body.timeline.is_empty() && body.receipts.is_empty() {
        purging::fill_if_purged(rows, commit, body);
    }
}

fn hide_erased_in(rows: &Rows, body: &mut RoomCommit) {
    crate::hide_erased(rows, &body.room, body.deltas.iter_mut().filter_map(|it| it.new.as_mut()));
}

fn lone_sender(body: &RoomCommit) -> Option<&UserId> {
    let ([shown], []) = (&body.timeline[..], &body.deltas[..]) else { return None };
    Some(&shown.event.sender)
}

fn member_event(rows: &Rows, room: &RoomId, user: &UserId, at: CommitNo) -> Option<Arc<Event>> {
    state::event_at(rows, room, &StateKey::member(user), at)
}

pub fn note_key_change(
    txn: &mut Txn,
    ours: &ServerName,
    NoteKeyChange { room, user }: NoteKeyChange,
) -> Result<()> {
    let body = empty_body(txn, &room);
    if !members::is_present(state::membership(txn, &room, &user)) {
        return Ok(());
    }
    if user.server_name() == ours {
        rekeyed::note(txn, &room, &user);
    }
    if body.totals.encrypted {
        state::note_key_change(txn, &room, &user);
        publish(txn, body.totals, RoomCommit { key_changes: vec![user], ..body }, Vec::new());
    }
    Ok(())
}

pub fn admit_reader(txn: &mut Txn, AdmitReader { room, user, events }: AdmitReader) -> Result<()> {
    admit_readers(
        txn,
        &room,
        events.into_iter().map(|(id, membership)| (id, user.clone(), membership)),
    );
    Ok(())
}

/// Sets each user's membership at an event.
pub fn admit_readers(
    txn: &mut Txn,
    room: &RoomId,
    readers: impl Iterator<Item = (OwnedEventId, OwnedUserId, Membership)>,
) {
    let mut body = empty_body(txn, room);
    let (before, mut has_opened) = (body.totals, false);
    for (id, user, membership) in readers {
        if let Some((old, shown)) = events::admit(txn, room, &id, &user, membership) {
            has_opened |= late::was_passed_over(&old, &shown);
            body.redacted.push(shown.event);
        }
    }
    if has_opened {
        late::announce(txn, &mut body, Vec::new());
    }
    body.redacted.dedup_by(|one, other| one.id == other.id);
    if !body.redacted.is_empty() {
        publish(txn, before, body, Vec::new());
    }
}

pub fn forget(txn: &mut Txn, Forget { room, user }: Forget) -> Result<()> {
    let membership = state::membership(txn, &room, &user);
    if members::is_present(membership) || membership == Some(Membership::Knock) {
        return Err(Error::refused(400, "M_UNKNOWN", "Leave the room before forgetting it"));
    }
    txn.in_order(&[user.as_str(), halyard_model::MEMBER, user.as_str()])?;
    if members::forget(txn, &room, &user) {
        let (body, users) = (empty_body(txn, &room), vec![Hint::of(user.as_str())]);
        publish(txn, body.totals, RoomCommit { forgotten_by: Some(user), ..body }, users);
    }
    Ok(())
}
