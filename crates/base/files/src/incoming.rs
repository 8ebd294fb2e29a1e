//! Counts the connections of clients, of other nodes and of the private ports.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::RwLock;
use tokio_util::task::TaskTracker;

use crate::{outgoing, shares};

static CLIENTS: RwLock<Vec<TaskTracker>> = RwLock::new(Vec::new());
/// Links and visits that take clients' places.
static LINKS: AtomicUsize = AtomicUsize::new(0);
static FURTHER_VISITS: AtomicUsize = AtomicUsize::new(0);

/// Each of the tracker's tokens stands for a client's connection.
pub fn serve_clients() -> TaskTracker {
    let connections = TaskTracker::new();
    CLIENTS.write().push(connections.clone());
    connections
}

/// How many connections clients may have now. What they have lent comes back as they need it.
pub fn most_clients() -> usize {
    before_loans().saturating_sub(outgoing::borrowed())
}

fn before_loans() -> usize {
    let others = LINKS.load(Relaxed).saturating_sub(shares().links) + FURTHER_VISITS.load(Relaxed);
    shares().clients.saturating_sub(others)
}

pub(crate) fn unused_by_clients() -> usize {
    before_loans().saturating_sub(CLIENTS.read().iter().map(TaskTracker::len).sum())
}

/// A connection with a node of this cluster. It is never refused.
pub struct Link(());

impl Link {
    pub fn count() -> Self {
        LINKS.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        LINKS.fetch_sub(1, Relaxed);
    }
}

/// A connection to a private port that may be anybody's.
pub struct Visit(Option<Arc<()>>);

impl Visit {
    /// `port` is the listener's own, and counts its visits. Beyond its share, all ports together may
    /// take half of what clients leave free.
    pub fn admit(port: &Arc<()>) -> Option<Self> {
        if Arc::strong_count(port) <= shares().visits {
            return Some(Self(Some(port.clone())));
        }
        let free = unused_by_clients().saturating_sub(outgoing::borrowed());
        if FURTHER_VISITS.load(Relaxed) >= free {
            return None;
        }
        FURTHER_VISITS.fetch_add(1, Relaxed);
        Some(Self(None))
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        if self.0.is_none() {
            FURTHER_VISITS.fetch_sub(1, Relaxed);
        }
    }
}
