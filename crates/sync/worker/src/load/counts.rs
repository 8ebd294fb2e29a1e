//! Reads the unread counts that users' loads left out, so that a quiet room's next delivery need not.
//!
//! Nobody waits for it. It takes a few users at a time, and passes over those who have gone again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halyard_model::{PartitionId, Position, Result};
use halyard_protocol::history::{CountedRooms, RoomsOf};
use tokio::time::{Instant, sleep};

use crate::{
    Backend,
    cache::{counting::Counted, memberships::Memberships, user::User},
    shared::Shared,
};

/// By then a dead worker's devices are back, and a phone that only looked in has gone.
const GRACE: Duration = Duration::from_secs(10);
const USERS_AT_ONCE: usize = 8;
const REST: Duration = Duration::from_millis(200);
/// So it slows down when the stores are busy.
const RESTS_A_READ: u32 = 8;

pub async fn read_ahead<B: Backend>(shared: Arc<Shared<B>>) {
    let next = || shared.uncounted.lock().pop_front_if(|(loaded, ..)| loaded.elapsed() >= GRACE);
    loop {
        let due =
            std::iter::from_fn(next).filter_map(|(_, user, since)| Some((user.upgrade()?, since)));
        let users = Vec::from_iter(due.filter(|(user, _)| user.has_request()).take(USERS_AT_ONCE));
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        for (user, since) in &users {
            for partition in lacking(&shared, user).await {
                by_partition
                    .entry(partition)
                    .or_default()
                    .push((&**user, CountedRooms::Quiet(*since)));
            }
        }
        for (partition, users) in by_partition {
            let started = Instant::now();
            if let Err(error) = read(&shared, partition, &users).await {
                tracing::debug!(%error, "cannot read unread counts ahead");
            }
            sleep(GRACE.min(started.elapsed() * RESTS_A_READ)).await;
        }
        let rest = if users.is_empty() { GRACE } else { REST };
        drop(users);
        sleep(rest).await;
    }
}

/// The partitions on which some room of the user's is not counted.
async fn lacking<B>(shared: &Shared<B>, user: &User) -> BTreeSet<PartitionId> {
    let map = shared.published.now().map.clone();
    let partitions = |rooms: &mut Memberships| {
        let uncounted = rooms.all_followed().filter(|(_, room)| room.lacks_count(user));
        uncounted.map(|(_, room)| map.partition_of(room.id.as_str())).collect()
    };
    user.with_rooms(Position(0), partitions).await.unwrap_or_default()
}

async fn read<B: Backend>(
    shared: &Shared<B>,
    id: PartitionId,
    users: &[(&User, CountedRooms)],
) -> Result<()> {
    let frontier = shared.published.now().clone();
    let query = RoomsOf::counted(users.iter().map(|(user, rooms)| (user.id.clone(), *rooms)));
    let replies = shared.backend.read_ahead(&frontier, id, query).await?;
    for ((user, _), rooms) in users.iter().zip(replies) {
        for own in rooms {
            let room = shared.directory.read().room(&own.room);
            if let Some((room, unread)) = room.filter(|it| it.lacks_count(user)).zip(own.unread) {
                room.note_count(user, Counted { position: frontier.position, unread, rules: None });
            }
        }
    }
    Ok(())
}
