//! Keeps the [spool](halyard_protocol::spool).

use std::sync::Arc;

use halyard_model::{Error, Hint, Result};
use halyard_partition::{Builder, Job, Table, TableNo, Txn};
use halyard_protocol::spool::{
    AddToSpool, FindSpools, ListSpools, ReadSpool, ReadSpooledServers, Spool, Spooled,
    TakeFromSpool, signs_of_turn,
};
use serde::{Deserialize, Serialize};

/// By keeper, server, addressee and number.
const ITEMS: Table<(String, String, String, u64), Spooled> = Table::new(TableNo::SpooledItems);
/// Each that holds something, with how many items, and the number of its last.
const SPOOLS: Table<(String, String, String), (Spool, usize, u64)> = Table::new(TableNo::Spools);
/// What each server that has a spool is charged.
const LOADS: Table<(String, String), usize> = Table::new(TableNo::SpoolLoads);
/// Each server's [last turn](signs_of_turn).
const TURNS: Table<(String, String), u64> = Table::new(TableNo::SpoolTurns);
const TOTALS: Table<String, Total> = Table::new(TableNo::SpoolTotals);

const BYTES_A_SERVER: usize = 256 << 20;
const BYTES_A_KEEPER: usize = 1 << 30;
/// Each takes a task on a worker.
const BYTES_A_SPOOL: usize = 32 << 10;
const ITEMS_A_PAGE: usize = 50;

