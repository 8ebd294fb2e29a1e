//! What a node says about itself.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A node whose work waits this long is slow, however little it has to do.
pub const LATE: Duration = Duration::from_millis(50);
/// No working disk takes this long over one round of writes, or one read.
pub const HUNG: Duration = Duration::from_secs(1);
/// A node is slow too if it is this busy, and its work has begun to queue. Background work alone makes no queue.
pub(crate) const FULL: f32 = 0.7;
pub(crate) const QUEUEING: Duration = Duration::from_millis(15);
/// With less delay, whatever a host takes away is not worth counting.
pub(crate) const HELD: Duration = Duration::from_millis(7);

/// Covers the last half second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// How long work that is ready usually waits for its turn. Waits for other nodes do not count.
    pub delay: Duration,
    /// The round trip to a majority of the groups that it leads.
    pub links: Duration,
    /// For how long its disk has hung, or how long the reads that writes wait for usually take if that is late.
    pub disk: Duration,
    /// The share of the time in which new work could not have begun at once. Time that the host takes away
    /// counts, so a slow machine looks as full as it is.
    pub busy: f32,
    /// The same over some seconds, or more if it is near its [limit](crate::Limit).
    pub busy_lately: f32,
    /// The part of that in which it did no work, but was kept from waking.
    pub held: f32,
    /// On a machine of one core, the share of it that goes to other things than this node's threads.
    pub beside: f32,
    /// The longest wait of its last slow spell, for as long as it rests from that. Otherwise zero.
    pub worst: Duration,
    /// It has been slow only for a moment, and not badly. Most such bursts end by themselves.
    pub is_passing: bool,
}

impl Reading {
    /// How long a round of its work waits, for whatever reason.
    pub fn wait(&self) -> Duration {
        self.delay.max(self.links).max(self.disk)
    }

    /// What a node is judged by when it is to take work, so that a lull does not pass for room.
    pub(crate) fn busy_at_most(&self) -> f32 {
        self.busy.max(self.busy_lately)
    }

    pub fn is_late(&self) -> bool {
        self.wait() >= LATE
    }

    pub fn is_full(&self) -> bool {
        self.busy >= FULL && self.delay >= QUEUEING
    }

    /// Its own work fills it, and not the time that is taken from it.
    pub fn is_full_of_work(&self) -> bool {
        self.is_full() && self.busy - self.held >= FULL
    }

    /// It is slow, or lately was.
    pub fn is_resting(&self) -> bool {
        !self.worst.is_zero()
    }

    pub fn is_well(&self) -> bool {
        !self.is_resting() && !self.is_slow()
    }

    pub fn is_slow(&self) -> bool {
        self.is_late() || self.is_full()
    }
}
