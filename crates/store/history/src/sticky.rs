//! Lists each room's [sticky](Sticky) events, so that no timeline is searched for them.
//!
//! A row is only a pointer. The event says whether it is still sticky, so a redaction, a purge or an
//! erasure has nothing to do here. Each new sticky event clears out the expired rows.

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    sync::Arc,
};

use halyard_model::{CommitNo, Event, Result, RoomCommit, Sticky, now_ms};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::{At, history::ReadSticky};
use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, ServerName};
use serde::{Deserialize, Serialize};

use crate::{deferring::defer, erased_users::hide_erased, events};

/// In the order of their arrival.
const STICKY: Table<(OwnedRoomId, CommitNo, u32), Stuck> = Table::new(TableNo::StickyEvents);

/// What a smaller event counts as, which bounds the rows.
const FEWEST_BYTES: usize = 2 << 10;

#[derive(Serialize, Deserialize)]
struct Stuck {
    id: OwnedEventId,
    sender: OwnedUserId,
    until_ts: u64,
    bytes: usize,
}

/// Lists the sticky events that have `arrived`, once they are stored. One that is not in the body's
/// timeline, because it came late, is named to the workers as one that has changed.
pub fn follow(txn: &mut Txn, body: &mut RoomCommit, arrived: Vec<OwnedEventId>) {
    let room = &*body.room;
    let arrived = Vec::from_iter(arrived.iter().filter_map(|id| if_sticky(txn, room, id)));
    if arrived.is_empty() {
        return;
    }
    let in_body = HashSet::<_>::from_iter(body.timeline.iter().map(|shown| &shown.event.id));
    for (index, event) in (0_u32..).zip(arrived) {
        let until_ts = event.sticky().map_or(0, |sticky| sticky.until_ts);
        let (id, sender, bytes) =
            (event.id.clone(), event.sender.clone(), event.bytes().max(FEWEST_BYTES));
        STICKY.put(txn, (room, THIS_COMMIT, index), &Stuck { id, sender, until_ts, bytes });
        body.totals.sticky_until_ts = body.totals.sticky_until_ts.max(until_ts);
        if !in_body.contains(&event.id) {
            body.redacted.push(event);
        }
    }
    let now = now_ms();
    let (live, expired): (Vec<_>, Vec<_>) =
        STICKY.scan(txn, (room,)).partition(|row| row.value.until_ts > now);
    let excess = excess(&Vec::from_iter(live.iter().map(|row| &row.value)));
    for row in expired.iter().chain(excess.into_iter().map(|place| &live[place])) {
        STICKY.delete(txn, &row.key);
    }
}

/// The places of those that must go for the rest to fit. Each is the oldest of the heaviest sender
/// on the heaviest server, so a flood pushes out only its own.
fn excess(all: &[&Stuck]) -> Vec<usize> {
    let mut total: usize = all.iter().map(|stuck| stuck.bytes).sum();
    if total <= Sticky::ROOM_BYTES {
        return Vec::new();
    }
    // Each server and each sender with its bytes.
    let mut servers = BTreeMap::<_, (usize, BTreeMap<_, (usize, VecDeque<_>)>)>::new();
    for (place, Stuck { sender, bytes, .. }) in all.iter().enumerate() {
        let server = servers.entry(sender.server_name()).or_default();
        let sender = server.1.entry(sender).or_default();
        (server.0, sender.0) = (server.0 + bytes, sender.0 + bytes);
        sender.1.push_back(place);
    }
    let next = || {
        let server =
            servers.values_mut().max_by_key(|it| it.0).filter(|_| total > Sticky::ROOM_BYTES)?;
        let sender = server.1.values_mut().max_by_key(|it| it.0)?;
        let place = sender.1.pop_front()?;
        [&mut total, &mut server.0, &mut sender.0]
            .into_iter()
            .for_each(|sum| *sum -= all[place].bytes);
        Some(place)
    };
    std::iter::from_fn(next).collect()
}

/// With a tag, long contents are [deferred](crate::deferring).
pub fn read(
    view: &View,
    ReadSticky { room, upto }: ReadSticky,
    tag: Option<u64>,
) -> Result<Vec<At<Arc<Event>>>> {
    let rows = STICKY.range(view, (&room, CommitNo(0))..=(&room, view.commit_at(upto)));
    let found = rows.filter_map(|row| {
        let event = if_sticky(view, &room, &row.value.id)?;
        view.at((row.key.1, defer(view, &room, event, tag)))
    });
    Ok(found.collect())
}

/// The sticky events of one server's users, oldest first.
pub fn sticky_from(rows: &Rows, room: &RoomId, server: &ServerName) -> Vec<OwnedEventId> {
    let own = STICKY.scan(rows, (room,)).filter(|row| row.value.sender.server_name() == server);
    own.map(|row| row.value.id).filter(|id| if_sticky(rows, room, id).is_some()).collect()
}

pub fn if_sticky(rows: &Rows, room: &RoomId, id: &EventId) -> Option<Arc<Event>> {
    let mut event = events::find(rows, room, id).filter(|stored| stored.in_timeline)?.shown.event;
    hide_erased(rows, room, [&mut event]);
    event.is_still_sticky().then_some(event)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_by_one_sender_or_by_one_server_pushes_out_only_its_own() {
        let stuck = |sender: String| {
            let (id, sender) = (ruma::owned_event_id!("$e"), sender.try_into().unwrap());
            Stuck { id, sender, until_ts: 0, bytes: FEWEST_BYTES }
        };
        let excess_of = |flooder: fn(usize) -> String| {
            let honest = ["@ann:a", "@ann:a", "@bob:b"].map(String::from).into_iter();
            let flood = (0..Sticky::ROOM_BYTES / FEWEST_BYTES).map(flooder);
            excess(&Vec::from_iter(&Vec::from_iter(honest.chain(flood).map(stuck))))
        };
        assert_eq!(excess_of(|_| "@eve:a".into()), [3, 4, 5]);
        let of_puppets = excess_of(|nth| format!("@puppet{nth}:c"));
        assert!(of_puppets.len() == 3 && of_puppets.iter().all(|place| *place >= 3));
    }
}
