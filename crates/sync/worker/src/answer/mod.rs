//! Answers polls from the cache, and from the stores where that falls short.

pub mod attempt;
mod catch_up;
mod changes;
mod elsewhere;
mod gather;
mod invites;
pub mod poll;
pub mod poller;
mod presence;
mod sliding;
mod usual;
pub mod view;
