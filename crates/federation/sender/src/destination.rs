//! Delivers one server's backlog, one transaction at a time.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use halyard_files::on_behalf_of;
use halyard_model::{CommitNo, Error, Frontier, PartitionId, Result};
use halyard_peers::{Clearance, Receipt, now_ms};
use halyard_protocol::{
    errands::ReadIfRedacted,
    outgoing::{ForgetMissed, Missed, NoteMissed, Payload, ReadMissed, Slots, owner},
};
use halyard_runner::{RETRY_PAUSE, back_off, persist};
use parking_lot::Mutex;
use ruma::OwnedServerName;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    Sender,
    aside::Aside,
    backlog::{Backlog, Transaction},
    blame::{Blame, Suspicion, Trouble},
    convoy::Want,
    queue::Wants,
};

/// What a server has not taken by this age is set aside, which takes less room.
const KEPT_FOR_MS: u64 = 7 * 24 * 3600 * 1000;
/// Nothing expires before this node has seen the server fail for this long, so a clock's jump
/// changes nothing.
const TRIED_AT_LEAST: Duration = Duration::from_secs(3600);
/// However often a failing server is heard from, it is tried no more often than this.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A failure may pass, as when some of a server's workers have our key and others do not. So a
/// payload is set aside only after this many in a row.
const TRIES: usize = 10;
/// How long a transaction waits to learn whether anything is set aside that should go first.
const ASIDE_READ_WITHIN: Duration = Duration::from_secs(2);
/// Or within twice as long as the partition last took, so that one which is always slow has its turn.
const REDACTIONS_READ_WITHIN: Duration = Duration::from_secs(1);
/// What has waited for longer leaves only after a fence, as every event does.
const NEW_FOR_MS: u64 = 1000;
/// After each transaction. So the first event for a server that has had none lately never waits.
const GATHERING: Duration = Duration::from_millis(200);

pub struct Destination {
    server: OwnedServerName,
    backlog: Mutex<Backlog>,
    changed: Notify,
    /// The backlog may have fallen behind, or gained room.
    may_want: Notify,
    heard: Notify,
    /// A partition has fallen silent.
    may_ask: Notify,
    /// How long each partition last took to say what is redacted.
    answered_in: Mutex<HashMap<PartitionId, Duration>>,
    /// It may be up, and is worth offering what is set aside.
    is_up: Notify,
    was_updated: AtomicBool,
    retired: Notify,
}

enum Outcome {
    Done,
    /// The server does not take this transaction, though it may take parts of it.
    Indigestible,
}

/// Why a transaction is not tried again.
enum Unsent {
    /// The server fails.
    GivenUp,
    /// Some of it must wait for a silent partition, so another is to be made.
    HeldBack,
}

