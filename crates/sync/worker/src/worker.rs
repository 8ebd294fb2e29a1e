//! The worker's public face, and the state that its tasks share.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use futures::{Stream, stream};
use halyard_answer::{Body, DeviceLists, Since, Tokens};
use halyard_cluster::{Cluster, Feed, Update};
use halyard_model::{AccessToken, AccountData, Error, Frontier, Position, Result};
use halyard_protocol::{
    Owned, Query,
    accounts::ReadAccountData,
    history::{LocateMember, MemberRoom},
};
use metrics::{Counter, Gauge, Histogram, counter, gauge, histogram};
use parking_lot::RwLock;
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId, UserId};
use tokio::sync::{Notify, Semaphore};

use crate::{
    Backend, Live, SyncParams, attempt,
    catch_up::CATCH_UPS_AT_ONCE,
    directory::Directory,
    follow,
    load::{self, Loader},
    memo::Memo,
    poll::Poll,
    published::Published,
    rosters, sweep,
    user::{Halt, User},
    view::View,
    wake::Waker,
};

pub(crate) const BUSY: Error = Error::Overloaded { retry_after_ms: 1000 };
const ACKNOWLEDGEMENTS_IN_FLIGHT: usize = 1024;

#[derive(Clone)]
pub struct Config {
    tokens: Tokens,
    /// Requests of further users are refused until idle ones have been dropped.
    pub most_users: usize,
    /// For the rooms' recent commits.
    pub recent_bytes: usize,
    /// For what was read from the store.
    pub memo_bytes: u64,
}

impl Config {
    /// Sized for a node with 4 GiB.
    pub fn new(cluster_secret: &[u8; 32]) -> Self {
        let tokens = Tokens::new(cluster_secret);
        Self { tokens, most_users: 250_000, recent_bytes: 256 << 20, memo_bytes: 512 << 20 }
    }
}

/// Whose access token it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Device {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
}

pub struct Worker<B = Live>(pub(crate) Arc<Shared<B>>);

impl<B> Clone for Worker<B> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

pub(crate) struct Shared<B> {
    pub backend: B,
    pub config: Config,
    pub directory: RwLock<Directory>,
    pub published: Published,
    /// What the backend last said.
    pub is_stalled: AtomicBool,
    pub waker: Waker,
    pub memo: Memo,
    pub sweeps: AtomicU64,
    pub acknowledgements: Arc<Semaphore>,
    pub catch_ups: Semaphore,
    pub counters: Counters,
    /// By partition.
    pub loaders: Vec<Loader>,
    pub rosters_fetched: Notify,
}

/// The metrics of busy paths, which are looked up once.
pub(crate) struct Counters {
    pub answers: Counter,
    pub bodies: Counter,
    pub carried_bodies: Counter,
    pub store_reads: Counter,
    pub parked: Gauge,
    /// From hearing of a batch of records to waking those whom its bodies concern.
    pub wake: Histogram,
}

impl Worker {
    pub fn start(cluster: Cluster, feed: Feed, config: Config) -> Self {
        let subscription = feed.subscribe();
        let frontier = subscription.frontier().clone();
        let updates = stream::unfold(subscription, |mut subscription| async {
            Some((subscription.next().await, subscription))
        });
        let network = cluster.network().clone();
        let worker = Self::over(Live { cluster, feed }, frontier, updates, config);
        let serving = worker.0.clone();
        network.on(move |LocateMember { user }| {
            let shared = serving.clone();
            async move {
                shared.pass_fence().await?;
                Ok(shared.partitions_of(&user).await?.1.into_vec())
            }
        });
        worker
    }
}

impl<B: Backend> Worker<B> {
    /// `updates` must continue from `frontier`.
    pub fn over(
        backend: B,
        frontier: Arc<Frontier>,
        updates: impl Stream<Item = Update> + Send + 'static,
        config: Config,
    ) -> Self {
        let (loaders, unserved): (_, Vec<_>) =
            frontier.map.partition_ids().map(Loader::new).unzip();
        let (waker, delayed_wakes) = Waker::new();
        let shared = Arc::new(Shared {
            directory: RwLock::new(Directory::new(frontier.clone(), backend.wants())),
            backend,
            published: Published::new(frontier),
            is_stalled: AtomicBool::new(false),
            waker,
            memo: Memo::new(config.memo_bytes),
            config,
            sweeps: AtomicU64::new(0),
            acknowledgements: Arc::new(Semaphore::new(ACKNOWLEDGEMENTS_IN_FLIGHT)),
            catch_ups: Semaphore::new(CATCH_UPS_AT_ONCE),
            counters: Counters {
                answers: counter!("halyard_sync_answers_total"),
                bodies: counter!("halyard_sync_bodies_fetched_total"),
                carried_bodies: counter!("halyard_sync_bodies_carried_total"),
                store_reads: counter!("halyard_sync_store_reads_total"),
                parked: gauge!("halyard_sync_parked_polls"),
                wake: histogram!("halyard_sync_wake_seconds"),
            },
            loaders,
            rosters_fetched: Notify::new(),
        });
        unserved.into_iter().for_each(|queues| queues.serve(&shared));
        shared.backend.run(rosters::fetch_missing(shared.clone()));
        shared.backend.run(follow::follow(shared.clone(), updates));
        shared.backend.run(sweep::keep_house(shared.clone()));
        shared.backend.run(delayed_wakes);
        Self(shared)
    }

    pub fn tokens(&self) -> &Tokens {
        self.0.tokens()
    }

