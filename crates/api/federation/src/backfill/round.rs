//! Chooses which holes one reader, or one attempt of an errand, asks for next.
//!
//! Any server in a room can make holes that nobody fills. Those that were asked for in vain go last
//! from then on, so that however many there are, every other hole gets its turn.

use std::{collections::HashSet, sync::LazyLock, time::Duration};

use halyard_http::{Quotas, Services};
use halyard_model::Result;
use halyard_protocol::gaps::Hole;
use quick_cache::sync::Cache;
use ruma::{EventId, OwnedEventId, OwnedRoomId, RoomId};
use tokio::time::Instant;

use super::{PARENTS_A_REQUEST, fetch_history};

const LONG_WAIT: Duration = Duration::from_secs(2);
const SPARED_FOR: Duration = Duration::from_secs(300);

/// The last request for each event that no server gave.
static FAILURES: LazyLock<Cache<(OwnedRoomId, OwnedEventId), Failure>> =
    LazyLock::new(|| Cache::new(50_000));

#[derive(Clone, Copy)]
struct Failure {
    ended: Instant,
    was_slow: bool,
}

pub struct Round {
    room: OwnedRoomId,
    tried: HashSet<OwnedEventId>,
    pub pages: usize,
    pub failures: usize,
}

impl Round {
    pub fn new(room: &RoomId) -> Self {
        Self { room: room.into(), tried: HashSet::new(), pages: 0, failures: 0 }
    }

    pub fn has_tried(&self, hole: &Hole) -> bool {
        self.tried.contains(&hole.event)
    }

    /// In any round on this node.
    pub fn has_failed(&self, hole: &Hole) -> bool {
        self.failure(&hole.event).is_some()
    }

    /// Whether someone has just waited long for it in vain.
    pub fn is_slow(&self, hole: &Hole) -> bool {
        self.failure(&hole.event).is_some_and(|it| it.was_slow && it.ended.elapsed() < SPARED_FOR)
    }

    /// Asks for one page, from the first of these holes that have waited longest for their turn.
    pub async fn fetch(&mut self, services: &Services, holes: Vec<Hole>) -> Result<()> {
        let mut events = Vec::from_iter(holes.into_iter().map(|hole| hole.event));
        events.sort_by_cached_key(|event| self.failure(event).map(|it| it.ended));
        events.truncate(PARENTS_A_REQUEST);
        let asked = Instant::now();
        match fetch_history(services, &self.room, &events).await {
            Ok(given) => {
                self.pages += 1;
                self.tried.extend(given);
            }
            Err(error) if Quotas::is_lack_of_room(&error) => return Err(error),
            Err(error) => {
                tracing::debug!(%error, "no server gave history");
                self.failures += 1;
                let failure =
                    Failure { ended: Instant::now(), was_slow: asked.elapsed() > LONG_WAIT };
                for event in events {
                    FAILURES.insert((self.room.clone(), event.clone()), failure);
                    self.tried.insert(event);
                }
            }
        }
        Ok(())
    }

    fn failure(&self, event: &EventId) -> Option<Failure> {
        FAILURES.get(&(self.room.clone(), event.to_owned()))
    }
}
