//! Many Raft groups on one disk.
//!
//! A [`Host`] opens a [`Group`] for each [`Machine`] that the node replicates. All groups share
//! one [`Disk`], and so one fsync. On top of what Raft promises, a group survives a replica that
//! comes back with an old, empty or damaged disk: see `recovery`, and `docs/recovery.md`.

mod archiving;
mod backup;
mod ballot;
mod caches;
mod campaign;
mod disk;
mod doubt;
mod erasure;
mod generation;
mod group;
mod host;
mod leading;
mod machine;
mod muting;
mod net;
mod newcomers;
mod pace;
mod patience;
mod plan;
mod proposals;
mod quiet;
mod rebuilds;
mod recovery;
mod replica;
mod standing;
mod starting;
mod storage;
mod survey;
mod types;

pub use archiving::{Bookmark, Source};
pub use backup::{Export, Seed};
pub use caches::Caches;
pub use disk::{
    Disk, DiskConfig, Expired, FORMAT_VERSION, Files, Intake, Listing, OLDEST_FORMAT_VERSION,
    OpenError, PIECE_BYTES, Part, Scan, View, lower_priority,
};
pub use doubt::{Doubt, Doubts};
pub use erasure::{DAY, Eraser, LATE_AFTER, Revision, WallTime, erasure_wait};
pub use fjall::Slice;
pub use generation::{Generation, Lineage};
pub use group::{Group, NotLeader};
pub use host::Host;
pub use machine::{Batch, Machine};
pub use net::ListPartitions;
pub use newcomers::Newcomer;
pub use proposals::{Leadership, LeadershipLost, Pending, ProposeError, unpack_entry};
pub use recovery::{
    grants::Grant,
    rivals::{Mark, Witness},
};
pub use replica::{Phase, Status};
pub use storage::Pause;
pub use survey::{Majority, majority};
pub use types::{GroupId, Member, Members, encode, machine_of};
