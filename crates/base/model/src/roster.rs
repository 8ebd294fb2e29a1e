//! Which users may have a room on a partition, and which of its rooms may have other
//! servers, in about two bytes each.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::Hint;

/// With 24 bits of each hint left, a roster never exceeds 2 MiB. A user is taken for a member of
/// one needless partition for every 16 million entries in all rosters together.
const BITS_DROPPED: u32 = 8;

/// A set that only grows. Like a hint, it says only "maybe".
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster(RoaringBitmap);

impl Roster {
    pub fn may_hold(&self, user: Hint) -> bool {
        self.0.contains(user.0 >> BITS_DROPPED)
    }

    pub fn merge(&mut self, other: &Self) {
        self.0 |= &other.0;
    }
}

impl Extend<Hint> for Roster {
    fn extend<I: IntoIterator<Item = Hint>>(&mut self, users: I) {
        self.0.extend(users.into_iter().map(|user| user.0 >> BITS_DROPPED));
    }
}
