//! Each worker's share of the shards, from how busy it has been beside the others.
//!
//! Work is counted here in even shares. A swap costs its taker seconds of a shard's usual work, so a share
//! changes only to close a gap that matters. A spell only ever slows a machine, so its speed is the best
//! that it has lately shown.

use std::collections::VecDeque;

use halyard_health::Reading;
use itertools::Itertools;

/// Of the keeper, so that it is 5 s.
const TICKS_OF_A_MEAN: u32 = 20;
const MEANS_KEPT: usize = 4;
/// A worker that is less busy keeps its whole share, since a shard costs more away from its home.
const WORTH_WEIGHING: f32 = 0.65;
/// A share changes if it leaves its worker so much more or less busy than is meant.
const WORTH_A_CHANGE: f32 = 0.08;
/// What the slow ones lack is dealt evenly to those with a whole share.
const SHARES: (f32, f32) = (0.15, 1.0);

pub struct Speed {
    pub share: f32,
    /// Since the last mean: how busy the usual worker would have been, how busy it was, and the ticks.
    sums: (f32, f32, u32),
    /// Each is a speed, against that of the usual worker.
    means: VecDeque<f32>,
}

/// One worker at one tick.
pub struct Sample<'a> {
    pub speed: &'a mut Speed,
    pub reading: Reading,
    pub owned: f32,
    /// The work of the shards that it holds, whoever owns them.
    pub held: f32,
    /// No shard is on its way to it or from it.
    pub is_steady: bool,
}

impl Default for Speed {
    fn default() -> Self {
        Self::of(1.0)
    }
}

impl Speed {
    pub fn of(share: f32) -> Self {
        let (sums, means) = Default::default();
        Self { share: share.clamp(SHARES.0, SHARES.1), sums, means }
    }

    /// Returns whether that has made a new mean.
    fn note(&mut self, expected: f32, busy: f32) -> bool {
        self.sums = (self.sums.0 + expected, self.sums.1 + busy, self.sums.2 + 1);
        if self.sums.2 < TICKS_OF_A_MEAN {
            return false;
        }
        let (expected, busy, _) = std::mem::take(&mut self.sums);
        self.means.truncate(MEANS_KEPT - 1);
        self.means.push_front(expected.max(f32::EPSILON) / busy.max(f32::EPSILON));
        true
    }

    fn best(&self) -> f32 {
        self.means.iter().copied().reduce(f32::max).unwrap_or(1.0)
    }
}

/// Call it on each tick. A worker with a new mean that is too busy gets a share that would leave it as busy
/// as all could be.
pub fn weigh(all: &mut [Sample]) {
    let usual = |busy: fn(&Reading) -> f32| {
        let costs = all.iter().map(|it| busy(&it.reading) / (it.owned + it.held));
        costs.sorted_by(f32::total_cmp).nth(all.len() / 2).unwrap_or_default().max(f32::EPSILON)
    };
    let (cost, cost_lately) = (usual(|it| it.busy), usual(|it| it.busy_lately));
    let sum = |part: fn(&Sample) -> f32| all.iter().map(part).sum::<f32>();
    let even_busy = cost_lately * sum(|it| 1.0 + it.held) / sum(|it| it.speed.best());
    // The dealer shares out all shards, whatever the shares add up to.
    let scale = all.len() as f32 / sum(|it| it.speed.share);
    for Sample { speed, reading, owned, held, is_steady } in all {
        if !(*is_steady && speed.note(cost * (*owned + *held), reading.busy)) {
            continue;
        }
        let cost = cost_lately / speed.best();
        let share_at = |busy: f32| (busy / cost - *held) / scale;
        let level = even_busy.max(WORTH_WEIGHING);
        let fitting = share_at(level).clamp(SHARES.0, SHARES.1);
        if share_at(level) > 1.0 || cost * scale * (speed.share - fitting).abs() > WORTH_A_CHANGE {
            speed.share = fitting;
        }
    }
}
