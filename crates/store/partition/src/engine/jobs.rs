//! Runs the jobs that ordered commits left behind: one owner's in order, and owners side by side.
//! A queue of jobs that [run apart](crate::Job::RUNS_APART) counts here as an owner of its own.
//!
//! A job stays in its table until a later commit deletes it, so a new leader finds it again.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use halyard_model::{CommitNo, Frontier, Result};
use halyard_protocol::Stamp;
use tokio::task::JoinSet;

use super::{Store, turns::Caller};
use crate::{
    Row, Rows,
    ledger::{JOBS, QueuedJob},
    rows::Change,
};

const OWNERS_RUNNING_MAX: usize = 512;
const JOBS_PER_RUN: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// A reply that waits for its owner's jobs up to a commit.
pub type Held = (CommitNo, Caller, Bytes);

#[derive(Default)]
pub struct Jobs {
    /// Every owner that is due or running.
    held: HashMap<Arc<str>, Vec<Held>>,
    due: VecDeque<Arc<str>>,
    running: JoinSet<(Arc<str>, Vec<Change>)>,
}

impl Jobs {
    pub fn wake(&mut self, owner: Arc<str>, reply: Option<Held>) {
        let held = self.held.entry(owner.clone()).or_insert_with(|| {
            self.due.push_back(owner);
            Vec::new()
        });
        held.extend(reply);
    }

    pub fn can_start(&self) -> bool {
        !self.due.is_empty() && self.running.len() < OWNERS_RUNNING_MAX
    }

    /// The owner whose jobs the caller must now [start](Self::start).
    pub fn take_due(&mut self) -> Option<Arc<str>> {
        self.can_start().then(|| self.due.pop_front())?
    }

    /// Starts `owner`'s jobs, as far as the commit `ordered`.
    pub fn start(
        &mut self,
        store: &Store,
        owner: Arc<str>,
        rows: &Rows,
        ordered: CommitNo,
        log: Result<Arc<Frontier>>,
    ) {
        let queued = JOBS.range(rows, (&*owner, CommitNo(0))..=(&*owner, ordered));
        let jobs: Vec<_> = queued.take(JOBS_PER_RUN).collect();
        let mut held = self.held.remove(&owner).unwrap_or_default();
        let is_done = |(commit, ..): &mut Held| jobs.first().is_none_or(|job| job.commit > *commit);
        for (_, caller, reply) in held.extract_if(.., is_done) {
            drop(caller.send(Ok(reply)));
        }
        if !jobs.is_empty() {
            self.held.insert(owner.clone(), held);
            let store = store.clone();
            self.running.spawn(async move { (owner, run(&store, jobs, log).await) });
        }
    }

    /// Waits for a run to end. The caller commits the deletions before it starts another.
    pub async fn finished(&mut self) -> Option<(Arc<str>, Vec<Change>)> {
        let (owner, deletions) = self.running.join_next().await?.ok()?;
        self.due.push_back(owner.clone());
        Some((owner, deletions))
    }
}

async fn run(
    store: &Store,
    jobs: Vec<Row<(String, CommitNo, u32), QueuedJob>>,
    log: Result<Arc<Frontier>>,
) -> Vec<Change> {
    let mut deletions = Vec::new();
    for Row { key, value: QueuedJob { name, job }, .. } in jobs {
        let attempt = async {
            let stamp = Stamp::of_commit(key.1, &*log.clone()?);
            store.0.builder.jobs[name.as_str()](store.0.cluster.clone(), stamp, &job).await
        };
        match attempt.await {
            Ok(()) => {}
            Err(error) if error.is_refusal() => tracing::warn!(name, %error, "a job was refused"),
            Err(error) => {
                tracing::debug!(name, %error, "a job will be tried again");
                metrics::counter!("halyard_partition_job_retries_total").increment(1);
                tokio::time::sleep(RETRY_PAUSE).await;
                break;
            }
        }
        deletions.push(JOBS.change(key, None));
    }
    deletions
}
