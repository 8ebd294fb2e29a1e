//! A user whom this worker serves.
//!
//! The account and the rooms are followed apart, so that checking an access token neither loads
//! rooms nor waits for one. Each is subscribed to first, then loaded as of some position, and then
//! brought forward by the bodies after that position.
//!
//! A user without a request *dozes*, as all do on a standby: a commit then only moves one position in
//! its room. Whatever asks which rooms have changed first rouses the user, who compares those.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use halyard_answer::Settings;
use halyard_model::{AccessToken, Error, Position};
use halyard_protocol::{
    At, accounts,
    writers::{Pass, Seat},
};
use parking_lot::{Mutex, RwLock};
use ruma::{OwnedUserId, RoomId};
use tokio::sync::Notify;

use super::{
    account::{Account, IfLocked},
    copies::UserCopy,
    directory::Directory,
    memberships::{LoadedRoom, Memberships},
    pending::{Arrival, News, Pending},
    polls::Polls,
};

pub struct User {
    pub id: OwnedUserId,
    /// The id again, in a form that each of the user's rooms can share.
    pub name: Arc<str>,
    /// Names this unbroken stretch of following.
    pub serial: u64,
    pub polls: Polls,
    /// From their first poll on, if presence is on.
    pub presence: OnceLock<Arc<halyard_presence::Local>>,
    /// Rung whenever the account or the rooms have taken something in.
    bell: Notify,
    /// The number of the last sweep at or after which the user had a request.
    pub last_used: AtomicU64,
    follows_rooms: AtomicBool,
    is_handed_over: AtomicBool,
    itself: Weak<Self>,
    state: Mutex<State>,
}

