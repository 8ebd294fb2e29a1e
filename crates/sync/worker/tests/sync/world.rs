//! A log and a store in memory, with the faults that a worker must live with.

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::channel::mpsc;
use halyard_cluster::{Batch, IfStalled, Update};
use halyard_model::*;
use halyard_protocol::{
    At, Query, Stamp,
    accounts::AcknowledgeToDevice,
    history::{ReadRoster, RoomsOf},
    writers::{ReadPasses, ReadSeats},
};
use halyard_worker::{Backend, BorrowRoster, Config, Copies, CopyShards, Duties, Worker};
use parking_lot::{Mutex, MutexGuard};
use ruma::{OwnedRoomId, OwnedUserId};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::history::History;

pub const SECRET: [u8; 32] = [7; 32];
const PARTITIONS: usize = 4;
const LARGE_BODY_DELTAS: usize = 1000;

/// With the name of the worker whose backend it is, if that has one.
#[derive(Clone)]
pub struct World(Arc<Mutex<Inner>>, &'static str);

pub struct Inner {
    pub history: History,
    pub frontier: Arc<Frontier>,
    bodies: BTreeMap<(PartitionId, CommitNo), Commit>,
    feeds: Vec<mpsc::UnboundedSender<Update>>,
    /// While this is `Some`, workers hear of no records.
    pub withheld: Option<Vec<Update>>,
    pub stalled: bool,
    pub late: bool,
    /// The worker that the others ask for rosters.
    pub lender: Option<Worker<World>>,
    pub dealt: Option<Vec<Shard>>,
    /// Of the workers that have names.
    pub duties: BTreeMap<&'static str, Duties>,
    pub warm: BTreeMap<&'static str, ShardSet>,
    /// Those that answer other workers.
    pub reachable: BTreeMap<&'static str, Worker<World>>,
    /// How long their answers take to arrive.
    pub copy_delay: Duration,
    pub users_copied: usize,
    /// As when the log's disks are full: fences still pass.
    pub refuses_appends: bool,
    pub refuses_acknowledgements: bool,
    pub has_beats: bool,
    /// Partitions that fail every request, after a while.
    pub down: BTreeSet<PartitionId>,
    /// Those of which workers have heard that.
    pub known_down: BTreeSet<PartitionId>,
    /// To its request, for each read that succeeds.
    pub bytes_charged: usize,
    /// A partition that refuses reads at once, and how many it has refused.
    pub busy: Option<PartitionId>,
    pub refusals: usize,
    /// How long the next reads and fetches take, last first. Later ones take no time.
    pub delays_ms: Vec<u64>,
    pub large_body_delay: Duration,
    /// How long a read of passes, seats or a room's company takes, which counts as no other does. `None` fails it.
    pub read_ahead_delay: Option<Duration>,
    pub reads_ahead: usize,
    pub reads: Vec<&'static str>,
    /// How many users the reads have listed or asked about.
    pub users_read: usize,
    pub bodies_fetched: usize,
    /// As behind relays.
    pub carries_bodies: bool,
    pub parcels: Vec<Parcel>,
    pub fences: usize,
    asks_sent: Arc<AtomicU64>,
    reading: usize,
    pub most_reads_at_once: usize,
}

/// What a test commits to a room. The deltas need have nothing to do with the timeline.
#[derive(Clone, Default)]
pub struct Change {
    pub timeline: Vec<Arc<Event>>,
    pub state: BTreeMap<StateKey, Option<Arc<Event>>>,
    pub visibility: Visibility,
}

impl Change {
    /// Events that enter the timeline and, if they are state events, current state.
    pub fn of(events: impl IntoIterator<Item = Arc<Event>>) -> Self {
        let timeline: Vec<_> = events.into_iter().collect();
        let state = timeline
            .iter()
            .filter_map(|event| Some((event.slot()?, Some(event.clone()))))
            .collect();
        Self { timeline, state, ..Self::default() }
    }

    /// A change of current state with no timeline event.
    pub fn resolving(key: StateKey, value: Option<Arc<Event>>) -> Self {
        Self { state: [(key, value)].into(), ..Self::default() }
    }
}

pub fn user(name: &str) -> OwnedUserId {
    format!("@{name}:here").try_into().unwrap()
}

pub fn room(name: &str) -> OwnedRoomId {
    format!("!{name}:here").try_into().unwrap()
}

pub fn event(sender: &str, kind: &str, state_key: Option<&str>, content: Value) -> Arc<Event> {
    static MADE: AtomicU64 = AtomicU64::new(0);
    let number = MADE.fetch_add(1, Relaxed);
    Arc::new(Event {
        id: format!("${number}").try_into().unwrap(),
        sender: user(sender),
        kind: kind.to_owned(),
        state_key: state_key.map(str::to_owned),
        origin_server_ts: number,
        membership: serde_json::from_value(content["membership"].clone()).ok(),
        content: Json::of(&content),
        redacts: None,
        unsigned: Unsigned::default(),
    })
}

pub fn message(sender: &str, body: &str) -> Arc<Event> {
    event(sender, "m.room.message", None, json!({"body": body}))
}

pub fn member(name: &str, membership: &str) -> Arc<Event> {
    event(name, MEMBER, Some(user(name).as_str()), json!({"membership": membership}))
}

pub fn encryption() -> Arc<Event> {
    event("bob", "m.room.encryption", Some(""), json!({}))
}

impl World {
    pub fn new() -> Self {
        Self::of_format(Format::OLDEST_WRITTEN)
    }

    pub fn of_format(format: Format) -> Self {
        let mut map = ClusterMap {
            partitions: vec![Placement::default(); PARTITIONS],
            ..ClusterMap::default()
        };
        if format > Format::OLDEST_WRITTEN {
            map.raise_format(format);
        }
        Self(
            Arc::new(Mutex::new(Inner {
                history: History::default(),
                frontier: Arc::new(Frontier::new(Epoch(1), Arc::new(map))),
                bodies: BTreeMap::new(),
                feeds: Vec::new(),
                withheld: None,
                stalled: false,
                late: false,
                lender: None,
                dealt: None,
                duties: BTreeMap::new(),
                warm: BTreeMap::new(),
                reachable: BTreeMap::new(),
                copy_delay: Duration::ZERO,
                users_copied: 0,
                down: BTreeSet::new(),
                known_down: BTreeSet::new(),
                bytes_charged: 0,
                busy: None,
                refusals: 0,
                delays_ms: Vec::new(),
                large_body_delay: Duration::ZERO,
                read_ahead_delay: None,
                reads_ahead: 0,
                reads: Vec::new(),
                users_read: 0,
                bodies_fetched: 0,
                carries_bodies: false,
                parcels: Vec::new(),
                refuses_appends: false,
                refuses_acknowledgements: false,
                has_beats: false,
                fences: 0,
                asks_sent: Arc::default(),
                reading: 0,
                most_reads_at_once: 0,
            })),
            "",
        )
    }

    pub fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock()
    }

    pub fn position(&self) -> Position {
        self.lock().frontier.position
    }

    pub fn partition_of(&self, owner: &str) -> PartitionId {
        self.lock().frontier.map.partition_of(owner)
    }

    pub fn worker(&self) -> Worker<Self> {
        self.worker_with(Config::new(&SECRET))
    }

    pub fn named_worker(&self, name: &'static str, config: Config) -> Worker<Self> {
        let worker = Self(self.0.clone(), name).worker_with(config);
        self.lock().reachable.insert(name, worker.clone());
        worker
    }

    pub fn worker_with(&self, config: Config) -> Worker<Self> {
        let (feed, updates) = mpsc::unbounded();
        let mut inner = self.lock();
        inner.feeds.push(feed);
        let frontier = inner.frontier.clone();
        drop(inner);
        Worker::over(self.clone(), frontier, updates, config)
    }

    /// Returns the access token.
    pub fn log_in(&self, name: &str, device: &str) -> String {
        let token = AccessToken::issue(&user(name), self.position().0.into());
        let session = Session { device: device.into(), token_hash: AccessToken::hash(&token) };
        self.change_account(name, AccountChange::SessionStarted(session));
        token
    }

    pub fn set_data(&self, name: &str, room: Option<OwnedRoomId>, kind: &str, content: Value) {
        let data = AccountData { room, kind: kind.to_owned(), content: Json::of(&content) };
        self.change_account(name, AccountChange::Data(data));
    }

    pub fn change_account(&self, name: &str, change: AccountChange) {
        let user = user(name);
        let body = Arc::new(AccountCommit { user: user.clone(), changes: vec![change] });
        self.lock().commit(
            user.as_str(),
            None,
            vec![Hint::of(user.as_str())],
            Commit::Account(body),
        );
    }

    pub fn send(&self, name: &str, events: impl IntoIterator<Item = Arc<Event>>) {
        self.commit(name, Change::of(events), |_| {});
    }

    pub fn commit(&self, name: &str, change: Change, adjust: impl FnOnce(&mut RoomCommit)) {
        let (room, mut inner) = (room(name), self.lock());
        let now = inner.frontier.position;
        let mut state = inner.history.state(&room, now);
        let mut deltas = Vec::new();
        for (key, new) in change.state {
            let old = state.remove(&key);
            state.extend(new.clone().map(|new| (key.clone(), new)));
            if old != new {
                deltas.push(Delta { key, old: old.as_deref().map(Replaced::from), new });
            }
        }
        let count =
            |wanted| state.values().filter(|event| event.membership == Some(wanted)).count() as u32;
        let mut tally = inner
            .history
            .of_room(&room, now)
            .last()
            .map(|(_, last)| last.totals.tally)
            .unwrap_or_default();
        tally.notifying +=
            change.timeline.iter().filter(|event| event.state_key.is_none()).count() as u64;
        let encryption = StateKey::new("m.room.encryption", "");
        let encrypted = state.contains_key(&encryption)
            || inner.history.slots(&room, now).contains_key(&encryption);
        let earlier =
            inner.history.of_room(&room, now).next_back().map(|it| it.1.totals.sticky_until_ts);
        let sticky = change.timeline.iter().filter_map(|event| Some(event.sticky()?.until_ts));
        let sticky_until_ts = sticky.chain(earlier).max().unwrap_or(0);
        let totals = RoomTotals {
            joined: count(Membership::Join),
            invited: count(Membership::Invite),
            encrypted,
            tally,
            sticky_until_ts,
            late_listings: 0,
            calls_before: None,
        };
        let audience = Audience { visibility: change.visibility, exceptions: Vec::new() };
        let place = |event| TimelineEvent { event, audience: audience.clone(), backfill: false };
        let sender = match (&change.timeline[..], &deltas[..]) {
            ([event], []) => state.get(&StateKey::member(&event.sender)).cloned(),
            _ => None,
        };
        let mut body = RoomCommit {
            room: room.clone(),
            timeline: change.timeline.into_iter().map(place).collect(),
            gap: false,
            deltas,
            sender,
            redacted: Vec::new(),
            receipts: Vec::new(),
            key_changes: Vec::new(),
            read_marks: Vec::new(),
            unread: Default::default(),
            forgotten_by: None,
            totals,
        };
        adjust(&mut body);
        let members = body.deltas.iter().filter(|delta| delta.key.is_member());
        let users = members.map(|delta| delta.key.key.as_str());
        let users =
            users.chain(body.forgotten_by.iter().map(|it| it.as_str())).map(Hint::of).collect();
        if let Some(counter) = &mut inner.history.counter {
            counter.count(&mut body, now.next());
        }
        inner.commit(
            room.as_str(),
            Some(Hint::of(room.as_str())),
            users,
            Commit::Room(Arc::new(body)),
        );
    }

    async fn reach(&self, partition: PartitionId) -> Result<()> {
        let delay = self.lock().delays_ms.pop();
        if let Some(delay) = delay {
            sleep(Duration::from_millis(delay)).await;
        }
        if self.lock().down.contains(&partition) {
            sleep(Duration::from_secs(10)).await;
            return Err(Error::unavailable("no replica answers"));
        }
        Ok(())
    }
}

