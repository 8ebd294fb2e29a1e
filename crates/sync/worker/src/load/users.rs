//! Loads a user's account and rooms, from only the partitions that hold them.
//!
//! The user must already be subscribed to the part, so that the load is as of a later position.

use std::sync::{Arc, Weak, atomic::Ordering::Relaxed};

use futures::future::try_join_all;
use halyard_model::{AccountData, Error, Frontier, PartitionId, Position, Result, Shard};
use halyard_protocol::{
    At,
    accounts::{LoadAccounts, ReadAccountData},
    history::{CountedRooms, MemberRoom, RoomsOf},
};
use ruma::{OwnedRoomId, OwnedUserId, UserId};

use crate::{
    Backend,
    cache::{
        memberships::LoadedRoom,
        misses::{BUSY, Unserved, abandoned},
        user::{Halt, User},
    },
    shared::Shared,
};

impl<B: Backend> Shared<B> {
    /// The user, and a published frontier with everything that was ordered before this call.
    pub async fn fenced(self: &Arc<Self>, user: &UserId) -> Result<(Arc<User>, Arc<Frontier>)> {
        self.pass_fence().await?;
        Ok((self.user(user)?, self.published.now().clone()))
    }

    /// Starts to follow and load the user's account, if they are not here yet.
    pub fn user(self: &Arc<Self>, id: &UserId) -> Result<Arc<User>> {
        self.known_user(id).map_or_else(|| self.admit(id, false), Ok)
    }

    pub fn known_user(&self, id: &UserId) -> Option<Arc<User>> {
        let known = self.directory.read().user(id);
        known.inspect(|user| user.last_used.store(self.sweeps.load(Relaxed), Relaxed))
    }

    /// No sync can be answered without the log and the rosters, which its load would only delay.
    pub async fn admit_for_sync(
        self: &Arc<Self>,
        id: &UserId,
        is_handover: bool,
    ) -> Result<Arc<User>> {
        if self.backend.is_stalled() || self.backend.is_provisional() {
            self.pass_fence_of_poll(self.published.ticket()).await?;
        }
        self.partitions_of(id).await?;
        self.admit(id, is_handover)
    }

    fn admit(self: &Arc<Self>, id: &UserId, is_handover: bool) -> Result<Arc<User>> {
        let mut directory = self.directory.write();
        if let Some(user) = directory.user(id) {
            return Ok(user);
        }
        if directory.shards.user_count() >= self.config.most_users {
            return Err(BUSY);
        }
        let user = User::new(id.to_owned());
        user.note_arrival(is_handover);
        user.last_used.store(self.sweeps.load(Relaxed), Relaxed);
        directory.shards.insert(&user);
        drop(directory);
        tokio::spawn(account(self.clone(), user.clone()));
        Ok(user)
    }

    /// Every room is counted at once, so that a quiet one's next message needs no store.
    pub fn follow_rooms(self: &Arc<Self>, user: &Arc<User>) {
        if user.subscribe_to_rooms() {
            self.directory.write().shards[Shard::of(&user.id)].relist();
            tokio::spawn(rooms(self.clone(), user.clone()));
        }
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

impl Unserved {
    pub fn serve<B: Backend>(self, shared: &Arc<Shared<B>>) {
        let (Self(id, accounts, rooms), backend) = (self, &shared.backend);
        // A split may have moved some since they were queued. The rest stay in the batch.
        backend.run(accounts.serve(shared.clone(), id, |map, mut users| {
            let partition = map.partition_of(users[0].as_str());
            let is_there = |user: &&OwnedUserId| map.partition_of(user.as_str()) == partition;
            users.truncate(users.iter().take_while(is_there).count());
            (partition, LoadAccounts { users })
        }));
        let rooms_here = move |_: &_, users| (id, RoomsOf::counted(users));
        backend.run(rooms.serve(shared.clone(), id, rooms_here));
    }
}

async fn account<B>(shared: Arc<Shared<B>>, user: Arc<User>) {
    metrics::counter!("halyard_sync_loads_total", "part" => "account").increment(1);
    let partition = shared.published.now().map.partition_of(user.id.as_str());
    match shared.misses(partition).accounts.ask(user.id.clone(), Some(Arc::downgrade(&user))).await
    {
        // An account that does not exist yet may do so by the time that a request's fence passes.
        Ok(At { position, value }) => {
            if value.as_ref().is_some_and(|account| !account.devices.is_empty()) {
                shared.serve_shard(Shard::of(&user.id));
            }
            user.load_account(&shared.directory, At { position, value: value.unwrap_or_default() });
        }
        Err(error) => give_up(&shared, &user, error),
    }
}

async fn rooms<B: Backend>(shared: Arc<Shared<B>>, user: Arc<User>) {
    metrics::counter!("halyard_sync_loads_total", "part" => "rooms").increment(1);
    let loading = Some(Arc::downgrade(&user));
    match rooms_of(&shared, &user.id, loading, CountedRooms::ALL, |_| true).await {
        Ok(At { position, value }) => {
            let value = value.into_iter().map(LoadedRoom::from).collect();
            user.load_rooms(&shared.directory, At { position, value });
        }
        Err(error) => give_up(&shared, &user, error),
    }
}

/// The user's memberships as of one position. Each room comes with the position, which may be
/// later, as of which the rest of it was read.
pub async fn rooms_of<B: Backend>(
    shared: &Shared<B>,
    user: &UserId,
    loading: Option<Weak<User>>,
    counted: CountedRooms,
    mut is_wanted: impl FnMut(&PartitionId) -> bool,
) -> Result<At<Vec<At<MemberRoom>>>> {
    loop {
        let (frontier, partitions) = shared.partitions_of(user).await?;
        let (log, loading) = (&*frontier, &loading);
        let ask = |id: PartitionId| async move {
            tokio::select! {
                biased;
                read = shared.misses(id).rooms.ask((user.to_owned(), counted), loading.clone()) => read,
                left = shared.do_without(log, user, id) => Ok(left),
            }
        };
        let replies = try_join_all(partitions.into_iter().filter(&mut is_wanted).map(ask)).await?;
        // A partition that was split meanwhile has answered for only some of its rooms.
        if shared.directory.read().routed.map.partition_count() == frontier.map.partition_count() {
            let rooms = replies.into_iter().flat_map(|reply| cut_back(reply, frontier.position));
            return Ok(At { position: frontier.position, value: rooms.collect() });
        }
    }
}

/// Leaves out the changes of membership after `upto`, which the log brings.
fn cut_back(reply: At<Vec<MemberRoom>>, upto: Position) -> impl Iterator<Item = At<MemberRoom>> {
    reply.value.into_iter().filter_map(move |mut room| {
        room.memberships.retain(|change| change.position <= upto);
        (!room.memberships.is_empty()).then_some(At { position: reply.position, value: room })
    })
}

fn give_up<B>(shared: &Shared<B>, user: &User, error: Error) {
    if error == abandoned() {
        metrics::counter!("halyard_sync_loads_abandoned_total").increment(1);
        return user.retire(&shared.directory, Halt::Reload);
    }
    let error = match error {
        Error::Overloaded { .. } => error,
        error => Error::unavailable(format!("the account cannot be loaded ({error})")),
    };
    user.retire(&shared.directory, Halt::Failed(error));
}
