//! What a run found: an [`Outcome`] that can be saved and merged, and the [`Report`] made from it.

mod headlines;
mod phase;
mod plot;
mod summary;
mod table;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
pub use summary::Report;
pub use transfer::Transfer;

use crate::{
    checks::{Promise, Violation},
    clock::Micros,
    workload::{Series, Slice},
};

const EXAMPLES_KEPT: usize = 5;

/// Things counted, by the names that the report gives them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Counter {
    Devices,
    /// Devices that were caught up after the last write, and compared with what they were owed.
    ComparedDevices,
    Writes,
    /// Typing, receipts and markers that were not sent, because they would have changed nothing.
    SkippedWrites,
    /// Typing, receipts and markers that were refused with 429, which no client repeats.
    DroppedWrites,
    /// Writes that had to wait, because as many as a slice allows were still unanswered.
    QueuedWrites,
    /// Writes that began after a stall of the simulator's own, and were timed from then.
    LateWrites,
    /// Scheduled writes outside forks whose last attempt was answered before a client gives up.
    GoodWrites,
    Deliveries,
    Responses,
    AuditedResponses,
    ResponseBytes,
    GapsFilled,
    ThreadReplies,
    /// Threads whose replies were compared with `/relations`.
    ComparedThreads,
    Pushes,
    /// Messages that reached a remote server that only listens, once for each such server.
    FederatedEvents,
    Forks,
    Merges,
    Reversions,
    Deletions,
    SoftFailures,
    Rejections,
    WithheldEvents,
    /// Events with which the server merged tips of its own accord.
    DummyEvents,
    OwnMembershipChanges,
    GuestChanges,
    Faults,
    ShardMoves,
    /// Times that a worker failed two checks in a row.
    MarkDowns,
    /// Checks that timed out while their slice was late itself, or had only just begun.
    DiscardedChecks,
    /// Requests that were ended because their worker was down, or their front absent.
    CutRequests,
    /// Connections that a front could not accept or pass on.
    FrontErrors,
    /// Requests that broke on the way through a front, and were sent to the same worker directly.
    FrontsBypassed,
    /// Times that a slice became absent from the roll call.
    Absences,
    /// Times that a device was told that somebody is offline whom it had been shown as present.
    ShownOffline,
    Violations,
}

impl Counter {
    /// Such as "3 mark downs".
    pub fn phrase(self, count: u64) -> String {
        let name = serde_json::json!(self);
        format!("{count} {}", name.as_str().unwrap_or_default().replace('_', " "))
    }
}

pub type Counters = BTreeMap<Counter, u64>;

/// `None` before and after the schedule, and in a workload without phases.
pub type PhaseIndex = Option<usize>;

#[derive(Debug, Serialize, Deserialize)]
pub struct PhaseTotals {
    pub name: String,
    pub seconds: f64,
    pub counters: Counters,
}

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct Breaches {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Breaches {
    pub fn one(example: String) -> Self {
        Self { count: 1, examples: vec![example] }
    }

    pub fn add(&mut self, more: Self) {
        self.count += more.count;
        self.examples.extend(more.examples);
        self.examples.truncate(EXAMPLES_KEPT);
    }
}

/// A histogram, as pairs of a value and a count.
pub type Buckets = Vec<(Micros, u64)>;

#[derive(Debug, Serialize, Deserialize)]
pub struct Latencies {
    pub slice: usize,
    pub phase: PhaseIndex,
    pub series: Series,
    pub label: String,
    pub to_end: Buckets,
    pub to_first_byte: Buckets,
}

/// The deliveries of the messages that were scheduled for one second.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub struct Second {
    pub deliveries: u64,
    pub total_us: Micros,
    pub max_us: Micros,
}

impl Second {
    pub fn of_one(latency: Micros) -> Self {
        Self { deliveries: 1, total_us: latency, max_us: latency }
    }

    pub fn add(&mut self, more: Self) {
        self.deliveries += more.deliveries;
        self.total_us += more.total_us;
        self.max_us = self.max_us.max(more.max_us);
    }
}

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct ServerUsage {
    pub cpu_s: f64,
    pub peak_bytes: u64,
    /// What memory grew by between the last join and every poll being parked.
    pub parked_bytes: u64,
    pub roles: BTreeMap<String, RoleUsage>,
}

