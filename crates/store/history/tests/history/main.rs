//! What is committed to a room, against what its queries give back.

mod dates;
mod lulls;
mod migrated;
mod old_indexes;
mod restored;
mod room;
mod roster;
mod state;
mod timeline;
mod unread;
mod unread_model;
mod unread_naive;
mod unread_truth;
mod watches;
