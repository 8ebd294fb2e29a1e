//! A shard's *home* is the worker that would own it in [even ranges](Deal::even).
//!
//! A small machine pays for each peer. While shards are at home, a balancer that serves one range needs
//! few workers, and each worker few balancers. So swaps take a shard home where they can, and many
//! workers that are idle also fill their shards anew to bring them there.

use halyard_model::{Deal, Shard};

use super::table::{Table, Worker};

/// Fewer have few peers however the shards lie.
const MANY_WORKERS: usize = 16;

pub struct Homes {
    by_shard: Vec<Option<usize>>,
    are_many: bool,
}

impl Homes {
    /// A dead worker keeps its range, or every other's would shift.
    pub fn of(workers: &[Worker]) -> Self {
        let with_range = || workers.iter().enumerate().filter(|(_, worker)| worker.has_range);
        let even = Deal::even(with_range().map(|(_, worker)| &worker.name));
        let mut by_shard = vec![None; Shard::COUNT.into()];
        for (at, worker) in with_range() {
            let range = &even.holding(&worker.name).owned;
            range.iter().for_each(|shard| by_shard[usize::from(shard.0)] = Some(at));
        }
        Self { by_shard, are_many: with_range().count() >= MANY_WORKERS }
    }

    pub fn get(&self, shard: Shard) -> Option<usize> {
        self.by_shard[usize::from(shard.0)]
    }

    /// Whether `worker` is the shard's home, and is not to give up its place for the sake of evenness.
    pub fn keeps(&self, shard: Shard, worker: usize) -> bool {
        self.are_many && self.get(shard) == Some(worker)
    }

    /// The shard's home, if that should own it now, whatever else it owns.
    pub fn calling(&self, table: &Table, shard: Shard) -> Option<usize> {
        self.get(shard).filter(|home| {
            let advice = table.workers[*home].advice;
            self.are_many && advice.is_idle && advice.share >= 1.0 && table.may_take(*home)
        })
    }
}
