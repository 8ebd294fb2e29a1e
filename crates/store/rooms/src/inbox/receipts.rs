//! Keeps another server's read receipts until their senders have joined.
//!
//! A join comes from the server that hosted it, so the joiner's own receipt can overtake it. And while
//! we are joining a room ourselves, we know none of its members.

use std::sync::Arc;

use halyard_graph::Server;
use halyard_model::{Delta, Membership, Receipt, Result};
use halyard_partition::{Builder, Job, Table, TableNo, Txn};
use halyard_protocol::{history::SetLateReceipt, inbox::ParkReceipts, rooms::AdmitServer};
use ruma::{ID_MAX_BYTES, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, UserId};
use serde::{Deserialize, Serialize};

use crate::{command, turn::Turn};

/// By thread last, so a later receipt replaces an earlier one.
const EARLY: Table<(OwnedRoomId, OwnedServerName, OwnedUserId, String), Receipt> =
    Table::new(TableNo::EarlyReceipts);

/// For one server in one room, as for events.
const QUOTA: usize = 5000;

/// One user's.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct SetEarlyReceipts {
    room: OwnedRoomId,
    server: OwnedServerName,
    receipts: Vec<Receipt>,
}

impl Job for SetEarlyReceipts {
    const NAME: &'static str = "SetEarlyReceipts";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    builder.slow_command(command(server, park));
    builder.job(|cluster, SetEarlyReceipts { room, server, receipts }| async move {
        // If the ACL denies the server by now, the refusal ends the job.
        cluster
            .read(&*cluster.frontier().await?, AdmitServer { room: room.clone(), server })
            .await?;
        for receipt in receipts {
            match cluster.write(SetLateReceipt { room: room.clone(), receipt }).await {
                Err(error) if !error.is_refusal() => return Err(error),
                _ => {}
            }
        }
        Ok(())
    });
}

fn park(server: &Server, txn: &mut Txn, command: ParkReceipts) -> Result<()> {
    let ParkReceipts { room, origin, receipts } = command;
    if !super::is_for_us(txn, &room) {
        return Ok(());
    }
    let mut turn = Turn::new(server, txn, &room);
    for receipt in receipts {
        let (user, thread) = (&receipt.user, receipt.thread.as_deref().unwrap_or_default());
        if [user.as_str(), receipt.event.as_str(), thread].iter().any(|id| id.len() > ID_MAX_BYTES)
        {
            continue;
        }
        EARLY.put(turn.txn, (&room, &origin, user, thread), &receipt);
        // The join may have come since the receipt was refused.
        if turn.head().is_some()
            && turn.run(|graph| Ok(graph.membership(user.as_str())))? == Some(Membership::Join)
        {
            release(turn.txn, &room, user);
        }
    }
    let held = EARLY.scan(turn.txn, (&room, &origin)).map(|row| (row.commit, row.key));
    let mut held = Vec::from_iter(held);
    held.sort_unstable();
    for (_, key) in held.into_iter().rev().skip(QUOTA) {
        EARLY.delete(turn.txn, key);
    }
    Ok(())
}

/// Wakes the receipts of the users whom a commit's deltas join.
pub fn wake(txn: &mut Txn, room: &RoomId, deltas: &[Delta]) {
    let is_join =
        |it: &&Delta| it.new.as_ref().is_some_and(|new| new.membership == Some(Membership::Join));
    let mut joins = deltas.iter().filter(is_join).peekable();
    if joins.peek().is_some() && EARLY.scan(txn, (room,)).next().is_some() {
        let users = joins.filter_map(|join| <&UserId>::try_from(&*join.key.key).ok());
        users.for_each(|user| release(txn, room, user));
    }
}

fn release(txn: &mut Txn, room: &RoomId, user: &UserId) {
    let theirs = (room, user.server_name(), user);
    let receipts = Vec::from_iter(EARLY.scan(txn, theirs).map(|row| row.value));
    if !receipts.is_empty() {
        EARLY.clear(txn, theirs);
        let (room, server) = (room.into(), user.server_name().into());
        txn.enqueue(&SetEarlyReceipts { room, server, receipts });
    }
}
