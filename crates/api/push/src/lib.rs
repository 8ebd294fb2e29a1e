//! Push notifications, at least once and in each room's order.
//!
//! Nothing is written for push when an event is. Each sync node serves the pushers of its slots: it
//! learns from the thin records which of their rooms changed, and reads those from the pusher's
//! stored cursor. A node that has no pusher does not follow the records.

mod badge;
mod endpoints;
mod judge;
mod pusher;
mod recall;
mod registry;
mod shared;

pub use endpoints::routes;
pub use shared::start;
