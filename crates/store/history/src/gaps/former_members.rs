//! Finds the late events that releases up to 0.6.0 may show to someone who had gone before they were written.

use std::collections::{BTreeMap, HashMap};

use halyard_model::{CommitNo, Membership, Visibility};
use halyard_partition::{Rows, THIS_COMMIT, Txn};
use ruma::{OwnedEventId, OwnedUserId, RoomId, ServerName};

use crate::{
    commit::admit_readers,
    events::{self, Place},
    state::{self, LocalMove},
    timeline::TIMELINE,
};

const JOINED: Option<Membership> = Some(Membership::Join);

/// The events in gaps among the next few rows of the timeline, and the place to go on after.
pub fn in_gaps(
    rows: &Rows,
    room: &RoomId,
    after: Option<Place>,
    most_rows: usize,
) -> (Vec<OwnedEventId>, Option<Place>) {
    let after = after.map(|it| (room.to_owned(), it.commit, it.index));
    let runs = Vec::from_iter(TIMELINE.scan_after(rows, (room,), after).take(most_rows));
    let next = runs.get(most_rows - 1).map(|it| Place { commit: it.key.1, index: it.key.2 });
    (runs.into_iter().filter(|it| it.key.2 < 0).flat_map(|it| it.value.ids).collect(), next)
}

/// One of our users may read an event that is dated after they went.
pub struct LateReader {
    pub event: OwnedEventId,
    pub user: OwnedUserId,
    pub visibility: Visibility,
}

pub fn late_readers(
    rows: &Rows,
    ours: &ServerName,
    room: &RoomId,
    ids: &[OwnedEventId],
) -> Vec<LateReader> {
    let listed = ids.iter().filter_map(|id| events::find(rows, room, id));
    let mut listed = listed.filter(|it| it.in_timeline && it.shown.backfill).peekable();
    if listed.peek().is_none() {
        return Vec::new();
    }
    let moves = state::local_moves(rows, ours, room, CommitNo(0), THIS_COMMIT);
    let departures = Vec::from_iter(moves.filter(|it| it.from == JOINED && it.to != JOINED));
    let mut last = HashMap::<_, _>::from_iter(departures.iter().map(|it| (&it.user, it.commit)));
    last.retain(|user, _| state::membership(rows, room, user) != JOINED);

    let mut found = Vec::new();
    for stored in listed {
        let (event, audience) = (&stored.shown.event, &stored.shown.audience);
        let may_read = |LocalMove { commit, user, .. }: &LocalMove| {
            let by_place = JOINED.filter(|_| stored.place.commit <= *commit);
            let at_event = audience.at_event(user, by_place);
            match audience.visibility {
                Visibility::WorldReadable => false,
                // Any later stay opens it.
                Visibility::Shared => {
                    last.get(user) == Some(commit) && by_place.or(at_event) == JOINED
                }
                closed => closed.admits(at_event, true),
            }
        };
        let earlier = departures.iter().filter(|it| it.written_ms < event.origin_server_ts);
        let readers = earlier
            .filter(|it| event.state_key.as_deref() != Some(it.user.as_str()) && may_read(it));
        let readers = BTreeMap::from_iter(readers.map(|it| (it.user.clone(), audience.visibility)));
        found.extend(readers.into_iter().map(|(user, visibility)| LateReader {
            event: event.id.clone(),
            user,
            visibility,
        }));
    }
    found
}

/// They had left by the time of their event.
pub fn shut_out(txn: &mut Txn, room: &RoomId, readers: Vec<LateReader>) {
    admit_readers(txn, room, readers.into_iter().map(|it| (it.event, it.user, Membership::Leave)));
}
