//! Reads a partition within the [memory budget](halyard_budget).
//!
//! No reply is larger than its read's allowance. The first is small and costs nothing. If that does
//! not suffice, the caller sets more memory aside and asks again. Each allowance is many times the
//! last, so the attempts that were cut short add little to a large read.

use std::pin::pin;

use halyard_budget::{self as budget, Class, largest_answer, memory_for};
use halyard_model::{Error, Frontier, PartitionId, Result};
use halyard_protocol::{Allowance, Measured, Query, Read};

use crate::{links::Links, read_batches::ReadBatches};

pub const FIRST_ALLOWANCE_BYTES: usize = 256 << 10;
const GROWTH: usize = 16;
const LARGE_QUERY_BYTES: usize = 16 << 10;

/// With `batches`, the first attempt at a short read goes in one of them. `query` is copied only once
/// there is memory for that.
pub async fn read<Q: Query>(
    links: &Links,
    batches: Option<&ReadBatches>,
    frontier: &Frontier,
    partition: PartitionId,
    query: &Q,
) -> Result<Q::Reply> {
    let read = pin!(read_reply(links, batches, frontier, partition, query));
    match postcard::experimental::serialized_size(query).unwrap_or_default() {
        ..LARGE_QUERY_BYTES => read.await,
        bytes => Box::pin(budget::asking(bytes, read)).await,
    }
}

async fn read_reply<Q: Query>(
    links: &Links,
    batches: Option<&ReadBatches>,
    frontier: &Frontier,
    partition: PartitionId,
    query: &Q,
) -> Result<Q::Reply> {
    if partition.0 >= frontier.map.partition_count() {
        return Err(Error::unavailable(format!("partition-{partition} is of another history")));
    }
    links.learn_splits(&frontier.map);
    let ask = async |allowance: Allowance| {
        let horizon = || frontier.horizon(partition);
        let batched = match batches.filter(|_| !(allowance.is_raised || query.is_heavy())) {
            Some(batches) => Box::pin(batches.ask(partition, horizon(), query)).await?,
            None => None,
        };
        let read = || Read { partition, horizon: horizon(), allowance, query: query.clone() };
        let measured = match batched {
            Some(measured) => measured,
            None if query.is_heavy() => links.ask_replica(partition, read()).await?,
            None => links.read_quickly(partition, read()).await?,
        };
        match measured {
            Measured::Within { reply, bytes, .. } => {
                budget::note(memory_for(bytes)).map(|()| Ok(reply))
            }
            Measured::Needs(bytes) => Ok(Err(bytes)),
        }
    };
    // Background tasks are few, and read in batches.
    let mut bytes = FIRST_ALLOWANCE_BYTES * if budget::has_tab() { 1 } else { GROWTH };
    let gives_way = budget::class() >= Class::Read;
    budget::reading(async {
        let mut outcome = ask(Allowance { bytes, is_raised: false, gives_way }).await?;
        loop {
            match outcome {
                Ok(reply) => return Ok(reply),
                Err(needed) if needed > largest_answer() => return Err(budget::too_large()),
                Err(needed) => bytes = needed.max(bytes * GROWTH).min(largest_answer()),
            }
            let again = budget::reserve(
                memory_for(bytes),
                ask(Allowance { bytes, is_raised: true, gives_way }),
            );
            outcome = Box::pin(links.network.resources().on_a_tab(again)).await?;
        }
    })
    .await
}
