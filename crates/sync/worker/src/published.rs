//! The frontier as of which answers are made, and how fresh it is known to be.
//!
//! An answer must follow a fence that began after its request arrived, but any such fence will do.
//! So a poll with nothing to say parks without one, and usually finds on waking that one has passed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use arc_swap::{ArcSwap, Guard};
use halyard_model::{Epoch, Error, Frontier, Position, Result};
use tokio::{sync::Notify, time::timeout};

use crate::Backend;

/// How long a request waits for the worker to take in records that the node already has.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(5);

pub struct Published {
    /// Everyone here knows which bodies up to it they are due.
    frontier: ArcSwap<Frontier>,
    moved: Notify,
    fences_begun: AtomicU64,
    /// The number of the latest fence that the frontier has reached.
    fence_passed: AtomicU64,
    /// The latest ticket of a poll that parked without a fence.
    parked_with: AtomicU64,
    parked: Notify,
}

/// The number of the first fence to begin after a request arrived.
#[derive(Clone, Copy)]
pub struct Ticket(u64);

impl Published {
    pub fn new(frontier: Arc<Frontier>) -> Self {
        Self {
            frontier: ArcSwap::new(frontier),
            moved: Notify::new(),
            fences_begun: AtomicU64::new(0),
            fence_passed: AtomicU64::new(0),
            parked_with: AtomicU64::new(0),
            parked: Notify::new(),
        }
    }

    pub fn now(&self) -> Guard<Arc<Frontier>> {
        self.frontier.load()
    }

    pub fn set(&self, frontier: Arc<Frontier>) {
        self.frontier.store(frontier);
        self.moved.notify_waiters();
    }

    pub fn ticket(&self) -> Ticket {
        Ticket(self.fences_begun.load(SeqCst) + 1)
    }

    /// Waits until the frontier includes everything that was ordered before `ticket` was taken.
    pub async fn pass(&self, backend: &impl Backend, ticket: Ticket) -> Result<()> {
        if self.fence_passed.load(SeqCst) < ticket.0 {
            let number = self.fences_begun.fetch_add(1, SeqCst) + 1;
            let fence = backend.fresh().await?;
            self.reach(fence.epoch, fence.position).await?;
            self.fence_passed.fetch_max(number, SeqCst);
        }
        Ok(())
    }

    /// Waits until the frontier includes `position`.
    pub async fn reach(&self, epoch: Epoch, position: Position) -> Result<()> {
        let is_reached = || {
            let now = self.now();
            now.epoch == epoch && now.position >= position
        };
        if is_reached() {
            return Ok(());
        }
        let reaching = async {
            while let moved = self.moved.notified()
                && !is_reached()
            {
                moved.await;
            }
        };
        let reached = Box::pin(timeout(CATCH_UP_LIMIT, reaching)).await;
        reached.map_err(|_| Error::unavailable("this worker is behind the log"))
    }

    /// Asks for `ticket` to be passed soon, with nobody waiting for it.
    pub fn pass_later(&self, ticket: Ticket) {
        if self.parked_with.load(SeqCst) < ticket.0 {
            self.parked_with.fetch_max(ticket.0, SeqCst);
            self.parked.notify_one();
        }
    }

    /// Waits for a call of [`Self::pass_later`].
    pub async fn next_to_pass(&self) -> Ticket {
        self.parked.notified().await;
        Ticket(self.parked_with.load(SeqCst))
    }
}