/// Why a request cannot go on.
#[derive(Clone, Debug)]
pub enum Halt {
    /// What the worker knew of the user is gone or stale, and the request should start again.
    Reload,
    Failed(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

#[derive(Default)]
struct State {
    retired: Option<Halt>,
    account: Followed<Account>,
    rooms: Followed<Memberships>,
}

struct Followed<T> {
    /// With the position as of which it was loaded.
    loaded: Option<At<T>>,
    pending: Pending,
}

impl<T> Default for Followed<T> {
    fn default() -> Self {
        Self { loaded: None, pending: Pending::default() }
    }
}

impl<T> Followed<T> {
    fn settled(&mut self, upto: Position) -> Option<&mut T> {
        self.loaded.as_mut().filter(|_| self.pending.is_settled(upto)).map(|at| &mut at.value)
    }

    /// The oldest body that the load did not include, if it is here.
    fn next(&mut self) -> Option<(&mut T, Position, Arrival)> {
        let loaded = self.loaded.as_mut()?;
        let (position, arrival) =
            std::iter::from_fn(|| self.pending.pop()).find(|(at, _)| *at > loaded.position)?;
        Some((&mut loaded.value, position, arrival))
    }
}

impl State {
    fn loaded_at(&self) -> Option<Position> {
        Some(self.account.loaded.as_ref()?.position.max(self.rooms.loaded.as_ref()?.position))
    }

    fn rouse(&mut self, user: &User) {
        if let Some(rooms) = &mut self.rooms.loaded {
            rooms.value.rouse(user);
        }
    }

    /// Unless they have changed since `position`, or are not known as of it.
    fn settings_at(&self, position: Position) -> Option<&Settings> {
        let account = self.account.loaded.as_ref().filter(|it| it.position <= position)?;
        let is_same =
            self.account.pending.is_settled(position) && account.value.settings_changed <= position;
        is_same.then_some(&account.value.settings)
    }

    fn pending(&mut self, about_room: bool) -> &mut Pending {
        if about_room { &mut self.rooms.pending } else { &mut self.account.pending }
    }
}

impl User {
    pub fn new(id: OwnedUserId) -> Arc<Self> {
        static FOLLOWED: AtomicU64 = AtomicU64::new(0);
        Arc::new_cyclic(|itself| Self {
            itself: itself.clone(),
            serial: FOLLOWED.fetch_add(1, SeqCst),
            name: id.as_str().into(),
            id,
            bell: Notify::new(),
            polls: Polls::default(),
            presence: OnceLock::new(),
            last_used: AtomicU64::new(0),
            follows_rooms: AtomicBool::new(false),
            is_handed_over: AtomicBool::new(false),
            state: Mutex::default(),
        })
    }

    pub fn ring(&self, news: News) {
        if news == News::State {
            self.bell.notify_waiters();
        }
        self.polls.wake(news);
    }

    pub fn weak(&self) -> Weak<Self> {
        self.itself.clone()
    }

    /// Has the rooms stop telling the user of changes, unless a request has come.
    pub fn doze(self: &Arc<Self>) {
        if let Some(rooms) = &mut self.state.lock().rooms.loaded
            && !self.has_request()
        {
            rooms.value.doze(self);
        }
    }

    /// For another worker, unless a body is due. `published` gives the position up to which all
    /// that are due are known, and after which none has come.
    pub fn copy(&self, published: impl FnOnce() -> Position) -> Option<At<UserCopy>> {
        self.if_exact(published, |position, account, rooms| {
            let rooms = rooms.copy(self, position, &account.settings);
            At { position, value: UserCopy { id: self.id.clone(), account: account.copy(), rooms } }
        })
    }

    /// Calls `read` if the account and the rooms are exactly those of the `published` position. It
    /// must not ask which rooms have changed.
    pub fn if_exact<T>(
        &self,
        published: impl FnOnce() -> Position,
        read: impl FnOnce(Position, &mut Account, &Memberships) -> T,
    ) -> Option<T> {
        let state = &mut *self.state.lock();
        let position = published();
        (state.retired.is_none() && state.loaded_at()? <= position).then_some(())?;
        Some(read(position, state.account.settled(position)?, state.rooms.settled(position)?))
    }

    /// The pass of this token and the seat in this room, if the user has both at the `published` position.
    pub fn as_writer(
        &self,
        token: &AccessToken,
        room: &RoomId,
        published: impl FnOnce() -> Position,
    ) -> Option<At<(Pass, Seat)>> {
        self.if_exact(published, |position, account, rooms| {
            (rooms.is_joined(room) && !account.is_suspended).then_some(())?;
            let session = account.admit(&token.hash, IfLocked::Refuse).ok()?.session();
            Some(At { position, value: (Pass::new(&self.id, session), Seat::new(&self.id, room)) })
        })?
    }

    pub fn take_counts(&self, copied: At<Vec<LoadedRoom>>) {
        let state = self.state.lock();
        if let Some(rooms) = &state.rooms.loaded {
            rooms.value.take_counts(self, copied.value, state.settings_at(copied.position));
        }
    }

    pub fn lacks_counts(&self) -> bool {
        let State { account, rooms, .. } = &*self.state.lock();
        let settings = account.loaded.as_ref().map(|account| &*account.value.settings);
        let mut followed = rooms.loaded.iter().flat_map(|rooms| rooms.value.all_followed());
        followed.any(|(_, room)| room.lacks_count(self, settings))
    }

    /// Calls `read` if the rooms include everything up to `upto` already. It lets the user doze, and so
    /// must not ask which rooms have changed.
    pub fn peek_at_rooms<T>(
        &self,
        upto: Position,
        read: impl FnOnce(&Memberships) -> T,
    ) -> Option<T> {
        self.state.lock().rooms.settled(upto).map(|rooms| read(rooms))
    }

    /// Whether anyone holds the user but the directory and the caller.
    pub fn has_request(self: &Arc<Self>) -> bool {
        Self::is_requested(Arc::strong_count(self))
    }

    /// Two holders are no requests: the directory, and one task in the background.
    pub fn is_requested(holders: usize) -> bool {
        holders > 2
    }

    /// Whether a device has come with a token that another worker had just issued.
    pub fn is_handed_over(&self) -> bool {
        self.is_handed_over.load(SeqCst)
    }

    /// It bears on the loads that are yet to be queued.
    pub fn note_arrival(&self, is_handover: bool) {
        self.is_handed_over.fetch_or(is_handover, SeqCst);
    }

    pub fn follows_rooms(&self) -> bool {
        self.follows_rooms.load(SeqCst)
    }

    /// Returns whether this call was the first, in which case the caller must load the rooms.
    pub fn subscribe_to_rooms(&self) -> bool {
        !self.follows_rooms() && !self.follows_rooms.swap(true, SeqCst)
    }

    pub fn expect(&self, position: Position, about_room: bool) {
        self.state.lock().pending(about_room).expect(position);
    }

    pub fn note_change(&self, place: u32, position: Position) {
        if let Some(rooms) = &mut self.state.lock().rooms.loaded {
            rooms.value.note_change(place, position);
        }
    }

    pub fn arrive(
        self: &Arc<Self>,
        directory: &RwLock<Directory>,
        (position, about_room): (Position, bool),
        arrival: &Arrival,
    ) {
        self.advance(directory, |state| state.pending(about_room).arrive(position, arrival));
    }

    pub fn load_account(
        self: &Arc<Self>,
        directory: &RwLock<Directory>,
        loaded: At<accounts::Account>,
    ) {
        let value = Account::new(&self.id, loaded.position, loaded.value);
        let loaded = Some(At { position: loaded.position, value });
        self.advance(directory, |state| state.account.loaded = loaded);
    }

    pub fn load_rooms(
        self: &Arc<Self>,
        directory: &RwLock<Directory>,
        loaded: At<Vec<LoadedRoom>>,
    ) {
        self.advance(directory, |state| {
            let value =
                Memberships::new(self, directory, loaded.value, state.settings_at(loaded.position));
            state.rooms.loaded = Some(At { position: loaded.position, value });
        });
    }

    /// Makes a change, then takes in every body that it has made ready.
    fn advance(self: &Arc<Self>, directory: &RwLock<Directory>, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        if state.retired.is_some() {
            return;
        }
        change(&mut state);
        let mut lost = false;
        while let Some((account, position, arrival)) = state.account.next() {
            lost |= matches!(arrival, Arrival::Lost);
            if let Arrival::Account(commit) = arrival
                && commit.user == self.id
            {
                commit
                    .changes
                    .iter()
                    .for_each(|change| account.take_in(&self.id, position, change));
                // The user only writes here.
                if !self.follows_rooms() {
                    account.forget_messages(position);
                }
            }
        }
        while let Some((rooms, position, arrival)) = state.rooms.next() {
            lost |= matches!(arrival, Arrival::Lost);
            if let Arrival::Room(commit, prepared) = arrival {
                rooms.take_in(self, directory, &commit.room, &prepared);
                if commit.forgotten_by.as_ref() == Some(&self.id) {
                    rooms.note_forget(&commit.room, position);
                }
            }
        }
        if lost {
            self.retire_locked(&mut state, directory, Halt::Reload);
        }
        drop(state);
        self.ring(News::State);
    }

    /// Stops following the user. Requests that are under way end with `halt`.
    pub fn retire(&self, directory: &RwLock<Directory>, halt: Halt) {
        self.retire_locked(&mut self.state.lock(), directory, halt);
        self.ring(News::State);
    }

    fn retire_locked(&self, state: &mut State, directory: &RwLock<Directory>, halt: Halt) {
        state.retired = Some(halt);
        directory.write().shards.remove(self);
        let Some(rooms) = state.rooms.loaded.take() else { return };
        for room in rooms.value.all().iter().filter_map(|own| own.followed.as_ref()) {
            room.remove_follower(self);
        }
    }

    /// Leaves to the store what happened up to `position`. Returns whether anyone may be logged in.
    pub fn trim(&self, position: Position) -> bool {
        self.state.lock().account.loaded.as_mut().is_none_or(|account| {
            account.value.trim(position);
            account.value.has_sessions()
        })
    }

    /// The position as of which the later of the account and the rooms was loaded, once both are.
    pub fn loaded_at(&self) -> Option<Position> {
        self.state.lock().loaded_at()
    }

    /// Calls `read` if the account and the rooms include everything up to `upto` already, with the
    /// position of their load.
    pub fn if_settled<T>(
        &self,
        upto: Position,
        read: impl FnOnce(&mut Account, &Memberships, Position) -> Option<T>,
    ) -> Option<T> {
        let state = &mut *self.state.lock();
        state.rouse(self);
        let loaded_at = state.loaded_at().filter(|_| state.retired.is_none())?;
        read(state.account.settled(upto)?, state.rooms.settled(upto)?, loaded_at)
    }

    /// Calls `read` once the account includes everything up to `upto`. It may include more.
    pub async fn with_account<T>(
        &self,
        upto: Position,
        mut read: impl FnMut(&mut Account) -> T,
    ) -> Result<T, Halt> {
        self.when(|state| state.account.settled(upto).map(&mut read)).await
    }

    /// Calls `read` once the user's rooms include everything up to `upto`. They may include more.
    pub async fn with_rooms<T>(
        &self,
        upto: Position,
        mut read: impl FnMut(&mut Memberships) -> T,
    ) -> Result<T, Halt> {
        self.when(|state| {
            state.rouse(self);
            state.rooms.settled(upto).map(&mut read)
        })
        .await
    }

    async fn when<T>(&self, mut ready: impl FnMut(&mut State) -> Option<T>) -> Result<T, Halt> {
        loop {
            let rung = self.bell.notified();
            let outcome = match &mut *self.state.lock() {
                State { retired: Some(halt), .. } => Some(Err(halt.clone())),
                state => ready(state).map(Ok),
            };
            match outcome {
                Some(outcome) => return outcome,
                None => rung.await,
            }
        }
    }
}
