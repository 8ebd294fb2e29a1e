//! Who polls for a user, and the wake-up that they are owed.
//!
//! A connection becomes a [`Listener`] with its first poll and stays one for the next, so parking changes no
//! list. Wake-ups are counted. Whoever reads the count before looking for news therefore misses none.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    task::Waker,
};

use parking_lot::Mutex;
use smallvec::SmallVec;

use super::{pending::News, user::User};

const NEVER: u64 = u64::MAX;

pub struct Polls {
    /// Element X has two connections.
    places: Mutex<SmallVec<[Place; 2]>>,
    wakes: AtomicU64,
    /// Those that also concern a poll which shows no room.
    wakes_for_state: AtomicU64,
    /// The moment by which they must be woken for typing or a receipt.
    signals_due: AtomicU64,
}

struct Place {
    waker: Waker,
    shows_rooms: bool,
    /// Whether a [`Listener`] has this place.
    is_taken: bool,
}

/// It holds the user, who is then not forgotten.
pub struct Listener {
    pub user: Arc<User>,
    /// In the user's list, once someone is to be woken.
    place: Option<u32>,
}

impl Default for Polls {
    fn default() -> Self {
        let (places, wakes, wakes_for_state) = Default::default();
        Self { places, wakes, wakes_for_state, signals_due: NEVER.into() }
    }
}

impl Polls {
    /// How often a poll of this kind has been woken.
    pub fn wakes(&self, shows_rooms: bool) -> u64 {
        if shows_rooms { &self.wakes } else { &self.wakes_for_state }.load(SeqCst)
    }

    /// Any wake-up takes along the signals that have come before it.
    pub fn wake(&self, news: News) {
        self.signals_due.store(NEVER, SeqCst);
        self.wakes.fetch_add(1, SeqCst);
        if news == News::State {
            self.wakes_for_state.fetch_add(1, SeqCst);
        }
        let places = self.places.lock();
        let concerned = places.iter().filter(|one| one.shows_rooms || news == News::State);
        concerned.for_each(|one| one.waker.wake_by_ref());
    }

    /// Returns whether that is sooner than was owed already.
    pub fn owe_signals(&self, moment: u64) -> bool {
        self.signals_due.fetch_min(moment, SeqCst) > moment
    }

    pub fn are_owed_signals(&self) -> bool {
        self.signals_due.load(SeqCst) != NEVER
    }

    pub fn are_owed_signals_by(&self, moment: u64) -> bool {
        self.signals_due.load(SeqCst) <= moment
    }
}

impl Listener {
    pub fn new(user: Arc<User>) -> Self {
        Self { user, place: None }
    }

    /// From now on each wake-up of this kind goes to `waker`, and no longer to an earlier one.
    pub fn listen(&mut self, waker: &Waker, shows_rooms: bool) {
        let mut places = self.user.polls.places.lock();
        let place = *self.place.get_or_insert_with(|| {
            let free = places.iter().position(|one| !one.is_taken);
            free.unwrap_or_else(|| {
                places.push(Place::nobody());
                places.len() - 1
            }) as u32
        });
        let own = &mut places[place as usize];
        own.waker.clone_from(waker);
        (own.shows_rooms, own.is_taken) = (shows_rooms, true);
    }
}

impl Place {
    fn nobody() -> Self {
        Self { waker: Waker::noop().clone(), shows_rooms: false, is_taken: false }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let Some(place) = self.place else { return };
        let mut places = self.user.polls.places.lock();
        let left = std::mem::replace(&mut places[place as usize], Place::nobody());
        while places.last().is_some_and(|last| !last.is_taken) {
            places.pop();
        }
        // Its waker may be the last to hold another listener.
        drop(places);
        drop(left);
    }
}

#[cfg(test)]
mod tests {
    use std::task::Wake;

    use super::*;

    #[derive(Default)]
    struct Count(AtomicU64);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    #[test]
    fn each_listener_hears_what_concerns_it_while_others_come_and_go() {
        let user = User::new(ruma::owned_user_id!("@ann:a"));
        let counts = [(); 4].map(|()| Arc::new(Count::default()));
        let listen = |nth: usize, shows_rooms| {
            let mut listener = Listener::new(user.clone());
            listener.listen(&counts[nth].clone().into(), shows_rooms);
            listener
        };
        let after = |news| {
            user.polls.wake(news);
            counts.each_ref().map(|count| count.0.load(SeqCst))
        };
        let (first, keys, third) = (listen(0, true), listen(1, false), listen(2, true));
        assert_eq!(after(News::Events), [1, 0, 1, 0]);
        drop(first);
        let fourth = listen(3, true);
        assert_eq!(after(News::State), [1, 1, 2, 1]);
        assert_eq!([true, false].map(|shows_rooms| user.polls.wakes(shows_rooms)), [2, 1]);
        drop((keys, third, fourth));
        assert!(user.polls.places.lock().is_empty());
    }
}
