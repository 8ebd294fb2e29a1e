//! Gives workers the bodies of ordered commits, from any replica.
//!
//! The leader caches each body as it was decided. Other replicas rebuild it from rows, once.

use std::sync::Arc;

use halyard_model::{Commit, CommitNo, Error, PartitionId, Result};
use halyard_protocol::{Declined, FetchBodies, FetchLargeBody};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync::Cache};

use super::{Store, hosting::Hosted};
use crate::ledger::COMMITS;

const CACHE_BYTES: u64 = 96 << 20;
const BODIES_EXPECTED: usize = 65_536;
const BODY_OVERHEAD_BYTES: u64 = 512;
/// A larger body travels in the bulk lane.
const QUICK_BYTES_MAX: usize = 128 << 10;

#[derive(Clone)]
pub struct Body {
    pub commit: Commit,
    pub bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<(PartitionId, CommitNo), Body> for ByBytes {
    fn weight(&self, _: &(PartitionId, CommitNo), body: &Body) -> u64 {
        body.bytes as u64 + BODY_OVERHEAD_BYTES
    }
}

pub struct BodyCache(Cache<(PartitionId, CommitNo), Body, ByBytes>);

impl Default for BodyCache {
    fn default() -> Self {
        // One shard, since a body is cached only if it fits in one.
        let mut options = OptionsBuilder::new();
        options.shards(1).estimated_items_capacity(BODIES_EXPECTED).weight_capacity(CACHE_BYTES);
        let options = options.build().expect("both capacities are given");
        Self(Cache::with_options(options, ByBytes, DefaultHashBuilder::default(), <_>::default()))
    }
}

impl BodyCache {
    /// Only for commits that have been applied: until then, another may yet take the number.
    pub fn insert(&self, partition: PartitionId, commit: CommitNo, body: Body) {
        self.0.insert((partition, commit), body);
    }
}

pub(super) fn serve(store: &Store) {
    let network = store.0.cluster.network();
    let serving = store.clone();
    network.on(move |FetchBodies { partition, commits }| {
        fetch(serving.clone(), partition, commits, QUICK_BYTES_MAX)
    });
    let serving = store.clone();
    network.on(move |FetchLargeBody { partition, commit }| {
        let bodies = fetch(serving.clone(), partition, vec![commit], usize::MAX);
        async { Ok(bodies.await?.pop().flatten().expect("no body exceeds this limit")) }
    });
}

/// Gives `None` for each body above `bytes_max`.
async fn fetch(
    store: Store,
    partition: PartitionId,
    commits: Vec<CommitNo>,
    bytes_max: usize,
) -> Result<Vec<Option<Commit>>, Declined> {
    fail::fail_point!("partition.before_fetch");
    let hosted = store.hosted(partition)?;
    hosted.reach(commits.iter().max().copied().unwrap_or_default()).await?;
    let cached = commits.iter().map(|commit| store.0.bodies.0.get(&(partition, *commit)));
    if let Some(bodies) = cached.collect::<Option<Vec<_>>>() {
        let within_limit = |body: Body| (body.bytes <= bytes_max).then_some(body.commit);
        return Ok(bodies.into_iter().map(within_limit).collect());
    }
    let reader = store.clone();
    let rebuilt = store.0.threads.bodies.run(move || rebuild(&reader, &hosted, commits, bytes_max));
    rebuilt.await.map_err(Declined::Failed)
}

fn rebuild(
    store: &Store,
    hosted: &Arc<Hosted>,
    commits: Vec<CommitNo>,
    bytes_max: usize,
) -> Result<Vec<Option<Commit>>> {
    let rows = hosted.rows(commits.iter().max().copied().unwrap_or_default());
    let body = |commit| {
        let summary = COMMITS.get(&rows, commit);
        let summary = summary.ok_or_else(|| Error::unavailable("the body is no longer kept"))?;
        if summary.body_bytes > bytes_max {
            return Ok(None);
        }
        let body = store.0.bodies.0.get_or_insert_with(&(hosted.id, commit), || {
            metrics::counter!("halyard_partition_bodies_rebuilt_total").increment(1);
            let commit = store.0.builder.body(&rows, commit, &summary);
            Ok(Body { commit, bytes: summary.body_bytes })
        });
        body.map(|body| Some(body.commit))
    };
    commits.into_iter().map(body).collect()
}
