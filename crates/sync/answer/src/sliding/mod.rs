//! Simplified sliding sync (MSC4186), in the unstable dialect that clients speak.
//!
//! A room's entry is what `/sync` would send for it, from the position up to which the connection
//! holds that room. The [`Connection`] says which position that is, and travels in `pos`.

mod connection;
mod entry;
mod labels;
mod list_filter;
mod render;
mod request;
mod wants;

pub use connection::{Connection, ListState, Window, unknown_pos};
pub use entry::{Claim, Claims, Entry, Occasion};
pub use labels::Labels;
pub use list_filter::{ListFilter, is_listed};
pub use render::Answer;
pub use request::{ListRequest, Request, Subscription};
pub use wants::Wants;

/// The same on every worker. A collision misleads only the client whose request caused it.
fn fingerprint(value: &impl serde::Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(value).expect("the value has an encoding"))
}
