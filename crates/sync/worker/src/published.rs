//! The frontier as of which answers are made, and how fresh it is known to be.
//!
//! An answer must follow a fence that began after its request arrived, but any such fence will do.
//! So a poll with nothing to say parks without one, and usually finds on waking that one has passed.
//! Fences go by the number of their ask, so one serves all who came until it left this node.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    task::Waker,
    time::Duration,
};

use arc_swap::{ArcSwap, Guard};
use halyard_cluster::IfStalled;
use halyard_model::{Epoch, Error, Frontier, Position, Result};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use crate::Backend;

/// How long a request waits for the worker to take in records that the node already has.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(5);

pub struct Published {
    /// Everyone here knows which bodies up to it they are due.
    frontier: ArcSwap<Frontier>,
    moved: Notify,
    asks_sent: Arc<AtomicU64>,
    /// The latest ticket whose fence the frontier has reached.
    fence_passed: AtomicU64,
    passed: Notify,
    /// The latest ticket of a poll that parked without a fence.
    parked_with: AtomicU64,
    parked: Notify,
    awaiting: Mutex<Awaiting>,
}

/// Polls that have news, and lack only their fence.
#[derive(Default)]
struct Awaiting {
    polls: Vec<(Ticket, Waker)>,
    /// The latest ticket whose fence has passed, or whose unhurried one has failed.
    ended: u64,
}

/// The number of the first ask to leave after a request arrived.
#[derive(Clone, Copy, Default)]
pub struct Ticket(u64);

impl Published {
    pub fn new(frontier: Arc<Frontier>, asks_sent: Arc<AtomicU64>) -> Self {
        Self {
            frontier: ArcSwap::new(frontier),
            moved: Notify::new(),
            asks_sent,
            passed: Notify::new(),
            fence_passed: AtomicU64::new(0),
            parked_with: AtomicU64::new(0),
            parked: Notify::new(),
            awaiting: Mutex::default(),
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
        Ticket(self.asks_sent.load(SeqCst) + 1)
    }

    /// Waits until the frontier includes everything that was ordered before `ticket` was taken.
    pub async fn pass(
        &self,
        backend: &impl Backend,
        ticket: Ticket,
        if_stalled: IfStalled,
    ) -> Result<()> {
        if self.has_passed(ticket) {
            return Ok(());
        }
        let own = async {
            let ticket = self.ticket();
            self.note_fence(ticket, &*backend.fresh(if_stalled).await?).await
        };
        // One that has left already is sooner, but may be unhurried, or fail.
        let earlier = async {
            while let passed = self.passed.notified()
                && !self.has_passed(ticket)
            {
                passed.await;
            }
        };
        tokio::select! {
            biased;
            passed = own => passed,
            () = earlier => Ok(()),
        }
    }

    /// If this fails, each poll tries for itself before it answers.
    pub async fn pass_unhurried(&self, backend: &impl Backend, ticket: Ticket) {
        let newest = self.ticket();
        if !self.has_passed(ticket)
            && let Some(fence) = backend.fresh_unhurried().await
        {
            _ = self.note_fence(newest, &fence).await;
        }
        self.end_waits(ticket);
    }

    /// Or when the fence has failed. Returns false, having done nothing, if either has happened already.
    pub fn wake_when_passed(&self, ticket: Ticket, waker: &Waker) -> bool {
        let mut awaiting = self.awaiting.lock();
        let waits = awaiting.ended < ticket.0;
        if waits {
            awaiting.polls.push((ticket, waker.clone()));
            self.pass_later(ticket);
        }
        waits
    }

    fn end_waits(&self, upto: Ticket) {
        let Awaiting { polls, ended } = &mut *self.awaiting.lock();
        *ended = upto.0.max(*ended);
        polls.extract_if(.., |(ticket, _)| ticket.0 <= upto.0).for_each(|(_, waker)| waker.wake());
    }

    pub fn has_passed(&self, ticket: Ticket) -> bool {
        self.fence_passed.load(SeqCst) >= ticket.0
    }

    /// `fence` must have begun after `ticket` was taken.
    async fn note_fence(&self, ticket: Ticket, fence: &Frontier) -> Result<()> {
        self.reach(fence.epoch, fence.position).await?;
        if self.fence_passed.fetch_max(ticket.0, SeqCst) < ticket.0 {
            self.passed.notify_waiters();
            self.end_waits(ticket);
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
        reached.map_err(|_| Error::unavailable("this sync node is behind the log"))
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
