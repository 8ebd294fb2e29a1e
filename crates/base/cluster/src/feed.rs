//! Follows the log, and knows whether it is still in touch with it.
//!
//! Subscribers see every record once and in order, or an explicit [`Update::Restart`].

use std::{
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use futures::FutureExt;
use halyard_exchange::{Duty, Mark, Run, Tail};
use halyard_model::{Error, Frontier, Hint, Parcel, ParcelId, Position, Record, Result, Role};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use crate::{Cluster, Exchange, SharedTail, reach::watch_reach};

/// A feed that has had neither records nor an answer for this long is silent.
pub(crate) const SILENT_AFTER: Duration = Duration::from_millis(1500);
/// It is stalled only if this node has also run through its ready work so many times. An overloaded
/// one may just not have read its packets, and to refuse all its polls would only add to its load.
const LAST_TURNS: u32 = 10;
const TURN: Duration = Duration::from_millis(50);
/// A stall is often over in a moment, as when the log's machine hiccups. Most requests wait so long for
/// that, unless this node is [cut off](crate::reach).
const SHORT_STALL: Duration = Duration::from_secs(3);
pub(crate) const STALLED_CHECK: Duration = Duration::from_millis(20);
/// How long a request waits for a feed that is moving, but behind.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(5);
const AHEAD: &str = "the log has lost history that this node has served, as when its disks are \
                     rolled back. See \"History is lost\" in the runbook";

#[derive(Clone)]
pub struct Feed {
    cluster: Cluster,
    stalled: watch::Sender<bool>,
    last_stall_began: Arc<Mutex<Instant>>,
}

/// What a fence does while the feed is stalled. A long stall fails it either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfStalled {
    Wait,
    /// For a caller who will try another node, and must do so in time.
    Refuse,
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
    tail: SharedTail,
    frontier: Arc<Frontier>,
}

impl Subscription {
    /// Where the next update starts from.
    pub fn frontier(&self) -> &Arc<Frontier> {
        &self.frontier
    }

    /// Everything since the last update. Safe to cancel.
    pub async fn next(&mut self) -> Update {
        let (mut tail, mark) = (self.tail.subscribe(), Mark::from(&*self.frontier));
        let moved = tail.wait_for(|tail| tail.mark() != Some(mark)).await;
        let tail = moved.expect("this subscription holds the sender");
        self.frontier = tail.frontier.clone();
        let frontier_after = self.frontier.clone();
        let mut kept = tail.after(mark).into_iter().flatten().peekable();
        let Some(ordered_after) = kept.peek().map(|first| first.ordered_after.into()) else {
            metrics::counter!("halyard_feed_restarts_total").increment(1);
            tracing::warn!(from = %mark.position, "fell behind the log's tail; reloading");
            return Update::Restart(frontier_after);
        };
        let runs = kept.map(|kept| kept.run.clone()).collect();
        Update::Batch(Batch { runs, ordered_after, frontier_after })
    }
}

impl Feed {
    /// Waits for the log's present state, and follows it from there until the network closes.
    pub async fn start(cluster: Cluster) -> Self {
        let duty =
            if cluster.node().roles.contains(&Role::Relay) { Duty::Relay } else { Duty::Work };
        let last_stall_began = Arc::new(Mutex::new(Instant::now()));
        let feed = Self { cluster, stalled: watch::Sender::new(false), last_stall_began };
        feed.exchange().tell(|hub| hub.set_duty(duty));
        let mut tail = feed.tail().subscribe();
        while timeout(CATCH_UP_LIMIT, tail.wait_for(|tail| tail.mark().is_some())).await.is_err() {
            tracing::warn!("waiting for the log");
        }
        feed.cluster.network().spawn(feed.clone().watch(tail));
        if feed.cluster.node().roles.contains(&Role::Sync) {
            feed.cluster.network().spawn(watch_reach(feed.cluster.clone()));
        }
        feed
    }

