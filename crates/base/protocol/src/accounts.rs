//! Requests about accounts, and about the two other things that are kept by name: room aliases
//! and registration tokens.

mod aliases;
mod backup;
mod closed_names;
mod data;
mod dehydrated;
mod identity;
mod keys;
mod newcomers;
mod oversight;
mod profile_fields;
mod sync;

pub use aliases::*;
pub use backup::*;
pub use closed_names::*;
pub use data::*;
pub use dehydrated::*;
pub use identity::*;
pub use keys::*;
pub use newcomers::*;
pub use oversight::*;
pub use profile_fields::*;
pub use sync::*;
