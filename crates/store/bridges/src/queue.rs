//! Each bridge's queue on this partition, and the current transactions that fall to it.

use std::collections::BTreeMap;

use halyard_model::{CommitNo, Cursor, Error, Json, Result};
use halyard_partition::{Builder, Job, Row, Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::{
    At,
    accounts::AcknowledgeToDevice,
    bridges::{
        BeginTransaction, BeginTransactionAt, BridgeNo, DeleteTakenMail, DropItems, FindNeedless,
        FindQueuedUpTo, FindTransactionAt, Item, ItemName, Needless, Queued, ReadBridgeQueue,
        ReadNamedItems, ReadNamedQueue, ReadTransaction, ReadTransactionAt, Transaction,
        TrimBridgeQueue,
    },
};
use ruma::{OwnedDeviceId, OwnedUserId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::items::Owed;

/// The bridge, the commit, and the item's place in that.
type Key = (u32, CommitNo, u32);

const QUEUE: Table<Key, Owed> = Table::new(TableNo::BridgeQueue);
/// Where each queue now begins, so that no scan steps over the engine's tombstones.
const STARTS: Table<u32, (CommitNo, u32)> = Table::new(TableNo::BridgeQueueStarts);
const TRANSACTIONS: Table<String, Transaction> = Table::new(TableNo::BridgeTransactions);
const AT_HOME: Table<(OwnedUserId, u64), Transaction> =
    Table::new(TableNo::BridgeTransactionsAtHome);

const TRIMMED_A_COMMIT: usize = 1024;
const SEARCHED_A_READ: usize = 512;

#[derive(Clone, Serialize, Deserialize)]
struct DeleteForBridge(DeleteTakenMail);

impl Job for DeleteForBridge {
    const NAME: &'static str = "DeleteForBridge";
    const IS_STAMPED: bool = true;
    const RUNS_APART: bool = true;
}

/// What format 5 may have left in a queue. It deletes every message up to that number.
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
        .quick_query(|view, query: ReadBridgeQueue| {
            Ok(page(view, query).map(|row| queued(view, row)).collect())
        })
        .quick_query(|view, ReadNamedQueue(query)| {
            Ok(page(view, query).map(|row| (name_of(&row), queued(view, row))).collect())
        })
        .query(|view, ReadNamedItems { bridge, names }| {
            let rows = names.iter().filter_map(|name| named(view, bridge, name));
            let rows = rows.filter(|row| row.key.1 <= view.upto() && is_ours(view, row));
            Ok(rows.map(|row| (name_of(&row), queued(view, row))).collect())
        })
        .query(find_needless)
        .quick_query(|view, FindQueuedUpTo { bridge, upto }| {
            let commit = view.commit_at(upto);
            Ok(oldest(view, bridge, commit).next().map(|_| commit))
        })
        .slow_command(drop_items)
        .slow_command(trim)
        .job(|cluster, DeleteForBridge(taken)| async move { cluster.write(taken).await })
        .job(|cluster, AcknowledgeForBridge(user, device, upto)| async move {
            cluster.write(AcknowledgeToDevice { user, device, upto }).await
        })
        .command(begin)
        .command(begin_at_home)
        .quick_query(|view, ReadTransaction { owner }| {
            current(view, TRANSACTIONS.stamped(view, &owner))
        })
        .quick_query(|view, ReadTransactionAt { home }| {
            current(view, AT_HOME.stamped(view, (&home.account, home.after)))
        })
        .query(|view, FindTransactionAt { account, bridge }| {
            let own = AT_HOME
                .scan(view, (&account,))
                .filter(|row| row.value.bridge.get() == Some(&bridge));
            current(view, own.max_by_key(|row| row.commit).map(|row| (row.commit, row.value)))
        });
}

fn current(view: &View, row: Option<(CommitNo, Transaction)>) -> Result<Option<At<Transaction>>> {
    row.map(|it| view.at(it).ok_or(Error::Overloaded { retry_after_ms: 100 })).transpose()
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

fn first_after(view: &View, after: Cursor) -> (CommitNo, u32) {
    let commit = view.commit_at(after.position);
    match u32::try_from(after.index) {
        Ok(place) if view.position_of(commit) == Some(after.position) => (commit, place + 1),
        _ => (commit.next(), 0),
    }
}

fn is_ours(view: &View, row: &Row<Key, Owed>) -> bool {
    view.keeps(row.commit, || row.value.owner().into())
}

fn page(
    view: &View,
    ReadBridgeQueue { bridge, after, upto, bytes }: ReadBridgeQueue,
) -> impl Iterator<Item = Row<Key, Owed>> {
    let (rows, mut sum) =
        (between(view, bridge, first_after(view, after), view.commit_at(upto)), 0);
    rows.filter(|row| is_ours(view, row)).take_while(move |row| {
        let has_room = sum <= bytes;
        sum += row.value.bytes;
        has_room
    })
}

fn queued(view: &View, row: Row<Key, Owed>) -> Queued {
    let position = view.position_of(row.key.1).expect("it is within the horizon");
    let cursor = Cursor { position, index: row.key.2.into() };
    Queued { cursor, bytes: row.value.bytes, item: fill(view, row.value) }
}

fn name_of(row: &Row<Key, Owed>) -> ItemName {
    let hash = xxh3_64(Json::of(&row.value).as_str().as_bytes()).to_le_bytes();
    ItemName { commit: row.key.1, place: row.key.2, hash }
}

fn named(rows: &Rows, bridge: BridgeNo, name: &ItemName) -> Option<Row<Key, Owed>> {
    let key = (bridge.0, name.commit, name.place);
    let (commit, value) = QUEUE.stamped(rows, key)?;
    Some(Row { key, value, commit }).filter(|row| name_of(row) == *name)
}

type Suspects = (Vec<(ItemName, Needless)>, Option<ItemName>);

fn find_needless(
    view: &View,
    FindNeedless { bridge, after, before }: FindNeedless,
) -> Result<Suspects> {
    // A transaction of format 5 ends before the first item that does not fit, so that one must stay.
    let mut waiting = between(view, bridge, first_after(view, after), view.upto());
    let end =
        before.map_or((bridge.0, view.upto(), u32::MAX), |it| (bridge.0, it.commit, it.place));
    let Some(first) = waiting.find(|row| is_ours(view, row)).filter(|first| first.key < end) else {
        return Ok(Suspects::default());
    };
    let rows = QUEUE.range(view, first.key..end).rev().filter(|row| row.key != first.key);
    let rows = Vec::from_iter(rows.take(SEARCHED_A_READ));
    let next = rows.get(SEARCHED_A_READ - 1).map(name_of);
    let judge = |row: Row<Key, Owed>| {
        let subject = match &row.value.item {
            Item::Receipt(room, it) => Json::of(&(0, room, &it.user, it.private, &it.thread)),
            Item::KeysChanged(room, user) => Json::of(&(1, room, user)),
            Item::KeyCounts(user, device, _) => Json::of(&(2, user, device)),
            Item::Event(..) | Item::Tombstone(..) | Item::ToDevice(..) => {
                let name = name_of(&row);
                return fill(view, row.value).is_none().then_some((name, Needless::Already));
            }
        };
        Some((name_of(&row), Needless::IfFollowed(xxh3_128(subject.as_str().as_bytes()))))
    };
    Ok((rows.into_iter().filter(|row| is_ours(view, row)).filter_map(judge).collect(), next))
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
    delete_oldest(txn, bridge, rows, are_taken)
}

fn drop_items(
    txn: &mut Txn,
    DropItems { bridge, mut names, are_taken, .. }: DropItems,
) -> Result<bool> {
    txn.check_era()?;
    names.retain(|name| named(txn, bridge, name).is_some());
    let keys = names.iter().map(|name| (bridge.0, name.commit, name.place));
    let Some(last) = keys.clone().max().filter(|_| are_taken) else {
        keys.for_each(|key| QUEUE.delete(txn, key));
        return Ok(false);
    };
    let rows = oldest(txn, bridge, last.1).take_while(|row| row.key <= last);
    let rows = Vec::from_iter(rows.take(TRIMMED_A_COMMIT));
    delete_oldest(txn, bridge, rows, true)
}

fn delete_oldest(
    txn: &mut Txn,
    bridge: BridgeNo,
    rows: Vec<Row<Key, Owed>>,
    are_taken: bool,
) -> Result<bool> {
    let Some(&Row { key: (_, commit, place), .. }) = rows.last() else { return Ok(false) };
    STARTS.put(txn, bridge.0, &(commit, place + 1));
    let (has_more, mut inboxes) = (rows.len() == TRIMMED_A_COMMIT, BTreeMap::<_, Vec<_>>::new());
    for row in rows {
        QUEUE.delete(txn, row.key);
        if let Item::ToDevice(user, device, mail) = row.value.item
            && mail.is_only_for_bridge
            && are_taken
        {
            inboxes.entry((user, device)).or_default().push(mail.number);
        }
    }
    for ((user, device), numbers) in inboxes {
        txn.enqueue(&DeleteForBridge(DeleteTakenMail { user, device, numbers }));
    }
    Ok(has_more)
}

fn begin(txn: &mut Txn, begin: BeginTransaction) -> Result<bool> {
    let is_next = follows(txn, &begin, TRANSACTIONS.get(txn, &begin.owner).map(|it| it.id))?;
    if is_next {
        TRANSACTIONS.put(txn, &begin.owner, &begin.next);
    }
    Ok(is_next)
}

fn begin_at_home(
    txn: &mut Txn,
    BeginTransactionAt { home, begin }: BeginTransactionAt,
) -> Result<bool> {
    let key = (&home.account, home.after);
    let is_next = follows(txn, &begin, Some(AT_HOME.get(txn, key).map_or(home.after, |it| it.id)))?;
    if is_next {
        AT_HOME.put(txn, key, &begin.next);
    }
    Ok(is_next)
}

/// If it follows the current one, the commit's record says so.
fn follows(txn: &mut Txn, begin: &BeginTransaction, current: Option<u64>) -> Result<bool> {
    txn.check_era()?;
    if current == begin.follows {
        begin.bridge.transaction_hints().into_iter().for_each(|hint| txn.name_in_record(hint));
    }
    Ok(current == begin.follows)
}

#[cfg(test)]
mod tests {
    use halyard_partition::testing::MemoryPartition;
    use ruma::OwnedRoomId;

    use super::*;

    const BRIDGE: BridgeNo = BridgeNo(1);

    fn queue_event(partition: &mut MemoryPartition, number: usize) {
        let room = OwnedRoomId::try_from(format!("!{number:043}")).unwrap();
        let queue = |txn: &mut Txn| {
            let item = Item::Event(room.clone(), format!("${number:043}").try_into().unwrap());
            push(txn, BRIDGE, vec![Owed { item, bytes: 1000 }]);
            Ok(())
        };
        partition.transact(room.as_str(), queue).unwrap();
    }

    fn cursors(partition: &MemoryPartition) -> Vec<Cursor> {
        let (after, upto) = (Cursor::START, partition.position());
        let page = partition.read(ReadBridgeQueue { bridge: BRIDGE, after, upto, bytes: u32::MAX });
        page.unwrap().into_iter().map(|queued| queued.cursor).collect()
    }

    #[test]
    fn a_split_leaves_each_item_in_one_half_and_in_its_place() {
        let mut parent = MemoryPartition::new(register);
        (0..40).for_each(|number| queue_event(&mut parent, number));
        let before = cursors(&parent);
        let mut halves = [parent.split(register), parent];
        for _ in 0..2 {
            assert!(halves.iter().all(|half| !cursors(half).is_empty()));
            let mut after = Vec::from_iter(halves.iter().flat_map(cursors));
            after.sort_unstable();
            assert_eq!(after, before);
            halves.iter_mut().for_each(MemoryPartition::shed);
        }
    }

    #[test]
    fn trimming_deletes_all_that_was_taken_and_nothing_later() {
        let mut partition = MemoryPartition::new(register);
        (0..=TRIMMED_A_COMMIT).for_each(|number| queue_event(&mut partition, number));
        let taken = FindQueuedUpTo { bridge: BRIDGE, upto: partition.position() };
        queue_event(&mut partition, 0);
        let (last, upto) = (cursors(&partition).pop(), partition.read(taken).unwrap().unwrap());
        let trim = TrimBridgeQueue { queue: "queue".into(), bridge: BRIDGE, upto, are_taken: true };
        while partition.write(trim.clone()).unwrap() {}
        assert_eq!(cursors(&partition), last.as_slice());
    }
}
