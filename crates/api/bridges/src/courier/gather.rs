//! Merges the partitions' queues into one transaction.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use halyard_model::{Cursor, PartitionId, Result};
use halyard_protocol::{
    At,
    bridges::{ItemName, Queued, ReadBridgeQueue, ReadNamedQueue, Transaction},
};
use parking_lot::Mutex;

use super::Courier;

/// Of items as they were queued. It leaves room for typing. Part of the disk format, since a stored
/// transaction ends where this says.
const BYTES_A_TRANSACTION: u32 = 850_000;

/// The items of a transaction.
pub struct Gathered {
    pub items: Vec<Queued>,
    /// Of each item.
    pub names: Vec<(PartitionId, ItemName)>,
    pub end: Cursor,
}

impl Courier<'_> {
    /// It ends at `until` unless it is full.
    pub(super) async fn gather(&self, after: Cursor, until: Cursor) -> Result<Gathered> {
        let (log, partitions) =
            (&self.log(), Vec::from_iter(self.heard.borrow().queues_after(after)));
        let (cluster, names) = (&self.bridges.cluster, &Mutex::new(BTreeMap::new()));
        let read = |partition, after, bytes| async move {
            let query = ReadBridgeQueue { bridge: self.number, after, upto: until.position, bytes };
            let page = cluster.read_partition(log, partition, ReadNamedQueue(query)).await?;
            names.lock().extend(page.iter().map(|(name, item)| (item.cursor, (partition, *name))));
            Ok(page.into_iter().map(|(_, item)| item).collect())
        };
        let (mut items, is_full) = merge(&partitions, after, read).await?;
        let count = items.len();
        items.retain(|item| item.cursor <= until);
        let last = items.last().filter(|_| is_full && items.len() == count);
        let end = last.map_or(until, |last| last.cursor);
        let names = items.iter().filter_map(|item| names.lock().remove(&item.cursor)).collect();
        Ok(Gathered { items, names, end })
    }

    /// Those of one that is stored.
    pub(super) async fn gather_again(
        &self,
        At { position, value }: &At<Transaction>,
    ) -> Result<Gathered> {
        let end = value.until.into_inner().unwrap_or(Cursor::end_of(*position));
        match value.marks.get().filter(|_| value.epoch != self.log().epoch) {
            Some(marks) => {
                Ok(Gathered { items: self.read_named(&marks.own).await?, names: Vec::new(), end })
            }
            None => self.gather(value.after, end).await,
        }
    }
}

/// The longest run of items that fits, and at least one. Says whether any were left.
async fn merge<Page: Future<Output = Result<Vec<Queued>>>>(
    partitions: &[PartitionId],
    after: Cursor,
    read: impl Fn(PartitionId, Cursor, u32) -> Page,
) -> Result<(Vec<Queued>, bool)> {
    // The last item of a full page says where to read on.
    let read = |partition, after, bytes| {
        let page = read(partition, after, bytes);
        async move {
            let mut sum = 0;
            Result::Ok(page.await?.into_iter().map(move |item| {
                sum += item.bytes;
                (item.cursor, (item, (sum > bytes).then_some(partition)))
            }))
        }
    };
    let share = BYTES_A_TRANSACTION / (partitions.len() as u32 * 2 / 3).max(1);
    let pages = try_join_all(partitions.iter().map(|it| read(*it, after, share))).await?;
    let mut waiting = BTreeMap::from_iter(pages.into_iter().flatten());
    let (mut items, mut room) = (Vec::new(), BYTES_A_TRANSACTION);
    while let Some((cursor, (item, goes_on))) = waiting.pop_first() {
        if item.bytes > room && !items.is_empty() {
            return Ok((items, true));
        }
        room = room.saturating_sub(item.bytes);
        items.push(item);
        if let Some(partition) = goes_on {
            waiting.extend(read(partition, cursor, room).await?);
        }
    }
    Ok((items, false))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use halyard_model::Position;

    use super::*;

    #[test]
    fn a_transaction_holds_the_same_items_however_they_lie_on_partitions() {
        let size = |n: u64| (n * n * 7919 % 60_000) as u32;
        let item = |n| Queued {
            cursor: Cursor { position: Position(n), index: 0 },
            bytes: size(n),
            item: None,
        };
        for (count, last) in [(1, 500), (2, 500), (16, 500), (64, 500), (16, 9)] {
            let read = |PartitionId(partition), after, bytes| {
                let own = (1..=last).filter(|n| n * n % u64::from(count) == u64::from(partition));
                let (items, mut sum) = (own.map(item).filter(|it| it.cursor > after), 0);
                let page = items.take_while(|it| (sum <= bytes, sum += it.bytes).0);
                std::future::ready(Ok(page.collect()))
            };
            let partitions = Vec::from_iter((0..count).map(PartitionId));
            let merged = merge(&partitions, Cursor::START, read).now_or_never().unwrap().unwrap();
            let fitting =
                (1..=last).take_while(|n| (1..=*n).map(size).sum::<u32>() <= BYTES_A_TRANSACTION);
            assert_eq!(merged, (fitting.map(item).collect(), last == 500));
        }
    }
}
