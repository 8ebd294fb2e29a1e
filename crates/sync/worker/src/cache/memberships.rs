//! A user's rooms, and which of them changed lately.
//!
//! A short list of the most recently changed rooms answers "what changed since my token?" for a
//! device that keeps up, however many rooms the user is in.

use std::{
    cell::RefCell,
    sync::{Arc, Weak},
};

use halyard_answer::{Few, Prepared, Settings};
use halyard_model::{Hint, MEMBER, Membership, Position, Unread};
use halyard_protocol::{At, history::MemberRoom};
use parking_lot::RwLock;
use ruma::{OwnedRoomId, OwnedUserId, RoomId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    counting::Counted, directory::Directory, recent::Start, room::Room, shown_typing::Ongoing,
    user::User,
};

const RECENT_ROOMS: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub struct Standing {
    pub room: OwnedRoomId,
    pub memberships: Few<At<Option<Membership>>>,
    /// The sender of each invite that was open when the user was loaded, has come since, or was asked for.
    pub inviters: Vec<At<OwnedUserId>>,
    /// Whether the change of membership at that position was another's doing, if that has been asked.
    pub removal: Option<At<bool>>,
    /// By then the user had forgotten the room, and their membership has not changed since.
    pub forgotten: Option<Position>,
}

impl Standing {
    fn new(room: OwnedRoomId) -> Self {
        let (memberships, inviters) = Default::default();
        Self { room, memberships, inviters, removal: None, forgotten: None }
    }
}

#[derive(Clone)]
pub struct OwnRoom {
    pub standing: Arc<Standing>,
    /// While the user is joined.
    pub followed: Option<Arc<Room>>,
    /// Nothing that concerns the user happened after this.
    pub changed: Position,
    pub hint: Hint,
}

/// When a room's timeline or state had last changed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Activity {
    pub last: Position,
    pub as_of: Position,
}

/// One of a user's rooms, as a store or another worker has given it.
#[derive(Clone, Serialize, Deserialize)]
pub struct LoadedRoom {
    standing: Arc<Standing>,
    /// Where the room stood at some position. It matters only if the user is joined.
    start: At<Start>,
    /// At the same position.
    unread: Option<Unread>,
    /// `unread` follows the account's own rules, and not the default ones.
    has_own_rules: bool,
    activity: Option<Activity>,
}

impl From<At<MemberRoom>> for LoadedRoom {
    fn from(At { position, value }: At<MemberRoom>) -> Self {
        let MemberRoom { room, memberships, inviters, unread, latest, forgotten } = value;
        let (memberships, forgotten) = (memberships.into(), forgotten.then_some(latest.position));
        let standing =
            Arc::new(Standing { memberships, inviters, forgotten, ..Standing::new(room) });
        let start = At { position, value: Start::at(latest.position, Some(latest.value)) };
        Self { standing, start, unread, has_own_rules: false, activity: None }
    }
}

impl LoadedRoom {
    /// `settings` are those of the position as of which the user was loaded, if known.
    fn take_count(&mut self, settings: Option<&Settings>) -> Option<Counted> {
        let rules = match self.has_own_rules {
            true => Some(settings?.counting_rules(&self.standing.room)?),
            false => None,
        };
        Some(Counted { position: self.start.position, unread: self.unread.take()?, rules })
    }
}

#[derive(Default)]
pub struct Memberships {
    /// Only ever grows, so that a place names a room.
    rooms: Vec<OwnRoom>,
    /// Each room's hint and place, sorted, so that a search follows no pointer.
    by_hint: Vec<(Hint, u32)>,
    /// The places of all rooms that changed after `recent_from`, in the order of their last changes.
    recent: SmallVec<[u32; 4]>,
    recent_from: Position,
    /// Records up to here may have changed a room without waking the user.
    pub followed_upto: Position,
    /// The rooms know of every typing notice after this, and of no other.
    pub heard_after: Position,
    /// By place. Empty until a sliding sync has had to rank the rooms.
    pub activity: Vec<Activity>,
    /// The user has forgotten no room after this.
    pub last_forget: Position,
    /// Nor has one of their memberships changed after this, since they were loaded.
    pub last_move: Position,
    /// Two of the rooms have the same hint.
    pub has_alike: bool,
    /// What the last review of a device's typing found.
    pub typing: RefCell<Ongoing>,
    /// The user, while the rooms tell them of each change. Otherwise the `changed` of each is stale.
    wakeful: Option<Weak<User>>,
}

impl Memberships {
    pub fn new(
        user: &User,
        directory: &RwLock<Directory>,
        mut rooms: Vec<LoadedRoom>,
        settings: Option<&Settings>,
    ) -> Self {
        rooms.sort_by_cached_key(|own| Hint::of(own.standing.room.as_str()));
        let mut all = Self::default();
        all.rooms.reserve_exact(rooms.len());
        all.by_hint.reserve_exact(rooms.len());
        if rooms.iter().any(|own| own.activity.is_some()) {
            all.activity.extend(rooms.iter().map(|own| own.activity.unwrap_or_default()));
        }
        for mut own in rooms {
            all.last_forget = all.last_forget.max(own.standing.forgotten.unwrap_or_default());
            let counted = own.take_count(settings);
            let place = all.add(own.standing);
            all.follow_if_joined(user, directory, place, own.start, counted);
        }
        all
    }

