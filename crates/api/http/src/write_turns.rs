//! Bounds how many writes all workers together have under way.
//!
//! After an outage every client sends what it has saved up. Those writes wait here, where waiting
//! costs nothing, and not in the stores' queues in front of Raft and of deliveries.

use std::{pin::pin, time::Duration};

use halyard_model::{ClusterMap, Error, Role};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::timeout};

use crate::ApiResult;

const IN_CLUSTER: u32 = 4096;
/// However many workers there are.
const LEAST_IN_WORKER: u32 = 32;
/// A write that needs a dead partition goes on without keeping others out.
const LONGEST_TURN: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(20);

pub struct WriteTurns {
    /// A write takes one for each worker.
    shares: Semaphore,
    /// A map's version, and its number of workers.
    workers: Mutex<(u64, u32)>,
}

impl Default for WriteTurns {
    fn default() -> Self {
        Self { shares: Semaphore::new(IN_CLUSTER as usize), workers: Mutex::default() }
    }
}

impl WriteTurns {
    pub(crate) async fn run<T>(
        &self,
        map: &ClusterMap,
        write: impl Future<Output = ApiResult<T>>,
    ) -> ApiResult<T> {
        let shares = self.workers(map).clamp(1, IN_CLUSTER / LEAST_IN_WORKER);
        let turn = timeout(LONGEST_WAIT, self.shares.acquire_many(shares)).await;
        let turn = turn.map_err(|_| Error::Overloaded { retry_after_ms: 1000 })?;
        let mut write = pin!(write);
        if let Ok(outcome) = timeout(LONGEST_TURN, &mut write).await {
            return outcome;
        }
        drop(turn);
        write.await
    }

    fn workers(&self, map: &ClusterMap) -> u32 {
        let mut known = self.workers.lock();
        if known.0 != map.version {
            let workers = map.nodes.values().filter(|node| node.serves(Role::Sync));
            *known = (map.version, workers.count() as u32);
        }
        known.1
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use halyard_model::Node;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_worker_starts_its_share_of_writes_and_more_only_when_those_have_long_hung() {
        for (workers, share) in [(1, 4096), (64, 64), (500, 32)] {
            let nodes = (0..workers).map(|n| (n.to_string(), Node::new("", [Role::Sync])));
            let map = ClusterMap { version: 1, nodes: nodes.collect(), ..ClusterMap::default() };
            let (turns, started) = (WriteTurns::default(), Cell::new(0));
            let hang = || async {
                started.set(started.get() + 1);
                std::future::pending::<ApiResult<()>>().await
            };
            let mut writes = pin!(join_all((0..3 * share).map(|_| turns.run(&map, hang()))));
            assert!(timeout(LONGEST_TURN / 2, &mut writes).await.is_err());
            assert_eq!(started.get(), share);
            assert!(timeout(LONGEST_TURN, &mut writes).await.is_err());
            assert_eq!(started.get(), 2 * share);
        }
    }
}
