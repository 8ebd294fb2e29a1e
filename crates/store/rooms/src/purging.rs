//! Carries a room's purge through to its end.
//!
//! Each step is one commit, which holds its deletions, the progress, and the job that asks for the
//! next step. So a purge goes on after a crash, and follows its room through a split. A step:
//!
//! 1. if the room is being [shut](crate::shutting), has some of our users leave, and does no more until all have;
//! 2. [purges](halyard_history::PurgeStep) the oldest events of the timeline, and cuts down their
//!    [nodes](Node::purged) and the copies that other servers are still owed;
//! 3. does the same to old messages that were never listed, such as rejected ones;
//! 4. if all of the room is to go, takes the text out of its state.
//!
//! A policy needs no job: its rounds ask for each step, which judges anew what has expired.

mod age;
mod cutoff;
mod remnants;

use std::{collections::HashSet, sync::Arc, time::Duration};

use halyard_graph::{Change, EventNo, Head, Node, Server, Writes};
use halyard_history::{Place, PurgeStep};
use halyard_model::{Added, Commit, CommitNo, Json, Result, now_ms};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn, View};
use halyard_protocol::erased_users::erased_copy;
use halyard_protocol::errands::{Errand, Task};
use halyard_protocol::purging::{
    ContinuePurge, ExpireHistory, Expired, FindExpired, Policy, Progress, PurgeHistory, REST,
    ReadCountedTime, ReadPurge,
};
use ruma::{EventId, OwnedEventId, OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

use self::age::{Age, IsOld};
pub use self::{age::has_run_for, cutoff::last_purged_ms};
use crate::{
    command, errands, nodes,
    shutting::{evict, is_blocked},
    tables::RoomRows,
    turn::{Turn, unknown_room},
    unsent,
};

const PURGES: Table<OwnedRoomId, Purge> = Table::new(TableNo::Purges).undoable();

const NODES_A_STEP: usize = 256;
const ROOMS_A_PAGE: usize = 256;
/// A purge of so much does not wait days for the replicas to rewrite their files.
const BYTES_FREED_AT_ONCE: u64 = 16 << 20;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Purge {
    progress: Progress,
    /// The goal of the one under way, and the bytes that it has deleted.
    before_ms: u64,
    bytes: u64,
    /// The one under way shuts the room.
    evicts: bool,
    /// No node up to this one is a message that was never listed, and is still to be purged.
    swept: EventNo,
    /// When all of the room was to go, unless one of our users has entered it since.
    emptied_ms: Added<u64, 6>,
    /// Since then, state has lost its text up to this node.
    blanked: Added<EventNo, 6>,
}

impl Purge {
    /// What comes now keeps no content if it is dated up to this.
    fn empties_upto_ms(&self, txn: &Txn, room: &RoomId) -> Option<u64> {
        let emptied_ms = *self.emptied_ms.get()?;
        Some(if is_blocked(txn, room) { u64::MAX } else { emptied_ms })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct GoOnPurging(OwnedRoomId);

impl Job for GoOnPurging {
    const NAME: &'static str = "GoOnPurging";
    const RUNS_APART: bool = true;
    const MERGES: bool = true;
    const DELAY: Duration = REST;
}

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    builder
        .slow_command(command(server, purge_history))
        .slow_command(command(server, go_on))
        .slow_command(command(server, expire))
        .command(|txn, count| age::count_time(txn, count, now_ms()))
        .quick_query(|view, ReadPurge { room }| Ok(progress(view, &room)))
        .migration(remnants::migration(server))
        .query(find_expired)
        .query(|view, ReadCountedTime { over_ms, .. }| Ok(age::counted_ms(view, over_ms)))
        .job(|cluster, GoOnPurging(room)| async move {
            fail::fail_point!("purge.step");
            cluster.write(ContinuePurge { room }).await
        });
}

fn progress(rows: &Rows, room: &RoomId) -> Progress {
    PURGES.get(rows, room).unwrap_or_default().progress
}

fn find_expired(view: &View, FindExpired { policy, after }: FindExpired) -> Result<Expired> {
    let rooms = Vec::from_iter(view.rooms(after.as_deref()).take(ROOMS_A_PAGE));
    let is_due = |room: &OwnedRoomId| {
        has_expired(view, room, policy).is_some_and(|age| PurgeStep::is_due(view, room, age.is_old))
    };
    let next = rooms.get(ROOMS_A_PAGE - 1).cloned();
    let rooms = Added::new(rooms.into_iter().filter(is_due).collect());
    Ok(Expired { purges: Vec::new(), next, rooms })
}

fn has_expired(rows: &Rows, room: &RoomId, policy: Policy) -> Option<Age<impl IsOld + use<>>> {
    let lifetime_ms =
        policy.lifetime_ms(halyard_history::retention_setting(rows, room).as_deref())?;
    age::has_outlived(rows, lifetime_ms, crate::moving::last_commit(rows, room))
}

fn expire(
    server: &Server,
    txn: &mut Txn,
    ExpireHistory { room, policy }: ExpireHistory,
) -> Result<bool> {
    let Some(age) = has_expired(txn, &room, policy) else { return Ok(false) };
    let mut turn = Turn::new(server, txn, &room);
    let head = turn.head().cloned().ok_or_else(unknown_room)?;
    turn.forget_messages();
    drop(turn);
    let mut purge = PURGES.get(txn, &room).unwrap_or_default();
    let is_more_left = delete_oldest(txn, &room, &head, &mut purge, age);
    if !is_more_left {
        free_space(txn, &mut purge);
    }
    PURGES.put(txn, &room, &purge);
    Ok(is_more_left)
}

fn free_space(txn: &mut Txn, purge: &mut Purge) {
    if std::mem::take(&mut purge.bytes) >= BYTES_FREED_AT_ONCE {
        txn.note_late_erasure();
    }
}

fn purge_history(server: &Server, txn: &mut Txn, command: PurgeHistory) -> Result<()> {
    step(server, txn, &command.room, command.before_ms.min(now_ms() + 1), false)
}

fn go_on(server: &Server, txn: &mut Txn, ContinuePurge { room }: ContinuePurge) -> Result<()> {
    if progress(txn, &room).is_under_way { step(server, txn, &room, 0, false) } else { Ok(()) }
}

pub fn is_being_shut(rows: &Rows, room: &RoomId) -> bool {
    PURGES.get(rows, room).is_some_and(|purge| purge.evicts)
}

/// Whether all that the room had at `commit` is purged, or is being.
pub fn takes_all_upto(rows: &Rows, room: &RoomId, commit: CommitNo) -> bool {
    PURGES.get(rows, room).is_some_and(|purge| purge.before_ms == u64::MAX)
        || halyard_history::purged_upto(rows, room) >= commit
}

/// Leaves even the first step to the job.
pub fn shut_soon(txn: &mut Txn, room: &RoomId, before_ms: u64) -> Result<()> {
    let purge = raised(PURGES.get(txn, room).unwrap_or_default(), before_ms, true);
    go_on_soon(txn, room, purge);
    Ok(())
}

fn go_on_soon(txn: &mut Txn, room: &RoomId, mut purge: Purge) {
    purge.progress.is_under_way = true;
    PURGES.put(txn, room, &purge);
    txn.enqueue(&GoOnPurging(room.into()));
}

fn raised(was: Purge, before_ms: u64, evicts: bool) -> Purge {
    let mut purge =
        Purge { before_ms: before_ms.max(was.before_ms), evicts: evicts || was.evicts, ..was };
    if before_ms == u64::MAX {
        purge.emptied_ms = Added::new(now_ms());
    }
    purge
}

/// Raises the goal to `before_ms`, and takes a step towards it.
pub fn step(
    server: &Server,
    txn: &mut Txn,
    room: &RoomId,
    before_ms: u64,
    evicts: bool,
) -> Result<()> {
    let was = PURGES.get(txn, room).unwrap_or_default();
    let mut purge = raised(was, before_ms, evicts);
    let mut turn = Turn::new(server, txn, room);
    let head = turn.head().cloned().ok_or_else(unknown_room)?;
    let has_evicted = purge.evicts && evict(&mut turn, room)?;
    turn.forget_messages();
    drop(turn);

    let age = age::is_before(txn, purge.before_ms, now_ms());
    purge.progress.is_under_way = has_evicted
        || (purge.before_ms > 0 && delete_oldest(txn, room, &head, &mut purge, age))
        || blank_state(server, txn, room, &head, &mut purge)?;
    if purge.progress.is_under_way {
        txn.enqueue(&GoOnPurging(room.into()));
    } else {
        free_space(txn, &mut purge);
        (purge.before_ms, purge.evicts) = (0, false);
    }
    if purge != was {
        PURGES.put(txn, room, &purge);
    }
    Ok(())
}

/// Returns whether more is left to do.
fn delete_oldest(
    txn: &mut Txn,
    room: &RoomId,
    head: &Head,
    purge: &mut Purge,
    Age { is_old, before_ms }: Age<impl IsOld>,
) -> bool {
    let step = PurgeStep::next(txn, room, is_old);
    let remnants = step.remnants(txn, room);
    if !remnants.is_empty() {
        remnants::remove(txn, room, head, &remnants);
        return true;
    }
    for message in step.messages().filter(|it| !it.is_late_notice()) {
        let node = node_of(txn, room, &message.id).expect("a listed event has a node");
        cut_down(txn, room, head, &node);
        let bytes = message.content.as_str().len() as u64;
        purge.bytes += bytes;
        purge.progress.bytes += bytes;
        purge.progress.messages += 1;
    }
    step.commit(txn, room, before_ms.checked_sub(1));
    sweep_unlisted(txn, room, head, purge, is_old) | PurgeStep::is_due(txn, room, is_old)
}

/// Returns whether more is left to do.
fn sweep_unlisted(
    txn: &mut Txn,
    room: &RoomId,
    head: &Head,
    purge: &mut Purge,
    is_old: impl IsOld,
) -> bool {
    let floor = halyard_history::purged_upto(txn, room);
    for no in (purge.swept + 1..=head.last_event()).take(NODES_A_STEP) {
        let rows = RoomRows { rows: txn, room };
        let node = nodes::get(&rows, no, &rows);
        let (came, _) = nodes::EVENT_NUMBERS.stamped(txn, (node.id(), room)).unwrap_or_default();
        if came > floor && is_old(Place { commit: came, index: 0 }, node.written_ms()) != Some(true)
        {
            return false;
        }
        if is_unlisted(txn, room, &node) {
            cut_down(txn, room, head, &node);
        }
        purge.swept = no;
    }
    purge.swept < head.last_event()
}

/// Returns whether more may be left to do.
fn blank_state(
    server: &Server,
    txn: &mut Txn,
    room: &RoomId,
    head: &Head,
    purge: &mut Purge,
) -> Result<bool> {
    let done = purge.blanked.get().copied().unwrap_or_default();
    let is_left = done < head.last_event() && !head.has_local_members();
    let Some(upto_ms) = purge.empties_upto_ms(txn, room).filter(|_| is_left) else {
        return Ok(false);
    };
    // A commit has one body.
    if matches!(txn.body(), Commit::Silent) {
        let last = head.last_event().min(done + NODES_A_STEP as EventNo);
        let is_due = |node: &Node| purge.before_ms == u64::MAX || is_late(node, upto_ms);
        Turn::new(server, txn, room).run(|graph| {
            (done + 1..=last).for_each(|event| graph.blank_if(event, is_due));
            Ok(())
        })?;
        purge.blanked = Added::new(last);
    }
    Ok(true)
}

/// For a change that leaves us with a member. If we have `come_back`, any of the state may be emptied.
pub fn refill_state(txn: &mut Txn, room: &RoomId, come_back: bool, change: &Change) {
    let mut values = change.deltas.iter().filter_map(|it| it.new.as_ref());
    let is_due = come_back && PURGES.get(txn, room).is_some() || values.any(|it| it.is_emptied());
    if is_due {
        errands::add(txn, Errand::new(room, Task::Refill, ""), &[Json::of(&())]);
    }
}

fn is_late(node: &Node, upto_ms: u64) -> bool {
    node.written_ms() <= upto_ms && !node.is_from_outside()
}

fn node_of(rows: &Rows, room: &RoomId, id: &EventId) -> Option<Arc<Node>> {
    let (no, rows) = (nodes::EVENT_NUMBERS.get(rows, (id, room))?, RoomRows { rows, room });
    Some(nodes::get(&rows, no, &rows))
}

/// For a change to a room that none of our users was in. If all of it was purged, a message that comes
/// now keeps no content, unless it is dated after the purge and the room is not blocked. Returns those
/// that keep none, for [`cut_down_late`].
pub fn empty_if_purged(
    txn: &mut Txn,
    room: &RoomId,
    writes: &Writes,
    change: &mut Change,
) -> Vec<OwnedEventId> {
    let mut purge = PURGES.get(txn, room).unwrap_or_default();
    let Some(upto_ms) = purge.empties_upto_ms(txn, room) else {
        return Vec::new();
    };
    if writes.head.has_local_members() {
        (purge.emptied_ms, purge.blanked) = Default::default();
        PURGES.put(txn, room, &purge);
        return Vec::new();
    }
    let rules = writes.head.version.rules().expect("a room has a known version");
    if writes.nodes.iter().any(|it| is_late(it, upto_ms) && it.may_be_blanked(&rules)) {
        go_on_soon(txn, room, purge);
    }
    for event in change.timeline.iter_mut().map(|it| &mut it.event) {
        if event.state_key.is_none() && event.origin_server_ts <= upto_ms {
            *event = erased_copy(event);
        }
    }
    let late = writes.nodes.iter().filter(|it| it.may_be_purged() && it.written_ms() <= upto_ms);
    let late = Vec::from_iter(late.map(|it| it.id().clone()));
    if !late.is_empty() {
        for event in change.timeline.iter_mut().map(|it| &mut it.event).chain(&mut change.redacted)
        {
            *event = halyard_history::without_quoted_reason(event);
        }
    }
    late
}

/// Lists none of the messages up to `known` that a purge passed over while they waited.
pub fn withhold_passed_over(
    rows: &Rows,
    room: &RoomId,
    writes: &Writes,
    change: &mut Change,
    known: EventNo,
) {
    let earlier = Vec::from_iter(writes.nodes.iter().filter(|it| it.no <= known && !it.is_state()));
    let Some(purge) = earlier.first().and_then(|_| PURGES.get(rows, room)) else { return };
    let swept =
        earlier.into_iter().filter(|it| it.no <= purge.swept && is_unlisted(rows, room, it));
    let swept: HashSet<_> = swept.map(|it| it.id()).collect();
    change.timeline.retain(|it| !swept.contains(&it.event.id));
    change.late_news.retain(|id| !swept.contains(id));
    change.gap &= change.timeline.iter().any(|it| !it.backfill);
}

/// For late events that history has `dropped`, since they belong to what is purged. And for those up to
/// `known` that a purge passed over while they waited, and that are now judged and not listed.
pub fn cut_down_late(
    txn: &mut Txn,
    room: &RoomId,
    writes: &mut Writes,
    dropped: &[OwnedEventId],
    known: EventNo,
) {
    for node in writes.nodes.iter_mut().filter(|it| !it.is_state()) {
        let was_passed_over = node.no <= known
            && is_unlisted(txn, room, node)
            && PURGES.get(txn, room).is_some_and(|purge| node.no <= purge.swept);
        if was_passed_over || dropped.contains(node.id()) {
            *node = cut_down(txn, room, &writes.head, node);
        }
    }
}

fn is_unlisted(rows: &Rows, room: &RoomId, node: &Node) -> bool {
    node.may_be_purged() && !halyard_history::is_stored(rows, room, node.id())
}

fn cut_down(txn: &mut Txn, room: &RoomId, head: &Head, node: &Node) -> Arc<Node> {
    let rules = head.version.rules().expect("a room has a known version");
    let purged = node.purged(&rules);
    unsent::prune(txn, room, &rules, node.id());
    nodes::restate(txn, room, &purged);
    purged
}
