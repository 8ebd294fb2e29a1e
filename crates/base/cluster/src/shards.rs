//! Which worker each shard's requests should go to, and how busy this worker is.
//!
//! Any worker answers any user, so the map is advice to load balancers, and soft state.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use halyard_model::Shard;
use halyard_protocol::Declined;
use halyard_wire::Message;
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, time::Instant};

/// A shorter stretch says little, because a thread adds up its time only now and then.
const SHORTEST_READING: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardMap {
    /// Grows with every change.
    pub version: u64,
    /// By the worker's name. The last to come is the first to go.
    pub holdings: BTreeMap<String, Vec<Shard>>,
}

/// Brings the caller's copy, from which a new leader of the log carries on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetShards(pub Arc<ShardMap>);

impl Message for GetShards {
    const NAME: &'static str = "log.GetShards";
    type Reply = Result<Arc<ShardMap>, Declined>;
}

/// Measures the share of the time in which the runtime's threads have work. Time that the machine
/// gives to others meanwhile counts, so a slow or a shared machine is busier with the same load.
pub struct BusyMeter {
    read_at: Instant,
    worked: Duration,
    share: f32,
}

impl BusyMeter {
    pub fn start() -> Self {
        Self { read_at: Instant::now(), worked: worked_per_thread(), share: 0.0 }
    }

    pub fn read(&mut self) -> f32 {
        let elapsed = self.read_at.elapsed();
        if elapsed >= SHORTEST_READING {
            let earlier = std::mem::replace(self, Self::start());
            self.share =
                self.worked.saturating_sub(earlier.worked).div_duration_f32(elapsed).min(1.0);
            metrics::gauge!("halyard_sync_busy_ratio").set(self.share);
        }
        self.share
    }
}

fn worked_per_thread() -> Duration {
    let runtime = Handle::current().metrics();
    let threads = 0..runtime.num_workers();
    let worked: Duration = threads.map(|thread| runtime.worker_total_busy_duration(thread)).sum();
    worked / runtime.num_workers() as u32
}
