//! Makes the table say what this worker's devices say.
//!
//! A user goes offline in two steps. Their holder first leaves them *vacant*, which nobody is shown, and any
//! worker that has a device of theirs then takes them. If a holder dies, the owner of the user's shard takes the
//! first step for it. So devices that move to another worker send nobody offline.
//!
//! A worker remembers a device for a while after it has moved. So a claim names the words on which it rests, and of
//! two words of one device the later counts, wherever they were said.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use halyard_model::{Hint, ShardSet};
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, UserId};
use rustc_hash::FxHashSet;
use serde_json::Value;

use crate::{
    Local, MOST_MEMBERS, Presence, State, Status, TICK, Ticks,
    clock::{Micros, SECOND},
    entry::{Change, Claim, Grounds, Hold, RoomKey, Rooms, Version, WorkerId},
    local::{DEVICE_LINGERS, Inner},
    table::{Entry, Table},
    ticks,
};

const VACANCY: Ticks = ticks(20);
/// Each user is looked at once in so long, whether or not anything has happened.
const SWEEP: Ticks = ticks(2);
/// Other servers take a user for offline after half an hour without a word.
const TOLD_AGAIN_AFTER: Micros = 20 * 60 * SECOND;

/// What the cluster's map says.
#[derive(Default)]
pub struct Workers {
    live: FxHashSet<WorkerId>,
    /// This worker's.
    pub(crate) shards: ShardSet,
}

impl Workers {
    pub fn new<'a>(live: impl IntoIterator<Item = &'a str>, shards: ShardSet) -> Self {
        Self { live: live.into_iter().map(WorkerId::of).collect(), shards }
    }
}

/// Whom a user's presence is for, and the message that goes with it.
#[derive(Clone, Debug, Default)]
pub struct Circle {
    /// The joined ones, each with its number of members.
    pub rooms: Vec<(OwnedRoomId, u32)>,
    pub message: Option<String>,
}

impl Circle {
    /// Those that carry presence.
    pub fn small_rooms(&self) -> Vec<&OwnedRoomId> {
        let mut small = Vec::from_iter(self.rooms.iter().filter(|it| it.1 <= MOST_MEMBERS));
        if small.len() > Rooms::MOST {
            small.sort_unstable_by_key(|(room, members)| (*members, room));
        }
        small.into_iter().take(Rooms::MOST).map(|(room, _)| room).collect()
    }
}

/// A local user's status, for the servers in their rooms.
pub struct Announcement {
    pub local: Arc<Local>,
    pub rooms: Vec<OwnedRoomId>,
}

/// What a worker sees of one local user.
#[derive(Clone, Copy)]
struct Sight {
    own: WorkerId,
    /// What its devices say, if it has any.
    devices: Option<State>,
    /// All that the holder goes by has been replaced.
    is_outdated: bool,
    state: State,
    hold: Hold,
    is_holder_live: bool,
    owns_shard: bool,
    has_vacancy_ended: bool,
}

/// What the table should say of the user.
fn decide(sight: Sight) -> (State, Hold) {
    let Sight { own, state, hold, .. } = sight;
    let is_held_elsewhere = matches!(hold, Hold::By(other) if other != own) && sight.is_holder_live;
    match sight.devices {
        Some(ours)
            if is_held_elsewhere && (ours == state || ours < state && !sight.is_outdated) =>
        {
            (state, hold)
        }
        Some(State::Offline) => (State::Offline, Hold::None),
        Some(ours) => (ours, Hold::By(own)),
        None if state == State::Offline => (state, hold),
        None if hold == Hold::Vacant(own) && sight.has_vacancy_ended => {
            (State::Offline, Hold::None)
        }
        None if hold.worker() == Some(own) => (state, Hold::Vacant(own)),
        None if !sight.is_holder_live && sight.owns_shard => (state, Hold::Vacant(own)),
        None => (state, hold),
    }
}

