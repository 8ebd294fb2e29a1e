//! Blocks a room, or shuts it. Our users then leave in the first steps of a [purge](crate::purging).

use std::{io, sync::Arc};

use halyard_graph::{Change, Server};
use halyard_model::{Delta, Error, Json, MEMBER, Membership, Result, now_ms};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn, View, amending::Later};
use halyard_protocol::{
    purging::{Block, ReadBlock, ReadShutdown, SetBlock, ShutRoom, Shutdown},
    rooms::Draft,
};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    command,
    purging::{self, is_being_shut},
    tables::HEADS,
    turn::{Turn, unknown_room},
};

const BLOCKS: Table<OwnedRoomId, Block> = Table::new(TableNo::BlockedRooms).undoable();
/// The rooms that were ever shut, each with its last room of notice.
const SHUTDOWNS: Table<OwnedRoomId, Option<OwnedRoomId>> =
    Table::new(TableNo::Shutdowns).undoable();
/// The date of the last order to purge all of a room, which tells a restore one order from another.
const WHOLE_PURGES: Table<OwnedRoomId, u64> = Table::new(TableNo::WholePurges);
/// Those who left in each step of the last shutdown, under the first of them.
const EVICTED: Table<(OwnedRoomId, OwnedUserId), Vec<OwnedUserId>> =
    Table::new(TableNo::Evicted).undoable();

const LEAVES_A_STEP: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct DeleteAliases(OwnedRoomId);

impl Job for DeleteAliases {
    const NAME: &'static str = "DeleteAliases";
    const RUNS_APART: bool = true;
    const MERGES: bool = true;
}

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    builder
        .slow_command(command(server, shut))
        .command(set_block)
        .quick_query(|view, ReadBlock { room }| Ok(BLOCKS.get(view, room)))
        .query(|view, ReadShutdown { room }| Ok(shutdown(view, &room)))
        .job(|cluster, DeleteAliases(room)| async move {
            halyard_accounts::delete_aliases(&cluster, &room).await
        });
}

pub fn is_blocked(txn: &Txn, room: &RoomId) -> bool {
    BLOCKS.contains(txn, room)
}

fn shut(server: &Server, txn: &mut Txn, command: ShutRoom) -> Result<()> {
    if command.purges {
        WHOLE_PURGES.put(txn, &command.room, &now_ms());
    }
    shut_by(txn, command, |txn, room, before_ms| purging::step(server, txn, room, before_ms, true))
}

/// A restore lifts no block, and a room that was shut later is shut again.
pub fn amend(later: &Later) -> io::Result<()> {
    for room in later.rooms(None) {
        if BLOCKS.contains(later, &room) {
            later.amend("blocks of rooms", &room, |txn| {
                later.follow(txn, &BLOCKS, &room);
                Ok(())
            })?;
        }
        later.amend("shutdowns of rooms", &room, |txn| {
            let shutdown = SHUTDOWNS.stamped(later, &room).filter(|it| later.is_new(it.0));
            let Some(((shut_in, notice), (newest, _))) = shutdown.zip(HEADS.stamped(txn, (&room,)))
            else {
                return Ok(());
            };
            let order = WHOLE_PURGES.stamped(later, &room).filter(|(written, date)| {
                later.is_new(*written) && WHOLE_PURGES.get(txn, &room) != Some(*date)
            });
            if let Some((_, date)) = order {
                WHOLE_PURGES.put(txn, &room, &date);
            }
            // Format 5 notes no order, but such a purge also takes the leaves that it began with.
            let last = if later.has(newest) { newest } else { shut_in };
            let purges = order.is_some() || purging::takes_all_upto(later, &room, last);
            let command = ShutRoom { room: room.clone(), block: None, purges, notice };
            shut_by(txn, command, purging::shut_soon)
        })?;
    }
    Ok(())
}

