//! Delivers one server's backlog, one transaction at a time.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use halyard_model::{CommitNo, Epoch, PartitionId, Result};
use halyard_peers::{Receipt, back_off, now_ms};
use halyard_protocol::outgoing::{Addressees, NoteMissed, QueueMissed, ReadQueue};
use parking_lot::Mutex;
use ruma::OwnedServerName;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    Sender,
    backlog::{Backlog, Transaction},
    queue::persist,
    shift::RETRY_PAUSE,
};

/// What a server has not taken by this age is given up. It can still fetch events and keys.
const KEPT_FOR_MS: u64 = 7 * 24 * 3600 * 1000;
/// Nothing expires before this node has seen the server fail for this long, so a clock's jump loses
/// nothing.
const TRIED_AT_LEAST: Duration = Duration::from_secs(3600);
/// However often a failing server is heard from, it is tried no more often than this.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A 401 may pass, as when some of a server's workers have our key and others do not. So a payload
/// is dropped only after this many in a row.
const UNVERIFIED_TRIES: usize = 10;

/// Transactions that are not full start at least this far apart. Each costs a signature and a
/// request, and a near peer answers too soon for anything to gather meanwhile.
const PACE: Duration = Duration::from_millis(50);

pub struct Destination {
    server: OwnedServerName,
    backlog: Mutex<Backlog>,
    changed: Notify,
    /// The backlog may have fallen behind, or gained room.
    may_want: Notify,
    heard: Notify,
    is_up: Notify,
    /// We, or an earlier owner, may have given up on something.
    may_have_missed: AtomicBool,
    was_updated: AtomicBool,
    retired: Notify,
}

enum Outcome {
    Done,
    /// The server will never take this transaction, though it may take parts of it.
    Indigestible,
}

impl Destination {
    pub fn new(server: OwnedServerName) -> Self {
        let (backlog, changed, may_want, heard, is_up, was_updated, retired) = Default::default();
        let may_have_missed = true.into();
        Self {
            server,
            backlog,
            changed,
            may_want,
            heard,
            is_up,
            may_have_missed,
            was_updated,
            retired,
        }
    }

    pub fn update(&self, change: impl FnOnce(&mut Backlog)) {
        change(&mut self.backlog.lock());
        self.was_updated.store(true, Relaxed);
        self.changed.notify_one();
        self.may_want.notify_one();
    }

    /// Ends its task if nothing is owed, and nothing has been offered since the last call.
    pub fn retire_if_idle(&self) -> bool {
        let is_idle = !self.was_updated.swap(false, Relaxed) && self.backlog().is_settled();
        if is_idle {
            self.retired.notify_one();
        }
        is_idle
    }

