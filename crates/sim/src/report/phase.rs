//! One phase's part of the report.

use std::fmt;

use itertools::Itertools;
use serde::Serialize;

use super::{Counter, Counters, Outcome, PhaseTotals, table::Table};

#[derive(Serialize)]
pub(super) struct PhaseReport {
    name: String,
    seconds: f64,
    writes_per_s: f64,
    goodput_per_s: f64,
    dropped_per_s: f64,
    shard_moves: u64,
    /// Of the balancer, the fronts and the roll call.
    incidents: Counters,
    deliveries_per_s: f64,
    responses_per_s: f64,
    pushes_per_s: f64,
    federated_per_s: f64,
    /// Those found during the phase.
    violations: u64,
    /// Of what was scheduled during the phase.
    latencies: Table,
    warning: Option<String>,
}

impl PhaseReport {
    pub fn all(outcome: &Outcome) -> Vec<Self> {
        let report = |(index, PhaseTotals { name, seconds, counters }): (usize, &PhaseTotals)| {
            let count = |counter| counters.get(&counter).copied().unwrap_or_default();
            let latencies =
                Table::new(outcome.latencies.iter().filter(|part| part.phase == Some(index)));
            let incidents = counters.range(Counter::MarkDowns..=Counter::Absences);
            Self {
                name: name.clone(),
                seconds: *seconds,
                writes_per_s: count(Counter::Writes) as f64 / seconds,
                goodput_per_s: count(Counter::GoodWrites) as f64 / seconds,
                dropped_per_s: count(Counter::DroppedWrites) as f64 / seconds,
                shard_moves: count(Counter::ShardMoves),
                incidents: incidents.map(|(counter, count)| (*counter, *count)).collect(),
                deliveries_per_s: count(Counter::Deliveries) as f64 / seconds,
                responses_per_s: count(Counter::Responses) as f64 / seconds,
                pushes_per_s: count(Counter::Pushes) as f64 / seconds,
                federated_per_s: count(Counter::FederatedEvents) as f64 / seconds,
                violations: count(Counter::Violations),
                warning: latencies.lateness_warning(),
                latencies,
            }
        };
        let played = outcome.phases.iter().enumerate().filter(|(_, phase)| phase.seconds > 0.0);
        played.map(report).collect()
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, seconds, writes_per_s, deliveries_per_s, responses_per_s, .. } = self;
        writeln!(
            f,
            "Phase \"{name}\", {seconds:.0} s: {writes_per_s:.0} writes/s ({:.0} goodput), {:.0} dropped/s, \
             {deliveries_per_s:.0} deliveries/s in {responses_per_s:.0} responses/s, \
             {} shards moved, {} violations",
            self.goodput_per_s, self.dropped_per_s, self.shard_moves, self.violations
        )?;
        if !self.incidents.is_empty() {
            let counts = self.incidents.iter().map(|(counter, count)| counter.phrase(*count));
            writeln!(f, "Balancer: {}", counts.format(", "))?;
        }
        write!(f, "{}", self.latencies)?;
        self.warning.iter().try_for_each(|why| writeln!(f, "Do not trust these latencies: {why}."))
    }
}
