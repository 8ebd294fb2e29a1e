//! Periodic work that wakes a node only once, however many kinds of it are due.

use std::time::Duration;

use halyard_wire::Network;
use tokio::time::Instant;

/// The next multiple of `period` on the clock that all nodes share. Waking costs an idle node more than
/// its work does, so periods should divide one another.
pub fn next_tick(network: &Network, period: Duration) -> Instant {
    network.schedule().next_multiple(period, Instant::now().into_std()).into()
}
