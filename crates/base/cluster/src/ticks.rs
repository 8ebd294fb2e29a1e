//! Periodic work that wakes a node only once, however many kinds of it are due.

use std::time::Duration;

use halyard_model::Hint;
use halyard_wire::Network;
use tokio::time::{Instant, sleep_until};

use crate::Cluster;

/// The next multiple of `period` on the clock that all nodes share. Waking costs an idle node more than
/// its work does, so periods should divide one another.
pub fn next_tick(network: &Network, period: Duration) -> Instant {
    network.schedule().next_multiple(period, Instant::now().into_std()).into()
}

impl Cluster {
    /// For work that can wait. In a busy cluster, all that comes within `period` goes on together.
    ///
    /// Code that runs once in a beat has left the processor's caches each time, and takes several times as
    /// long as it does the second time. Each node has moments of its own, so the stores see no peaks.
    pub async fn gather(&self, period: Duration) {
        if self.has_beats() {
            let offset = period * (Hint::of(self.name()).0 % 64) / 64;
            let tick = next_tick(self.network(), period) + offset;
            sleep_until(if tick - Instant::now() > period { tick - period } else { tick }).await;
        }
    }
}
