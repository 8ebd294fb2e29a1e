//! The users whom this worker follows, by shard.

use std::sync::Arc;

use halyard_model::{Hint, Position, Shard};

use super::{copies::FollowedList, directory::ByHint, user::User};
use crate::Wants;

const NAMED_BUCKETS: usize = 1 << 16;

pub struct Users {
    shards: Box<[OfShard]>,
    count: usize,
    /// The newest record that named a user whose hint falls in each bucket.
    named: Box<[Position]>,
}

struct OfShard {
    users: ByHint<User>,
    /// Changes with the set of those whose rooms are followed. It begins at random, so that no two
    /// workers have the same.
    version: u64,
    /// Whom the worker follows from which this one copies the shard.
    sources_list: Option<FollowedList>,
    is_warm: bool,
}

impl Users {
    pub fn new(since: Position, wants: &Wants) -> Self {
        let empty = |_| OfShard {
            users: ByHint::new(wants.clone()),
            version: rand::random::<u64>() >> 1,
            sources_list: None,
            is_warm: false,
        };
        let shards = (0..Shard::COUNT).map(empty).collect();
        Self { shards, count: 0, named: vec![since; NAMED_BUCKETS].into() }
    }

    pub fn get(&self, hint: Hint) -> &[Arc<User>] {
        self.of(hint.shard()).users.get(hint)
    }

    pub fn insert(&mut self, user: Arc<User>) {
        self.change(Shard::of(&user.id), |users| users.insert(user.id.as_str(), user.clone()));
    }

    pub fn remove(&mut self, user: &User) {
        self.change(Shard::of(&user.id), |users| users.remove(user.id.as_str(), user));
        if user.follows_rooms() {
            self.relist(user);
        }
    }

    /// Counts those that share a hint as one.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<User>> {
        self.shards.iter().flat_map(|shard| shard.users.iter())
    }

    pub fn note_named(&mut self, user: Hint, position: Position) {
        self.named[user.0 as usize % NAMED_BUCKETS] = position;
    }

    /// Whether the user's account or memberships may have changed after `position`.
    pub fn is_named_after(&self, user: Hint, position: Position) -> bool {
        self.named[user.0 as usize % NAMED_BUCKETS] > position
    }

    /// For a user whose rooms have begun or ceased to be followed.
    pub fn relist(&mut self, user: &User) {
        self.of_mut(Shard::of(&user.id)).version += 1;
    }

    /// Whose rooms are followed here, if the shard is warm and the caller lacks that version.
    pub fn list(
        &self,
        shard: Shard,
        known: Option<u64>,
        writers_bytes: usize,
    ) -> Option<FollowedList> {
        let OfShard { users, version, is_warm, .. } = self.of(shard);
        (*is_warm && known != Some(*version)).then(|| {
            let followed = users.iter().filter(|user| user.follows_rooms());
            let mut users = Vec::from_iter(followed.map(|user| Hint::of(user.id.as_str())));
            users.sort_unstable();
            FollowedList { version: *version, users, writers_bytes }
        })
    }

    pub fn sources_list(&self, shard: Shard) -> Option<&FollowedList> {
        self.of(shard).sources_list.as_ref()
    }

    pub fn set_sources_list(&mut self, shard: Shard, list: Option<FollowedList>) {
        self.of_mut(shard).sources_list = list;
    }

    pub fn is_on_sources_list(&self, user: Hint) -> bool {
        self.sources_list(user.shard()).is_some_and(|list| list.users.binary_search(&user).is_ok())
    }

    /// Whether the shard's devices could come here and be answered from memory.
    pub fn is_warm(&self, shard: Shard) -> bool {
        self.of(shard).is_warm
    }

    pub fn set_warm(&mut self, shard: Shard, is_warm: bool) {
        self.of_mut(shard).is_warm = is_warm;
    }

    fn change(&mut self, shard: Shard, change: impl FnOnce(&mut ByHint<User>)) {
        let users = &mut self.shards[usize::from(shard.0)].users;
        self.count -= users.count();
        change(users);
        self.count += users.count();
    }

    fn of(&self, shard: Shard) -> &OfShard {
        &self.shards[usize::from(shard.0)]
    }

    fn of_mut(&mut self, shard: Shard) -> &mut OfShard {
        &mut self.shards[usize::from(shard.0)]
    }
}
