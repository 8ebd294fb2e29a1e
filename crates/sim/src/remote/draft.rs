//! What a script says about an event; the rest is worked out from the room's graph.

use serde::Deserialize;
use serde_json::{Value, json};

use crate::MEMBER;

#[derive(Debug, Clone, Deserialize)]
pub struct Draft {
    pub sender: String,
    #[serde(rename = "type")]
    pub kind: String,
    pub state_key: Option<String>,
    pub content: Value,
    /// By default, every tip that the remote servers know of, delivered or not.
    #[serde(default)]
    pub parents: Vec<String>,
    /// Milliseconds since the epoch. By default now, and later than the event built before.
    pub timestamp: Option<u64>,
    /// By default, one more than the deepest parent's.
    pub depth: Option<u64>,
    /// For how long the event is sticky.
    pub sticky_ms: Option<u64>,
}

impl Draft {
    pub fn new(sender: &str, kind: &str, content: Value) -> Self {
        let (sender, kind, parents) = (sender.to_owned(), kind.to_owned(), Vec::new());
        let (timestamp, depth, sticky_ms) = Default::default();
        Self { sender, kind, state_key: None, content, parents, timestamp, depth, sticky_ms }
    }

    pub fn message(sender: &str, body: &str) -> Self {
        Self::new(sender, "m.room.message", json!({"msgtype": "m.text", "body": body}))
    }

    pub fn state(sender: &str, kind: &str, key: &str, content: Value) -> Self {
        Self { state_key: Some(key.to_owned()), ..Self::new(sender, kind, content) }
    }

    pub fn member(sender: &str, target: &str, membership: &str) -> Self {
        Self::state(sender, MEMBER, target, json!({"membership": membership}))
    }

    pub fn join(user: &str) -> Self {
        Self::member(user, user, "join")
    }

    pub fn join_rule(sender: &str, rule: &str) -> Self {
        Self::state(sender, "m.room.join_rules", "", json!({"join_rule": rule}))
    }

    pub fn after(self, parents: impl IntoIterator<Item = impl ToString>) -> Self {
        Self { parents: parents.into_iter().map(|id| id.to_string()).collect(), ..self }
    }
}
