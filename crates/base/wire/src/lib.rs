//! Authenticated calls between nodes.
//!
//! Calls to one address share one TLS connection for each [`Lane`]. A call is delivered at most
//! once, and nothing here retries: after an error, its handler may or may not have run. A handler
//! that has started runs to its end, even if the caller has gone.

mod congestion;
mod erased;
mod error;
mod forward;
mod frame;
#[cfg(test)]
mod fuzz;
mod greeting;
mod handlers;
mod inbound;
mod kin;
mod line;
mod message;
mod network;
mod outbound;
mod reply;
mod terms;
mod tls;

pub use erased::{Erased, off_thread};
pub use error::WireError;
pub use forward::Verbatim;
pub use greeting::{Age, missing_step};
pub use handlers::Handler;
pub use kin::Kin;
pub use line::{Dialogue, Line, Listener, Said};
pub use message::{Lane, Message};
pub use network::Network;
pub use reply::{Replier, decode_before_length};
pub use terms::Terms;
pub use tls::{SecretId, age_of};
