//! The bodies that have lately reached this node, and the ones that it wants.
//!
//! Both only save time: a worker fetches any body that is not here when its record comes.

use std::collections::{VecDeque, hash_map::Entry};

use halyard_model::{Hint, Parcel, ParcelId};
use rustc_hash::FxHashMap;

/// About three seconds of all the bodies at the peak of `workloads/tern.toml`.
const KEPT_BYTES: usize = 32 << 20;
/// However many large messages there are, a packet takes this much, and the rest are fetched.
const PACKET_BYTES: usize = 512 << 10;

#[derive(Default)]
pub struct Parcels {
    by_id: FxHashMap<ParcelId, Parcel>,
    oldest_first: VecDeque<ParcelId>,
    bytes: usize,
}

impl Parcels {
    pub fn keep(&mut self, parcels: impl IntoIterator<Item = Parcel>) {
        for parcel in parcels {
            if let Entry::Vacant(place) = self.by_id.entry(parcel.id) {
                self.bytes += parcel.bytes();
                self.oldest_first.push_back(place.insert(parcel).id);
            }
        }
        while self.bytes > KEPT_BYTES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.by_id.remove(&oldest).map_or(0, |parcel| parcel.bytes());
        }
    }

    pub fn get(&self, id: ParcelId) -> Option<&Parcel> {
        self.by_id.get(&id)
    }
}

/// The parcels of one packet.
#[derive(Default)]
pub struct Cargo {
    pub parcels: Vec<Parcel>,
    pub bytes: usize,
}

impl Extend<Parcel> for Cargo {
    fn extend<T: IntoIterator<Item = Parcel>>(&mut self, parcels: T) {
        for parcel in parcels {
            if self.bytes + parcel.bytes() <= PACKET_BYTES {
                self.bytes += parcel.bytes();
                self.parcels.push(parcel);
            }
        }
    }
}

/// The rooms and users whose bodies this node wants. Several can share a hint.
#[derive(Default)]
pub struct Wants {
    counts: FxHashMap<Hint, u32>,
    /// What the source has not been told.
    changes: FxHashMap<Hint, bool>,
}

impl Wants {
    pub fn set(&mut self, hint: Hint, is_wanted: bool) {
        let count = self.counts.entry(hint).or_default();
        let was_wanted = *count > 0;
        *count = if is_wanted { *count + 1 } else { count.saturating_sub(1) };
        if *count == 0 {
            self.counts.remove(&hint);
        }
        // A change and its undoing cancel, so these never outnumber the hints that were wanted.
        if was_wanted != self.counts.contains_key(&hint) && self.changes.remove(&hint).is_none() {
            self.changes.insert(hint, !was_wanted);
        }
    }

    pub fn take_changes(&mut self) -> Vec<(Hint, bool)> {
        std::mem::take(&mut self.changes).into_iter().collect()
    }

    /// For a source that knows nothing yet.
    pub fn forget_what_was_told(&mut self) {
        self.changes = self.counts.keys().map(|hint| (*hint, true)).collect();
    }
}
