//! Read receipts. Each user has one for each kind and thread, and a newer one replaces it.

use std::collections::HashMap;

use halyard_model::{CommitNo, Error, Format, Json, Membership, Receipt, Result};
use halyard_partition::{Recent, Rows, THIS_COMMIT, Table, TableNo, Txn, View};
use halyard_protocol::{
    At,
    history::{ReadReceipts, SetLateReceipt, SetReceipt},
};
use ruma::{
    EventId, ID_MAX_BYTES, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, ServerName, UserId,
};
use serde_json::json;

use crate::{
    commit,
    events::{self, Place, Stored},
    marks::Marks,
    members, state,
    timeline::{self, REPLIES, THREAD},
};

/// The event and the time, by whether the receipt is private, and by thread.
const RECEIPTS: Recent<(OwnedRoomId, OwnedUserId, bool, String), (OwnedEventId, u64)> =
    Recent::new(TableNo::Receipts);
/// Each key's newest receipt, under the commit that wrote it.
const BY_COMMIT: Table<(OwnedRoomId, CommitNo), Receipt> = Table::new(TableNo::ReceiptsByCommit);
/// For a user of another server, the last threads that got their first receipt, and whether that was private.
const THREAD_RING: Table<(OwnedRoomId, OwnedUserId, u64), (bool, String)> =
    Table::new(TableNo::ReceiptThreads);
/// How many have entered that ring.
const THREAD_COUNTS: Table<(OwnedRoomId, OwnedUserId), u64> =
    Table::new(TableNo::ReceiptThreadCounts);

const MAIN: &str = "main";
/// The spec finds an event's thread in at most so many steps.
const RELATIONS_FOLLOWED: usize = 3;
/// Other servers' receipts may come before their events, so nothing shows that their threads are real.
/// Each of their users has only the newest so many.
const THREADS_OF_A_STRANGER: usize = 100;
/// Of all those together, a reader gets the newest so many.
const STRANGERS_THREADS_READ: usize = 2000;
/// What a row takes besides its ids.
const ROW_BYTES: usize = 32;

fn is_of_a_strangers_thread(receipt: &Receipt, server_name: &ServerName) -> bool {
    receipt.thread.as_ref().is_some_and(|it| it != MAIN)
        && receipt.user.server_name() != server_name
}

fn key<'a>(room: &'a RoomId, receipt: &'a Receipt) -> (&'a RoomId, &'a UserId, bool, &'a str) {
    (room, &receipt.user, receipt.private, receipt.thread.as_deref().unwrap_or_default())
}

pub fn set(txn: &mut Txn, server_name: &ServerName, command: SetReceipt) -> Result<()> {
    let SetReceipt { room, receipt } = command;
    if state::membership(txn, &room, &receipt.user) != Some(Membership::Join) {
        return Err(Error::forbidden("Only a joined member can send a receipt"));
    }
    let is_local = receipt.user.server_name() == server_name;
    if is_local
        && receipt.thread.as_ref().is_some_and(|it| !may_be_in(txn, &room, &receipt.event, it))
    {
        return Err(Error::invalid_param("The event is not in the thread that `thread_id` names"));
    }
    keep(txn, server_name, room, receipt, true)
}

/// Whether an event is in `thread`, which is a root or `main`. It is where the event that it relates
/// to or redacts is. A root is in both its thread and the main timeline, and so is a redacted reply,
/// which some clients move. Where the room cannot tell, the client is believed.
fn may_be_in(rows: &Rows, room: &RoomId, event: &EventId, thread: &str) -> bool {
    let mut id = event.to_owned();
    for _ in 0..RELATIONS_FOLLOWED {
        let Some(stored) = events::find(rows, room, &id).filter(|_| id != thread) else {
            return true;
        };
        let event = &stored.shown.event;
        id = match (timeline::relation(event), &event.redacts) {
            (Some(link), _) if link.rel_type == THREAD => return link.event_id == thread,
            (Some(link), _) => link.event_id,
            (None, Some(target)) if thread != MAIN => target.clone(),
            (None, _) if event.unsigned.redacted_because.is_some() || event.is_blank() => {
                let Place { commit, index } = stored.place;
                let root = REPLIES.get(rows, (room, commit, index));
                return thread == MAIN || root.is_none_or(|root| root == thread);
            }
            (None, _) => break,
        };
    }
    thread == MAIN || id == thread
}

/// For one that the homeserver before us took, and has told other servers of.
pub fn set_moved(
    txn: &mut Txn,
    server_name: &ServerName,
    room: OwnedRoomId,
    receipt: Receipt,
) -> Result<()> {
    keep(txn, server_name, room, receipt, false)
}

