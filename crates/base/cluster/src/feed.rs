//! Follows the log, and knows whether it is still in touch with it.
//!
//! Subscribers see every record once and in order, or an explicit [`Update::Restart`].

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use halyard_model::{Error, Frontier, Position, Record, Result};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    Batcher, Cluster, Tail,
    calls::{Followed, Mark, Run},
};

/// A feed that has had neither records nor a beat for this long is stalled.
const STALLED_AFTER: Duration = Duration::from_millis(1500);
/// How long a request waits for a feed that is moving, but behind.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(5);
const AHEAD: &str = "the log has lost history that this node has served, as when its disks are \
                     rolled back. See \"History is lost\" in the runbook";

#[derive(Clone)]
pub struct Feed(Arc<Shared>);

struct Shared {
    tail: Tail,
    /// When records or a beat last arrived.
    last_progress: Mutex<Instant>,
    stalled: watch::Sender<bool>,
    is_ahead: Arc<AtomicBool>,
    fresh: Batcher<(), Arc<Frontier>>,
}

#[derive(Clone, Debug)]
pub enum Update {
    Batch(Batch),
    /// Records were missed, or the epoch changed. Whatever was built from earlier ones is stale.
    Restart(Arc<Frontier>),
}

#[derive(Clone, Debug)]
pub struct Batch {
    /// Never empty. The last record has the position of `frontier_after`.
    pub runs: Vec<Run>,
    /// None of the records is older, however late they come.
    pub ordered_after: Instant,
    pub frontier_after: Arc<Frontier>,
}

impl Batch {
    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.runs.iter().flat_map(|run| &run[..])
    }

    pub fn positioned(&self) -> impl Iterator<Item = (Position, &Record)> {
        let count: usize = self.runs.iter().map(|run| run.len()).sum();
        let first = self.frontier_after.position.0 + 1 - count as u64;
        (first..).map(Position).zip(self.records())
    }
}

/// A reader's place in the feed. It holds nothing back: a slow reader gets a restart.
pub struct Subscription {
    tail: Tail,
    frontier: Arc<Frontier>,
}

impl Subscription {
    /// Where the next update starts from.
    pub fn frontier(&self) -> &Arc<Frontier> {
        &self.frontier
    }

    /// Everything since the last update. Safe to cancel.
    pub async fn next(&mut self) -> Update {
        let update = self.tail.after(Mark::from(&*self.frontier)).await;
        let (Update::Batch(Batch { frontier_after: frontier, .. }) | Update::Restart(frontier)) =
            &update;
        self.frontier = frontier.clone();
        update
    }
}

impl Feed {
    /// Waits for the log's present state, and follows it from there until the network closes.
    pub async fn start(cluster: Cluster) -> Self {
        let tail = Tail::new(first_frontier(&cluster).await);
        let stalled = watch::Sender::new(false);
        let is_ahead = Arc::<AtomicBool>::default();
        let paced = cluster.clone();
        let gap = move |callers| paced.links().gap_towards_log(callers);
        let fresh = Batcher::paced(cluster.network(), usize::MAX, gap, {
            let (cluster, tail, stalled) = (cluster.clone(), tail.clone(), stalled.clone());
            let is_ahead = is_ahead.clone();
            move |_| {
                fence_and_reach(
                    cluster.clone(),
                    tail.clone(),
                    stalled.subscribe(),
                    is_ahead.clone(),
                )
            }
        });
        let last_progress = Mutex::new(Instant::now());
        let feed = Self(Arc::new(Shared { tail, last_progress, stalled, is_ahead, fresh }));
        cluster.network().spawn(feed.clone().follow(cluster.clone()));
        feed
    }

    pub fn current(&self) -> Arc<Frontier> {
        self.0.tail.frontier()
    }

    /// A frontier that includes everything ordered before this call. Concurrent calls share one
    /// fence. It waits out an election, and fails once the feed is stalled.
    pub async fn fresh(&self) -> Result<Arc<Frontier>> {
        self.0.fresh.submit(()).await
    }

