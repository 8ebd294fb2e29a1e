//! Gives a new world a past: the workload's messages and receipts, as fast as the server takes them.
//!
//! Nobody polls meanwhile, and the messages have no stamp, so a later run does not count them.

use std::sync::Arc;

use anyhow::Result;
use rand::seq::SliceRandom;
use serde_json::json;

use super::{
    poller::{Bookmark, Poller},
    saved::Bookmarks,
    threads,
    world::{World, each},
    writer::content_of,
};
use crate::{
    checks::{Role, SignalKind},
    escape,
    stamp::{Mark, Stamp},
    workload::{Action, Write},
};

pub async fn age(world: &World) -> Result<()> {
    let is_ours = |write: &Write| {
        matches!(write.action, Action::Message | Action::Signal(SignalKind::Receipt))
            && world.plan.owns(write.sender)
            && world.plan.group_of(write.room).forks.is_none()
    };
    let writes = world.plan.past().filter(is_ours).map(|write| perform(world, write));
    each(&world.plan, writes).await?;
    // A run's threads and receipts are at its own messages, as they are on a saved world.
    for room in world.rooms.iter().map(|(_, room)| room) {
        (*room.latest.lock(), *room.thread_root.lock()) = (None, None);
    }
    Ok(())
}

/// A world with a past has devices that have synced before. Audited ones must see all state
/// themselves, so they make their initial syncs in each run.
pub async fn sync_devices(world: &Arc<World>) -> Result<Bookmarks> {
    let mut seats = world.seats();
    seats.retain(|seat| seat.role == Role::Counted);
    seats.shuffle(&mut rand::rng());
    let syncs = seats.into_iter().map(async |seat| {
        let access_token = seat.device.access_token.clone();
        if !seat.kind.dialect.slides() {
            return Ok((access_token, vec![Bookmark::of_sync(&seat.device).await?]));
        }
        let pollers = tokio::spawn(Poller::start_all(world.clone(), seat)).await??;
        Ok((access_token, pollers.into_iter().map(Poller::into_bookmark).collect()))
    });
    Ok(each(&world.plan, syncs).await?.into_iter().collect())
}

async fn perform(world: &World, write: Write) -> Result<()> {
    let (room, device) = (&world.rooms[write.room], world.session(write.sender));
    let device = device.expect("it is this slice's");
    if write.action == Action::Message {
        let stamp = Stamp { mark: Mark::Number(write.room as u32), scheduled: write.at };
        let (kind, mut content) = content_of(world, &write, stamp);
        Stamp::remove(&mut content);
        let root = threads::reply(world, &write, &mut content);
        let event_id = device.send(room.id(), kind, content).await?;
        *room.latest.lock() = Some((event_id.clone(), 0));
        if root.is_none() {
            threads::sent(world, &write, None, event_id);
        }
        return Ok(());
    }
    let Some((event_id, _)) = room.latest.lock().clone() else { return Ok(()) };
    let path = format!("/rooms/{}/receipt/m.read/{}", escape(room.id()), escape(&event_id));
    device.post(&path, json!({})).await.map(drop)
}
