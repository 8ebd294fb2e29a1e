//! The cluster's map: who is alive, and where each Raft group should be.
//!
//! The keeper gathers heartbeats on the log's leader. The other modules are logic without IO.

mod keeper;
mod liveness;
mod operator;
mod placement;

pub use keeper::Keeper;
pub use placement::{COPIES, first};
