//! A bounded number of places, of which a few gateways, partitions or accounts cannot take all.
//!
//! A key takes another only while more are free than it holds, so those that hang stop short of the
//! last ones. A place that comes free goes to whoever holds the fewest.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    hash::Hash,
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

#[derive(Clone, Copy)]
pub struct Bounds {
    pub all: usize,
    pub each: usize,
    /// Beyond `all`, for keys that hold none.
    pub spare: usize,
}

impl Bounds {
    /// For keys that take nothing from each other.
    pub const fn each(each: usize) -> Self {
        Self { all: usize::MAX, each, spare: 0 }
    }

    fn allow(self, held: usize, taken: usize) -> bool {
        match held {
            0 => taken < self.all + self.spare,
            _ => held < self.each && held + taken < self.all,
        }
    }
}

pub trait Key: Clone + Eq + Hash {}

impl<K: Clone + Eq + Hash> Key for K {}

#[derive(Clone)]
pub struct Places<K: Key>(Bounds, Arc<Mutex<State<K>>>);

pub struct Place<K: Key>(Places<K>, K);

struct State<K: Key> {
    taken: usize,
    shares: HashMap<K, Share<K>>,
    /// The keys that wait, by what they hold and then by their turn.
    line: BTreeMap<(usize, u64), K>,
    turns: u64,
}

struct Share<K: Key> {
    held: usize,
    turn: u64,
    waiting: VecDeque<oneshot::Sender<Place<K>>>,
}

impl<K: Key> State<K> {
    /// A key that then holds another number goes behind those that hold as many.
    fn change<T>(&mut self, key: &K, change: impl FnOnce(&mut Share<K>) -> T) -> T {
        let new = || Share { held: 0, turn: 0, waiting: VecDeque::new() };
        let mut share = self.shares.remove(key).unwrap_or_else(new);
        let (held, waited) = (share.held, self.line.remove(&(share.held, share.turn)).is_some());
        let outcome = change(&mut share);
        self.taken = self.taken + share.held - held;
        if share.held != held || !waited {
            self.turns += 1;
            share.turn = self.turns;
        }
        if !share.waiting.is_empty() {
            self.line.insert((share.held, share.turn), key.clone());
        }
        if share.held > 0 || !share.waiting.is_empty() {
            self.shares.insert(key.clone(), share);
        }
        outcome
    }
}

impl<K: Key> Places<K> {
    pub fn new(bounds: Bounds) -> Self {
        let state = State { taken: 0, shares: HashMap::new(), line: BTreeMap::new(), turns: 0 };
        Self(bounds, Arc::new(Mutex::new(state)))
    }

    pub async fn take(&self, key: K) -> Place<K> {
        let (give, given) = oneshot::channel();
        self.deal_after(&key, |share| share.waiting.push_back(give));
        given.await.expect("a waiter is dropped only once it has gone")
    }

    /// `None` if it would have to wait.
    pub fn try_take(&self, key: K) -> Option<Place<K>> {
        let mut state = self.1.lock();
        let held = state.shares.get(&key).map_or(0, |share| share.held);
        self.0.allow(held, state.taken).then(|| {
            state.change(&key, |share| share.held += 1);
            Place(self.clone(), key)
        })
    }

    /// How many are held.
    pub fn taken(&self) -> usize {
        self.1.lock().taken
    }

    fn deal_after(&self, key: &K, change: impl FnOnce(&mut Share<K>)) {
        let (mut state, mut dealt) = (self.1.lock(), Vec::new());
        state.change(key, change);
        while let Some((&(held, _), key)) = state.line.first_key_value()
            && self.0.allow(held, state.taken)
        {
            let key = key.clone();
            let waiter = state.change(&key, |share| {
                let waiter = share.waiting.pop_front().filter(|waiter| !waiter.is_closed());
                waiter.inspect(|_| share.held += 1)
            });
            dealt.extend(waiter.map(|waiter| (waiter, key)));
        }
        // A place that its waiter no longer wants comes straight back.
        drop(state);
        for (waiter, key) in dealt {
            _ = waiter.send(Place(self.clone(), key));
        }
    }
}

