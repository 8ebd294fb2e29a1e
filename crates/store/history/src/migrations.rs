//! Brings rooms that disk formats 2 and 3 indexed up to date.

use halyard_model::{CommitNo, Result, RoomTotals};
use halyard_partition::{Builder, Migration, Rows, THIS_COMMIT, Table, TableNo, Txn};
use ruma::{OwnedEventId, OwnedRoomId, RoomId};

use crate::{
    state,
    timeline::THREAD,
    totals::{self, CHANGED, NEWEST},
};

type Relation = (OwnedRoomId, OwnedEventId, String, CommitNo, i64);

/// Only its keys are needed.
const RELATIONS: Table<Relation, ()> = Table::new(TableNo::Relations);
/// As format 3 introduced it.
const REPLIES: Table<(OwnedRoomId, CommitNo, i64), OwnedEventId> =
    Table::new(TableNo::ThreadReplies);

const ROWS_A_STEP: usize = 1024;

pub fn register(builder: &mut Builder) {
    builder
        .migration(Migration::of_rooms("thread-replies", list_thread_replies))
        .migration(Migration::of_rooms("rooms-stay-encrypted", keep_encrypted));
}

fn list_thread_replies(
    txn: &mut Txn,
    room: &RoomId,
    last: Option<Relation>,
) -> Result<Option<Relation>> {
    let relations = RELATIONS.scan_after(txn, (room,), last).map(|row| row.key);
    let relations = Vec::from_iter(relations.take(ROWS_A_STEP));
    for (_, root, rel_type, commit, index) in &relations {
        if rel_type == THREAD && !REPLIES.contains(txn, (room, commit, index)) {
            REPLIES.put(txn, (room, commit, index), root);
        }
    }
    Ok(relations.into_iter().nth(ROWS_A_STEP - 1))
}

/// A room counted as unencrypted again once resolution had deleted the key.
fn keep_encrypted(
    txn: &mut Txn,
    room: &RoomId,
    last: Option<(OwnedRoomId, CommitNo)>,
) -> Result<Option<(OwnedRoomId, CommitNo)>> {
    let was_set = |rows: &Rows, at| state::was_ever_set(rows, room, &totals::encryption(), at);
    if !was_set(txn, THIS_COMMIT) {
        return Ok(None);
    }
    if let Some(totals) = NEWEST.get(txn, room).filter(|totals| !totals.encrypted) {
        NEWEST.put(txn, room, &RoomTotals { encrypted: true, ..totals });
    }
    let changes = Vec::from_iter(CHANGED.scan_after(txn, (room,), last).take(ROWS_A_STEP));
    for change in &changes {
        if !change.value.encrypted && was_set(txn, change.key.1) {
            CHANGED.put(txn, &change.key, &RoomTotals { encrypted: true, ..change.value });
        }
    }
    Ok(changes.into_iter().nth(ROWS_A_STEP - 1).map(|last| last.key))
}
