//! The queue: one row a commit, however many servers it goes to, and one cursor a server.
//!
//! A row is deleted once every server that it names has a cursor at or past it. In a split it goes
//! with the room or user that it is about, so their order is kept, and both halves keep the cursors.

use std::{collections::HashMap, ops::Bound};

use halyard_identity::{Object, canonical, pruned_while_owed};
use halyard_model::{CommitNo, Json, Result};
use halyard_partition::{THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::outgoing::{
    Addressees, Parcel, Payload, Progress, QueueCursor, QueueEdu, QueuePage, ReadProgress,
    ReadQueue, ReadRedactedRows, RedactedInQueue, SaveProgress, Slots,
};
use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedServerName, exports::serde_json::Value,
    room_version_rules::RoomVersionRules,
};

pub const QUEUE: Table<(CommitNo,), Vec<Parcel>> = Table::new(TableNo::OutgoingQueue);
/// By slot and destination.
const CURSORS: Table<(u8, OwnedServerName), QueueCursor> = Table::new(TableNo::OutgoingCursors);
/// For each slot, how far its cursors account for the queue.
const SCANNED: Table<u8, CommitNo> = Table::new(TableNo::OutgoingScanned);

const ROWS_A_PAGE: usize = 2048;
const BYTES_A_PAGE: usize = 256 << 10;
/// In a room of thousands of servers, these are most of what a row costs to read.
const NAMES_A_PAGE: usize = 100_000;

/// Queues signed events, in canonical JSON. `destinations` does not hold our own name.
pub fn send_pdus(txn: &mut Txn, destinations: Vec<OwnedServerName>, pdus: Vec<Json>) {
    push(txn, destinations, pdus.into_iter().map(Payload::Pdu).collect());
}

/// Queues `{"edu_type": .., "content": ..}`. It is refused if it nests too deeply to be signed.
pub fn send_edu(txn: &mut Txn, destinations: Vec<OwnedServerName>, edu: &Json) -> Result<()> {
    if !destinations.is_empty() {
        push(txn, destinations, vec![Payload::Edu(canonical(edu.as_str().as_bytes())?)]);
    }
    Ok(())
}

pub fn push(txn: &mut Txn, destinations: Vec<OwnedServerName>, payloads: Vec<Payload>) {
    if destinations.is_empty() || payloads.is_empty() {
        return;
    }
    let mut parcels = QUEUE.get(txn, (THIS_COMMIT,)).unwrap_or_default();
    let queued_at_ms = MilliSecondsSinceUnixEpoch::now().0.into();
    parcels.push(Parcel { destinations, payloads, queued_at_ms });
    QUEUE.put(txn, (THIS_COMMIT,), &parcels);
    txn.mark_outgoing();
}

/// Whose command queued a row.
#[expect(clippy::ptr_arg, reason = "it takes a table's value")]
pub fn owner(row: &Vec<Parcel>) -> String {
    let named = || {
        let json: Value = row.first()?.payloads.first()?.json().parse().ok()?;
        let content = &json["content"];
        let owner = match json["edu_type"].as_str() {
            None => json["room_id"].as_str(),
            Some("m.receipt") => content.as_object()?.keys().next().map(String::as_str),
            Some(_) => content["sender"].as_str().or(content["user_id"].as_str()),
        };
        owner.map(str::to_owned)
    };
    named().unwrap_or_default()
}

/// Redacts an event in the row of the commit that queued it, if that is still owed to anyone.
///
/// If the row is deleted at the same moment, it may be left behind, redacted and behind all cursors.
pub fn redact_pdu(
    txn: &mut Txn,
    commit: CommitNo,
    id: &EventId,
    rules: &RoomVersionRules,
) -> Option<RedactedInQueue> {
    let mut parcels = QUEUE.get(txn, (commit,))?;
    let redacted = parcels.iter_mut().find_map(|parcel| {
        let pdu = parcel.payloads.iter_mut().find_map(|payload| {
            let Payload::Pdu(pdu) = payload else { return None };
            let event = Object::of_canonical(pdu.as_str()).ok();
            let event = event.filter(|it| it.event_id(rules).is_ok_and(|it| it == id))?;
            *pdu = pruned_while_owed(&event, rules)?.to_json();
            Some(pdu.clone())
        })?;
        Some(RedactedInQueue { destinations: parcel.destinations.clone(), pdu })
    })?;
    QUEUE.put(txn, (commit,), &parcels);
    Some(redacted)
}

