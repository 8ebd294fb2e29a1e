//! Stores the rooms' [errands](halyard_protocol::errands), which sync nodes run.

use halyard_model::{Error, Hint, Json, Result};
use halyard_partition::{Builder, Job, Rows, Table, TableNo, Txn, View};
use halyard_protocol::errands::{
    AddErrand, Errand, ListErrands, Load, PrepareErrand, ReadErrand, SettleErrand, Task, origin_of,
    runner,
};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedServerName, RoomId};
use serde::{Deserialize, Serialize};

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
        .slow_command(prepare)
        .slow_command(settle)
        .query(|view, ListErrands| Ok(ERRANDS.scan(view, ()).map(|row| row.value.0).collect()))
        .query(read)
        .job(|cluster, AnnounceErrand(errand)| async move {
            let map = cluster.map();
            if let Some((_, node)) = runner(&map, map.partition_of(errand.room.as_str())) {
                // A runner that misses this finds the errand by itself.
                let _ = cluster.network().call(&node.address, errand).await;
            }
            Ok(())
        });
}

fn key(errand: &Errand) -> (&str, u8, &str) {
    (errand.room.as_str(), errand.task as u8, &errand.subject)
}

fn add_within_limits(txn: &mut Txn, AddErrand { errand, items }: AddErrand) -> Result<()> {
    if items.len() > 1 {
        txn.need_time()?;
    }
    let mut load = add(txn, errand.clone(), &items);
    if !load.fits() && errand.task == Task::Refetch {
        txn.need_time()?;
        load = drop_middle(txn, &errand, load, &items);
    }
    check_limits(load)
}

fn prepare(txn: &mut Txn, PrepareErrand { errand, items }: PrepareErrand) -> Result<()> {
    let held = ERRANDS.get(txn, key(&errand)).map(|(_, load)| load).unwrap_or_default();
    check_limits(append(txn, &errand, held, &items))
}

fn check_limits(load: Load) -> Result<()> {
    if load.fits() { Ok(()) } else { Err(Error::too_large("too much is waiting already")) }
}

/// Keeps the older half, and `newest`. A server's events build on its earlier ones, so the walk back
/// from those finds the rest.
fn drop_middle(txn: &mut Txn, errand: &Errand, load: Load, newest: &[Json]) -> Load {
    let (held, mut bytes) = (ITEMS.scan(txn, key(errand)).map(|row| row.value), 0);
    let older = Vec::from_iter(held.take(load.items as usize / 2).take_while(|item| {
        bytes += item.as_str().len() as u64;
        bytes <= load.bytes / 2
    }));
    end(txn, errand);
    append(txn, errand, Load { items: 0, bytes: 0, ..load }, &[&older, newest].concat())
}

pub fn add(txn: &mut Txn, errand: Errand, items: &[Json]) -> Load {
    let held = ERRANDS.get(txn, key(&errand)).map(|(_, load)| load).unwrap_or_default();
    let last_added_ms = MilliSecondsSinceUnixEpoch::now().get().into();
    let load = append(txn, &errand, Load { last_added_ms, ..held }, items);
    txn.enqueue(&AnnounceErrand(errand));
    load
}

fn append(txn: &mut Txn, errand: &Errand, mut load: Load, items: &[Json]) -> Load {
    let (room, task, subject) = key(errand);
    for item in items {
        let hinted = (room, task, subject, Hint::of(item.as_str()).0);
        let held = PLACES.get(txn, hinted).and_then(|at| ITEMS.get(txn, (room, task, subject, at)));
        if held.as_ref() == Some(item) {
            continue;
        }
        PLACES.put(txn, hinted, &load.items);
        ITEMS.put(txn, (room, task, subject, load.items), item);
        load.items += 1;
        load.bytes += item.as_str().len() as u64;
    }
    ERRANDS.put(txn, key(errand), &(errand.clone(), load));
    load
}

/// Has a room's errands of one kind tried at once.
pub fn wake(txn: &mut Txn, room: &RoomId, task: Task) {
    let errands = ERRANDS.scan(txn, (room.as_str(), task as u8)).map(|row| row.value.0);
    Vec::from_iter(errands).into_iter().for_each(|errand| txn.enqueue(&AnnounceErrand(errand)));
}

pub fn end(txn: &mut Txn, errand: &Errand) {
    if ERRANDS.contains(txn, key(errand)) {
        ERRANDS.delete(txn, key(errand));
        ITEMS.clear(txn, key(errand));
        PLACES.clear(txn, key(errand));
    }
}

fn settle(txn: &mut Txn, SettleErrand { errand, read, left }: SettleErrand) -> Result<()> {
    if ERRANDS.get(txn, key(&errand)).is_some_and(|(_, load)| load == read) {
        end(txn, &errand);
        if !left.is_empty() {
            append(txn, &errand, Load { items: 0, bytes: 0, ..read }, &left);
        }
    }
    Ok(())
}

pub fn read(view: &View, ReadErrand { errand }: ReadErrand) -> Result<Option<(Load, Vec<Json>)>> {
    Ok(ERRANDS.get(view, key(&errand)).map(|(_, load)| (load, items(view, &errand))))
}

pub fn items(rows: &Rows, errand: &Errand) -> Vec<Json> {
    ITEMS.scan(rows, key(errand)).map(|row| row.value).collect()
}

/// The events that these servers sent and that wait to be judged, up to as many as one errand holds.
pub fn unjudged_from(rows: &Rows, room: &RoomId, servers: &[OwnedServerName]) -> Vec<Json> {
    let errands = ERRANDS.scan(rows, (room.as_str(), Task::Judge as u8)).map(|row| row.value.0);
    let theirs =
        errands.filter(|it| servers.iter().any(|server| *server == origin_of(&it.subject)));
    let mut load = Load::default();
    let fits = |item: &Json| {
        load.items += 1;
        load.bytes += item.as_str().len() as u64;
        load.fits()
    };
    theirs.flat_map(|errand| items(rows, &errand)).take_while(fits).collect()
}
