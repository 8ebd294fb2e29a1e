//! The sessions and joined rooms of one shard's users, in a few bytes each, so that a write asks no store.
//!
//! All that is held is true as of the last record routed: a record that may end a pass or a seat
//! removes it. What is absent may be true as well. Unlike a followed user they need no commit's body,
//! so they go on serving writes while the account's partition is down.

use std::sync::atomic::AtomicU64;

use halyard_answer::Few;
use halyard_model::Hint;
use halyard_protocol::writers::{Fingerprint, Pass, Seat};
use ruma::OwnedDeviceId;
use rustc_hash::FxHashMap;

use super::copies::WritersCopy;

/// With the slack of a hash table.
const PASS_BYTES: usize = 160;
const SEAT_BYTES: usize = 48;

#[derive(Default)]
pub struct Writers {
    passes: FxHashMap<Hint, Few<(Fingerprint, OwnedDeviceId)>>,
    /// By user and room.
    seats: FxHashMap<(Hint, Hint), Fingerprint>,
    bytes: usize,
    /// Those of all its users have been read, or are queued for that.
    pub is_read_ahead: bool,
    /// The newest position when it was last of use.
    pub used: AtomicU64,
}

fn pass_bytes(device: &OwnedDeviceId) -> usize {
    PASS_BYTES + device.as_str().len()
}

impl Writers {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn copy(&self) -> WritersCopy {
        let passes = self.passes.iter().flat_map(|(&user, own)| {
            own.iter().cloned().map(move |(token, device)| Pass { user, token, device })
        });
        let seats = self.seats.iter().map(|(&(user, room), &both)| Seat { user, room, both });
        let is_read_ahead = self.is_read_ahead;
        WritersCopy { passes: passes.collect(), seats: seats.collect(), is_read_ahead }
    }

    pub fn device(&self, user: Hint, token: Fingerprint) -> Option<&OwnedDeviceId> {
        self.passes.get(&user)?.iter().find(|(known, _)| *known == token).map(|(_, device)| device)
    }

    pub fn has_seat(&self, seat: &Seat) -> bool {
        self.seats.get(&(seat.user, seat.room)) == Some(&seat.both)
    }

    pub fn add_pass(&mut self, Pass { user, token, device }: Pass) {
        if self.device(user, token).is_none() {
            self.bytes += pass_bytes(&device);
            self.passes.entry(user).or_default().push((token, device));
        }
    }

    pub fn add_seat(&mut self, Seat { user, room, both }: Seat) {
        if self.seats.insert((user, room), both).is_none() {
            self.bytes += SEAT_BYTES;
        }
    }

    pub fn remove_passes(&mut self, user: Hint) {
        let passes = self.passes.remove(&user).into_iter().flatten();
        self.bytes -= passes.map(|(_, device)| pass_bytes(&device)).sum::<usize>();
    }

    pub fn remove_seat(&mut self, user: Hint, room: Hint) {
        self.bytes -= self.seats.remove(&(user, room)).map_or(0, |_| SEAT_BYTES);
    }
}
