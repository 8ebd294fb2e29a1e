//! Shares out the files that the process may open, so that no number of connections takes the disk's.
//!
//! The disk and each kind of connection have [a share](Shares) of their own. The rest is the clients'.
//! Connections to the outside, which are used by [turns](Turn), may borrow half of what clients leave
//! free. The limit is the process's, so the budget is too.

mod incoming;
mod ledger;
mod outgoing;
mod shares;

pub use incoming::{Link, Visit, most_clients, serve_clients};
pub use outgoing::{Idle, Turn, on_behalf_of};
pub use shares::{Shares, shares};
