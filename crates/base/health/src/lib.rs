//! How well a node is, and how much room it has.
//!
//! Each node measures itself with one [`Meter`]. Its [`Reading`] travels with what it sends anyway.

mod meter;
mod reading;
mod requeue;
mod window;

pub use meter::Meter;
pub use reading::{LATE, Reading};
pub use requeue::{requeue, wait_for_a_thread};
