//! Runs the jobs that ordered commits left behind: one owner's in order, and owners side by side.
//! A queue of jobs that [run apart](crate::Job::RUNS_APART) counts here as an owner of its own.
//!
//! A job stays in its table until a later commit deletes it, so a new leader finds it again.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures::future::BoxFuture;
use halyard_model::{CommitNo, Frontier, Result};
use halyard_protocol::Stamp;
use itertools::Itertools;
use tokio::{
    sync::oneshot,
    task::{AbortHandle, JoinSet},
    time::timeout,
};

use super::Store;
use crate::{
    Row, Rows,
    ledger::{JOBS, QueuedJob},
    rows::Change,
};

const OWNERS_RUNNING_MAX: usize = 512;
/// A run that takes longer waits for something, such as a dead partition, and gives up its place.
const LONGEST_IN_PLACE: Duration = Duration::from_millis(500);
const JOBS_PER_RUN: usize = 64;
/// Of one queue. The oldest is given up for a new one.
const MOST_AHEAD: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// A reply that waits for its owner's jobs up to a commit.
pub type Held = (CommitNo, oneshot::Sender<()>);

type Queued = Row<(String, CommitNo, u32), QueuedJob>;
type Run = BoxFuture<'static, Vec<Change>>;
/// A run's deletions, or the run itself if it has not ended.
type Progress = Result<Vec<Change>, Run>;

#[derive(Default)]
pub struct Jobs {
    /// Every owner that is due or running.
    held: HashMap<Arc<str>, Vec<Held>>,
    due: VecDeque<Arc<str>>,
    running: JoinSet<(Arc<str>, Progress)>,
    waiting: JoinSet<(Arc<str>, Vec<Change>)>,
    /// Every owner that has got no job done since a run gave up its place.
    stuck: HashMap<Arc<str>, Ahead>,
    /// Those of them with jobs that have yet to be looked at.
    grown: VecDeque<Arc<str>>,
}

/// The attempts that [run ahead](crate::Job::RUNS_AHEAD) of one queue. Dropping this ends them.
#[derive(Default)]
struct Ahead {
    /// The first commit whose jobs have not been looked at.
    unseen: Option<CommitNo>,
    attempts: JoinSet<Result<()>>,
    oldest_first: VecDeque<AbortHandle>,
}

impl Jobs {
    pub fn wake(&mut self, owner: Arc<str>, reply: Option<Held>) {
        if self.stuck.contains_key(&owner) {
            self.grown.push_back(owner.clone());
        }
        let held = self.held.entry(owner.clone()).or_insert_with(|| {
            self.due.push_back(owner);
            Vec::new()
        });
        held.retain(|(_, caller)| !caller.is_closed());
        held.extend(reply);
    }

    pub fn has_work(&self) -> bool {
        self.can_start() || !self.grown.is_empty()
    }

    fn can_start(&self) -> bool {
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
        for (_, caller) in held.extract_if(.., is_done) {
            _ = caller.send(());
        }
        if jobs.is_empty() {
            self.stuck.remove(&owner);
        } else {
            self.held.insert(owner.clone(), held);
            let store = store.clone();
            self.spawn(owner, Box::pin(async move { run(&store, jobs, log).await }));
        }
    }

    /// The owner whose later jobs the caller must now [run ahead](Self::run_ahead).
    pub fn take_stuck(&mut self) -> Option<Arc<str>> {
        self.grown.pop_front()
    }

    pub fn run_ahead(
        &mut self,
        store: &Store,
        owner: &str,
        rows: &Rows,
        ordered: CommitNo,
        log: Result<Arc<Frontier>>,
    ) {
        let ahead = self.stuck.get_mut(owner).filter(|ahead| ahead.unseen <= Some(ordered));
        let Some(ahead) = ahead else { return };
        let from = ahead.unseen.replace(CommitNo(ordered.0 + 1));
        let unseen = JOBS.range(rows, (owner, from.unwrap_or_default())..=(owner, ordered));
        let may_pass =
            |job: &Queued| store.0.builder.jobs_that_run_ahead.contains(&&*job.value.name);
        // The queue's first job has its turn.
        let passing = unseen.skip(from.is_none().into()).filter(may_pass);
        let mut passing = passing.tail(MOST_AHEAD).peekable();
        while let Some(job) = passing.next() {
            if passing.peek().is_some_and(|next| merge(store, &job, next)) {
                continue;
            }
            if ahead.oldest_first.len() == MOST_AHEAD {
                ahead.oldest_first.pop_front().inspect(AbortHandle::abort);
            }
            let (store, log) = (store.clone(), log.clone());
            let attempt = ahead.attempts.spawn(async move { attempt(&store, &job, log).await });
            ahead.oldest_first.push_back(attempt);
        }
        while ahead.attempts.try_join_next().is_some() {}
    }

