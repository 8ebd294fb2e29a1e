//! All that a worker holds of one shard, which is the unit that it is dealt, copies and forgets.
//!
//! | A user is | The shard holds | Enough for |
//! |---|---|---|
//! | Resting | Their [passes and seats](Writers) | Checking a write |
//! | Followed | Also their [account and rooms](User), kept current from the feed | A sync, and a push |
//!
//! The users of a shard that the worker does not serve for good are *visitors*. A balancer that doubts
//! a worker scatters its users over the others, and soon takes them back. So visitors are forgotten
//! quickly, and their shards are not read ahead.

use halyard_model::Hint;

use super::{copies::FollowedList, directory::ByHint, user::User, writers::Writers};
use crate::Wants;

/// A shard that is not dealt to this worker is its own once so many users have polled here in so
/// many censuses in a row, which take a minute.
const LASTING_USERS: usize = 4;
const LASTING_CENSUSES: u32 = 6;

/// Whether a shard's devices could come to this worker.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Warmth {
    /// Waiting would bring more of its users here.
    Cold,
    /// They would be answered from memory.
    Warm,
    /// Some would be loaded from the stores, but there is no room for them, so waiting would not help.
    Full,
}

pub struct CachedShard {
    pub(super) users: ByHint<User>,
    /// `None` until one of its users has come here.
    pub(super) writers: Option<Box<Writers>>,
    /// Changes with the set of those whose rooms are followed. It begins at random, so that no two
    /// workers have the same.
    version: u64,
    /// Whom the worker follows from which this one copies the shard.
    pub sources_list: Option<FollowedList>,
    warmth: Warmth,
    /// The deal gives it another owner.
    pub is_anothers: bool,
    /// For how many censuses it has had many polls here.
    lasted: u32,
}

impl CachedShard {
    pub fn new(wants: Wants) -> Self {
        Self {
            users: ByHint::new(wants),
            writers: None,
            version: rand::random::<u64>() >> 1,
            sources_list: None,
            warmth: Warmth::Cold,
            is_anothers: false,
            lasted: 0,
        }
    }

    pub fn warmth(&self) -> Warmth {
        self.warmth
    }

    /// Whether it is as ready as it can be. The deal calls that warm.
    pub fn is_ready(&self) -> bool {
        self.warmth != Warmth::Cold
    }

    /// Takes up its place in the deal. Returns whether it is to be copied from its source.
    pub fn deal(&mut self, is_owned: bool, is_spare: bool, has_source: bool) -> bool {
        let is_copied = has_source && (is_spare || is_owned && !self.is_ready());
        self.is_anothers = !is_owned;
        // A standby's users stay until there is a source again.
        if !is_copied && !is_spare {
            // With nobody to copy from, an owner is as warm as any worker could be.
            self.warmth = if is_owned { Warmth::Warm } else { Warmth::Cold };
            self.sources_list = None;
        }
        is_copied
    }

    /// Each user whom it lacked has been asked for, unless the room has run out.
    pub fn note_fill(&mut self, had_room: bool) {
        self.warmth = match self.sources_list {
            // The cache has been dropped meanwhile.
            None => Warmth::Cold,
            Some(_) if had_room => Warmth::Warm,
            Some(_) => Warmth::Full,
        };
    }

    /// A user of the source's list has been dropped for lack of room.
    pub fn note_eviction(&mut self) {
        if self.warmth == Warmth::Warm {
            self.warmth = Warmth::Full;
        }
    }

    pub fn note_all_forgotten(&mut self) {
        (self.warmth, self.sources_list) = (Warmth::Cold, None);
    }

    /// Whether its users are no visitors.
    pub fn is_own(&self) -> bool {
        !self.is_anothers || self.lasted >= LASTING_CENSUSES
    }

    /// For a cache that begins anew.
    pub fn inherit(&mut self, earlier: &Self) {
        (self.is_anothers, self.lasted) = (earlier.is_anothers, earlier.lasted);
    }

    pub fn note_census(&mut self, users_with_requests: usize) {
        let is_peopled = users_with_requests >= LASTING_USERS;
        self.lasted = if is_peopled { self.lasted.saturating_add(1) } else { 0 };
    }

    /// True once for each shard whose writers are held, unless they are visitors.
    pub fn begin_reading_ahead(&mut self) -> bool {
        let is_own = self.is_own();
        let writers = self.writers.as_mut().filter(|_| is_own);
        writers.is_some_and(|writers| !std::mem::replace(&mut writers.is_read_ahead, true))
    }

    pub fn writers(&self) -> Option<&Writers> {
        self.writers.as_deref()
    }

    pub fn writers_bytes(&self) -> usize {
        self.writers().map_or(0, Writers::bytes)
    }

    /// For when a user's rooms have begun or ceased to be followed.
    pub fn relist(&mut self) {
        self.version += 1;
    }

    /// Whose rooms are followed here, if the shard is ready and the caller lacks that version.
    pub fn list(&self, known: Option<u64>) -> Option<FollowedList> {
        (self.is_ready() && known != Some(self.version)).then(|| {
            let followed = self.users.iter().filter(|user| user.follows_rooms());
            let mut users = Vec::from_iter(followed.map(|user| Hint::of(user.id.as_str())));
            users.sort_unstable();
            FollowedList { version: self.version, users, writers_bytes: self.writers_bytes() }
        })
    }

    pub fn is_on_sources_list(&self, user: Hint) -> bool {
        self.sources_list.as_ref().is_some_and(|list| list.users.binary_search(&user).is_ok())
    }
}