    /// For another worker. These memberships and `settings` must be exactly those at `position`.
    pub fn copy(&self, user: &User, position: Position, settings: &Settings) -> Vec<LoadedRoom> {
        let copy = |(place, OwnRoom { standing, followed, .. }): (usize, &OwnRoom)| {
            let unknown = (At { position, value: Start::at(position, None) }, None);
            let (start, counted) =
                followed.as_ref().map_or(unknown, |room| room.copy(user, position));
            let counted = counted.filter(|it: &Counted| {
                it.rules.is_none() || it.rules == settings.counting_rules(&standing.room)
            });
            LoadedRoom {
                standing: standing.clone(),
                start,
                has_own_rules: counted.as_ref().is_some_and(|it| it.rules.is_some()),
                unread: counted.map(|it| it.unread),
                activity: self.activity.get(place).copied(),
            }
        };
        self.rooms.iter().enumerate().map(copy).collect()
    }

    /// Takes from a later copy the counts that are lacking here.
    pub fn take_counts(&self, user: &User, rooms: Vec<LoadedRoom>, settings: Option<&Settings>) {
        for mut own in rooms {
            let place = self.find(&own.standing.room);
            if let Some(room) = place.and_then(|place| self.rooms[place as usize].followed.as_ref())
                && room.lacks_count(user, settings)
                && let Some(counted) = own.take_count(settings)
            {
                room.note_count(user, counted);
            }
        }
    }

    /// Learns what changed while the user dozed.
    pub fn rouse(&mut self, user: &User) {
        if self.wakeful.is_none() {
            self.wakeful = Some(user.weak());
            (0..self.rooms.len() as u32).for_each(|place| self.rouse_in(user, place));
        }
    }

    fn rouse_in(&mut self, user: &User, place: u32) {
        if let (Some(room), Some(weak)) = (&self.rooms[place as usize].followed, &self.wakeful) {
            self.note_change(place, room.rouse(weak, user.serial, place));
        }
    }

    pub fn doze(&mut self, user: &User) {
        if self.wakeful.take().is_some() {
            self.all_followed().for_each(|(_, room)| room.let_doze(user));
        }
    }

    /// Takes in a commit whose record names the user.
    pub fn take_in(
        &mut self,
        user: &User,
        directory: &RwLock<Directory>,
        room: &RoomId,
        commit: &Prepared,
    ) {
        let step = &commit.step;
        let own = step.state.as_ref().and_then(|state| state.get((MEMBER, &user.name)));
        let Some(own) = own else { return };
        let value = own.event.membership.filter(|_| !own.is_tombstone());
        let place =
            self.find(room).unwrap_or_else(|| self.add(Standing::new(room.to_owned()).into()));
        let standing = &mut self.rooms[place as usize].standing;
        if standing.memberships.last().is_none_or(|last| Membership::is_change(last.value, value)) {
            let position = step.position;
            let standing = Arc::make_mut(standing);
            standing.memberships.push(At { position, value });
            standing.forgotten = None;
            self.last_move = position;
            if value == Some(Membership::Invite) {
                standing.inviters.push(At { position, value: own.event.sender.clone() });
            }
            let start = At { position, value: Start::at(position, Some(commit.totals)) };
            self.follow_if_joined(user, directory, place, start, None);
        }
    }

    /// For an invite that had ended before the user was loaded.
    pub fn note_inviter(&mut self, room: &RoomId, inviter: At<OwnedUserId>) {
        let Some(place) = self.find(room) else { return };
        let known = &mut Arc::make_mut(&mut self.rooms[place as usize].standing).inviters;
        if let Err(place) = known.binary_search_by_key(&inviter.position, |it| it.position) {
            known.insert(place, inviter);
        }
    }

    pub fn note_removal(&mut self, room: &RoomId, removal: At<bool>) {
        let Some(place) = self.find(room) else { return };
        Arc::make_mut(&mut self.rooms[place as usize].standing).removal = Some(removal);
    }

    pub fn note_forget(&mut self, room: &RoomId, position: Position) {
        let Some(place) = self.find(room) else { return };
        Arc::make_mut(&mut self.rooms[place as usize].standing).forgotten.get_or_insert(position);
        self.last_forget = self.last_forget.max(position);
    }

    pub fn note_change(&mut self, place: u32, position: Position) {
        let changed = &mut self.rooms[place as usize].changed;
        if position <= *changed {
            return;
        }
        *changed = position;
        if position <= self.recent_from {
            return;
        }
        let changed = |place: &u32| self.rooms[*place as usize].changed;
        match self.recent.iter().rposition(|known| *known == place) {
            Some(nth) => _ = self.recent.remove(nth),
            None if self.recent.len() < RECENT_ROOMS => {}
            None => self.recent_from = self.recent_from.max(changed(&self.recent.remove(0))),
        }
        let later = self.recent.iter().rev().take_while(|it| changed(it) > position).count();
        self.recent.insert(self.recent.len() - later, place);
    }

