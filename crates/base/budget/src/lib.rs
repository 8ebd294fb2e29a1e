//! Bounds the memory that answers take while they are built.
//!
//! Each request runs with a [tab](with_tab), and is charged for what it reads from the stores, hears
//! from other servers and renders. An ordinary request stays within what is free, and touches
//! nothing that is shared. The others draw on one [`Budget`], and wait when that is spent.

mod budget;
mod json;
mod tab;

pub use budget::{Budget, Share};
pub use json::parsed_size;
pub use tab::{
    LARGEST_ANSWER_BYTES, charge, charged, has_tab, memory_for, note, on_a_tab, refund, release,
    reserve, too_large, with_tab,
};
