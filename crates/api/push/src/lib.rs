//! Push notifications, at least once and in each room's order.
//!
//! Nothing is written for push when an event is. Each sync node serves the pushers of its slots, and
//! learns from the thin records which of their rooms changed. A node that has no pusher does not
//! follow the records.
//!
//! | Module | Job |
//! |---|---|
//! | `registry` | Notes what each pusher has yet to look at |
//! | `pusher` | One pusher's task, which takes that in rounds |
//! | `reader` | Reads for it: from the worker's memory, and else from the stores |
//! | `choosing`, `judge`, `badge` | Which events notify, and with which counts |
//! | `sending` | The calls to the gateway, and their retries |
//! | `cursors`, `saving` | Where another node would carry on |

mod badge;
mod choosing;
mod cursors;
mod endpoints;
mod gateways;
mod judge;
mod pusher;
mod reader;
mod recall;
mod registry;
mod saving;
mod sending;
mod shared;

pub use endpoints::routes;
pub use shared::start;
