//! The set of a partition's local members.

use halyard_model::{Epoch, Hint, PartitionId, Position};
use halyard_protocol::history::ReadRoster;

use crate::room::*;

const NAMES: [&str; 5] = ["ann", "bob", "cara", "dan", "eve:there"];

fn listed(room: &Room, at: Position, epoch: u64) -> Vec<&'static str> {
    let query = ReadRoster { partition: PartitionId(0), epoch: Epoch(epoch) };
    let roster = room.0.read_at(at, query).unwrap();
    NAMES.into_iter().filter(|name| roster.may_hold(Hint::of(user(name).as_str()))).collect()
}

#[test]
fn a_roster_that_is_brought_forward_holds_the_same_local_members_as_a_new_scan() {
    let mut room = Room::with(&["ann", "eve:there"]);
    let first = room.0.position();
    assert_eq!(listed(&room, first, 1), ["ann"]);
    room.send([member("invited", "bob", "invite"), member("left", "ann", "leave")]);
    let last = room.send([member("banned", "cara", "ban")]);
    assert_eq!(listed(&room, first, 1), ["ann"], "the rows are not scanned again");
    assert_eq!(listed(&room, last, 1), ["ann", "bob", "cara"]);
    assert_eq!(listed(&room, last, 2), ["ann", "bob", "cara"]);
}