fn keep(
    txn: &mut Txn,
    server_name: &ServerName,
    room: OwnedRoomId,
    receipt: Receipt,
    is_news: bool,
) -> Result<()> {
    let is_local = receipt.user.server_name() == server_name;
    // Another server's receipt may arrive before the event that it names.
    let target = events::find(txn, &room, &receipt.event);
    if is_local && target.is_none() {
        return Err(Error::not_found("The room has no such event"));
    }
    // Every member is sent each thread's receipt, so ours may not make threads up.
    let root = receipt.thread.as_deref().filter(|thread| *thread != MAIN);
    let is_known = |root: &str| {
        <&EventId>::try_from(root).is_ok_and(|id| {
            !is_local
                || events::find(txn, &room, id).is_some()
                || timeline::has_thread(txn, &room, id)
        })
    };
    let longest = receipt.event.as_str().len().max(root.map_or(0, str::len));
    if longest > ID_MAX_BYTES || !root.is_none_or(is_known) {
        return Err(Error::invalid_param("The receipt names no event or thread of this room"));
    }

    let key = key(&room, &receipt);
    if let Some((written, (event, _))) = RECEIPTS.stamped(txn, key) {
        let goes_back = |new: &Stored| {
            // A local receipt is for an event that came before it, which spares most this read.
            (!is_local || new.place.commit < written)
                && events::find(txn, &room, &event).is_some_and(|old| new.place < old.place)
        };
        if event == receipt.event || target.as_ref().is_some_and(goes_back) {
            return Ok(());
        }
        BY_COMMIT.delete(txn, (&room, written));
    } else if is_of_a_strangers_thread(&receipt, server_name) && txn.format() >= Format(8) {
        make_room(txn, &room, &receipt);
    }
    RECEIPTS.put(txn, key, (receipt.event.clone(), receipt.ts));
    BY_COMMIT.put(txn, (&room, THIS_COMMIT), &receipt);

    let mut body = commit::empty_body(txn, &room);
    if let Some(Stored { tally, place, .. }) = target.filter(|_| is_local) {
        // An event in a gap is stored with no tally, and is listed after all that precedes that gap.
        let tally = match place.index < 0 {
            true => timeline::tally_at(txn, &room, CommitNo(place.commit.0 - 1)),
            false => tally,
        };
        let (mut marks, user) = (Marks::new(&room), &receipt.user);
        match receipt.thread.as_deref().map(<&EventId>::try_from) {
            None => marks.read_all(txn, user, tally),
            Some(Ok(root)) => marks.read_thread(txn, user, Some(root), tally.notifying),
            Some(Err(_main)) => marks.read_main(txn, user, tally),
        }
        marks.save(txn, &mut body);
    }
    if is_news && is_local && !receipt.private {
        tell_other_servers(txn, server_name, &room, &receipt)?;
    }
    body.receipts.push(receipt);
    commit::publish(txn, body.totals, body, Vec::new());
    Ok(())
}

/// Gives a new thread the place of its user's oldest. A scan would step over every one that was deleted.
fn make_room(txn: &mut Txn, room: &RoomId, Receipt { user, private, thread, .. }: &Receipt) {
    let count = THREAD_COUNTS.get(txn, (room, user)).unwrap_or(0);
    let place = (room, user, count % THREADS_OF_A_STRANGER as u64);
    if let Some((private, oldest)) = THREAD_RING.get(txn, place)
        && let Some((written, _)) = RECEIPTS.stamped(txn, (room, user, private, &oldest))
    {
        RECEIPTS.delete(txn, (room, user, private, &oldest));
        BY_COMMIT.delete(txn, (room, written));
    }
    THREAD_RING.put(txn, place, &(*private, thread.clone().unwrap_or_default()));
    THREAD_COUNTS.put(txn, (room, user), &(count + 1));
}

/// Places cannot order two receipts if the room lacks the event of either.
pub fn set_late(txn: &mut Txn, server_name: &ServerName, command: SetLateReceipt) -> Result<()> {
    let SetLateReceipt { room, receipt } = command;
    match RECEIPTS.stamped(txn, key(&room, &receipt)) {
        Some((_, (_, ts))) if ts >= receipt.ts => Ok(()),
        _ => keep(txn, server_name, room, receipt, true),
    }
}

fn tell_other_servers(
    txn: &mut Txn,
    server_name: &ServerName,
    room: &RoomId,
    receipt: &Receipt,
) -> Result<()> {
    let mut servers = members::servers(txn, room);
    servers.retain(|server| server != server_name);
    if servers.is_empty() {
        return Ok(());
    }
    let mut data = json!({ "ts": receipt.ts });
    if let Some(thread) = &receipt.thread {
        data["thread_id"] = json!(thread);
    }
    let read = json!({ receipt.user.as_str(): { "event_ids": [receipt.event], "data": data } });
    let edu = json!({ "edu_type": "m.receipt", "content": { room.as_str(): { "m.read": read } } });
    halyard_outgoing::send_edu(txn, servers, &Json::of(&edu))
}

/// The index is scanned to its end, because a later receipt moves a key's entry there.
pub fn read(
    view: &View,
    server_name: &ServerName,
    query: ReadReceipts,
) -> Result<Vec<At<Receipt>>> {
    let (room, after, upto) =
        (&query.room, view.commit_at(query.after), view.commit_at(query.upto));
    let index = BY_COMMIT.range(view, state::between(room, after, THIS_COMMIT));
    let receipts = index.rev().filter_map(|row| {
        if row.commit <= upto {
            return Some((row.commit, row.value));
        }
        let (commit, (event, ts)) = RECEIPTS.stamped_near(view, key(room, &row.value), upto)?;
        (commit > after).then_some((commit, Receipt { event, ts, ..row.value }))
    });
    let (mut threads, mut in_all) = (HashMap::<OwnedUserId, usize>::new(), 0);
    let receipts = receipts.filter(|(_, receipt)| {
        if !is_of_a_strangers_thread(receipt, server_name) {
            return true;
        }
        let Receipt { user, thread, event, .. } = receipt;
        // Releases up to 0.6.0 stored any number for one user.
        let is_read = in_all < STRANGERS_THREADS_READ
            && threads.get(user).is_none_or(|count| *count < THREADS_OF_A_STRANGER);
        if is_read {
            *threads.entry(user.clone()).or_default() += 1;
            in_all += 1;
        } else {
            let ids = [user.as_str(), event.as_str(), thread.as_deref().unwrap_or_default()];
            view.let_go(ROW_BYTES + ids.map(str::len).iter().sum::<usize>());
        }
        is_read
    });
    let mut receipts = Vec::from_iter(receipts.filter_map(|receipt| view.at(receipt)));
    receipts.reverse();
    Ok(receipts)
}
