//! Follows the log and answers long polls.
//!
//! A worker holds only soft state, so any worker answers any user correctly. Each thin record
//! notes on the rooms and users that it may concern that a body is due, and only then becomes part
//! of the position at which answers are made. An answer waits for the bodies due to its own user
//! and for no others.
//!
//! Locks are taken in the order user, directory, room, and none is held across an await.

mod account;
mod attempt;
mod backend;
mod batches;
mod catch_up;
mod counting;
mod crowd;
mod directory;
mod elsewhere;
mod filters;
mod follow;
mod for_writes;
mod gather;
mod load;
mod memberships;
mod memo;
mod offload;
mod past;
mod pending;
mod poll;
mod published;
mod recent;
mod room;
mod rosters;
mod sweep;
mod typing;
mod user;
mod view;
mod wake;
mod worker;

pub use backend::{Backend, Live, Wants};
pub use halyard_answer::{Body, Dialect};
pub use poll::SyncParams;
pub use worker::{Config, Device, Worker};
