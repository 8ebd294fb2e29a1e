//! The users whom the cache lacks, queued for each partition that knows of them.

use halyard_model::{Error, PartitionId, Result};
use halyard_protocol::{At, accounts::Account, history::MemberRoom};
use ruma::OwnedUserId;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

pub const BUSY: Error = Error::Overloaded { retry_after_ms: 1000 };
const MOST_WAITING: usize = 1 << 16;

/// One partition's queues.
pub struct Misses {
    pub accounts: Batches<Option<Account>>,
    pub rooms: Batches<Vec<MemberRoom>>,
}

pub struct Unserved(pub PartitionId, pub Waiting<Option<Account>>, pub Waiting<Vec<MemberRoom>>);

impl Misses {
    pub fn new(partition: PartitionId) -> (Self, Unserved) {
        let ((accounts, for_accounts), (rooms, for_rooms)) = (Batches::new(), Batches::new());
        (Self { accounts, rooms }, Unserved(partition, for_accounts, for_rooms))
    }
}

/// Gives a `T` for each user.
pub struct Batches<T>(mpsc::Sender<Asked<T>>);

pub struct Waiting<T>(pub mpsc::Receiver<Asked<T>>);

pub struct Asked<T> {
    pub user: OwnedUserId,
    pub since: Instant,
    pub reply: oneshot::Sender<Result<At<T>>>,
}

impl<T> Batches<T> {
    pub fn new() -> (Self, Waiting<T>) {
        let (queue, waiting) = mpsc::channel(MOST_WAITING);
        (Self(queue), Waiting(waiting))
    }

    /// The reply is as of a position that includes every record routed before this call.
    pub async fn ask(&self, user: OwnedUserId) -> Result<At<T>> {
        let (reply, replied) = oneshot::channel();
        self.0.try_send(Asked { user, since: Instant::now(), reply }).map_err(|_| BUSY)?;
        replied.await.map_err(|_| Error::unavailable("this node is stopping"))?
    }
}
