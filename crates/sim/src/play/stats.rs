//! Collects counts, latencies and violations from many tasks at once.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use anyhow::Result;
use hdrhistogram::Histogram;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use crate::{
    checks::Violation,
    clock::{self, Micros, micros, seconds},
    report::{
        Breaches, Buckets, Counter, Counters, Latencies, Outcome, PhaseIndex, PhaseTotals, Second,
        Transfer,
    },
    workload::{Plan, Series},
};

const SHARDS: usize = 64;
const SIGNIFICANT_DIGITS: u8 = 2;

#[derive(Default)]
#[repr(align(128))]
pub struct Shard {
    /// And then the last one's end.
    phase_starts: Vec<Micros>,
    counters: FxHashMap<(PhaseIndex, Counter), u64>,
    /// To the end of the response, and to its first byte.
    latencies: FxHashMap<(PhaseIndex, Series), [Histogram<u64>; 2]>,
    by_second: FxHashMap<u64, Second>,
}

impl Shard {
    pub fn count(&mut self, counter: Counter, amount: usize) {
        self.count_all([(counter, amount)]);
    }

    pub fn count_all<const N: usize>(&mut self, amounts: [(Counter, usize); N]) {
        self.count_at(clock::now(), amounts);
    }

    pub fn count_at<const N: usize>(&mut self, time: Micros, amounts: [(Counter, usize); N]) {
        let phase = self.phase_at(time);
        for (counter, amount) in amounts {
            *self.counters.entry((phase, counter)).or_default() += amount as u64;
        }
    }

    fn phase_at(&self, time: Micros) -> PhaseIndex {
        self.phase_starts.windows(2).position(|phase| (phase[0]..phase[1]).contains(&time))
    }

    pub fn time(&mut self, series: Series, from: Micros, head: Micros, end: Micros) {
        let empty = || Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid");
        let [to_end, to_head] = self
            .latencies
            .entry((self.phase_at(from), series))
            .or_insert_with(|| [empty(), empty()]);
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
    start: OnceLock<Micros>,
    /// A run on many machines is too dear to end at its first failure.
    pub goes_on: AtomicBool,
    /// By group, a moment shortly before the commit of its latest bulk change.
    uncommitted_at: Mutex<FxHashMap<usize, Micros>>,
}

impl Stats {
    pub fn new() -> Self {
        Self {
            shards: (0..SHARDS).map(|_| Mutex::default()).collect(),
            outcome: Mutex::default(),
            start: OnceLock::new(),
            goes_on: AtomicBool::new(false),
            uncommitted_at: Mutex::default(),
        }
    }

    /// Until the run starts, nothing belongs to a phase.
    pub fn start_phases(&self, plan: &Plan, start: Micros) {
        self.start.get_or_init(|| start);
        for shard in &self.shards {
            let starts = plan.phases().map(|(phase, _)| start + micros(phase.at_s.0));
            shard.lock().phase_starts =
                starts.chain([start + micros(plan.workload.duration_s.0)]).collect();
        }
    }

    /// This thread's shard, so the lock is almost never contended.
    pub fn local(&self) -> MutexGuard<'_, Shard> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static INDEX: usize = THREADS.fetch_add(1, Relaxed) % SHARDS);
        self.shards[INDEX.with(|index| *index)].lock()
    }

    pub fn total(&self, counter: Counter) -> u64 {
        let in_shard = |shard: &Mutex<Shard>| -> u64 {
            let counters = &shard.lock().counters;
            counters.iter().filter(|((_, kind), _)| *kind == counter).map(|(_, count)| count).sum()
        };
        self.shards.iter().map(in_shard).sum()
    }

    /// The deliveries of messages that were scheduled for the last few seconds.
    pub fn lately(&self, seconds: u64) -> Second {
        let (now, mut sum) = (clock::now() / 1_000_000, Second::default());
        for shard in &self.shards {
            let by_second = &shard.lock().by_second;
            (now - seconds..=now).filter_map(|at| by_second.get(&at)).for_each(|it| sum.add(*it));
        }
        sum
    }

    pub fn violated(&self, violation: Violation) {
        self.local().count(Counter::Violations, 1);
        let mut outcome = self.outcome.lock();
        if !outcome.violations.contains_key(&violation.promise) {
            eprintln!("{:?} is broken: {}", violation.promise, violation.detail);
        }
        outcome.add_violation(violation);
    }

    /// The run fails either way. Gives the error back unless the slice [goes on](Self::goes_on).
    pub fn give_up(&self, error: anyhow::Error) -> Result<()> {
        if !self.goes_on.load(Relaxed) {
            return Err(error);
        }
        let given_up = &mut self.outcome.lock().given_up;
        if given_up.count == 0 {
            eprintln!("The run has failed, and goes on: {error:#}");
        }
        given_up.add(Breaches::one(format!("{error:#}")));
        Ok(())
    }

    pub fn has_failed(&self) -> bool {
        !self.outcome.lock().has_passed()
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

    pub fn transferred(&self, change: String, transfer: Transfer) {
        self.outcome.lock().transfers.entry(change).or_default().add_in_slice(transfer);
    }

    pub fn saw_tips(&self, count: usize) {
        let most = &mut self.outcome.lock().most_tips;
        *most = count.max(*most);
    }

    pub fn take(&self, plan: &Plan) -> Outcome {
        let mut outcome = std::mem::take(&mut *self.outcome.lock());
        // A run that ends early has its rates taken over what was played.
        let played = self.start.get().map_or(0, |&start| clock::now().saturating_sub(start));
        outcome.seconds = seconds(played);
        outcome.planned_devices = plan.polling_devices() as u64;
        outcome.link_mb_s = plan.workload.link_mb_s.0;
        let largest = plan.rooms.iter().filter(|room| room.rank == 0).map(|room| {
            let forks = plan.group(room.group).forks.as_ref();
            room.size + forks.map_or(0, |forks| forks.remote_members)
        });
        outcome.largest_rooms = largest.collect();
        outcome.phases.extend(plan.phases().map(|(phase, length)| PhaseTotals {
            name: phase.name.clone(),
            seconds: (seconds(played) - phase.at_s.0).clamp(0.0, length),
            counters: Counters::default(),
        }));
        let mut sums: FxHashMap<_, [Histogram<u64>; 2]> = FxHashMap::default();
        for shard in self.shards.iter().map(|shard| std::mem::take(&mut *shard.lock())) {
            for ((phase, counter), count) in shard.counters {
                if let Some(phase) = phase {
                    *outcome.phases[phase].counters.entry(counter).or_default() += count;
                }
                *outcome.counters.entry(counter).or_default() += count;
            }
            outcome.add_seconds(shard.by_second);
            for (key, [to_end, to_head]) in shard.latencies {
                let sum =
                    sums.entry(key).or_insert_with(|| [&to_end, &to_head].map(Histogram::new_from));
                sum[0] += to_end;
                sum[1] += to_head;
            }
        }
        outcome.latencies.extend(sums.into_iter().map(|((phase, series), [to_end, to_head])| {
            Latencies {
                slice: plan.slice.index,
                phase,
                series,
                label: plan.label(series),
                to_end: buckets(&to_end),
                // Only the latest is reported, and results should be small.
                to_first_byte: buckets(&to_head).pop().into_iter().collect(),
            }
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
