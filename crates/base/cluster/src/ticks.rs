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
    /// For work that can wait up to `span`. In a busy cluster, all that comes meanwhile then goes on together.
    ///
    /// Code that runs once in a beat has left the processor's caches each time, and costs several times what
    /// it does just afterwards. Nodes take turns, so that the stores see no peaks.
    pub async fn gather(&self, span: Duration) {
        let (turn, now) = (Hint::of(self.name()).0, Instant::now().into_std());
        if let Some(due) = self.network().schedule().next_gathering(span, turn, now) {
            sleep_until(due.into()).await;
        }
    }
}