/// Only a redaction writes a row again.
pub fn read_redacted(view: &View, ReadRedactedRows(rows): ReadRedactedRows) -> Result<Vec<Json>> {
    let redacted = rows.into_iter().filter(|row| QUEUE.stamp(view, (*row,)) > Some(*row));
    let parcels = redacted.filter_map(|row| QUEUE.get(view, (row,))).flatten();
    let pdus = parcels.flat_map(|parcel| parcel.payloads).filter_map(|payload| match payload {
        Payload::Pdu(pdu) => Some(pdu),
        Payload::Edu(_) => None,
    });
    Ok(pdus.collect())
}

/// Whether a server has yet to take what `commit` queued for it, or a commit shortly before that.
pub fn owes_up_to(view: &View, server: &OwnedServerName, commit: CommitNo) -> bool {
    let cursor = CURSORS.get(view, (Slots::of(server), server)).unwrap_or_default();
    let rows = QUEUE.range(view, ..=(commit,)).rev().take(ROWS_A_PAGE);
    let owed = rows.take_while(|row| row.key.0 > cursor.delivered);
    let owed = owed.filter(|row| view.keeps(row.commit, || owner(&row.value)));
    owed.flat_map(|row| row.value).any(|parcel| parcel.destinations.contains(server))
}

pub fn queue_edu(txn: &mut Txn, queue: QueueEdu) -> Result<()> {
    // Only changes of keys come with a stamp. An old one must not follow a newer one.
    txn.in_order(&["announced keys"])?;
    send_edu(txn, queue.destinations, &queue.edu)
}

pub fn read_queue(view: &View, read: ReadQueue) -> Result<QueuePage> {
    let mut page = QueuePage { rows: Vec::new(), upto: view.upto().max(read.after) };
    if page.upto == read.after {
        return Ok(page);
    }
    let range = (Bound::Excluded((read.after,)), Bound::Included((page.upto,)));
    let (mut bytes, mut names) = (0, 0);
    for (count, row) in (1..).zip(QUEUE.range(view, range)) {
        names += row.value.iter().map(|parcel| parcel.destinations.len()).sum::<usize>();
        let is_ours = view.keeps(row.commit, || owner(&row.value));
        let mut parcels = if is_ours { row.value } else { Vec::new() };
        parcels.retain_mut(|parcel| {
            parcel.destinations.retain(|destination| match &read.addressed_to {
                Addressees::Slots(slots) => slots.serves(destination.as_str()),
                Addressees::Behind(places) => {
                    places.get(destination).is_some_and(|after| *after < row.key.0)
                }
            });
            !parcel.destinations.is_empty()
        });
        let payloads = parcels.iter().flat_map(|parcel| &parcel.payloads);
        bytes += payloads.map(|payload| payload.json().as_str().len()).sum::<usize>();
        if !parcels.is_empty() {
            page.rows.push((row.key.0, parcels));
        }
        if count == ROWS_A_PAGE || bytes >= BYTES_A_PAGE || names >= NAMES_A_PAGE {
            page.upto = row.key.0;
            break;
        }
    }
    Ok(page)
}

pub fn read_progress(view: &View, read: ReadProgress) -> Result<Progress> {
    let scanned = read.slots.iter().map(|slot| SCANNED.get(view, slot).unwrap_or_default()).min();
    let scanned = scanned.unwrap_or_default();
    let cursors = read.slots.iter().flat_map(|slot| CURSORS.scan(view, (slot,)));
    // A sender need not hold the others, which are all the servers that were ever written to.
    let open = cursors.filter(|row| row.value.newest > row.value.delivered.min(scanned));
    Ok(Progress { scanned, cursors: open.map(|row| (row.key.1, row.value)).collect() })
}

