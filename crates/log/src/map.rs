//! The cluster's map: who is alive, where each Raft group should be, and who has which shards.
//!
//! The keeper gathers heartbeats on the log's leader. The other modules are logic without IO.

mod absence;
mod briefing;
mod dealer;
mod keeper;
mod liveness;
mod operator;
mod placement;
mod relief;
mod splits;
mod stalls;
mod weights;

use std::time::Duration;

pub use keeper::Keeper;
pub use placement::{COPIES, first};

/// Of the keeper.
const TICK: Duration = Duration::from_millis(250);
