//! How well a node is, and how much room it has.
//!
//! Each node measures itself with one [`Meter`]. Its [`Reading`] travels with what it sends anyway.
//! One [`Plan`] turns readings into moves, for every kind of work: the lead of a Raft group, a worker's
//! shards and a relay's readers.

mod core_time;
mod limit;
mod memory;
mod meter;
mod plan;
mod reading;
mod requeue;
mod window;

pub use limit::Limit;
pub use memory::Memory;
pub use meter::Meter;
pub use plan::{Load, Plan, Planner, SHOWS_AFTER};
pub use reading::{HUNG, LATE, Reading};
pub use requeue::{requeue, wait_for_a_thread};
