//! The sessions and joined rooms of whole shards, in a few bytes each, so that a write by a user who
//! does not sync here asks no store.
//!
//! All that is held is true as of the last record routed: a record that may end a pass or a seat
//! removes it. What is absent may be true as well, and is then read.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use halyard_answer::Few;
use halyard_model::{AccessToken, CommitRecord, Hint, Position, Shard};
use halyard_protocol::writers::{Fingerprint, Pass, Seat, fingerprint};
use ruma::OwnedDeviceId;
use rustc_hash::FxHashMap;

use super::copies::WritersCopy;

/// For about 1,200,000 users with one session and one room each.
const BYTES_MAX: usize = 256 << 20;
/// With the slack of a hash table.
const PASS_BYTES: usize = 160;
const SEAT_BYTES: usize = 48;
const NAMED_BUCKETS: usize = 1 << 16;

pub struct Writers {
    shards: FxHashMap<Shard, Held>,
    bytes: usize,
    /// The newest record that may have ended a pass or a seat of a user whose hint falls in each
    /// bucket. What was read before it is not taken in.
    named: Box<[Position]>,
    newest: Position,
}

#[derive(Default)]
struct Held {
    passes: FxHashMap<Hint, Few<(Fingerprint, OwnedDeviceId)>>,
    /// By user and room.
    seats: FxHashMap<(Hint, Hint), Fingerprint>,
    bytes: usize,
    is_read_ahead: bool,
    /// The newest position when it was last of use.
    used: AtomicU64,
}

fn pass_bytes(device: &OwnedDeviceId) -> usize {
    PASS_BYTES + device.as_str().len()
}

impl Writers {
    pub fn new(since: Position) -> Self {
        let named = vec![since; NAMED_BUCKETS].into();
        Self { shards: FxHashMap::default(), bytes: 0, named, newest: since }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn bytes_of(&self, shard: Shard) -> usize {
        self.shards.get(&shard).map_or(0, |held| held.bytes)
    }

    pub fn copy(&self, shard: Shard) -> Option<WritersCopy> {
        let held = self.shards.get(&shard)?;
        let passes = held.passes.iter().flat_map(|(&user, own)| {
            own.iter().map(move |(token, device)| Pass {
                user,
                token: *token,
                device: device.clone(),
            })
        });
        let seats = held.seats.iter().map(|(&(user, room), &both)| Seat { user, room, both });
        Some(WritersCopy {
            passes: passes.collect(),
            seats: seats.collect(),
            is_read_ahead: held.is_read_ahead,
        })
    }

    pub fn adopt(&mut self, shard: Shard, as_of: Position, copy: WritersCopy) {
        self.open(shard);
        if copy.is_read_ahead {
            self.begin_reading_ahead(shard);
        }
        copy.passes.into_iter().for_each(|pass| self.add_pass(as_of, pass));
        copy.seats.into_iter().for_each(|seat| self.add_seat(as_of, seat));
    }

    /// Begins to hold what is read of a shard.
    pub fn open(&mut self, shard: Shard) {
        *self.shards.entry(shard).or_default().used.get_mut() = self.newest.0;
    }

    pub fn close(&mut self, shard: Shard) {
        self.bytes -= self.shards.remove(&shard).map_or(0, |held| held.bytes);
    }

    /// True once for each shard that is held.
    pub fn begin_reading_ahead(&mut self, shard: Shard) -> bool {
        let held = self.shards.get_mut(&shard);
        held.is_some_and(|held| !std::mem::replace(&mut held.is_read_ahead, true))
    }

    pub fn device(&self, token: &AccessToken) -> Option<OwnedDeviceId> {
        let (user, wanted) = (Hint::of(token.user.as_str()), fingerprint(&token.hash));
        let held = self.shards.get(&user.shard())?;
        held.used.store(self.newest.0, Relaxed);
        let mut passes = held.passes.get(&user)?.iter();
        passes.find(|(token, _)| *token == wanted).map(|(_, device)| device.clone())
    }

    /// Whether a record after `position` may have ended a pass or a seat of the user.
    pub fn is_named_after(&self, user: Hint, position: Position) -> bool {
        self.named[user.0 as usize % NAMED_BUCKETS] > position
    }

    pub fn has_seat(&self, seat: &Seat) -> bool {
        let held = self.shards.get(&seat.user.shard());
        held.and_then(|held| held.seats.get(&(seat.user, seat.room))) == Some(&seat.both)
    }

    pub fn add_pass(&mut self, as_of: Position, Pass { user, token, device }: Pass) {
        self.add(as_of, user, |held| {
            let passes = held.passes.entry(user).or_default();
            if passes.iter().all(|(known, _)| *known != token) {
                held.bytes += pass_bytes(&device);
                passes.push((token, device));
            }
        });
    }

    pub fn add_seat(&mut self, as_of: Position, Seat { user, room, both }: Seat) {
        self.add(as_of, user, |held| {
            if held.seats.insert((user, room), both).is_none() {
                held.bytes += SEAT_BYTES;
            }
        });
    }

    pub fn take_in(&mut self, position: Position, record: &CommitRecord) {
        self.newest = position;
        match record.room {
            Some(room) => record.users.iter().for_each(|&user| {
                self.remove(user, |held| {
                    held.bytes -= held.seats.remove(&(user, room)).map_or(0, |_| SEAT_BYTES);
                });
            }),
            None if record.changes_sessions => record.users.iter().for_each(|&user| {
                self.remove(user, |held| {
                    let passes = held.passes.remove(&user).into_iter().flatten();
                    held.bytes -= passes.map(|(_, device)| pass_bytes(&device)).sum::<usize>();
                });
            }),
            None => {}
        }
    }

    fn add(&mut self, as_of: Position, user: Hint, add: impl FnOnce(&mut Held)) {
        if !self.is_named_after(user, as_of) {
            self.change(user, add);
        }
        while self.bytes > BYTES_MAX
            && let Some((&idlest, _)) =
                self.shards.iter().min_by_key(|(_, held)| held.used.load(Relaxed))
        {
            self.close(idlest);
        }
    }

    fn remove(&mut self, user: Hint, remove: impl FnOnce(&mut Held)) {
        self.named[user.0 as usize % NAMED_BUCKETS] = self.newest;
        self.change(user, remove);
    }

    fn change(&mut self, user: Hint, change: impl FnOnce(&mut Held)) {
        if let Some(held) = self.shards.get_mut(&user.shard()) {
            self.bytes -= held.bytes;
            change(held);
            self.bytes += held.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shard_that_was_used_longest_ago_makes_room() {
        let mut writers = Writers::new(Position(0));
        let device = OwnedDeviceId::from("D".repeat(BYTES_MAX / 200));
        for shard in 0..3 {
            writers.newest = Position(shard.into());
            writers.open(Shard(shard));
            for token in 0..80 {
                let (user, device) = (Hint(shard.into()), device.clone());
                writers.add_pass(Position(0), Pass { user, token: [token; 16], device });
                assert!(writers.bytes() <= BYTES_MAX);
            }
        }
        assert_eq!(
            [0, 1, 2].map(|shard| writers.shards.contains_key(&Shard(shard))),
            [false, true, true]
        );
    }
}
