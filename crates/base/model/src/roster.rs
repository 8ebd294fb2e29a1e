//! Which users may have a room on a partition, and which of its rooms may have other
//! servers, in about two bytes each.
//!
//! It also shows what a partition that is down cannot hold: the end of a user's absence, a file's
//! takedown, or an edition of the lists of servers.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::Hint;

/// With 24 bits of each hint left, a roster never exceeds 2 MiB. A user is taken for a member of
/// one needless partition for every 16 million entries in all rosters together.
const BITS_DROPPED: u32 = 8;

/// A set that only grows. Like a hint, it says only "maybe".
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster(RoaringBitmap);

/// An entry that no hint has.
const SHOWS_TAKEDOWNS: u32 = u32::MAX;

impl Roster {
    /// For one that will be given all that its partition holds, and all that later records name.
    pub fn whole() -> Self {
        Self(RoaringBitmap::from_iter([SHOWS_TAKEDOWNS]))
    }

    /// One that the log began before format 6 says nothing of them.
    pub fn shows_takedowns(&self) -> bool {
        self.0.contains(SHOWS_TAKEDOWNS)
    }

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
