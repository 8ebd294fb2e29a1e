//! The requests that nodes send to partitions.
//!
//! A [`Command`] is decided by its partition's leader. A [`Query`] is answered by any replica, as
//! of a position. Nothing here names the event graph's logic, so the sync side can depend on it.

pub mod absences;
pub mod accounts;
pub mod backing;
pub mod bridges;
pub mod deferred;
pub mod delayed;
pub mod email;
pub mod erased_users;
pub mod errands;
pub mod files;
pub mod finding;
pub mod forks;
pub mod gaps;
pub mod handshakes;
pub mod history;
pub mod inbox;
pub mod licences;
pub mod listing;
pub mod moving;
#[cfg(next_release)]
pub mod next_release;
pub mod notary;
pub mod notifications;
pub mod operating;
mod order;
pub mod outgoing;
pub mod oversight;
pub mod purging;
pub mod push;
pub mod redacting;
pub mod relations;
pub mod reports;
mod request;
pub mod rooms;
pub mod search;
pub mod server_policy;
pub mod sign_on;
pub mod spool;
mod stamp;
pub mod tasks;
pub mod unanswered;
pub mod unchecked;
pub mod upgrades;
mod viewer;
pub mod writers;

pub use order::{HasOrder, Order};
pub use request::*;
pub use stamp::{Disorder, Stamp};
pub use viewer::Viewer;
