//! The exchange between a node and the log. There is no IO here, and no clock: the caller brings
//! packets and the time, and carries out [`Action`]s.
//!
//! Every node runs a [`Hub`]. It keeps one *line* open to a *source*, which is a relay or a node of
//! the log, and it is itself a source to any *reader* that opens a line to it.
//!
//! ```text
//!  store ──asks, parcels──► relay ──asks──► log ──► quorum
//!                             │ parcels      │
//!                             ▼              │
//! worker ◄──feed, parcels── relay ◄──feed────┘
//! ```
//!
//! Up a line go *asks*. One holds all that the node and its readers have gathered, and is both an
//! append and a fence. Down come the answers, the feed, and the bodies that the reader wants. Bodies
//! never reach the log: a store's relay hands them sideways, straight to the workers' top relays.
//! Wants travel the other way, so a body goes only towards the workers that have a use for it, and
//! the others get only a stub of its record.
//!
//! In a large cluster the log's leader sends the feed only to its followers, whose hubs pass it on as a
//! relay's would. A stores' relay asks the leader itself, and takes the feed on a second line.

mod appends;
mod hub;
mod packets;
mod parcels;
mod reader;
mod search;
mod sifted;
mod tail;
mod uplink;

pub use appends::{Append, Appends, LogLostCommits};
pub use hub::{Action, Duty, Hub, LineId};
pub use packets::{Answer, Down, Mark, Partitions, Refused, Run, Up, named_in};
pub use parcels::{Share, WantChanges, Wanted, count_left_out};
pub use search::{Source, SourceKind};
pub use tail::{Kept, Tail};
pub use uplink::GIVE_UP_AFTER;
