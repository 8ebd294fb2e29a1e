//! Rooms that were joined before our way in and the missing parents were recorded.

use halyard_graph::Caveats;
use halyard_model::Cursor;
use halyard_partition::{Table, TableNo};
use halyard_protocol::{
    history::ReadTimeline,
    rooms::{ReadGap, Source},
};
use ruma::{OwnedRoomId, RoomVersionId::V11};

use crate::*;

const CAVEATS: Table<(OwnedRoomId, OwnedEventId), Caveats> = Table::new(TableNo::Caveats);
const ENTRIES: Table<(OwnedRoomId,), u32> = Table::new(TableNo::RoomEntries);
const MISSING: Table<(OwnedRoomId, OwnedEventId), OwnedEventId> =
    Table::new(TableNo::MissingEvents);

impl Scene {
    /// Leaves the room as disk format 3 had it.
    fn drop_newer_rows(&mut self) {
        let room = self.history.room.clone();
        let dropped = self.partition.transact(room.as_str(), |txn| {
            ENTRIES.delete(txn, (&room,));
            MISSING.clear(txn, (&room,));
            Ok(())
        });
        dropped.unwrap();
        self.commit();
    }
}

/// `old <- {crossing, just before <- Ann joins <- Ben joins <- Ann leaves}`
#[test]
fn a_walk_stops_at_a_join_that_an_earlier_release_made() {
    let mut scene = Scene::outside(V11);
    let old = scene.history.append(message(BOB, "old"));
    scene.history.append(message(BOB, "just before"));
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));
    for draft in [member(BEN, BEN, "join"), member(ANN, ANN, "leave")] {
        scene.remote(draft);
    }
    let crossing = scene.history.add(&[&old], message(BOB, "crossing"));
    let entry = |scene: &mut Scene| match scene.partition.write(scene.history.push(&[&crossing])) {
        Ok(Received::Missing { entry, .. }) => entry.map(|it| (it.depth, it.origin_server_ts)),
        other => panic!("{other:?}"),
    };
    let recorded = entry(&mut scene).unwrap();
    scene.drop_newer_rows();
    assert_eq!(entry(&mut scene), Some(recorded));
}

/// `fork <- {aside, 30 messages} <- merge <- join`, where a page of history had all but `aside`.
/// Returns the join's position and `aside`.
fn without_side_branch() -> (Scene, Position, OwnedEventId) {
    let mut scene = Scene::outside(V11);
    let fork = scene.history.last();
    let aside = scene.history.append(message(BOB, "aside"));
    let mut page = vec![scene.history.add(&[&fork], message(BOB, "long"))];
    page.extend((1..30).map(|_| scene.history.append(message(BOB, "long"))));
    let merge = scene.history.add(&[&aside, &page[29]], message(BOB, "merge"));
    page.push(merge.clone());
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));
    let position = scene.seen;
    let mut request = scene.history.push(&Vec::from_iter(&page));
    [&page[0], &merge].into_iter().for_each(|id| scene.history.bridge_gap(&mut request, id));
    scene.receive(ReceiveEvents { source: Source::Backfill(join), ..request });
    scene.drop_newer_rows();
    (scene, position, aside)
}

#[test]
fn a_side_branch_that_an_earlier_release_did_not_fetch_is_asked_for() {
    let (mut scene, position, aside) = without_side_branch();
    for _ in ["before any new event", "after one"] {
        let open = scene.partition.read(ReadGap { room: scene.history.room.clone(), position });
        assert!(open.unwrap().contains_key(&aside));
        scene.remote(message(BOB, "news"));
    }
}

/// This is a known issue, so the test must fail once the branch follows its parent.
#[test]
fn a_side_branch_that_an_earlier_release_passed_over_is_listed_before_the_create_event() {
    let (mut scene, _, aside) = without_side_branch();
    let events = scene.history.events.clone();
    let earlier = Vec::from_iter(events.iter().take_while(|id| **id != aside));
    for page in [earlier, vec![&aside]] {
        let source = Source::Backfill(events.last().unwrap().clone());
        scene.receive(ReceiveEvents { source, ..scene.history.push(&page) });
    }
    let (room, before) = (scene.history.room.clone(), Cursor::end_of(scene.seen));
    let read = ReadTimeline { room, after: Cursor::START, before, backwards: false, limit: 2 };
    let entries = scene.partition.read(read).unwrap().entries;
    let ids = Vec::from_iter(entries.iter().map(|entry| &entry.event.event.id));
    assert_eq!(ids, [&aside, &events[0]]);
}

/// Disk format 2 left no word with missing parents. This is a known issue, so the test must fail
/// once they are found.
#[test]
fn a_side_branch_that_the_first_release_did_not_fetch_is_never_asked_for() {
    let (mut scene, position, aside) = without_side_branch();
    let room = scene.history.room.clone();
    let dropped = scene.partition.transact(room.as_str(), |txn| {
        CAVEATS.clear(txn, (&room,));
        Ok(())
    });
    dropped.unwrap();
    scene.commit();
    scene.remote(message(BOB, "news"));
    assert!(!scene.partition.read(ReadGap { room, position }).unwrap().contains_key(&aside));
}
