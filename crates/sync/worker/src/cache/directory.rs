//! Finds the users and rooms that a thin record may concern.
//!
//! Records are routed and rooms are followed under one lock, so a new follower is told of every
//! record after `routed`, and `touched` says whether it may have missed one since its load.

use std::sync::{Arc, Weak};

use halyard_answer::Few;
use halyard_cluster::Batch;
use halyard_model::{Frontier, Hint, Position, TypingRecord};
use ruma::{RoomId, UserId};
use rustc_hash::FxHashMap;

use super::{
    aging::Aging,
    prefetch::prefetch,
    recent::{Recent, Start},
    room::Room,
    rosters::Rosters,
    shards::Shards,
    typing::Typists,
    user::User,
};
use crate::Wants;

/// At 20,000 rooms' records a second, a load of a second takes one room in a hundred for touched.
const TOUCH_BUCKETS: usize = 1 << 17;

/// The newest record among the rooms whose hints fall in one bucket.
#[derive(Clone, Copy)]
struct Touch {
    room: Hint,
    position: Position,
    /// The newest of any other room there.
    of_others: Position,
}

impl Touch {
    /// A position after which the room has had no record.
    fn bound_for(self, room: Hint) -> Position {
        if room == self.room { self.position } else { self.of_others }
    }

    fn then(self, room: Hint, position: Position) -> Self {
        let of_others = if room == self.room { self.of_others } else { self.position };
        Self { room, position, of_others }
    }
}

pub struct Directory {
    /// Every record up to here has been routed.
    pub routed: Arc<Frontier>,
    pub shards: Shards,
    pub rooms: ByHint<Room>,
    pub typists: Typists,
    pub rosters: Rosters,
    /// Rooms whose company may have to be read.
    pub strangers: Vec<Weak<Room>>,
    aging: Arc<Aging<Room>>,
    touched: Box<[Touch]>,
}

impl Directory {
    pub fn new(routed: Arc<Frontier>, wants: Wants, aging: Arc<Aging<Room>>) -> Self {
        let start = Touch { room: Hint(0), position: routed.position, of_others: routed.position };
        let touched = vec![start; TOUCH_BUCKETS].into();
        let (shards, rooms) = (Shards::new(routed.position, &wants), ByHint::new(wants));
        let rosters = Rosters::new(routed.clone());
        let typists = Typists::new(routed.position);
        Self { routed, shards, rooms, typists, rosters, strangers: Vec::new(), aging, touched }
    }

    pub fn user(&self, id: &UserId) -> Option<Arc<User>> {
        let alike = self.shards.users_with(Hint::of(id.as_str())).iter();
        alike.inspect(|user| prefetch::<User>(user)).find(|user| user.id == id).cloned()
    }

    pub fn room(&self, id: &RoomId) -> Option<Arc<Room>> {
        self.rooms.get(Hint::of(id.as_str())).iter().find(|room| room.id == id).cloned()
    }

    /// Notes a commit, and returns the rooms that it may belong to.
    pub fn touch(&mut self, hint: Hint, position: Position) -> Few<Arc<Room>> {
        let last = &mut self.touched[hint.0 as usize % TOUCH_BUCKETS];
        *last = last.then(hint, position);
        self.rooms.get(hint).into()
    }

    /// Returns the room, if it is followed and its list of typists changed.
    pub fn note_typing(
        &mut self,
        record: &TypingRecord,
        position: Position,
        batch: &Batch,
    ) -> Option<Arc<Room>> {
        let changed =
            self.typists.take_in(record, position, batch.ordered_after, &batch.frontier_after);
        let room = self.room(&record.room)?;
        room.set_typing(self.typists.watch(&record.room), changed.then_some(position));
        changed.then_some(room)
    }

    /// Returns the room, and a position since which it has not changed. `start` is where it stood at
    /// `as_of`. The caller adds a follower before it lets go of the directory.
    pub fn follow(&mut self, id: &RoomId, as_of: Position, start: Start) -> (Arc<Room>, Position) {
        let hint = Hint::of(id.as_str());
        let touched = self.touched[hint.0 as usize % TOUCH_BUCKETS].bound_for(hint);
        let start = if touched <= as_of { start } else { Start::at(touched, None) };
        let typing = self.typists.watch(id);
        let typed = typing.as_ref().map(|typing| typing.position).unwrap_or_default();
        let room = self.room(id).unwrap_or_else(|| {
            let room = Room::new(id.to_owned(), Recent::new(start), self.aging.clone());
            room.set_typing(typing, Some(self.routed.position));
            self.rooms.insert(id.as_str(), room.clone());
            self.strangers.extend(room.recent().lacks_company().then(|| Arc::downgrade(&room)));
            room
        });
        (room, start.from.max(typed))
    }

    pub fn drop_if_deserted(&mut self, room: &Room, period: u64) {
        if room.is_deserted_since(period) {
            self.rooms.remove(room.id.as_str(), room);
            if self.room(&room.id).is_none() {
                self.typists.unwatch(&room.id);
            }
        }
    }
}

/// It asks for the bodies of whatever it holds.
pub struct ByHint<T>(FxHashMap<Hint, Few<Arc<T>>>, Wants);

impl<T> Drop for ByHint<T> {
    fn drop(&mut self) {
        self.0.keys().for_each(|hint| self.1(*hint, false));
    }
}

impl<T> ByHint<T> {
    pub fn new(wants: Wants) -> Self {
        Self(FxHashMap::default(), wants)
    }

    pub fn get(&self, hint: Hint) -> &[Arc<T>] {
        self.0.get(&hint).map_or(&[], |matches| matches)
    }

    pub fn insert(&mut self, id: &str, value: Arc<T>) {
        let matches = self.0.entry(Hint::of(id)).or_default();
        if matches.is_empty() {
            self.1(Hint::of(id), true);
        }
        matches.push(value);
    }

    pub fn remove(&mut self, id: &str, value: &T) {
        let hint = Hint::of(id);
        if let Some(matches) = self.0.get_mut(&hint) {
            matches.retain(|held| !std::ptr::eq(&**held, value));
            if matches.is_empty() {
                self.0.remove(&hint);
                self.1(hint, false);
            }
        }
    }

    /// Counts those that share a hint as one.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<T>> {
        self.0.values().flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_hides_no_rooms_record_and_one_busy_room_touches_no_other() {
        let mut bucket = Touch { room: Hint(0), position: Position(1), of_others: Position(1) };
        for (room, position, bounds) in [(1, 2, [1, 2, 1]), (1, 3, [1, 3, 1]), (2, 4, [3, 3, 4])] {
            bucket = bucket.then(Hint(room), Position(position));
            assert_eq!([0, 1, 2].map(|room| bucket.bound_for(Hint(room)).0), bounds);
        }
    }
}