    pub fn backlog(&self) -> parking_lot::MutexGuard<'_, Backlog> {
        self.backlog.lock()
    }

    pub async fn serve(self: Arc<Self>, sender: Sender, epoch: Epoch) {
        tokio::select! {
            () = self.keep_catching_up(&sender, epoch) => {}
            () = self.keep_queueing_missed(&sender) => {}
            () = self.keep_delivering(&sender) => {}
            () = self.retired.notified() => {}
        }
    }

    async fn keep_delivering(&self, sender: &Sender) {
        let (mut most, mut failing_since) = (usize::MAX, None);
        loop {
            let Some(mut transaction) = self.backlog().next(most) else {
                self.changed.notified().await;
                continue;
            };
            let (started, is_full) = (Instant::now(), transaction.is_full);
            match self.deliver(sender, &mut transaction, &mut failing_since).await {
                // Halving finds the payload at fault, so that it alone is lost.
                Outcome::Indigestible if transaction.held > 1 => most = transaction.held / 2,
                outcome => {
                    if matches!(outcome, Outcome::Indigestible) {
                        self.count_dropped(&transaction);
                    }
                    self.backlog().delivered(transaction);
                    self.may_want.notify_one();
                    most = most.saturating_mul(2);
                }
            }
            if !is_full && self.backlog().wanted().is_empty() {
                sleep_until(started + PACE).await;
            }
        }
    }

    /// Reads on in each partition in which the backlog is behind. One that does not answer holds up
    /// neither the others nor what is ready to send.
    async fn keep_catching_up(&self, sender: &Sender, epoch: Epoch) {
        let (mut reads, mut reading) = (FuturesUnordered::new(), HashSet::new());
        loop {
            let wanted = Some(self.backlog()).filter(|it| !it.stalled).map(|it| it.wanted());
            for (partition, after) in wanted.into_iter().flatten().filter(|it| reading.insert(it.0))
            {
                reads.push(async move {
                    if !self.catch_up(sender, epoch, partition, after).await.unwrap_or(false) {
                        sleep(RETRY_PAUSE).await;
                    }
                    partition
                });
            }
            tokio::select! {
                Some(partition) = reads.next() => drop(reading.remove(&partition)),
                () = self.may_want.notified() => {}
            }
        }
    }

    /// Reads one page, and says whether that got any further.
    async fn catch_up(
        &self,
        sender: &Sender,
        epoch: Epoch,
        partition: PartitionId,
        after: CommitNo,
    ) -> Result<bool> {
        let read = ReadQueue { after, addressed_to: Addressees::One(self.server.clone()) };
        let page =
            sender.cluster.read_partition(&*sender.frontier_in(epoch)?, partition, read).await?;
        let is_further = page.upto > after;
        if is_further {
            self.update(|backlog| backlog.catch_up(partition, page));
        }
        Ok(is_further)
    }

    async fn deliver(
        &self,
        sender: &Sender,
        transaction: &mut Transaction,
        failing_since: &mut Option<Instant>,
    ) -> Outcome {
        let (id, started) = (rand::random(), Instant::now());
        let mut place = None;
        let outcome = loop {
            let error = match self.offer(sender, id, transaction).await {
                Ok(outcome) => break outcome,
                Err(error) => error,
            };
            metrics::counter!("halyard_federation_send_failures_total").increment(1);
            // Typing is stale by the next try.
            let Some(queued_at_ms) = transaction.queued_at_ms else { return Outcome::Done };
            let is_stranger = matches!(sender.peers.knows(&self.server).await, Ok(false));
            if is_stranger && place.is_none() {
                place = sender.strangers.try_acquire().ok();
            }
            let is_expired = failing_since.get_or_insert(started).elapsed() > TRIED_AT_LEAST
                && queued_at_ms + KEPT_FOR_MS < now_ms();
            if is_expired || (is_stranger && place.is_none()) {
                self.give_up(sender, transaction).await;
                return Outcome::Done;
            }
            if !std::mem::replace(&mut self.backlog().stalled, true) {
                tracing::info!(server = %self.server, %error, "cannot deliver; will keep trying");
            }
            sleep(SHORTEST_PAUSE).await;
            tokio::select! {
                () = sleep(back_off(started.elapsed()) - SHORTEST_PAUSE) => {}
                () = self.heard.notified() => {}
            }
            self.backlog().refresh(transaction);
        };
        *failing_since = None;
        self.is_up.notify_one();
        metrics::counter!("halyard_federation_transactions_sent_total").increment(1);
        if std::mem::take(&mut self.backlog().stalled) {
            tracing::info!(server = %self.server, "delivering again");
        }
        outcome
    }

    /// A refusal counts against the payloads only if an empty transaction is then taken. A
    /// misconfigured server refuses everything, and must lose nothing by it.
    async fn offer(&self, sender: &Sender, id: u128, transaction: &Transaction) -> Result<Outcome> {
        let send = |id, payloads| sender.peers.send_transaction(&self.server, id, payloads);
        for _ in 0..if transaction.held > 1 { 1 } else { UNVERIFIED_TRIES } {
            let (error, is_final) = match send(id, &transaction.payloads).await? {
                Receipt::Taken => return Ok(Outcome::Done),
                Receipt::Refused(error) => (error, true),
                Receipt::Unverified(error) => (error, false),
            };
            if !matches!(send(rand::random(), &[]).await, Ok(Receipt::Taken)) {
                return Err(error);
            }
            if is_final {
                break;
            }
        }
        Ok(Outcome::Indigestible)
    }

    async fn give_up(&self, sender: &Sender, transaction: &Transaction) {
        let note =
            NoteMissed { server: self.server.clone(), payloads: transaction.payloads.clone() };
        persist(|| sender.cluster.write(note.clone())).await;
        self.may_have_missed.store(true, Relaxed);
        self.count_dropped(transaction);
    }

    async fn keep_queueing_missed(&self, sender: &Sender) {
        loop {
            self.is_up.notified().await;
            if self.may_have_missed.swap(false, Relaxed) {
                let queue = QueueMissed { server: self.server.clone() };
                while persist(|| sender.cluster.write(queue.clone())).await {}
            }
        }
    }

    /// It has called us.
    pub fn note_heard(&self) {
        self.heard.notify_one();
        self.is_up.notify_one();
    }

    fn count_dropped(&self, transaction: &Transaction) {
        let payloads = transaction.held;
        tracing::warn!(server = %self.server, payloads, "dropped what a server would not take");
        metrics::counter!("halyard_federation_payloads_dropped_total").increment(payloads as u64);
    }
}
