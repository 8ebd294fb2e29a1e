//! The stretches of a timeline that a search for `bump_stamp` may skip.

use halyard_model::{Cursor, Event};
use halyard_partition::{Table, TableNo};
use halyard_protocol::history::{ReadTimeline, SkipLull, bumps};
use proptest::{prelude::*, test_runner::RngSeed};
use ruma::OwnedRoomId;
use serde_json::json;

use crate::room::{Room, event, message, room_id, whole_timeline};

fn react(room: &mut Room, count: usize) {
    let name = |nth| format!("{}-{nth}", room.0.position());
    let events: Vec<Event> =
        (0..count).map(|nth| event(&name(nth), "ann", "m.reaction", json!({}))).collect();
    room.send(events);
}

fn speak(room: &mut Room) {
    room.send([message(&room.0.position().to_string(), "ann", json!({}))]);
}

/// How many events a search from the end reads after skipping, before it meets one that bumps.
/// It must have skipped none that does.
fn left_to_read(room: &Room) -> usize {
    let all =
        room.0.read(ReadTimeline { backwards: true, limit: 5000, ..whole_timeline() }).unwrap();
    let before = Cursor::end_of(all.entries[0].cursor.position);
    let skipped = room.0.read(SkipLull { room: room_id(), before }).unwrap();
    let lull = all.entries.iter().take_while(|it| !bumps(&it.event.event)).count();
    let passed = all.entries.iter().take_while(|it| it.cursor >= skipped).count();
    lull.checked_sub(passed).expect("a bumping event was skipped")
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 50,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_search_skips_all_but_a_few_events_and_none_that_bumps(acts in prop::collection::vec(0..9_usize, 1..60)) {
        let mut room = Room::with(&["ann"]);
        room.0.finalize();
        for act in acts {
            match act {
                0 => speak(&mut room),
                1 => room.0.drop_memos(),
                2 => room.receipt("ann", "join0").unwrap(),
                count => react(&mut room, count - 2),
            }
            prop_assert!(left_to_read(&room) <= 9);
        }
    }
}

#[test]
fn a_lull_from_an_earlier_format_is_found_by_the_migration() {
    const LULLS: Table<OwnedRoomId, ()> = Table::new(TableNo::Lulls);
    let mut room = Room::with(&["ann"]);
    speak(&mut room);
    [1500, 700, 1].into_iter().for_each(|count| react(&mut room, count));
    room.0.finalize();
    let forget = room.0.transact(room_id().as_str(), |txn| {
        LULLS.delete(txn, room_id());
        Ok(())
    });
    forget.unwrap();
    react(&mut room, 20);
    assert_eq!(left_to_read(&room), 2201);
    room.0.migrate("find-lulls").unwrap();
    assert_eq!(left_to_read(&room), 0);
    speak(&mut room);
    assert_eq!(left_to_read(&room), 0);
}
