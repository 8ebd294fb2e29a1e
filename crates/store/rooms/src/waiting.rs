//! Keeps track of the events that a room's graph holds unchecked, for want of their signers' keys.
//!
//! While there are any, the room has an errand that asks for those keys, and offers each event again once
//! it can be checked. The graph then starts a review, which a job here takes to its end.

mod migration;

use std::sync::Arc;

use halyard_graph::{AwaitedKey, EventNo, Server, Storage, Writes};
use halyard_model::{Json, Result, SignedEvent};
use halyard_partition::{Builder, Job, Migration, Table, TableNo, Txn, View};
use halyard_protocol::{
    errands::{Errand, ReadOmitted, Task},
    rooms::GraphEvents,
    unchecked::{
        ContinueReview, FindContentless, FindUnplaced, IsUnderReview, ReadUnchecked, ReadVouchers,
        Which,
    },
};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, RoomId};
use serde::{Deserialize, Serialize};

use crate::{
    command, errands, inbox, queries, query,
    tables::RoomRows,
    turn::{Turn, unknown_room},
};

/// As in [`AwaitedKey`].
const AWAITED: Table<(OwnedRoomId, String, u64, EventNo), ()> = Table::new(TableNo::AwaitedKeys);
/// The joins that have waited since our last member last left, for their own key or another's.
const JOINS: Table<(OwnedRoomId, EventNo), ()> = Table::new(TableNo::WaitingJoins);
/// The state events that wait, for their own key or another's.
const STATE: Table<(OwnedRoomId, EventNo), ()> = Table::new(TableNo::WaitingState);

/// Of those, the newest so many are considered for a server that joins.
const MAX_STATE_GIVEN: usize = 5_000;
const PAGE_EVENTS: usize = 200;
/// Sorts after the name of every key, which begins with a server's.
const AFTER_ALL_KEYS: &str = "\u{7f}";

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReviewRoom(OwnedRoomId);

impl Job for ReviewRoom {
    const NAME: &'static str = "ReviewRoom";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    let migrating = server.clone();
    builder.migration(Migration::of_rooms("waiting-events-as-nodes", move |txn, room, step| {
        Ok(migration::run(&migrating, txn, room, step))
    }));
    builder
        .slow_command(command(server, continue_review))
        .query(is_under_review)
        .query(read_unchecked)
        .query(query(server, read_omitted))
        .query(query(server, read_vouchers))
        .query(query(server, find_unplaced))
        .query(query(server, find_contentless))
        .job(|cluster, ReviewRoom(room)| async move {
            cluster.write(ContinueReview { room }).await.map(drop)
        });
}

/// Follows what a commit does to the room's graph.
pub fn note(txn: &mut Txn, room: &RoomId, writes: &Writes) {
    for AwaitedKey { key, written_ms, event } in &writes.keys_no_longer_awaited {
        AWAITED.delete(txn, (room, key, *written_ms, *event));
    }
    let mut has_grown = false;
    for node in writes.nodes.iter().filter(|node| node.is_waiting()) {
        if let Some(AwaitedKey { key, written_ms, event }) = node.awaited_key()
            && !AWAITED.contains(txn, (room, &key, written_ms, event))
        {
            AWAITED.put(txn, (room, &key, written_ms, event), &());
            has_grown = true;
        }
        if node.is_state() {
            STATE.put(txn, (room, node.no), &());
        }
        if node.is_waiting_join() {
            JOINS.put(txn, (room, node.no), &());
        }
    }
    if has_grown || writes.may_have_key || !writes.keys_no_longer_awaited.is_empty() {
        let errand = Errand::new(room, Task::AwaitKeys, "");
        if AWAITED.scan(txn, (room,)).next().is_none() {
            errands::end(txn, &errand);
        } else if has_grown || writes.may_have_key {
            errands::add(txn, errand, &[]);
        }
    }
    if writes.review.is_some() {
        for node in writes.nodes.iter().filter(|node| node.is_state() && !node.is_undecided()) {
            if STATE.contains(txn, (room, node.no)) {
                STATE.delete(txn, (room, node.no));
            }
        }
    }
    if let Some(Some(_)) = &writes.review {
        txn.enqueue(&ReviewRoom(room.into()));
    }
}

