//! Simulated remote servers and devices that check every promise.
//!
//! Everything here goes through public Matrix APIs, and no code is shared with the server.
//! [`Launch`], [`Remotes`] and [`Device`] can be scripted by hand.

mod client;
mod homeserver;
mod launch;
mod remote;

pub use client::{Device, Dialect, HeldEvent, RoomView, Section, Syncer, View};
pub use homeserver::{Homeserver, Refusal, Reply, escape};
pub use http::Method;
pub use launch::{Launch, Launched, Node, Topology};
pub use remote::{Draft, Pdu, RemoteServer, Remotes};

/// A state event's type and state key.
pub type StateKey = (String, String);

const MEMBER: &str = "m.room.member";

fn state_key(kind: &str, key: &str) -> StateKey {
    (kind.to_owned(), key.to_owned())
}

/// A string field that a reply must have.
fn text(object: &serde_json::Value, field: &str) -> anyhow::Result<String> {
    let found = object[field].as_str().map(str::to_owned);
    found.ok_or_else(|| anyhow::anyhow!("no `{field}` in {object}"))
}
