//! The users whom the cache lacks, queued for each partition that knows of them.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed},
};

use halyard_model::{Error, PartitionId, Result};
use halyard_protocol::{
    At,
    accounts::Account,
    history::{CountedRooms, MANY_USERS, MemberRoom},
};
use ruma::OwnedUserId;
use tokio::{
    sync::{Mutex, mpsc, oneshot},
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
    /// Held by the one of those who wait that looks whether the partition is down.
    pub lookout: Mutex<()>,
}

pub struct Unserved(
    pub PartitionId,
    pub Waiting<OwnedUserId, Option<Account>>,
    pub Waiting<Member, Vec<MemberRoom>>,
);

impl Misses {
    pub fn new(partition: PartitionId, in_use: &QueuesInUse) -> (Self, Unserved) {
        let (accounts, for_accounts) = Batches::new(in_use.clone());
        let (rooms, for_rooms) = Batches::new(in_use.clone());
        (
            Self { accounts, rooms, lookout: Mutex::default() },
            Unserved(partition, for_accounts, for_rooms),
        )
    }

    /// Reads that nobody waits for are put off meanwhile.
    pub fn have_backlog(&self) -> bool {
        self.accounts.waiting.load(Relaxed) + self.rooms.waiting.load(Relaxed) >= MANY_USERS
    }
}

/// In how many of a worker's queues somebody waits.
#[derive(Clone, Default)]
pub struct QueuesInUse(Arc<AtomicIsize>);

impl QueuesInUse {
    pub fn count(&self) -> u32 {
        // One who leaves may be counted before one who came.
        self.0.load(Relaxed).try_into().unwrap_or(0)
    }
}

/// Gives a `T` for each user. Those who were [handed over](User::is_handed_over) have a queue of their own.
pub struct Batches<U, T> {
    urgent: mpsc::Sender<Asked<U, T>>,
    others: mpsc::Sender<Asked<U, T>>,
    waiting: AtomicUsize,
    in_use: QueuesInUse,
}

/// Counts one who waits.
struct Counted<'a, U, T>(&'a Batches<U, T>);

impl<'a, U, T> Counted<'a, U, T> {
    fn new(queue: &'a Batches<U, T>) -> Self {
        if queue.waiting.fetch_add(1, Relaxed) == 0 {
            queue.in_use.0.fetch_add(1, Relaxed);
        }
        Self(queue)
    }
}

impl<U, T> Drop for Counted<'_, U, T> {
    fn drop(&mut self) {
        if self.0.waiting.fetch_sub(1, Relaxed) == 1 {
            self.0.in_use.0.fetch_sub(1, Relaxed);
        }
    }
}

pub struct Waiting<U, T> {
    pub urgent: mpsc::Receiver<Asked<U, T>>,
    pub others: mpsc::Receiver<Asked<U, T>>,
    pub in_use: QueuesInUse,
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
    pub fn new(in_use: QueuesInUse) -> (Self, Waiting<U, T>) {
        let (urgent, first) = mpsc::channel(MOST_WAITING);
        let (others, later) = mpsc::channel(MOST_WAITING);
        let waiting = Waiting { urgent: first, others: later, in_use: in_use.clone() };
        (Self { urgent, others, waiting: AtomicUsize::new(0), in_use }, waiting)
    }

    /// The reply is as of a position that includes every record routed before this call.
    pub async fn ask(&self, user: U, loading: Option<Weak<User>>) -> Result<At<T>> {
        let (reply, replied) = oneshot::channel();
        let is_urgent =
            loading.as_ref().and_then(Weak::upgrade).is_some_and(|it| it.is_handed_over());
        let queue = if is_urgent { &self.urgent } else { &self.others };
        let asked = Asked { user, since: Instant::now(), is_urgent, reply, loading };
        queue.try_send(asked).map_err(|_| BUSY)?;
        let _counted = Counted::new(self);
        replied.await.map_err(|_| Error::unavailable("this node is stopping"))?
    }
}
