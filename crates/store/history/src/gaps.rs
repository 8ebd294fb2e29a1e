//! Puts fetched history into a gap of the timeline, such as the one before our join.

use std::collections::{BTreeMap, HashMap, HashSet};

use halyard_model::{Audience, Between, CommitNo, Membership, Tally, TimelineEvent};
use halyard_partition::{Rows, Txn};
use itertools::Itertools;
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

/// The indexes from one event of a gap to the next. Those between them are for events that come later.
const SPACING: i64 = 1 << 36;
/// The same for those, so that a long branch fits.
const LATE_SPACING: i64 = 1 << 18;
const MOST_PASSED_OVER: usize = 64;

/// The gap before one commit.
struct Gap<'a> {
    room: &'a RoomId,
    commit: CommitNo,
    moved: BTreeMap<OwnedUserId, Moved>,
}

/// Puts `earlier`, oldest first, before everything in the commit of the event `before`. The client
/// that had it fetched may have paged past any other place.
pub fn fill(
    txn: &mut Txn,
    server_name: &ServerName,
    room: &RoomId,
    before: &EventId,
    earlier: Vec<TimelineEvent>,
) {
    if let Some(Place { commit, .. }) = listing(txn, room, before) {
        Gap::before(txn, server_name, room, commit).put_first(txn, earlier);
    }
}

/// Takes out of `timeline` each event that `precedes` one which is listed already, and puts it in the
/// gap before that one, after its parents. A client that pages back from that one then meets it.
pub fn file_late(
    txn: &mut Txn,
    server_name: &ServerName,
    room: &RoomId,
    timeline: &mut Vec<TimelineEvent>,
    precedes: &HashMap<OwnedEventId, Between>,
) {
    if precedes.is_empty() {
        return;
    }
    let (mut gaps, mut staying) = (BTreeMap::new(), HashSet::new());
    for shown in std::mem::take(timeline) {
        let between = precedes.get(&shown.event.id);
        if let Some(Between { parents, before, is_ancestor }) = between
            && let Some(Place { commit, .. }) = listing(txn, room, before)
        {
            let (gap, first) = gaps
                .entry(commit)
                .or_insert_with(|| (Gap::before(txn, server_name, room, commit), Vec::new()));
            let places = Vec::from_iter(parents.iter().filter_map(|id| listing(txn, room, id)));
            let in_gap = places.iter().filter(|place| place.commit == commit && place.index < 0);
            let free = in_gap.max().map(|parent| gap.free_index_after(txn, parent.index));
            let fits = free != Some(None)
                && places.iter().all(|place| *place < Place { commit, index: 0 })
                && !parents.iter().any(|id| staying.contains(id));
            if fits || *is_ancestor {
                match free.flatten() {
                    Some(index) => gap.put(txn, [(index, shown)]),
                    None => first.push(shown),
                }
                continue;
            }
        }
        staying.insert(shown.event.id.clone());
        timeline.push(shown);
    }
    gaps.into_values().for_each(|(gap, first)| gap.put_first(txn, first));
}

fn listing(rows: &Rows, room: &RoomId, id: &EventId) -> Option<Place> {
    Some(events::find(rows, room, id).filter(|known| known.in_timeline)?.place)
}

impl<'a> Gap<'a> {
    fn before(rows: &Rows, server_name: &ServerName, room: &'a RoomId, commit: CommitNo) -> Self {
        Self { room, commit, moved: moved_since(rows, server_name, room, commit) }
    }

    fn put_first(&self, txn: &mut Txn, earlier: Vec<TimelineEvent>) {
        let end =
            timeline::indexes_after(txn, self.room, self.commit, i64::MIN).next().unwrap_or(0);
        let count = earlier.len() as i64;
        self.put(txn, (-count..).map(|step| end + step * SPACING).zip(earlier));
    }

    fn put(&self, txn: &mut Txn, events: impl IntoIterator<Item = (i64, TimelineEvent)>) {
        for (index, shown) in events {
            if listing(txn, self.room, &shown.event.id).is_none() {
                let audience = rebase(shown.audience, &self.moved);
                let shown = TimelineEvent { backfill: true, audience, ..shown };
                let (place, tally) = (Place { commit: self.commit, index }, Tally::default());
                let stored = Stored { shown, place, in_timeline: true, gap: false, tally };
                timeline::extend(txn, self.room, vec![stored]);
            }
        }
    }

    /// Disk formats 2 and 3 left none.
    fn free_index_after(&self, rows: &Rows, index: i64) -> Option<i64> {
        let taken = timeline::indexes_after(rows, self.room, self.commit, index);
        let taken = [index].into_iter().chain(taken.take(MOST_PASSED_OVER));
        let mut pairs = taken.tuple_windows().take_while(|(before, _)| *before < 0);
        let (before, next) = pairs.find(|(before, next)| next - before > 1)?;
        Some(before + LATE_SPACING.min((next - before) / 2))
    }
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
