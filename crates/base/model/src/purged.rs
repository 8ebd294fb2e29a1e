//! What stands for a room's purged history, for whoever reads back to it.
//!
//! It is an event that nobody can see, with a gap before it. So every timeline that would have held a
//! purged event is `limited`, by the same rule as for any other gap.

use std::sync::Arc;

use ruma::{OwnedEventId, owned_event_id, owned_user_id};

use crate::{Audience, Event, Json, TimelineEvent, Unsigned};

impl TimelineEvent {
    pub fn stub() -> Self {
        let event = Event::purged(owned_event_id!("$purged"));
        Self { event, audience: Audience::default(), backfill: true }
    }
}

impl Event {
    /// Names an event that caches must drop, and holds nothing else of it.
    pub fn purged(id: OwnedEventId) -> Arc<Self> {
        Arc::new(Self {
            id,
            sender: owned_user_id!("@purged:invalid"),
            kind: String::new(),
            state_key: None,
            origin_server_ts: u64::MAX,
            content: Json::of(&serde_json::Map::new()),
            membership: None,
            redacts: None,
            unsigned: Unsigned::default(),
        })
    }

    /// No real event has such a date, which canonical JSON cannot hold.
    pub fn is_purged(&self) -> bool {
        self.origin_server_ts == u64::MAX
    }
}
