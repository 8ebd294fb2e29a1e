//! Every [shard](CachedShard) of a worker, with the bounds that they share.

use std::{
    ops::{Index, IndexMut},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use halyard_model::{AccessToken, CommitRecord, Hint, Position, Shard};
use halyard_protocol::writers::{Pass, Seat, fingerprint};
use ruma::OwnedDeviceId;

use super::{copies::WritersCopy, shard::CachedShard, user::User, writers::Writers};
use crate::Wants;

/// For about 1,200,000 users with one session and one room each.
const MOST_WRITERS_BYTES: usize = 256 << 20;
const NAMED_BUCKETS: usize = 1 << 16;

pub struct Shards {
    all: Box<[CachedShard]>,
    user_count: usize,
    writers_bytes: usize,
    /// By a user's hint. What was read before such a record is not taken in.
    named: Box<[Named]>,
    newest: Position,
}

/// The newest records that named a user whose hint falls in one bucket.
#[derive(Clone, Copy)]
struct Named {
    any: Position,
    /// Of those that may have ended a pass or a seat.
    ending: Position,
}

impl Index<Shard> for Shards {
    type Output = CachedShard;

    fn index(&self, shard: Shard) -> &CachedShard {
        &self.all[usize::from(shard.0)]
    }
}

impl IndexMut<Shard> for Shards {
    fn index_mut(&mut self, shard: Shard) -> &mut CachedShard {
        &mut self.all[usize::from(shard.0)]
    }
}

fn bucket(user: Hint) -> usize {
    user.0 as usize % NAMED_BUCKETS
}

impl Shards {
    pub fn new(since: Position, wants: &Wants) -> Self {
        Self {
            all: (0..Shard::COUNT).map(|_| CachedShard::new(wants.clone())).collect(),
            user_count: 0,
            writers_bytes: 0,
            named: vec![Named { any: since, ending: since }; NAMED_BUCKETS].into(),
            newest: since,
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Shard, &mut CachedShard)> {
        (0..).map(Shard).zip(&mut self.all)
    }

    pub fn take_in(&mut self, position: Position, record: &CommitRecord) {
        self.newest = position;
        for &user in &record.users {
            let named = &mut self.named[bucket(user)];
            named.any = position;
            if record.room.is_some() || record.changes_sessions {
                named.ending = position;
                self.change_writers(user.shard(), |writers| match record.room {
                    Some(room) => writers.remove_seat(user, room),
                    None => writers.remove_passes(user),
                });
            }
        }
    }

    /// Whether the user's account or memberships may have changed after `position`.
    pub fn is_named_after(&self, user: Hint, position: Position) -> bool {
        self.named[bucket(user)].any > position
    }

    /// Whether a record after `position` may have ended a pass or a seat of the user.
    pub fn may_have_ended_after(&self, user: Hint, position: Position) -> bool {
        self.named[bucket(user)].ending > position
    }

    pub fn users(&self) -> impl Iterator<Item = &Arc<User>> {
        self.all.iter().flat_map(|shard| shard.users.iter())
    }

    pub fn users_with(&self, hint: Hint) -> &[Arc<User>] {
        self[hint.shard()].users.get(hint)
    }

    /// Counts those that share a hint as one.
    pub fn user_count(&self) -> usize {
        self.user_count
    }

    pub fn insert(&mut self, user: &Arc<User>) {
        let id = user.id.as_str();
        self.change(Shard::of(&user.id), |shard| shard.users.insert(id, user.clone()));
    }

    pub fn remove(&mut self, user: &User) {
        self.change(Shard::of(&user.id), |shard| {
            shard.users.remove(user.id.as_str(), user);
            if user.follows_rooms() {
                shard.relist();
            }
        });
    }

    pub fn writers_bytes(&self) -> usize {
        self.writers_bytes
    }

    /// Begins to hold the shard's passes and seats.
    pub fn open_writers(&mut self, shard: Shard) {
        *self[shard].writers.get_or_insert_default().used.get_mut() = self.newest.0;
    }

    pub fn close_writers(&mut self, shard: Shard) {
        self.change(shard, |shard| shard.writers = None);
    }

    pub fn device(&self, token: &AccessToken) -> Option<OwnedDeviceId> {
        let user = Hint::of(token.user.as_str());
        let writers = self[user.shard()].writers()?;
        writers.used.store(self.newest.0, Relaxed);
        writers.device(user, fingerprint(&token.hash)).cloned()
    }

    pub fn has_seat(&self, seat: &Seat) -> bool {
        self[seat.user.shard()].writers().is_some_and(|writers| writers.has_seat(seat))
    }

    pub fn add_pass(&mut self, as_of: Position, pass: Pass) {
        self.add(as_of, pass.user, |writers| writers.add_pass(pass));
    }

    pub fn add_seat(&mut self, as_of: Position, seat: Seat) {
        self.add(as_of, seat.user, |writers| writers.add_seat(seat));
    }

    pub fn adopt_writers(&mut self, shard: Shard, as_of: Position, copy: WritersCopy) {
        self.open_writers(shard);
        self.change_writers(shard, |writers| writers.is_read_ahead |= copy.is_read_ahead);
        copy.passes.into_iter().for_each(|pass| self.add_pass(as_of, pass));
        copy.seats.into_iter().for_each(|seat| self.add_seat(as_of, seat));
    }

    fn add(&mut self, as_of: Position, user: Hint, add: impl FnOnce(&mut Writers)) {
        if !self.may_have_ended_after(user, as_of) {
            self.change_writers(user.shard(), add);
        }
        while self.writers_bytes > MOST_WRITERS_BYTES {
            let used = |shard| Some((self[shard].writers()?.used.load(Relaxed), shard));
            let idlest = (0..Shard::COUNT).map(Shard).filter_map(used).min();
            self.close_writers(idlest.expect("some shard holds those bytes").1);
        }
    }

    fn change_writers(&mut self, shard: Shard, change: impl FnOnce(&mut Writers)) {
        self.change(shard, |shard| _ = shard.writers.as_deref_mut().map(change));
    }

    /// Keeps the sums right.
    fn change(&mut self, shard: Shard, change: impl FnOnce(&mut CachedShard)) {
        let shard = &mut self.all[usize::from(shard.0)];
        self.user_count -= shard.users.count();
        self.writers_bytes -= shard.writers_bytes();
        change(shard);
        self.user_count += shard.users.count();
        self.writers_bytes += shard.writers_bytes();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shard_that_was_used_longest_ago_makes_room() {
        let mut shards = Shards::new(Position(0), &(Arc::new(|_, _| ()) as Wants));
        let device = OwnedDeviceId::from("D".repeat(MOST_WRITERS_BYTES / 200));
        for shard in 0..3 {
            shards.newest = Position(shard.into());
            shards.open_writers(Shard(shard));
            for token in 0..80 {
                let (user, device) = (Hint(shard.into()), device.clone());
                shards.add_pass(Position(0), Pass { user, token: [token; 16], device });
                assert!(shards.writers_bytes() <= MOST_WRITERS_BYTES);
            }
        }
        let is_held = [0, 1, 2].map(|shard| shards[Shard(shard)].writers().is_some());
        assert_eq!(is_held, [false, true, true]);
    }
}
