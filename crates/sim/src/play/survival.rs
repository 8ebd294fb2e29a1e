//! What is no longer expected of slices that were [lost](crate::roll), or have given up on writes.
//!
//! A message that its slice has not seen acknowledged may be missing, but then on every device
//! alike, which the digests of the order still show.

use rustc_hash::FxHashMap;

use super::world::World;
use crate::{roll::Shortfall, workload::Action};

/// Numbers the schedule once more, as the writer did.
pub fn excuse(world: &World, shortfalls: &[Shortfall]) {
    let plan = &world.plan;
    let by_slice: FxHashMap<_, _> = shortfalls.iter().map(|it| (it.slice, it)).collect();
    let of = |account| by_slice.get(&plan.owner(account));
    let mut counts = FxHashMap::<_, u32>::default();
    for write in plan.schedule().take_while(|_| !shortfalls.is_empty()) {
        let (key, stream) = match write.action {
            Action::Message => {
                (Ok(write.room), world.rooms.get(write.room).map(|it| &it.record.messages))
            }
            Action::ToDevice => {
                (Err(write.recipient), world.account(write.recipient).map(|it| &*it.inbox))
            }
            _ => continue,
        };
        let Some(stream) = stream else { continue };
        let count = counts.entry(key).or_default();
        let is_excused = match key.is_ok() && plan.group_of(write.room).forks.is_some() {
            true => shortfalls.iter().any(|it| it.forked.contains(&write.room)),
            false => of(write.sender).is_some_and(|it| it.unacked.contains(&write.at)),
        };
        if is_excused {
            stream.lock().excuse(*count);
        }
        *count += 1;
    }
    for (_, room) in world.rooms.iter().filter(|(room, _)| of(plan.member(*room, 0)).is_some()) {
        room.record.signals.lock().guest_is_lost = true;
    }
}
