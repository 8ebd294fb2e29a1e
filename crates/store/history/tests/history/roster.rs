//! The set of a partition's members.

use halyard_model::{Epoch, Hint, PartitionId, Position, Shard};
use halyard_protocol::{
    history::ReadRoster,
    writers::{ReadSeats, Seat, Shards},
};

use crate::room::*;

const NAMES: [&str; 5] = ["ann", "bob", "cara", "dan", "eve:there"];

fn listed(room: &Room, at: Position, epoch: u64) -> Vec<&'static str> {
    let query = ReadRoster { partition: PartitionId(0), epoch: Epoch(epoch) };
    let roster = room.0.read_at(at, query).unwrap();
    NAMES.into_iter().filter(|name| roster.may_hold(Hint::of(user(name).as_str()))).collect()
}

#[test]
fn a_roster_that_is_brought_forward_holds_the_same_members_as_a_new_scan() {
    let mut room = Room::with(&["ann", "eve:there"]);
    let first = room.0.position();
    assert_eq!(listed(&room, first, 1), ["ann", "eve:there"]);
    room.send([member("invited", "bob", "invite"), member("left", "ann", "leave")]);
    let last = room.send([member("banned", "cara", "ban")]);
    assert_eq!(listed(&room, first, 1), ["ann", "eve:there"], "the rows are not scanned again");
    assert_eq!(listed(&room, last, 1), ["ann", "bob", "cara", "eve:there"]);
    assert_eq!(listed(&room, last, 2), ["ann", "bob", "cara", "eve:there"]);
}

#[test]
fn a_roster_holds_a_room_once_it_has_had_a_remote_user() {
    let mut room = Room::with(&["ann"]);
    let is_held = |room: &Room, epoch| {
        let query = ReadRoster { partition: PartitionId(0), epoch: Epoch(epoch) };
        room.0.read(query).unwrap().may_hold(Hint::of(room_id().as_str()))
    };
    assert!(!is_held(&room, 1));
    room.send([member("joined", "eve:there", "join")]);
    assert!(is_held(&room, 1) && is_held(&room, 2));
    assert_eq!(listed(&room, room.0.position(), 1), ["ann", "eve:there"]);
}

#[test]
fn seats_are_those_of_the_shards_local_members_as_of_the_horizon() {
    let mut room = Room::with(&["ann", "bob", "dan", "eve:there"]);
    room.0.finalize();
    room.0.migrate("seats-by-shard").unwrap();
    let before = room.send([member("invited", "cara", "invite")]);
    let after = room.send([member("left", "ann", "leave"), member("came", "cara", "join")]);
    let shards = ["ann", "bob", "cara", "eve:there"].map(|name| Shard::of(&user(name))).to_vec();
    let query = ReadSeats(Shards { partition: PartitionId(0), shards });
    let seats = |names: [&str; 2]| Ok(names.map(|it| Seat::new(&user(it), &room_id())).to_vec());
    assert_eq!(room.0.read_at(before, query.clone()), seats(["ann", "bob"]));
    assert_eq!(room.0.read_at(after, query), seats(["bob", "cara"]));
}

#[test]
fn the_seats_from_before_format_7_are_listed_by_a_migration_of_many_steps() {
    let mut room = Room::with(&["left", "eve:there"]);
    let names = Vec::from_iter((0..2100).map(|number| format!("m{number}")));
    for name in &names {
        room.send([member(&format!("join-{name}"), name, "join")]);
    }
    room.send([member("invited", "cara", "invite")]);
    let shards = Vec::from_iter((0..Shard::COUNT).map(Shard));
    let query = ReadSeats(Shards { partition: PartitionId(0), shards });
    room.0.forget(halyard_partition::TableNo::SeatsByShard);
    assert_eq!(room.0.read(query.clone()), Ok(vec![]));

    room.send([member("went", "left", "leave")]);
    room.0.migrate("seats-by-shard").unwrap();
    let seats = room.0.read(query).unwrap();
    assert_eq!(seats.len(), names.len());
    assert!(names.iter().all(|name| seats.contains(&Seat::new(&user(name), &room_id()))));
}
