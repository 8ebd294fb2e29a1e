//! Collects counts, latencies and violations from many tasks at once.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use hdrhistogram::Histogram;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use crate::{
    checks::Violation,
    clock::{self, Micros},
    report::{Buckets, Counter, Latencies, Outcome, Second},
    workload::{Plan, Series},
};

const SHARDS: usize = 64;
const SIGNIFICANT_DIGITS: u8 = 2;

#[derive(Default)]
#[repr(align(128))]
pub struct Shard {
    counters: FxHashMap<Counter, u64>,
    /// To the end of the response, and to its first byte.
    latencies: FxHashMap<Series, [Histogram<u64>; 2]>,
    by_second: FxHashMap<u64, Second>,
}

impl Shard {
    pub fn count(&mut self, counter: Counter, amount: usize) {
        *self.counters.entry(counter).or_default() += amount as u64;
    }

    pub fn time(&mut self, series: Series, from: Micros, head: Micros, end: Micros) {
        let empty = || Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid");
        let [to_end, to_head] = self.latencies.entry(series).or_insert_with(|| [empty(), empty()]);
        *to_end += end.saturating_sub(from);
        *to_head += head.saturating_sub(from);
        if matches!(series, Series::Delivery { .. }) {
            let second = self.by_second.entry(from / 1_000_000).or_default();
            second.add(Second::of_one(end.saturating_sub(from)));
        }
    }

    pub fn time_since(&mut self, series: Series, from: Micros) {
        let now = clock::now();
        self.time(series, from, now, now);
    }
}

pub struct Stats {
    shards: Vec<Mutex<Shard>>,
    outcome: Mutex<Outcome>,
    /// By group, a moment shortly before the commit of its latest bulk change.
    uncommitted_at: Mutex<FxHashMap<usize, Micros>>,
}

impl Stats {
    pub fn new() -> Self {
        Self {
            shards: (0..SHARDS).map(|_| Mutex::default()).collect(),
            outcome: Mutex::default(),
            uncommitted_at: Mutex::default(),
        }
    }

    /// This thread's shard, so the lock is almost never contended.
    pub fn local(&self) -> MutexGuard<'_, Shard> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static INDEX: usize = THREADS.fetch_add(1, Relaxed) % SHARDS);
        self.shards[INDEX.with(|index| *index)].lock()
    }

    pub fn total(&self, counter: Counter) -> u64 {
        self.shards.iter().filter_map(|shard| shard.lock().counters.get(&counter).copied()).sum()
    }

    pub fn violated(&self, violation: Violation) {
        let mut outcome = self.outcome.lock();
        if !outcome.violations.contains_key(&violation.promise) {
            eprintln!("{:?} is broken: {}", violation.promise, violation.detail);
        }
        outcome.add_violation(violation);
    }

    pub fn violation_count(&self) -> u64 {
        self.outcome.lock().violation_count()
    }

    pub fn saw_uncommitted(&self, group: usize, at: Micros) {
        self.uncommitted_at.lock().insert(group, at);
    }

    /// `None` in a slice that does not play the remote servers.
    pub fn uncommitted_at(&self, group: usize) -> Option<Micros> {
        self.uncommitted_at.lock().get(&group).copied()
    }

    pub fn saw_tips(&self, count: usize) {
        let most = &mut self.outcome.lock().most_tips;
        *most = count.max(*most);
    }

    pub fn take(&self, plan: &Plan) -> Outcome {
        let mut outcome = std::mem::take(&mut *self.outcome.lock());
        let mut sums: FxHashMap<Series, [Histogram<u64>; 2]> = FxHashMap::default();
        for shard in self.shards.iter().map(|shard| std::mem::take(&mut *shard.lock())) {
            for (counter, count) in shard.counters {
                *outcome.counters.entry(counter).or_default() += count;
            }
            outcome.add_seconds(shard.by_second);
            for (series, [to_end, to_head]) in shard.latencies {
                let sum = sums
                    .entry(series)
                    .or_insert_with(|| [&to_end, &to_head].map(Histogram::new_from));
                sum[0] += to_end;
                sum[1] += to_head;
            }
        }
        outcome.latencies.extend(sums.into_iter().map(|(series, [to_end, to_head])| Latencies {
            series,
            label: plan.label(series),
            to_end: buckets(&to_end),
            to_first_byte: buckets(&to_head),
        }));
        outcome
    }
}

fn buckets(histogram: &Histogram<u64>) -> Buckets {
    histogram
        .iter_recorded()
        .map(|step| (step.value_iterated_to(), step.count_at_value()))
        .collect()
}
