//! Jumps to a date, judged by a plain reading of the timeline.

use halyard_history::PurgeStep;
use halyard_history::RoomChange;
use halyard_model::{Cursor, Event, GapChanges, LateEvent, Position, TimelineEvent};
use halyard_protocol::history::{Entry, IndexDates, ReadByDate, ReadTimeline};
use serde_json::json;

use crate::room::{Room, id, message, room_id, shown, whole_timeline};

fn dated(name: &str, origin_server_ts: u64) -> Event {
    Event { origin_server_ts, ..message(name, "ann", json!({})) }
}

fn key(entry: &Entry) -> (u64, Cursor) {
    (entry.event.event.origin_server_ts, entry.cursor)
}

fn from(ts: u64, backwards: bool) -> ReadByDate {
    let (member_since, upto) = (Position(0), Position(u64::MAX));
    ReadByDate { room: room_id(), ts, backwards, past: None, member_since, upto, limit: 5 }
}

/// Two pages from each of some dates.
fn check(room: &Room) {
    let (mut all, mut query) = (Vec::new(), ReadTimeline { limit: 1000, ..whole_timeline() });
    while let page = room.0.read(query.clone()).unwrap()
        && let Some(last) = page.entries.last()
    {
        query.after = last.cursor;
        all.extend(page.entries.iter().map(key));
    }
    all.sort();
    for (ts, backwards) in [(0, false), (500, false), (500, true), (1000, true), (2000, false)] {
        let mut right =
            Vec::from_iter(all.iter().copied().filter(|it| it.0 == ts || (it.0 < ts) == backwards));
        if backwards {
            right.reverse();
        }
        let read = |query| {
            Vec::from_iter(
                room.0.read::<ReadByDate>(query).unwrap().unwrap().entries.iter().map(key),
            )
        };
        let mut found = read(from(ts, backwards));
        if let Some(&(ts, cursor)) = found.last() {
            found.extend(read(ReadByDate { past: Some(cursor), ..from(ts, backwards) }));
        }
        assert_eq!(found, right[..right.len().min(10)], "from {ts}, backwards: {backwards}");
    }
}

#[test]
fn the_closest_dates_are_found_in_any_order_through_late_events_and_a_purge() {
    let mut room = Room::with(&["ann"]);
    room.0.finalize();
    for commit in 0..9 {
        room.send(
            (commit * 500..commit * 500 + 500)
                .map(|nth| dated(&nth.to_string(), nth * 7919 % 1000)),
        );
    }
    assert!(room.0.read(from(0, false)).unwrap().is_none());
    while !room.0.write(IndexDates { room: room_id() }).unwrap() {}
    room.send([dated("new", 500)]);
    check(&room);

    let timeline = vec![TimelineEvent { backfill: true, ..shown(dated("late", 500)) }];
    let (parents, memberships, descendant) = (Vec::new(), Vec::new(), Some(id("2000")));
    let late = vec![LateEvent {
        id: id("late"),
        depth: 1,
        written_ms: 500,
        parents,
        memberships,
        descendant,
    }];
    room.commit(RoomChange {
        timeline,
        gaps: GapChanges { late, ..GapChanges::default() },
        ..RoomChange::default()
    });
    check(&room);

    let purge = room.0.transact(room_id().as_str(), |txn| {
        PurgeStep::next(txn, &room_id(), |place, _| Some(place.index < 300)).commit(
            txn,
            &room_id(),
            None,
        );
        Ok(())
    });
    purge.unwrap();
    check(&room);
    assert!(room.0.write(IndexDates { room: room_id() }).unwrap());
    check(&room);
}