impl Inner {
    fn commit(&mut self, owner: &str, room: Option<Hint>, users: Vec<Hint>, body: Commit) {
        let partition = self.frontier.map.partition_of(owner);
        let recorded = self.frontier.horizon(partition).ordered.commit;
        let commit = recorded.next();
        self.bodies.insert((partition, commit), body.clone());
        let changes_sessions = matches!(&body, Commit::Account(it) if it.changes_sessions());
        let id = ParcelId(self.frontier.position.0);
        self.parcels.extend(Parcel::of(&body, 0, id).filter(|_| self.carries_bodies));
        self.history.commits.push(At { position: self.frontier.position.next(), value: body });
        self.order(Record::Commit(CommitRecord {
            partition,
            hash: Default::default(),
            generation: 0,
            commit,
            recorded,
            room,
            users,
            changes_sessions,
            child: None,
            outgoing: false,
            parcel: Some(id),
        }));
    }

    pub fn order(&mut self, record: Record) {
        Arc::make_mut(&mut self.frontier).advance(&record);
        self.announce(Update::Batch(Batch {
            ordered_after: tokio::time::Instant::now(),
            runs: vec![[record].into()],
            frontier_after: self.frontier.clone(),
        }));
    }

    pub fn release(&mut self) {
        self.withheld.take().into_iter().flatten().for_each(|update| self.announce(update));
    }

