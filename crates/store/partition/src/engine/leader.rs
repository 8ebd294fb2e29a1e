//! One task that owns everything a leader has decided and not yet answered.
//!
//! It lasts for one leadership. When that ends, or an entry fails, all of it is dropped: callers
//! are sent elsewhere, and the next leader starts again from the applied rows.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{FuturesOrdered, FuturesUnordered},
};
use halyard_budget::contain;
use halyard_model::{CommitNo, Error, Format, Parcel, ParcelId, Result};
use halyard_replica::{Leadership, ProposeError, erasure_wait};
use halyard_schedule::Beats;
use itertools::Itertools;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinError,
    time::{Instant, Interval, MissedTickBehavior, interval, sleep_until},
};

use super::{
    Store,
    bursts::Bursts,
    callers::Paid,
    hosting::Hosted,
    jobs::Jobs,
    machine,
    outbox::Outbox,
    pipeline::{Consequences, Owed, Pipeline, Prepared},
    serve::overloaded,
    turns::{Task, Turns},
};
use crate::{
    Rows, THIS_COMMIT, Txn,
    halves::Halves,
    hashes,
    ledger::{COMMITS, HEAD, JOBS, REPLIES, Reply},
    memo::{Memo, Memos},
    migration::PARTITION_ITSELF,
    rows::{Applied, Change},
    staging::DEFERRED,
    txn::{Draft, Pace, Verdict},
    undo::{self, Sweeper},
};

/// With one, a commit would wait for the rest of the previous round before starting its own.
const ENTRIES_IN_FLIGHT: usize = 2;
/// How long commands may run before the thread is offered to other tasks.
const SLICE: Duration = Duration::from_micros(500);
/// How many of a partition's commands may wait for the disk side by side.
const DECIDING_ASIDE_MAX: usize = 32;
/// Also the least time for which an ordered commit can be taken back.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Why leading stopped.
pub(super) type Stumble = &'static str;

struct Decided {
    task: Task,
    memo: Memo,
    /// An error if a quick run needs time, with its payer if it named one.
    outcome: Result<Outcome, Option<Arc<str>>>,
}

struct Outcome {
    commit: Option<Prepared>,
    queues: Vec<Arc<str>>,
    reply: Result<Reply>,
}

impl Outcome {
    fn reply(reply: Result<Reply>) -> Self {
        Self { commit: None, queues: Vec::new(), reply }
    }
}

/// While the cluster has beats, even a lone commit waits for one. It would get its position no sooner
/// otherwise, and so the store's partitions share their syncs and packets however few commits each has.
#[derive(Clone, Copy, PartialEq)]
enum NextEntry {
    Empty,
    /// Until this beat, unless it grows bulky.
    Gathering(Instant),
    Due,
}

impl NextEntry {
    fn is_due(self) -> bool {
        self == Self::Due || matches!(self, Self::Gathering(beat) if beat <= Instant::now())
    }

    async fn beat(self) {
        match self {
            Self::Gathering(beat) => sleep_until(beat).await,
            Self::Empty | Self::Due => std::future::pending().await,
        }
    }
}

pub(super) struct Leader<'a> {
    store: &'a Store,
    hosted: &'a Hosted,
    leadership: Leadership,
    turns: Turns,
    memos: Memos<'a>,
    deciding_slowly: FuturesUnordered<BoxFuture<'static, Decided>>,
    /// Quick commands that were expected to [wait for the disk](super::waits).
    deciding_aside: FuturesUnordered<BoxFuture<'a, Result<Decided, JoinError>>>,
    pipeline: Pipeline,
    /// As of the entry on which the pipeline builds.
    halves: Halves,
    /// Each gives `None` if its entry was lost or refused.
    replicating: FuturesOrdered<BoxFuture<'static, Option<Consequences>>>,
    next_entry: NextEntry,
    bursts: Bursts,
    outbox: Outbox,
    awaiting_position: VecDeque<(CommitNo, Owed)>,
    jobs: Jobs,
    sweeper: Sweeper,
    sweeps: Interval,
}

impl<'a> Leader<'a> {
    pub(super) async fn run(
        store: &'a Store,
        hosted: &'a Hosted,
        leadership: Leadership,
        tasks: &mut mpsc::UnboundedReceiver<Task>,
    ) -> Stumble {
        let mut leader = Self::resume(store, hosted, leadership);
        loop {
            if let Err(stumble) = leader.step(tasks).await {
                return stumble;
            }
        }
    }

