//! Tells a history that an operator has replaced from the one that replaced it.
//!
//! After a forced recovery or a restore, a replica that was left out may have applied entries that
//! the group no longer has. Raft assumes that this cannot happen, and would let it rejoin with the
//! wrong rows. So both start a new generation, kept in the upper half of the term, and a replica
//! with entries never enters a later generation unless the operator included it.

use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// A restored cluster's groups are founded within so many seconds, each by its own node's clock.
const FOUNDING_SPREAD: u64 = 600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(u64);

impl Generation {
    pub fn of(term: u64) -> Self {
        Self(term >> u32::BITS)
    }

    /// For a history that replaces disks which cannot be asked, as in a restore. Only the clock can
    /// put it after them. That matters only if such a disk is started by mistake.
    pub fn by_clock() -> Self {
        Self(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs())
    }

    /// For a history that replaces lost disks, if the latest generation that the others show is this.
    /// One that is far ahead came from a clock that has been put back, and which may have given the
    /// lost disks a slightly later one.
    pub fn next_after_loss(self) -> Self {
        let now = Self::by_clock();
        if self.0 > now.0 + FOUNDING_SPREAD {
            Self(self.0 + FOUNDING_SPREAD)
        } else {
            self.max(now).next()
        }
    }

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn first_term(self) -> u64 {
        self.0 << u32::BITS
    }
}

/// The generation that a replica belongs to.
pub struct Allegiance {
    generation: Generation,
    /// An operator has included this replica in a forced recovery, which starts this generation.
    pub invited_to: Option<Generation>,
}

impl Allegiance {
    pub fn to(term: u64) -> Self {
        Self { generation: Generation::of(term), invited_to: None }
    }

    /// Whether the replica may take part in `term`. One without entries has nothing to get wrong.
    pub fn admits(&mut self, term: u64, is_blank: bool) -> bool {
        if is_blank || Some(Generation::of(term)) <= self.invited_to {
            self.follow(term);
        }
        Generation::of(term) <= self.generation
    }

    pub fn follow(&mut self, term: u64) {
        self.generation = self.generation.max(Generation::of(term));
    }
}
