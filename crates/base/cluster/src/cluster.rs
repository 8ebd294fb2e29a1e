//! The handle through which a node writes, reads, appends and fences.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use halyard_exchange::{Mark, Partitions};
use halyard_model::{
    ClusterMap, Commit, CommitNo, Error, Frontier, Node, Parcel, PartitionId, Record, ReignKind,
    Result, Roster, Seen, TypingRecord,
};
use halyard_protocol::{
    Command, Disorder, Order, Owned, Query, Sender, SentClass, Stamp, Write, licences::Voucher,
};
use halyard_wire::{Message, Network};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    Batcher,
    admin::{AuditAll, Audited},
    bodies::{Bodies, Source},
    calls::{FetchPackedBody, GetRoster, Leading, Licensing, Petition, Report, ReportLoss},
    heartbeats::Heartbeats,
    licences::{RollCalls, roll_calls},
    links::{Links, Seeds},
    pauses::FIRST_PAUSE,
    payers::{Meter, payer},
    read_batches::ReadBatches,
    reads,
    room::Fills,
    route::Answer,
    stamps,
    warmth::Warmth,
};

/// From a split's commit until the log has ordered it.
const SPLIT_WAIT: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Cluster(Arc<Shared>);

struct Shared {
    links: Arc<Links>,
    bodies: Bodies,
    read_batches: ReadBatches,
    frontiers: Batcher<(), Arc<Frontier>>,
    roll_calls: RollCalls,
    throttle: halyard_budget::Throttle,
    meter: Meter,
    heartbeats: Arc<Heartbeats>,
    fills: Fills,
    warmth: watch::Sender<Warmth>,
    handed_over: watch::Sender<()>,
}

impl Cluster {
    /// Announces this node to the log, and waits for as long as it takes for the map to list it.
    /// The node then keeps itself in the map until its network closes.
    pub async fn join(network: Network, seeds: Seeds, name: String, node: Node) -> Self {
        let heartbeats = Heartbeats::new(Arc::new(Links::new(network, seeds, name, node)));
        heartbeats.join().await;
        let cluster = Self::over(heartbeats);
        cluster.network().spawn(cluster.clone().keep_room_known());
        cluster
    }

    /// For a short-lived tool, which fetches the map once and is never in it.
    pub async fn visit(network: Network, log: Vec<String>) -> Result<Self> {
        let cluster = Self::visitor(network, log);
        cluster.report(Vec::new()).await?;
        Ok(cluster)
    }

    /// The same, without a map until its first [report](Self::report). A network can have only one.
    pub fn visitor(network: Network, log: Vec<String>) -> Self {
        let (seeds, node) = (Seeds { log, ..Seeds::default() }, Node::new(network.address(), []));
        Self::over(Heartbeats::new(Arc::new(Links::new(network, seeds, String::new(), node))))
    }

    fn over(heartbeats: Arc<Heartbeats>) -> Self {
        let links = heartbeats.links.clone();
        let asking = links.clone();
        let get_frontier = move |_| {
            let links = asking.clone();
            async move {
                let frontier = links.frontier().await?;
                links.learn_splits(&frontier.map);
                Ok(frontier)
            }
        };
        Self(Arc::new(Shared {
            bodies: Bodies::start(links.clone()),
            read_batches: ReadBatches::new(links.clone()),
            frontiers: Batcher::start(&links.network, usize::MAX, get_frontier),
            roll_calls: roll_calls(&links),
            fills: Fills::new(&links),
            warmth: Default::default(),
            handed_over: Default::default(),
            throttle: halyard_budget::Throttle::new(links.network.resources().draw()),
            meter: Meter::default(),
            heartbeats,
            links,
        }))
    }

    pub fn name(&self) -> &str {
        &self.0.links.name
    }

    /// This node as it was configured.
    pub fn node(&self) -> &Node {
        &self.0.links.node
    }

    /// The latest format of which this node may send anything.
    pub fn format(&self) -> halyard_model::Format {
        self.network().terms().format()
    }

    pub fn network(&self) -> &Network {
        &self.0.links.network
    }

    /// A device has sent this worker a write, which counts towards the period of the beats.
    pub fn note_writer(&self, device: impl std::hash::Hash) {
        self.network().schedule().note_writer(device, crate::exchange::now());
    }

