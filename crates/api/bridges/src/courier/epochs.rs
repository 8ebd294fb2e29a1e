//! Finishes the transaction that an earlier epoch left.
//!
//! A new epoch orders again the commits whose positions only a lost log knew. So the transaction's
//! range may now hold other items. Its id is repeated only with items that it had, or that were taken
//! before it: a bridge that knows the id would skip any other.

use futures::future::try_join_all;
use halyard_model::{Cursor, Frontier, Position, Result};
use halyard_protocol::{
    At,
    bridges::{Marks, Transaction},
};

use super::{Courier, Delivery, gather::Moved};

impl Courier<'_> {
    /// Returns where the next transaction begins.
    pub(super) async fn finish_inherited(&self, stored: At<Transaction>) -> Result<Cursor> {
        let (log, At { position, value }) = (self.log(), stored);
        // An epoch in between may have given out any position again.
        let is_next =
            value.marks.get().is_none_or(|it| log.replaced.len() == it.epochs_replaced + 1);
        let inherited = if is_next { log.inherited } else { Position(0) };
        let after = value.after.min(Cursor::end_of(inherited));
        let until = if position <= inherited { Cursor::end_of(position) } else { after };
        let moved = match value.marks.get() {
            Some(marks) => self.locate(&log, marks).await?,
            None => Moved::new(),
        };
        // One that was full would now end elsewhere, if any of its items is lost or has moved.
        let is_whole = until == Cursor::end_of(until.position) && value.until.get().is_none();
        if !is_whole || self.gather(after, until, &moved).await?.1 != until {
            return Ok(after);
        }
        let repeat = At { position, value: Transaction { after, ..value } };
        let Delivery::Taken { .. } = self.deliver(&repeat, until, &moved, None).await? else {
            return Ok(after);
        };
        let trim = |(partition, upto)| self.bridges.trim(&log, partition, self.number, upto, true);
        try_join_all(moved.into_iter().map(trim)).await?;
        Ok(until)
    }

    /// Empty unless all of them are kept.
    async fn locate(&self, log: &Frontier, marks: &Marks) -> Result<Moved> {
        if marks.partition_count != log.partitions.len() {
            return Ok(Moved::new());
        }
        let locate = |(partition, commit)| async move {
            let found = self.bridges.cluster.read_partition(log, partition, commit).await?;
            Result::Ok(Option::zip(Some(partition), found))
        };
        let found = try_join_all(marks.commits.iter().copied().map(locate)).await?;
        Ok(Option::from_iter(found).unwrap_or_default())
    }
}
