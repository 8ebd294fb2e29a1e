//! The report that people and scripts read: verdicts, percentiles and costs.

use std::{collections::BTreeMap, fmt};

use itertools::Itertools;
use serde::Serialize;

use super::{
    Breaches, Counter, Counters, Outcome, RoleUsage, Second, ServerUsage, headlines::Headlines,
    phase::PhaseReport, table::Table, transfer::TransferReport,
};
use crate::checks::Promise;

/// Beyond this, the latencies say more about the simulator than about the server.
const SATURATED_LOAD: f64 = 0.9;

#[derive(Serialize)]
pub struct Report {
    pub passed: bool,
    violations: BTreeMap<Promise, Breaches>,
    unfinished: Breaches,
    given_up: Breaches,
    lost_slices: usize,
    planned_devices: u64,
    /// Of those, rounded down.
    compared_percent: f64,
    compared_enough: bool,
    seconds: f64,
    deliveries_per_s: f64,
    counters: Counters,
    most_tips: usize,
    pub(super) latencies: Table,
    phases: Vec<PhaseReport>,
    headlines: Headlines,
    bulk_changes: BTreeMap<String, TransferReport>,
    pub(super) by_second: BTreeMap<u64, Second>,
    server: Option<ServerCost>,
    simulator_cpu_us_per_delivery: f64,
    /// Reasons not to trust the latencies.
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct ServerCost {
    cores: f64,
    cpu_us_per_delivery: f64,
    peak_mib: u64,
    kib_per_parked_poll: f64,
    roles: BTreeMap<String, RoleUsage>,
}

impl Report {
    pub fn new(outcome: Outcome) -> Self {
        let latencies = Table::new(&outcome.latencies);
        let at_least_one = |counter| outcome.counters.get(&counter).map_or(1, |&n| n.max(1)) as f64;
        let (deliveries, devices) =
            (at_least_one(Counter::Deliveries), at_least_one(Counter::Devices));

        let mut warnings = Vec::from_iter(latencies.lateness_warning());
        if outcome.simulator_load > SATURATED_LOAD {
            let percent = outcome.simulator_load * 100.0;
            warnings.push(format!("the simulator was saturated, using {percent:.0}% of its cores"));
        }
        let cost = |usage: &ServerUsage| ServerCost {
            cores: usage.cpu_s / outcome.seconds,
            cpu_us_per_delivery: usage.cpu_s * 1e6 / deliveries,
            peak_mib: usage.peak_bytes >> 20,
            kib_per_parked_poll: usage.parked_bytes as f64 / 1024.0 / devices,
            roles: usage.roles.clone(),
        };
        let breaches = |promise| outcome.violations.get(&promise).cloned().unwrap_or_default();
        Self {
            lost_slices: outcome.slices.first().map_or(0, |it| it.count - outcome.slices.len()),
            planned_devices: outcome.planned_devices,
            compared_percent: outcome.compared_per_mille() as f64 / 10.0,
            compared_enough: outcome.has_compared_enough(),
            passed: outcome.has_passed() && outcome.has_compared_enough(),
            violations: Promise::ALL.map(|promise| (promise, breaches(promise))).into(),
            seconds: outcome.seconds,
            deliveries_per_s: deliveries / outcome.seconds,
            most_tips: outcome.most_tips,
            server: outcome.server.as_ref().map(cost),
            simulator_cpu_us_per_delivery: outcome.simulator_cpu_s * 1e6 / deliveries,
            phases: PhaseReport::all(&outcome),
            headlines: Headlines::new(&outcome),
            bulk_changes: (outcome.transfers.into_iter())
                .map(|(change, transfer)| (change, transfer.report(outcome.link_mb_s)))
                .collect(),
            unfinished: outcome.unfinished,
            given_up: outcome.given_up,
            counters: outcome.counters,
            by_second: outcome.by_second,
            latencies,
            warnings,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.phases.iter().try_for_each(|phase| writeln!(f, "{phase}"))?;
        for (promise, Breaches { count, examples }) in &self.violations {
            let verdict = if *count == 0 { "kept".into() } else { format!("BROKEN {count} times") };
            writeln!(f, "{:<10} {verdict}", format!("{promise:?}"))?;
            examples.iter().try_for_each(|example| writeln!(f, "           {example}"))?;
        }

        writeln!(f, "\n{}", self.latencies)?;
        self.bulk_changes.iter().try_for_each(|(name, it)| writeln!(f, "{name}: {it}\n"))?;
        let tips = (self.most_tips > 0).then(|| format!("{} tips at most", self.most_tips));
        let counts = self.counters.iter().map(|(counter, count)| counter.phrase(*count));
        for mut line in &counts.chain(tips).chunks(5) {
            writeln!(f, "{}", line.join(", "))?;
        }
        writeln!(f, "\n{:.0} deliveries/s over {:.1} s", self.deliveries_per_s, self.seconds)?;
        if let Some(ServerCost {
            cores,
            cpu_us_per_delivery,
            peak_mib,
            kib_per_parked_poll,
            roles,
        }) = &self.server
        {
            writeln!(
                f,
                "Server: {cores:.1} cores, {cpu_us_per_delivery:.1} µs a delivery, {peak_mib} MiB at \
                 most, {kib_per_parked_poll:.1} KiB a parked poll"
            )?;
            for (role, RoleUsage { cores, busiest_cores, largest_mib }) in roles {
                let node = format!("{busiest_cores:.2} cores and {largest_mib} MiB");
                writeln!(f, "  {role:<6} {cores:.2} cores; at most {node} a node")?;
            }
        }
        writeln!(f, "Simulator: {:.1} µs a delivery", self.simulator_cpu_us_per_delivery)?;
        write!(f, "\n{}", self.headlines)?;
        let compared = self.counters.get(&Counter::ComparedDevices).copied().unwrap_or_default();
        let (devices, percent) = (self.planned_devices, self.compared_percent);
        writeln!(
            f,
            "The closing comparison ran on {compared} of {devices} devices, {percent:.1}%."
        )?;
        if !self.compared_enough {
            writeln!(f, "A run needs {}% to pass.", Outcome::LEAST_COMPARED_PERCENT)?;
        }
        if let count @ 1.. = self.lost_slices {
            writeln!(
                f,
                "{count} slices were lost, with their figures and their share of the load."
            )?;
        }
        if self.warnings.is_empty() {
            writeln!(f, "Over the whole run, the simulator was neither late nor saturated.")?;
        }
        for warning in &self.warnings {
            writeln!(f, "Do not trust these latencies: {warning}.")?;
        }
        if let Breaches { count: count @ 1.., examples } = &self.unfinished {
            writeln!(f, "{count} slices ended early:\n  {}", examples.join("\n  "))?;
        }
        if let Breaches { count: count @ 1.., examples } = &self.given_up {
            writeln!(f, "{count} requests were given up:\n  {}", examples.join("\n  "))?;
        }
        writeln!(f, "{}", if self.passed { "Every promise was kept." } else { "FAILED" })
    }
}
