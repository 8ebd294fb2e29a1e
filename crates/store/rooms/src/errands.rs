//! Stores the rooms' [errands](halyard_protocol::errands), which sync nodes run.

pub mod unheard;
pub mod untold;

use std::time::Duration;

use halyard_model::{Error, Format, Hint, Json, Result, now_ms};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn, View};
use halyard_protocol::{
    accounts::FollowRoom,
    errands::{
        AddErrand, Doubted, Errand, Held, ListErrands, Load, ReadErrand, SettleErrand, Task,
    },
};
use itertools::Itertools;
use ruma::{OwnedServerName, RoomId, ServerName};
use serde::{Deserialize, Serialize};

use crate::{handshakes, inbox};

/// By room, task and subject. The room is plain text, so that the whole table can be listed.
const ERRANDS: Table<(String, u8, String), (Errand, Load)> = Table::new(TableNo::Errands);
const ITEMS: Table<(String, u8, String, u64), Json> = Table::new(TableNo::ErrandItems);
/// Where an item with this hint is, so that a repeat takes no room.
const PLACES: Table<(String, u8, String, u32), u64> = Table::new(TableNo::ErrandPlaces);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct AnnounceErrand(Errand);

impl Job for AnnounceErrand {
    const NAME: &'static str = "AnnounceErrand";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder
        .command(add_within_limits)
        .command(follow)
        .slow_command(settle)
        .query(list)
        .query(read)
        .job(|cluster, AnnounceErrand(errand)| halyard_runner::announce(cluster, errand));
}

fn key(errand: &Errand) -> (&str, u8, &str) {
    (errand.room.as_str(), errand.task as u8, &errand.subject)
}

pub fn add_within_limits(txn: &mut Txn, AddErrand { errand, items }: AddErrand) -> Result<()> {
    if items.len() > 1 {
        txn.need_time()?;
    }
    match add(txn, errand, &items).fits() {
        true => Ok(()),
        false => Err(Error::too_large("too much is waiting already")),
    }
}

/// An older [`Task::Follow`] asks too seldom.
const YOUNG: Duration = Duration::from_secs(600);

/// For when a server refuses us history, as it does if it takes us to be out of the room.
pub fn follow_anew(txn: &mut Txn, room: &RoomId) {
    let errand = Errand::new(room, Task::Follow, "");
    if load(txn, &errand).is_some_and(|load| age(load) > YOUNG) {
        add(txn, errand, &[]);
    }
}

/// For when we are out of a room, and other servers may not know that.
pub fn follow_from_outside(txn: &mut Txn, room: &RoomId, us: &ServerName, is_news: bool) {
    let errand = Errand::new(room, Task::Follow, "");
    let is_due = is_news || load(txn, &errand).is_none_or(|load| age(load) > YOUNG);
    if is_due {
        add(txn, errand, &[Json::of(&us)]);
    }
}

/// The errand's item is our own server, since no host is to be preferred.
fn follow(txn: &mut Txn, FollowRoom { room, us }: FollowRoom) -> Result<()> {
    let (errand, no_host) = (Errand::new(&room, Task::Follow, ""), Json::of(&us));
    let is_young = load(txn, &errand).is_some_and(|load| age(load) < YOUNG);
    if !is_young || !items(txn, &errand).contains(&no_host) {
        add(txn, errand, &[no_host]);
    }
    Ok(())
}

/// What does not fit is asked only when its reader pages to it.
pub fn ask_authors(txn: &mut Txn, room: &RoomId, doubted: Vec<(OwnedServerName, Doubted)>) {
    if doubted.is_empty() || txn.format() < Format(8) {
        return;
    }
    for (server, doubted) in doubted.into_iter().into_group_map() {
        let errand = Errand::new(room, Task::Ask, server);
        if load(txn, &errand).is_none_or(Load::fits) {
            add(txn, errand, &Vec::from_iter(doubted.iter().map(Json::of)));
        }
    }
}

/// Has the errand tried at once.
pub fn add(txn: &mut Txn, errand: Errand, items: &[Json]) -> Load {
    let held = Load { last_added_ms: now_ms(), ..load(txn, &errand).unwrap_or_default() };
    let load = append(txn, &errand, held, items);
    txn.enqueue(&AnnounceErrand(errand));
    load
}

/// Adds the items that the errand lacks to its `load`.
pub fn append(txn: &mut Txn, errand: &Errand, mut load: Load, items: &[Json]) -> Load {
    let (room, task, subject) = key(errand);
    let mut place = ITEMS.scan(txn, key(errand)).next_back().map_or(0, |last| last.key.3 + 1);
    for item in items {
        let hinted = (room, task, subject, Hint::of(item.as_str()).0);
        let held = PLACES.get(txn, hinted).and_then(|at| ITEMS.get(txn, (room, task, subject, at)));
        if held.as_ref() == Some(item) {
            continue;
        }
        PLACES.put(txn, hinted, &place);
        ITEMS.put(txn, (room, task, subject, place), item);
        place += 1;
        load.items += 1;
        load.bytes += item.as_str().len() as u64;
    }
    ERRANDS.put(txn, key(errand), &(errand.clone(), load));
    load
}