    /// A quiet cluster has none, and sends everything at once.
    pub fn has_beats(&self) -> bool {
        self.network().schedule().beats(crate::exchange::now()).is_some()
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.0.links.map.borrow().clone()
    }

    /// Is not woken by steps of the deal, of which there may be four a second.
    pub fn watch_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.0.links.map.subscribe()
    }

    pub fn watch_map_and_deal(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.0.links.map_with_deal.subscribe()
    }

    /// Calls one node, through another if the link is broken. It may get `message` more than once.
    pub async fn call_node<M: Message + Clone>(
        &self,
        address: &str,
        message: M,
    ) -> Result<M::Reply> {
        self.0.links.call_node(address, message).await
    }

    /// Has the owner's partition decide `command`. Every attempt carries one request id, so the
    /// command takes effect at most once, and never after it was answered. After `Unavailable` it
    /// may have, or may yet, but not over a write with a later [stamp](crate::stamped).
    pub async fn write<C: Command>(&self, command: C) -> Result<C::Reply> {
        let reply = match C::ORDER == Order::ByKey && !stamps::is_chosen() {
            true => Box::pin(self.stamp_and_have_decided(&command)).await?,
            false => self.have_decided(&command, None).await?.reply?,
        };
        if command.ends_sessions() {
            Box::pin(self.enforce_logouts(command.owner())).await?;
        }
        Ok(reply)
    }

    pub(crate) async fn have_decided<C: Command>(
        &self,
        command: &C,
        voucher: Option<Voucher>,
    ) -> Result<Answer<C::Reply>> {
        let owning = || self.0.links.map.borrow().partition_of(command.owner());
        let claim = command.claim(halyard_budget::class());
        self.0.throttle.check(owning(), claim).inspect_err(|_| halyard_budget::return_room())?;
        let _room = self.room_to_wait(owning(), command)?.map(Box::new);
        self.refuse_after_loss().await?;
        let (request, stamp) = (halyard_protocol::new_request_id(), stamps::current());
        let sender = &Sender::new(payer(), voucher);
        let class = SentClass::new(claim.class, halyard_budget::patience());
        let attempt = |settles| {
            let links = &self.0.links;
            self.across_splits(move || {
                let partition = owning();
                let (command, sender) = (command.clone(), sender.clone());
                let write = Write { partition, request, settles, class, stamp, sender, command };
                links.ask_leader(partition, write)
            })
        };
        let step = crate::effects::Step::begin();
        let mut answer = attempt(false).await;
        if matches!(answer.reply, Err(Error::Overloaded { .. })) {
            halyard_budget::return_room();
        }
        if answer.is_shed {
            self.0.throttle.note_refusal(owning(), claim);
        } else {
            halyard_budget::renew_deadline();
        }
        // A refusal, or a success that changed nothing, leaves no trace that would stop a stray.
        let may_be_overturned = match &answer.reply {
            Ok(_) => !command.tells_repeats(),
            Err(error) => error.is_refusal(),
        };
        if answer.has_strays && may_be_overturned {
            answer.reply = attempt(true).await.reply.map_err(Error::in_doubt);
        }
        step.end(match &answer.reply {
            Ok(reply) => C::is_effect(reply),
            Err(error) => matches!(error, Error::Unavailable(_)),
        });
        Ok(answer)
    }

    /// Repeats `attempt`, which finds its partition in the map, for as long as that has been split.
    pub(crate) async fn across_splits<T, Asking: Future<Output = Answer<T>>>(
        &self,
        attempt: impl Fn() -> Asking,
    ) -> Answer<T> {
        let (mut has_strays, mut deadline) = (false, None);
        loop {
            let known = self.0.links.map.borrow().partition_count();
            let mut answer = attempt().await;
            if !answer.reply.as_ref().is_err_and(Error::is_moved) {
                if has_strays {
                    (answer.reply, answer.has_strays) =
                        (answer.reply.map_err(Error::in_doubt), true);
                }
                return answer;
            }
            has_strays |= answer.has_strays;
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + SPLIT_WAIT);
            if Box::pin(timeout_at(deadline, self.outgrow(known))).await.is_err() {
                let reply = Err(Error::unavailable("the log has yet to order a partition's split"));
                return Answer { reply, ..answer };
            }
        }
    }

    /// Returns once the map has more than so many partitions. It asks the log meanwhile, since a
    /// node that does not follow the feed would hear of a split only with its next heartbeat.
    pub async fn outgrow(&self, count: u16) {
        let (mut maps, mut pause) = (self.watch_map(), FIRST_PAUSE);
        let ask = async {
            loop {
                drop(self.frontier().await);
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(pause.mul_f32(1.25));
            }
        };
        tokio::select! {
            biased;
            _ = async { maps.wait_for(|map| map.partition_count() > count).await.is_ok() } => {}
            () = ask => {}
        }
    }

    /// A log that has lost history orders nothing. A commit that waited for it would pass for one
    /// that it has lost, and so stop its partition's reads.
    pub(crate) async fn refuse_after_loss(&self) -> Result<()> {
        let is_after_loss = |log: &Frontier| log.reign_kind == ReignKind::AfterLoss;
        let seems_so = is_after_loss(&self.0.links.exchange.tail().borrow().frontier);
        // The feed may have stalled since.
        if seems_so && is_after_loss(&*Box::pin(self.frontier()).await?) {
            return Err(Error::unavailable(
                "history is lost, so the log takes no writes. See \"History is lost\" in the runbook",
            ));
        }
        Ok(())
    }

    /// Asks any replica of the owner's partition, as of `frontier`.
    pub async fn read<Q: Query + Owned>(&self, frontier: &Frontier, query: Q) -> Result<Q::Reply> {
        self.read_partition(frontier, frontier.map.partition_of(query.owner()), query).await
    }

    pub async fn read_partition<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: Q,
    ) -> Result<Q::Reply> {
        reads::read(&self.0.links, None, frontier, partition, &query).await
    }

    /// The same for one of a crowd of reads, which [share their calls](crate::read_batches). The
    /// cluster's format must have those, and the caller bounds how many wait.
    pub async fn read_in_batch<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: Q,
    ) -> Result<Q::Reply> {
        reads::read(&self.0.links, Some(&self.0.read_batches), frontier, partition, &query).await
    }

    /// Asks every partition. The replies are in the order of the partitions.
    pub async fn read_all<Q: Query>(&self, frontier: &Frontier, query: Q) -> Result<Vec<Q::Reply>> {
        let ids = frontier.map.partition_ids();
        try_join_all(ids.map(|id| reads::read(&self.0.links, None, frontier, id, &query))).await
    }

    /// What any partition finds. Only to say that none does, it needs them all.
    pub async fn find_anywhere<Q: Query, T>(
        &self,
        frontier: &Frontier,
        query: Q,
        found: impl Fn(Q::Reply) -> Option<T>,
    ) -> Result<Option<T>> {
        let read = |id| reads::read(&self.0.links, None, frontier, id, &query);
        let mut replies = FuturesUnordered::from_iter(frontier.map.partition_ids().map(read));
        let mut nothing = Ok(None);
        while let Some(reply) = replies.next().await {
            match reply.map(&found) {
                Ok(None) => {}
                Err(error) => nothing = Err(error),
                some => return some,
            }
        }
        nothing
    }

    /// The bodies of commits that the log has ordered, with `None` for each large one. Concurrent
    /// calls share round trips.
    pub async fn quick_bodies(
        &self,
        partition: PartitionId,
        source: Source,
        commits: Vec<CommitNo>,
    ) -> Result<Vec<Option<Commit>>> {
        self.0.bodies.get_small(partition, source, commits).await
    }

    pub async fn large_body(&self, partition: PartitionId, commit: CommitNo) -> Result<Commit> {
        let era = self.fence().await?.era;
        let generation = self.0.links.granted_generation(partition);
        self.0.bodies.get_large(FetchPackedBody { generation, era, partition, commit }).await
    }

    /// A large body in the compressed form in which relays keep and pass it on.
    pub async fn packed_body(&self, fetch: FetchPackedBody) -> Result<Bytes> {
        self.0.bodies.get_packed(fetch).await
    }

    /// Hands `records` to the log, in order. Repeats and records after a hole are left out, so a
    /// partition resends whatever follows the commit that the reply shows for it. Two concurrent
    /// calls may reach the log in either order. `parcels` go ahead to the workers that want them.
    pub async fn append(&self, records: Vec<Record>, parcels: Vec<Parcel>) -> Result<Partitions> {
        self.0.links.exchange.ask(records, parcels, |answer| answer.partitions.clone().ok()).await
    }

    /// Returns the notices that the log refused, since they had not seen their typist's last one.
    pub async fn offer_typing(&self, mut notices: Vec<TypingRecord>) -> Result<Vec<TypingRecord>> {
        let records = notices.iter().cloned().map(Record::Typing).collect();
        let refused = self.0.links.exchange.ask(records, Vec::new(), |answer| {
            answer.partitions.is_ok().then(|| answer.refused.clone())
        });
        let refused = refused.await?;
        notices.retain(|notice| refused.contains(&notice.digest()));
        Ok(notices)
    }

    /// Orders a request's notice by its stamp, as [`write`](Self::write) does a command.
    pub async fn write_typing(&self, notice: TypingRecord) -> Result<()> {
        let Some((era, position)) = stamps::current().and_then(Stamp::seen) else {
            return Disorder::Overtaken.refuse();
        };
        let notice = TypingRecord { seen: Seen::new(era, position), ..notice };
        match self.offer_typing(vec![notice]).await?.is_empty() {
            true => Ok(()),
            false => Disorder::Overtaken.refuse(),
        }
    }

    /// A position at or after everything that was ordered before this call.
    pub async fn fence(&self) -> Result<Mark> {
        self.0.links.exchange.ask(Vec::new(), Vec::new(), |answer| answer.mark).await
    }

    /// The log's state at a fence, for a node that does not follow the feed.
    pub async fn frontier(&self) -> Result<Arc<Frontier>> {
        self.0.frontiers.submit(()).await
    }

    /// Compares the partitions with the log, as both are after this call.
    pub async fn audit(&self) -> Result<Audited> {
        self.0.links.ask_log_leader(AuditAll).await
    }

    /// Returns once the log has a record of that loss.
    pub async fn report_loss(&self, report: ReportLoss) -> Result<()> {
        self.0.links.ask_log_leader(report).await
    }

    pub async fn roster(&self, wanted: GetRoster) -> Result<Option<Arc<Roster>>> {
        self.0.links.ask_log_leader(wanted).await
    }

    pub async fn petition(&self, petition: Petition) -> Result<()> {
        self.0.links.ask_log_leader(petition).await
    }

    /// Describes a partition while this node leads it, and `None` when it does not.
    /// This is how the map's keeper learns that a move has finished.
    pub fn report_leading(&self, partition: PartitionId, led: Option<Leading>) {
        let mut leading = self.0.heartbeats.leading.lock();
        match led {
            Some(led) => leading.insert(partition, led),
            None => leading.remove(&partition),
        };
    }

    /// While its disk is full, no replica is moved to this node.
    pub fn report_full(&self, is_full: bool) {
        self.0.heartbeats.is_full.store(is_full, Relaxed);
    }

    /// From now on this node reports its queueing delay, and is dealt shards.
    pub fn report_serving_clients(&self) {
        self.0.heartbeats.serves_clients.store(true, Relaxed);
        self.network().spawn(self.clone().keep_warmth_known());
    }

    pub(crate) fn fills(&self) -> &Fills {
        &self.0.fills
    }

    /// Passes nodes' reports to the log, and takes in any newer map.
    pub async fn report(&self, reports: Vec<Report>) -> Result<()> {
        self.0.heartbeats.reports.submit(reports).await
    }

    pub(crate) async fn report_now(&self) -> Result<()> {
        self.report(self.0.heartbeats.own_report()).await
    }

    pub(crate) fn licensing(&self) -> parking_lot::MutexGuard<'_, Licensing> {
        self.0.heartbeats.licensing.lock()
    }

    pub(crate) fn roll_calls(&self) -> &RollCalls {
        &self.0.roll_calls
    }

    pub(crate) fn handed_over(&self) -> &watch::Sender<()> {
        &self.0.handed_over
    }

    pub(crate) fn warmth(&self) -> &watch::Sender<Warmth> {
        &self.0.warmth
    }

    pub(crate) fn meter(&self) -> &Meter {
        &self.0.meter
    }

    pub(crate) fn links(&self) -> &Links {
        &self.0.links
    }
}
