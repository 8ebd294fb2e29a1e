//! Runs a [queue](crate::queue): it keeps the time, sends the probes and wakes the waiters.
//!
//! Each worker has one gate for its clients' requests, each partition one for its commands, and
//! each store one for the reads that give way. Deliveries, Raft, the feed and fences pass none, and so come first.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use halyard_health::{Meter, wait_for_a_thread};
use halyard_model::{Error, Result};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot},
    task::yield_now,
    time::{Instant, timeout},
};

use crate::{
    Claim, Class,
    context::CONTEXT,
    queue::{Arrival, Place, Queue},
};

/// At all of its gates together, for a request whose turn comes much later than was predicted.
pub const LONGEST_WAIT: Duration = Duration::from_secs(5);

type Probe = Box<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

#[derive(Clone)]
pub struct Gate(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    /// Ends when the work that was ready at its start has had a thread.
    probe: Probe,
    /// How many have left the line behind the gate, and how many have joined it.
    line: [AtomicU64; 2],
    line_moved: Notify,
    /// Is told how long writes wait here, unless they are only a burst.
    meter: Option<Arc<Meter>>,
}

impl Gate {
    pub fn new(seed: u64, meter: Option<Arc<Meter>>) -> Self {
        Self::probing(seed, meter, Box::new(|| wait_for_a_thread().boxed()))
    }

    fn probing(seed: u64, meter: Option<Arc<Meter>>, probe: Probe) -> Self {
        let queue = Mutex::new(Queue::new(Instant::now(), threads(), seed));
        let (line, line_moved) = Default::default();
        Self(Arc::new(Shared { queue, probe, line, line_moved, meter }))
    }

    /// For work that stands in a line of its own behind the gate, as a partition's commands do: so
    /// many have `begun` in all, and so many are `ready` to. A probe waits there too.
    pub fn note_line(&self, begun: u64, ready: usize) {
        self.0.line[0].store(begun, Relaxed);
        self.0.line[1].store(begun + ready as u64, Relaxed);
        self.0.line_moved.notify_one();
    }

    /// The same, for a line that nobody counts. Work stands in it until the result is dropped.
    pub fn join_line(&self) -> InLine {
        self.0.line[1].fetch_add(1, Relaxed);
        InLine(self.clone())
    }

    pub(crate) fn note_answers_wait(&self, wait: Duration) {
        self.0.queue.lock().pace.answers_wait = wait;
    }

    /// Lets the work in if it need not wait. Otherwise nothing has happened.
    pub fn try_enter(&self, claim: Claim) -> bool {
        self.with_queue(|queue, now| queue.try_start(now, claim))
    }

    /// Returns whether the work had to wait.
    pub async fn enter(&self, claim: Claim) -> Result<bool> {
        self.enter_within(claim, LONGEST_WAIT).await
    }

    /// The same, for work that has only so much of its wait left.
    pub async fn enter_within(&self, claim: Claim, patience: Duration) -> Result<bool> {
        let class = claim.class.name();
        let count = |when| count_refusal(claim.class, when);
        let arrived = self.arrive(claim, true).inspect_err(|_| count("at once"))?;
        let Some(mut waiter) = arrived else { return Ok(false) };
        let began = Instant::now();
        let called = Box::pin(timeout(patience, &mut waiter.called)).await;
        if called == Ok(Ok(())) {
            metrics::histogram!("halyard_queue_wait_seconds", "class" => class)
                .record(began.elapsed());
            return Ok(true);
        }
        count(if called.is_ok() { "displaced" } else { "timed out" });
        Err(self.0.queue.lock().refusal(Instant::now(), waiter.place))
    }

    /// For work that would only come again if it were refused. The caller bounds how many wait.
    pub async fn wait_for_turn(&self, claim: Claim) {
        if let Ok(Some(mut waiter)) = self.arrive(claim, false) {
            _ = (&mut waiter.called).await;
        }
    }

    /// For work that could not be told in advance.
    pub(crate) fn charge(&self, claim: Claim, work: u32) {
        self.0.queue.lock().charge(claim, work);
    }

    fn arrive(&self, claim: Claim, may_be_refused: bool) -> Result<Option<Waiter<'_>>> {
        let mut called = None;
        let listen = || {
            let (call, listening) = oneshot::channel();
            called = Some(listening);
            call
        };
        match self.with_queue(|queue, now| queue.arrive(now, claim, may_be_refused, listen)) {
            Arrival::Started => Ok(None),
            Arrival::Waits(place) => Ok(called.map(|called| Waiter { gate: self, place, called })),
            Arrival::Refused(error) => Err(error),
        }
    }

    /// Arrivals send the probes, so an idle node is never woken for one.
    fn with_queue<T>(&self, arrive: impl FnOnce(&mut Queue, Instant) -> T) -> T {
        let (mut queue, now) = (self.0.queue.lock(), Instant::now());
        let (outcome, probes) = (arrive(&mut queue, now), queue.pace.begins_probe(now));
        drop(queue);
        if probes {
            tokio::spawn(self.0.clone().run_rounds());
        }
        outcome
    }
}

impl Shared {
    /// For as long as each round starts enough work to need another.
    async fn run_rounds(self: Arc<Self>) {
        loop {
            // The sockets and the loop that answers polls get their turn in each round.
            yield_now().await;
            (self.probe)().await;
            let [begun, joined] = &self.line;
            let (ahead, in_line_since) = (joined.load(Relaxed), Instant::now());
            while begun.load(Relaxed) < ahead.min(joined.load(Relaxed)) {
                self.line_moved.notified().await;
            }
            if !self.end_round(in_line_since) {
                return;
            }
        }
    }

    /// Returns whether another has begun.
    fn end_round(&self, in_line_since: Instant) -> bool {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        if let Some(meter) = &self.meter {
            meter.note_wait(now - in_line_since + queue.lasting_wait_of_writes(now));
        }
        queue.end_round(now);
        queue.pace.begins_probe(now)
    }
}

pub struct InLine(Gate);

impl Drop for InLine {
    fn drop(&mut self) {
        self.0.0.line[0].fetch_add(1, Relaxed);
        self.0.0.line_moved.notify_one();
    }
}

struct Waiter<'a> {
    gate: &'a Gate,
    place: Place,
    called: oneshot::Receiver<()>,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.gate.0.queue.lock().withdraw(self.place);
    }
}

pub(crate) fn threads() -> u32 {
    Handle::try_current().map_or(1, |it| it.metrics().num_workers()) as u32
}

pub(crate) fn count_refusal(class: Class, when: &'static str) {
    metrics::counter!("halyard_queue_refusals_total", "class" => class.name(), "when" => when)
        .increment(1);
}

/// The delays differ, so that those who were refused together do not return together.
pub fn overloaded() -> Error {
    let drawn = CONTEXT.try_with(|context| context.resources.draw());
    Error::Overloaded { retry_after_ms: 999 - drawn.unwrap_or_default() % 500 }
}

#[cfg(test)]
mod tests;
