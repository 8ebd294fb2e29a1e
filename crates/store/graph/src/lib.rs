//! A room's event graph: which events count, what current state is, and how it changed.
//!
//! Open a [`Graph`] on a room's [`Head`], add events with [`Graph::send`] or [`Graph::receive`],
//! and call [`Graph::finish`]. It returns the rows to write and the [`Change`] that sync will see.
//! No IO happens here: rows are read through [`Storage`], and the caller supplies the time.
//!
//! Current state is always the resolution of the states at all tips. Its cost follows what the
//! tips disagree about, not the size of the room: see `trie` and `conflict`.

mod audience;
mod auth;
mod batch;
mod chain;
mod change;
mod claims;
mod conflict;
mod contested;
mod doubt;
mod graph;
mod hosted;
mod intruders;
mod joiners;
mod knockers;
mod lapses;
mod levels;
mod loans;
mod local;
mod outline;
mod packed;
mod past;
mod pdu;
mod purged;
mod receive;
mod redaction;
mod rejoin;
mod resolver;
mod restrictions;
mod rules;
mod seal;
mod serve;
mod shut_out;
mod sides;
mod skips;
mod status;
mod storage;
#[cfg(feature = "testing")]
pub mod testing;
mod tips;
mod trie;
mod unaware;
mod unplace;

pub use change::Change;
pub use contested::Contested;
pub use graph::{Graph, Server};
pub use packed::{EventHash, StoredId, StoredNode, Surroundings};
pub use receive::{FailedSticky, Review};
pub use resolver::{Conflict, Resolver, StandardResolver};
pub use storage::{
    AwaitedKey, Caveats, Doubt, EventNo, Gist, Ground, Head, Marks, Node, Outset, Revisit, Seal,
    SlotNo, Storage, Writes,
};
pub use trie::Page;
