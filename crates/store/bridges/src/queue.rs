//! Each bridge's queue on this partition, and the current transactions that fall to it.

use std::collections::BTreeMap;

use halyard_model::{CommitNo, Cursor, Error, Result};
use halyard_partition::{Builder, Job, Row, Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::{
    accounts::AcknowledgeToDevice,
    bridges::{
        BeginTransaction, BridgeNo, FindQueuedUpTo, Item, Queued, ReadBridgeQueue, ReadTransaction,
        Transaction, TrimBridgeQueue,
    },
};
use ruma::{OwnedDeviceId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::items::Owed;

/// The bridge, the commit, and the item's place in that.
type Key = (u32, CommitNo, u32);

const QUEUE: Table<Key, Owed> = Table::new(TableNo::BridgeQueue);
/// Where each queue now begins, so that no scan steps over the engine's tombstones.
const STARTS: Table<u32, (CommitNo, u32)> = Table::new(TableNo::BridgeQueueStarts);
const TRANSACTIONS: Table<String, Transaction> = Table::new(TableNo::BridgeTransactions);

const TRIMMED_A_COMMIT: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
struct AcknowledgeForBridge(OwnedUserId, OwnedDeviceId, u64);

impl Job for AcknowledgeForBridge {
    const NAME: &'static str = "AcknowledgeForBridge";
    const IS_STAMPED: bool = true;
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder
        .owners_in_values(&QUEUE, |owed| owed.owner().into())
        .quick_query(read)
        .quick_query(|view, FindQueuedUpTo { bridge, upto }| {
            let commit = view.commit_at(upto);
            Ok(oldest(view, bridge, commit).next().map(|_| commit))
        })
        .slow_command(trim)
        .job(|cluster, AcknowledgeForBridge(user, device, upto)| async move {
            cluster.write(AcknowledgeToDevice { user, device, upto }).await
        })
        .command(begin)
        .quick_query(|view, ReadTransaction { owner }| {
            let overtaken = || Error::Overloaded { retry_after_ms: 100 };
            TRANSACTIONS
                .stamped(view, &owner)
                .map(|it| view.at(it).ok_or_else(overtaken))
                .transpose()
        });
}

pub fn push(txn: &mut Txn, bridge: BridgeNo, items: Vec<Owed>) {
    for (place, owed) in (0_u32..).zip(&items) {
        QUEUE.put(txn, (bridge.0, THIS_COMMIT, place), owed);
    }
    if !items.is_empty() {
        txn.name_in_record(bridge.queue_hint());
    }
}

fn between(
    rows: &Rows,
    BridgeNo(bridge): BridgeNo,
    from: (CommitNo, u32),
    upto: CommitNo,
) -> impl Iterator<Item = Row<Key, Owed>> {
    let range = || QUEUE.range(rows, (bridge, from.0, from.1)..=(bridge, upto, u32::MAX));
    (from.0 <= upto).then(range).into_iter().flatten()
}

fn oldest(rows: &Rows, bridge: BridgeNo, upto: CommitNo) -> impl Iterator<Item = Row<Key, Owed>> {
    between(rows, bridge, STARTS.get(rows, bridge.0).unwrap_or_default(), upto)
}

fn read(
    view: &View,
    ReadBridgeQueue { bridge, after, upto, bytes }: ReadBridgeQueue,
) -> Result<Vec<Queued>> {
    let commit = view.commit_at(after.position);
    let from = match u32::try_from(after.index) {
        Ok(place) if view.position_of(commit) == Some(after.position) => (commit, place + 1),
        _ => (commit.next(), 0),
    };
    let rows = between(view, bridge, from, view.commit_at(upto));
    let (mut page, mut sum) = (Vec::new(), 0);
    for row in rows.filter(|row| view.keeps(row.commit, || row.value.owner().into())) {
        let position = view.position_of(row.key.1).expect("it is within the horizon");
        let cursor = Cursor { position, index: row.key.2.into() };
        sum += row.value.bytes;
        page.push(Queued { cursor, bytes: row.value.bytes, item: fill(view, row.value) });
        if sum > bytes {
            break;
        }
    }
    Ok(page)
}

/// With its content as that reads now.
fn fill(view: &View, owed: Owed) -> Option<Item> {
    Some(match owed.item {
        Item::Event(room, id) => {
            let mut event = halyard_history::event_if_held(view, &room, &id)?;
            halyard_history::hide_erased(
                view,
                &room,
                Some(&mut event).filter(|it| it.state_key.is_some()),
            );
            Item::Event(room, event)
        }
        Item::ToDevice(user, device, mail) => {
            let event = halyard_accounts::to_device_message(view, &user, &device, mail.number)?;
            Item::ToDevice(user, device, event)
        }
        Item::Tombstone(room, key, last) => Item::Tombstone(room, key, last),
        Item::Receipt(room, receipt) => Item::Receipt(room, receipt),
        Item::KeysChanged(room, user) => Item::KeysChanged(room, user),
        Item::KeyCounts(user, device, counts) => Item::KeyCounts(user, device, counts),
    })
}

fn trim(
    txn: &mut Txn,
    TrimBridgeQueue { bridge, upto, are_taken, .. }: TrimBridgeQueue,
) -> Result<bool> {
    txn.check_era()?;
    let rows = Vec::from_iter(oldest(txn, bridge, upto).take(TRIMMED_A_COMMIT));
    let Some(&Row { key: (_, commit, place), .. }) = rows.last() else { return Ok(false) };
    STARTS.put(txn, bridge.0, &(commit, place + 1));
    let (has_more, mut inboxes) = (rows.len() == TRIMMED_A_COMMIT, BTreeMap::new());
    for row in rows {
        QUEUE.delete(txn, row.key);
        if let Item::ToDevice(user, device, mail) = row.value.item
            && mail.is_only_for_bridge
            && are_taken
        {
            inboxes.insert((user, device), mail.number);
        }
    }
    for ((user, device), upto) in inboxes {
        txn.enqueue(&AcknowledgeForBridge(user, device, upto));
    }
    Ok(has_more)
}

fn begin(
    txn: &mut Txn,
    BeginTransaction { owner, bridge, follows, next }: BeginTransaction,
) -> Result<bool> {
    txn.check_era()?;
    let is_next = TRANSACTIONS.get(txn, &owner).map(|current| current.id) == follows;
    if is_next {
        TRANSACTIONS.put(txn, &owner, &next);
        bridge.transaction_hints().into_iter().for_each(|hint| txn.name_in_record(hint));
    }
    Ok(is_next)
}
