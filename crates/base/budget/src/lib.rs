//! Shares out a node: who is [admitted](admit), the memory that answers take while they are built, and
//! what a [panic](contain) may cost.
//!
//! Each request runs in a [context](Resources::serve), which names its node, principal and [`Class`].
//! It is charged for what it reads from the stores, hears from other servers and renders. An ordinary
//! request stays within what is free, and touches no shared budget. The others draw on one
//! [`Budget`], and wait when that is spent.

mod admission;
mod backlog;
mod budget;
mod class;
mod context;
mod drawn;
mod gate;
mod intake;
mod json;
mod pace;
mod panics;
mod places;
mod principal;
mod queue;
mod ranks;
mod resources;
mod room;
mod sharing;
mod streaming;
mod tab;
mod throttle;
mod throughput;
mod turns;

pub use admission::{
    Access, admit, check_room, leave_gate, patience, renew_deadline, return_room, take_room,
    take_share, wait_for_turn,
};
pub use backlog::{Backlog, LONGEST_BURST};
pub use budget::{Budget, Share};
pub use class::{Claim, Class, work_of};
pub use context::{answer_for, class, is_taking_turns, principal, release, take_turns, with_tab};
pub use gate::{Gate, InLine, LONGEST_WAIT, overloaded};
pub use halyard_health::{requeue, wait_for_a_thread};
pub use intake::Intake;
pub use json::{check_tree_of_event, parsed_size};
pub use panics::{abort_on_other_panics, contain, uncontained};
pub use places::{Holding, Places};
pub use principal::Principal;
pub use resources::Resources;
pub use room::{Census, Fill, Room};
pub use sharing::{SharedRead, holding};
pub use streaming::{deferring, deferring_tag, must_stream};
pub use tab::{
    asking, charge, charged, clear_tab, has_tab, largest_answer, may_stream, memory_for, note,
    reading, refund, reserve, too_large,
};
pub use throttle::Throttle;
pub use throughput::Throughput;
pub use turns::Turns;
