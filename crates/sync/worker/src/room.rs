//! A room that this worker follows, because one of its users is joined to it, or just was.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
};

use halyard_model::{Position, ReadMark};
use halyard_protocol::At;
use parking_lot::Mutex;
use ruma::OwnedRoomId;
use tokio::{sync::Notify, time::Instant};

use crate::{
    pending::{Arrival, Pending},
    recent::Recent,
    typing::Typing,
    user::User,
};

const MOST_MEMBERS_TOLD_AT_ONCE: u32 = 20;
const MOST_MEMBERS_SERVED_BY_LEADER: u32 = 300;

pub struct Room {
    pub id: OwnedRoomId,
    /// Names this unbroken stretch of following. A redaction may be missed between two.
    pub serial: u64,
    state: Mutex<State>,
    settled: Notify,
}

struct State {
    pending: Pending,
    recent: Arc<Recent>,
    typing: Typing,
    followers: HashMap<Arc<str>, Follower>,
    /// How many sweeps in a row have found no follower.
    deserted: usize,
    /// Since when there is typing or a receipt that the followers have not been woken for.
    wake_owed_since: Option<Instant>,
}

pub struct Follower {
    pub user: Weak<User>,
    /// The room's place in the user's list.
    pub place: u32,
    /// `None` if a change may have been missed.
    pub read_mark: Option<At<ReadMark>>,
}

/// What one answer needs of a room, taken under one lock.
pub struct Glance {
    pub room: Arc<Room>,
    pub recent: Arc<Recent>,
    pub typing: Typing,
    pub read_mark: Option<ReadMark>,
}

impl Room {
    pub fn new(id: OwnedRoomId, recent: Recent, typing: Typing) -> Arc<Self> {
        static FOLLOWED: AtomicU64 = AtomicU64::new(0);
        let (pending, recent, followers) = (Pending::default(), Arc::new(recent), HashMap::new());
        Arc::new(Self {
            id,
            serial: FOLLOWED.fetch_add(1, Ordering::Relaxed),
            state: Mutex::new(State {
                pending,
                recent,
                typing,
                followers,
                deserted: 0,
                wake_owed_since: None,
            }),
            settled: Notify::new(),
        })
    }

    pub fn add_follower(&self, name: Arc<str>, follower: Follower) {
        self.state.lock().followers.insert(name, follower);
    }

    pub fn remove_follower(&self, user: &User) {
        let followers = &mut self.state.lock().followers;
        // The same user may have been loaded anew meanwhile.
        if followers.get(&user.name).is_some_and(|known| std::ptr::eq(known.user.as_ptr(), user)) {
            followers.remove(&user.name);
        }
    }

    pub fn has_followers(&self) -> bool {
        !self.state.lock().followers.is_empty()
    }

    /// Counts a sweep, and returns how many in a row have found no follower.
    pub fn count_deserted(&self) -> usize {
        let mut state = self.state.lock();
        state.deserted = if state.followers.is_empty() { state.deserted + 1 } else { 0 };
        state.deserted
    }

    /// Each with this room's place in their list.
    pub fn followers(&self) -> Vec<(Arc<User>, u32)> {
        let followers = &self.state.lock().followers;
        let mut all = Vec::with_capacity(followers.len());
        all.extend(followers.values().filter_map(|one| Some((one.user.upgrade()?, one.place))));
        all
    }

    /// Whether it has so many members that typing and receipts should wait for other news.
    pub fn is_crowded(&self) -> bool {
        self.joined().is_none_or(|joined| joined > MOST_MEMBERS_TOLD_AT_ONCE)
    }

    /// Whether, in a large cluster, its fetches alone would hold up its partition's leader.
    pub fn is_on_many_workers(&self) -> bool {
        self.joined().is_some_and(|joined| joined > MOST_MEMBERS_SERVED_BY_LEADER)
    }

    fn joined(&self) -> Option<u32> {
        Some(self.state.lock().recent.totals(Position(u64::MAX))?.joined)
    }

    /// Notes that a wake-up is owed from `now`, unless one already is. Returns whether it is new.
    pub fn owe_wake(&self, now: Instant) -> bool {
        let owed = &mut self.state.lock().wake_owed_since;
        owed.is_none() && owed.replace(now).is_none()
    }

    pub fn wake_owed_since(&self) -> Option<Instant> {
        self.state.lock().wake_owed_since
    }

    /// Whom to wake now, which settles any wake-up that is owed.
    pub fn take_wake(&self) -> Vec<Arc<User>> {
        let mut state = self.state.lock();
        state.wake_owed_since = None;
        let mut all = Vec::with_capacity(state.followers.len());
        all.extend(state.followers.values().filter_map(|one| one.user.upgrade()));
        all
    }

    pub fn set_typing(&self, typing: Typing) {
        self.state.lock().typing = typing;
    }

    pub fn note_read_mark(&self, user: &str, mark: At<ReadMark>) {
        self.state.lock().note_read_mark(user, mark);
    }

    pub fn expect(&self, position: Position) {
        self.state.lock().pending.expect(position);
    }

    pub fn arrive(&self, position: Position, arrival: &Arrival) {
        let mut state = self.state.lock();
        state.pending.arrive(position, arrival);
        while let Some((position, arrival)) = state.pending.pop() {
            match arrival {
                Arrival::Room(commit, prepared) if commit.room == self.id => {
                    Arc::make_mut(&mut state.recent).push(prepared, &commit.redacted);
                    for (user, value) in &commit.read_marks {
                        state.note_read_mark(user.as_str(), At { position, value: *value });
                    }
                }
                Arrival::Lost => {
                    state.recent = Arc::new(Recent::new(position, None));
                    state.followers.values_mut().for_each(|follower| follower.read_mark = None);
                }
                Arrival::Room(..) | Arrival::Account(_) | Arrival::Silent => {}
            }
        }
        drop(state);
        self.settled.notify_waiters();
    }

    /// Waits for the room's bodies up to `upto`.
    pub async fn glance(self: Arc<Self>, user: &str, upto: Position) -> Glance {
        let (recent, typing, read_mark) = loop {
            let settled = self.settled.notified();
            if let state = self.state.lock()
                && state.pending.is_settled(upto)
            {
                let mark = state.followers.get(user).and_then(|one| one.read_mark.as_ref());
                break (state.recent.clone(), state.typing.clone(), mark.map(|mark| mark.value));
            }
            settled.await;
        };
        Glance { room: self, recent, typing, read_mark }
    }

    /// Forgets commits up to `position`, and returns the weight of the rest.
    pub fn trim(&self, position: Position) -> usize {
        let recent = &mut self.state.lock().recent;
        if recent.has_commits_upto(position) {
            Arc::make_mut(recent).drop_upto(position);
        }
        recent.weight
    }
}

impl State {
    fn note_read_mark(&mut self, user: &str, mark: At<ReadMark>) {
        if let Some(follower) = self.followers.get_mut(user)
            && follower.read_mark.as_ref().is_none_or(|known| known.position < mark.position)
        {
            follower.read_mark = Some(mark);
        }
    }
}
