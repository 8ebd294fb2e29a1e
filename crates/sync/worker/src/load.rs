//! Loads users in batches, so that taking over a dead worker's shards costs few round trips.

use std::sync::Arc;

use futures::{StreamExt, future::try_join_all, stream};
use halyard_model::{Error, Frontier, PartitionId, Result};
use halyard_protocol::{At, accounts::LoadAccounts, history::RoomsOf};
use tokio::sync::mpsc;

use crate::{
    Backend,
    user::{Halt, User},
    worker::{BUSY, Shared},
};

const MOST_WAITING: usize = 1 << 16;
/// A batch of rooms costs a call to every partition, so few and full batches are cheapest.
const USERS_PER_BATCH: usize = 512;
const BATCHES_IN_FLIGHT: usize = 2;

#[derive(Clone, Copy)]
pub enum Part {
    /// Each partition has its own queue, so that a dead one holds back only its own accounts.
    Account(PartitionId),
    Rooms,
}

pub struct Loader {
    part: Part,
    queue: mpsc::Sender<Arc<User>>,
}

pub struct Waiting(Part, mpsc::Receiver<Arc<User>>);

impl Loader {
    pub fn new(part: Part) -> (Self, Waiting) {
        let (queue, waiting) = mpsc::channel(MOST_WAITING);
        (Self { part, queue }, Waiting(part, waiting))
    }

    /// `user` must already be subscribed to the part, so that the load is as of a later position.
    pub fn ask<B>(&self, shared: &Shared<B>, user: &Arc<User>) {
        let part = if matches!(self.part, Part::Rooms) { "rooms" } else { "account" };
        metrics::counter!("halyard_sync_loads_total", "part" => part).increment(1);
        if self.queue.try_send(user.clone()).is_err() {
            user.retire(&shared.directory, Halt::Failed(BUSY));
        }
    }
}

pub async fn serve<B: Backend>(shared: Arc<Shared<B>>, Waiting(part, mut waiting): Waiting) {
    let batches =
        stream::poll_fn(|context| waiting.poll_recv(context)).ready_chunks(USERS_PER_BATCH);
    batches.for_each_concurrent(BATCHES_IN_FLIGHT, |users| load(&shared, part, users)).await;
}

async fn load<B: Backend>(shared: &Shared<B>, part: Part, users: Vec<Arc<User>>) {
    let frontier = shared.directory.read().routed.clone();
    let loaded = match part {
        Part::Account(partition) => load_accounts(shared, &frontier, partition, &users).await,
        Part::Rooms => load_rooms(shared, &frontier, &users).await,
    };
    if let Err(error) = loaded {
        tracing::warn!(%error, users = users.len(), "cannot load users");
        let halt =
            Halt::Failed(Error::unavailable(format!("the account cannot be loaded ({error})")));
        users.iter().for_each(|user| user.retire(&shared.directory, halt.clone()));
    }
}

async fn load_accounts<B: Backend>(
    shared: &Shared<B>,
    frontier: &Frontier,
    partition: PartitionId,
    users: &[Arc<User>],
) -> Result<()> {
    let query = LoadAccounts { users: users.iter().map(|user| user.id.clone()).collect() };
    for (user, account) in users.iter().zip(shared.backend.read(frontier, partition, query).await?)
    {
        // An account that does not exist yet may do so by the time that a request's fence passes.
        let value = account.unwrap_or_default();
        user.load_account(&shared.directory, At { position: frontier.position, value });
    }
    Ok(())
}

async fn load_rooms<B: Backend>(
    shared: &Shared<B>,
    frontier: &Frontier,
    users: &[Arc<User>],
) -> Result<()> {
    let query = RoomsOf { users: users.iter().map(|user| user.id.clone()).collect() };
    let ask = |partition| shared.backend.read(frontier, partition, query.clone());
    let mut replies = try_join_all(frontier.map.partition_ids().map(ask)).await?;
    for (index, user) in users.iter().enumerate() {
        let value =
            replies.iter_mut().flat_map(|reply| std::mem::take(&mut reply[index])).collect();
        user.load_rooms(&shared.directory, At { position: frontier.position, value });
        tokio::task::consume_budget().await;
    }
    Ok(())
}
