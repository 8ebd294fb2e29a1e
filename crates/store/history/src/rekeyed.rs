//! When each local member of a room changed their keys, for servers whose joins we hear
//! of late. It goes by the clock, since a join tells no more of when it happened.

use std::collections::BTreeSet;

use halyard_partition::{Rows, Table, TableNo, Txn};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedUserId, RoomId, UserId};

const REKEYED: Table<(OwnedRoomId, u64, OwnedUserId), ()> = Table::new(TableNo::Rekeyed);

const CLOCK_SLACK_MS: u64 = 5 * 60_000;
const MAX_CHANGES: usize = 1000;

pub fn note(txn: &mut Txn, room: &RoomId, user: &UserId) {
    let now_ms = u64::from(MilliSecondsSinceUnixEpoch::now().get());
    REKEYED.put(txn, (room, now_ms, user), &());
}

/// The local users whose keys may have changed since a time on another server's clock.
pub fn rekeyed_since(rows: &Rows, room: &RoomId, since_ms: u64) -> BTreeSet<OwnedUserId> {
    let changes =
        REKEYED.range(rows, (room, since_ms.saturating_sub(CLOCK_SLACK_MS))..=(room, u64::MAX));
    changes.rev().take(MAX_CHANGES).map(|row| row.key.2).collect()
}
