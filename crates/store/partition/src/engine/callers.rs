//! Who waits for a command's outcome. The leader's loop writes a node's reply itself, so a command
//! has no task of its own, and a beat's replies to one node leave in one packet.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use halyard_budget::Holding;
use halyard_cluster::{Cluster, unless};
use halyard_model::{Error, Result};
use halyard_protocol::Declined;
use halyard_wire::{Replier, Verbatim};
use tokio::{sync::oneshot, time::timeout};

/// By then the caller has gone, and the call would only fill its connection.
const LONGEST_WAIT_FOR_JOBS: Duration = Duration::from_secs(10);
const BRIEF_WAIT_FOR_JOBS: Duration = Duration::from_millis(700);

/// The reply to a command whose commit has its position.
pub struct Paid {
    pub encoded: Bytes,
    /// The reply must not leave before this has come.
    pub jobs_done: Option<oneshot::Receiver<()>>,
}

pub enum Caller {
    /// The store's own work, such as a migration.
    Task(oneshot::Sender<Result<Paid>>),
    Node {
        call: Call,
        /// Among the partition's unanswered commands.
        _place: Holding,
        /// How long after its arrival it may still be [waiting](super::line) for its turn.
        patience: Duration,
    },
}

/// A [`Write`](halyard_protocol::Write). If it is dropped unanswered, its outcome is [in doubt](in_doubt).
pub struct Call {
    replier: Option<Replier>,
    started: Instant,
    took: metrics::Histogram,
    /// Present if its [jobs may follow](halyard_protocol::Command::JOBS_MAY_FOLLOW) the reply.
    cluster: Option<Cluster>,
}

/// Not `Elsewhere`, which would tell the caller that nothing happened.
pub fn in_doubt() -> Error {
    Error::unavailable("the leader changed during the write")
}

impl Caller {
    pub fn task() -> (Self, oneshot::Receiver<Result<Paid>>) {
        let (caller, reply) = oneshot::channel();
        (Self::Task(caller), reply)
    }

    /// The store's own work has none, and is never refused.
    pub fn deadline(&self) -> Option<tokio::time::Instant> {
        match self {
            Self::Task(_) => None,
            Self::Node { call, patience, .. } => Some((call.started + *patience).into()),
        }
    }

    /// When another node's call arrived.
    pub fn came(&self) -> Option<tokio::time::Instant> {
        match self {
            Self::Task(_) => None,
            Self::Node { call, .. } => Some(call.started.into()),
        }
    }

    pub fn answer(self, outcome: Result<Paid>) {
        match (self, outcome) {
            (Self::Task(task), outcome) => drop(task.send(outcome)),
            (Self::Node { call, .. }, Err(error)) => call.decline(Declined::Failed(error)),
            (Self::Node { call, .. }, Ok(Paid { encoded, jobs_done: None })) => {
                call.succeed(encoded)
            }
            // It gives up its place: the jobs may wait for another partition, and this one is done.
            (Self::Node { call, .. }, Ok(Paid { encoded, jobs_done: Some(done) })) => {
                tokio::spawn(call.succeed_after(done, encoded));
            }
        }
    }
}

impl Call {
    pub fn new(replier: Replier, took: metrics::Histogram, cluster: Option<Cluster>) -> Self {
        Self { replier: Some(replier), started: Instant::now(), took, cluster }
    }

    pub fn decline(mut self, why: Declined) {
        self.send(|| Err(why));
    }

    fn succeed(mut self, encoded: Bytes) {
        self.took.record(self.started.elapsed());
        self.send(|| Ok(Verbatim(encoded)));
    }

    async fn succeed_after(self, jobs_done: oneshot::Receiver<()>, encoded: Bytes) {
        let may_follow = || {
            self.started.elapsed() > BRIEF_WAIT_FOR_JOBS
                && self.cluster.as_ref().is_some_and(Cluster::is_any_down)
        };
        let done = unless(may_follow, jobs_done).map(|done| done.unwrap_or(Ok(())));
        let failure = match timeout(LONGEST_WAIT_FOR_JOBS, done).await {
            Ok(Ok(())) => return self.succeed(encoded),
            Ok(Err(_)) => in_doubt(),
            Err(_) => Error::unavailable("the write waits for another partition"),
        };
        self.decline(Declined::Failed(failure));
    }

    fn send(&mut self, reply: impl FnOnce() -> Result<Verbatim<Bytes>, Declined>) {
        if let Some(replier) = self.replier.take() {
            replier.send(reply());
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.send(|| Err(Declined::Failed(in_doubt())));
    }
}
