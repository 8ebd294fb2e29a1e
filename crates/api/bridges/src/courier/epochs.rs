//! Finishes the transaction that an earlier epoch left.
//!
//! A new epoch orders again the commits whose positions only a lost log knew. So the transaction's
//! range may now hold other items. Its id is repeated only with items that it had: a bridge that
//! knows the id would skip any other.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use halyard_model::{Cursor, Error, Frontier, PartitionId, Position, Result};
use halyard_protocol::{
    At,
    bridges::{ItemName, Queued, ReadNamedItems, Transaction},
};

use super::{Courier, Delivery};

impl Courier<'_> {
    /// Returns where the next transaction begins.
    pub(super) async fn finish_inherited(&self, mut stored: At<Transaction>) -> Result<Cursor> {
        let (log, marks) = (self.log(), stored.value.marks.get());
        // An epoch in between may have given out any position again.
        let is_next = marks.is_none_or(|it| log.replaced.len() == it.epochs_replaced + 1);
        let inherited = Cursor::end_of(if is_next { log.inherited } else { Position(0) });
        let until = stored.value.until.into_inner().unwrap_or(Cursor::end_of(stored.position));
        let after = stored.value.after.min(inherited);
        let Some(marks) = marks else {
            // One that was full would now end elsewhere, if any of its items is lost or has moved.
            if until > inherited || self.gather(after, until).await?.end != until {
                return Ok(after);
            }
            stored.value.after = after;
            let is_taken = matches!(self.deliver(&stored, None).await?, Delivery::Taken { .. });
            return Ok(if is_taken { until } else { after });
        };
        let is_taken = matches!(self.deliver(&stored, None).await?, Delivery::Taken { .. });
        let taken = marks.earlier.iter().chain(marks.own.iter().filter(|_| is_taken));
        for (partition, found) in self.find(&log, &Vec::from_iter(taken.copied())).await? {
            let names = found.into_iter().map(|(name, _)| name).collect();
            self.drop_items(&log, partition, names, true).await?;
        }
        if !self.bridges.feed.fresh().await?.has_owners_of(&log) {
            return Err(Error::unavailable("the child of a split may still have taken items"));
        }
        Ok(if is_taken { until.min(inherited) } else { after })
    }

    /// Those that are left, in the order of `names`.
    pub(super) async fn read_named(&self, names: &[ItemName]) -> Result<Vec<Queued>> {
        let found = self.find(&self.log(), names).await?;
        let mut found = BTreeMap::from_iter(found.into_iter().flat_map(|(_, items)| items));
        Ok(names.iter().filter_map(|name| found.remove(name)).collect())
    }

    async fn find(
        &self,
        log: &Frontier,
        names: &[ItemName],
    ) -> Result<Vec<(PartitionId, Vec<(ItemName, Queued)>)>> {
        let ask = |partition| async move {
            let query = ReadNamedItems { bridge: self.number, names: names.to_vec() };
            Ok((partition, self.bridges.cluster.read_partition(log, partition, query).await?))
        };
        try_join_all(log.map.partition_ids().filter(|_| !names.is_empty()).map(ask)).await
    }
}