    /// Takes up what earlier leaders left: records to resend, jobs to run and pieces to delete.
    fn resume(store: &'a Store, hosted: &'a Hosted, leadership: Leadership) -> Self {
        let rows = machine::rows(hosted.group.view().watched(), THIS_COMMIT);
        let head = HEAD.get(&rows, ()).unwrap_or_default();
        let mut outbox =
            Outbox::new(store.0.cluster.clone(), hosted.id, leadership.generation(), head.recorded);
        outbox.send((head.recorded.0 + 1..=head.commit.0).map(CommitNo).map(|commit| {
            let summary = COMMITS.get(&rows, commit).expect("unrecorded commits are recent");
            (summary.record(hosted.id, commit), None, None)
        }));
        let with_jobs = JOBS.scan(&rows, ()).map(|row| Arc::<str>::from(row.key.0)).dedup();
        let owed = with_jobs.map(|owner| Owed { queues: vec![owner.clone()], owner, reply: None });
        let mut sweeps = interval(erasure_wait(SWEEP_INTERVAL));
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            store,
            hosted,
            leadership,
            turns: Turns::default(),
            memos: store.0.memos.for_new_leader(),
            deciding_slowly: FuturesUnordered::new(),
            deciding_aside: FuturesUnordered::new(),
            pipeline: resume_pipeline(store, hosted, &rows),
            halves: rows.halves().clone(),
            replicating: FuturesOrdered::new(),
            next_entry: NextEntry::Empty,
            bursts: Bursts::default(),
            outbox,
            awaiting_position: owed.map(|owed| (head.commit, owed)).collect(),
            jobs: Jobs::default(),
            sweeper: Sweeper::after(head.commit),
            sweeps,
        }
    }

    async fn step(&mut self, tasks: &mut mpsc::UnboundedReceiver<Task>) -> Result<(), Stumble> {
        self.pay();
        let now = Instant::now();
        let burst = self.bursts.next.take_if(|burst| burst.begins <= now);
        if self.bursts.next.is_none() {
            std::iter::from_fn(|| tasks.try_recv().ok()).for_each(|task| self.turns.push(task));
        }
        if self.has_work() {
            self.work_for(burst.map_or(SLICE, |burst| burst.beat - burst.begins), now);
        }
        // A burst that was late must not miss its beat.
        if let Some(burst) = burst.filter(|_| self.next_entry == NextEntry::Empty)
            && !self.pipeline.is_empty()
        {
            self.next_entry = NextEntry::Gathering(burst.beat);
        }
        self.turns.show_to(&self.hosted.gate);
        self.propose()?;
        let (has_work, burst) = (self.has_work(), self.bursts.next.map(|burst| burst.begins));
        if has_work {
            tokio::task::yield_now().await;
        }
        tokio::select! {
            biased;
            Some(applied) = self.replicating.next() => {
                self.applied(applied.ok_or("an entry was lost or refused")?);
            }
            Some(ordered) = self.outbox.advance() => {
                let ordered = ordered.or(Err("the log has lost commits"))?;
                self.hosted.findings.note_ordered(&ordered);
                self.pipeline.record(&ordered.unrecorded);
            }
            Some(decided) = self.deciding_slowly.next() => {
                let _watched = self.store.0.host.disk().watch_reads();
                self.conclude(decided);
            }
            Some(decided) = self.deciding_aside.next() => {
                let _watched = self.store.0.host.disk().watch_reads();
                self.conclude(decided.or(Err("a command's thread has ended"))?);
            }
            Some((owner, deletions)) = self.jobs.finished() => self.commit_silently(owner, deletions),
            _ = self.sweeps.tick() => self.sweep_daily(),
            Some(task) = tasks.recv(), if burst.is_none() => self.turns.push(task),
            () = sleep_until(burst.unwrap_or(now)), if burst.is_some() => {}
            () = self.next_entry.beat() => self.next_entry = NextEntry::Due,
            () = std::future::ready(()), if has_work => {}
        }
        Ok(())
    }

    /// `view` must hold every entry that this leader has seen applied.
    fn rows(&mut self, view: Arc<dyn Applied>, owner: &str) -> Rows {
        Rows::new(view, self.pipeline.overlay(owner), THIS_COMMIT).of_format(self.pipeline.format)
    }

    fn has_work(&self) -> bool {
        !self.pipeline.is_full()
            && self.deciding_aside.len() < DECIDING_ASIDE_MAX
            && (self.turns.has_ready() || self.jobs.has_work())
    }

    fn work_for(&mut self, longest: Duration, began: Instant) {
        // One read that hangs stops all of the partition's owners.
        let _watched = self.store.0.host.disk().watch_reads();
        let view: Arc<dyn Applied> = Arc::new(self.hosted.group.view());
        let mut took = Duration::ZERO;
        while self.has_work() && took < longest {
            self.work(&view);
            took = began.elapsed();
        }
        self.bursts.note_work(took);
    }

    fn work(&mut self, view: &Arc<dyn Applied>) {
        if let Some(owner) = self.jobs.take_due() {
            let rows = self.rows(view.clone(), &owner);
            let log = self.hosted.findings.log();
            self.jobs.start(self.store, owner, &rows, self.outbox.ordered, log);
        }
        if let Some(owner) = self.jobs.take_stuck() {
            let rows = self.rows(view.clone(), &owner);
            let log = self.hosted.findings.log();
            self.jobs.run_ahead(self.store, &owner, &rows, self.outbox.ordered, log);
        }
        let Some(task) = self.turns.begin() else { return };
        if !self.halves.holds(&task.owner) && &*task.owner != PARTITION_ITSELF {
            self.turns.end(&task.owner);
            return task.caller.answer(Err(Error::moved()));
        }
        if !self.hosted.group.has_room() {
            self.turns.end(&task.owner);
            return task.caller.answer(Err(Error::unavailable("the disk is full")));
        }
        let (memo, threads) = (self.memos.take(&task.owner), &self.store.0.threads.quick_commands);
        if !threads.waits.are_long() {
            let rows = self.rows(view.clone(), &task.owner);
            return self.conclude(threads.waits.observe(|| decide(task, rows, Pace::Quick, memo)));
        }
        metrics::counter!("halyard_partition_commands_aside_total").increment(1);
        let (rows, waits) = (self.watched_rows(&task.owner), threads.waits.clone());
        let aside = move || waits.observe(|| decide(task, rows, Pace::Quick, memo));
        self.deciding_aside.push(threads.run_admitted(aside).boxed());
    }

    /// For another thread. Only its reads are watched, since its work may rightly take long.
    fn watched_rows(&mut self, owner: &str) -> Rows {
        self.rows(Arc::new(self.hosted.group.view().watched()), owner)
    }

    fn conclude(&mut self, Decided { task, memo, outcome }: Decided) {
        let Outcome { commit, queues, reply } = match outcome {
            Ok(outcome) => outcome,
            Err(payer) => match self.store.0.threads.deciding.admit(payer) {
                Some(place) => {
                    let rows = self.watched_rows(&task.owner);
                    let slowly = place.run(move || decide(task, rows, Pace::Slow, memo));
                    return self.deciding_slowly.push(slowly.boxed());
                }
                None => Outcome::reply(Err(overloaded())),
            },
        };
        self.memos.keep(&task.owner, memo);
        if !commit.as_ref().is_some_and(Prepared::is_large) {
            self.turns.end(&task.owner);
        }
        let owed = Owed { owner: task.owner, queues, reply: Some((task.caller, reply)) };
        match commit {
            Some(mut commit) => {
                if commit.keeps_undo {
                    commit.carry(self.sweeper.sweep(&self.hosted.rows(THIS_COMMIT)));
                }
                self.pipeline.commit(commit, owed);
            }
            None => self.pipeline.owe(owed),
        }
    }

    fn beats(&self) -> Option<Beats> {
        self.store.0.cluster.network().schedule().beats(Instant::now().into_std())
    }

    fn may_propose(&self) -> bool {
        let is_due = self.pipeline.is_bulky() || self.next_entry.is_due();
        is_due && !self.pipeline.is_empty() && self.replicating.len() < ENTRIES_IN_FLIGHT
    }

    fn propose(&mut self) -> Result<(), Stumble> {
        if self.next_entry == NextEntry::Empty && !self.pipeline.is_empty() {
            self.next_entry =
                self.beats().map_or(NextEntry::Due, |it| NextEntry::Gathering(it.next.into()));
        }
        while self.may_propose() {
            // Bulk does not wait for a beat, and reads that wait for the disk must begin at once.
            let is_slow = self.store.0.threads.quick_commands.waits.are_long();
            self.bursts.plan(self.beats().filter(|_| !is_slow && !self.pipeline.is_bulky()));
            let (entry, consequences) = self.pipeline.take_entry();
            self.next_entry = NextEntry::Empty;
            self.hosted.group.keep_to_beat();
            let pending =
                self.hosted.group.propose(self.leadership, entry).map_err(|error| match error {
                    ProposeError::NotLeader => "this node no longer leads",
                    ProposeError::Busy => "the group has too many proposals",
                    ProposeError::DiskFull => "the disk is full",
                })?;
            let (proposed, waits) =
                (Instant::now(), metrics::histogram!("halyard_partition_entry_wait_seconds"));
            let replies = consequences.owed.iter().filter_map(|(_, owed)| owed.reply.as_ref());
            replies.filter_map(|it| it.0.came()).for_each(|came| waits.record(proposed - came));
            let accepted = pending.map(move |accepted| {
                metrics::histogram!("halyard_partition_entry_seconds").record(proposed.elapsed());
                accepted.ok()?.then_some(consequences)
            });
            self.replicating.push_back(accepted.boxed());
        }
        Ok(())
    }

    fn applied(&mut self, consequences: Consequences) {
        self.pipeline.applied(&consequences);
        let Consequences { commits, owed, turns_ended, .. } = consequences;
        metrics::counter!("halyard_partition_entries_total").increment(1);
        metrics::counter!("halyard_partition_commits_total").increment(commits.len() as u64);
        self.outbox.send(commits.into_iter().map(|(record, mut body)| {
            let outgoing = body.outgoing.take();
            let parcel = Parcel::of(&body.commit, body.bytes, ParcelId(rand::random()));
            self.store.0.bodies.insert(record.partition, record.commit, body);
            (record, parcel, outgoing)
        }));
        self.awaiting_position.extend(owed);
        turns_ended.iter().for_each(|owner| self.turns.end(owner));
    }

    /// Gives the replies, and starts the jobs, whose commits now have positions.
    fn pay(&mut self) {
        let is_due = |(commit, _): &mut (CommitNo, Owed)| *commit <= self.outbox.ordered;
        while let Some((commit, owed)) = self.awaiting_position.pop_front_if(is_due) {
            let mut held = None;
            if let Some((caller, reply)) = owed.reply {
                caller.answer(reply.map(|Reply { encoded, awaits }| {
                    let jobs_done = awaits.queue(&owed.owner).map(|queue| {
                        let (done, jobs_done) = oneshot::channel();
                        held = Some((queue, (commit, done)));
                        jobs_done
                    });
                    Paid { encoded, jobs_done }
                }));
            }
            owed.queues.into_iter().for_each(|queue| self.jobs.wake(queue, None));
            if let Some((queue, held)) = held {
                self.jobs.wake(queue, Some(held));
            }
        }
    }

    fn sweep_daily(&mut self) {
        fail::fail_point!("erasure.sweep", |_| ());
        if self.hosted.group.has_room() {
            let rows = self.rows(Arc::new(self.hosted.group.view()), PARTITION_ITSELF);
            let changes = self.sweeper.sweep_daily(&rows, self.outbox.ordered);
            self.commit_silently(PARTITION_ITSELF.into(), changes);
        }
    }

    fn commit_silently(&mut self, owner: Arc<str>, changes: Vec<Change>) {
        if !changes.is_empty() {
            let owed = Owed { owner, queues: Vec::new(), reply: None };
            self.pipeline.seal(Prepared::whole(Draft::silent(changes), None), owed);
        }
    }
}

