//! Stores each room's [inbox](halyard_protocol::inbox).
//!
//! | What waits | For | Then |
//! |---|---|---|
//! | Events | A key, a server, their history, or our entry into the room | An errand judges them again |
//! | [Receipts](receipts) | Their sender's join | A job sets them |
//! | [Invites](invites) | The transaction that brings them, or our leaving | A job shows them |
//!
//! In a room that we have left or failed to enter, nothing may ever wake a tray. Its errand drops it
//! after a week. A later join fetches those events as it does any that it missed.

pub mod invites;
mod migration;
mod put_off;
pub mod receipts;

mod spool;

use std::{collections::HashSet, sync::Arc};

use halyard_graph::Server;
use halyard_identity::{Object, cited_ids, named};
use halyard_model::{Error, Hint, Json, Result};
use halyard_partition::{Builder, Rows, Txn};
use halyard_protocol::{
    errands::{Errand, Load, Task},
    inbox::{Awaits, DropStale, Park, ReadTray, Tray, Unpark},
};
use ruma::{OwnedEventId, OwnedServerName, RoomId, RoomVersionId};

use crate::{errands, handshakes, tables::HEADS};

/// As many as one transaction holds, so that the limits on a fetch mean the same.
const EVENTS_A_PAGE: usize = 50;
/// A server in the room could as well fill the disk with valid events.
const QUOTAS_OF_A_MEMBER: u64 = 100;
const MAX_DROPPED_AT_ONCE: usize = 5_000;
/// Names cost nothing, so only so many servers without a member keep a tray of each kind for good.
const STRANGERS_KEPT: usize = 32;
const STALE_AFTER_MS: u64 = 7 * 24 * 3600 * 1000;

pub fn register(builder: &mut Builder, server: &Arc<Server>) {
    spool::register(builder);
    invites::register(builder, server);
    errands::unheard::register(builder, server);
    migration::register(builder);
    receipts::register(builder, server);
    builder
        .command(put_off::note)
        .slow_command(park)
        .slow_command(drop_stale)
        .slow_command(|txn, Unpark { tray, events }| {
            errands::remove(txn, &tray.errand(), events);
            Ok(())
        })
        .query(|view, ReadTray { tray, from }| {
            Ok(errands::placed(view, &tray.errand(), from).take(EVENTS_A_PAGE).collect())
        });
}

fn is_resident(rows: &Rows, room: &RoomId) -> bool {
    HEADS.get(rows, (room,)).is_some_and(|head| head.has_local_members())
}

/// Whether we are in the room, or may be about to be.
fn is_for_us(rows: &Rows, room: &RoomId) -> bool {
    is_resident(rows, room) || handshakes::may_enter(rows, room)
}

/// Such an errand is not run, and costs nothing but its rows.
pub fn is_asleep(rows: &Rows, errand: &Errand) -> bool {
    errand.task == Task::Enter && !is_resident(rows, &errand.room) && !is_stale(rows, errand)
}

pub fn is_stale(rows: &Rows, errand: &Errand) -> bool {
    let is_old = |changed| crate::purging::has_run_for(rows, STALE_AFTER_MS, changed);
    errand.task.is_of_inbox()
        && errands::last_change(rows, errand).is_some_and(is_old)
        && (!is_for_us(rows, &errand.room) || is_among_many_strangers(rows, errand))
}

fn is_among_many_strangers(rows: &Rows, tray: &Errand) -> bool {
    let is_a_strangers = |tray: &Errand| {
        let origin = OwnedServerName::try_from(&*tray.subject);
        origin.is_ok_and(|it| halyard_history::joined_from(rows, &tray.room, &it) == 0)
    };
    let strangers = || errands::of_room(rows, &tray.room, tray.task).filter(is_a_strangers);
    is_resident(rows, &tray.room)
        && is_a_strangers(tray)
        && strangers().nth(STRANGERS_KEPT).is_some()
}

fn drop_stale(txn: &mut Txn, DropStale { errand }: DropStale) -> Result<()> {
    if is_stale(txn, &errand) {
        let oldest = errands::placed(txn, &errand, 0).take(MAX_DROPPED_AT_ONCE);
        let oldest = oldest.map(|(place, event)| (place, Hint::of(event.as_str()))).collect();
        errands::remove(txn, &errand, oldest);
    }
    Ok(())
}