impl Presence {
    /// Returns the users whose circle is needed. Each must then be [settled](Self::settle).
    pub fn tick(&self, workers: &Workers) -> Vec<Arc<Local>> {
        let tick = self.ticks.fetch_add(1, Relaxed) + 1;
        self.change(|_| ());
        if !self.is_ready() {
            self.stirred.lock().clear();
            return Vec::new();
        }
        let mut locals = std::mem::take(&mut *self.stirred.lock());
        if tick.is_multiple_of(SWEEP) {
            locals.clear();
            let mut all = self.locals.lock();
            all.retain(|_, local| Arc::strong_count(local) > 1 || self.is_needed(local));
            locals.extend(all.values().cloned());
        }
        locals.retain(|local| {
            let inner = &mut *local.inner.lock();
            let needs_circle = !inner.is_under_review && self.settle_alone(local, inner, workers);
            inner.is_under_review |= needs_circle;
            needs_circle
        });
        locals
    }

    fn is_needed(&self, local: &Local) -> bool {
        let inner = local.inner.lock();
        let is_held = || self.claim_of(&local.user).hold.worker() == Some(self.worker);
        !inner.devices.is_empty() || inner.view.is_some() || inner.reviews > 0 || is_held()
    }

    fn claim_of(&self, user: &UserId) -> Claim {
        self.table.read().get(user).map(|entry| entry.claim.clone()).unwrap_or_default()
    }

    fn wanted(
        &self,
        local: &Local,
        inner: &mut Inner,
        claim: &Claim,
        workers: &Workers,
    ) -> (State, Hold, Grounds) {
        let (own, now, Claim { hold, status, grounds, .. }) = (self.worker, self.ticks(), claim);
        if local.user.server_name() != self.server_name {
            return (status.state, *hold, grounds.clone());
        }
        inner.vacant_since =
            (*hold == Hold::Vacant(own)).then(|| inner.vacant_since.unwrap_or(now));
        inner.follow(claim);
        let next = decide(Sight {
            own,
            devices: inner.review_devices(now),
            is_outdated: inner.outdates(claim),
            state: status.state,
            hold: *hold,
            is_holder_live: hold.worker().is_some_and(|it| workers.live.contains(&it)),
            owns_shard: workers.shards.contains(Hint::of(local.user.as_str()).shard()),
            has_vacancy_ended: inner.vacant_since.is_some_and(|since| now - since >= VACANCY),
        });
        // A device that only repeats itself causes no change.
        let (ours, is_same) = (inner.words_for(next.0), next == (status.state, *hold));
        let are_listed =
            ours.iter().map(|it| it.session).eq(grounds.words.iter().map(|it| it.session));
        let words = match next.1 {
            Hold::None => Arc::default(),
            Hold::By(holder) if holder == own && !(is_same && are_listed) => ours[..].into(),
            _ => grounds.words.clone(),
        };
        (next.0, next.1, Grounds { words, by_hand: inner.by_hand })
    }

    /// Does what nobody is shown. Returns whether more is to be done.
    fn settle_alone(&self, local: &Arc<Local>, inner: &mut Inner, workers: &Workers) -> bool {
        let claim = self.claim_of(&local.user);
        let (state, hold, grounds) = self.wanted(local, inner, &claim, workers);
        self.stop_viewing_if_idle(local, inner);
        if state != claim.status.state || inner.reviews > 0 {
            return true;
        }
        if (hold, &grounds) != (claim.hold, &claim.grounds) {
            // The last holder may have missed a change of the user's rooms.
            inner.reviews = u8::from(hold.worker() != claim.hold.worker());
            self.write(&local.user, claim.status, hold, grounds, None);
        }
        let is_holder = hold.worker() == Some(self.worker) && inner.is_federated;
        is_holder && inner.told_in.is_some_and(|period| period != self.period_of(&local.user))
    }