    pub fn current(&self) -> Arc<Frontier> {
        self.tail().borrow().frontier.clone()
    }

    /// A frontier that includes everything acknowledged before this call. Concurrent calls share one
    /// fence. It waits out an election or a short stall.
    pub fn fresh(&self) -> impl Future<Output = Result<Arc<Frontier>>> {
        self.fresh_with(IfStalled::Wait)
    }

    pub async fn fresh_with(&self, if_stalled: IfStalled) -> Result<Arc<Frontier>> {
        let frontier = match self.fence_unless_stalled().await.transpose()? {
            Some(frontier) => frontier,
            None if if_stalled == IfStalled::Wait => Box::pin(self.fence_after_stall()).await?,
            None => return Err(self.out_of_touch()),
        };
        if frontier.is_provisional() { Box::pin(self.confirmed()).await } else { Ok(frontier) }
    }

    /// Counts each ask before it leaves. A fence that begins after a reading is in a later one.
    pub fn asks_sent(&self) -> Arc<AtomicU64> {
        self.exchange().asks_sent()
    }

    /// Like [`Self::fresh`], for nobody who waits yet. It goes with the next ask, and tries only once.
    pub async fn fresh_unhurried(&self) -> Option<Arc<Frontier>> {
        let frontier = self.reach(self.exchange().fence_unhurried().await?).await.ok()?;
        (!frontier.is_provisional() && !self.is_silent()).then_some(frontier)
    }

    async fn confirmed(&self) -> Result<Arc<Frontier>> {
        let mut tail = self.tail().subscribe();
        match timeout(CATCH_UP_LIMIT, tail.wait_for(|tail| !tail.frontier.is_provisional())).await {
            Ok(Ok(tail)) => Ok(tail.frontier.clone()),
            _ => Err(Error::unavailable("the log has restarted, and waits for the partitions")),
        }
    }

    /// For a relay, through which the stores compare themselves with the log.
    pub async fn fresh_or_provisional(&self) -> Result<Arc<Frontier>> {
        self.fence_unless_stalled().await.unwrap_or_else(|| Err(self.out_of_touch()))
    }

    async fn fence_after_stall(&self) -> Result<Arc<Frontier>> {
        if !self.is_ahead_of_log() {
            let deadline = *self.last_stall_began.lock() + SHORT_STALL;
            let mut stalled = self.watch_stalled();
            tokio::select! {
                _ = timeout_at(deadline, stalled.wait_for(|stalled| !stalled).map(drop)) => {}
                () = self.cluster.network().until_cut_off() => {}
            }
        }
        self.fresh_or_provisional().await
    }

    fn out_of_touch(&self) -> Error {
        let silent = "this node is out of touch with the log";
        Error::unavailable(if self.is_ahead_of_log() { AHEAD } else { silent })
    }

    async fn fence_unless_stalled(&self) -> Option<Result<Arc<Frontier>>> {
        let reach = async {
            let (mark, frontier) = (self.cluster.fence().await?, self.current());
            if mark.is_reached_by(&frontier) {
                Ok(frontier)
            } else {
                Box::pin(self.reach(mark)).await
            }
        };
        let mut stalled = self.watch_stalled();
        tokio::select! {
            biased;
            () = async { drop(stalled.wait_for(|stalled| *stalled).await) } => None,
            reached = reach => Some(reached),
        }
    }

    async fn reach(&self, mark: Mark) -> Result<Arc<Frontier>> {
        let mut tail = self.tail().subscribe();
        let reached = tail.wait_for(|tail| mark.is_reached_by(&tail.frontier));
        match timeout(CATCH_UP_LIMIT, reached).await {
            Ok(Ok(tail)) => Ok(tail.frontier.clone()),
            _ => Err(Error::unavailable("this node is too far behind the log")),
        }
    }

    pub fn subscribe(&self) -> Subscription {
        Subscription { tail: self.tail().clone(), frontier: self.current() }
    }

