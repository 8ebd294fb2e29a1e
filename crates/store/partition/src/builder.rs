//! Where store crates register their commands, queries and jobs.

use std::{
    any::Any,
    collections::HashMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use halyard_cluster::{Cluster, stamped};
use halyard_model::{AccountCommit, Commit, CommitNo, Result, RoomCommit, Roster};
use halyard_protocol::{Command, Import, Portable, Query, Stamp};

use crate::{
    Rows, Txn, View,
    engine::{AnswerEncoded, Store, encoded, serve_command, serve_imports, serve_query},
    erasure::EraseInBody,
    halves::OwnerInValue,
    ledger::Summary,
    migration::Migrations,
    rows::decode,
    txn::Pace,
};

/// Work that a commit leaves to be done afterwards, such as a write to another partition.
pub trait Job: Portable {
    /// Unique among jobs, and part of the disk format.
    const NAME: &'static str;
    /// Stamps its writes with [its commit](Stamp::of_commit), so that no earlier job of this kind
    /// lands over them.
    const IS_STAMPED: bool = false;
    /// Has a queue of its own for each owner, so that it holds up none of the owner's other jobs.
    /// A reply waits for it only if it [asks to](crate::Txn::await_queue_of).
    const RUNS_APART: bool = false;
    /// Of equal ones that wait in a row, only the last runs. For a job that each repeat of a request
    /// leaves again, since after a stall the repeats could otherwise outrun the queue for good.
    const MERGES: bool = false;
    /// While its queue is stuck it is also tried out of turn, and runs again when that comes. For a
    /// job with many addressees, of whom few need the partition that an earlier job waits for.
    const RUNS_AHEAD: bool = false;
    /// It is part of a walk through all of its partition's owners, for which a split waits.
    const IS_OF_PARTITION: bool = false;
    /// How long each attempt waits first, and with it the rest of its queue.
    const DELAY: Duration = Duration::ZERO;
}

pub(crate) type Decide<C> = Arc<dyn Fn(&mut Txn, C) -> Result<<C as Command>::Reply> + Send + Sync>;
pub(crate) type DecideImport<C> = Arc<dyn Fn(&mut Txn, C) -> Result<()> + Send + Sync>;
pub(crate) type Answer<Q> = Arc<dyn Fn(&View, Q) -> Result<<Q as Query>::Reply> + Send + Sync>;
type RunJob = Box<dyn Fn(Cluster, Stamp, &[u8]) -> BoxFuture<'static, Result<()>> + Send + Sync>;
type Consume = Box<dyn Fn(&mut Txn) -> Result<()> + Send + Sync>;
type RosterSource = fn(&Rows, &mut Roster);
type FillRoom = fn(&Rows, CommitNo, &mut RoomCommit);
type FillAccount = fn(&Rows, &mut AccountCommit);

#[derive(Default)]
pub struct Builder {
    handlers: HashMap<&'static str, Box<dyn Any + Send + Sync>>,
    /// The quick queries, which may also come in a batch.
    pub(crate) batched_queries: HashMap<&'static str, AnswerEncoded>,
    pub(crate) jobs: HashMap<&'static str, RunJob>,
    pub(crate) merging_jobs: Vec<&'static str>,
    pub(crate) jobs_that_run_ahead: Vec<&'static str>,
    pub(crate) jobs_of_partitions: Vec<&'static str>,
    pub(crate) owners_in_values: Vec<OwnerInValue>,
    /// Each adds what its commands have [named](Txn::name_in_roster) to a roster that is made from the rows.
    pub roster_sources: Arc<parking_lot::RwLock<Vec<RosterSource>>>,
    consume: Arc<OnceLock<Consume>>,
    fill_room: Option<FillRoom>,
    fill_account: Option<FillAccount>,
    pub(crate) erase_in_bodies: Vec<EraseInBody>,
    pub(crate) migrations: Migrations,
    /// Each puts one command or query on the network.
    pub(crate) mounts: Vec<fn(&Store)>,
}

impl Builder {
    /// `decide` runs in its owner's turn, mostly on an async thread unless it calls [`Txn::need_time`].
    /// An error discards what it wrote.
    pub fn command<C: Command>(
        &mut self,
        decide: impl Fn(&mut Txn, C) -> Result<C::Reply> + Send + Sync + 'static,
    ) -> &mut Self {
        self.mounts.push(serve_command::<C>);
        let consume = self.consume.clone();
        let decide = move |txn: &mut Txn, command: C| {
            let may_end_sessions = command.ends_sessions();
            let reply = decide(txn, command)?;
            debug_assert!(may_end_sessions || !txn.ends_sessions(), "{} ends sessions", C::NAME);
            txn.keep_order_of::<C>()?;
            consume.get().map_or(Ok(()), |consume| consume(txn)).map(|()| reply)
        };
        self.register::<Decide<C>>(C::NAME, Arc::new(decide))
    }

    /// `consume` ends each command that succeeds, and may add to its commit. Imports pass it by.
    pub fn consume_commits(
        &mut self,
        consume: impl Fn(&mut Txn) -> Result<()> + Send + Sync + 'static,
    ) {
        assert!(self.consume.set(Box::new(consume)).is_ok(), "commits have one consumer");
    }

    /// As [`Self::command`].
    pub fn import<C: Import>(
        &mut self,
        decide: impl Fn(&mut Txn, C) -> Result<()> + Send + Sync + 'static,
    ) -> &mut Self {
        self.mounts.push(serve_imports::<C>);
        self.register::<DecideImport<C>>(C::NAME, Arc::new(decide))
    }

    /// For a command that always needs time.
    pub fn slow_command<C: Command>(
        &mut self,
        decide: impl Fn(&mut Txn, C) -> Result<C::Reply> + Send + Sync + 'static,
    ) -> &mut Self {
        self.command(move |txn, command| {
            txn.need_time()?;
            decide(txn, command)
        })
    }

    /// `answer` runs off the async threads, so it may read as much as its answer needs.
    pub fn query<Q: Query>(
        &mut self,
        answer: impl Fn(&View, Q) -> Result<Q::Reply> + Send + Sync + 'static,
    ) -> &mut Self {
        self.mounts.push(|store| serve_query::<Q>(store, Pace::Slow));
        self.register_answer(answer)
    }

    /// For a query that mostly needs a few rows, which costs less than a change of threads. It is tried
    /// on the async thread for a millisecond, and must ask [`Rows::has_time`] in any loop but a scan.
    pub fn quick_query<Q: Query>(
        &mut self,
        answer: impl Fn(&View, Q) -> Result<Q::Reply> + Send + Sync + 'static,
    ) -> &mut Self {
        self.mounts.push(|store| serve_query::<Q>(store, Pace::Quick));
        let answer = self.register_answer(answer).handler::<Answer<Q>>(Q::NAME);
        self.batched_queries.insert(Q::NAME, encoded::<Q>(answer));
        self
    }

    fn register_answer<Q: Query>(
        &mut self,
        answer: impl Fn(&View, Q) -> Result<Q::Reply> + Send + Sync + 'static,
    ) -> &mut Self {
        let exactly = move |view: &View, query| {
            let reply = answer(view, query);
            view.require_exact().and(reply)
        };
        self.register::<Answer<Q>>(Q::NAME, Arc::new(exactly))
    }

    /// `run` is retried until it succeeds or is refused, and may be repeated after a failover.
    pub fn job<J: Job, F: Future<Output = Result<()>> + Send + 'static>(
        &mut self,
        run: impl Fn(Cluster, J) -> F + Send + Sync + 'static,
    ) -> &mut Self {
        let run = move |cluster, stamp, job: &[u8]| {
            let attempt = stamped(J::IS_STAMPED.then_some(stamp), run(cluster, decode(job)));
            match J::DELAY.is_zero() {
                true => attempt.boxed(),
                false => tokio::time::sleep(J::DELAY).then(|()| attempt).boxed(),
            }
        };
        self.jobs.insert(J::NAME, Box::new(run));
        self.merging_jobs.extend(J::MERGES.then_some(J::NAME));
        self.jobs_that_run_ahead.extend(J::RUNS_AHEAD.then_some(J::NAME));
        self.jobs_of_partitions.extend(J::IS_OF_PARTITION.then_some(J::NAME));
        self
    }

    /// `fill` puts a commit's timeline and deltas back into its body. Bodies are stored without
    /// them, so that each event is kept once and a redaction has one place to change.
    pub fn room_events(&mut self, fill: FillRoom) -> &mut Self {
        self.fill_room = Some(fill);
        self
    }

    /// The same for to-device messages, which a stored body only numbers.
    pub fn account_events(&mut self, fill: FillAccount) -> &mut Self {
        self.fill_account = Some(fill);
        self
    }

    /// `erase` takes out of a stored body what has since been redacted or deleted, and says whether
    /// there was any. Each replica calls it at its own time, so a worker may get either body.
    pub fn erase_in_bodies(&mut self, erase: EraseInBody) -> &mut Self {
        self.erase_in_bodies.push(erase);
        self
    }

    fn register<H: Any + Send + Sync>(&mut self, name: &'static str, handler: H) -> &mut Self {
        let earlier = self.handlers.insert(name, Box::new(handler));
        assert!(earlier.is_none(), "{name} is registered twice");
        self
    }

    pub(crate) fn handler<H: Any + Clone>(&self, name: &str) -> H {
        let handler = self.handlers.get(name).and_then(|handler| handler.downcast_ref::<H>());
        handler.unwrap_or_else(|| panic!("{name} is not registered")).clone()
    }

    pub(crate) fn body(&self, rows: &Rows, commit: CommitNo, summary: &Summary) -> Commit {
        let mut body = summary.outline(rows, commit);
        if let (Commit::Room(room), Some(fill)) = (&mut body, self.fill_room) {
            fill(rows, commit, Arc::make_mut(room));
        }
        if let (Commit::Account(account), Some(fill)) = (&mut body, self.fill_account) {
            fill(rows, Arc::make_mut(account));
        }
        body
    }
}
