//! Remote servers that only listen in plain rooms, and must be sent every message.

use std::{collections::HashSet, time::Duration};

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};

use super::world::{World, each};
use crate::{RemoteServer, checks::Promise, stamp::Mark, workload::Series};

/// How long a room's missing messages are waited for after the last one that came.
const SILENCE: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Each room with each of its listeners. The servers are dealt to the rooms in turn.
fn listeners<'a>(world: &World, servers: &'a [RemoteServer]) -> Vec<(usize, &'a RemoteServer)> {
    let rooms =
        (0..world.rooms.len()).flat_map(|room| std::iter::repeat_n(room, world.plan.peers(room)));
    rooms.zip(servers.iter().cycle()).collect()
}

pub async fn join(world: &World, servers: &[RemoteServer]) -> Result<()> {
    let listeners = listeners(world, servers);
    ensure!(
        listeners.is_empty() || world.plan.slice.count == 1,
        "`members_per_peer` cannot be played in slices"
    );
    // One at a time in each room, so that the joins do not fork it.
    let rooms = listeners.chunk_by(|a, b| a.0 == b.0).map(async |listeners| {
        for &(room, server) in listeners {
            server.listening().start(world.rooms[room].id());
            server.join(world.rooms[room].id(), &server.user("listener")).await?;
        }
        Ok(())
    });
    each(&world.plan, rooms).await.map(drop)
}

/// Once every write is acknowledged. Federation may repeat an event, so only loss counts.
pub async fn check_durable(world: &World, servers: &[RemoteServer]) {
    let mut last_arrival = Instant::now();
    for (room, server) in listeners(world, servers) {
        let room = &world.rooms[room];
        let planned = room.record.messages.lock().planned as usize;
        let mut numbers = HashSet::new();
        loop {
            for (stamp, at) in server.listening().drain(room.id()) {
                last_arrival = Instant::now();
                if matches!(stamp.mark, Mark::Number(number) if numbers.insert(number)) {
                    world.stats.local().time(Series::Federated, stamp.scheduled, at, at);
                }
            }
            if numbers.len() == planned || last_arrival.elapsed() > SILENCE {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        if numbers.len() < planned {
            let (name, count, room) = (server.name(), numbers.len(), room.id());
            let detail = format!("{name} was sent {count} of the {planned} messages in {room}");
            world.stats.violated(Promise::Durable.broken(detail));
        }
    }
}