impl<K: Key> Drop for Place<K> {
    fn drop(&mut self) {
        self.0.deal_after(&self.1, |share| share.held -= 1);
    }
}

/// [`Places`] of their own at each server or gateway, for which those who ask there take turns.
#[derive(Clone)]
pub struct PlacesAt<At: Key, K: Key>(Bounds, Arc<Mutex<Sites<At, K>>>);

/// Each with the number of those who hold a place there, or wait for one.
type Sites<At, K> = HashMap<At, (Places<K>, usize)>;

pub struct PlaceAt<At: Key, K: Key> {
    all: PlacesAt<At, K>,
    at: At,
    place: Option<Place<K>>,
}

impl<At: Key, K: Key> PlacesAt<At, K> {
    pub fn new(bounds: Bounds) -> Self {
        Self(bounds, Arc::default())
    }

    pub async fn take(&self, at: At, key: K) -> PlaceAt<At, K> {
        let places = {
            let mut sites = self.1.lock();
            let site = sites.entry(at.clone()).or_insert_with(|| (Places::new(self.0), 0));
            site.1 += 1;
            site.0.clone()
        };
        let mut taken = PlaceAt { all: self.clone(), at, place: None };
        taken.place = Some(places.take(key).await);
        taken
    }
}

impl<At: Key, K: Key> Drop for PlaceAt<At, K> {
    fn drop(&mut self) {
        let mut sites = self.all.1.lock();
        let users = &mut sites.get_mut(&self.at).expect("it has a user").1;
        *users -= 1;
        if *users == 0 {
            sites.remove(&self.at);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    #[test]
    fn a_key_that_never_finishes_leaves_places_to_others() {
        let places = Places::new(Bounds { all: 3, each: 2, spare: 0 });
        let mut hung = join_all((0..10).map(|_| places.take("hung")));
        assert!((&mut hung).now_or_never().is_none());
        let other = places.take("other").now_or_never();
        assert!(other.is_some() && places.take("third").now_or_never().is_none());
    }

    #[test]
    fn many_keys_that_never_finish_leave_places_to_others() {
        let places = Places::new(Bounds { all: 512, each: 256, spare: 128 });
        let calls = |key| Vec::from_iter((0..600).filter_map(|_| places.take(key).now_or_never()));
        let hung = Vec::from_iter((0..3).map(calls));
        assert!(calls(3).len() >= 32);
        let more = Vec::from_iter((3..100).map(calls));
        assert!(!calls(100).is_empty());
        drop((hung, more));
        assert_eq!(calls(0).len(), 256);
    }

    #[test]
    fn an_asker_who_hangs_at_a_server_holds_up_neither_others_there_nor_other_servers() {
        let places = PlacesAt::new(Bounds { all: 4, each: 2, spare: 0 });
        let take = |server, asker| places.take(server, asker).now_or_never();
        let hung = Vec::from_iter((0..10).filter_map(|_| take("a", "eve")));
        assert!(hung.len() == 2 && take("a", "ann").is_some() && take("b", "eve").is_some());
        drop(hung);
        assert!(places.1.lock().is_empty());
    }

    #[test]
    fn keys_that_wait_take_turns() {
        let places = Places::new(Bounds { all: 1, each: 1, spare: 0 });
        let mut place = places.take('a').now_or_never();
        let mut waiting = Vec::from_iter("aabbc".chars().map(|key| places.take(key).boxed()));
        assert!(waiting.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        drop(waiting.remove(2));
        let mut order = String::new();
        while !waiting.is_empty() {
            drop(place);
            place = None;
            waiting.retain_mut(|waiter| waiter.now_or_never().map(|it| place = Some(it)).is_none());
            order.extend(place.as_ref().map(|place| place.1));
        }
        assert_eq!(order, "bcaa");
    }
}
