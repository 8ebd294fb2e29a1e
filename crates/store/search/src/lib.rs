//! Searches messages, with an index that each store derives from its own rows.
//!
//! No write waits for an index, and a partition has none until somebody searches it. For each room
//! the index has a [*mark*](backlog::Mark) that says how far it has followed the room. What lies beyond is the
//! room's *backlog*, which a search reads from the rows. So an answer is exact as of its horizon however
//! old the index is, and an index that is lost or behind only makes the backlog long. Then the search
//! is refused, and the [keeper] indexes those rooms first.
//!
//! ```text
//! rows ──► backlog ──► keeper ──► index ──┐
//!              └──────────────────────────┴──► matching ──► sight ──► hits
//! ```

mod background;
mod backlog;
mod characters;
mod document;
mod folder;
mod index;
mod keeper;
mod matching;
mod places;
mod serve;
mod sight;
#[cfg(test)]
mod tests;
mod words;

pub use serve::start;
