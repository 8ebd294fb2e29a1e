//! Stories of forked histories, each told against a running server through its public APIs.
//!
//! `A <- B` means that B cites A, and `A <- {B, C}` is a fork. Alice is the local user who syncs.
//! She does so in every dialect, lazily and not. Most stories began as a bug report about another
//! server, which their comment links to.

mod between_tokens;
mod bridges;
mod crashes;
mod deltas;
mod device_lists;
mod erasure;
mod own_membership;
mod paged;
mod privacy;
mod side_branches;
mod sliding;
mod sticky;
mod story;
mod takeovers;
mod tips;
mod to_device;
mod tokens;
mod watchers;