/// For the commit that brings us into the room.
pub fn wake_on_entry(txn: &mut Txn, room: &RoomId) {
    for task in [Task::Enter, Task::Refetch, Task::Judge] {
        errands::wake(txn, room, task);
    }
}

fn park(txn: &mut Txn, Park { tray, events, is_quiet }: Park) -> Result<()> {
    if tray.awaits == Awaits::Entry && !is_for_us(txn, &tray.room) {
        return Ok(());
    }
    let errand = tray.errand();
    let earlier = errands::load(txn, &errand).unwrap_or_default();
    if tray.awaits == Awaits::History && earlier.items == 0 {
        errands::follow_anew(txn, &tray.room);
    }
    let mut load = match is_quiet {
        true => errands::append(txn, &errand, earlier, &events),
        false => errands::add(txn, errand.clone(), &events),
    };
    if may_wait_for_good(txn, &tray) {
        if !load.fits() {
            drop_middle(txn, &errand, earlier);
        }
        return Ok(());
    }
    if halyard_history::joined_from(txn, &tray.room, &tray.origin) > 0 {
        load.items /= QUOTAS_OF_A_MEMBER;
        load.bytes /= QUOTAS_OF_A_MEMBER;
    }
    if load.fits() { Ok(()) } else { Err(Error::too_large("too much is waiting already")) }
}

/// A server may refuse history for good, and the host of an unfinished join may never come back. A
/// server that was put off when such a tray is full could then send us nothing more, in any room.
fn may_wait_for_good(rows: &Rows, tray: &Tray) -> bool {
    match tray.awaits {
        Awaits::Answer => false,
        Awaits::History => true,
        Awaits::Entry => !is_resident(rows, &tray.room) && !handshakes::any_runs(rows, &tray.room),
    }
}

/// Drops the newer half of what a tray held `earlier`. A server's events build on its earlier ones, so
/// the walk back from those that have just come finds them again. It would not find a tip, so those stay
/// unless they are most of that half.
fn drop_middle(txn: &mut Txn, errand: &Errand, earlier: Load) {
    let (mut items, mut bytes) = (0, 0);
    let held = errands::placed(txn, errand, 0).take(earlier.items as usize);
    let newer = held.skip_while(|(_, event)| {
        (items, bytes) = (items + 1, bytes + event.as_str().len() as u64);
        items <= earlier.items / 2 && bytes <= earlier.bytes / 2
    });
    let mut newer = Vec::from_iter(newer.take(MAX_DROPPED_AT_ONCE));
    let parents = errands::placed(txn, errand, 0).filter_map(|(_, it)| it.parse::<Parents>().ok());
    let cited = HashSet::from_iter(parents.flat_map(|it| it.prev_events));
    let tips = Vec::from_iter(newer.extract_if(.., |(_, event)| !is_among(event, &cited)));
    let size = |events: &[(u64, Json)]| events.iter().map(|it| it.1.as_str().len()).sum::<usize>();
    if tips.len() > newer.len() || size(&tips) > size(&newer) {
        newer.extend(tips);
    }
    let newer = newer.into_iter().map(|(place, event)| (place, Hint::of(event.as_str())));
    errands::remove(txn, errand, newer.collect());
}

#[derive(serde::Deserialize)]
struct Parents {
    #[serde(deserialize_with = "cited_ids")]
    prev_events: Vec<OwnedEventId>,
}

/// The room's version may not be known yet, so each way of naming a message is tried.
fn is_among(event: &Json, ids: &HashSet<OwnedEventId>) -> bool {
    use RoomVersionId::{V1, V3, V10, V11};
    let Ok(event) = Object::parse(event.as_str()) else { return false };
    let named = [V11, V10, V3, V1].into_iter().filter_map(|it| named(&event, &it.rules()?).ok());
    named.map(|it| it.id).any(|id| ids.contains(&id))
}

/// The events that these servers sent and that await an answer, up to one quota in all.
pub fn unjudged_from(rows: &Rows, room: &RoomId, servers: &[OwnedServerName]) -> Vec<Json> {
    let trays = servers.iter().map(|server| Tray::new(room, server, Awaits::Answer).errand());
    let trays = Vec::from_iter(trays);
    let mut load = Load::default();
    let fits = |event: &Json| {
        load.items += 1;
        load.bytes += event.as_str().len() as u64;
        load.fits()
    };
    let events = trays.iter().flat_map(|errand| errands::placed(rows, errand, 0));
    events.map(|(_, event)| event).take_while(fits).collect()
}
