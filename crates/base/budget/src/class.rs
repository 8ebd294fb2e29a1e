//! What a piece of work claims of a queue: whose it is, how important, and how large.

use crate::Principal;

/// An ordinary message, as [parsed](crate::parsed_size).
pub(crate) const BYTES_PER_WORK: usize = 4 << 10;

/// The kinds of work, with the most important first. Raft, the feed, fences and replies of other
/// nodes have no class, because they pass no queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Woken polls and the reads that they need. It never waits and is never refused.
    Delivery,
    /// Messages, state, keys and most other changes.
    Write,
    /// Pushes, and traffic with other servers and bridges.
    External,
    /// History, initial syncs and devices that return after an absence.
    Read,
    /// Typing, receipts and read markers. The next one makes up for one that was refused.
    Signal,
    /// Work for which nobody waits, such as imports and purges.
    Background,
}

impl Class {
    /// In their order.
    pub const ALL: [Self; 6] =
        [Self::Delivery, Self::Write, Self::External, Self::Read, Self::Signal, Self::Background];

    pub(crate) fn name(self) -> &'static str {
        ["delivery", "write", "external", "read", "signal", "background"][self as usize]
    }
}

#[derive(Clone, Copy)]
pub struct Claim {
    pub principal: Principal,
    pub class: Class,
    /// An ordinary message is 1.
    pub work: u32,
}

/// The work of a request or an answer that takes this much memory.
pub fn work_of(bytes: usize) -> u32 {
    (bytes / BYTES_PER_WORK).clamp(1, u32::MAX as usize) as u32
}
