//! One command's view of its partition, and what it decided.
//!
//! An owner's commands run one at a time, and each sees all that the earlier ones wrote, applied
//! or not. It sees other owners' rows only once they are applied, so rows that several owners share
//! must be written blind, under keys that hold [`THIS_COMMIT`], and never changed and put back.

use std::{any::Any, ops::Deref, sync::Arc};

use bytes::{Bytes, BytesMut};
use halyard_cluster::Cluster;
use halyard_model::{AccountChange, AccountCommit, Added, Commit, Error, Hint, Result, RoomCommit};
use halyard_protocol::{Payer, Sender};
use ruma::{ServerName, UserId};

use crate::{
    Job, Rows, THIS_COMMIT,
    ledger::{Awaited, JOBS, Notice, QueuedJob, REPLIES, Reply},
    memo::Memo,
    migration::PARTITION_ITSELF,
    order::Stamping,
    rows::{Change, KEY_BYTES_MAX, TableNo, encode, owner_of, queue_apart, table_of},
};

/// Enough for all the rows of most commands.
const ARENA_BYTES: usize = 8 << 10;
/// About what a commit leaves besides its rows: its summary, its outline and its record.
const COMMIT_BYTES: usize = 256;

pub struct Txn {
    rows: Rows,
    /// What the rows that it writes are cut from.
    pub(crate) arena: BytesMut,
    pub(crate) owner: Arc<str>,
    pub(crate) stamping: Option<Stamping>,
    pub(crate) keeps_undo: bool,
    pub(crate) undo_bytes: usize,
    charged_to: Option<Payer>,
    refunds: Vec<(Payer, usize)>,
    pace: Pace,
    memo: Memo,
    body: Commit,
    notice: Notice,
    payer: Option<Arc<str>>,
    jobs: u32,
    queues: Vec<Arc<str>>,
    awaits: Awaited,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    Quick,
    /// A quick run asked to be repeated as a slow one.
    Abandoned,
    Slow,
}

/// All that one command decided. It becomes a commit when it is given a number.
pub(crate) struct Draft {
    pub changes: Vec<Change>,
    pub body: Commit,
    pub notice: Notice,
    /// The queues that it adds jobs to.
    pub queues: Vec<Arc<str>>,
    pub keeps_undo: bool,
}

impl Draft {
    /// The value that it adds to the queue for other servers.
    pub fn outgoing_row(&self) -> Option<Bytes> {
        let mut changes = self.changes.iter().take_while(|_| self.notice.outgoing);
        let is_queue = |table| TableNo::number_in(table) == TableNo::OutgoingQueue as u16;
        let is_row = |it: &&Change| it.blank.is_some() && table_of(&it.key).is_some_and(is_queue);
        // A copy, since a value keeps the whole commit's rows in memory.
        changes.find(is_row)?.value.as_deref().map(Bytes::copy_from_slice)
    }

    pub fn silent(changes: Vec<Change>) -> Self {
        let (body, notice) = (Commit::Silent, Notice::default());
        Self { changes, body, notice, queues: Vec::new(), keeps_undo: false }
    }
}

pub(crate) enum Verdict<R> {
    Commit(Draft, R),
    /// A refusal, or a success that changed nothing.
    Reply(Result<R>),
    /// With its payer, if it named one.
    NeedsTime(Option<Arc<str>>),
}

impl Deref for Txn {
    type Target = Rows;

    fn deref(&self) -> &Rows {
        &self.rows
    }
}

