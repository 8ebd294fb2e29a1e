//! A user's rooms, and which of them changed lately.
//!
//! A short list of the most recently changed rooms answers "what changed since my token?" for a
//! device that keeps up, however many rooms the user is in.

use std::sync::Arc;

use halyard_answer::{Few, Prepared};
use halyard_model::{Hint, MEMBER, Membership, Position};
use halyard_protocol::{At, history::MemberRoom};
use parking_lot::RwLock;
use ruma::{OwnedRoomId, OwnedUserId, RoomId};
use smallvec::SmallVec;

use super::{
    directory::{Directory, Known},
    room::Room,
    user::User,
};

const RECENT_ROOMS: usize = 32;

#[derive(Clone)]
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
}

/// When a room's timeline or state had last changed.
#[derive(Clone, Copy, Default)]
pub struct Activity {
    pub last: Position,
    pub as_of: Position,
}

#[derive(Default)]
pub struct Memberships {
    /// Only ever grows, so that a place names a room.
    rooms: Vec<OwnRoom>,
    /// Each room's hint and place, sorted, so that a search follows no pointer.
    by_hint: Vec<(Hint, u32)>,
    /// The places of all rooms that changed after `recent_from`.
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
}

impl Memberships {
    pub fn new(
        user: &Arc<User>,
        directory: &RwLock<Directory>,
        mut rooms: Vec<At<MemberRoom>>,
    ) -> Self {
        rooms.sort_by_cached_key(|own| Hint::of(own.value.room.as_str()));
        let mut all = Self { rooms: Vec::with_capacity(rooms.len()), ..Self::default() };
        for At { position: as_of, value } in rooms {
            let MemberRoom { room, memberships, inviters, unread, latest, forgotten } = value;
            let (memberships, forgotten) =
                (memberships.into(), forgotten.then_some(latest.position));
            all.last_forget = all.last_forget.max(forgotten.unwrap_or_default());
            let place =
                all.add(Standing { memberships, inviters, forgotten, ..Standing::new(room) });
            let known = Known { as_of, latest, unread };
            all.follow_if_joined(user, directory, place, known);
        }
        all
    }

    /// Takes in a commit whose record names the user.
    pub fn take_in(
        &mut self,
        user: &Arc<User>,
        directory: &RwLock<Directory>,
        room: &RoomId,
        commit: &Prepared,
    ) {
        let step = &commit.step;
        let own = step.state.as_ref().and_then(|state| state.get((MEMBER, &user.name)));
        let Some(own) = own else { return };
        let value = own.event.membership.filter(|_| !own.is_tombstone());
        let place = self.find(room).unwrap_or_else(|| self.add(Standing::new(room.to_owned())));
        let standing = &mut self.rooms[place as usize].standing;
        if standing.memberships.last().is_none_or(|last| Membership::is_change(last.value, value)) {
            let position = step.position;
            let standing = Arc::make_mut(standing);
            standing.memberships.push(At { position, value });
            standing.forgotten = None;
            if value == Some(Membership::Invite) {
                standing.inviters.push(At { position, value: own.event.sender.clone() });
            }
            let latest = At { position, value: commit.totals };
            let known = Known { as_of: position, latest, unread: None };
            self.follow_if_joined(user, directory, place, known);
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
        *changed = position.max(*changed);
        if position <= self.recent_from || self.recent.contains(&place) {
            return;
        }
        if self.recent.len() < RECENT_ROOMS {
            return self.recent.push(place);
        }
        let changed = |place: u32| self.rooms[place as usize].changed;
        let stalest = self.recent.iter_mut().min_by_key(|place| changed(**place));
        let dropped = std::mem::replace(stalest.expect("the list is full"), place);
        self.recent_from = self.recent_from.max(changed(dropped));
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
            true => places.extend(self.recent.iter().copied().filter(changed)),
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

    pub fn is_joined(&self, room: &RoomId) -> bool {
        self.find(room).is_some_and(|place| self.rooms[place as usize].followed.is_some())
    }

    fn find(&self, room: &RoomId) -> Option<u32> {
        self.alike(Hint::of(room.as_str()))
            .find(|place| self.rooms[*place as usize].standing.room == room)
    }

    /// The places of the rooms that have this hint.
    fn alike(&self, wanted: Hint) -> impl Iterator<Item = u32> + Clone {
        let from = &self.by_hint[self.by_hint.partition_point(|(hint, _)| *hint < wanted)..];
        from.iter().take_while(move |(hint, _)| *hint == wanted).map(|(_, place)| *place)
    }

    fn add(&mut self, standing: Standing) -> u32 {
        let (hint, place) = (Hint::of(standing.room.as_str()), self.rooms.len() as u32);
        self.by_hint
            .insert(self.by_hint.partition_point(|known| *known < (hint, place)), (hint, place));
        self.rooms.push(OwnRoom {
            standing: Arc::new(standing),
            followed: None,
            changed: Position(0),
        });
        place
    }

    fn follow_if_joined(
        &mut self,
        user: &Arc<User>,
        directory: &RwLock<Directory>,
        place: u32,
        known: Known,
    ) {
        let own = &mut self.rooms[place as usize];
        let Some(&At { mut position, value }) = own.standing.memberships.last() else { return };
        if value == Some(Membership::Join) {
            let mut directory = directory.write();
            let (room, changed) = directory.follow(&own.standing.room, user, place, known);
            (own.followed, position) = (Some(room), position.max(changed));
            self.followed_upto = directory.routed.position;
            self.heard_after = directory.typists.heard_after;
        } else if let Some(room) = own.followed.take() {
            room.remove_follower(user);
        }
        self.note_change(place, position);
    }
}
