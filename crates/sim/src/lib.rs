//! Simulated remote servers and devices that check every promise.
//!
//! Everything here goes through public Matrix APIs, and no code is shared with the server.
//! [`run`] plays a workload file. [`Launch`], [`Remotes`] and [`Device`] can be scripted by hand.
//!
//! | Module | Job |
//! |---|---|
//! | `workload` | The file, and the rooms and the schedule that follow from it |
//! | `play` | Sets the world up, then writes, forks and polls |
//! | `checks` | Judges responses against the writers' record, without IO |
//! | `report` | Adds up one slice's findings, or many slices' |
//! | `cases` | Scripts and times what a schedule cannot express |
//! | `liar` | A dishonest remote server, and the checks on what it achieves |
//! | `client`, `remote`, `launch` | A device, a remote server, and the server under test |

mod balancer;
mod bridge;
mod cases;
mod checks;
mod cli;
mod client;
mod clock;
mod delay;
mod fronts;
mod homeserver;
mod launch;
mod liar;
mod play;
mod remote;
mod report;
mod roll;
mod stamp;
mod tcp;
mod workload;

pub use bridge::{Bridge, Manner};
pub use cli::{Args, run};
pub use client::{Device, Dialect, HeldEvent, RoomView, Section, Syncer, View, sliding};
pub use homeserver::{Homeserver, Refusal, Reply, escape};
pub use http::Method;
pub use launch::{
    Launch, Launched, Machine, Node, Plan, PlannedNode, Topology, free_address, own_loopback,
    signals::kill,
};
pub use remote::{Draft, Pdu, RemoteServer, Remotes, SavedRemotes};

/// A state event's type and state key.
pub type StateKey = (String, String);

const MEMBER: &str = "m.room.member";
/// The server merges a room's tips with such an event, unasked, and shows it to no device.
const DUMMY_EVENT: &str = "org.matrix.dummy_event";

fn state_key(kind: &str, key: &str) -> StateKey {
    (kind.to_owned(), key.to_owned())
}

/// A string field that a reply must have.
fn text(object: &serde_json::Value, field: &str) -> anyhow::Result<String> {
    let found = object[field].as_str().map(str::to_owned);
    found.ok_or_else(|| anyhow::anyhow!("no `{field}` in {object}"))
}
