//! Sends one bridge its queues, as one stream in the order of the log.
//!
//! A bridge knows a repeat only by the transaction's id, and many remember only the last. So each
//! transaction is stored before it is sent, and only after the one before was taken. What is stored
//! is its id, its range of the log and the names of its items. One of format 5 has only a beginning. It
//! ends at the position of the commit that stores it, or earlier if it is full by then.
//!
//! | Invariant | Because |
//! |---|---|
//! | Every worker builds the same items for one id | Its range is stored, and so is each item's size |
//! | Only the newest transaction is ever repeated | Storing the next one is the record that it was taken |
//! | A courier that was paused or cut off sends nothing old | It sends only what the log has just shown to be the newest |
//! | Two couriers at once skip and reorder nothing | Only one can store the next. The other reads it |
//! | A bridge gets nothing from after its removal | The registry is read again once a record has named it |
//! | An item is deleted only once it was taken | Queues are trimmed up to the stored beginning |
//!
//! Each repeat reads its items anew, so nothing waits in memory, and nothing redacted is sent.

mod body;
mod briefing;
mod epochs;
mod gather;
mod heard;
mod typing;
mod upkeep;

use std::{collections::BTreeMap, convert::Infallible, pin::pin, time::Duration};

use futures::FutureExt;
use halyard_cluster::stamped;
use halyard_model::{Added, Cursor, Error, Frontier, PartitionId, Position, Result};
use halyard_peers::Clearance;
use halyard_protocol::{
    At, Command, Stamp,
    bridges::{
        BeginTransaction, BeginTransactionAt, BridgeNo, FindTransactionAt, Home, Queued, REGISTRY,
        ReadTransaction, ReadTransactionAt, Registration, Transaction,
    },
    tasks::{Slot, TaskId},
};
use halyard_runner::{RETRY_PAUSE, Tasks, back_off};
use reqwest::Method;
use ruma::{OwnedRoomId, OwnedUserId};
use tokio::{
    sync::{Notify, mpsc, watch},
    time::{Instant, sleep, timeout},
};

use self::{gather::Gathered, heard::Heard};
use crate::{
    Bridges,
    calls::{Call, Failure},
};

const TAKEN_WITHIN: Duration = Duration::from_secs(60);
/// People wait for a bridge that has come back.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// If nothing follows a transaction, an empty one records after this long that it was taken.
const RECORDED_WITHIN: Duration = Duration::from_secs(1);
/// For how long after asking the log a courier trusts that its transaction is the newest. A silent
/// worker is replaced much later.
const NEWEST_FOR: Duration = Duration::from_secs(1);

impl Tasks for Bridges {
    type Id = BridgeNo;

    async fn list(&self, log: &Frontier, on: PartitionId, slots: &[Slot]) -> Result<Vec<BridgeNo>> {
        if on != log.map.partition_of(REGISTRY) {
            return Ok(Vec::new());
        }
        let registry = self.read_registry(log).await?;
        let numbers = registry.bridges.iter().map(|bridge| bridge.number);
        Ok(numbers.filter(|number| slots.contains(&number.slot(&log.map))).collect())
    }

