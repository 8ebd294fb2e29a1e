//! Keeps the start of a server's wait for a room, so that every worker counts from the same moment.

use std::time::Duration;

use halyard_model::{Hint, Result, now_ms};
use halyard_partition::{Table, TableNo, Txn};
use halyard_protocol::inbox::NotePutOff;
use ruma::{OwnedRoomId, OwnedServerName};
use serde::{Deserialize, Serialize};

use crate::tables::HEADS;

const PUT_OFF: Table<(OwnedRoomId, OwnedServerName), Wait> = Table::new(TableNo::PutOff);
/// Other events that are put off after so long a pause begin a new wait.
const OVER_AFTER_MS: u64 = 60_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Wait {
    first_event: Hint,
    since_ms: u64,
    last_ms: u64,
}

pub fn note(
    txn: &mut Txn,
    NotePutOff { room, origin, first_event }: NotePutOff,
) -> Result<Duration> {
    if !HEADS.contains(txn, (&room,)) {
        return Ok(Duration::ZERO);
    }
    let last_ms = now_ms();
    let goes_on =
        |it: &Wait| it.first_event == first_event || it.last_ms.abs_diff(last_ms) < OVER_AFTER_MS;
    let earlier = PUT_OFF.get(txn, (&room, &origin)).filter(goes_on);
    let since_ms = earlier.map_or(last_ms, |it| it.since_ms.min(last_ms));
    PUT_OFF.put(txn, (&room, &origin), &Wait { first_event, since_ms, last_ms });
    Ok(Duration::from_millis(last_ms - since_ms))
}
