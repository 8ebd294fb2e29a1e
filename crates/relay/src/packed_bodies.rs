//! Large bodies that many workers want, fetched and compressed once.
//!
//! An ordered commit never changes within an era, so nothing here is ever invalidated.

use bytes::Bytes;
use halyard_cluster::{Cluster, calls::FetchPackedBody};
use halyard_model::{CommitNo, Era, PartitionId, Result};
use quick_cache::{
    DefaultHashBuilder, OptionsBuilder, Weighter,
    sync::{Cache, DefaultLifecycle},
};

const CAPACITY_BYTES: u64 = 256 << 20;
const EXPECTED_BODIES: usize = 1024;

type Key = (Era, PartitionId, CommitNo);

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Bytes> for ByLength {
    fn weight(&self, _: &Key, packed: &Bytes) -> u64 {
        packed.len() as u64
    }
}

pub struct PackedBodies(Cache<Key, Bytes, ByLength>);

impl Default for PackedBodies {
    fn default() -> Self {
        // One shard, because a body larger than a shard's share would never be kept.
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(EXPECTED_BODIES)
            .weight_capacity(CAPACITY_BYTES)
            .build()
            .expect("the options are complete");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self(Cache::with_options(options, ByLength, hasher, lifecycle))
    }
}

impl PackedBodies {
    /// Concurrent requests for one body wait for one fetch.
    pub async fn get(&self, cluster: &Cluster, wanted: FetchPackedBody) -> Result<Bytes> {
        let key = (wanted.era, wanted.partition, wanted.commit);
        metrics::counter!("halyard_relay_body_requests_total").increment(1);
        let fetch = async {
            metrics::counter!("halyard_relay_body_fetches_total").increment(1);
            cluster.packed_body(wanted).await
        };
        self.0.get_or_insert_async(&key, fetch).await
    }
}
