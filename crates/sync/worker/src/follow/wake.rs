//! Wakes the followers of rooms: at once for events, and up to a second later for typing and receipts.
//!
//! Those *signals* wait for each user, so whatever wakes the user first takes along the signals of all
//! their rooms. That saves a response and a request. A direct chat's signals never wait.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::cache::{bursts::Bursts, crowd, pending::News, room::Room, user::User};

/// From the commit, so a signal that was held up on its way waits that much less. The response then
/// leaves within a second.
const SIGNAL_DELAY: Duration = Duration::from_millis(950);

#[derive(Clone)]
pub struct Waker(Arc<Waits>);

struct Waits {
    /// A user knows when their signals are due, in nanoseconds after this.
    start: Instant,
    by_due: Mutex<BTreeMap<Instant, Vec<Weak<User>>>>,
    first_has_changed: Notify,
}

impl Waker {
    /// Also returns the task that makes the delayed wake-ups.
    pub fn new(bursts: Arc<Bursts>) -> (Self, impl Future<Output = ()>) {
        let (by_due, first_has_changed) = Default::default();
        let waits = Arc::new(Waits { start: Instant::now(), by_due, first_has_changed });
        (Self(waits.clone()), async move { waits.wake_when_due(&bursts).await })
    }

    pub fn wake_followers(&self, mut rooms: Vec<(Arc<Room>, News)>, ordered_after: Instant) {
        let due = ordered_after + SIGNAL_DELAY;
        let (may_wait, mut waiting) = (Instant::now() < due, Vec::new());
        rooms.sort_unstable_by_key(|(room, news)| (room.serial, *news));
        rooms.dedup_by_key(|(room, _)| room.serial);
        for (room, news) in rooms {
            match may_wait && news == News::Signals && !room.is_direct_chat() {
                true => waiting.extend(room.take_wake()),
                false => crowd::wake(room.take_wake(), news),
            }
        }
        self.0.delay(&waiting, due);
    }
}

impl Waits {
    fn moment(&self, due: Instant) -> u64 {
        (due - self.start).as_nanos() as u64
    }

    fn delay(&self, users: &[Arc<User>], due: Instant) {
        let moment = self.moment(due);
        let new = users.iter().filter(|user| user.polls.owe_signals(moment));
        let new = Vec::from_iter(new.map(Arc::downgrade));
        if new.is_empty() {
            return;
        }
        let mut by_due = self.by_due.lock();
        by_due.entry(due).or_default().extend(new);
        if by_due.keys().next() == Some(&due) {
            self.first_has_changed.notify_one();
        }
    }

    async fn wake_when_due(&self, bursts: &Bursts) {
        loop {
            let Some(due) = self.by_due.lock().keys().next().copied() else {
                self.first_has_changed.notified().await;
                continue;
            };
            tokio::select! {
                biased;
                () = bursts.near(due) => {}
                () = self.first_has_changed.notified() => continue,
            }
            let (users, moment) = (self.by_due.lock().remove(&due), self.moment(due));
            let users = users.iter().flatten().filter_map(Weak::upgrade);
            let owed = users.filter(|user| user.polls.are_owed_signals_by(moment));
            crowd::wake(owed.collect(), News::Signals);
            tokio::task::consume_budget().await;
        }
    }
}
