//! Follows the log and answers long polls.
//!
//! A worker holds only soft state, so any worker answers any user correctly. Each thin record
//! notes on the rooms and users that it may concern that a body is due, and only then becomes part
//! of the position at which answers are made. An answer waits for the bodies due to its own user
//! and for no others.
//!
//! Locks are taken in the order user, directory, room, and none is held across an await.
//!
//! Imports go one way: `answer` and `follow` use `load`, and all three use `cache`.

mod acknowledgements;
mod answer;
mod backend;
mod cache;
mod follow;
mod for_presence;
mod for_pushes;
mod for_writes;
mod licence;
mod load;
mod offload;
mod published;
mod restart;
mod rollbacks;
mod shared;
mod sightings;
mod worker;

pub use answer::{
    poll::SyncParams,
    poller::{Look, Poller},
};
pub use backend::{Backend, BorrowRoster, Duties, Live, Wants};
pub use cache::{
    account::IfLocked,
    copies::{Copies, CopyShards},
    prefetch::prefetch,
};
pub use for_pushes::{AccountToPush, Recipient, RoomToPush};
pub use halyard_answer::{
    Body, Dialect, Gaps, PageReader, UnreadState,
    sliding::{Dialect as SlidingDialect, Request as SlidingRequest, Selections},
};
pub use shared::Config;
pub use worker::{Device, Worker};