    pub fn announce(&mut self, update: Update) {
        match &mut self.withheld {
            Some(withheld) => withheld.push(update),
            None => self.feeds.retain(|feed| feed.unbounded_send(update.clone()).is_ok()),
        }
    }
}

impl Backend for World {
    fn is_down(&self, partition: PartitionId) -> bool {
        self.lock().known_down.contains(&partition)
    }

    async fn borrow_roster(&self, wanted: BorrowRoster) -> Option<Arc<Roster>> {
        let lender = self.lock().lender.clone()?;
        lender.lend_roster(wanted).await
    }

    async fn borrow_roster_of_warm_worker(&self, wanted: BorrowRoster) -> Option<Arc<Roster>> {
        let lender = {
            let inner = self.lock();
            let mut warm =
                inner.warm.iter().filter(|(name, it)| **name != self.1 && !it.is_empty());
            warm.find_map(|(name, _)| inner.reachable.get(name))?.clone()
        };
        lender.lend_roster(wanted).await
    }

    async fn roster_from_log(&self, _: ReadRoster) -> Option<Arc<Roster>> {
        None
    }

    fn duties(&self, _: &ClusterMap) -> Option<Duties> {
        let inner = self.lock();
        let owning =
            |dealt: &Vec<_>| Duties { owned: dealt.iter().copied().collect(), ..Duties::default() };
        inner.duties.get(self.1).cloned().or(inner.dealt.as_ref().map(owning))
    }

