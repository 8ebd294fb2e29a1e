//! Loads a user's account and rooms, from only the partitions that hold them.
//!
//! The user must already be subscribed to the part, so that the load is as of a later position.

use std::sync::Arc;

use futures::future::try_join_all;
use halyard_model::{Error, PartitionId, Position, Result};
use halyard_protocol::{
    At,
    accounts::{Account, LoadAccounts},
    history::{MemberRoom, RoomsOf},
};
use ruma::UserId;

use crate::{
    Backend,
    batches::{Batches, Waiting},
    user::{Halt, User},
    worker::Shared,
};

/// One partition's queues.
pub struct Loader {
    accounts: Batches<Option<Account>>,
    rooms: Batches<Vec<MemberRoom>>,
}

pub struct Unserved(PartitionId, Waiting<Option<Account>>, Waiting<Vec<MemberRoom>>);

impl Loader {
    pub fn new(partition: PartitionId) -> (Self, Unserved) {
        let ((accounts, for_accounts), (rooms, for_rooms)) = (Batches::new(), Batches::new());
        (Self { accounts, rooms }, Unserved(partition, for_accounts, for_rooms))
    }
}

impl Unserved {
    pub fn serve<B: Backend>(self, shared: &Arc<Shared<B>>) {
        let (Self(id, accounts, rooms), backend) = (self, &shared.backend);
        backend.run(accounts.serve(shared.clone(), id, |users| LoadAccounts { users }));
        backend.run(rooms.serve(shared.clone(), id, |users| RoomsOf { users, counted: true }));
    }
}

pub async fn account<B>(shared: Arc<Shared<B>>, user: Arc<User>) {
    metrics::counter!("halyard_sync_loads_total", "part" => "account").increment(1);
    let partition = shared.published.now().map.partition_of(user.id.as_str());
    match shared.loaders[usize::from(partition.0)].accounts.ask(user.id.clone()).await {
        // An account that does not exist yet may do so by the time that a request's fence passes.
        Ok(At { position, value }) => {
            user.load_account(&shared.directory, At { position, value: value.unwrap_or_default() });
        }
        Err(error) => give_up(&shared, &user, error),
    }
}

pub async fn rooms<B>(shared: Arc<Shared<B>>, user: Arc<User>) {
    metrics::counter!("halyard_sync_loads_total", "part" => "rooms").increment(1);
    match rooms_of(&shared, &user.id).await {
        Ok(rooms) => user.load_rooms(&shared.directory, rooms),
        Err(error) => give_up(&shared, &user, error),
    }
}

/// The user's memberships as of one position. Each room comes with the position, which may be
/// later, as of which the rest of it was read.
pub async fn rooms_of<B>(shared: &Shared<B>, user: &UserId) -> Result<At<Vec<At<MemberRoom>>>> {
    let (frontier, partitions) = shared.partitions_of(user).await?;
    let ask = |id: PartitionId| shared.loaders[usize::from(id.0)].rooms.ask(user.to_owned());
    let replies = try_join_all(partitions.into_iter().map(ask)).await?;
    let rooms = replies.into_iter().flat_map(|reply| cut_back(reply, frontier.position));
    Ok(At { position: frontier.position, value: rooms.collect() })
}

/// Leaves out the changes of membership after `upto`, which the log brings.
fn cut_back(reply: At<Vec<MemberRoom>>, upto: Position) -> impl Iterator<Item = At<MemberRoom>> {
    reply.value.into_iter().filter_map(move |mut room| {
        room.memberships.retain(|change| change.position <= upto);
        (!room.memberships.is_empty()).then_some(At { position: reply.position, value: room })
    })
}

fn give_up<B>(shared: &Shared<B>, user: &User, error: Error) {
    let error = match error {
        Error::Overloaded { .. } => error,
        error => Error::unavailable(format!("the account cannot be loaded ({error})")),
    };
    user.retire(&shared.directory, Halt::Failed(error));
}
