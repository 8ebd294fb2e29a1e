//! The report that people and scripts read: verdicts, percentiles and costs.

use std::{collections::BTreeMap, fmt};

use itertools::Itertools;
use serde::Serialize;

use super::{Breaches, Buckets, Counter, Latencies, Outcome, RoleUsage, Second, ServerUsage};
use crate::{checks::Promise, workload::Series};

/// Beyond these, the latencies say more about the simulator than about the server.
const LATE_P99_MS: f64 = 10.0;
const SATURATED_LOAD: f64 = 0.9;

#[derive(Serialize)]
pub struct Report {
    pub passed: bool,
    violations: BTreeMap<Promise, Breaches>,
    seconds: f64,
    deliveries_per_s: f64,
    counters: BTreeMap<Counter, u64>,
    most_tips: usize,
    pub(super) latencies: Vec<Row>,
    pub(super) by_second: BTreeMap<u64, Second>,
    server: Option<ServerCost>,
    simulator_cpu_us_per_delivery: f64,
    /// Reasons not to trust the latencies.
    warnings: Vec<String>,
}

#[derive(Serialize)]
pub(super) struct Row {
    #[serde(skip)]
    pub series: Series,
    /// Milliseconds, by how many nines the percentile has: 1 is p90 and 2 is p99.
    #[serde(skip)]
    pub curve: Vec<(f64, f64)>,
    pub name: String,
    count: u64,
    p50_ms: f64,
    p90_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    first_byte_max_ms: f64,
}

#[derive(Serialize)]
struct ServerCost {
    cores: f64,
    cpu_us_per_delivery: f64,
    peak_mib: u64,
    kib_per_parked_poll: f64,
    roles: BTreeMap<String, RoleUsage>,
}

impl Row {
    fn new(parts: &[Latencies]) -> Self {
        let to_end: Buckets =
            parts.iter().flat_map(|part| &part.to_end).copied().sorted().collect();
        let count = to_end.iter().map(|bucket| bucket.1).sum();
        let quantile_ms = |share: f64| {
            let mut seen = 0;
            let reached = to_end.iter().find(|bucket| {
                seen += bucket.1;
                seen as f64 >= share * count as f64
            });
            reached.map_or(0.0, |bucket| bucket.0 as f64 / 1e3)
        };
        let first_bytes = parts.iter().flat_map(|part| &part.to_first_byte);
        Self {
            series: parts[0].series,
            name: parts[0].label.clone(),
            curve: (1..=40)
                .map(|step| f64::from(step) / 10.0)
                .map(|nines| (nines, quantile_ms(1.0 - 0.1_f64.powf(nines))))
                .collect(),
            count,
            p50_ms: quantile_ms(0.5),
            p90_ms: quantile_ms(0.9),
            p99_ms: quantile_ms(0.99),
            max_ms: quantile_ms(1.0),
            first_byte_max_ms: first_bytes.max().map_or(0.0, |bucket| bucket.0 as f64 / 1e3),
        }
    }
}

impl Report {
    pub fn new(mut outcome: Outcome) -> Self {
        outcome.latencies.sort_by_key(|part| part.series);
        let latencies = outcome.latencies.chunk_by(|a, b| a.series == b.series).map(Row::new);
        let latencies = latencies.collect_vec();
        let at_least_one = |counter| outcome.counters.get(&counter).map_or(1, |&n| n.max(1)) as f64;
        let (deliveries, devices) =
            (at_least_one(Counter::Deliveries), at_least_one(Counter::Devices));

        let mut warnings = Vec::new();
        let lateness = latencies.iter().find(|row| row.series == Series::Lateness);
        if let Some(Row { p99_ms, .. }) = lateness.filter(|row| row.p99_ms > LATE_P99_MS) {
            warnings.push(format!("the simulator was late, by {p99_ms:.0} ms at p99"));
        }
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
            passed: outcome.violation_count() == 0,
            violations: Promise::ALL.map(|promise| (promise, breaches(promise))).into(),
            seconds: outcome.seconds,
            deliveries_per_s: deliveries / outcome.seconds,
            most_tips: outcome.most_tips,
            server: outcome.server.as_ref().map(cost),
            simulator_cpu_us_per_delivery: outcome.simulator_cpu_s * 1e6 / deliveries,
            counters: outcome.counters,
            by_second: outcome.by_second,
            latencies,
            warnings,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, Breaches { count, examples }) in &self.violations {
            let verdict = if *count == 0 { "kept".into() } else { format!("BROKEN {count} times") };
            writeln!(f, "{:<10} {verdict}", format!("{promise:?}"))?;
            examples.iter().try_for_each(|example| writeln!(f, "           {example}"))?;
        }

        let titles =
            ["count", "p50", "p90", "p99", "max", "1st byte"].map(|title| format!("{title:>9}"));
        writeln!(f, "\n{:<36} {}", "Milliseconds", titles.join(" "))?;
        for row in &self.latencies {
            let times = [row.p50_ms, row.p90_ms, row.p99_ms, row.max_ms, row.first_byte_max_ms];
            let times = times.map(|ms| format!("{ms:>9.1}")).join(" ");
            writeln!(f, "{:<36} {:>9} {times}", row.name, row.count)?;
        }

        writeln!(f)?;
        let tips = (self.most_tips > 0).then(|| format!("{} tips at most", self.most_tips));
        let counts = self.counters.iter().map(|(counter, count)| {
            let name = serde_json::json!(counter);
            format!("{count} {}", name.as_str().unwrap_or_default().replace('_', " "))
        });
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
        for warning in &self.warnings {
            writeln!(f, "Do not trust these latencies: {warning}.")?;
        }
        writeln!(f, "{}", if self.passed { "Every promise was kept." } else { "FAILED" })
    }
}
