//! Carries over what formats before 5 held in place of handshakes and trays.

use halyard_model::Result;
use halyard_partition::{Builder, Migration, Table, TableNo, Txn};
use halyard_protocol::{
    errands::{Errand, Task},
    handshakes::HandshakeId,
};
use ruma::{OwnedRoomId, RoomId, UserId};

use crate::{errands, handshakes};

/// When each attempt at a handshake would lapse, by its worker's clock.
const LEASES: Table<(OwnedRoomId, u64), u64> = Table::new(TableNo::JoinLeases);
/// Lower numbers stood for late leaves and failed joins, of which the errands tell as much.
const FIRST_HANDSHAKE: u64 = 2 << u32::BITS;

pub fn register(builder: &mut Builder) {
    builder.migration(Migration::of_rooms("handshakes-for-leases", replace_leases));
    builder.migration(Migration::of_rooms("one-tray-a-server", merge_a_page));
}

/// No worker outlives an upgrade. A lease names no user, so it counts for each who may have sent something.
fn replace_leases(txn: &mut Txn, room: &RoomId, _: Option<()>) -> Result<Option<()>> {
    let newest = LEASES.scan(txn, (room,)).next_back().map(|row| row.key.1);
    if let Some(number) = newest.filter(|number| *number >= FIRST_HANDSHAKE) {
        let users =
            errands::of_room(txn, room, Task::Leave).flat_map(|it| UserId::parse(it.subject));
        for user in Vec::from_iter(users) {
            handshakes::abandon(txn, &HandshakeId { room: room.into(), user, number });
        }
    }
    LEASES.clear(txn, (room,));
    Ok(None)
}

/// A server's further errands had a space and a number after its name.
fn merge_a_page(txn: &mut Txn, room: &RoomId, _: Option<()>) -> Result<Option<()>> {
    let pages = errands::of_room(txn, room, Task::Judge).filter_map(|page| {
        let (server, number) = page.subject.split_once(' ')?;
        Some((number.parse::<u32>().ok(), Errand::new(room, Task::Judge, server), page))
    });
    let Some((_, tray, page)) = pages.min_by_key(|(number, ..)| *number) else { return Ok(None) };
    let events = errands::items(txn, &page);
    errands::end(txn, &page);
    errands::append(txn, &tray, errands::load(txn, &tray).unwrap_or_default(), &events);
    Ok(Some(()))
}

#[cfg(test)]
mod tests {
    use halyard_graph::{StandardResolver, testing::local_server};
    use halyard_model::Json;
    use halyard_partition::testing::MemoryPartition;
    use halyard_protocol::{
        errands::ListErrands,
        handshakes::{HandshakeState, ReadHandshakes},
        inbox::{Awaits, ReadTray, Tray},
    };
    use ruma::{owned_user_id, room_id, server_name};

    use super::*;

    #[test]
    fn a_lease_becomes_an_abandoned_handshake_and_pages_one_tray_in_their_order() {
        let mut store =
            MemoryPartition::new(|it| crate::register(it, local_server(StandardResolver)));
        let (room, user) = (room_id!("!room:far.test"), owned_user_id!("@ann:hs.test"));
        let leave = Errand::new(room, Task::Leave, &user);
        let subjects = ["far.test", "far.test 2", "far.test 10"];
        let write_old_rows = |txn: &mut Txn| {
            LEASES.put(txn, (room, FIRST_HANDSHAKE), &u64::MAX);
            errands::add(txn, leave.clone(), &[Json::empty_object()]);
            for subject in subjects {
                errands::add(txn, Errand::new(room, Task::Judge, subject), &[Json::of(&subject)]);
            }
            Ok(())
        };
        store.transact(room.as_str(), write_old_rows).unwrap();
        store.migrate("handshakes-for-leases").unwrap();
        store.migrate("one-tray-a-server").unwrap();

        let id = HandshakeId { room: room.into(), user, number: FIRST_HANDSHAKE };
        let handshakes = store.read(ReadHandshakes { room: room.into() }).unwrap();
        assert_eq!(handshakes, [(id, HandshakeState::Abandoned)]);
        let tray = Tray::new(room, server_name!("far.test"), Awaits::Answer);
        assert_eq!(store.read(ListErrands).unwrap(), [tray.errand(), leave]);
        let events = store.read(ReadTray { tray, from: 0 }).unwrap();
        assert_eq!(events, Vec::from_iter((0..).zip(subjects.map(|it| Json::of(&it)))));
    }
}
