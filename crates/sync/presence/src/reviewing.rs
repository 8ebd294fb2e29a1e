//! What other servers are to be told of a local user.
//!
//! That needs the user's rooms, which are read anew each time. So it is done apart from the ticks, in a *review*, and
//! no device waits for it. A review stays owed until it has succeeded, and a new holder begins with one.

use std::sync::Arc;

use halyard_model::Hint;
use ruma::{OwnedRoomId, OwnedServerName, UserId};
use rustc_hash::FxHashSet;
use serde_json::Value;

use crate::{
    Local, MOST_MEMBERS, Presence, Status, Workers,
    clock::{Micros, SECOND},
    entry::{Hold, RoomKey, Rooms, Version},
    table::Entry,
};

/// Other servers take a user for offline after half an hour without a word.
const TOLD_AGAIN_AFTER: Micros = 20 * 60 * SECOND;

/// Whom a user's presence is for, and the message that goes with it.
#[derive(Clone, Debug, Default)]
pub struct Circle {
    /// The joined ones, each with its number of members.
    pub rooms: Vec<(OwnedRoomId, u32)>,
    /// It lacks those on partitions that are down.
    pub is_partial: bool,
    pub message: Option<String>,
}

impl Circle {
    fn small_rooms(&self) -> Vec<&OwnedRoomId> {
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
    status: Status,
    is_partial: bool,
}

#[derive(Default)]
pub struct Review {
    pub is_owed: bool,
    /// The user is with the caller of [`Presence::tick`].
    is_under_way: bool,
    /// This worker has changed the user's status, and so tells of it even if it does not hold them.
    has_spoken: bool,
    /// The status has changed since the last one began, perhaps after the user left one of the rooms that it reads.
    is_overtaken: bool,
    /// The small rooms at the last one, and whether any may have other servers.
    circle: Option<(Box<[Hint]>, bool)>,
    /// In which period the last one was, and of which status.
    last: Option<(u64, Status)>,
    /// The hints of the servers that have been told of that, in order.
    told: Box<[Hint]>,
}

impl Review {
    /// Returns whether one is to be made now.
    pub fn begin(&mut self) -> bool {
        let begins = self.is_owed && !self.is_under_way;
        if begins {
            (self.is_owed, self.is_under_way, self.is_overtaken) = (false, true, false);
        }
        begins
    }

    /// Only the holder hears of changes to it.
    pub fn forget_circle(&mut self) {
        self.circle = None;
    }

    /// For the holder, with the table's copy. Another worker's write may have put an older one back.
    pub fn check_message(&mut self, message: &Option<Arc<str>>) {
        self.is_owed |= self.last.as_ref().is_some_and(|(_, last)| last.message != *message);
    }

    /// For each look at the user. `held_in` is their period, if this worker has a device that holds them.
    pub fn note_turn(&mut self, is_shown: bool, held_in: Option<u64>, workers: &Workers) {
        let is_federated = self.circle.as_ref().is_none_or(|(_, is_federated)| *is_federated);
        self.is_overtaken |= is_shown;
        if is_shown && (is_federated || workers.need_rooms) {
            (self.is_owed, self.has_spoken) = (true, true);
        }
        if held_in.is_some() && is_federated && !self.is_under_way {
            self.is_owed |= self.circle.is_none() || held_in != self.last.as_ref().map(|it| it.0);
        }
    }
}

impl Presence {
    /// Each user's periods begin at a time of their own, which any holder knows.
    pub(crate) fn period_of(&self, user: &UserId) -> u64 {
        (self.clock.now() + u64::from(Hint::of(user.as_str()).0) * 1000) / TOLD_AGAIN_AFTER
    }

    pub(crate) fn owe_review(&self, local: &Arc<Local>) {
        local.inner.lock().review.is_owed = true;
        self.stirred.lock().push(local.clone());
    }

    /// `circle` is `None` if it cannot be read now. `is_federated` says of a room whether it may have other servers.
    pub fn review(
        &self,
        local: &Arc<Local>,
        circle: Option<&Circle>,
        workers: &Workers,
        is_federated: impl Fn(&OwnedRoomId) -> bool,
    ) -> Option<Announcement> {
        let small = circle.map(Circle::small_rooms).unwrap_or_default();
        let rooms = Vec::from_iter(small.iter().copied().filter(|it| is_federated(it)).cloned());
        let (user, review) = (&local.user, &mut local.inner.lock().review);
        review.is_under_way = false;
        review.is_owed |= !self.is_ready() || circle.is_none_or(|it| it.is_partial);
        let Circle { message, is_partial, .. } = circle.filter(|_| self.is_ready())?;
        let is_local = user.server_name() == self.server_name;
        if is_local {
            self.write(user, |claim| claim.status.message = Status::message(message.as_deref()));
        }
        self.list_rooms(user, workers.need_rooms.then_some(&small), review.has_spoken);
        let (claim, period) = (self.claim_of(user), self.period_of(user));
        let hints = small.iter().map(|room| Hint::of(room.as_str())).collect();
        review.circle = Some((hints, *is_partial || !rooms.is_empty()));
        let last = review.last.replace((period, claim.status.clone()));
        if last.is_none_or(|(then, status)| then != period || !status.looks_like(&claim.status)) {
            review.told = Box::default();
        }
        if review.is_overtaken && !rooms.is_empty() {
            review.is_owed = true;
            return None;
        }
        let is_told = is_local && (review.has_spoken || claim.hold == Hold::By(self.worker));
        review.has_spoken &= *is_partial;
        let (local, status, is_partial) = (local.clone(), claim.status, *is_partial);
        (is_told && !rooms.is_empty()).then_some(Announcement { local, rooms, status, is_partial })
    }