    pub fn is_serving(&self) -> bool {
        !self.0.backend.is_stalled()
    }

    /// Sees every login and logout that was acknowledged before the call.
    pub async fn authenticate(&self, token: AccessToken) -> Result<Device> {
        let device = reloading(|| async {
            let (user, frontier) = self.0.fenced(&token.user).await?;
            let device = user.with_account(frontier.position, |account| {
                account.session(&token.hash).map(|device| (*device.id).to_owned())
            });
            device.await
        });
        let device = device.await?.ok_or_else(AccessToken::unknown)?;
        Ok(Device { user: token.user, device })
    }

    /// For a device that has been answered to wait on, before its next request is read.
    pub async fn give_way(&self) {
        self.0.waker.crowds.give_way().await;
    }

    /// Answers `/sync`, waiting for something to say until `patience` ends.
    pub async fn sync(
        &self,
        access: &AccessToken,
        params: &SyncParams,
        patience: Pin<&mut impl Future<Output = ()>>,
    ) -> Result<Body> {
        Poll::new(&self.0, access, params).run(patience).await
    }

    /// Every room in which a local user has had a membership, as of some time during the call.
    pub async fn rooms_of(&self, user: &UserId) -> Result<Vec<MemberRoom>> {
        self.0.pass_fence().await?;
        let rooms = load::rooms_of(&self.0, user).await?.value;
        Ok(rooms.into_iter().map(|room| room.value).collect())
    }

    /// The `changed` and `left` of `/keys/changes`, between two sync tokens.
    pub async fn key_changes(
        &self,
        user: &UserId,
        from: &str,
        to: &str,
    ) -> Result<(Vec<OwnedUserId>, Vec<OwnedUserId>)> {
        let (shared, tokens) = (&self.0, self.tokens());
        let (from, to) = (tokens.parse_sync(from)?, tokens.parse_sync(to)?);
        let lists = reloading(|| async {
            let (user, frontier) = shared.fenced(user).await?;
            shared.follow_rooms(&user);
            let since = attempt::since(&from, &frontier)?;
            let upto = attempt::since(&to, &frontier)?.position().unwrap_or(frontier.position);
            let after = since.position().unwrap_or_default();
            if since != Since::LostEpoch && upto <= after {
                return Ok(DeviceLists::default());
            }
            let own = user.with_account(upto, |account| account.keys_changed > after).await?;
            let rooms = user.with_rooms(upto, |rooms| rooms.changed_since(after, [].into_iter()));
            let views = View::open_all(shared, &user, &frontier, rooms.await?).await;
            Ok(DeviceLists::work_out(&user.id, since, upto, &views, own).await?)
        });
        let lists = lists.await?;
        Ok((lists.changed.iter().cloned().collect(), lists.left.iter().cloned().collect()))
    }
}

/// Repeats `attempt` for as long as the user is dropped under it.
async fn reloading<T, Attempt: Future<Output = Result<T, Halt>>>(
    attempt: impl Fn() -> Attempt,
) -> Result<T> {
    loop {
        match attempt().await {
            Ok(done) => return Ok(done),
            Err(Halt::Failed(error)) => return Err(error),
            Err(Halt::Reload) => {}
        }
    }
}

impl<B: Backend> Shared<B> {
    pub fn tokens(&self) -> &Tokens {
        &self.config.tokens
    }

    async fn pass_fence(&self) -> Result<()> {
        self.published.pass(&self.backend, self.published.ticket()).await
    }

    /// The user, and a published frontier with everything that was ordered before this call.
    pub async fn fenced(self: &Arc<Self>, user: &UserId) -> Result<(Arc<User>, Arc<Frontier>)> {
        self.pass_fence().await?;
        Ok((self.user(user)?, self.published.now().clone()))
    }

    /// Starts to follow and load the user's account, if they are not here yet.
    pub fn user(self: &Arc<Self>, id: &UserId) -> Result<Arc<User>> {
        let known = self.directory.read().user(id);
        let user = known.map_or_else(|| self.admit(id), Ok)?;
        user.last_used.store(self.sweeps.load(Relaxed), Relaxed);
        Ok(user)
    }

    fn admit(self: &Arc<Self>, id: &UserId) -> Result<Arc<User>> {
        let mut directory = self.directory.write();
        if let Some(user) = directory.user(id) {
            return Ok(user);
        }
        if directory.users.count() >= self.config.most_users {
            return Err(BUSY);
        }
        let user = User::new(id.to_owned());
        directory.users.insert(id.as_str(), user.clone());
        drop(directory);
        tokio::spawn(load::account(self.clone(), user.clone()));
        Ok(user)
    }

    pub fn follow_rooms(self: &Arc<Self>, user: &Arc<User>) {
        if user.subscribe_to_rooms() {
            tokio::spawn(load::rooms(self.clone(), user.clone()));
        }
    }

    pub async fn read<Q: Query + Owned>(&self, frontier: &Frontier, query: Q) -> Result<Q::Reply> {
        self.counters.store_reads.increment(1);
        self.backend.read(frontier, frontier.map.partition_of(query.owner()), query).await
    }

    /// The store's account data that was last written after `after`.
    pub async fn account_data(
        &self,
        frontier: &Frontier,
        user: &User,
        after: Position,
        room: Option<OwnedRoomId>,
    ) -> Result<Vec<AccountData>> {
        let data =
            self.read(frontier, ReadAccountData { user: user.id.clone(), after, room }).await?;
        Ok(data.into_iter().map(|data| data.value).collect())
    }
}
