//! Remembers what the stores said, so that a room's pushers share one read of each message.

use std::{any::Any, sync::Arc};

use halyard_budget::memory_for;
use halyard_cluster::Cluster;
use halyard_model::{Epoch, Frontier, Position, Result};
use halyard_protocol::Query;
use quick_cache::{Weighter, sync::Cache};

const MOST_BYTES: u64 = 64 << 20;
/// Added to each entry's weight.
const BYTES_BESIDES: u64 = 1 << 10;
const TYPICAL_BYTES: u64 = 8 << 10;

type Key = (Epoch, Position, Vec<u8>);
type Held = (Arc<dyn Any + Send + Sync>, u64);

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Held> for ByBytes {
    fn weight(&self, (.., query): &Key, (_, bytes): &Held) -> u64 {
        query.len() as u64 + bytes + BYTES_BESIDES
    }
}

pub struct Recall {
    cluster: Cluster,
    held: Cache<Key, Held, ByBytes>,
}

impl Recall {
    pub fn new(cluster: Cluster) -> Self {
        let entries = (MOST_BYTES / TYPICAL_BYTES) as usize;
        Self { cluster, held: Cache::with_weighter(entries, MOST_BYTES, ByBytes) }
    }

    /// What `digest` makes of the answer, which must not have changed between `since` and the
    /// frontier. A type of query has one digest.
    pub async fn read<Q: Query, T: Any + Send + Sync>(
        &self,
        (frontier, since): (&Frontier, Position),
        owner: &str,
        query: Q,
        digest: impl FnOnce(Q::Reply) -> T,
    ) -> Result<Arc<T>> {
        let asked = postcard::to_stdvec(&(Q::NAME, &query)).expect("a query can be sent");
        let read = async {
            let partition = frontier.map.partition_of(owner);
            let reply = self.cluster.read_partition(frontier, partition, query).await?;
            let bytes = postcard::to_stdvec(&reply).expect("it has been sent").len();
            Result::<Held>::Ok((Arc::new(digest(reply)), memory_for(bytes) as u64))
        };
        let (held, _) =
            self.held.get_or_insert_async(&(frontier.epoch, since, asked), read).await?;
        Ok(held.downcast().expect("a type of query has one digest"))
    }
}
