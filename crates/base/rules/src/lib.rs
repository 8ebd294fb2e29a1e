//! Power levels and push rules, read in one way by the stores, the workers and the pushers. No IO
//! happens here.

mod power;

pub use power::{Levels, Powers};
