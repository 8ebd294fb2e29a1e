//! Copies users from one worker's memory to another's.
//!
//! A load from the stores subscribes first and reads then. A copy is read first, and is taken only
//! if no record since has named its user. So no request ever waits for another worker.

use std::sync::atomic::Ordering::Relaxed;

use halyard_model::{Error, Hint, Result, Shard};
use halyard_protocol::At;
use tokio::task::consume_budget;

use crate::{
    Backend,
    cache::{
        copies::{Copies, CopyShards, UserCopy},
        user::User,
    },
    shared::Shared,
};

/// A reply takes no further user once it has so many, which take about a millisecond.
const ROOMS_A_REPLY: usize = 2048;

impl<B: Backend> Shared<B> {
    /// The source's side. It waits for nothing.
    pub async fn copy(&self, asked: CopyShards) -> Result<Copies> {
        let began = self.published.now().clone();
        let (mut users, mut rooms) = (Vec::new(), 0);
        for hint in asked.users {
            let user = self.directory.read().shards.users_with(hint).first().cloned();
            let copy = user.and_then(|user| user.copy(|| self.published.now().position));
            rooms += copy.as_ref().map_or(0, |copy| copy.value.rooms.len());
            users.push(copy);
            if rooms >= ROOMS_A_REPLY {
                break;
            }
            consume_budget().await;
        }
        let directory = self.directory.read();
        let log = &directory.routed;
        if log.era() != began.era() || log.is_provisional() {
            return Err(Error::unavailable("the log is changing hands"));
        }
        let list = |(shard, known)| Some((shard, directory.shards[shard].list(known)?));
        let writers = |shard| Some((shard, directory.shards[shard].writers()?.copy()));
        Ok(Copies {
            era: log.era(),
            position: log.position,
            lists: asked.lists.into_iter().filter_map(list).collect(),
            users,
            writers: asked.writers.into_iter().filter_map(writers).collect(),
        })
    }

    /// The standby's side. Fails if the copies are of a history that this worker does not share.
    pub async fn adopt(&self, Copies { era, position, users, writers, .. }: Copies) -> Result<()> {
        let epoch = self.published.now().epoch;
        self.published.reach(epoch, position).await?;
        let log = self.published.now().clone();
        if !log.vouches_for(era, position) || log.position < position {
            return Err(Error::unavailable("the source has read another history"));
        }
        for (shard, copy) in writers {
            self.note_writers(&log, |shards| shards.adopt_writers(shard, position, copy));
            consume_budget().await;
        }
        for copy in users.into_iter().flatten() {
            let At { position: as_of, value: UserCopy { id, account, rooms } } = copy;
            let (user, lacks_account, lacks_rooms) = {
                let directory = &mut *self.directory.write();
                let is_stale = directory.shards.is_named_after(Hint::of(id.as_str()), as_of);
                if is_stale || !directory.routed.vouches_for(era, position) {
                    continue;
                }
                let known = directory.user(&id);
                let lacks_account = known.is_none();
                let user = known.unwrap_or_else(|| User::new(id));
                if lacks_account {
                    user.last_used.store(self.sweeps.load(Relaxed), Relaxed);
                    directory.shards.insert(&user);
                }
                let lacks_rooms = user.subscribe_to_rooms();
                if lacks_rooms {
                    directory.shards[Shard::of(&user.id)].relist();
                }
                (user, lacks_account, lacks_rooms)
            };
            if lacks_account {
                user.load_account(&self.directory, At { position: as_of, value: account });
            }
            if lacks_rooms {
                metrics::counter!("halyard_sync_copied_users_total").increment(1);
                user.load_rooms(&self.directory, At { position: as_of, value: rooms });
            } else {
                user.take_counts(At { position: as_of, value: rooms });
            }
            consume_budget().await;
        }
        Ok(())
    }
}