    /// Each user's periods begin at a time of their own, which any holder knows.
    fn period_of(&self, user: &UserId) -> u64 {
        (self.clock.now() + u64::from(Hint::of(user.as_str()).0) * 1000) / TOLD_AGAIN_AFTER
    }

    /// `circle` is `None` if it cannot be read now. `is_federated` says of a room whether it may have other servers.
    pub fn settle(
        &self,
        local: &Arc<Local>,
        circle: Option<&Circle>,
        workers: &Workers,
        is_federated: impl Fn(&OwnedRoomId) -> bool,
    ) -> Option<Announcement> {
        let small = circle.map(Circle::small_rooms);
        let keys = small.as_ref().map(|rooms| self.keys_of(&local.user, rooms));
        let is_ours = local.user.server_name() == self.server_name;
        let small = small.filter(|_| is_ours).unwrap_or_default();
        let rooms = Vec::from_iter(small.iter().copied().filter(|it| is_federated(it)).cloned());

        let inner = &mut *local.inner.lock();
        inner.is_under_review = false;
        let claim = self.claim_of(&local.user);
        // Its rooms are then unknown, or may be wrong.
        if !self.is_ready()
            || circle.is_none() && (inner.reviews > 0 || claim.status.state == State::Offline)
        {
            return None;
        }
        let (state, hold, grounds) = self.wanted(local, inner, &claim, workers);
        let mut status = Status { state, ..claim.status.clone() };
        if let Some(circle) = circle.filter(|_| is_ours) {
            status.message = Status::message(circle.message.as_deref());
            inner.rooms = small.iter().map(|room| Hint::of(room.as_str())).collect();
            inner.is_federated = !rooms.is_empty();
        }
        if claim.status.state == State::Online && state != State::Online {
            let absent = if inner.state.is_none() { DEVICE_LINGERS + VACANCY } else { 0 };
            status.active_at = Some(self.clock.now() - (TICK * absent).as_micros() as Micros);
        }
        let (period, is_shown) = (self.period_of(&local.user), !status.looks_like(&claim.status));
        if is_shown || inner.told_in.is_some_and(|told_in| told_in != period) {
            inner.told = Box::default();
        }
        let is_told = is_shown || hold.worker() == Some(self.worker) && inner.told_in.is_some();
        (inner.reviews, inner.told_in) = (inner.reviews.saturating_sub(1), Some(period));
        self.write(&local.user, status, hold, grounds, keys);
        (is_told && !rooms.is_empty()).then(|| Announcement { local: local.clone(), rooms })
    }

    pub(crate) fn keys_of(&self, user: &UserId, rooms: &[&OwnedRoomId]) -> Box<[RoomKey]> {
        let keys = rooms.iter().map(|room| self.key_of_room(room));
        let own = (user.server_name() == self.server_name).then(|| self.key_of(user.as_str()));
        let mut keys = Box::from_iter(keys.chain(own));
        keys.sort_unstable();
        keys
    }

    /// Does nothing if the table says so already.
    fn write(
        &self,
        user: &UserId,
        status: Status,
        hold: Hold,
        grounds: Grounds,
        keys: Option<Box<[RoomKey]>>,
    ) {
        self.change(|table| {
            let (known, nothing) = (table.get(user), Claim::default());
            let mut claim = known.map_or(&nothing, |entry| &entry.claim).clone();
            let latest = known.map_or(0, |entry| entry.rooms.version.max(claim.version).0);
            let version = Version(table.stamp.max(latest + 1), self.process);
            // Some workers may have forgotten a user who was offline.
            let returns = claim.status.state == State::Offline && status.state > State::Offline;
            let keys = keys.filter(|keys| returns || known.is_none_or(|it| it.rooms.keys != *keys));
            let is_new = (&status, hold, &grounds) != (&claim.status, claim.hold, &claim.grounds);
            if is_new {
                claim = Claim { version, status, hold, grounds };
            }
            if is_new || keys.is_some() && known.is_some() {
                let none = Rooms::default();
                let rooms =
                    keys.map(|keys| known.map_or(&none, |it| &it.rooms).then(version, keys));
                self.merge_own(table, user, claim, rooms);
            }
        });
    }

