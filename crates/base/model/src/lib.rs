//! The vocabulary that every role shares: positions, commits, thin records and the cluster's map.
//!
//! These types are stored and sent with `postcard`, which writes no field names. See [`Format`]
//! and [`Added`] before changing one.

mod access_token;
mod account;
mod alert;
mod clock;
mod commit;
mod deal;
mod error;
mod event;
mod format;
mod frontier;
mod gaps;
mod ids;
mod json;
mod licence;
mod map;
mod map_change;
mod parcel;
mod preview;
mod purged;
mod record;
mod released;
mod roster;
mod shard_set;
mod splits;
mod sticky;
mod unread;
mod visibility;

pub use access_token::*;
pub use account::*;
pub use alert::*;
pub use clock::*;
pub use commit::*;
pub use deal::*;
pub use error::*;
pub use event::*;
pub use format::*;
pub use frontier::*;
pub use gaps::*;
pub use ids::*;
pub use json::*;
pub use licence::*;
pub use map::*;
pub use map_change::*;
pub use parcel::*;
pub use preview::*;
pub use record::*;
pub use released::Ordered4;
pub use roster::*;
pub use shard_set::*;
pub use splits::*;
pub use sticky::Sticky;
pub use unread::*;
pub use visibility::*;
