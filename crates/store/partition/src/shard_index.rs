//! Lists a partition's users by shard, which its keys do not.
//!
//! One scan serves every worker for a long time, since none of them needs a list to be whole.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use halyard_model::{CommitNo, PartitionId, Shard};
use halyard_protocol::writers::Shards;
use parking_lot::Mutex;
use ruma::{OwnedUserId, UserId};

use crate::View;

/// A list is made again after this long, or once the partition's history has doubled.
const LIFETIME: Duration = Duration::from_secs(3600);
/// For each partition. It holds about a million users.
const BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub struct ShardIndex(Mutex<HashMap<PartitionId, Arc<Mutex<Option<Listed>>>>>);

struct Listed {
    made: Instant,
    upto: CommitNo,
    /// Each shard's ids, with a NUL after each.
    by_shard: Vec<String>,
}

impl ShardIndex {
    /// Those who had a row in any table, some time ago. It is not for a quick query.
    pub fn users(&self, view: &View, Shards { partition, shards }: &Shards) -> Vec<OwnedUserId> {
        let slot = self.0.lock().entry(*partition).or_default().clone();
        let mut slot = slot.lock();
        slot.take_if(|old| old.made.elapsed() > LIFETIME || view.upto().0 > 2 * old.upto.0);
        let listed = slot.get_or_insert_with(|| Listed::scan(view));
        let lists = shards.iter().filter_map(|shard| listed.by_shard.get(usize::from(shard.0)));
        let users = lists.flat_map(|ids| ids.split_terminator('\0').flat_map(UserId::parse));
        let users = users.collect();
        slot.take_if(|_| view.is_cut_short());
        users
    }
}

impl Listed {
    fn scan(view: &View) -> Self {
        let (mut by_shard, mut bytes) = (vec![String::new(); Shard::COUNT.into()], 0);
        for user in view.all_users() {
            bytes += user.as_str().len() + 1;
            if bytes > BYTES_MAX {
                break;
            }
            by_shard[usize::from(Shard::of(&user).0)].extend([user.as_str(), "\0"]);
        }
        by_shard.iter_mut().for_each(String::shrink_to_fit);
        Self { made: Instant::now(), upto: view.upto(), by_shard }
    }
}