    async fn run(&self, number: &BridgeNo, changed: &Notify) {
        loop {
            tokio::select! {
                () = changed.notified() => {}
                outcome = self.serve(*number) => {
                    let Err(error) = outcome else { return };
                    tracing::debug!(%error, "sending to a bridge restarts from its stored queue");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }
}

impl Bridges {
    /// Returns if there is nobody to send to.
    async fn serve(&self, number: BridgeNo) -> Result<()> {
        let log = self.feed.fresh().await?;
        let registry = self.read_registry(&log).await?;
        let Some(bridge) = registry.get(number) else { return Ok(()) };
        if bridge.settled_in != Some(log.epoch) {
            self.settle(&log, &registry, bridge).await?;
            self.spread_spares().await;
        }
        let changed_in = bridge.changed_in;
        let Some(bridge) = bridge.registration.as_deref().filter(|it| it.url.is_some()) else {
            return Ok(());
        };
        self.feed.fresh().await?;
        let records = self.feed.subscribe();
        let heard = watch::Sender::new(Heard::new(records.frontier().clone()));
        if records.frontier().epoch != log.epoch {
            return Err(Error::unavailable("the log is in another epoch"));
        }
        let ((departures, departed), (taken, refused)) =
            (mpsc::unbounded_channel(), Default::default());
        let courier = Courier {
            bridges: self,
            number,
            bridge,
            changed_in,
            heard,
            taken,
            refused,
            departures,
        };
        let stored = courier.read_stored().await?;
        let home = stored.as_ref().and_then(|it| it.value.home.get().cloned());
        let briefing = stored.as_ref().and_then(|it| it.value.briefing.into_inner());
        courier.heard.send_modify(|heard| (heard.briefing, heard.home) = (briefing, home));
        let Err(error) = tokio::try_join!(
            courier.keep_delivering(stored),
            courier.keep_briefing(),
            courier.follow_log(records),
            courier.follow_typing(departed),
            courier.keep_thinning(),
            courier.keep_trimming()
        );
        Err(error)
    }

    /// It is refused once the log has lost the history of `log`.
    async fn write_within<C: Command>(&self, log: &Frontier, command: C) -> Result<C::Reply> {
        stamped(Some(Stamp::of_job(log.position, log)), self.cluster.write(command)).await
    }
}

/// A stored transaction. It is not fresh if another courier began it.
type Begun = (At<Transaction>, Option<Fresh>);

/// A moment before a transaction was stored, and its items as they then read.
struct Fresh {
    at: Instant,
    gathered: Option<Gathered>,
}

#[derive(Clone, Copy)]
enum Delivery {
    Taken {
        end: Cursor,
        had_any: bool,
    },
    /// It is larger than its stored sizes said, and was not sent.
    FitsOnlyUntil(Cursor),
}

struct Courier<'a> {
    bridges: &'a Bridges,
    number: BridgeNo,
    bridge: &'a Registration,
    changed_in: u32,
    heard: watch::Sender<Heard>,
    /// The bridge is on record as having everything up to here.
    taken: watch::Sender<Position>,
    /// The end of the transaction that it is failing to take.
    refused: watch::Sender<Option<Cursor>>,
    departures: mpsc::UnboundedSender<typing::Departure>,
}

impl Courier<'_> {
    fn log(&self) -> std::sync::Arc<Frontier> {
        self.heard.borrow().log.clone()
    }

    async fn until(&self, is_so: impl FnMut(&Heard) -> bool) {
        drop(self.heard.subscribe().wait_for(is_so).await);
    }

    /// The bridge's number says where its transactions are. If that partition is down, they are looked for.
    async fn read_stored(&self) -> Result<Option<At<Transaction>>> {
        let (cluster, log, owner) = (&self.bridges.cluster, self.log(), self.number.owner());
        let partition = log.map.partition_of(&owner);
        let mut by_number = pin!(cluster.read(&log, ReadTransaction { owner }));
        let first = match cluster.unless_down(partition, &mut by_number).await {
            Some(first) => first?,
            None => {
                let find =
                    FindTransactionAt { account: self.bridge.sender.clone(), bridge: self.number };
                // Another epoch may have given that number to another bridge.
                if log.map.format() >= FindTransactionAt::SINCE
                    && let Some(found) = cluster.read(&log, find).await?
                    && found.value.epoch == log.epoch
                {
                    return Ok(Some(found));
                }
                by_number.await?
            }
        };
        let Some(home) = first.as_ref().and_then(|it| it.value.home.get().cloned()) else {
            return Ok(first);
        };
        Ok(cluster.read(&self.log(), ReadTransactionAt { home }).await?.or(first))
    }

    async fn keep_delivering(&self, stored: Option<At<Transaction>>) -> Result<Infallible> {
        let (mut current, mut fresh) = self.resume(stored).await?;
        loop {
            let after = current.value.after;
            let is_whole = after == Cursor::end_of(after.position);
            self.taken.send_replace(if is_whole {
                after.position
            } else {
                after.position.previous()
            });
            let (id, is_anothers) = (current.value.id, fresh.is_none());
            let delivery = self.deliver(&current, fresh).await?;
            (current, fresh) = match delivery {
                Delivery::Taken { end, had_any } => {
                    let patience = if had_any { RECORDED_WITHIN } else { Duration::MAX };
                    tokio::select! {
                        _ = timeout(patience, self.until(|heard| heard.has_news_after(end))) => {}
                        () = self.until_outage_after(after) => {}
                    }
                    self.begin(Some(id), end).await?
                }
                Delivery::FitsOnlyUntil(end) => {
                    self.store(Some(id), after, Some(end), current.value.typing).await?
                }
            };
            if is_anothers && !matches!(delivery, Delivery::Taken { had_any: false, .. }) {
                // Its courier may still trust that it is the newest.
                sleep(NEWEST_FOR).await;
            }
        }
    }

    /// Ends if a partition is down that has commits after `stored`. Only this courier knows that they
    /// queued nothing, so it stores a later beginning, or its successor would wait for that partition.
    async fn until_outage_after(&self, stored: Cursor) {
        loop {
            sleep(RECORDED_WITHIN).await;
            let (cluster, log) = (&self.bridges.cluster, self.log());
            let is_later = |id: PartitionId| {
                let last = log.partitions[usize::from(id.0)].unrecorded.last();
                last.is_some_and(|(_, at)| Cursor::end_of(*at) > stored)
            };
            let mut down = log.map.partition_ids().filter(|id| cluster.is_down(*id));
            if down.any(is_later) {
                return;
            }
        }
    }

    async fn resume(&self, stored: Option<At<Transaction>>) -> Result<Begun> {
        match stored {
            None => self.begin(None, Cursor::end_of(Position(0))).await,
            Some(stored) if stored.value.epoch == self.log().epoch => Ok((stored, None)),
            Some(stored) => {
                self.begin(Some(stored.value.id), self.finish_inherited(stored).await?).await
            }
        }
    }

    async fn begin(&self, follows: Option<u64>, after: Cursor) -> Result<Begun> {
        let mut typing = Vec::new();
        self.heard.send_modify(|heard| typing = heard.take_typing());
        self.store(follows, after, None, typing).await
    }

    async fn store(
        &self,
        follows: Option<u64>,
        after: Cursor,
        until: Option<Cursor>,
        typing: Vec<(OwnedRoomId, Vec<OwnedUserId>)>,
    ) -> Result<Begun> {
        let (log, at) = (self.log(), Instant::now());
        let gathered = self.gather(after, until.unwrap_or(Cursor::end_of(log.position))).await?;
        let (until, names) = (gathered.end, gathered.names.iter().map(|(_, name)| *name).collect());
        let fresh = Fresh { at, gathered: Some(gathered) };
        self.heard.send_modify(|heard| heard.begun = None);
        let briefing = self.heard.borrow().briefing;
        // Random, so that neither a restore nor an earlier homeserver has used it.
        let id = rand::random_range(1 << 40..1 << 53);
        let home = self.heard.borrow().home.clone();
        let first_home = || Home { account: self.bridge.sender.clone(), after: id };
        let value = Transaction {
            id,
            epoch: log.epoch,
            after,
            typing,
            until: Added::new(until),
            home: Added::new(home.clone().unwrap_or_else(first_home)),
            marks: Added::new(self.heard.borrow().marks(names)),
            briefing: briefing.map(Added::new).unwrap_or_default(),
            bridge: Added::if_allowed(log.map.format(), self.number),
        };
        let (owner, bridge) = (self.number.owner(), self.number);
        let begin = BeginTransaction { owner, bridge, follows, next: value.clone() };
        let is_next = match home {
            Some(home) => {
                self.bridges.write_within(&log, BeginTransactionAt { home, begin }).await?
            }
            None => self.bridges.write_within(&log, begin).await?,
        };
        if !is_next {
            return Err(Error::unavailable("another sync node has begun the next transaction"));
        }
        self.heard.send_modify(|heard| heard.home = value.home.get().cloned());
        // None came between the last one and ours, so the first such record is ours.
        self.until(|heard| heard.begun.is_some()).await;
        let position = self.heard.borrow().begun.expect("it was waited for");
        Ok((At { position, value }, Some(fresh)))
    }

    /// Returns a moment before which every record has been heard.
    async fn catch_up(&self) -> Result<Instant> {
        let asked = Instant::now();
        let position = self.bridges.feed.fresh().await?.position;
        self.until(|heard| heard.log.position >= position).await;
        Ok(asked)
    }

    /// Fails if the bridge has been changed or removed by now. The announcement may come much later.
    async fn check_registration(&self) -> Result<()> {
        if !self.heard.send_if_modified(|heard| std::mem::take(&mut heard.doubts_registry)) {
            return Ok(());
        }
        let registry = self.bridges.read_registry(&self.log()).await?;
        match registry.get(self.number).is_some_and(|it| it.changed_in == self.changed_in) {
            true => Ok(()),
            false => Err(Error::unavailable("the bridge's registration has changed")),
        }
    }

    /// Fails if another has been stored. `heard_at` is a moment before which every record has been heard.
    async fn check_newest(
        &self,
        transaction: &At<Transaction>,
        mut heard_at: Instant,
    ) -> Result<()> {
        while heard_at.elapsed() > NEWEST_FOR {
            heard_at = self.catch_up().await?;
        }
        match self.heard.borrow().last_begun > transaction.position {
            true => Err(Error::unavailable("another sync node has delivered this transaction")),
            false => Ok(()),
        }
    }

    /// Whether it is still to be sent, and with these items. Their rendering changes with the clock.
    async fn is_unchanged(&self, transaction: &At<Transaction>, items: &[Queued]) -> Result<bool> {
        let heard_at = self.catch_up().await?;
        self.check_registration().await?;
        let now = self.gather_again(transaction).await?.items;
        self.check_newest(transaction, heard_at).await?;
        Ok(now == items)
    }

    /// Tries until the bridge has it.
    async fn deliver(
        &self,
        transaction: &At<Transaction>,
        fresh: Option<Fresh>,
    ) -> Result<Delivery> {
        let Transaction { id, typing, .. } = &transaction.value;
        let (mut checked_at, mut ready) = match fresh {
            Some(Fresh { at, gathered }) if at.elapsed() < NEWEST_FOR => (at, gathered),
            _ => (self.catch_up().await?, None),
        };
        let (name, mut failing_since) = (&self.bridge.id, None);
        loop {
            self.check_registration().await?;
            let Gathered { items, names, end } = match ready.take() {
                Some(gathered) => gathered,
                None => self.gather_again(transaction).await?,
            };
            self.note_departures(&items);
            let (had_any, json) = (!items.is_empty(), body::render(&items, typing));
            if !body::fits(json.as_deref()) && items.len() > 1 {
                return Ok(Delivery::FitsOnlyUntil(body::cut(&items, typing)));
            }
            let sent = names.into_iter().zip(&items).map(|((partition, value), item)| {
                (partition, At { position: item.cursor.position, value })
            });
            let sent = BTreeMap::from_iter(sent);
            let taken = |had_any| {
                self.heard.send_modify(|heard| heard.last_taken.extend(sent));
                self.refused.send_if_modified(|refused| refused.take().is_some());
                Ok(Delivery::Taken { end, had_any })
            };
            self.check_newest(transaction, checked_at).await?;
            let Some(json) = json else { return taken(had_any) };
            let check =
                || self.is_unchanged(transaction, &items).map(|it| it.unwrap_or(false)).boxed();
            let clearance = Clearance { checked_at, check_again: &check };
            let (path, json) = (&["transactions", &id.to_string()], Some((&*json, clearance)));
            let call = Call { method: Method::PUT, path, query: &[], json, timeout: TAKEN_WITHIN };
            let sent = self.bridges.caller.call(self.bridge, call).await;
            if matches!(sent, Err(Failure::Withdrawn)) {
                return Err(Error::unavailable("the transaction has changed while it was held up"));
            }
            let outcome = if sent.is_ok() { "sent" } else { "failed" };
            metrics::counter!("halyard_bridge_transactions_total", "bridge" => name.clone(), "outcome" => outcome).increment(1);
            let Err(error) = sent else {
                failing_since.inspect(|_| tracing::info!(bridge = name, "delivering again"));
                return taken(true);
            };
            self.refused.send_if_modified(|refused| refused.replace(end) != Some(end));
            let since = failing_since.get_or_insert_with(|| {
                tracing::warn!(bridge = name, %error, "cannot deliver; will keep trying");
                Instant::now()
            });
            sleep(back_off(since.elapsed()).min(LONGEST_PAUSE)).await;
            checked_at = self.catch_up().await?;
        }
    }
}
