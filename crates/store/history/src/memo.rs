//! What a leader remembers of a room's history, so that a message need not read it again.

use std::{collections::HashMap, sync::Arc};

use halyard_model::{Event, RoomCommit, RoomTotals};
use halyard_rules::Watchlist;
use ruma::{OwnedUserId, UserId};

/// A room whose speakers need more starts afresh.
const SPEAKERS_BYTES_MAX: usize = 256 << 10;
/// What a member event holds besides its content.
const EVENT_BYTES: usize = 512;

/// Only [`commit`](crate::commit) and [`set_watches`](crate::set_watches) change what this holds. Each
/// call of them must be given the same memo as the one before, or a new one.
#[derive(Default)]
pub struct HistoryMemo {
    pub(crate) totals: Option<RoomTotals>,
    /// The member events of those who have spoken lately.
    speakers: HashMap<OwnedUserId, Arc<Event>>,
    speakers_bytes: usize,
    pub(crate) watchlist: Option<Watchlist>,
    /// How many more events that do not bump may come before a [lull](crate::lulls) is noted.
    pub(crate) events_before_lull: usize,
}

impl HistoryMemo {
    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.speakers_bytes + self.watchlist.as_ref().map_or(0, Watchlist::bytes)
    }

    /// Takes in a commit's changes.
    pub(crate) fn follow(&mut self, body: &RoomCommit) {
        self.totals = Some(body.totals);
        if !body.redacted.is_empty() || self.speakers_bytes > SPEAKERS_BYTES_MAX {
            self.forget_speakers();
        }
        for delta in &body.deltas {
            if let Ok(user) = <&UserId>::try_from(delta.key.key.as_str()) {
                self.speakers.remove(user);
            }
        }
    }

    pub(crate) fn forget_speakers(&mut self) {
        (self.speakers, self.speakers_bytes) = Default::default();
    }

    pub(crate) fn member_event(
        &mut self,
        user: &UserId,
        read: impl FnOnce() -> Option<Arc<Event>>,
    ) -> Option<Arc<Event>> {
        if let Some(known) = self.speakers.get(user) {
            return Some(known.clone());
        }
        let event = read()?;
        let contents = event.unsigned.prev_content.iter().chain([&event.content]);
        self.speakers_bytes += EVENT_BYTES + contents.map(|it| it.as_str().len()).sum::<usize>();
        self.speakers.insert(user.to_owned(), event.clone());
        Some(event)
    }
}
