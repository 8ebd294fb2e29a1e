//! An event as clients see it. Parents, auth events and signatures stay in the store.

use std::sync::Arc;

use ruma::{OwnedDeviceId, OwnedEventId, OwnedUserId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{Json, Sticky, now_ms};

pub const MEMBER: &str = "m.room.member";

/// One slot of a room's state.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StateKey {
    pub kind: String,
    pub key: String,
}

impl StateKey {
    pub fn new(kind: impl Into<String>, key: impl Into<String>) -> Self {
        Self { kind: kind.into(), key: key.into() }
    }

    pub fn member(user: impl AsRef<str>) -> Self {
        Self::new(MEMBER, user.as_ref())
    }

    pub fn is_member(&self) -> bool {
        self.kind == MEMBER
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Membership {
    Join,
    Invite,
    Knock,
    Leave,
    Ban,
}

impl Membership {
    /// Whether a member delta changes a user's standing. A further invite or knock does, since it
    /// is all that they are shown of the room.
    pub fn is_change(from: Option<Self>, to: Option<Self>) -> bool {
        from != to || matches!(to, Some(Self::Invite | Self::Knock))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub id: OwnedEventId,
    pub sender: OwnedUserId,
    pub kind: String,
    pub state_key: Option<String>,
    pub origin_server_ts: u64,
    pub content: Json,
    /// From the content of a member event, so that readers need not parse it.
    pub membership: Option<Membership>,
    /// The target of a redaction, wherever the room's version keeps it.
    pub redacts: Option<OwnedEventId>,
    pub unsigned: Unsigned,
}

impl Event {
    /// Roughly its length as JSON.
    pub fn bytes(&self) -> usize {
        let Unsigned { prev_content, redacted_because, .. } = &self.unsigned;
        let parts =
            [prev_content.as_ref(), redacted_because.as_ref(), self.unsigned.stripped_state()]
                .into_iter()
                .flatten();
        300 + parts.chain([&self.content]).map(|json| json.as_str().len()).sum::<usize>()
    }

    /// It has no content and no redaction, so it may have been passed on pruned.
    pub fn is_blank(&self) -> bool {
        self.content.as_str() == "{}" && self.unsigned.redacted_because.is_none()
    }

    /// The purge of its room took its text, so it counts as its own redaction.
    pub fn is_emptied(&self) -> bool {
        let cause = self.unsigned.redacted_because.as_ref().and_then(|it| it.parse::<Value>().ok());
        cause.is_some_and(|cause| cause["event_id"] == self.id.as_str())
    }

    /// For a reader who may not see what it replaced. What is left is how clients tell a direct chat,
    /// and an invite or a knock that was turned down, of which they may get no timeline.
    pub fn without_prev_content(mut self: Arc<Self>) -> Arc<Self> {
        let Some(previous) = &self.unsigned.prev_content else { return self };
        let previous: Value = previous.parse().unwrap_or_default();
        let left = match (previous["membership"].as_str(), self.membership) {
            (Some(was @ ("invite" | "knock")), Some(Membership::Leave)) => {
                Some(json!({"membership": was}))
            }
            (Some("invite"), Some(Membership::Join)) if previous["is_direct"] == true => {
                Some(json!({"membership": "invite", "is_direct": true}))
            }
            _ => None,
        };
        Arc::make_mut(&mut self).unsigned.prev_content = left.as_ref().map(Json::of);
        self
    }

    /// It is a message of a server that was shut out when it came. It has its place in the timeline, and
    /// other servers get it, but no user or bridge of ours does.
    pub fn is_hidden(&self) -> bool {
        self.unsigned.extra == Extra::ShutOut
    }

    /// Even if it has expired.
    pub fn sticky(&self) -> Option<Sticky> {
        let Extra::Sticky(sticky) = self.unsigned.extra else { return None };
        Some(sticky)
    }

    pub fn is_still_sticky(&self) -> bool {
        self.sticky().is_some_and(|sticky| sticky.until_ts > now_ms())
    }

    /// The slot that this event fills, if it is a state event.
    pub fn slot(&self) -> Option<StateKey> {
        self.state_key.as_ref().map(|key| StateKey::new(&self.kind, key))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsigned {
    /// The event that held this slot in the event's own state.
    pub replaces_state: Option<OwnedEventId>,
    pub prev_content: Option<Json>,
    /// The redaction, in client format.
    pub redacted_because: Option<Json>,
    /// Shown only to the device that sent the event.
    pub transaction: Option<Transaction>,
    pub extra: Extra,
}

/// What a member event or a message may bring besides. The first two variants are stored as an `Option` is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extra {
    #[default]
    None,
    /// On an invite or knock in a room whose state we lack: the stripped events that came with it.
    StrippedState(Json),
    /// The sender of the event that it replaces.
    PrevSender(OwnedUserId),
    Sticky(Sticky),
    /// Since format 7. See [`Event::is_hidden`].
    ShutOut,
}

impl Unsigned {
    pub fn stripped_state(&self) -> Option<&Json> {
        let Extra::StrippedState(events) = &self.extra else { return None };
        Some(events)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transaction {
    /// As [`Life::of`](crate::Life::of) names it.
    pub device: OwnedDeviceId,
    pub id: String,
}

impl Transaction {
    /// Stands for the server, as the sender of delayed events. No life of a device ends like this.
    const DELAYED: &str = "\0delayed";

    pub fn of_delayed(delay_id: String) -> Self {
        Self { device: Self::DELAYED.into(), id: delay_id }
    }

    pub fn is_delayed(&self) -> bool {
        self.device == Self::DELAYED
    }
}
