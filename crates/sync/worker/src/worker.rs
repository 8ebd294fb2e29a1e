//! The worker's public face.

use std::sync::Arc;

use futures::{Stream, stream};
use halyard_answer::{DeviceLists, Since, Tokens};
use halyard_cluster::{Cluster, Feed, Update};
use halyard_model::{AccessToken, Frontier, PartitionId, Result, Roster};
use halyard_protocol::{
    absences::IsAbsent,
    history::{CountedRooms, LocateMember, MemberRoom},
    writers::Pass,
};
use ruma::{OwnedDeviceId, OwnedUserId, UserId};
use tokio::time::Instant;

use crate::{
    Backend, BorrowRoster, Config, Copies, CopyShards, IfLocked, Live,
    answer::{attempt, view::View},
    cache::user::Halt,
    follow, load,
    shared::Shared,
};

/// Whose access token it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Device {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
    /// Such an account has no pass, so no message of its is vouched for.
    pub is_suspended: bool,
}

pub struct Worker<B = Live>(pub(crate) Arc<Shared<B>>);

impl<B> Clone for Worker<B> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl Worker {
    pub fn start(cluster: Cluster, feed: Feed, config: Config) -> Self {
        let subscription = feed.subscribe();
        let frontier = subscription.frontier().clone();
        let updates = stream::unfold(subscription, |mut subscription| async {
            Some((subscription.next().await, subscription))
        });
        let network = cluster.network().clone();
        let worker = Self::over(Live { cluster: cluster.clone(), feed }, frontier, updates, config);
        worker.0.rollbacks.report_to(cluster.clone());
        let loading = Arc::downgrade(&worker.0);
        cluster.report_loading(move || loading.upgrade().is_some_and(|it| Self(it).is_loading()));
        let noting = worker.0.clone();
        network.spawn(async move { noting.sightings.tell_stores(cluster).await });
        worker.seek_licence();
        let owner = worker.clone();
        network.on(move |asked| {
            let owner = owner.clone();
            async move { owner.copy_shards(asked).await }
        });
        let lender = worker.clone();
        network.on(move |wanted| {
            let lender = lender.clone();
            async move { lender.lend_roster(wanted).await }
        });
        let serving = worker.0.clone();
        network.on(move |LocateMember { user }| {
            let shared = serving.clone();
            async move {
                shared.pass_fence().await?;
                Ok(shared.partitions_of(&user).await?.1.into_vec())
            }
        });
        let serving = worker.0.clone();
        network.on(move |IsAbsent { user, partition, partition_count }| {
            let shared = serving.clone();
            async move {
                shared.pass_fence().await?;
                let log = shared.directory.read().routed.clone();
                Ok(log.map.partition_count() == partition_count
                    && shared.rooms_left(&log, &user, partition).await?.is_some())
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
        let (shared, unserved) = Shared::new(backend, frontier, config);
        load::start(&shared, unserved);
        follow::start(&shared, updates);
        Self(shared)
    }

    pub fn tokens(&self) -> &Tokens {
        self.0.tokens()
    }

    /// Whether it has just started, and is loading a crowd of returning devices.
    pub fn is_loading(&self) -> bool {
        self.0.crowd.is_loading(Instant::now())
    }

    /// Why it can answer nobody, if that is so.
    pub fn hindrance(&self) -> Option<&'static str> {
        if self.0.backend.is_stalled() {
            return Some("out of touch with the log");
        }
        if self.0.backend.is_provisional() {
            return Some("the log has restarted, and waits for the partitions");
        }
        let lacks_rosters = !self.0.directory.read().rosters.missing.is_empty();
        lacks_rosters.then_some("a partition has not yet listed its members")
    }

    pub async fn lend_roster(&self, wanted: BorrowRoster) -> Option<Arc<Roster>> {
        load::lend_roster(&self.0, wanted).await
    }

    /// Answers a standby.
    pub async fn copy_shards(&self, asked: CopyShards) -> Result<Copies> {
        self.0.copy(asked).await
    }

    /// Sees every login and logout that was acknowledged before the call.
    pub async fn authenticate(&self, token: AccessToken) -> Result<Device> {
        self.authenticate_with(token, IfLocked::Refuse).await
    }

    pub async fn authenticate_with(
        &self,
        token: AccessToken,
        if_locked: IfLocked,
    ) -> Result<Device> {
        token.check_expiry()?;
        self.0.pass_fence().await?;
        let known = self.0.directory.read().shards.device(&token);
        let (device, is_suspended) = match known {
            Some(device) => (device, false),
            None => Box::pin(reloading(|| self.look_up_device(&token, if_locked))).await?,
        };
        self.0.sightings.see(&token, || Some(device.clone()));
        Ok(Device { user: token.user, device, is_suspended })
    }

    /// When this worker last saw each of the user's devices, unless their store has been told.
    pub fn sightings_of(&self, user: &UserId) -> Vec<(OwnedDeviceId, u64)> {
        self.0.sightings.of(user)
    }

    async fn look_up_device(
        &self,
        token: &AccessToken,
        if_locked: IfLocked,
    ) -> Result<(OwnedDeviceId, bool), Halt> {
        let (user, frontier) = (self.0.user(&token.user)?, self.0.published.now().clone());
        let device = user.with_account(frontier.position, |account| {
            let is_suspended = account.is_suspended;
            Result::<_>::Ok((account.admit(&token.hash, if_locked)?.session(), is_suspended))
        });
        let (session, is_suspended) = device.await??;
        let device = session.device.clone();
        if matches!(if_locked, IfLocked::Refuse) && !is_suspended {
            let pass = Pass::new(&token.user, session);
            self.0.note_writers(&frontier, |shards| shards.add_pass(frontier.position, pass));
        }
        Ok((device, is_suspended))
    }

    /// For a response that is ready to be written. Returns [`Self::is_in_bursts`].
    pub fn count_response(&self) -> bool {
        self.0.bursts.count_response();
        self.is_in_bursts()
    }

    /// Whether it is so busy that every lone packet counts.
    pub fn is_in_bursts(&self) -> bool {
        self.0.bursts.is_busy()
    }

    /// Every room in which a local user has had a membership, as of some time during the call.
    pub async fn rooms_of(&self, user: &UserId) -> Result<Vec<MemberRoom>> {
        self.rooms_on(user, |_| true).await
    }

    /// The same, of some partitions. The others may be down.
    pub async fn rooms_on(
        &self,
        user: &UserId,
        is_wanted: impl FnMut(&PartitionId) -> bool,
    ) -> Result<Vec<MemberRoom>> {
        self.0.pass_fence().await?;
        let rooms = load::rooms_of(&self.0, user, None, CountedRooms::NONE, is_wanted).await?.value;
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
            let own = user.with_account(upto, |account| account.keys_changed).await?;
            let keys = attempt::key_news(own, &frontier, after);
            let from = keys.rooms_after(after);
            let rooms = user.with_rooms(upto, |rooms| rooms.changed_since(from, [].into_iter()));
            let views = View::open_all(shared, &user, &frontier, rooms.await?).await;
            Ok(DeviceLists::work_out(&user.id, since, upto, &views, keys).await?)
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
