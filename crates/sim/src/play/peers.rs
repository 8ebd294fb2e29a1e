//! Remote servers that only listen in plain rooms, and must be sent every message.

use anyhow::Result;

use super::{
    owed::Owed,
    world::{World, each},
};
use crate::{RemoteServer, report::Counter, workload::Series};

/// Each room with each of its listeners. The servers are dealt to the rooms in turn.
fn listeners<'a>(world: &World, servers: &'a [RemoteServer]) -> Vec<(usize, &'a RemoteServer)> {
    let rooms = 0..world.plan.rooms.len();
    let rooms = rooms.flat_map(|room| std::iter::repeat_n(room, world.plan.peers(room)));
    rooms.zip(servers.iter().cycle()).collect()
}

pub async fn join(world: &World, servers: &[RemoteServer]) -> Result<()> {
    let listeners = listeners(world, servers);
    // One at a time in each room, so that the joins do not fork it.
    let rooms = listeners.chunk_by(|a, b| a.0 == b.0).map(async |listeners| {
        for &(room, server) in listeners {
            server.join_to_listen(world.rooms[room].id(), &server.user("listener")).await?;
        }
        Ok(())
    });
    each(&world.plan, rooms).await.map(drop)
}

pub fn listen(world: &World, servers: &[RemoteServer]) {
    for (room, server) in listeners(world, servers) {
        server.listening().start(world.rooms[room].id());
    }
}

/// Once every write is acknowledged.
pub async fn check_durable(world: &World, servers: &[RemoteServer]) {
    let mut owed = Owed::new(world, Series::Federated, Counter::FederatedEvents);
    for (room, server) in listeners(world, servers) {
        let drain = || server.listening().drain(world.rooms[room].id());
        owed.check(room, &[], || server.name().to_owned(), drain, || 0).await;
    }
}