    /// The rooms that may have changed after `since`, and those of `also` that the user has.
    pub fn changed_since<'a>(
        &self,
        since: Position,
        also: impl Iterator<Item = &'a RoomId>,
    ) -> Few<OwnRoom> {
        self.among_changed(since, also).cloned().collect()
    }

    /// The same, in place.
    pub fn among_changed<'a>(
        &self,
        since: Position,
        also: impl Iterator<Item = &'a RoomId>,
    ) -> impl Iterator<Item = &OwnRoom> {
        let mut places = SmallVec::<[u32; RECENT_ROOMS]>::new();
        let changed = |place: &u32| self.rooms[*place as usize].changed > since;
        match since >= self.recent_from {
            true => places.extend(self.recent.iter().rev().copied().take_while(changed)),
            false => places.extend((0..self.rooms.len() as u32).filter(changed)),
        }
        places.extend(also.filter_map(|room| self.find(room)));
        places.sort_unstable();
        places.dedup();
        places.into_iter().map(|place| &self.rooms[place as usize])
    }

    /// The rooms with this hint that the user is joined to.
    pub fn followed(&self, hint: Hint) -> impl Iterator<Item = &Room> + Clone {
        self.alike(hint).filter_map(|place| self.rooms[place as usize].followed.as_deref())
    }

    /// Each room that the user is joined to, in the order of their hints.
    pub fn all_followed(&self) -> impl Iterator<Item = (Hint, &Room)> {
        let followed = |place: u32| self.rooms[place as usize].followed.as_deref();
        self.by_hint.iter().filter_map(move |(hint, place)| Some((*hint, followed(*place)?)))
    }

    pub fn all(&self) -> &[OwnRoom] {
        &self.rooms
    }

    pub fn get(&self, room: &RoomId) -> Option<&OwnRoom> {
        self.find(room).map(|place| &self.rooms[place as usize])
    }

    pub fn is_joined(&self, room: &RoomId) -> bool {
        self.find(room).is_some_and(|place| self.rooms[place as usize].followed.is_some())
    }

    pub fn find(&self, room: &RoomId) -> Option<u32> {
        self.alike(Hint::of(room.as_str()))
            .find(|place| self.rooms[*place as usize].standing.room == room)
    }

    /// The places of the rooms that have this hint.
    fn alike(&self, wanted: Hint) -> impl Iterator<Item = u32> + Clone {
        let from = &self.by_hint[self.by_hint.partition_point(|(hint, _)| *hint < wanted)..];
        from.iter().take_while(move |(hint, _)| *hint == wanted).map(|(_, place)| *place)
    }

    fn add(&mut self, standing: Arc<Standing>) -> u32 {
        let (hint, place) = (Hint::of(standing.room.as_str()), self.rooms.len() as u32);
        self.has_alike |= self.alike(hint).count() > 0;
        self.by_hint
            .insert(self.by_hint.partition_point(|known| *known < (hint, place)), (hint, place));
        self.rooms.push(OwnRoom { standing, followed: None, changed: Position(0), hint });
        place
    }

    fn follow_if_joined(
        &mut self,
        user: &User,
        directory: &RwLock<Directory>,
        place: u32,
        start: At<Start>,
        counted: Option<Counted>,
    ) {
        let own = &mut self.rooms[place as usize];
        let Some(&At { mut position, value }) = own.standing.memberships.last() else { return };
        if value == Some(Membership::Join) {
            let mut directory = directory.write();
            let (room, changed) = directory.follow(&own.standing.room, start.position, start.value);
            room.add_follower(user, counted);
            (own.followed, position) = (Some(room), position.max(changed));
            self.followed_upto = directory.routed.position;
            self.heard_after = directory.typists.heard_after;
            self.rouse_in(user, place);
        } else if let Some(room) = own.followed.take() {
            room.remove_follower(user);
        }
        self.note_change(place, position);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn the_short_list_finds_just_the_changed_rooms_in_whatever_order_changes_are_noted() {
        let (mut all, mut random) = (Memberships::default(), StdRng::seed_from_u64(1));
        let count = 3 * RECENT_ROOMS as u32;
        for nth in 0..count {
            all.add(Arc::new(Standing::new(format!("!{nth}:a").try_into().unwrap())));
        }
        for now in 100..3000 {
            let mut lately = || Position(now - random.random_range(0..100));
            let (position, since) = (lately(), lately());
            all.note_change(random.random_range(0..count), position);
            let changed = all.rooms.iter().filter(|room| room.changed > since);
            let found = all.among_changed(since, [].into_iter());
            assert!(found.map(|room| room.hint).eq(changed.map(|room| room.hint)));
        }
    }
}
