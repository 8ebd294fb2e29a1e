//! Periodic work that wakes a node only once, however many kinds of it are due.

use std::time::Duration;

use halyard_model::{Hint, Role};
use halyard_schedule::Distances;
use halyard_wire::{Lane, Network};
use tokio::time::{Instant, sleep_until};

use crate::Cluster;

const MEASURE_EVERY: Duration = Duration::from_secs(2);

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

    /// Keeps telling whether most stores are [far](Distances). Never ends.
    pub async fn measure_distances(&self, tell: impl Fn(bool)) {
        let (network, mut distances) = (self.network(), Distances::default());
        loop {
            sleep_until(next_tick(network, MEASURE_EVERY)).await;
            let map = self.map();
            let stores = map.nodes.values().filter(|node| node.roles.contains(&Role::Store));
            let trip = |address| network.round_trip(address, Lane::Quick);
            distances.note(stores.map(|it| (it.address.clone(), trip(&it.address))));
            tell(distances.are_most_far());
        }
    }
}
