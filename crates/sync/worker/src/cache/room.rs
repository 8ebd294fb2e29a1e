//! A room that this worker follows, because one of its users is joined to it, or just was.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
};

use halyard_model::Position;
use halyard_protocol::At;
use parking_lot::Mutex;
use ruma::{OwnedRoomId, UserId};
use tokio::{sync::Notify, time::Instant};

use super::{
    counting::{Countable, Counted},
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
    countable: Countable,
    typing: Typing,
    /// Whether other servers were in the room when that was last read.
    federated: Option<At<bool>>,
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
    counted: Option<Counted>,
    /// The position of the last answer that read the room.
    answered: Position,
}

/// What one answer needs of a room, taken under one lock.
pub struct Glance {
    pub room: Arc<Room>,
    pub recent: Arc<Recent>,
    pub typing: Typing,
    pub counted: Option<Counted>,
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
                countable: Countable::new(recent.from),
                recent,
                typing,
                federated: None,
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

    pub fn note_federated(&self, read: At<bool>) {
        let known = &mut self.state.lock().federated;
        if known.as_ref().is_none_or(|known| known.position < read.position) {
            *known = Some(read);
        }
    }

    /// False only if no other server is in the room at `at`. `None` if that must be read.
    pub fn may_be_federated(&self, at: Position) -> Option<bool> {
        let State { federated, pending, recent, .. } = &*self.state.lock();
        let known = federated.as_ref()?;
        let still_holds = || pending.is_settled(at) && recent.versions(at).state <= known.position;
        (known.value || still_holds()).then_some(known.value)
    }

    pub fn recent(&self) -> Arc<Recent> {
        self.state.lock().recent.clone()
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

    pub fn has_typists(&self) -> bool {
        let typing = &self.state.lock().typing;
        typing.iter().flat_map(|list| &*list.value).any(|one| one.if_still_typing().is_some())
    }

    pub fn set_typing(&self, typing: Typing) {
        self.state.lock().typing = typing;
    }

    pub fn note_count(&self, user: &User, counted: Counted) {
        if let Some(follower) = self.state.lock().followers.get_mut(&user.name)
            && follower.counted.as_ref().is_none_or(|known| known.position <= counted.position)
        {
            follower.counted = Some(counted);
        }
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
                    if let Some(excess) = state.countable.push(position, commit) {
                        state.count_upto(excess);
                    }
                }
                Arrival::Lost => {
                    state.recent = Arc::new(Recent::new(position, None));
                    state.countable = Countable::new(position);
                }
                Arrival::Room(..) | Arrival::Account(_) | Arrival::Silent => {}
            }
        }
        drop(state);
        self.settled.notify_waiters();
    }

    /// Waits for the room's bodies up to `upto`.
    pub async fn glance(self: Arc<Self>, user: &User, upto: Position) -> Glance {
        let (recent, typing, counted) = loop {
            let settled = self.settled.notified();
            if let mut state = self.state.lock()
                && state.pending.is_settled(upto)
            {
                break (state.recent.clone(), state.typing.clone(), state.counts(user, upto));
            }
            settled.await;
        };
        Glance { room: self, recent, typing, counted }
    }

    /// Forgets commits up to `position`, and returns the weight of the rest.
    pub fn trim(&self, position: Position) -> usize {
        let mut state = self.state.lock();
        state.count_upto(position);
        let recent = &mut state.recent;
        if recent.has_commits_upto(position) {
            Arc::make_mut(recent).drop_upto(position);
        }
        recent.weight
    }
}

impl State {
    /// Brings every follower's counts up to `position`, so that no commit before it is needed.
    fn count_upto(&mut self, position: Position) {
        if !self.countable.has_commits_upto(position) {
            return;
        }
        for (name, follower) in &mut self.followers {
            if let Some(behind) = follower.counted.take_if(|counted| counted.position < position) {
                let user = <&UserId>::try_from(&**name).expect("a follower is named by its id");
                follower.counted = self.countable.advance(behind, user, position);
            }
        }
        self.countable.drop_upto(position);
    }

    fn counts(&mut self, user: &User, upto: Position) -> Option<Counted> {
        let follower = self.followers.get_mut(&user.name)?;
        // What is kept lags one answer behind, since another device may be a step slower.
        let kept_upto = std::mem::replace(&mut follower.answered, upto).min(upto);
        follower.counted = self.countable.advance(follower.counted.take()?, &user.id, kept_upto);
        let kept = follower.counted.clone().filter(|counted| counted.position <= upto)?;
        self.countable.advance(kept, &user.id, upto)
    }
}

impl Follower {
    pub fn new(user: &Arc<User>, place: u32, counted: Option<Counted>) -> Self {
        Self { user: Arc::downgrade(user), place, counted, answered: Position(0) }
    }
}
