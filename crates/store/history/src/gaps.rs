//! Puts fetched history into a gap of the timeline, such as the one before our join.

use std::collections::{BTreeMap, HashMap};

use halyard_model::{Audience, CommitNo, Membership, Tally, TimelineEvent};
use halyard_partition::{Rows, Txn};
use ruma::{EventId, OwnedEventId, OwnedUserId, RoomId, ServerName};

use crate::{
    events::{self, Place, Stored},
    state, timeline,
};

/// A local user whose member event has changed since the commit after the gap.
struct Moved {
    then: Option<Membership>,
    now: Option<Membership>,
    has_joined: bool,
}

/// Puts `earlier`, oldest first, before everything in the commit of the event `before`.
pub fn fill(
    txn: &mut Txn,
    server_name: &ServerName,
    room: &RoomId,
    before: &EventId,
    earlier: Vec<TimelineEvent>,
) {
    if let Some(commit) = commit_listing(txn, room, before) {
        put_before(txn, server_name, room, commit, earlier);
    }
}

/// Takes out of `timeline` each event that `precedes` one which is listed already, and puts it
/// where a fetch would have. A client that pages back from that one then meets it.
pub fn file_late(
    txn: &mut Txn,
    server_name: &ServerName,
    room: &RoomId,
    timeline: &mut Vec<TimelineEvent>,
    precedes: &HashMap<OwnedEventId, OwnedEventId>,
) {
    let mut late = BTreeMap::<_, Vec<_>>::new();
    timeline.retain(|shown| {
        let commit = precedes.get(&shown.event.id).and_then(|id| commit_listing(txn, room, id));
        commit.map(|commit| late.entry(commit).or_default().push(shown.clone())).is_none()
    });
    for (commit, earlier) in late {
        put_before(txn, server_name, room, commit, earlier);
    }
}

fn commit_listing(rows: &Rows, room: &RoomId, id: &EventId) -> Option<CommitNo> {
    Some(events::find(rows, room, id).filter(|known| known.in_timeline)?.place.commit)
}

fn put_before(
    txn: &mut Txn,
    server_name: &ServerName,
    room: &RoomId,
    commit: CommitNo,
    mut earlier: Vec<TimelineEvent>,
) {
    earlier.retain(|shown| commit_listing(txn, room, &shown.event.id).is_none());
    let moved = moved_since(txn, server_name, room, commit);
    let end = timeline::first_index(txn, room, commit);
    let stored = (end - earlier.len() as i64..).zip(earlier).map(|(index, shown)| Stored {
        shown: TimelineEvent { backfill: true, audience: rebase(shown.audience, &moved), ..shown },
        place: Place { commit, index },
        in_timeline: true,
        gap: false,
        tally: Tally::default(),
    });
    timeline::extend(txn, room, stored.collect());
}

fn moved_since(
    rows: &Rows,
    server_name: &ServerName,
    room: &RoomId,
    commit: CommitNo,
) -> BTreeMap<OwnedUserId, Moved> {
    let mut moved = BTreeMap::new();
    let former = state::former_memberships(rows, room, commit);
    for (user, was) in former.filter(|(user, _)| user.server_name() == server_name) {
        let user = moved.entry(user).or_insert_with_key(|user| {
            let now = state::membership(rows, room, user);
            Moved { then: was, now, has_joined: now == Some(Membership::Join) }
        });
        user.has_joined |= was == Some(Membership::Join);
    }
    moved
}

/// An audience comes as a difference from today's state. Readers will lay it over the state of the
/// commit that the event is filed under.
fn rebase(audience: Audience, moved: &BTreeMap<OwnedUserId, Moved>) -> Audience {
    let visibility = audience.visibility;
    let mut exceptions = BTreeMap::from_iter(audience.exceptions);
    for (user, &Moved { then, now, has_joined }) in moved {
        let at_event = exceptions.remove(user).unwrap_or(now);
        if visibility.admits(at_event, has_joined) != visibility.admits(then, has_joined) {
            exceptions.insert(user.clone(), at_event);
        }
    }
    Audience { visibility, exceptions: exceptions.into_iter().collect() }
}
