//! Sends what the partitions' queues owe to other homeservers, at least once and in order.
//!
//! Every sync node runs a sender, which serves the slots that the map gives that node. The feed
//! brings it each new row, and it reads a queue only to catch up. It keeps one transaction in flight to each. It holds
//! only soft state: a new owner resumes from the stored cursors and repeats the last few seconds,
//! which receivers ignore. So two owners at once do no harm. It does the same in a new epoch, in
//! which the numbers of lost commits are given out again, and after a split, which divides a queue.

mod aside;
mod backlog;
mod blame;
mod convoy;
mod destination;
mod erasure;
mod losses;
mod nudges;
mod pace;
mod pool;
mod queue;
mod reachability;
mod redactions;
mod shift;
mod turns;
mod unread;

use std::sync::Arc;

use halyard_cluster::{Cluster, Feed};
use halyard_model::{Error, Frontier, Result};
use halyard_peers::Peers;
use halyard_protocol::outgoing::SENDING;
use halyard_runner::in_shifts;
pub use nudges::send_fleeting;
use parking_lot::RwLock;
use tokio::sync::Semaphore;

use crate::{
    pace::Pace, pool::Pool, reachability::Reachabilities, redactions::Redactions, shift::Shift,
};

/// A user can address any name, and each that fails would be held in memory for days.
const STRANGERS_RETRIED: usize = 128;

#[derive(Clone)]
struct Sender {
    cluster: Cluster,
    feed: Feed,
    peers: Peers,
    pace: Arc<Pace>,
    pool: Arc<Pool>,
    reachabilities: Reachabilities,
    redactions: Arc<Redactions>,
    /// Absent while this node serves no slot.
    shift: Arc<RwLock<Option<Arc<Shift>>>>,
    /// A place for each failing server that we have never heard from.
    strangers: Arc<Semaphore>,
}

/// Runs until the cluster's network closes.
pub fn start(cluster: Cluster, feed: Feed, peers: Peers) {
    let strangers = Arc::new(Semaphore::new(STRANGERS_RETRIED));
    let sender = Sender {
        reachabilities: Reachabilities::serve(cluster.network()),
        redactions: Arc::new(Redactions::new(cluster.clone())),
        cluster,
        feed,
        peers,
        pace: Arc::default(),
        pool: Arc::default(),
        shift: Arc::default(),
        strangers,
    };
    nudges::start(&sender);
    let cluster = sender.cluster.clone();
    cluster.network().spawn(in_shifts(cluster.clone(), SENDING, move |slots| {
        let (sender, slots) = (sender.clone(), slots.into_iter().map(|slot| slot as u8).collect());
        async move { Shift::work(&sender, slots).await }
    }));
}

impl Sender {
    /// Fails after the next split or epoch, since cursors from before that are of other queues.
    fn frontier_like(&self, first: &Frontier) -> Result<Arc<Frontier>> {
        let frontier = Some(self.feed.current()).filter(|frontier| frontier.has_owners_of(first));
        frontier.ok_or_else(|| Error::unavailable("the shift has ended"))
    }
}
