//! Rooms that disk formats 2 and 3 indexed.

use halyard_model::{CommitNo, Position, RoomTotals};
use halyard_partition::{THIS_COMMIT, Table, TableNo};
use halyard_protocol::history::ReadChanges;
use ruma::{OwnedEventId, OwnedRoomId};
use serde_json::json;

use crate::room::{Room, event, id, room_id, state};

#[test]
fn a_room_that_an_earlier_release_took_for_unencrypted_again_is_migrated() {
    const NEWEST: Table<OwnedRoomId, RoomTotals> = Table::new(TableNo::NewestTotals);
    const CHANGED: Table<(OwnedRoomId, CommitNo), RoomTotals> = Table::new(TableNo::ChangedTotals);

    let mut room = Room::with(&["ann"]);
    let plain = room.0.position();
    room.send([state("secret", "m.room.encryption", json!({}))]);
    for _ in 0..1100 {
        let cleared = room.0.transact(room_id().as_str(), |txn| {
            let totals = RoomTotals { encrypted: false, ..NEWEST.get(txn, room_id()).unwrap() };
            NEWEST.put(txn, room_id(), &totals);
            CHANGED.put(txn, (room_id(), THIS_COMMIT), &totals);
            Ok(())
        });
        cleared.unwrap();
    }
    let cleared = room.0.position();
    room.0.migrate("rooms-stay-encrypted").unwrap();
    let at = |upto| room.0.read(ReadChanges { room: room_id(), after: Position(0), upto }).unwrap();
    assert_eq!(
        [plain, cleared, room.0.position()].map(|upto| at(upto).totals.encrypted),
        [false, true, true]
    );
}

#[test]
fn replies_from_before_threads_were_listed_are_listed_as_new_ones_are() {
    const REPLIES: Table<(OwnedRoomId, CommitNo, i64), OwnedEventId> =
        Table::new(TableNo::ThreadReplies);

    let mut room = Room::with(&["ann"]);
    room.send([event("root", "ann", "m.room.message", json!({}))]);
    room.send((0..1200).map(|nth| {
        let rel_type = ["m.thread", "m.reference"][nth % 2];
        let content = json!({ "m.relates_to": { "rel_type": rel_type, "event_id": id("root") } });
        event(&nth.to_string(), "ann", "m.room.message", content)
    }));
    let take_listed = |room: &mut Room| {
        let taken = room.0.transact(room_id().as_str(), |txn| {
            let listed =
                Vec::from_iter(REPLIES.scan(txn, (room_id(),)).map(|row| (row.key, row.value)));
            REPLIES.clear(txn, (room_id(),));
            Ok(listed)
        });
        taken.unwrap()
    };
    let listed = take_listed(&mut room);
    room.0.migrate("thread-replies").unwrap();
    assert!(listed.len() == 600 && take_listed(&mut room) == listed);
}
