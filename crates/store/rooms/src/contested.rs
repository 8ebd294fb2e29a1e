//! Waits for anyone to cite our [contested](halyard_graph::Contested) changes, or the tips of a
//! forked room, and then does it.

pub mod lapses;

use std::time::Duration;

use halyard_graph::{Contested, EventNo, Head, Server};
use halyard_model::{Result, now_ms};
use halyard_partition::{Builder, Job, Table, TableNo, Txn};
use halyard_protocol::forks::CiteContested;
use ruma::{OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

use crate::turn::Turn;

/// Each has one job.
const CONTESTED: Table<(OwnedRoomId,), Contested> = Table::new(TableNo::Contested);
/// A forked room's last event when the wait began. Each has one job.
const FORKED: Table<(OwnedRoomId,), EventNo> = Table::new(TableNo::Forked);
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

pub fn note_fork(txn: &mut Txn, room: &RoomId, head: &Head) {
    if head.awaits_merge() && !FORKED.contains(txn, (room,)) {
        FORKED.put(txn, (room,), &head.last_event());
        txn.enqueue(&AwaitSilence(room.into()));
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
    let Some(head) = turn.head().filter(|head| head.awaits_merge()).cloned() else {
        return repeat_own_tips(server, &mut turn, room);
    };
    let rounds = halyard_history::servers(turn.txn, room).len().div_ceil(CITING_SERVERS);
    let is_silent = turn.run(|graph| Ok(graph.is_silent_since(known)))?;
    if is_silent && now_ms().is_multiple_of(rounds as u64) {
        return turn.run(|graph| graph.merge_tips(now_ms()));
    }
    note_fork(turn.txn, room, &head);
    Ok(())
}

/// For a fork that was merged by itself. Synapse has dropped that merge if one fetch of its parents failed.
fn repeat_own_tips(server: &Server, turn: &mut Turn, room: &RoomId) -> Result<()> {
    let mut others = halyard_history::servers(turn.txn, room);
    others.retain(|other| !server.identity.is_ours(other));
    if others.is_empty() || others.len() > MAX_SERVERS_REMINDED {
        return Ok(());
    }
    let tips = turn.run(|graph| Ok(graph.own_tips()))?;
    others.iter().try_for_each(|other| turn.pass_on(other, &tips))
}