impl Drop for Leader<'_> {
    fn drop(&mut self) {
        Turns::default().show_to(&self.hosted.gate);
    }
}

pub(super) fn resume_pipeline(store: &Store, hosted: &Hosted, rows: &Rows) -> Pipeline {
    let head = HEAD.get(rows, ()).unwrap_or_default();
    let hash = hashes::of(rows, head.commit).expect("the newest commit is recent");
    let abandoned = DEFERRED.scan(rows, ()).map(|row| row.key).collect();
    let is_new = head.commit == CommitNo(0);
    let mut pipeline = Pipeline::new(hosted.id, head, hash, abandoned);
    pipeline.format =
        if is_new { store.0.cluster.format().min(Format::NEWEST) } else { rows.format() };
    pipeline.founding_rows = store.0.builder.migrations.founding_rows(pipeline.format);
    pipeline.founding_rows.push(undo::founding_row());
    pipeline
}

fn decide(task: Task, rows: Rows, pace: Pace, memo: Memo) -> Decided {
    if let Some(reply) = REPLIES.get(&rows, task.request) {
        return Decided { task, memo, outcome: Ok(Outcome::reply(reply)) };
    }
    let kept_for = (!task.tells_repeats).then_some(task.request);
    let answer = |txn: &mut Txn| txn.answer(kept_for, &task.decide);
    // What it has written so far, and the memo, are its own and go with it.
    let (verdict, memo) =
        contain(task.name, || Txn::run(rows, task.owner.clone(), pace, memo, answer))
            .unwrap_or_else(|error| (Verdict::Reply(Err(error)), Memo::default()));
    let outcome = match verdict {
        Verdict::NeedsTime(payer) => Err(payer),
        Verdict::Reply(reply) => {
            let is_final = reply.as_ref().err().is_none_or(Error::is_refusal);
            let commit = (task.settles && is_final).then(|| {
                let kept = REPLIES.change(task.request, Some(&reply));
                Prepared::whole(Draft::silent(vec![kept]), Some(task.request)).cut_if_large()
            });
            Ok(Outcome { commit, ..Outcome::reply(reply) })
        }
        Verdict::Commit(mut draft, reply) => Ok(Outcome {
            queues: std::mem::take(&mut draft.queues),
            commit: Some(Prepared::whole(draft, kept_for).cut_if_large()),
            reply: Ok(reply),
        }),
    };
    Decided { task, memo, outcome }
}