    pub(crate) fn merge_own(
        &self,
        table: &mut Table,
        user: &UserId,
        claim: Claim,
        rooms: Option<Rooms>,
    ) {
        table.merge(Change { user: user.into(), claim, rooms, stamp: 0 }, self.process);
    }

    /// The log has ordered a change of these users' memberships, in these rooms.
    pub fn note_moves(&self, users: &FxHashSet<Hint>, rooms: &FxHashSet<Hint>, workers: &Workers) {
        let mut known = Vec::new();
        let table = self.table.read();
        for hint in users {
            let is_owned = workers.shards.contains(hint.shard());
            let is_ours = |it: &&Entry| is_owned || it.claim.hold.worker() == Some(self.worker);
            known.extend(table.with_hint(*hint).filter(is_ours).map(|it| it.user.clone()));
        }
        drop(table);
        for local in known.iter().map(|user| self.local(user)) {
            local.inner.lock().reviews = 2;
            self.stirred.lock().push(local);
        }
        // A server that is new to a room has yet to be told of its members.
        for local in self.locals.lock().values().take_while(|_| !rooms.is_empty()) {
            let mut inner = local.inner.lock();
            if inner.rooms.iter().any(|room| rooms.contains(room)) {
                inner.reviews = inner.reviews.max(2);
            }
        }
    }

    /// For when any such change may have been missed.
    pub fn review_all(&self) {
        self.locals.lock().values().for_each(|local| local.inner.lock().reviews = 1);
    }

    /// Finds those for whom no device will ever speak, in a part of the table. Returns where the next begins.
    pub fn sweep(&self, from: usize, workers: &Workers) -> Option<usize> {
        let (mut orphans, mut silent, mut old) = <[Vec<OwnedUserId>; 3]>::default().into();
        let (table, now) = (self.table.read(), self.clock.now());
        let (entries, next) = table.stretch(from);
        for entry @ Entry { user, claim, .. } in entries {
            let is_owned = || workers.shards.contains(Hint::of(user.as_str()).shard());
            let list = match claim.hold.worker() {
                Some(holder) if holder == self.worker => &mut orphans,
                Some(holder) if !workers.live.contains(&holder) && is_owned() => &mut orphans,
                None if Self::has_gone_silent(claim, now) && is_owned() => &mut silent,
                None if table.is_forgettable(entry, now) => &mut old,
                _ => continue,
            };
            list.push(user.clone());
        }
        drop(table);
        for user in orphans {
            let local = self.local(&user);
            self.stirred.lock().push(local);
        }
        self.change(|table| {
            silent.iter().for_each(|user| self.end_silence(table, user));
            old.iter().for_each(|user| table.forget_if_due(user));
            if next.is_none() {
                table.forget_partings();
            }
        });
        next
    }

    /// The user's status as an `m.presence` EDU has it, and those of `servers` that have yet to be told of it.
    pub fn announce(
        &self,
        local: &Local,
        mut servers: Vec<OwnedServerName>,
    ) -> (Value, Vec<OwnedServerName>) {
        let mut all = Box::from_iter(servers.iter().map(|server| Hint::of(server.as_str())));
        all.sort_unstable();
        let mut inner = local.inner.lock();
        let told = std::mem::replace(&mut inner.told, all);
        servers.retain(|server| told.binary_search(&Hint::of(server.as_str())).is_err());
        let mut update = self.content_of(&local.user);
        update["user_id"] = local.user.as_str().into();
        // Unlike a client, a server must be given one.
        update["last_active_ago"] = update["last_active_ago"].as_u64().unwrap_or(0).into();
        (update, servers)
    }
}
