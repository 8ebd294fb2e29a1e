//! Where a command waits, from its decision until its store hears that it is ordered.

use std::{collections::BTreeMap, fmt, ops::Range, time::Duration};

use halyard_model::{CommitRecord, Record};
use itertools::Itertools;

use crate::network::Time;

/// Each is named after what has just happened. A command may skip some.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Decided,
    Proposed,
    Replicated,
    LeftStore,
    AtLowerRelay,
    LeftLowerRelay,
    AtTopRelay,
    LeftTopRelay,
    AtLog,
    RoundBegan,
    Ordered,
    Answered,
}

#[derive(Default)]
pub struct Stages {
    /// By partition and number, when each stage was first reached.
    under_way: BTreeMap<(u16, u64), BTreeMap<Stage, Time>>,
    /// Of the commands that count, how long each waited for a stage.
    waits: BTreeMap<Stage, Vec<Duration>>,
    totals: Vec<Duration>,
}

impl Stages {
    pub fn note(&mut self, commit: &CommitRecord, stage: Stage, now: Time) {
        let key = (commit.partition.0, commit.commit.0);
        if stage == Stage::Decided {
            self.under_way.insert(key, BTreeMap::new());
        }
        self.under_way.get_mut(&key).map(|times| times.entry(stage).or_insert(now));
    }

    pub fn note_all(&mut self, records: &[Record], stage: Stage, now: Time) {
        for record in records {
            if let Record::Commit(commit) = record {
                self.note(commit, stage, now);
            }
        }
    }

    /// It counts if it was decided in the `steady` time.
    pub fn answer(&mut self, commit: &CommitRecord, steady: &Range<Time>, now: Time) {
        self.note(commit, Stage::Answered, now);
        let times = self.under_way.remove(&(commit.partition.0, commit.commit.0));
        let Some(times) = times.filter(|it| steady.contains(&it[&Stage::Decided])) else { return };
        self.totals.push(now - times[&Stage::Decided]);
        for ((_, before), (stage, at)) in times.into_iter().tuple_windows() {
            self.waits.entry(stage).or_default().push(at.saturating_sub(before));
        }
    }

    /// On average over all commands, with those that skipped it.
    pub fn wait_for(&self, stage: Stage) -> Duration {
        let waits = self.waits.get(&stage).into_iter().flatten();
        waits.sum::<Duration>() / self.totals.len().max(1) as u32
    }

    /// So many percent of commands took no longer.
    pub fn total(&self, percent: usize) -> Duration {
        let place = self.totals.len().saturating_sub(1) * percent / 100;
        self.totals.iter().copied().sorted().nth(place).unwrap_or_default()
    }
}

/// The mean wait for each stage in ms, and in brackets the percentage that waited over 10 ms for it.
impl fmt::Display for Stages {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let count = self.totals.len().max(1);
        let mean = |all: &[Duration]| all.iter().sum::<Duration>() / count as u32;
        let (p50, p99) = (self.total(50), self.total(99));
        write!(f, "commands: mean {:.1?}, p50 {p50:.0?}, p99 {p99:.0?}", mean(&self.totals))?;
        self.waits.iter().try_for_each(|(stage, waits)| {
            let long = waits.iter().filter(|it| it.as_millis() >= 10).count() * 100 / count;
            write!(f, ", {stage:?} {:.1} ({long}%)", mean(waits).as_secs_f64() * 1e3)
        })
    }
}
