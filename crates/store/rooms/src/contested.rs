//! Waits for anyone to cite our [contested](halyard_graph::Contested) changes, or the tips of a
//! forked room, and then does it.

pub mod lapses;

use std::{sync::Arc, time::Duration};

use halyard_graph::{Change, Contested, EventNo, Head, Server};
use halyard_model::{Event, Result, now_ms};
use halyard_partition::{Builder, Job, Table, TableNo, Txn};
use halyard_protocol::forks::CiteContested;
use ruma::{OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

use crate::turn::Turn;

/// Each has one job.
const CONTESTED: Table<(OwnedRoomId,), Contested> = Table::new(TableNo::Contested);
/// A forked room's last event when the wait began, or [`NOT_FORKED`]. Each has one job.
const FORKED: Table<(OwnedRoomId,), EventNo> = Table::new(TableNo::Forked);
/// The wait is only for sending an event of ours again.
const NOT_FORKED: EventNo = 0;
/// Every Halyard in a room sees the same silence. About so many end it, whatever the room's size.
const CITING_SERVERS: usize = 4;
/// A room of more is seldom silent for long.
const MAX_SERVERS_REMINDED: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct AwaitCitation(OwnedRoomId);

impl Job for AwaitCitation {
    const NAME: &'static str = "AwaitCitation";
    const RUNS_APART: bool = true;
    const DELAY: Duration = Duration::from_secs(10);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct AwaitSilence(OwnedRoomId);

impl Job for AwaitSilence {
    const NAME: &'static str = "AwaitSilence";
    const RUNS_APART: bool = true;
    const DELAY: Duration = Duration::from_secs(30);
}

pub fn register(builder: &mut Builder) {
    lapses::register(builder);
    builder.job(|cluster, AwaitCitation(room)| async move {
        cluster.write(CiteContested { room, after_silence: false }).await
    });
    builder.job(|cluster, AwaitSilence(room)| async move {
        cluster.write(CiteContested { room, after_silence: true }).await
    });
}

/// Begins a wait if the room is forked, or if our users have changed its state or answered another server,
/// and a server may drop that for want of a third server's event.
pub fn note_turn(server: &Server, txn: &mut Txn, room: &RoomId, head: &Head, change: &Change) {
    let mut new = change.deltas.iter().filter_map(|delta| delta.new.as_ref());
    let is_ours = |event: &Arc<Event>| server.identity.is_ours(event.sender.server_name());
    let may_be_dropped = change.is_ours
        && head.has_remote_members()
        && (new.any(is_ours)
            || change.follows_others && change.timeline.iter().any(|it| is_ours(&it.event)))
        && (3..=MAX_SERVERS_REMINDED + 1).contains(&halyard_history::servers(txn, room).len());
    if head.awaits_merge() || may_be_dropped {
        await_silence(txn, room, head);
    }
}

fn await_silence(txn: &mut Txn, room: &RoomId, head: &Head) {
    let held = FORKED.get(txn, (room,));
    if held.is_none() {
        txn.enqueue(&AwaitSilence(room.into()));
    }
    // A fork takes over the wait of a change, or its merge would come a whole wait later.
    let since = if head.awaits_merge() { head.last_event() } else { NOT_FORKED };
    if held.is_none_or(|held| held == NOT_FORKED && since != NOT_FORKED) {
        FORKED.put(txn, (room,), &since);
    }
}

pub fn note(txn: &mut Txn, room: &RoomId, contested: Contested) {
    let mut all = CONTESTED.get(txn, (room,)).unwrap_or_else(|| {
        txn.enqueue(&AwaitCitation(room.into()));
        Contested::default()
    });
    all.add(contested);
    CONTESTED.put(txn, (room,), &all);
}

pub fn cite(server: &Server, txn: &mut Txn, command: CiteContested) -> Result<()> {
    let CiteContested { room, after_silence } = command;
    if after_silence {
        return merge_if_silent(server, txn, &room);
    }
    let Some(contested) = CONTESTED.get(txn, (&room,)) else { return Ok(()) };
    CONTESTED.delete(txn, (&room,));
    Turn::new(server, txn, &room).run(|graph| graph.cite(&contested, now_ms()))
}

fn merge_if_silent(server: &Server, txn: &mut Txn, room: &RoomId) -> Result<()> {
    let Some(known) = FORKED.get(txn, (room,)) else { return Ok(()) };
    FORKED.delete(txn, (room,));
    let mut turn = Turn::new(server, txn, room);
    let head = turn.head().filter(|head| head.awaits_merge()).cloned();
    let has_sides = head.is_some() && turn.run(|graph| Ok(graph.has_sides()))?;
    let Some(head) = head.filter(|_| has_sides) else {
        return repeat_own_tips(server, &mut turn, room);
    };
    let rounds = halyard_history::servers(turn.txn, room).len().div_ceil(CITING_SERVERS);
    let is_silent = turn.run(|graph| Ok(graph.is_silent_since(known)))?;
    if is_silent && now_ms().is_multiple_of(rounds as u64) {
        return turn.run(|graph| graph.merge_tips(now_ms()));
    }
    await_silence(turn.txn, room, &head);
    Ok(())
}

/// Synapse has dropped an event of ours if one fetch of its parents failed.
fn repeat_own_tips(server: &Server, turn: &mut Turn, room: &RoomId) -> Result<()> {
    let mut others = halyard_history::servers(turn.txn, room);
    others.retain(|other| !server.identity.is_ours(other));
    if others.is_empty() || others.len() > MAX_SERVERS_REMINDED {
        return Ok(());
    }
    let tips = turn.run(|graph| Ok(graph.own_tips()))?;
    others.iter().try_for_each(|other| turn.pass_on(other, &tips))
}
