//! Simplified sliding sync (MSC4186), in both of its [dialects](Dialect).
//!
//! A room's entry is what `/sync` would send for it, from the position up to which the connection
//! holds that room. The [`Connection`] says which position that is, and travels in `pos`.

mod claims;
mod connection;
mod entry;
mod labels;
mod list_filter;
mod render;
mod repeats;
mod request;
mod selection;
mod wants;

pub use claims::{Claim, Claims, ListSet};
pub use connection::{Connection, ListState, Window, unknown_pos};
pub use entry::{Entry, Occasion};
pub use labels::{Children, Labels};
pub use list_filter::{ListFilter, is_listed};
pub(crate) use render::stub;
pub use render::{Answer, Placing};
pub use request::{ListRequest, Request, Subscription};
pub use selection::Selections;
pub use wants::Wants;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// As clients spoke it before the proposal was accepted.
    Unstable,
    /// As accepted, with the extensions of MSC4508, MSC4538, MSC4543, MSC4548 and MSC4551.
    Stable,
}

impl Dialect {
    pub fn is_stable(self) -> bool {
        self == Self::Stable
    }
}

/// The same on every worker. A collision misleads only the client whose request caused it.
fn fingerprint(value: &impl serde::Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(value).expect("the value has an encoding"))
}
