//! A node's admin listener: Prometheus metrics at `/metrics`, and a status page behind a password.
//!
//! It answers from the moment that the node listens, before the log is reachable, because that is
//! when an operator needs it. The page changes nothing, and shows no event's content.

mod census;
mod monitor;
mod page;
mod recorder;
mod routes;
mod scrape;

pub use census::count_accounts;
pub use monitor::Monitor;
pub use page::{Verdict, size};
pub use recorder::start_recording;
pub use routes::password;
