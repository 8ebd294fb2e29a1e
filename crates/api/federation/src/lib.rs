//! The server-server API, and what our users do in rooms that live elsewhere.
//!
//! Everything here runs on a sync node, outside any room's queue. It checks signatures and fetches
//! what is missing, and only then hands a room one finished batch to decide on.

mod authors;
mod backfill;
mod branch;
mod edus;
mod emptied;
mod erased_users;
mod errands;
mod fetch;
mod following;
mod guest;
mod handshake;
mod history;
mod host;
mod inbox;
mod invites;
mod join_state;
mod judge;
mod keys;
mod originals;
mod outside;
mod pages;
mod pending;
mod presence;
mod preview;
mod refusals;
mod rejoiners;
mod room;
mod send;
mod shut_out;
mod spool;
mod standing;
mod transaction;
mod unchecked;
mod unfenced;
mod unsent;
mod untold;
mod vouching;
mod watched;

pub use authors::ask_authors;
pub use backfill::{Round, ask_for_date, fetch_event};
pub use errands::run_errands;
pub use following::fetch_held_invite;
pub use guest::{join, knock, leave};
use halyard_http::Routes;
pub use invites::invite;
pub use room::{admit_member, is_joined, member_event, member_of};
pub use unsent::invite_or_keep_trying;

pub fn routes() -> Routes {
    keys::routes()
        .merge(history::routes())
        .merge(host::routes())
        .ruma(invites::receive)
        .ruma(send::receive)
}
