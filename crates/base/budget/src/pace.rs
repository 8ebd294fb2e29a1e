//! How much work a queue may start. No IO and no clock.
//!
//! The runtime takes ready tasks in order, so Raft, the feed and a woken poll come soon only if few
//! other tasks are ready. A queue therefore starts only a *quota* of work, and then sends a *probe*
//! through the line in which that work waits. The probe's return ends the *round*, and the next quota starts.
//!
//! On a node with time to spare a round takes microseconds, so nothing waits while a thread is idle.
//! On a full one, work starts exactly as quickly as it gets done. No rate is set and nothing is
//! remembered, so a node that its host has stalled goes on at full speed.
//!
//! Most of a write's cost comes later, in the polls that it wakes. Those wait in a list of their own,
//! and may wait long, because an answer then tells of more writes at the same cost. The quota shrinks as that list grows.
//!
//! Time spent waiting for another node never counts. So a dead partition, a slow link or a silent
//! server holds back nothing here.

use std::time::Duration;

use tokio::time::Instant;

use crate::Throughput;

/// Units of work in a round, for each thread. They take a few milliseconds, which others then wait.
const FULL_QUOTA: f64 = 32.0;
/// A worker's polls are mostly woken by other workers' writes, so it gains little by starting none.
const LEAST_QUOTA: f64 = 2.0;
/// Woken polls may wait for this long without effect. Each further step halves the quota.
const ANSWERS_SLACK: Duration = Duration::from_millis(200);
const ANSWERS_STEP: Duration = Duration::from_millis(100);

pub struct Pace {
    /// How long a poll that is woken now will wait for its answer.
    pub answers_wait: Duration,
    threads: u32,
    /// Units of work since the last round ended.
    started: u32,
    /// When the probe under way was sent.
    probe: Option<Instant>,
    rounds: Throughput,
}

impl Pace {
    pub fn new(threads: u32) -> Self {
        let (answers_wait, started, probe, rounds) = Default::default();
        Self { answers_wait, threads, started, probe, rounds }
    }

    fn quota(&self) -> u32 {
        let steps = self.answers_wait.saturating_sub(ANSWERS_SLACK).div_duration_f64(ANSWERS_STEP);
        (FULL_QUOTA / steps.exp2()).max(LEAST_QUOTA) as u32 * self.threads
    }

    /// Large work starts like any other. It is then the last of its round, and makes that long.
    pub fn has_room(&self) -> bool {
        self.started < self.quota()
    }

    pub fn spend(&mut self, work: u32) {
        self.started = self.started.saturating_add(work);
    }

    /// How long it would take to start so much work, going by the last few rounds.
    pub fn time_for(&self, work: f64) -> Duration {
        self.rounds.time_for(work)
    }

    /// For how long the round under way has lasted.
    pub fn round_so_far(&self, now: Instant) -> Duration {
        self.probe.map_or(Duration::ZERO, |sent| now - sent)
    }

    /// Whether the caller must now send a probe, and then [end the round](Self::end_round). It leaves
    /// before the quota is spent, so that on a quiet node it is back before anybody has to wait.
    pub fn begins_probe(&mut self, now: Instant) -> bool {
        let is_due = self.probe.is_none() && self.started > self.quota() / 2;
        if is_due {
            self.probe = Some(now);
        }
        is_due
    }

    pub fn end_round(&mut self, now: Instant) {
        let took = self.round_so_far(now);
        self.rounds.note(std::mem::take(&mut self.started), took);
        self.probe = None;
    }
}
