//! Keeps a group's log short.
//!
//! An entry may go only once the rows have been flushed past it, which can take seconds on a busy
//! node. Raft does nothing else while it purges, not even send heartbeats, so the flush comes first.

use std::{convert::Infallible, io};

use openraft::{LogIdOptionExt, async_runtime::WatchReceiver};

use crate::{
    replica::Replica,
    types::{LogId, Raft},
};

const TICKS_BETWEEN_PURGES: u32 = 10;
/// A follower further behind than this, or than the log's limit in bytes, gets a snapshot.
const KEPT_ENTRIES: u64 = 20_000;

pub async fn purge_old_entries(replica: &Replica, raft: &Raft) -> io::Result<Infallible> {
    loop {
        replica.pulse.ticks(TICKS_BETWEEN_PURGES).await;
        let (snapshot, purged) = {
            let metrics = raft.metrics();
            let now = metrics.borrow_watched();
            (now.snapshot, now.purged)
        };
        let Some(snapshot) = snapshot else { continue };
        let unwanted = snapshot.index.checked_sub(KEPT_ENTRIES).max(replica.storage.log.excess());
        let Some(upto) = unwanted.min(Some(snapshot.index)) else { continue };
        if upto >= purged.next_index() {
            replica.storage.rows.persist(LogId { index: upto, ..snapshot }).await?;
            raft.trigger().purge_log(upto).await.map_err(io::Error::other)?;
        }
    }
}