    pub fn subscribe(&self) -> Subscription {
        Subscription { tail: self.0.tail.clone(), frontier: self.current() }
    }

    /// Whether this node has lost touch with the log, and so must not say "nothing changed".
    pub fn is_stalled(&self) -> bool {
        self.0.last_progress.lock().elapsed() >= STALLED_AFTER
    }

    /// Whether it is stalled because the log lacks records that it has already passed on.
    pub fn is_ahead_of_log(&self) -> bool {
        self.0.is_ahead.load(Relaxed)
    }

    pub fn watch_stalled(&self) -> watch::Receiver<bool> {
        self.0.stalled.subscribe()
    }

    pub fn tail(&self) -> &Tail {
        &self.0.tail
    }

    async fn follow(self, cluster: Cluster) {
        loop {
            let mut step = std::pin::pin!(self.step_until_progress(&cluster));
            if timeout(STALLED_AFTER, &mut step).await.is_err() {
                tracing::warn!("out of touch with the log; refusing requests until it is back");
                metrics::counter!("halyard_feed_stalls_total").increment(1);
                self.0.stalled.send_replace(true);
                step.await;
                tracing::info!("in touch with the log again");
            }
            *self.0.last_progress.lock() = Instant::now();
            self.0.is_ahead.store(false, Relaxed);
            self.0.stalled.send_if_modified(std::mem::take);
            cluster.links().after_feed().await;
        }
    }

    async fn step_until_progress(&self, cluster: &Cluster) {
        while let Err(error) = self.step(cluster).await {
            tracing::warn!(%error, "cannot follow the log");
            tokio::time::sleep(STALLED_AFTER / if self.is_ahead_of_log() { 1 } else { 10 }).await;
        }
        let frontier = self.current();
        cluster.links().adopt(&frontier.map);
        metrics::gauge!("halyard_feed_position").set(frontier.position.0 as f64);
    }

    async fn step(&self, cluster: &Cluster) -> Result<()> {
        let (tail, frontier, asked) = (&self.0.tail, self.current(), Instant::now());
        match cluster.follow(Mark::from(&*frontier)).await? {
            Followed::Runs(runs) => tail.take_reply(runs, asked),
            Followed::Trimmed => {
                let newest = cluster.frontier().await?;
                // Within an epoch, caches and the map rely on positions never being used again.
                if newest.epoch == frontier.epoch && !Mark::from(&*frontier).fits(&newest) {
                    self.0.is_ahead.store(true, Relaxed);
                    return Err(Error::unavailable(AHEAD));
                }
                tail.restart(newest);
                tracing::warn!(from = %frontier.position, "fell behind the log's tail; reloading");
                metrics::counter!("halyard_feed_restarts_total").increment(1);
            }
        }
        Ok(())
    }
}

async fn first_frontier(cluster: &Cluster) -> Arc<Frontier> {
    loop {
        match cluster.frontier().await {
            Ok(frontier) => return frontier,
            Err(error) => tracing::warn!(%error, "waiting for the log"),
        }
        tokio::time::sleep(STALLED_AFTER / 10).await;
    }
}

async fn fence_and_reach(
    cluster: Cluster,
    tail: Tail,
    mut stalled: watch::Receiver<bool>,
    is_ahead: Arc<AtomicBool>,
) -> Result<Arc<Frontier>> {
    let reach = async {
        let mark = cluster.fence().await?;
        let reached = timeout(CATCH_UP_LIMIT, tail.reach(mark)).await;
        reached.map_err(|_| Error::unavailable("this node is too far behind the log"))
    };
    tokio::select! {
        biased;
        _ = stalled.wait_for(|stalled| *stalled) => {
            let out_of_touch = "this node is out of touch with the log";
            Err(Error::unavailable(if is_ahead.load(Relaxed) { AHEAD } else { out_of_touch }))
        }
        reached = reach => reached,
    }
}