pub fn save_progress(txn: &mut Txn, save: SaveProgress) -> Result<()> {
    // No stamp is kept for this key, so only a save from a history that was lost is refused.
    txn.check_order(&["progress"])?;
    for (server, cursor) in &save.progress.cursors {
        let key = (Slots::of(server), server);
        let old = CURSORS.get(txn, key).unwrap_or_default();
        let delivered = old.delivered.max(cursor.delivered);
        CURSORS.put(txn, key, &QueueCursor { delivered, newest: old.newest.max(cursor.newest) });
    }
    for slot in save.slots.iter() {
        if SCANNED.get(txn, slot).unwrap_or_default() < save.progress.scanned {
            SCANNED.put(txn, slot, &save.progress.scanned);
        }
    }
    let mut delivered = HashMap::new();
    for commit in save.passed {
        let Some(parcels) = QUEUE.get(txn, (commit,)) else { continue };
        let done = parcels.into_iter().flat_map(|parcel| parcel.destinations).all(|server| {
            let cursor = delivered.entry(server).or_insert_with_key(|server| {
                CURSORS.get(txn, (Slots::of(server), server)).unwrap_or_default().delivered
            });
            *cursor >= commit
        });
        if done {
            QUEUE.delete(txn, (commit,));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use halyard_model::{ClusterMap, Frontier, PartitionId};
    use halyard_partition::{Stamping, testing::MemoryPartition};
    use halyard_protocol::Stamp;
    use ruma::exports::serde_json::json;

    use super::*;

    #[test]
    fn each_row_of_a_split_queue_is_owed_once_and_goes_with_its_room_or_user() {
        let mut parent = MemoryPartition::new(crate::register);
        let mut map = ClusterMap { partitions: vec![Default::default()], ..Default::default() };
        let mut queued = Vec::new();
        for n in 10..30 {
            let (room, user) = (format!("!{n}:hs.test"), format!("@{n}:hs.test"));
            let edu = |kind, content| {
                Payload::Edu(Json::of(&json!({ "edu_type": kind, "content": content })))
            };
            queued.extend([
                (room.clone(), Payload::Pdu(Json::of(&json!({ "room_id": room, "sender": user })))),
                (room.clone(), edu("m.receipt", json!({ &room: {} }))),
                (user.clone(), edu("m.direct_to_device", json!({ "sender": user }))),
                (user.clone(), edu("m.device_list_update", json!({ "user_id": user }))),
            ]);
        }
        for (owner, payload) in &queued {
            let queue = |txn: &mut Txn| {
                push(txn, vec![ruma::owned_server_name!("far.test")], vec![payload.clone()]);
                Ok(())
            };
            parent.transact(owner, queue).unwrap();
        }
        let child = parent.split(crate::register);
        map.split(PartitionId(0));
        for (id, mut half) in (0..).map(PartitionId).zip([parent, child]) {
            let (own, others): (Vec<_>, Vec<_>) =
                queued.iter().partition(|it| map.partition_of(&it.0) == id);
            for is_shed in [false, true] {
                let read =
                    ReadQueue { after: CommitNo(0), addressed_to: Addressees::Slots(Slots::ALL) };
                let parcels = half.read(read).unwrap().rows.into_iter().flat_map(|row| row.1);
                assert!(parcels.flat_map(|it| it.payloads).eq(own.iter().map(|it| it.1.clone())));
                assert!(others.iter().all(|it| half.contains(it.1.json().as_str()) != is_shed));
                half.shed();
            }
        }
    }

    #[test]
    fn a_job_that_runs_again_queues_no_old_keys_behind_newer_ones() {
        let mut store = MemoryPartition::new(|_| {});
        let (owner, destinations) = ("@ann:hs.test", vec![ruma::owned_server_name!("far.test")]);
        let queue = QueueEdu { owner: owner.into(), destinations, edu: Json::empty_object() };
        let is_queued = |job: Option<u64>| {
            let log = Arc::new(Frontier::new(Default::default(), Arc::default()));
            let stamp = job.map(|commit| Stamp::of_commit(CommitNo(commit), &log));
            let stamping = || stamp.map(|stamp| Stamping::new(stamp, log.clone(), Arc::default()));
            store
                .transact(owner, |txn| txn.stamped(stamping(), |txn| queue_edu(txn, queue.clone())))
                .is_ok()
        };
        let jobs = [Some(1), Some(2), Some(2), Some(1), None];
        assert_eq!(jobs.map(is_queued), [true, true, true, false, true]);
    }
}
