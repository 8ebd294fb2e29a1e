//! The commit in which each local member of a room last changed their keys, for servers whose joins we
//! hear of late.

use halyard_model::{CommitNo, Result};
use halyard_partition::{Migration, Rows, THIS_COMMIT, Table, TableNo, Txn};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::events;

/// The row's own commit is the answer.
const BY_USER: Table<(OwnedRoomId, OwnedUserId), ()> = Table::new(TableNo::RekeyedByUser);
const BY_COMMIT: Table<(OwnedRoomId, CommitNo, OwnedUserId), ()> =
    Table::new(TableNo::RekeyedByCommit);

pub fn note(txn: &mut Txn, room: &RoomId, user: &UserId) {
    if let Some((earlier, ())) = BY_USER.stamped(txn, (room, user)) {
        BY_COMMIT.delete(txn, (room, earlier, user));
    }
    BY_USER.put(txn, (room, user), &());
    BY_COMMIT.put(txn, (room, THIS_COMMIT, user), &());
}

/// The local users whose keys have changed since the first of these events was committed, or ever if
/// there is none.
pub fn rekeyed_since(rows: &Rows, room: &RoomId, events: &[OwnedEventId]) -> Vec<OwnedUserId> {
    let commits = events.iter().map(|id| Some(events::find(rows, room, id)?.place.commit));
    let since = commits.min().flatten().unwrap_or_default();
    BY_COMMIT.range(rows, (room, since)..=(room, THIS_COMMIT)).map(|row| row.key.2).collect()
}

/// Formats before 5 kept every change, by the clock. Each now counts as made at the upgrade.
pub fn migration() -> Migration {
    const BY_TIME: Table<(OwnedRoomId, u64, OwnedUserId), ()> = Table::new(TableNo::Rekeyed);
    const ROWS_A_STEP: usize = 1000;

    fn step(txn: &mut Txn, room: &RoomId, _: Option<()>) -> Result<Option<()>> {
        let rows = Vec::from_iter(BY_TIME.scan(txn, (room,)).take(ROWS_A_STEP));
        let has_more = rows.len() == ROWS_A_STEP;
        for row in rows {
            note(txn, room, &row.key.2);
            BY_TIME.delete(txn, row.key);
        }
        Ok(has_more.then_some(()))
    }
    Migration::of_rooms("key-changes-by-commit", step)
}

#[cfg(test)]
mod tests {
    use halyard_partition::testing::MemoryPartition;
    use ruma::room_id;

    use super::*;

    #[test]
    fn each_of_thousands_of_users_is_named_once_whichever_format_noted_them() {
        const OLD: Table<(OwnedRoomId, u64, OwnedUserId), ()> = Table::new(TableNo::Rekeyed);
        let mut store = MemoryPartition::new(|builder| _ = builder.migration(migration()));
        let room = room_id!("!room:hs.test");
        let users =
            Vec::from_iter((1000..3500).map(|n| UserId::parse(format!("@{n}:hs.test")).unwrap()));
        let mut for_each = |users: &[OwnedUserId], write: fn(&mut Txn, &RoomId, &UserId)| {
            let all = |txn: &mut Txn| {
                users.iter().for_each(|user| write(txn, room, user));
                Ok(())
            };
            store.transact(room.as_str(), all).unwrap();
            store.migrate("key-changes-by-commit").unwrap();
        };
        for_each(&users[..1500], |txn, room, user| {
            (1..3u64).for_each(|ms| OLD.put(txn, (room, ms, user), &()))
        });
        for_each(&users[1000..], note);
        let mut named = rekeyed_since(&store.view_at(store.position()), room, &[]);
        named.sort();
        assert_eq!(named, users);
    }
}
