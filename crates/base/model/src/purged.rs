//! What stands for a room's purged history, for whoever reads back to it.
//!
//! It is an event that nobody can see, with a gap before it. So every timeline that would have held a
//! purged event is `limited`, by the same rule as for any other gap.
//!
//! A *notice* is such an event too. It names late messages to pushers, and format 6 kept it in the timeline.

use std::{fmt::Display, sync::Arc};

use ruma::{EventId, OwnedEventId, owned_event_id, owned_user_id};

use crate::{Audience, Event, Json, TimelineEvent, Unsigned};

const LATE_NOTICE: &str = "late";
const NOTICE_PREFIX: &str = "$late-";

impl TimelineEvent {
    pub fn stub() -> Self {
        let event = Event::purged(owned_event_id!("$purged"));
        Self { event, audience: Audience::default(), backfill: true }
    }

    /// Names messages that were listed in an earlier gap.
    pub fn late_notice(messages: &[OwnedEventId], unique: impl Display) -> Self {
        let content = Json::of(&serde_json::json!({ "messages": messages }));
        let id = format!("{NOTICE_PREFIX}{unique}");
        let unseen = Arc::unwrap_or_clone(Event::purged(id.try_into().expect("it is an id")));
        Self {
            event: Arc::new(Event { kind: LATE_NOTICE.into(), content, ..unseen }),
            ..Self::stub()
        }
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

    pub fn is_late_notice(&self) -> bool {
        self.is_purged() && self.kind == LATE_NOTICE
    }

    /// Whether an id is worth looking up to ask that. A real one can begin alike.
    pub fn may_be_late_notice(id: &EventId) -> bool {
        id.as_str().starts_with(NOTICE_PREFIX)
    }

    /// Those that it names, if it is a [notice](TimelineEvent::late_notice).
    pub fn late_messages(&self) -> Vec<OwnedEventId> {
        #[derive(serde::Deserialize)]
        struct Notice {
            messages: Vec<OwnedEventId>,
        }

        let notice = self.is_late_notice().then(|| self.content.parse::<Notice>().ok());
        notice.flatten().map(|it| it.messages).unwrap_or_default()
    }
}