fn continue_review(server: &Server, txn: &mut Txn, command: ContinueReview) -> Result<bool> {
    Turn::new(server, txn, &command.room).run(|graph| graph.continue_review())
}

fn is_under_review(view: &View, IsUnderReview { room }: IsUnderReview) -> Result<bool> {
    Ok(RoomRows { rows: view, room: &room }.review().is_some())
}

fn read_unchecked(view: &View, query: ReadUnchecked) -> Result<Vec<(String, SignedEvent)>> {
    let ReadUnchecked { room, which } = query;
    let first_after = |key: &str| {
        let after = (&room, key, u64::MAX)..(&room, AFTER_ALL_KEYS, 0);
        AWAITED.range(view, after).find(|row| row.commit <= view.upto()).map(|row| row.key)
    };
    let graph = RoomRows { rows: view, room: &room };
    let page: Vec<_> = match &which {
        Which::OldestAfter(key) => {
            std::iter::successors(first_after(key), |last| first_after(&last.1))
                // In room versions 1 and 2 a checked event may have taken its id.
                .filter(|(.., no)| graph.find(graph.node(*no).id()) == Some(*no))
                .take(PAGE_EVENTS)
                .collect()
        }
        Which::Awaiting(key) => {
            let rows = AWAITED.scan(view, (&room, key)).filter(|row| row.commit <= view.upto());
            rows.take(PAGE_EVENTS).map(|row| row.key).collect()
        }
    };
    Ok(page.into_iter().map(|(_, key, _, no)| (key, graph.node(no).signed().clone())).collect())
}

fn read_omitted(server: &Server, view: &View, query: ReadOmitted) -> Result<GraphEvents> {
    let waiting = STATE.scan(view, (&query.room,)).rev().filter(|row| row.commit <= view.upto());
    let mut waiting = Vec::from_iter(waiting.take(MAX_STATE_GIVEN).map(|row| row.key.1));
    waiting.reverse();
    queries::read(server, view, &query.room, |graph| {
        let (mut omitted, later) = (graph.omitted_for_peers(), graph.waiting_for_joiners(&waiting));
        omitted.events.extend(later.events);
        omitted.auth_chain.extend(later.auth_chain);
        Ok(omitted)
    })?
    .ok_or_else(unknown_room)
}

fn read_vouchers(
    server: &Server,
    view: &View,
    ReadVouchers { room, events }: ReadVouchers,
) -> Result<Vec<Vec<OwnedUserId>>> {
    queries::read(server, view, &room, |graph| {
        Ok(events.iter().map(|it| graph.vouchers(it)).collect())
    })?
    .ok_or_else(unknown_room)
}

fn find_unplaced(server: &Server, view: &View, query: FindUnplaced) -> Result<Vec<OwnedEventId>> {
    let FindUnplaced { room, events } = query;
    let unplaced = queries::read(server, view, &room, |graph| {
        Ok(events.into_iter().filter(|id| graph.waits_unplaced(id)).collect())
    });
    Ok(unplaced?.unwrap_or_default())
}

fn find_contentless(
    server: &Server,
    view: &View,
    query: FindContentless,
) -> Result<Vec<OwnedEventId>> {
    let FindContentless { room, mut events } = query;
    queries::read(server, view, &room, |graph| {
        events.retain(|id| graph.awaits_content(id));
        Ok(())
    })?;
    Ok(events)
}

/// Sends the `events` by which our last member leaves to the servers whose joins wait for a key too. They
/// have heard of our join.
pub fn send_farewell(turn: &mut Turn, room: &RoomId, events: Vec<Json>) -> Result<()> {
    if events.is_empty() {
        return Ok(());
    }
    let told = halyard_history::servers(turn.txn, room);
    let sent = inbox::unjudged_from(turn.txn, room, &told);
    let held = Vec::from_iter(JOINS.scan(turn.txn, (room,)).map(|row| row.key.1));
    if sent.is_empty() && held.is_empty() {
        return Ok(());
    }
    let mut servers = turn.run(|graph| Ok(graph.joining_servers(&held, &sent)))?;
    servers.retain(|server| !told.contains(server));
    halyard_outgoing::send_pdus(turn.txn, Vec::from_iter(servers), events);
    for no in held {
        if !(RoomRows { rows: turn.txn, room }).node(no).is_waiting() {
            JOINS.delete(turn.txn, (room, no));
        }
    }
    Ok(())
}
