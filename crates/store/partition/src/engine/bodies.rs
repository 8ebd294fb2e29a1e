//! Gives workers the bodies of ordered commits, from any replica.
//!
//! The leader caches each body as it was decided. Other replicas rebuild it from rows, once.

use std::{convert::Infallible, hash::Hash};

use bytes::Bytes;
use halyard_cluster::Cluster;
use halyard_model::{Commit, CommitNo, Error, PartitionId, Result};
use halyard_protocol::{Declined, FetchBodies, FetchLargeBody, FetchLargeBodyPacked};
use halyard_replica::Generation;
use itertools::Itertools;
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync::Cache};

use super::Store;
use crate::{
    Rows, THIS_COMMIT,
    ledger::{COMMITS, Summary},
};

const CACHE_BYTES: u64 = 64 << 20;
const PACKED_BYTES: u64 = 32 << 20;
const BODIES_EXPECTED: usize = 16_384;
const PACKED_EXPECTED: usize = 256;
const BODY_OVERHEAD_BYTES: u64 = 2048;
/// A larger body travels in the bulk lane.
const QUICK_BYTES_MAX: usize = 128 << 10;
/// Rebuilding this much takes less than a millisecond, and stays on the async thread.
const QUICK_REBUILD_BYTES: usize = 16 << 10;

#[derive(Clone)]
pub struct Body {
    pub commit: Commit,
    pub bytes: usize,
    /// Its row in the queue for other servers, until that has been sent ahead.
    pub outgoing: Option<Bytes>,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<(PartitionId, CommitNo), Body> for ByBytes {
    fn weight(&self, _: &(PartitionId, CommitNo), body: &Body) -> u64 {
        body.bytes as u64 + BODY_OVERHEAD_BYTES
    }
}

type PackedKey = (PartitionId, Generation, CommitNo);

impl Weighter<PackedKey, Bytes> for ByBytes {
    fn weight(&self, _: &PackedKey, packed: &Bytes) -> u64 {
        packed.len() as u64 + BODY_OVERHEAD_BYTES
    }
}

pub struct BodyCache {
    bodies: Cache<(PartitionId, CommitNo), Body, ByBytes>,
    /// Large ones that a relay has asked for.
    packed: Cache<PackedKey, Bytes, ByBytes>,
}

fn cache<K: Eq + Hash, V: Clone>(expected: usize, bytes: u64) -> Cache<K, V, ByBytes>
where
    ByBytes: Weighter<K, V>,
{
    // One shard, since a body is cached only if it fits in one.
    let mut options = OptionsBuilder::new();
    options.shards(1).estimated_items_capacity(expected).weight_capacity(bytes);
    let options = options.build().expect("both capacities are given");
    Cache::with_options(options, ByBytes, DefaultHashBuilder::default(), <_>::default())
}

impl Default for BodyCache {
    fn default() -> Self {
        let bodies = cache(BODIES_EXPECTED, CACHE_BYTES);
        Self { bodies, packed: cache(PACKED_EXPECTED, PACKED_BYTES) }
    }
}

impl BodyCache {
    /// Only for commits that have been applied: until then, another may yet take the number.
    pub fn insert(&self, partition: PartitionId, commit: CommitNo, body: Body) {
        self.bodies.insert((partition, commit), body);
    }

