//! Authenticated calls between nodes.

mod message;

pub use message::{Lane, Message};
