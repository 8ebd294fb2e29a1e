//! Refuses messages in a room whose other servers all deny that any user of ours is in it.
//!
//! A merge can put our users out there by events that nobody will give us. A leave of our own could not be
//! taken back, and those servers may only be behind. So this lasts only while they go on saying so.

use std::sync::Arc;

use halyard_graph::Server;
use halyard_model::{Error, Result, now_ms};
use halyard_partition::{Builder, Rows, Table, TableNo, Txn, View};
use halyard_protocol::errands::{Errand, NoteUnheard, ReadFormerMembers, ReadLocalMembers, Task};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, RoomId};

use crate::{command, queries, query, tables, turn::Turn};

/// When they last said so, and of which joins.
const UNHEARD: Table<(OwnedRoomId,), (u64, Vec<OwnedEventId>)> = Table::new(TableNo::Unheard);
/// They are asked again each minute.
const HOLDS_FOR_MS: u64 = 150_000;

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    builder
        .slow_command(command(server, note))
        .query(query(server, read_members))
        .query(query(server, read_former_members));
}

fn read_former_members(
    server: &Server,
    view: &View,
    ReadFormerMembers { room, limit }: ReadFormerMembers,
) -> Result<Vec<OwnedUserId>> {
    let users = tables::users_of(view, &room, &server.identity.server_name);
    let former = queries::read(server, view, &room, |graph| Ok(graph.former_members(users)))?;
    Ok(former.into_iter().flatten().take(limit.into()).collect())
}

fn read_members(server: &Server, view: &View, query: ReadLocalMembers) -> Result<Vec<OwnedUserId>> {
    let members = queries::read(server, view, &query.room, |graph| {
        Ok(graph.members_of(&server.identity.server_name, query.limit.into()))
    });
    Ok(members?.unwrap_or_default())
}

fn note(server: &Server, txn: &mut Txn, command: NoteUnheard) -> Result<()> {
    let NoteUnheard { room, denied } = command;
    if denied.is_empty() {
        forget(txn, &room);
        return Ok(());
    }
    let is_news = denied_joins(txn, &room).is_empty();
    UNHEARD.put(txn, (&room,), &(now_ms(), denied));
    super::add(txn, Errand::new(&room, Task::Follow, ""), &[]);
    let mut turn = Turn::new(server, txn, &room);
    turn.doubt_being_heard();
    // A server that has lost our join finds it behind our next event.
    turn.run(|graph| if is_news { graph.merge_tips(now_ms()) } else { Ok(()) })
}

pub fn forget(txn: &mut Txn, room: &RoomId) {
    if UNHEARD.contains(txn, (room,)) {
        UNHEARD.delete(txn, (room,));
    }
}

pub fn refusal() -> Error {
    Error::forbidden(
        "no other server counts you as a member of this room. \
        Join again once all users of this server have left it",
    )
}

pub fn denied_joins(rows: &Rows, room: &RoomId) -> Vec<OwnedEventId> {
    let row = UNHEARD.get(rows, (room,)).filter(|it| it.0.abs_diff(now_ms()) < HOLDS_FOR_MS);
    row.unwrap_or_default().1
}
