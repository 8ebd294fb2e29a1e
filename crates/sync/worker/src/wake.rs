//! Wakes the followers of rooms: at once for events, and a little later for typing and receipts.
//!
//! In a crowded room that is busy, a message usually comes within the delay and takes those along,
//! which saves every member a response and a request.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    runtime::Handle,
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::{room::Room, user::User};

/// A mass wake-up gives way to other work after this many users.
const USERS_PER_TURN: usize = 128;
/// With a failover of a second on top, this still keeps the promise of 2 s.
const SIGNAL_DELAY: Duration = Duration::from_millis(500);
const MOST_DELAYED: usize = 1 << 16;

/// What a room has to tell, the more urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum News {
    Events,
    /// Only typing or receipts.
    Signals,
}

pub struct Waker(mpsc::Sender<(Instant, Arc<Room>)>);

impl Waker {
    /// Also returns the task that makes the delayed wake-ups.
    pub fn new() -> (Self, impl Future<Output = ()>) {
        let (waker, mut delayed) = mpsc::channel::<(Instant, Arc<Room>)>(MOST_DELAYED);
        let task = async move {
            while let Some((since, room)) = delayed.recv().await {
                sleep_until(since + SIGNAL_DELAY).await;
                if room.wake_owed_since() == Some(since) {
                    wake(room.take_wake());
                }
            }
        };
        (Self(waker), task)
    }

    pub fn wake_followers(&self, mut rooms: Vec<(Arc<Room>, News)>) {
        rooms.sort_unstable_by_key(|(room, news)| (room.serial, *news));
        rooms.dedup_by_key(|(room, _)| room.serial);
        for (room, news) in rooms {
            if news == News::Events || !room.is_crowded() || !self.delay(&room) {
                wake(room.take_wake());
            }
        }
    }

    /// Returns false if too many rooms are waiting.
    fn delay(&self, room: &Arc<Room>) -> bool {
        let now = Instant::now();
        !room.owe_wake(now) || self.0.try_send((now, room.clone())).is_ok()
    }
}

/// Wakes a few users at once, and many in turns on every thread. One waker could not keep the
/// threads busy, because each turn waits behind the next requests of those it has woken.
pub fn wake(users: Vec<Arc<User>>) {
    let ring = |users: &[Arc<User>]| users.iter().for_each(|user| user.bell.notify_waiters());
    if users.len() <= USERS_PER_TURN {
        return ring(&users);
    }
    let threads = Handle::current().metrics().num_workers();
    let wakers = threads.min(users.len() / USERS_PER_TURN);
    let turns = Arc::new((users, AtomicUsize::new(0)));
    for turns in std::iter::repeat_n(turns, wakers) {
        tokio::spawn(async move {
            let (users, next) = &*turns;
            while let Some(turn) = users.chunks(USERS_PER_TURN).nth(next.fetch_add(1, Relaxed)) {
                ring(turn);
                tokio::task::yield_now().await;
            }
        });
    }
}
