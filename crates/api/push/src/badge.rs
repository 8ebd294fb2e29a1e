//! A notification's `counts`: what its user has not read in all their rooms together.
//!
//! A pusher keeps each room's share, and reads again only those of rooms that have changed.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use halyard_model::Frontier;
use halyard_protocol::push::{Badge, CountBadge};
use ruma::{OwnedRoomId, RoomId, UserId};
use tokio::time::{Instant, timeout_at};

use crate::{judge::Rules, shared::Shared};

const ROOMS_AT_ONCE: usize = 8;
/// A notification then goes without counts, as when one of the user's partitions is down.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// And so do those that follow within this time, without waiting.
pub const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Shares {
    rules: Option<Arc<Rules>>,
    /// By joined room.
    counted: HashMap<OwnedRoomId, Badge>,
    /// Those of them that have changed since they were counted.
    outdated: HashSet<OwnedRoomId>,
    paused_until: Option<Instant>,
}

impl Shares {
    pub fn set_rooms<'a>(&mut self, joined: impl Iterator<Item = &'a RoomId>) {
        let known = std::mem::take(&mut self.counted);
        for room in joined {
            self.outdated.extend((!known.contains_key(room)).then(|| room.to_owned()));
            self.counted.insert(room.to_owned(), known.get(room).copied().unwrap_or_default());
        }
        self.outdated.retain(|room| self.counted.contains_key(room));
    }

    /// Returns whether the room's share may have fallen.
    pub fn note_change(&mut self, room: &RoomId) -> bool {
        let Some(share) = self.counted.get(room) else { return false };
        self.outdated.insert(room.to_owned());
        share.unread > 0
    }

    /// `None` if some room cannot be counted in time.
    pub async fn sum(
        &mut self,
        shared: &Shared,
        frontier: &Frontier,
        user: &UserId,
        rules: &Arc<Rules>,
    ) -> Option<Badge> {
        if let Some(old) =
            self.rules.replace(rules.clone()).filter(|old| old.settings != rules.settings)
        {
            let rooms = self.counted.keys().filter(|room| {
                old.settings.counting_rules(room) != rules.settings.counting_rules(room)
            });
            self.outdated.extend(rooms.cloned());
        }
        if self.paused_until > Some(Instant::now()) {
            return None;
        }
        let count = |room: OwnedRoomId| async move {
            let _place = shared.place_to_read(room.as_str()).await;
            let (user, rules) = (user.to_owned(), rules.settings.counting_rules(&room));
            let query = CountBadge { room: room.clone(), user, rules };
            (room, shared.ctx.cluster.read(frontier, query).await)
        };
        let counts = stream::iter(self.outdated.clone()).map(count);
        let (mut counts, deadline) =
            (counts.buffer_unordered(ROOMS_AT_ONCE), Instant::now() + LONGEST_WAIT);
        while let Ok(Some((room, Ok(share)))) = timeout_at(deadline, counts.next()).await {
            self.outdated.remove(&room);
            self.counted.insert(room, share);
        }
        if !self.outdated.is_empty() {
            self.paused_until = Some(Instant::now() + PAUSE_AFTER_FAILURE);
            return None;
        }
        let sum = |part: fn(&Badge) -> u64| self.counted.values().map(part).sum();
        Some(Badge { unread: sum(|it| it.unread), missed_calls: sum(|it| it.missed_calls) })
    }
}
