//! Reads the unread counts that users' loads left out, so that a quiet room's next delivery need not.
//!
//! A count on demand is a call of its own, which costs far more than the counting. So this fills its
//! calls, however many partitions there are. Nobody waits for it, and it passes over those who have gone.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halyard_model::{PartitionId, Position, Result};
use halyard_protocol::history::{CountedRooms, RoomsOf};
use tokio::{
    task::consume_budget,
    time::{Instant, sleep},
};

use crate::{
    Backend,
    cache::{counting::Counted, memberships::Memberships, user::User},
    shared::Shared,
};

/// By then a dead worker's devices are back, and a phone that only looked in has gone.
const GRACE: Duration = Duration::from_secs(10);
/// On average. They take a store a few milliseconds.
const ROOMS_A_READ: usize = 64;
/// So it slows down when the stores are busy.
const RESTS_A_READ: u32 = 8;

pub async fn read_ahead<B: Backend>(shared: Arc<Shared<B>>) {
    let next = || shared.uncounted.lock().pop_front_if(|(loaded, ..)| loaded.elapsed() >= GRACE);
    loop {
        let mut wanted = ROOMS_A_READ * shared.published.now().map.partition_ids().count();
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        while wanted > 0
            && let Some((_, user, since)) = next()
        {
            let Some(user) = user.upgrade().filter(|user| user.has_request()) else { continue };
            let partitions = lacking(&shared, &user);
            wanted = wanted.saturating_sub(partitions.len());
            for partition in BTreeSet::from_iter(partitions) {
                let users = by_partition.entry(partition).or_default();
                users.push((user.clone(), CountedRooms::Quiet(since)));
            }
            consume_budget().await;
        }
        if by_partition.is_empty() {
            sleep(GRACE).await;
        }
        for (partition, users) in by_partition {
            let started = Instant::now();
            if let Err(error) = read(&shared, partition, &users).await {
                tracing::debug!(%error, "cannot read unread counts ahead");
            }
            sleep(GRACE.min(started.elapsed() * RESTS_A_READ)).await;
        }
    }
}

/// The partition of each room of the user's that is not counted.
fn lacking<B>(shared: &Shared<B>, user: &User) -> Vec<PartitionId> {
    let map = shared.published.now().map.clone();
    let partitions = |rooms: &Memberships| {
        let uncounted = rooms.all_followed().filter(|(_, room)| room.lacks_count(user));
        uncounted.map(|(_, room)| map.partition_of(room.id.as_str())).collect()
    };
    user.peek_at_rooms(Position(0), partitions).unwrap_or_default()
}

async fn read<B: Backend>(
    shared: &Shared<B>,
    id: PartitionId,
    users: &[(Arc<User>, CountedRooms)],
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