    fn spawn(&mut self, owner: Arc<str>, mut run: Run) {
        self.running.spawn(async move {
            let deletions = timeout(LONGEST_IN_PLACE, &mut run).await;
            (owner, deletions.map_err(|_| run))
        });
    }

    /// Waits for a run to end or to give up its place. The caller commits the deletions before it
    /// starts another.
    pub async fn finished(&mut self) -> Option<(Arc<str>, Vec<Change>)> {
        let (owner, deletions) = tokio::select! {
            Some(ended) = self.waiting.join_next() => ended.ok()?,
            Some(ended) = self.running.join_next() => match ended.ok()? {
                (owner, Ok(deletions)) => (owner, deletions),
                (owner, Err(run)) => {
                    let waiter = owner.clone();
                    self.waiting.spawn(async move { (waiter, run.await) });
                    self.stuck.entry(owner.clone()).or_default();
                    self.grown.push_back(owner.clone());
                    return Some((owner, Vec::new()));
                }
            },
            else => return None,
        };
        if !deletions.is_empty() {
            self.stuck.remove(&owner);
        }
        self.due.push_back(owner.clone());
        Some((owner, deletions))
    }
}

fn merge(store: &Store, Row { value: one, .. }: &Queued, Row { value: next, .. }: &Queued) -> bool {
    (&one.name, &one.job) == (&next.name, &next.job)
        && store.0.builder.merging_jobs.contains(&one.name.as_str())
}

async fn attempt(store: &Store, queued: &Queued, log: Result<Arc<Frontier>>) -> Result<()> {
    let (stamp, QueuedJob { name, job, payer }) =
        (Stamp::of_commit(queued.key.1, &*log?), &queued.value);
    let run = store.0.builder.jobs[name.as_str()](store.0.cluster.clone(), stamp, job);
    halyard_cluster::paid_by(payer.get().cloned().flatten(), run).await
}

async fn run(store: &Store, jobs: Vec<Queued>, log: Result<Arc<Frontier>>) -> Vec<Change> {
    let mut deletions = Vec::new();
    for equals in jobs.chunk_by(|one, next| merge(store, one, next)) {
        let last = &equals[equals.len() - 1];
        let name = &last.value.name;
        match attempt(store, last, log.clone()).await {
            Ok(()) => {}
            Err(error) if error.is_refusal() => tracing::warn!(name, %error, "a job was refused"),
            Err(error) => {
                tracing::debug!(name, %error, "a job will be tried again");
                metrics::counter!("halyard_partition_job_retries_total").increment(1);
                tokio::time::sleep(RETRY_PAUSE).await;
                break;
            }
        }
        deletions.extend(equals.iter().map(|row| JOBS.change(&row.key, None)));
    }
    deletions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn runs_that_hang_give_up_their_places_and_their_owners_start_no_second() {
        let mut jobs = Jobs::default();
        (0..=OWNERS_RUNNING_MAX).for_each(|nth| jobs.wake(nth.to_string().into(), None));
        while let Some(owner) = jobs.take_due() {
            jobs.spawn(owner, Box::pin(std::future::pending()));
        }
        jobs.wake("0".into(), None);
        timeout(Duration::from_secs(1), async { while jobs.finished().await.is_some() {} })
            .await
            .unwrap_err();
        assert_eq!(jobs.take_due(), Some(OWNERS_RUNNING_MAX.to_string().into()));
        assert_eq!(jobs.take_due(), None);
    }
}
