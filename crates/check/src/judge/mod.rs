//! Judges a record against the promises in `docs/promises.md`. No IO happens here.

mod bridges;
mod containment;
mod delayed;
mod device_lists;
mod federation;
mod filters;
mod history;
mod logins;
mod notes;
mod one_time_keys;
mod polls;
mod purges;
mod reads_at_tokens;
mod restore;
#[cfg(test)]
mod tests;
mod timelines;
mod timing;
mod typing;
mod values;
mod whole_answers;

use std::fmt;

use serde::{Deserialize, Serialize};
pub use timing::{Times, Worst};

use crate::record::{Micros, NEVER, Record, Severity};

/// One fault tends to spoil every later poll, so only the first few of each kind are kept.
const KEPT_PER_PROMISE: usize = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Durable,
    /// The part of Durable that says that a retry has no second effect.
    Once,
    NeverLate,
    Exact,
    Fresh,
    Monotonic,
    Ordered,
    Private,
    /// Once faults end, everything is answered.
    Recovers,
    Prompt,
    WritesResume,
    Takeover,
    /// An operator's restart loses no poll. A starved machine can, so this counts as a time bound.
    KeepsPolls,
    /// A partition without a majority holds up nobody else.
    Contained,
    /// The archive is at most 10 s behind.
    Archived,
}

impl Promise {
    pub fn is_time_bound(self) -> bool {
        matches!(
            self,
            Self::Prompt
                | Self::WritesResume
                | Self::Takeover
                | Self::KeepsPolls
                | Self::Contained
                | Self::Archived
        )
    }
}

#[derive(Debug, Clone, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub violations: Vec<Violation>,
    pub writes: usize,
    pub polls: usize,
    pub times: Times,
}

impl Verdict {
    fn broken(&mut self, promise: Promise, evidence: impl fmt::Display) {
        let earlier = self.violations.iter().filter(|violation| violation.promise == promise);
        if earlier.count() < KEPT_PER_PROMISE {
            self.violations.push(Violation { promise, evidence: evidence.to_string() });
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} writes, {} polls\n{}", self.writes, self.polls, self.times)?;
        self.violations.iter().try_for_each(|v| writeln!(f, "{:?}: {}", v.promise, v.evidence))
    }
}

pub fn judge(record: &Record) -> Verdict {
    let mut verdict = Verdict {
        writes: record.writes().count(),
        polls: record.readers.iter().map(|reader| reader.polls.len()).sum(),
        ..Verdict::default()
    };
    for breakdown in &record.breakdowns {
        verdict.broken(Promise::Recovers, breakdown);
    }
    for (span, name) in &record.hung {
        let mut cuts = record.outages.iter().filter(|outage| outage.severity == Severity::PowerCut);
        if !cuts.any(|cut| cut.span.overlaps(*span)) {
            verdict.broken(Promise::Recovers, format!("{name} was never answered, {span:?}"));
        }
    }
    match &record.restore {
        None => judge_answers(record.clone(), NEVER, &mut verdict),
        Some(restore) => {
            let before = Record { outages: record.outages.clone(), ..restore.before.clone() };
            judge_answers(before, restore.at, &mut verdict);
            judge_answers(restore::survivors(record, restore), NEVER, &mut verdict);
            restore::judge_archive(record, restore, &mut verdict);
        }
    }
    record
        .transcripts
        .iter()
        .for_each(|transcript| whole_answers::judge(record, transcript, &mut verdict));
    for probe in record.probes.iter().filter(|probe| !probe.allowed.contains(&probe.found)) {
        verdict.broken(probe.promise, format!("{probe:?}"));
    }
    containment::judge(record, &mut verdict);
    typing::judge(record, &mut verdict);
    timing::judge(record, &mut verdict);
    verdict
}

fn judge_answers(record: Record, ended: Micros, verdict: &mut Verdict) {
    purges::judge(&record, verdict);
    let record = &purges::undone(record);
    if !record.lacks_history() {
        history::judge(record, verdict);
        federation::judge(record, verdict);
        bridges::judge(record, verdict);
    }
    delayed::judge(record, ended, verdict);
    one_time_keys::judge(record, ended, verdict);
    record.logins.iter().for_each(|login| logins::judge(login, verdict));
    polls::judge(record, verdict);
}
