//! Tells the other servers in a user's small rooms. Like typing, it is in no queue and may be lost.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream};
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
const READS_AT_ONCE: usize = 32;
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// With the longest messages, an EDU then stays within the size of an event.
const UPDATES_AN_EDU: usize = 50;

impl Keeper {
    pub(crate) async fn announce(&self) {
        loop {
            sleep(GATHERED_FOR).await;
            let mut rooms = FxHashSet::default();
            let fits = |_: &_, it: &mut Announcement| {
                let fits = rooms.len() < ROOMS_A_ROUND;
                rooms.extend(it.rooms.iter().filter(|_| fits).cloned());
                fits
            };
            let round = Vec::from_iter(self.unannounced.lock().extract_if(fits).map(|(_, it)| it));
            let servers = self.servers_in(rooms).await;
            let mut updates = BTreeMap::<_, Vec<Value>>::new();
            for Announcement { local, rooms } in round {
                let own = FxHashSet::from_iter(rooms.iter().flat_map(|room| &servers[room]));
                let others = own.into_iter().filter(|it| **it != self.ctx.server_name).cloned();
                let (update, untold) = self.presence.announce(&local, others.collect());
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

    /// Read anew each time, so a server that has left a room hears no more. One that cannot be read has none.
    async fn servers_in(
        &self,
        rooms: FxHashSet<OwnedRoomId>,
    ) -> FxHashMap<OwnedRoomId, Vec<OwnedServerName>> {
        let log = &self.ctx.feed.current();
        let reads = Vec::from_iter(rooms.into_iter().map(|room| async move {
            let read = self.ctx.cluster.read(log, ReadServers { room: room.clone() });
            (room, timeout(READ_PATIENCE, read).await.ok().and_then(Result::ok).unwrap_or_default())
        }));
        stream::iter(reads).buffer_unordered(READS_AT_ONCE).collect().await
    }
}

/// As canonical JSON.
fn edu_of(push: &[Value]) -> Json {
    let mut edu = json!({ "content": { "push": push }, "edu_type": "m.presence" });
    edu.sort_all_objects();
    Json::of(&edu)
}