impl Destination {
    pub fn new(server: OwnedServerName) -> Self {
        let (backlog, changed, may_want, heard, is_up, was_updated, retired) = Default::default();
        let (may_ask, answered_in) = Default::default();
        Self {
            server,
            backlog,
            changed,
            may_want,
            heard,
            may_ask,
            answered_in,
            is_up,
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

    pub async fn serve(self: Arc<Self>, sender: Sender, wants: Arc<[Wants]>) {
        tokio::select! {
            () = self.keep_catching_up(&wants) => {}
            () = self.keep_delivering(&sender) => {}
            () = self.keep_asking_the_silent(&sender) => {}
            () = self.retired.notified() => {}
        }
    }

    async fn keep_delivering(&self, sender: &Sender) {
        let (mut most, mut failing) = (usize::MAX, Failing::default());
        let (mut aside, mut has_failed) = (Aside::new(Instant::now()), false);
        loop {
            let Some(mut transaction) = self.backlog().next(most) else {
                // A server that has failed is not tried for this alone, or strangers would all be.
                let due = aside.due().filter(|_| !has_failed);
                tokio::select! {
                    () = self.changed.notified() => {}
                    () = self.is_up.notified() => has_failed = false,
                    () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {
                        has_failed = self.offer_aside(sender, &mut aside, Blame::Failures).await.is_err();
                    }
                }
                continue;
            };
            let (started, is_full) = (Instant::now(), transaction.is_full);
            let outcome =
                match self.deliver(sender, &mut transaction, &mut aside, &mut failing).await {
                    Ok(outcome) => Some(outcome),
                    Err(Unsent::GivenUp) => None,
                    // The rest may be in no memory yet.
                    Err(Unsent::HeldBack) => {
                        self.resume_reading();
                        continue;
                    }
                };
            has_failed = outcome.is_none();
            match outcome {
                // Halving finds the payload at fault, so that it alone waits.
                Some(Outcome::Indigestible) if transaction.held > 1 => most = transaction.held / 2,
                outcome => {
                    match outcome {
                        Some(Outcome::Done) => {}
                        _ if transaction.held == 0 => {}
                        Some(Outcome::Indigestible) => {
                            self.set_aside(sender, &transaction).await;
                            aside.refused(Instant::now());
                        }
                        None => {
                            self.set_aside(sender, &transaction).await;
                            aside.restart(Instant::now());
                        }
                    }
                    self.backlog().delivered(transaction);
                    self.resume_reading();
                    most = most.saturating_mul(2);
                }
            }
            if !is_full && self.backlog().wanted().is_empty() {
                tokio::join!(sender.pace.rest(started), sender.cluster.gather(GATHERING));
            }
        }
    }

    /// Only a transaction that is being tried again may stall the backlog. Without one, nothing would end that.
    fn resume_reading(&self) {
        self.backlog().stalled = false;
        self.may_want.notify_one();
    }

    /// Reads on in each partition in which the backlog is behind. One that does not answer holds up
    /// neither the others nor what is ready to send.
    async fn keep_catching_up(&self, wants: &[Wants]) {
        let (mut reads, mut reading) = (FuturesUnordered::new(), HashSet::new());
        loop {
            let wanted = Some(self.backlog()).filter(|it| !it.stalled).map(|it| it.wanted());
            for (partition, after) in wanted.into_iter().flatten().filter(|it| reading.insert(it.0))
            {
                reads.push(async move {
                    if self.catch_up(wants, partition, after).await.is_none() {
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

    /// Takes one page. `None` if that got no further.
    async fn catch_up(
        &self,
        wants: &[Wants],
        partition: PartitionId,
        after: CommitNo,
    ) -> Option<()> {
        let (reply, page) = oneshot::channel();
        let want = Want { server: self.server.clone(), after, reply };
        wants[usize::from(partition.0)].send(want).ok()?;
        let page = page.await.ok().filter(|page| page.upto > after)?;
        self.update(|backlog| backlog.catch_up(partition, after, page));
        Some(())
    }

    async fn deliver(
        &self,
        sender: &Sender,
        transaction: &mut Transaction,
        aside: &mut Aside,
        failing: &mut Failing,
    ) -> Result<Outcome, Unsent> {
        let (id, started) = (rand::random(), Instant::now());
        let mut place = None;
        let age_ms = transaction.waits_since_ms.map_or(0, |at| now_ms().abs_diff(at));
        let is_new = move || age_ms + started.elapsed().as_millis() as u64 <= NEW_FOR_MS;
        let outcome = loop {
            let rows = self.backlog().rows_of(transaction);
            if rows.keys().any(|partition| self.backlog().silent.contains(partition)) {
                return Err(Unsent::HeldBack);
            }
            self.backlog().refresh(transaction);
            let (transaction, rows) = (&*transaction, &rows);
            let check = || {
                async move {
                    rows.is_empty() && is_new()
                        || self.learn_of_redactions(sender, rows).await
                            && self.backlog().is_current(transaction)
                }
                .boxed()
            };
            let clearance = Clearance::pending(&check);
            let began = Instant::now();
            let blame = failing.suspicion.blame(began, held_of(transaction), aside.has_refused());
            let attempt = async {
                if aside.precedes_transaction(Instant::now()) {
                    self.offer_aside(sender, aside, blame).await?;
                }
                let tries = if transaction.held > 1 { 1 } else { TRIES };
                self.offer(sender, (id, &transaction.payloads, clearance), tries, blame).await
            };
            let error = match attempt.await {
                Ok(Some(outcome)) => break outcome,
                Ok(None) => continue,
                Err((error, trouble)) => {
                    failing.suspicion.note(trouble, began);
                    error
                }
            };
            metrics::counter!("halyard_federation_send_failures_total").increment(1);
            sender.reachabilities.note_failure(&self.server, &error, transaction.waits_since_ms);
            // Typing is stale by the next try.
            let queued_at_ms = transaction.queued_at_ms.ok_or(Unsent::GivenUp)?;
            let is_stranger = matches!(sender.peers.knows(&self.server).await, Ok(false));
            if is_stranger && place.is_none() {
                place = sender.strangers.try_acquire().ok();
            }
            let failing_for = failing.since.get_or_insert(started).elapsed();
            if is_expired(now_ms().saturating_sub(queued_at_ms), failing_for)
                || (is_stranger && place.is_none())
            {
                return Err(Unsent::GivenUp);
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
        // Halving goes on without another wait.
        if matches!(outcome, Outcome::Done) || transaction.held <= 1 {
            *failing = Failing::default();
        }
        metrics::counter!("halyard_federation_transactions_sent_total").increment(1);
        if std::mem::take(&mut self.backlog().stalled) {
            tracing::info!(server = %self.server, "delivering again");
        }
        Ok(outcome)
    }

    /// Only the owner is told of redactions, and a node that was paused or cut off may be that no more.
    async fn confirm_ownership(&self, sender: &Sender) -> Result<Arc<Frontier>> {
        let log = sender.feed.fresh().await?;
        let own =
            owner(&log.map, Slots::of(&self.server)).filter(|it| it.0 == sender.cluster.name());
        own.ok_or_else(|| Error::unavailable("the shift has ended"))?;
        Ok(log)
    }

    /// Word of one may still be on its way. Says whether every partition has answered. One that has not
    /// counts as silent from now on, so that it stops no other's events.
    async fn learn_of_redactions(
        &self,
        sender: &Sender,
        rows: &HashMap<PartitionId, Vec<CommitNo>>,
    ) -> bool {
        let log = &persist(|| self.confirm_ownership(sender)).await;
        let reads = rows.iter().map(|(&partition, rows)| async move {
            let took = self.answered_in.lock().get(&partition).copied().unwrap_or_default();
            let read = self.read_redactions(sender, log.clone(), partition, rows.clone());
            let has_answered =
                timeout(REDACTIONS_READ_WITHIN.max(2 * took), read).await == Ok(true);
            if !has_answered {
                self.backlog().silent.insert(partition);
                self.may_ask.notify_one();
            }
            has_answered
        });
        !join_all(reads).await.contains(&false)
    }

    /// Says whether the partition has answered.
    async fn read_redactions(
        &self,
        sender: &Sender,
        log: Arc<Frontier>,
        partition: PartitionId,
        rows: Vec<CommitNo>,
    ) -> bool {
        let (began, read) = (Instant::now(), sender.redactions.among(log, partition, rows));
        let Some(Ok(pdus)) = sender.cluster.unless_down(partition, read).await else {
            return false;
        };
        self.answered_in.lock().insert(partition, began.elapsed());
        for pdu in pdus.iter().cloned() {
            self.backlog().redact(&sender.pool.share(Payload::Pdu(pdu)));
        }
        true
    }

    /// Lets a silent partition's events go again once it answers.
    async fn keep_asking_the_silent(&self, sender: &Sender) {
        let (mut reads, mut asking) = (FuturesUnordered::new(), HashSet::new());
        loop {
            let silent = self.backlog().silent.clone();
            reads.extend(silent.into_iter().filter(|it| asking.insert(*it)).map(
                |partition| async move {
                    while !self
                        .read_redactions(sender, sender.feed.current(), partition, Vec::new())
                        .await
                    {
                        sleep(RETRY_PAUSE).await;
                    }
                    // Its rows may be what cannot be read.
                    sleep(SHORTEST_PAUSE).await;
                    partition
                },
            ));
            tokio::select! {
                Some(partition) = reads.next() => {
                    asking.remove(&partition);
                    self.update(|backlog| _ = backlog.silent.remove(&partition));
                }
                () = self.may_ask.notified() => {}
            }
        }
    }

    /// Goes on with a round, to its end or to a payload that is refused. Fails if the server does.
    async fn offer_aside(
        &self,
        sender: &Sender,
        aside: &mut Aside,
        blame: Blame,
    ) -> Result<(), (Error, Trouble)> {
        let blame = blame.max(if aside.has_refused() { Blame::Anything } else { Blame::Failures });
        let mut most = usize::MAX;
        loop {
            let Some(mut taken) = self.read_aside(sender, aside).await else {
                aside.unreadable(Instant::now());
                return Ok(());
            };
            taken.truncate(most);
            let Some((last, _)) = taken.last().cloned() else {
                aside.end_round(Instant::now());
                return Ok(());
            };
            let read = || try_join_all(taken.iter().map(|it| as_it_reads(sender, it)));
            let Ok(payloads) = read().await else {
                aside.unreadable(Instant::now());
                return Ok(());
            };
            let check = || read().map(|now| now.is_ok_and(|now| now == payloads)).boxed();
            let clearance = Clearance::pending(&check);
            let offered = self.offer(sender, (rand::random(), &payloads, clearance), 1, blame);
            let Some(outcome) = offered.await? else { continue };
            match outcome {
                Outcome::Indigestible if taken.len() > 1 => most = taken.len() / 2,
                Outcome::Indigestible => {
                    aside.after = last;
                    aside.refused(Instant::now());
                    return Ok(());
                }
                Outcome::Done => {
                    let forget = ForgetMissed { server: self.server.clone(), taken };
                    if sender.cluster.write(forget).await.is_err() {
                        aside.unreadable(Instant::now());
                        return Ok(());
                    }
                    (most, aside.after) = (most.saturating_mul(2), last);
                    self.was_updated.store(true, Relaxed);
                }
            }
        }
    }

    async fn read_aside(&self, sender: &Sender, aside: &Aside) -> Option<Vec<Missed>> {
        let read = ReadMissed { server: self.server.clone(), after: aside.after.clone() };
        let read = async { sender.cluster.read(&*sender.feed.fresh().await?, read).await };
        timeout(if aside.is_guess { ASIDE_READ_WITHIN } else { Duration::MAX }, read)
            .await
            .ok()?
            .ok()
    }

    /// A failure counts against the payloads only if an empty transaction is then taken. A
    /// misconfigured server refuses everything, and must keep its order. `None` if they were withdrawn.
    async fn offer(
        &self,
        sender: &Sender,
        (id, payloads, clearance): (u128, &[Payload], Clearance<'_>),
        tries: usize,
        blame: Blame,
    ) -> Result<Option<Outcome>, (Error, Trouble)> {
        let (peers, server) = (&sender.peers, &self.server);
        for _ in 0..tries {
            sender.pace.take_turn().await;
            let sending = peers.send_transaction(server, id, payloads, clearance);
            let (error, is_final) = match on_behalf_of(author_of(payloads), sending).await {
                Ok(Receipt::Taken) => {
                    sender.reachabilities.note_success(server);
                    return Ok(Some(Outcome::Done));
                }
                Ok(Receipt::Withdrawn) => return Ok(None),
                Ok(Receipt::Refused(error)) => (error, true),
                Ok(Receipt::Failed(error)) if blame < Blame::Failures => {
                    return Err((error, Trouble::Fails));
                }
                Err(error) if blame < Blame::Anything => {
                    return Err((error, Trouble::SilentOrBusy));
                }
                Ok(Receipt::Doubted(error) | Receipt::Failed(error)) | Err(error) => (error, false),
            };
            let empty =
                peers.send_transaction(server, rand::random(), &[], Clearance::unconditional());
            if !matches!(empty.await, Ok(Receipt::Taken)) {
                return Err((error, Trouble::TakesNothing));
            }
            sender.reachabilities.note_success(server);
            if is_final {
                break;
            }
        }
        Ok(Some(Outcome::Indigestible))
    }

    async fn set_aside(&self, sender: &Sender, transaction: &Transaction) {
        let (held, payloads) = (&transaction.held, held_of(transaction).to_vec());
        let note = NoteMissed { server: self.server.clone(), payloads };
        persist(|| sender.cluster.write(note.clone())).await;
        tracing::warn!(server = %self.server, payloads = held, "set aside what a server would not take");
        metrics::counter!("halyard_federation_payloads_dropped_total").increment(*held as u64);
    }

    /// It has called us.
    pub fn note_heard(&self) {
        self.heard.notify_one();
        self.remind();
    }

    /// Something is set aside for it.
    pub fn remind(&self) {
        self.is_up.notify_one();
    }
}

/// A server's failures in a row.
#[derive(Default)]
struct Failing {
    since: Option<Instant>,
    suspicion: Suspicion,
}

/// The user whose event, message or keys come first.
fn author_of(payloads: &[Payload]) -> Option<String> {
    let author = match payloads.first()? {
        Payload::Pdu(event) => event.get("sender").text(),
        Payload::Edu(edu) => {
            ["sender", "user_id"].iter().find_map(|name| edu.get("content").get(name).text())
        }
    };
    author.map(Into::into)
}

fn held_of(Transaction { payloads, held, .. }: &Transaction) -> &[Payload] {
    &payloads[payloads.len() - held..]
}

fn is_expired(age_ms: u64, failing_for: Duration) -> bool {
    fail::fail_point!("sender.expired", |_| true);
    age_ms > KEPT_FOR_MS && failing_for > TRIED_AT_LEAST
}

/// A redaction does not reach what is set aside, which is on another partition. An event is there
/// under its room's id.
pub async fn as_it_reads(sender: &Sender, (name, payload): &Missed) -> Result<Payload> {
    let (Payload::Pdu(pdu), Ok(room)) = (payload, name.as_str().try_into()) else {
        return Ok(payload.clone());
    };
    let read = ReadIfRedacted { room, pdu: pdu.clone() };
    let redacted = sender.cluster.read(&*sender.feed.fresh().await?, read).await?;
    Ok(Payload::Pdu(redacted.unwrap_or_else(|| pdu.clone())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_is_set_aside_after_seven_days_but_not_because_a_clock_jumped() {
        let expired = [(6, 2000), (8, 59), (8, 61)].map(|(days, minutes)| {
            is_expired(days * 24 * 3600 * 1000, Duration::from_secs(minutes * 60))
        });
        assert_eq!(expired, [false, false, true]);
    }
}
