//! Shares out a node: who is [admitted](admit), the memory that answers take while they are built, and
//! what a [panic](contain) may cost.
//!
//! Each request runs with a [tab](with_tab), and is charged for what it reads from the stores, hears
//! from other servers and renders. An ordinary request stays within what is free, and touches
//! nothing that is shared. The others draw on one [`Budget`], and wait when that is spent.

mod admission;
mod bodies;
mod budget;
mod drawn;
mod gate;
mod json;
mod limit;
mod panics;
mod party;
mod queue;
mod ranks;
mod returning;
mod streaming;
mod tab;
mod throttle;
mod turns;

pub use admission::{
    Access, admit, device_returns, note_outage, take_share, work_of, writes_are_patient,
    writes_are_waiting,
};
pub use bodies::BodyShare;
pub use budget::{Budget, Share};
pub use gate::{Claim, Gate, Pass, aside_if_slow, overloaded};
pub use halyard_health::requeue;
pub use json::{check_tree_of_event, parsed_size};
pub use panics::{abort_on_other_panics, contain, uncontained};
pub use party::Party;
pub use streaming::{deferring, deferring_tag, must_stream};
pub use tab::{
    answer_for, charge, charged, give_way, gives_way, has_tab, is_taking_turns, largest_answer,
    leave_gate, may_stream, memory_for, note, on_a_tab, reading, refund, release, reserve,
    step_aside, take_turns, too_large, with_tab,
};
pub use throttle::Throttle;
pub use turns::Turns;