impl Txn {
    /// Runs `decide`, and returns its verdict with the memo to keep.
    pub(crate) fn run<R>(
        rows: Rows,
        owner: Arc<str>,
        pace: Pace,
        memo: Memo,
        decide: impl FnOnce(&mut Self) -> Result<R>,
    ) -> (Verdict<R>, Memo) {
        let notice = Notice::default();
        let mut txn = Self {
            rows,
            arena: BytesMut::with_capacity(ARENA_BYTES),
            owner,
            stamping: None,
            keeps_undo: false,
            undo_bytes: 0,
            charged_to: None,
            refunds: Vec::new(),
            pace,
            memo,
            body: Commit::Silent,
            notice,
            payer: None,
            jobs: 0,
            queues: Vec::new(),
            awaits: Awaited::Nothing,
        };
        let mut reply = decide(&mut txn);
        let wrote = txn.wrote();
        let Self { rows, pace, memo, body, notice, payer, queues, keeps_undo, .. } = txn;
        if rows.own.keys().any(|key| key.len() > KEY_BYTES_MAX) {
            reply = Err(Error::too_large("An identifier in the request is too long"));
        }
        let verdict = match reply {
            _ if pace == Pace::Abandoned => Verdict::NeedsTime(payer),
            Ok(reply) if wrote => {
                let changes = rows.own.into_values().collect();
                let draft = Draft { changes, body, notice, queues, keeps_undo };
                return (Verdict::Commit(draft, reply), memo);
            }
            reply => Verdict::Reply(reply),
        };
        (verdict, if wrote { Memo::default() } else { memo })
    }

    /// Runs `decide`. If it changes something, the reply is kept for repeats of `request`.
    pub(crate) fn answer(
        &mut self,
        request: Option<u128>,
        decide: impl FnOnce(&mut Self) -> Result<Bytes>,
    ) -> Result<Reply> {
        let reply = Ok(Reply { encoded: decide(self)?, awaits: self.awaits.clone() });
        if let Some(request) = request.filter(|_| self.wrote()) {
            REPLIES.put(self, request, &reply);
        }
        debug_assert_eq!(self.stray_key(), None, "a split would take it from {}", self.owner);
        reply
    }

    /// Runs `decide`, and counts the rows that it leaves against the quota of `sender`.
    pub(crate) fn charged<R>(
        &mut self,
        cluster: &Cluster,
        sender: &Sender,
        decide: impl FnOnce(&mut Self) -> Result<R>,
    ) -> Result<R> {
        if let Sender::Paying(payer, _) = sender {
            self.charged_to = Some(payer.clone());
        }
        let reply = decide(self)?;
        if let Some(payer) = self.charged_to.as_ref().filter(|_| self.wrote()) {
            let put = self.rows.own.values().filter(|it| it.value.is_some()).map(Change::size);
            let put = COMMIT_BYTES + put.sum::<usize>().saturating_sub(self.undo_bytes);
            let freed = if payer.is_server() { self.freed_bytes() } else { 0 };
            cluster.charge(payer, &self.owner, put as i64 - freed as i64);
        }
        for (payer, bytes) in &self.refunds {
            cluster.charge(payer, &self.owner, -(*bytes as i64));
        }
        Ok(reply)
    }

    /// Of the rows that it replaces or deletes. Events free next to nothing, so their rows are not looked up.
    fn freed_bytes(&self) -> usize {
        if matches!(&self.body, Commit::Room(room) if !room.timeline.is_empty()) {
            return 0;
        }
        let freed = |it: &Change| Some(it.size_with(&self.rows.before_own(&it.key)?.1));
        self.rows.own.values().filter_map(freed).sum()
    }

    /// Takes bytes that another server has paid for, and that this command deletes, off its count.
    pub fn refund(&mut self, server: &ServerName, bytes: usize) {
        self.refunds.push((Payer::server(server), bytes));
    }

    /// One that it writes, and that [`owner_of`] gives to another.
    fn stray_key(&self) -> Option<&Bytes> {
        let is_stray = |key: &&Bytes| owner_of(key).is_some_and(|it| *it != *self.owner.as_bytes());
        self.rows.own.keys().find(is_stray).filter(|_| &*self.owner != PARTITION_ITSELF)
    }

    pub(crate) fn wrote(&self) -> bool {
        !self.rows.own.is_empty() || !matches!(self.body, Commit::Silent)
    }

    pub(crate) fn write(&mut self, change: Change) {
        self.rows.own.insert(change.key.clone(), change);
    }

    /// Call with `?` before work that may take more than a millisecond or so. In a quick run it
    /// fails, and the command is run again from the start, off the async threads.
    pub fn need_time(&mut self) -> Result<()> {
        if self.pace == Pace::Slow {
            return Ok(());
        }
        self.pace = Pace::Abandoned;
        Err(Error::unavailable("the command needs more time"))
    }

