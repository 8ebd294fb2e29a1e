//! Reads who is joined to a small room, for presence. The reads go in batches, a line for each partition.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use halyard_model::{Error, Membership, Position, Result, StateKey};
use halyard_presence::{Local, MOST_MEMBERS, Presence, Reading};
use halyard_protocol::history::{ReadChanges, ReadPresent, ReadState};
use ruma::{OwnedUserId, RoomId};
use tokio::time::{sleep, timeout};

use crate::{Backend, cache::pending::News, shared::Shared};

/// For one user's rooms. Those that have been read by then are kept.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);

/// Wakes the user afterwards. Their next look asks again for whatever is still missing.
pub fn read<B: Backend>(
    shared: &Arc<Shared<B>>,
    presence: &Arc<Presence>,
    local: &Arc<Local>,
    readings: Vec<Arc<Reading>>,
) {
    let (owned, presence, local) = (shared.clone(), presence.clone(), local.clone());
    shared.backend.run(async move {
        let (shared, presence) = (&owned, &presence);
        let reads = Vec::from_iter(readings.iter().map(|reading| {
            reading.has_succeeded.get_or_init(move || async move {
                let joined =
                    shared.joined_if_few(&reading.room, reading.at, reading.outline.counts);
                joined.await.map(|joined| presence.learn_roll(reading, &joined)).is_ok()
            })
        }));
        let outcomes = timeout(PATIENCE, join_all(reads)).await;
        if !outcomes.is_ok_and(|all| all.into_iter().all(|has_succeeded| *has_succeeded)) {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        presence.end_readings(&local);
        let user = shared.directory.read().user(&local.user);
        user.iter().for_each(|user| user.ring(News::Signals));
    });
}

impl<B: Backend> Shared<B> {
    /// Nobody, if the room was too large to carry presence or the store refuses. `counts` are those of its joined and
    /// invited members, if known.
    pub async fn joined_if_few(
        &self,
        room: &RoomId,
        at: Position,
        counts: Option<(u32, u32)>,
    ) -> Result<Vec<OwnedUserId>> {
        let (log, backend) = (&self.published.now().clone(), &self.backend);
        let partition = log.map.partition_of(room.as_str());
        if backend.is_down(partition) {
            return Err(Error::unavailable("the room's partition is down"));
        }
        let read = async {
            let (joined, invited) = match counts {
                Some(counts) => counts,
                None => {
                    let query = ReadChanges { room: room.into(), after: at, upto: at };
                    let totals = backend.read_in_batch(log, partition, query).await?.totals;
                    (totals.joined, totals.invited)
                }
            };
            if joined > MOST_MEMBERS {
                return Ok(Vec::new());
            }
            let query = ReadPresent { room: room.into(), at };
            let present = backend.read_in_batch(log, partition, query).await?;
            if invited == 0 {
                return Ok(present);
            }
            let keys = present.iter().map(StateKey::member).collect();
            let (non_members, members, deleted) = Default::default();
            let query = ReadState { room: room.into(), at, non_members, members, keys, deleted };
            let events = backend.read_in_batch(log, partition, query).await?.events;
            let joins = events.iter().filter(|it| it.membership == Some(Membership::Join));
            Ok(joins.filter_map(|it| it.state_key.as_deref()?.try_into().ok()).collect())
        };
        match read.await {
            Err(Error::Refused { .. }) => Ok(Vec::new()),
            read => read,
        }
    }
}