    /// Asks for the bodies of a room or a user to come with the feed. Each call with `true` is
    /// undone by one with `false`.
    pub fn want(&self, hint: Hint, is_wanted: bool) {
        self.exchange().with_hub(|hub| hub.want(hint, is_wanted));
    }

    /// The body that a record names, if it has come.
    pub fn parcel(&self, id: ParcelId) -> Option<Parcel> {
        self.exchange().with_hub(|hub| hub.parcel(id).cloned())
    }

    /// Whether this node has not heard from the log lately, and so must not say "nothing changed".
    pub fn is_silent(&self) -> bool {
        self.silent_at() <= Instant::now()
    }

    /// Whether it has lost touch with the log, and is not just late.
    pub fn is_stalled(&self) -> bool {
        *self.stalled.borrow() && self.is_out_of_touch()
    }

    /// A node that is cut off may still hear the feed, but passes no fence.
    fn is_out_of_touch(&self) -> bool {
        self.is_silent() || self.cluster.network().is_cut_off()
    }

    /// Whether it is stalled because the log lacks records that it has already passed on.
    pub fn is_ahead_of_log(&self) -> bool {
        self.tail().borrow().is_ahead_of_log
    }

    pub fn watch_stalled(&self) -> watch::Receiver<bool> {
        self.stalled.subscribe()
    }

    pub fn tail(&self) -> &SharedTail {
        self.exchange().tail()
    }

    fn exchange(&self) -> &Exchange {
        &self.cluster.links().exchange
    }

    fn silent_at(&self) -> Instant {
        Instant::from(self.tail().borrow().heard_at) + SILENT_AFTER
    }

    async fn watch(self, mut tail: watch::Receiver<Tail>) {
        let take_in_maps = async {
            let position = metrics::gauge!("halyard_feed_position");
            loop {
                let frontier = tail.borrow_and_update().frontier.clone();
                self.cluster.links().adopt(&frontier.map);
                position.set(frontier.position.0 as f64);
                drop(tail.changed().await);
            }
        };
        tokio::join!(take_in_maps, self.report_stalls());
    }

    async fn report_stalls(&self) {
        loop {
            tokio::select! {
                () = until_stalled(|| self.silent_at()) => {}
                () = self.cluster.network().until_cut_off() => {}
            }
            match self.is_ahead_of_log() {
                true => tracing::warn!("{AHEAD}"),
                false => {
                    tracing::warn!("out of touch with the log; serving nobody until it is back")
                }
            }
            metrics::counter!("halyard_feed_stalls_total").increment(1);
            *self.last_stall_began.lock() = Instant::now();
            self.stalled.send_replace(true);
            while self.is_out_of_touch() {
                sleep(STALLED_CHECK).await;
            }
            self.stalled.send_replace(false);
            tracing::info!("in touch with the log again");
        }
    }
}

pub(crate) async fn until_stalled(silent_at: impl Fn() -> Instant) {
    loop {
        let (due, mut turns) = (silent_at(), 0);
        sleep_until(due - TURN * LAST_TURNS).await;
        while silent_at() == due {
            if turns == LAST_TURNS {
                return;
            }
            sleep(TURN).await;
            turns += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, pin::pin};

    use futures::poll;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_only_late_is_not_stalled_and_one_at_ease_is_on_time() {
        let heard = Cell::new(Instant::now());
        let mut stalled = pin!(until_stalled(|| heard.get() + SILENT_AFTER));
        // Each run through its work takes a second, and it hears from the log in every fifth.
        for turn in 1..=50 {
            advance(Duration::from_secs(1)).await;
            assert!(poll!(&mut stalled).is_pending());
            if turn % 5 == 0 {
                heard.set(Instant::now());
            }
        }
        stalled.await;
        assert_eq!(heard.get().elapsed(), SILENT_AFTER);
    }
}