/// Removes the items at these places, if they have these hints. The errand ends with its last item.
pub fn remove(txn: &mut Txn, errand: &Errand, items: Vec<(u64, Hint)>) -> Load {
    let (room, task, subject) = key(errand);
    let mut load = load(txn, errand).unwrap_or_default();
    for (place, hint) in items {
        let held = ITEMS.get(txn, (room, task, subject, place));
        if let Some(item) = held.filter(|item| Hint::of(item.as_str()) == hint) {
            ITEMS.delete(txn, (room, task, subject, place));
            PLACES.delete(txn, (room, task, subject, hint.0));
            load.items -= 1;
            load.bytes -= item.as_str().len() as u64;
        }
    }
    match load.items {
        0 => end(txn, errand),
        _ => ERRANDS.put(txn, key(errand), &(errand.clone(), load)),
    }
    load
}

/// Has a room's errands of one kind tried at once.
pub fn wake(txn: &mut Txn, room: &RoomId, task: Task) {
    let errands = Vec::from_iter(of_room(txn, room, task));
    errands.into_iter().for_each(|errand| txn.enqueue(&AnnounceErrand(errand)));
}

pub fn end(txn: &mut Txn, errand: &Errand) {
    if ERRANDS.contains(txn, key(errand)) {
        ERRANDS.delete(txn, key(errand));
        clear_items(txn, errand);
        if errand.task == Task::Leave {
            handshakes::forget_abandoned(txn, &errand.room, &errand.subject);
        }
        if errand.task == Task::Confirm {
            halyard_history::end_preview(txn, &errand.room, &errand.subject);
        }
    }
}

fn clear_items(txn: &mut Txn, errand: &Errand) {
    ITEMS.clear(txn, key(errand));
    PLACES.clear(txn, key(errand));
}

fn settle(txn: &mut Txn, SettleErrand { errand, read, left }: SettleErrand) -> Result<()> {
    if load(txn, &errand) != Some(read) {
        return Ok(());
    }
    if left.is_empty() {
        end(txn, &errand);
    } else {
        clear_items(txn, &errand);
        append(txn, &errand, Load { items: 0, bytes: 0, ..read }, &left);
    }
    Ok(())
}

fn list(view: &View, _: ListErrands) -> Result<Vec<Errand>> {
    let all = ERRANDS.scan(view, ()).map(|row| row.value);
    Ok(all.filter(|(errand, load)| is_awake(view, errand, *load)).map(|(it, _)| it).collect())
}

fn is_awake(rows: &Rows, errand: &Errand, load: Load) -> bool {
    !errand.sleeps_at(age(load)) && !inbox::is_asleep(rows, errand)
}

fn age(load: Load) -> Duration {
    Duration::from_millis(now_ms().abs_diff(load.last_added_ms))
}

fn read(view: &View, ReadErrand { errand }: ReadErrand) -> Result<Option<Held>> {
    let load = load(view, &errand).filter(|load| is_awake(view, &errand, *load));
    Ok(load.map(|load| Held {
        load,
        age_ms: age(load).as_millis() as u64,
        is_stale: inbox::is_stale(view, &errand),
        items: if errand.task.is_of_inbox() { Vec::new() } else { items(view, &errand) },
    }))
}

pub fn load(rows: &Rows, errand: &Errand) -> Option<Load> {
    ERRANDS.get(rows, key(errand)).map(|(_, load)| load)
}

pub fn last_change(rows: &Rows, errand: &Errand) -> Option<halyard_model::CommitNo> {
    ERRANDS.stamped(rows, key(errand)).map(|(commit, _)| commit)
}

pub fn of_room(rows: &Rows, room: &RoomId, task: Task) -> impl Iterator<Item = Errand> {
    ERRANDS.scan(rows, (room.as_str(), task as u8)).map(|row| row.value.0)
}

pub fn items(rows: &Rows, errand: &Errand) -> Vec<Json> {
    ITEMS.scan(rows, key(errand)).map(|row| row.value).collect()
}

/// The items from a place on, each with its place.
pub fn placed(rows: &Rows, errand: &Errand, from: u64) -> impl Iterator<Item = (u64, Json)> {
    let (room, task, subject) = key(errand);
    let items = ITEMS.range(rows, (room, task, subject, from)..=(room, task, subject, u64::MAX));
    items.map(|row| (row.key.3, row.value))
}
