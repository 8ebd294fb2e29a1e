//! The users whom the cache lacks, queued for each partition that knows of them.

use std::sync::Weak;

use halyard_model::{Error, PartitionId, Result};
use halyard_protocol::{
    At,
    accounts::Account,
    history::{CountedRooms, MemberRoom},
};
use ruma::OwnedUserId;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::user::User;

pub const BUSY: Error = Error::Overloaded { retry_after_ms: 1000 };
const MOST_WAITING: usize = 1 << 16;

type Member = (OwnedUserId, CountedRooms);

/// One partition's queues.
pub struct Misses {
    pub accounts: Batches<OwnedUserId, Option<Account>>,
    pub rooms: Batches<Member, Vec<MemberRoom>>,
}

pub struct Unserved(
    pub PartitionId,
    pub Waiting<OwnedUserId, Option<Account>>,
    pub Waiting<Member, Vec<MemberRoom>>,
);

impl Misses {
    pub fn new(partition: PartitionId) -> (Self, Unserved) {
        let ((accounts, for_accounts), (rooms, for_rooms)) = (Batches::new(), Batches::new());
        (Self { accounts, rooms }, Unserved(partition, for_accounts, for_rooms))
    }
}

/// Gives a `T` for each user. Those who were [handed over](User::is_handed_over) have a queue of their own.
pub struct Batches<U, T> {
    urgent: mpsc::Sender<Asked<U, T>>,
    others: mpsc::Sender<Asked<U, T>>,
}

pub struct Waiting<U, T> {
    pub urgent: mpsc::Receiver<Asked<U, T>>,
    pub others: mpsc::Receiver<Asked<U, T>>,
}

pub struct Asked<U, T> {
    pub user: U,
    pub since: Instant,
    pub is_urgent: bool,
    pub reply: oneshot::Sender<Result<At<T>>>,
    /// `None` if a request itself asks.
    loading: Option<Weak<User>>,
}

impl<U, T> Asked<U, T> {
    pub fn is_abandoned(&self) -> bool {
        let has_no_request = |user: &Weak<User>| !User::is_requested(user.strong_count());
        self.reply.is_closed() || self.loading.as_ref().is_some_and(has_no_request)
    }
}

/// Ends the load of a user for whom no request waits when their turn comes.
pub fn abandoned() -> Error {
    Error::unavailable("the client has gone")
}

impl<U, T> Batches<U, T> {
    pub fn new() -> (Self, Waiting<U, T>) {
        let (urgent, first) = mpsc::channel(MOST_WAITING);
        let (others, later) = mpsc::channel(MOST_WAITING);
        (Self { urgent, others }, Waiting { urgent: first, others: later })
    }

    /// The reply is as of a position that includes every record routed before this call.
    pub async fn ask(&self, user: U, loading: Option<Weak<User>>) -> Result<At<T>> {
        let (reply, replied) = oneshot::channel();
        let is_urgent =
            loading.as_ref().and_then(Weak::upgrade).is_some_and(|it| it.is_handed_over());
        let queue = if is_urgent { &self.urgent } else { &self.others };
        let asked = Asked { user, since: Instant::now(), is_urgent, reply, loading };
        queue.try_send(asked).map_err(|_| BUSY)?;
        replied.await.map_err(|_| Error::unavailable("this node is stopping"))?
    }
}