    /// The same, for bulk work that one account can ask of many owners at once.
    pub fn need_time_for(&mut self, payer: &UserId) -> Result<()> {
        self.payer = Some(payer.as_str().into());
        self.need_time()
    }

    /// Takes what this owner's last command kept, unless it has been dropped since.
    pub fn take_memo<T: Any>(&mut self) -> Option<Box<T>> {
        self.memo.value.take()?.downcast().ok()
    }

    /// Keeps `value`, of about `bytes`, for this owner's next command. It is dropped if this
    /// command fails after writing a row, if leadership is lost, or to make room.
    pub fn keep_memo<T: Any + Send>(&mut self, value: Box<T>, bytes: usize) {
        self.memo = Memo { value: Some(value), bytes };
    }

    /// Adds `change` to this commit's body. A commit is about one account or one room.
    pub fn publish_account(&mut self, user: &UserId, change: AccountChange) {
        match &mut self.body {
            Commit::Silent => {
                let body = AccountCommit { user: user.to_owned(), changes: vec![change] };
                self.body = Commit::Account(Arc::new(body));
                self.notice.users.push(Hint::of(user.as_str()));
            }
            Commit::Account(body) if body.user == user => Arc::make_mut(body).changes.push(change),
            _ => panic!("a commit has one body"),
        }
    }

    /// Sets this commit's body. `users` are the local users whose own membership it changes.
    ///
    /// Its timeline and deltas are not stored: see [`Builder::room_events`](crate::Builder).
    pub fn publish_room(&mut self, body: RoomCommit, users: Vec<Hint>) {
        assert!(matches!(self.body, Commit::Silent), "a commit has one body");
        self.notice.room = Some(Hint::of(body.room.as_str()));
        self.notice.users = users;
        self.body = Commit::Room(Arc::new(body));
    }

    pub fn owner(&self) -> &str {
        &self.owner
    }

    pub fn body(&self) -> &Commit {
        &self.body
    }

    /// Has this commit's record list `hint` among its users, for a reader of the log who watches for it.
    pub fn name_in_record(&mut self, hint: Hint) {
        self.notice.users.push(hint);
    }

    /// Puts `hint` on the partition's roster, in a commit that has no body. A [scan](crate::Builder::roster_sources)
    /// must find it from then on.
    pub fn name_in_roster(&mut self, hint: Hint) {
        self.notice.room.get_or_insert(hint);
        self.name_in_record(hint);
    }

    /// Says in the log that this commit queued something for other homeservers.
    pub fn mark_outgoing(&mut self) {
        self.notice.outgoing = true;
    }

    /// Has `job` run at least once after this commit is ordered, and after the earlier jobs of
    /// its queue have succeeded. An owner's own queue bears its name.
    pub fn enqueue<J: Job>(&mut self, job: &J) {
        let payer = Added::new(self.charged_to.clone());
        let queued = QueuedJob { name: J::NAME.to_owned(), job: encode(job), payer };
        let queue = self.queue_of::<J>();
        JOBS.put(self, (&*queue, THIS_COMMIT, self.jobs), &queued);
        if !self.queues.contains(&queue) {
            self.queues.push(queue);
        }
        self.jobs += 1;
    }

    /// Like [`enqueue`](Self::enqueue), but this command's reply waits until the job is done.
    pub fn enqueue_awaited<J: Job>(&mut self, job: &J) {
        const { assert!(!J::RUNS_APART) };
        self.enqueue(job);
        self.await_jobs();
    }

    /// Holds this command's reply until this owner's jobs so far are done. A client's retry finds
    /// nothing left to change, but must not be answered before the first attempt's jobs have run.
    /// If they need other partitions, the command sets [`halyard_protocol::Command::AWAITS_JOBS`].
    pub fn await_jobs(&mut self) {
        self.awaits = Awaited::OwnQueue;
    }

    /// The same, but for the queue of a job that [runs apart](Job::RUNS_APART), and no other.
    pub fn await_queue_of<J: Job>(&mut self) {
        self.awaits = Awaited::Queue(self.queue_of::<J>());
    }

    fn queue_of<J: Job>(&self) -> Arc<str> {
        match J::RUNS_APART {
            true => queue_apart(J::NAME, &self.owner).into(),
            false => self.owner.clone(),
        }
    }
}