    /// `rooms` is `None` once no worker needs them. After a change of state they are written even if they are
    /// the same, since some workers may have forgotten a user who was offline.
    fn list_rooms(&self, user: &UserId, rooms: Option<&Vec<&OwnedRoomId>>, has_changed: bool) {
        let keys = rooms.map(|rooms| {
            let own = (user.server_name() == self.server_name).then_some(user.as_str());
            let ids = rooms.iter().map(|room| room.as_str()).chain(own);
            let mut keys = Box::from_iter(ids.map(|id| RoomKey::of(&self.room_secret, id)));
            keys.sort_unstable();
            keys
        });
        self.change(|table| {
            let Some(Entry { claim, rooms, .. }) = table.get(user) else { return };
            let version = Version(table.stamp.max(rooms.version.0 + 1), self.process);
            let rooms = match keys {
                Some(keys) if has_changed || keys != rooms.keys => rooms.then(version, keys),
                None if rooms.count() > 0 => Rooms { version, ..Rooms::default() },
                _ => return,
            };
            self.merge_own(table, user, claim.clone(), Some(rooms));
        });
    }

    /// Those with these hints whom this worker holds, and with `also_owned` those of its shards.
    fn in_charge_of(
        &self,
        users: &FxHashSet<Hint>,
        also_owned: bool,
        workers: &Workers,
    ) -> Vec<Arc<Local>> {
        let (table, mut known) = (self.table.read(), Vec::new());
        for hint in users {
            let is_owned = also_owned && workers.shards.contains(hint.shard());
            let is_ours = |it: &&Entry| is_owned || it.claim.hold.worker() == Some(self.worker);
            known.extend(table.with_hint(*hint).filter(is_ours).map(|it| it.user.clone()));
        }
        drop(table);
        known.iter().map(|user| self.local(user)).collect()
    }

    /// The log has ordered a change of these users' memberships, and of remote users' in these rooms.
    pub fn note_moves(&self, users: &FxHashSet<Hint>, rooms: &FxHashSet<Hint>, workers: &Workers) {
        let moved = self.in_charge_of(users, workers.need_rooms, workers);
        moved.iter().for_each(|local| self.owe_review(local));
        // A server that is new to a room has yet to be told of its members.
        for local in self.locals.lock().values().take_while(|_| !rooms.is_empty()) {
            let review = &mut local.inner.lock().review;
            let mut own = review.circle.iter().flat_map(|(own, _)| own);
            review.is_owed |= review.is_under_way || own.any(|room| rooms.contains(room));
        }
    }

    /// The log has ordered a change of these users' messages.
    pub fn note_messages(&self, users: &FxHashSet<Hint>, workers: &Workers) {
        self.doubt_messages(users);
        self.in_charge_of(users, true, workers).iter().for_each(|local| self.note_message(local));
    }

    /// The user's message may have changed, and this worker is to tell of that.
    pub fn note_message(&self, local: &Arc<Local>) {
        local.inner.lock().review.has_spoken = true;
        self.owe_review(local);
    }

    /// For when any such change may have been missed.
    pub fn note_gap(&self) {
        self.doubt_all_messages();
        self.locals.lock().values().for_each(|local| local.inner.lock().review.forget_circle());
    }

    /// The status as an `m.presence` EDU has it, and those of `servers` that have yet to be told of it. Unless those
    /// are all that are in its rooms, the user is reviewed again.
    pub fn announce(
        &self,
        Announcement { local, status, is_partial, .. }: Announcement,
        mut servers: Vec<OwnedServerName>,
        are_all: bool,
    ) -> (Value, Vec<OwnedServerName>) {
        let review = &mut local.inner.lock().review;
        let mut told = Vec::from_iter(servers.iter().map(|server| Hint::of(server.as_str())));
        if is_partial || !are_all {
            told.extend(&review.told);
            (review.is_owed, review.has_spoken) = (true, true);
        }
        told.sort_unstable();
        told.dedup();
        servers.retain(|server| review.told.binary_search(&Hint::of(server.as_str())).is_err());
        // Otherwise a later announcement is waiting.
        if review.last.as_ref().is_some_and(|(_, last)| last.looks_like(&status)) {
            review.told = told.into();
        }
        let mut update = status.content(self.clock.now());
        update["user_id"] = local.user.as_str().into();
        // Unlike a client, a server must be given one.
        update["last_active_ago"] = update["last_active_ago"].as_u64().unwrap_or(0).into();
        (update, servers)
    }
}
