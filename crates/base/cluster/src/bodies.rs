//! Fetches commits' bodies.
//!
//! Small bodies come straight from a replica, with concurrent requests for one partition merged.
//! Large ones come compressed through a relay, in the bulk lane and outside any batch, so that
//! they neither hold up small ones nor leave a store once for every worker.

use std::{
    collections::BTreeMap,
    io::{Read, Write},
    sync::Arc,
};

use bytes::Bytes;
use flate2::{Compression, read::DeflateDecoder, write::DeflateEncoder};
use futures::future::join_all;
use halyard_model::{Commit, CommitNo, Error, PartitionId, PerPartition, Result};
use halyard_protocol::{FetchBodies, FetchLargeBody, FetchLargeBodyPacked};
use itertools::Itertools;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    Batcher, Cluster, calls::FetchPackedBody, heartbeats::Greet, links::Links, route::SILENCE,
    topology,
};

const BODIES_PER_FETCH: usize = 256;

/// `None` stands for a large body.
type Fetched = Arc<BTreeMap<CommitNo, Option<Commit>>>;

/// Which replica is asked first for small bodies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// It has new commits soonest, and in memory.
    Leader,
    /// For bodies that so many workers want that the replicas should share them out.
    AnyReplica,
}

pub struct Bodies {
    links: Arc<Links>,
    /// For each partition, one for each source.
    partitions: PerPartition<[Batcher<Vec<CommitNo>, Fetched>; 2]>,
}

impl Bodies {
    pub fn start(links: Arc<Links>) -> Self {
        Self { links, partitions: PerPartition::default() }
    }

    fn batchers(&self, partition: PartitionId) -> &[Batcher<Vec<CommitNo>, Fetched>; 2] {
        let start = |source| {
            let links = self.links.clone();
            Batcher::start(&self.links.network, BODIES_PER_FETCH, move |commits| {
                fetch_small(links.clone(), partition, source, commits)
            })
        };
        self.partitions.get_or_init(partition, || [Source::Leader, Source::AnyReplica].map(start))
    }

    pub async fn get_small(
        &self,
        partition: PartitionId,
        source: Source,
        commits: Vec<CommitNo>,
    ) -> Result<Vec<Option<Commit>>> {
        let batcher = &self.batchers(partition)[source as usize];
        let fetched = batcher.submit(commits.clone()).await?;
        Ok(commits.iter().map(|commit| fetched[commit].clone()).collect())
    }

    pub async fn get_large(&self, fetch: FetchPackedBody) -> Result<Commit> {
        let FetchPackedBody { partition, commit, generation, .. } = fetch;
        match self.links.ask_relay(fetch).await {
            Some(packed) => off_thread(move || unpack(&packed)).await,
            None => {
                self.links
                    .ask_replica(partition, FetchLargeBody { partition, generation, commit })
                    .await
            }
        }
    }

    pub async fn get_packed(&self, fetch: FetchPackedBody) -> Result<Bytes> {
        let FetchPackedBody { partition, commit, generation, .. } = fetch;
        if let Some(packed) = self.links.ask_relay(fetch).await {
            return Ok(packed);
        }
        tokio::select! {
            packed = self.ask_replica(FetchLargeBody { partition, generation, commit }) => packed,
            // Its readers cannot tell this from a long fetch, and may have a way of their own.
            () = self.until_cut_off_from(partition) => {
                Err(Error::unavailable("this relay reaches no replica of the partition"))
            }
        }
    }

    async fn ask_replica(&self, fetch: FetchLargeBody) -> Result<Bytes> {
        let (links, partition) = (&self.links, fetch.partition);
        let format = links.map.borrow().format();
        match format >= FetchLargeBodyPacked::SINCE {
            true => {
                links.ask_replica(partition, FetchLargeBodyPacked(fetch)).await.map(Bytes::from)
            }
            false => Cluster::pack_body(links.ask_replica(partition, fetch).await?).await,
        }
    }

    /// A replica that is only busy still answers pings.
    async fn until_cut_off_from(&self, partition: PartitionId) {
        let Links { network, map, .. } = &*self.links;
        loop {
            let map = map.borrow().clone();
            let placement = map.partitions.get(usize::from(partition.0));
            let replicas =
                placement.into_iter().flat_map(|it| topology::leader_candidates(&map, it));
            let greetings =
                replicas.map(|address| network.call_unless_silent(&address, Greet, SILENCE));
            let answers = join_all(Vec::from_iter(greetings)).await;
            if placement.is_some() && answers.iter().all(Result::is_err) {
                return;
            }
            sleep(SILENCE).await;
        }
    }
}

impl Cluster {
    /// A large body in the form in which it travels to relays and from them.
    pub async fn pack_body(body: Commit) -> Result<Bytes> {
        off_thread(move || pack(&body)).await
    }
}

async fn fetch_small(
    links: Arc<Links>,
    partition: PartitionId,
    source: Source,
    wanted: Vec<Vec<CommitNo>>,
) -> Result<Fetched> {
    let wanted: Vec<_> = wanted.into_iter().flatten().sorted().dedup().collect();
    let mut fetched = BTreeMap::new();
    for commits in wanted.chunks(BODIES_PER_FETCH) {
        let generation = links.granted_generation(partition);
        let fetch = FetchBodies { partition, generation, commits: commits.to_vec() };
        let bodies = match source {
            Source::Leader => links.ask_for_bodies(partition, fetch).await?,
            Source::AnyReplica => links.ask_replica(partition, fetch).await?,
        };
        fetched.extend(commits.iter().copied().zip_eq(bodies));
    }
    Ok(Arc::new(fetched))
}

async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> std::io::Result<T> + Send + 'static,
) -> Result<T> {
    spawn_blocking(work).await.map_err(Error::unavailable)?.map_err(Error::unavailable)
}

fn pack(body: &Commit) -> std::io::Result<Bytes> {
    let mut encoder = DeflateEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(&postcard::to_stdvec(body).map_err(std::io::Error::other)?)?;
    Ok(encoder.finish()?.into())
}

fn unpack(packed: &[u8]) -> std::io::Result<Commit> {
    let mut encoded = Vec::new();
    DeflateDecoder::new(packed).read_to_end(&mut encoded)?;
    postcard::from_bytes(&encoded).map_err(std::io::Error::other)
}
