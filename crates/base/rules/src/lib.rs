//! Power levels, join rules and push rules, read in one way by the stores, the workers and the pushers. No IO
//! happens here.
//!
//! A pusher puts each event to one user's [`PushRules`]. Unread counts cannot afford that for every
//! member, so the work is split. The room finds an event's [traits](traits_of) and searches its
//! [`Watchlist`], once. Each member's [`Counting`] then needs only those results.

mod actions;
mod counting;
mod effort;
mod entry;
mod glob;
mod power;
mod push_rules;
mod subject;
mod traits;
mod watchlist;

pub use actions::{Actions, MOST_ACTIONS_BYTES};
pub use counting::{Counting, MOST_NAME_BYTES, is_about};
pub use effort::Effort;
pub use entry::{Entry, allowed_rooms, version_in};
pub use power::{Levels, Powers, creators, with_integer_levels};
pub use push_rules::{PUSH_RULES, PushRules, split_path};
pub use subject::{Subject, display_name};
pub use traits::traits_of;
pub use watchlist::Watchlist;