#[derive(Default, Serialize, Deserialize)]
struct Total {
    bytes: usize,
    last_number: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct AnnounceSpool(Spool);

impl Job for AnnounceSpool {
    const NAME: &'static str = "AnnounceSpool";
}

pub fn register(builder: &mut Builder) {
    builder.roster_sources.write().push(|rows, roster| {
        for row in TURNS.scan(rows, ()) {
            let (keeper, origin) = row.key;
            roster.extend((1..=row.value).flat_map(|turn| signs_of_turn(&keeper, &origin, turn)));
        }
    });
    builder
        .slow_command(add)
        .slow_command(take)
        .job(|cluster, AnnounceSpool(spool)| halyard_runner::announce(cluster, spool))
        .query(|view, ReadSpool { spool }| {
            let ordered = ITEMS.scan(view, key(&spool)).take_while(|row| row.commit <= view.upto());
            let page = Vec::from_iter(ordered.take(ITEMS_A_PAGE).map(|row| (row.key.3, row.value)));
            match page.is_empty() && SPOOLS.contains(view, key(&spool)) {
                true => Err(Error::Overloaded { retry_after_ms: 100 }),
                false => Ok(page),
            }
        })
        .quick_query(|view, ReadSpooledServers { keeper }| {
            let loads = LOADS.scan(view, (keeper.as_str(),));
            Ok(Arc::new(loads.filter_map(|row| row.key.1.try_into().ok()).collect()))
        })
        .query(|view, FindSpools { keeper, origin, addressees }| {
            let find =
                |it: &String| SPOOLS.get(view, (keeper.as_str(), origin.as_str(), it.as_str()));
            Ok(addressees.iter().filter_map(find).map(|(spool, ..)| spool).collect())
        })
        .query(|view, ListSpools| Ok(SPOOLS.scan(view, ()).map(|row| row.value.0).collect()));
}

fn key(Spool { keeper, origin, addressee }: &Spool) -> (&str, &str, &str) {
    (keeper.as_str(), origin.as_str(), addressee)
}

fn bytes_of((Spooled::Pdu(json) | Spooled::Edu(json)): &Spooled) -> usize {
    json.as_str().len().max(1 << 10)
}

fn add(txn: &mut Txn, AddToSpool { spool, items }: AddToSpool) -> Result<()> {
    let (keeper, origin, addressee) = key(&spool);
    let mut total = TOTALS.get(txn, keeper).unwrap_or_default();
    let (load, held) = (LOADS.get(txn, (keeper, origin)), SPOOLS.get(txn, key(&spool)));
    if let Some((_, _, last)) = held {
        let mut numbered = (0..=last).rev().zip(items.iter().rev());
        if numbered
            .all(|(nth, it)| ITEMS.get(txn, (keeper, origin, addressee, nth)).as_ref() == Some(it))
        {
            return Ok(());
        }
    }
    let mut bytes = items.iter().map(bytes_of).sum::<usize>();
    if held.is_none() {
        bytes += BYTES_A_SPOOL;
        txn.enqueue(&AnnounceSpool(spool.clone()));
    }
    if load.is_none() {
        tell_workers(txn, &spool);
    }
    let load = load.unwrap_or(0) + bytes;
    total.bytes += bytes;
    if load > BYTES_A_SERVER || total.bytes > BYTES_A_KEEPER {
        return Err(Error::too_large("Too much is waiting for a partition that is down"));
    }
    for item in &items {
        total.last_number += 1;
        ITEMS.put(txn, (keeper, origin, addressee, total.last_number), item);
    }
    let count = held.map_or(0, |it| it.1) + items.len();
    SPOOLS.put(txn, key(&spool), &(spool.clone(), count, total.last_number));
    LOADS.put(txn, (keeper, origin), &load);
    TOTALS.put(txn, keeper, &total);
    Ok(())
}

fn take(txn: &mut Txn, TakeFromSpool { spool, numbers }: TakeFromSpool) -> Result<()> {
    txn.check_era()?;
    let Some((_, mut count, last)) = SPOOLS.get(txn, key(&spool)) else { return Ok(()) };
    let ((keeper, origin, addressee), mut bytes) = (key(&spool), 0);
    for place in numbers.into_iter().map(|number| (keeper, origin, addressee, number)) {
        if let Some(item) = ITEMS.get(txn, place) {
            (count, bytes) = (count - 1, bytes + bytes_of(&item));
            ITEMS.delete(txn, place);
        }
    }
    if count == 0 {
        bytes += BYTES_A_SPOOL;
        SPOOLS.delete(txn, key(&spool));
    } else {
        SPOOLS.put(txn, key(&spool), &(spool.clone(), count, last));
    }
    match LOADS.get(txn, (keeper, origin)).unwrap_or(0) - bytes {
        0 => {
            LOADS.delete(txn, (keeper, origin));
            tell_workers(txn, &spool);
        }
        load => LOADS.put(txn, (keeper, origin), &load),
    }
    let total = TOTALS.get(txn, keeper).unwrap_or_default();
    TOTALS.put(txn, keeper, &Total { bytes: total.bytes - bytes, ..total });
    Ok(())
}

fn tell_workers(txn: &mut Txn, spool: &Spool) {
    let (keeper, origin, _) = key(spool);
    let turn = TURNS.get(txn, (keeper, origin)).unwrap_or(0) + 1;
    TURNS.put(txn, (keeper, origin), &turn);
    signs_of_turn(keeper, origin, turn).into_iter().for_each(|sign| txn.name_in_roster(sign));
    txn.name_in_record(Hint::of(keeper));
}

#[cfg(test)]
mod tests {
    use halyard_model::Json;
    use halyard_partition::testing::MemoryPartition;
    use halyard_protocol::spool::keepers;

    use super::*;

    #[test]
    fn a_repeat_adds_nothing_a_late_removal_takes_nothing_newer_and_one_server_cannot_fill_a_keeper()
    -> Result<()> {
        let (mut store, keeper) = (MemoryPartition::new(register), keepers().next().unwrap());
        let spool = |origin: &str, nth: usize| Spool {
            keeper: keeper.clone(),
            origin: origin.try_into().unwrap(),
            addressee: format!("!{nth}:a"),
        };
        let add = |spool| AddToSpool { spool, items: vec![Spooled::Pdu(Json::empty_object())] };
        let take = TakeFromSpool { spool: spool("a", 0), numbers: vec![1] };
        store.write(add(spool("a", 0)))?;
        store.write(add(spool("a", 0)))?;
        store.write(take.clone())?;
        assert!(store.read(ReadSpooledServers { keeper: keeper.clone() })?.is_empty());
        store.write(add(spool("a", 0)))?;
        store.write(take)?;
        assert_eq!(store.read(ReadSpool { spool: spool("a", 0) })?[0].0, 2);

        assert!((1..10_000).any(|nth| store.write(add(spool("a", nth))).is_err()));
        store.write(add(spool("b", 0)))
    }
}