/// The nodes of one role together, and the busiest and the largest of them.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct RoleUsage {
    pub cores: f64,
    pub busiest_cores: f64,
    pub largest_mib: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub name: String,
    pub slices: Vec<Slice>,
    /// From the start of the schedule until the last write was acknowledged.
    pub seconds: f64,
    pub counters: Counters,
    /// In all slices, lost ones included.
    pub planned_devices: u64,
    pub phases: Vec<PhaseTotals>,
    /// By group, its largest room's members, remote ones included.
    pub largest_rooms: Vec<usize>,
    pub most_tips: usize,
    pub violations: BTreeMap<Promise, Breaches>,
    /// Slices that failed or were stopped, and so skipped the last checks.
    pub unfinished: Breaches,
    /// Writes, devices and forked rooms that failed for good, while their slices went on.
    pub given_up: Breaches,
    /// Those that told the roll call of a failure, which counts even if their results are lost.
    pub failed_slices: Vec<usize>,
    pub latencies: Vec<Latencies>,
    /// By the name of the bulk change.
    pub transfers: BTreeMap<String, Transfer>,
    pub link_mb_s: f64,
    /// By Unix time.
    pub by_second: BTreeMap<u64, Second>,
    pub server: Option<ServerUsage>,
    pub simulator_cpu_s: f64,
    /// The highest share of its cores that any slice used.
    pub simulator_load: f64,
    /// By room, the order in which this slice's devices got its messages.
    pub digests: BTreeMap<usize, u64>,
}

impl Outcome {
    const LEAST_COMPARED_PERCENT: u64 = 98;

    pub fn violation_count(&self) -> u64 {
        self.violations.values().map(|breaches| breaches.count).sum()
    }

    pub fn has_passed(&self) -> bool {
        self.violation_count() == 0 && self.unfinished.count == 0 && self.given_up.count == 0
    }

    /// The share of all devices that were compared, rounded down.
    fn compared_per_mille(&self) -> u64 {
        let compared = self.counters.get(&Counter::ComparedDevices).copied().unwrap_or_default();
        (1000 * compared).checked_div(self.planned_devices).unwrap_or(1000)
    }

    /// A whole run needs this too. One slice has only its share of the devices.
    pub fn has_compared_enough(&self) -> bool {
        self.compared_per_mille() >= 10 * Self::LEAST_COMPARED_PERCENT
    }

    pub fn add_violation(&mut self, Violation { promise, detail }: Violation) {
        self.violations.entry(promise).or_default().add(Breaches::one(detail));
    }

    pub fn add_seconds(&mut self, seconds: impl IntoIterator<Item = (u64, Second)>) {
        for (time, second) in seconds {
            self.by_second.entry(time).or_default().add(second);
        }
    }

    /// Needs every slice of one run, once: a missing slice might have held the violation.
    pub fn merge(outcomes: Vec<Self>) -> Result<Self> {
        let total = Self::merge_survivors(outcomes)?;
        let (count, got) = (total.slices[0].count, total.slices.len());
        ensure!(got == count, "expected {count} slices, but got {got}; see `--survivors`");
        Ok(total)
    }

    /// No run outlives its first slice.
    pub fn merge_survivors(outcomes: Vec<Self>) -> Result<Self> {
        let mut outcomes = outcomes.into_iter();
        let mut total = outcomes.next().context("there are no results")?;
        for outcome in outcomes {
            ensure!(outcome.name == total.name, "the results are from different runs");
            total.absorb(outcome);
        }
        let distinct: BTreeSet<_> = total.slices.iter().map(|slice| slice.index).collect();
        ensure!(distinct.len() == total.slices.len(), "a slice is given twice");
        ensure!(distinct.contains(&0), "the first slice is missing");
        for lost in total.failed_slices.iter().filter(|slice| !distinct.contains(slice)) {
            let cause = format!("slice {} had failed before it was lost; see its log", lost + 1);
            total.unfinished.add(Breaches::one(cause));
        }
        Ok(total)
    }

    fn absorb(&mut self, other: Self) {
        self.slices.extend(other.slices);
        self.seconds = self.seconds.max(other.seconds);
        self.most_tips = self.most_tips.max(other.most_tips);
        self.latencies.extend(other.latencies);
        for (change, transfer) in other.transfers {
            self.transfers.entry(change).or_default().add_slice(transfer);
        }
        self.add_seconds(other.by_second);
        self.server = self.server.take().or(other.server);
        self.simulator_cpu_s += other.simulator_cpu_s;
        self.simulator_load = self.simulator_load.max(other.simulator_load);
        add_counters(&mut self.counters, other.counters);
        for (phase, more) in self.phases.iter_mut().zip(other.phases) {
            phase.seconds = phase.seconds.max(more.seconds);
            add_counters(&mut phase.counters, more.counters);
        }
        for (promise, breaches) in other.violations {
            self.violations.entry(promise).or_default().add(breaches);
        }
        self.unfinished.add(other.unfinished);
        self.given_up.add(other.given_up);
        self.failed_slices.extend(other.failed_slices);
        for (room, digest) in other.digests {
            if *self.digests.entry(room).or_insert(digest) != digest {
                let detail =
                    format!("two slices got the messages of room {room} in different orders");
                self.add_violation(Promise::Ordered.broken(detail));
            }
        }
    }
}

