//! Admits work by queueing delay. Each worker has a gate for writes and one for reads, and each
//! partition one for commands. Deliveries, Raft, the feed and fences pass none, and so come first.

use std::{pin::pin, time::Duration};

use halyard_model::{Error, Result};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use crate::{
    Party,
    queue::{Arrival, Place, Queue, Started},
    ranks::ROUND,
};

/// The queueing delay that is allowed. A write passes several nodes, which each carry most when
/// their batches are full, so a shorter one costs goodput.
const WRITES_TARGET: Duration = Duration::from_millis(150);
/// Reads close their gate first, and so give way to writes.
const READS_TARGET: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A gate holds the backlog of a wait that is no longer than this.
pub(crate) const FAILOVER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Claim {
    pub party: Party,
    /// An ordinary message is 1.
    pub work: u32,
    /// It lets messages and state pass, and is refused before them.
    pub gives_way: bool,
}

pub struct Gate(Mutex<Queue<oneshot::Sender<Started>>>);

/// The work is under way until this is dropped.
pub struct Pass<'a> {
    gate: &'a Gate,
    pub(crate) claim: Claim,
    /// `None` once it has stepped aside.
    started: Option<Started>,
    pub has_waited: bool,
    pub(crate) is_done: bool,
}

impl Gate {
    pub fn for_writes() -> Self {
        Self(Mutex::new(Queue::new(Instant::now(), WRITES_TARGET)))
    }

    pub(crate) fn for_reads() -> Self {
        Self(Mutex::new(Queue::new(Instant::now(), READS_TARGET)))
    }

    pub(crate) fn has_waiters(&self) -> bool {
        self.0.lock().has_waiters()
    }

    /// For an overload that is known to end. For a while, ordinary writes wait for
    /// this long instead of being refused. So they go in order, and as soon as there is room.
    pub fn be_patient(&self, longest_wait: Duration) {
        self.0.lock().be_patient(Instant::now(), longest_wait);
    }

    pub(crate) fn note_outage(&self) {
        self.0.lock().outage = Some(Instant::now());
    }

    pub(crate) fn patience(&self) -> Option<Duration> {
        self.0.lock().patience(Instant::now())
    }

    pub async fn enter(&self, claim: Claim) -> Result<Pass<'_>> {
        let mut called = None;
        let listen = || {
            let (call, listening) = oneshot::channel();
            called = Some(listening);
            call
        };
        let arrival = self.0.lock().arrive(Instant::now(), claim, listen);
        let (started, has_waited) = match arrival {
            Arrival::Started(started) => (Some(started), false),
            Arrival::Waits(place) => {
                let called = called.expect("whoever has a place listens");
                (Box::pin(Waiter { gate: self, place, called }.wait()).await, true)
            }
            Arrival::Refused => (None, false),
        };
        let started = started.ok_or_else(|| self.0.lock().refusal(Instant::now(), claim))?;
        Ok(Pass { gate: self, claim, started: Some(started), has_waited, is_done: true })
    }

    /// Starts all waiters that there is room for, after `finished` has made some.
    fn advance(&self, finished: Option<(&Started, bool)>) {
        let (mut queue, now) = (self.0.lock(), Instant::now());
        finished.inspect(|(started, is_done)| queue.finish(now, started, *is_done));
        while let Some((started, call)) = queue.next(now) {
            // A waiter withdraws before it stops listening.
            _ = call.send(started);
        }
    }
}

impl Pass<'_> {
    /// For work that could not be told in advance.
    pub fn charge(&self, work: u32) {
        self.gate.0.lock().ranks.charge(self.claim, work.into());
    }

    /// Gives up its place. What it takes from here on says nothing about a queue.
    pub fn step_aside(&mut self) {
        if let Some(started) = self.started.take() {
            self.gate.advance(Some((&started, false)));
        }
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        if let Some(started) = &self.started {
            self.gate.advance(Some((started, self.is_done)));
        }
    }
}

struct Waiter<'a> {
    gate: &'a Gate,
    place: Place,
    called: oneshot::Receiver<Started>,
}

impl Waiter<'_> {
    async fn wait(mut self) -> Option<Started> {
        let began = Instant::now();
        while began.elapsed() < self.gate.patience().unwrap_or(LONGEST_WAIT) {
            match timeout(ROUND, &mut self.called).await {
                Ok(called) => return called.ok(),
                // Everything that is under way may hang.
                Err(_) => self.gate.advance(None),
            }
        }
        None
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.gate.0.lock().withdraw(self.place);
        if let Ok(unused) = self.called.try_recv() {
            self.gate.advance(Some((&unused, false)));
        }
    }
}

/// For work that may wait for a group that is down without being told so. It steps aside once it
/// has outlasted a failover.
pub async fn aside_if_slow<T>(work: impl Future<Output = T>, step_aside: impl FnOnce()) -> T {
    let mut work = pin!(work);
    if let Ok(done) = timeout(FAILOVER, &mut work).await {
        return done;
    }
    step_aside();
    work.await
}

/// The delays differ, so that those who were refused together do not return together.
pub fn overloaded() -> Error {
    Error::Overloaded { retry_after_ms: rand::random_range(500..1000) }
}

#[cfg(test)]
mod tests;
