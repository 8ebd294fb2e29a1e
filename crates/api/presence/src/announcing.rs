//! Tells the other servers in a user's small rooms. Like typing, it is in no queue, so a server that is down misses it.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use halyard_model::Json;
use halyard_presence::Announcement;
use halyard_protocol::history::ReadServers;
use ruma::{OwnedRoomId, OwnedServerName};
use rustc_hash::{FxHashMap, FxHashSet};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::Keeper;

/// Changes gather for this long, and share their reads and their EDUs.
const GATHERED_FOR: Duration = Duration::from_millis(500);
/// Beyond this, users wait for the next round.
const ROOMS_A_ROUND: usize = 500;
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// With the longest messages, an EDU then stays within the size of an event.
const UPDATES_AN_EDU: usize = 50;

impl Keeper {
    pub(crate) async fn announce(&self) {
        loop {
            sleep(GATHERED_FOR).await;
            let (round, rooms) = self.next_round();
            let servers = self.servers_in(rooms).await;
            let mut updates = BTreeMap::<_, Vec<Value>>::new();
            for announcement in round {
                let read = || announcement.rooms.iter().map(|room| servers[room].as_ref());
                let (own, are_all) = (
                    FxHashSet::from_iter(read().flatten().flatten()),
                    read().all(|it| it.is_some()),
                );
                let others =
                    own.into_iter().filter(|it| **it != self.ctx.server_name).cloned().collect();
                let (update, untold) = self.presence.announce(announcement, others, are_all);
                untold
                    .into_iter()
                    .for_each(|it| updates.entry(it).or_default().push(update.clone()));
            }
            let edus = updates.iter().flat_map(|(server, updates)| {
                updates.chunks(UPDATES_AN_EDU).map(|push| (server.clone(), edu_of(push)))
            });
            halyard_sender::send_fleeting(&self.ctx.cluster, edus.collect()).await;
        }
    }

    /// Those that have waited longest, and their rooms.
    fn next_round(&self) -> (Vec<Announcement>, FxHashSet<OwnedRoomId>) {
        let (mut round, mut rooms) = (Vec::new(), FxHashSet::default());
        let mut unannounced = self.unannounced.lock();
        let mut line = Vec::from_iter(unannounced.iter().map(|(user, it)| (it.0, user.clone())));
        line.sort_unstable();
        for (_, user) in line {
            if rooms.len() < ROOMS_A_ROUND
                && let Some((_, announcement)) = unannounced.remove(&user)
            {
                rooms.extend(announcement.rooms.iter().cloned());
                round.push(announcement);
            }
        }
        (round, rooms)
    }

    /// Read anew each time, so a server that has left a room hears no more. `None` for a room that cannot be read.
    async fn servers_in(
        &self,
        rooms: FxHashSet<OwnedRoomId>,
    ) -> FxHashMap<OwnedRoomId, Option<Vec<OwnedServerName>>> {
        let (cluster, log) = (&self.ctx.cluster, &self.ctx.feed.current());
        let reads = Vec::from_iter(rooms.into_iter().map(|room| async move {
            let partition = log.map.partition_of(room.as_str());
            if cluster.is_down(partition) {
                return (room, None);
            }
            let read = cluster.read_in_batch(log, partition, ReadServers { room: room.clone() });
            (room, timeout(READ_PATIENCE, read).await.ok().and_then(Result::ok))
        }));
        join_all(reads).await.into_iter().collect()
    }
}

/// As canonical JSON.
fn edu_of(push: &[Value]) -> Json {
    let mut edu = json!({ "content": { "push": push }, "edu_type": "m.presence" });
    edu.sort_all_objects();
    Json::of(&edu)
}