    async fn copy_shards(&self, owner: &str, asked: CopyShards) -> Result<Copies> {
        let owner = self.lock().reachable.get(owner).cloned();
        let Some(owner) = owner else { return std::future::pending().await };
        let (copies, delay) = (owner.copy_shards(asked).await?, self.lock().copy_delay);
        self.lock().users_copied += copies.users.len();
        sleep(delay).await;
        Ok(copies)
    }

    fn report_warm(&self, shard: Shard, is_warm: bool) {
        self.lock().warm.entry(self.1).or_default().set(shard, is_warm);
    }

    fn wants(&self) -> halyard_worker::Wants {
        Arc::new(|_, _| ())
    }

    fn parcel(&self, id: ParcelId) -> Option<Parcel> {
        self.lock().parcels.iter().find(|parcel| parcel.id == id).cloned()
    }

    async fn fresh(&self, if_stalled: IfStalled) -> Result<Arc<Frontier>> {
        if if_stalled == IfStalled::Wait {
            _ = timeout(Duration::from_secs(3), self.until_stalled_is(false)).await;
        }
        let mut inner = self.lock();
        inner.fences += 1;
        inner.asks_sent.fetch_add(1, Relaxed);
        if inner.stalled { Err(Error::unavailable("stalled")) } else { Ok(inner.frontier.clone()) }
    }

    async fn fresh_unhurried(&self) -> Option<Arc<Frontier>> {
        let sent = self.asks_sent().load(Relaxed);
        sleep(Duration::from_millis(10)).await;
        if self.asks_sent().load(Relaxed) == sent {
            return self.fresh(IfStalled::Refuse).await.ok();
        }
        // It has gone with another's ask.
        let inner = self.lock();
        (!inner.stalled).then(|| inner.frontier.clone())
    }

