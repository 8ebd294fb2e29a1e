//! The graph, driven through its public API on rows in memory.

mod changes;
mod clocks;
mod cost;
mod estimate;
mod failing;
mod resolution;
mod rules;
mod signing;
mod waiting;

use halyard_graph::{
    Change, Resolver,
    testing::{History, MemoryRoom, local_server},
};
use halyard_identity::ROOM_VERSIONS;
use halyard_protocol::rooms::{ReceiveEvents, Received};
use ruma::{OwnedEventId, RoomVersionId};

/// Seeds, taking the room versions in turn.
fn cases() -> impl Iterator<Item = (u64, RoomVersionId)> {
    let seeds = std::env::var("HALYARD_SEEDS").map_or(45, |seeds| seeds.parse().unwrap());
    (0..seeds).zip(ROOM_VERSIONS.into_iter().cycle())
}

fn room_for(history: &History, resolver: impl Resolver + 'static) -> MemoryRoom {
    MemoryRoom::new(local_server(resolver), history.room.clone(), history.version.clone())
}

/// Returns the rejected events, and the change.
fn receive(
    room: &mut MemoryRoom,
    request: &ReceiveEvents,
) -> (Vec<(OwnedEventId, String)>, Change) {
    match room.turn(|graph| graph.receive(request)).unwrap() {
        (Received::Done { rejected }, change) => (rejected, change),
        (missing, _) => panic!("{missing:?}"),
    }
}