fn add_counters(counters: &mut Counters, more: Counters) {
    for (counter, count) in more {
        *counters.entry(counter).or_default() += count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slice(index: usize, digest: u64) -> Outcome {
        Outcome {
            slices: vec![Slice { index, count: 2 }],
            counters: [(Counter::Deliveries, 10)].into(),
            digests: [(7, digest)].into(),
            ..Outcome::default()
        }
    }

    #[test]
    fn a_failure_is_not_lost_with_its_slice() {
        for (failed_slices, passes) in [(vec![], true), (vec![1], false)] {
            let first = Outcome { failed_slices, ..slice(0, 1) };
            assert_eq!(Outcome::merge_survivors(vec![first]).unwrap().has_passed(), passes);
        }
    }

    #[test]
    fn slices_add_up() {
        let total = Outcome::merge(vec![slice(0, 1), slice(1, 1)]).unwrap();
        assert_eq!(total.counters[&Counter::Deliveries], 20);
        assert!(Report::new(total).passed);
    }

    #[test]
    fn a_phase_is_reported_with_only_its_own_counts_and_latencies() {
        let timed = |phase, latency| Latencies {
            slice: 0,
            phase: Some(phase),
            series: Series::ToDevice,
            label: String::new(),
            to_end: vec![(latency, 1)],
            to_first_byte: Vec::new(),
        };
        let phase = |writes| PhaseTotals {
            name: String::new(),
            seconds: 2.0,
            counters: [(Counter::Writes, writes)].into(),
        };
        let in_phases = |index| Outcome {
            phases: vec![phase(10), phase(30)],
            latencies: vec![timed(0, 1000), timed(1, 9000)],
            ..slice(index, 1)
        };
        let report = Report::new(Outcome::merge(vec![in_phases(0), in_phases(1)]).unwrap());
        let report = serde_json::json!(report);
        let figures = |phase: &serde_json::Value| {
            [&phase["writes_per_s"], &phase["latencies"][0]["max_ms"]]
                .map(|it| it.as_f64().unwrap())
        };
        assert_eq!(figures(&report["phases"][0]), [10.0, 1.0]);
        assert_eq!(figures(&report["phases"][1]), [30.0, 9.0]);
        assert_eq!(report["latencies"][0]["count"], 4);
    }

    #[test]
    fn slices_that_saw_different_orders_break_ordered() {
        let total = Outcome::merge(vec![slice(0, 1), slice(1, 2)]).unwrap();
        assert_eq!(total.violations[&Promise::Ordered].count, 1);
        assert!(!Report::new(total).passed);
    }

    #[test]
    fn a_slice_that_ended_early_fails_the_run_and_keeps_its_figures() {
        let stopped = Outcome { unfinished: Breaches::one("terminated".into()), ..slice(1, 1) };
        let report = Report::new(Outcome::merge(vec![slice(0, 1), stopped]).unwrap());
        assert!(!report.passed);
        let text = report.to_string();
        assert!(text.contains("20 deliveries") && text.contains("terminated"), "{text}");
    }

    #[test]
    fn survivors_are_reported_with_the_share_that_was_compared() {
        let counters = [(Counter::ComparedDevices, 3)].into();
        let first = Outcome { planned_devices: 4, counters, ..slice(0, 1) };
        let text = Report::new(Outcome::merge_survivors(vec![first]).unwrap()).to_string();
        assert!(
            text.contains("3 of 4 devices, 75.0%") && text.contains("1 slices were lost"),
            "{text}"
        );
        assert!(Outcome::merge_survivors(vec![slice(1, 1)]).is_err());
    }

    #[test]
    fn a_run_that_compared_under_98_percent_of_its_devices_fails() {
        for (compared, passes) in [(0, false), (9799, false), (9800, true)] {
            let counters = [(Counter::ComparedDevices, compared)].into();
            let report = Report::new(Outcome { planned_devices: 10_000, counters, ..slice(0, 1) });
            assert_eq!(report.passed, passes);
            assert_eq!(report.to_string().contains("needs 98%"), !passes);
        }
    }

    #[test]
    fn a_missing_or_repeated_slice_is_refused() {
        assert!(Outcome::merge(vec![slice(0, 1)]).is_err());
        assert!(Outcome::merge(vec![slice(0, 1), slice(0, 1)]).is_err());
    }
}