    /// For a copy that is deleted, since the next may have other commits under the same numbers.
    pub fn forget(&self, partition: PartitionId) {
        self.bodies.retain(|(of, _), _| *of != partition);
        self.packed.retain(|(of, ..), _| *of != partition);
    }
}

pub(super) fn serve(store: &Store) {
    let network = store.0.cluster.network();
    let serving = store.clone();
    network.on(move |FetchBodies { partition, generation, commits }| {
        fetch(serving.clone(), partition, generation, commits, QUICK_BYTES_MAX)
    });
    let serving = store.clone();
    network.on(move |wanted| fetch_large(serving.clone(), wanted));
    let serving = store.clone();
    network.on(move |FetchLargeBodyPacked(wanted)| fetch_packed(serving.clone(), wanted));
}

async fn fetch_large(store: Store, wanted: FetchLargeBody) -> Result<Commit, Declined> {
    let FetchLargeBody { partition, generation, commit } = wanted;
    let mut bodies = fetch(store, partition, generation, vec![commit], usize::MAX).await?;
    Ok(bodies.pop().flatten().expect("no body exceeds this limit"))
}

/// All who ask wait for one packing.
async fn fetch_packed(store: Store, wanted: FetchLargeBody) -> Result<Vec<u8>, Declined> {
    let generation = store.hosted(wanted.partition)?.group.generation();
    let key = (wanted.partition, generation, wanted.commit);
    let body = fetch_large(store.clone(), wanted).await?;
    let packed = store.0.bodies.packed.get_or_insert_async(&key, Cluster::pack_body(body)).await;
    packed.map(Vec::from).map_err(Declined::Failed)
}

/// Gives `None` for each body above `bytes_max`.
async fn fetch(
    store: Store,
    partition: PartitionId,
    generation: u64,
    commits: Vec<CommitNo>,
    bytes_max: usize,
) -> Result<Vec<Option<Commit>>, Declined> {
    fail::fail_point!("partition.before_fetch");
    let hosted = store.hosted(partition)?;
    if hosted.group.generation() < Generation(generation) {
        return Err(hosted.elsewhere());
    }
    let newest = commits.iter().max().copied().unwrap_or_default();
    hosted.reach(newest).await?;
    hosted.require_migrated_at(THIS_COMMIT)?;
    let fetch = Fetch { rows: hosted.rows(newest), store: store.clone(), partition, bytes_max };
    let found: Vec<_> = commits.into_iter().map(|commit| fetch.find(commit)).try_collect()?;
    let is_quick = found.iter().map(Found::bytes_to_rebuild).sum::<usize>() <= QUICK_REBUILD_BYTES;
    let rebuild = move || Ok(found.into_iter().map(|found| fetch.body(found)).collect());
    let bodies = if is_quick { rebuild() } else { store.0.threads.bodies.run(rebuild).await };
    bodies.map_err(Declined::Failed)
}

struct Fetch {
    store: Store,
    rows: Rows,
    partition: PartitionId,
    bytes_max: usize,
}

enum Found {
    Ready(Option<Commit>),
    ToRebuild(CommitNo, Summary),
}

impl Found {
    fn bytes_to_rebuild(&self) -> usize {
        match self {
            Self::Ready(_) => 0,
            Self::ToRebuild(_, summary) => summary.body_bytes,
        }
    }
}

impl Fetch {
    fn find(&self, commit: CommitNo) -> Result<Found, Declined> {
        if let Some(body) = self.store.0.bodies.bodies.get(&(self.partition, commit)) {
            return Ok(Found::Ready((body.bytes <= self.bytes_max).then_some(body.commit)));
        }
        // Not `Unavailable`, after which the worker would go on asking.
        if commit < self.rows.halves().shed {
            return Err(Declined::Failed(Error::not_found("the body is from before a split")));
        }
        match COMMITS.get(&self.rows, commit) {
            Some(summary) if summary.body_bytes > self.bytes_max => Ok(Found::Ready(None)),
            Some(summary) => Ok(Found::ToRebuild(commit, summary)),
            None => Err(Declined::Failed(Error::unavailable("the body is no longer kept"))),
        }
    }

    fn body(&self, found: Found) -> Option<Commit> {
        let (commit, summary) = match found {
            Found::Ready(body) => return body,
            Found::ToRebuild(commit, summary) => (commit, summary),
        };
        let rebuild = || {
            metrics::counter!("halyard_partition_bodies_rebuilt_total").increment(1);
            let commit = self.store.0.builder.body(&self.rows, commit, &summary);
            Ok::<_, Infallible>(Body { commit, bytes: summary.body_bytes, outgoing: None })
        };
        let Ok(body) =
            self.store.0.bodies.bodies.get_or_insert_with(&(self.partition, commit), rebuild);
        Some(body.commit)
    }
}