fn shut_by(
    txn: &mut Txn,
    ShutRoom { room, block, purges, mut notice }: ShutRoom,
    begin_purge: impl FnOnce(&mut Txn, &RoomId, u64) -> Result<()>,
) -> Result<()> {
    let has_members = HEADS.get(txn, (&room,)).is_some_and(|head| head.has_local_members());
    if has_members && !is_being_shut(txn, &room) {
        EVICTED.clear(txn, (&room,));
    } else {
        notice = notice.or_else(|| SHUTDOWNS.get(txn, &room).flatten());
    }
    if purges {
        crate::moving::MEMBER_CHANGES.delete(txn, &room);
    }
    if HEADS.contains(txn, (&room,)) {
        begin_purge(txn, &room, if purges { u64::MAX } else { 0 })?;
    } else if block.is_none() {
        return Err(unknown_room());
    }
    if block.is_some() {
        set_block(txn, SetBlock { room: room.clone(), block })?;
    }
    SHUTDOWNS.put(txn, &room, &notice);
    halyard_history::unlist(txn, &room)?;
    txn.enqueue(&DeleteAliases(room));
    txn.await_queue_of::<DeleteAliases>();
    Ok(())
}

fn set_block(txn: &mut Txn, SetBlock { room, block }: SetBlock) -> Result<()> {
    txn.in_order(&["block"])?;
    match block {
        Some(block) => BLOCKS.put(txn, &room, &block),
        None if is_being_shut(txn, &room) => {
            return Err(Error::refused(409, "M_UNKNOWN", "The room is still being purged"));
        }
        None => BLOCKS.delete(txn, &room),
    }
    Ok(())
}

fn shutdown(view: &View, room: &RoomId) -> Option<Shutdown> {
    let notice = SHUTDOWNS.get(view, room)?;
    let evicted = EVICTED.scan(view, (room,)).flat_map(|row| row.value).collect();
    let is_under_way = is_being_shut(view, room) || view.has_jobs::<DeleteAliases>(room.as_str());
    Some(Shutdown { is_under_way, evicted, notice })
}

/// Refuses a change that lets a user of ours into a room that is blocked or being shut.
///
/// While we stay in a room, we must take what other servers and resolution make of it, or its
/// members would get nothing that follows.
pub fn check_entries(
    server: &Server,
    rows: &Rows,
    room: &RoomId,
    is_resident: bool,
    change: &Change,
) -> Result<()> {
    let is_ours = |user: &UserId| server.identity.is_ours(user.server_name());
    for Delta { key, old, new } in &change.deltas {
        let Some(new) = new else { continue };
        let enters = matches!(
            new.membership,
            Some(Membership::Join | Membership::Invite | Membership::Knock)
        ) && old.as_ref().is_none_or(|old| old.membership != Some(Membership::Join))
            && <&UserId>::try_from(&*key.key).is_ok_and(is_ours);
        let is_our_doing =
            || is_ours(&new.sender) && change.timeline.iter().any(|it| it.event.id == new.id);
        if enters
            && (is_being_shut(rows, room)
                || BLOCKS.contains(rows, room) && (!is_resident || is_our_doing()))
        {
            return Err(Block::refusal());
        }
    }
    Ok(())
}

/// Returns whether anyone left, or has yet to send the redactions that a restore repeats.
pub fn evict(turn: &mut Turn, room: &RoomId) -> Result<bool> {
    if crate::redacting::being_repeated(turn.txn, room).next().is_some() {
        return Ok(true);
    }
    let content = Json::of(&json!({"membership": "leave"}));
    let left = turn.run(|graph| {
        let mut left = Vec::new();
        for sender in graph.next_to_leave(LEAVES_A_STEP) {
            let (kind, state_key) = (MEMBER.into(), Some(sender.to_string()));
            let draft = Draft { sender, kind, state_key, content: content.clone() };
            if graph.prepare(&draft, &[], now_ms()).is_ok() {
                graph.send(&draft, &[], None, now_ms())?;
                left.push(draft.sender);
            }
        }
        Ok(left)
    })?;
    let Some(first) = left.first() else { return Ok(false) };
    EVICTED.put(turn.txn, (room, first), &left);
    Ok(true)
}
