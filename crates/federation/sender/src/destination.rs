//! Delivers one server's backlog, one transaction at a time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use halyard_model::Error;
use halyard_peers::{back_off, now_ms};
use halyard_protocol::outgoing::{Addressees, ReadQueue};
use parking_lot::Mutex;
use ruma::OwnedServerName;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    Sender,
    backlog::{Backlog, Transaction},
    shift::RETRY_PAUSE,
};

/// What a server has not taken by this age is dropped. It can still fetch the events.
const KEPT_FOR_MS: u64 = 7 * 24 * 3600 * 1000;
/// However often a failing server is heard from, it is tried no more often than this.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);

/// Transactions that are not full start at least this far apart. Each costs a signature and a
/// request, and a near peer answers too soon for anything to gather meanwhile.
const PACE: Duration = Duration::from_millis(50);

pub struct Destination {
    server: OwnedServerName,
    backlog: Mutex<Backlog>,
    changed: Notify,
    pub heard: Notify,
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
        let (backlog, changed, heard, was_updated, retired) = Default::default();
        Self { server, backlog, changed, heard, was_updated, retired }
    }

    pub fn update(&self, change: impl FnOnce(&mut Backlog)) {
        change(&mut self.backlog.lock());
        self.was_updated.store(true, Relaxed);
        self.changed.notify_one();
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

    pub async fn serve(self: Arc<Self>, sender: Sender) {
        tokio::select! {
            () = self.keep_delivering(&sender) => {}
            () = self.retired.notified() => {}
        }
    }

    async fn keep_delivering(&self, sender: &Sender) {
        let mut most = usize::MAX;
        loop {
            let behind = self.catch_up(sender).await;
            let Some(transaction) = self.backlog().next(most) else {
                if !behind {
                    self.changed.notified().await;
                }
                continue;
            };
            let (started, is_full) = (Instant::now(), transaction.is_full);
            match self.deliver(sender, &transaction).await {
                // Halving finds the payload at fault, so that it alone is lost.
                Outcome::Indigestible if transaction.held > 1 => most = transaction.held / 2,
                outcome => {
                    if matches!(outcome, Outcome::Indigestible) {
                        self.count_dropped(&transaction);
                    }
                    self.backlog().delivered(transaction);
                    most = most.saturating_mul(2);
                }
            }
            if !is_full && !behind {
                sleep_until(started + PACE).await;
            }
        }
    }

    /// Reads a page from each partition in which the backlog is behind. Says whether there was any.
    async fn catch_up(&self, sender: &Sender) -> bool {
        let wanted = self.backlog().wanted();
        let reads = wanted.iter().map(|&(partition, after)| async move {
            let read = ReadQueue { after, addressed_to: Addressees::One(self.server.clone()) };
            let frontier = sender.feed.current();
            match sender.cluster.read_partition(&frontier, partition, read).await {
                Ok(page) if page.upto > after => self.backlog().catch_up(partition, page),
                _ => sleep(RETRY_PAUSE).await,
            }
        });
        !join_all(reads).await.is_empty()
    }

    async fn deliver(&self, sender: &Sender, transaction: &Transaction) -> Outcome {
        let (id, started) = (rand::random(), Instant::now());
        let mut place = None;
        let outcome = loop {
            let sent = sender.peers.send_transaction(&self.server, id, &transaction.payloads);
            let error = match sent.await {
                Ok(()) => break Outcome::Done,
                Err(Error::Refused { status: 400 | 413, .. }) if self.takes_any(sender).await => {
                    break Outcome::Indigestible;
                }
                Err(error) => error,
            };
            metrics::counter!("halyard_federation_send_failures_total").increment(1);
            // Typing is stale by the next try.
            let Some(queued_at_ms) = transaction.queued_at_ms else { return Outcome::Done };
            let is_stranger = matches!(sender.peers.knows(&self.server).await, Ok(false));
            if is_stranger && place.is_none() {
                place = sender.strangers.try_acquire().ok();
            }
            if queued_at_ms + KEPT_FOR_MS < now_ms() || (is_stranger && place.is_none()) {
                self.count_dropped(transaction);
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
        };
        metrics::counter!("halyard_federation_transactions_sent_total").increment(1);
        if std::mem::take(&mut self.backlog().stalled) {
            tracing::info!(server = %self.server, "delivering again");
        }
        outcome
    }

    /// A misconfigured server refuses everything, and must lose nothing by it.
    async fn takes_any(&self, sender: &Sender) -> bool {
        sender.peers.send_transaction(&self.server, rand::random(), &[]).await.is_ok()
    }

    fn count_dropped(&self, transaction: &Transaction) {
        let payloads = transaction.held;
        tracing::warn!(server = %self.server, payloads, "dropped what a server would not take");
        metrics::counter!("halyard_federation_payloads_dropped_total").increment(payloads as u64);
    }
}