    fn asks_sent(&self) -> Arc<AtomicU64> {
        self.lock().asks_sent.clone()
    }

    fn is_silent(&self) -> bool {
        self.is_stalled() || self.lock().late
    }

    fn is_stalled(&self) -> bool {
        self.lock().stalled
    }

    fn is_provisional(&self) -> bool {
        self.lock().frontier.is_provisional()
    }

    async fn until_stalled_is(&self, wanted: bool) {
        while self.is_stalled() != wanted {
            sleep(Duration::from_millis(50)).await;
        }
    }

    async fn read<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: Q,
    ) -> Result<Q::Reply> {
        if [ReadPasses::NAME, ReadSeats::NAME].contains(&Q::NAME) {
            return self.read_ahead(frontier, partition, query).await;
        }
        self.lock().reading += 1;
        let reached = self.reach(partition).await;
        let charged = self.lock().bytes_charged;
        if reached.is_ok() && charged > 0 {
            halyard_budget::charge(charged).await?;
        }
        let mut inner = self.lock();
        inner.most_reads_at_once = inner.most_reads_at_once.max(inner.reading);
        inner.reading -= 1;
        reached?;
        if inner.busy == Some(partition) {
            inner.refusals += 1;
            return Err(Error::Overloaded { retry_after_ms: 100 });
        }
        inner.reads.push(Q::NAME);
        let reply = inner.history.answer(frontier, partition, &query);
        let asked = (&query as &dyn Any).downcast_ref::<RoomsOf>().map(|query| &query.users);
        inner.users_read += asked.or((&reply as &dyn Any).downcast_ref()).map_or(0, Vec::len);
        Ok(reply)
    }

    async fn read_ahead<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: Q,
    ) -> Result<Q::Reply> {
        let delay = self.lock().read_ahead_delay.ok_or(Error::unavailable("not in this test"))?;
        self.lock().reads_ahead += 1;
        sleep(delay).await;
        if self.lock().down.contains(&partition) {
            return Err(Error::unavailable("the partition is down"));
        }
        Ok(self.lock().history.answer(frontier, partition, &query))
    }

    async fn quick_bodies(
        &self,
        partition: PartitionId,
        _: halyard_cluster::Source,
        commits: Vec<CommitNo>,
    ) -> Result<Vec<Option<Commit>>> {
        self.reach(partition).await?;
        let mut inner = self.lock();
        inner.bodies_fetched += commits.len();
        let is_small = |body: &Commit| !matches!(body, Commit::Room(body) if body.deltas.len() >= LARGE_BODY_DELTAS);
        Ok(commits
            .iter()
            .map(|commit| Some(inner.bodies[&(partition, *commit)].clone()).filter(is_small))
            .collect())
    }

    async fn large_body(&self, partition: PartitionId, commit: CommitNo) -> Result<Commit> {
        let delay = self.lock().large_body_delay;
        sleep(delay).await;
        Ok(self.lock().bodies[&(partition, commit)].clone())
    }

    fn has_beats(&self) -> bool {
        self.lock().has_beats
    }

    async fn acknowledge(&self, held: AcknowledgeToDevice, _: Stamp) -> Result<()> {
        if self.lock().refuses_acknowledgements {
            return Err(Error::unavailable("the disk is full"));
        }
        let AcknowledgeToDevice { user, device, upto } = held;
        let mut inner = self.lock();
        let acknowledged = inner.history.acknowledged.entry(device.clone()).or_default();
        if upto > std::mem::replace(acknowledged, upto.max(*acknowledged)) {
            drop(inner);
            self.change_account(user.localpart(), AccountChange::Acknowledged(device, upto));
        }
        Ok(())
    }

    async fn append(&self, records: Vec<Record>) -> Result<()> {
        if self.lock().refuses_appends {
            return Err(Error::unavailable("the log is full"));
        }
        records.into_iter().for_each(|record| self.lock().order(record));
        Ok(())
    }

    fn run(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(task);
    }
}
