//! The newest stretch of the log, in memory, and the frontier at its end.
//!
//! The log, a relay and a worker each keep one. It is bounded, so a reader that is too far behind
//! is told so and starts again from a frontier.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use halyard_model::{Epoch, Frontier, MapChange, Position, Record, ReignKind};

use crate::packets::{Mark, Run, Stretch, bytes_of};

/// About 20 s of the peak load in `workloads/tern.toml`.
const KEPT_BYTES: usize = 32 << 20;
/// Keeps a reader that is catching up from filling its connection.
const PACKET_BYTES: usize = 1 << 20;
/// At least 15 s of them. A node that has missed more gets the whole map.
const KEPT_MAP_CHANGES: usize = 64;

pub struct Tail {
    pub frontier: Arc<Frontier>,
    /// When records last arrived, or word that there are none.
    pub heard_at: Instant,
    /// The log lacks records that this tail has, and so is not followed.
    pub is_ahead_of_log: bool,
    /// Those came from a log that was not sure of its disks, and none is a commit. So they show no
    /// loss, and the node may forget them by restarting.
    pub may_be_dropped: bool,
    /// Whatever was ordered before this moment has arrived.
    whole_at: Instant,
    runs: VecDeque<Kept>,
    bytes: usize,
    map_changes: VecDeque<Arc<MapChange>>,
}

pub struct Kept {
    /// The position just before the run.
    before: Position,
    bytes: usize,
    /// None of the records is older, however late they came.
    pub ordered_after: Instant,
    pub run: Run,
}

impl Tail {
    /// One that has no frontier yet.
    pub fn new(now: Instant) -> Self {
        Self {
            frontier: Arc::new(Frontier::new(Epoch::default(), Arc::default())),
            heard_at: now,
            is_ahead_of_log: false,
            may_be_dropped: false,
            whole_at: now,
            runs: VecDeque::new(),
            bytes: 0,
            map_changes: VecDeque::new(),
        }
    }

    /// `None` until it has a frontier.
    pub fn mark(&self) -> Option<Mark> {
        (self.frontier.map.version > 0).then(|| Mark::from(&*self.frontier))
    }

    /// Jumps to `frontier`, forgetting all records.
    pub fn restart(&mut self, frontier: Arc<Frontier>) {
        *self = Self { frontier, whole_at: self.whole_at, ..Self::new(self.heard_at) };
    }

    /// Adds `runs`, which lead from the present frontier to `frontier`.
    pub fn extend(&mut self, runs: Vec<Run>, frontier: Arc<Frontier>) {
        let end = self.keep(self.frontier.position, runs);
        assert_eq!(end, frontier.position, "the records do not lead to the frontier");
        self.frontier = frontier;
    }

    fn keep(&mut self, mut before: Position, runs: Vec<Run>) -> Position {
        for run in runs.into_iter().filter(|run| !run.is_empty()) {
            for record in &run[..] {
                if let Record::MapChange(change) = record {
                    self.map_changes.push_back(change.clone());
                }
            }
            let (bytes, after) = (bytes_of(&run), Position(before.0 + run.len() as u64));
            self.runs.push_back(Kept { before, bytes, ordered_after: self.whole_at, run });
            (self.bytes, before) = (self.bytes + bytes, after);
        }
        self.map_changes.drain(..self.map_changes.len().saturating_sub(KEPT_MAP_CHANGES));
        while self.bytes > KEPT_BYTES
            && let Some(oldest) = self.runs.pop_front()
        {
            self.bytes -= oldest.bytes;
        }
        before
    }

    /// Takes in what a source sent.
    pub(crate) fn take(&mut self, stretch: Stretch, now: Instant) {
        match stretch {
            Stretch::After(mark, _) if Some(mark) != self.mark() => return,
            Stretch::After(_, runs) => {
                let runs = Vec::from_iter(runs.into_iter().map(|sifted| sifted.run));
                let mut frontier = (*self.frontier).clone();
                runs.iter().flat_map(|run| &run[..]).for_each(|record| frontier.follow(record));
                self.extend(runs, Arc::new(frontier));
            }
            // Within an epoch, caches and the map rely on positions never being used again.
            Stretch::Restart(_, frontier)
                if frontier.epoch == self.frontier.epoch
                    && self.mark().is_some_and(|mark| !mark.fits(&frontier)) =>
            {
                self.is_ahead_of_log = true;
                self.may_be_dropped = self.frontier.reign_kind != ReignKind::Ordinary
                    && frontier.has_commits_of(&self.frontier);
                return;
            }
            Stretch::Restart(runs, frontier) => {
                let records: usize = runs.iter().map(|run| run.len()).sum();
                let before = Position(frontier.position.0 - records as u64);
                self.restart(frontier);
                self.keep(before, runs);
            }
        }
        (self.heard_at, self.is_ahead_of_log, self.may_be_dropped) = (now, false, false);
    }

    /// Takes in the answer to an ask that was made at `asked`.
    pub(crate) fn confirm(&mut self, mark: Mark, asked: Instant, now: Instant) {
        if mark.is_reached_by(&self.frontier) {
            (self.whole_at, self.heard_at) = (asked, now);
        }
    }

    /// `None` if this tail does not go back to `mark`, or is of another history.
    pub fn after(&self, mark: Mark) -> Option<impl Iterator<Item = &Kept>> {
        let first = match mark.position < self.frontier.position {
            _ if !mark.fits(&self.frontier) => return None,
            true => self.runs.binary_search_by_key(&mark.position, |kept| kept.before).ok()?,
            false => self.runs.len(),
        };
        Some(self.runs.range(first..))
    }

    /// As much as one packet takes, with its weight and the mark at its end.
    pub(crate) fn packet_after(&self, mark: Mark) -> Option<(Vec<Run>, usize, Mark)> {
        let (runs, bytes) = packet_of(self.after(mark)?);
        let position = Position(runs.iter().fold(mark.position.0, |at, run| at + run.len() as u64));
        Some((runs, bytes, Mark { era: self.frontier.era_at(position), position }))
    }

    pub(crate) fn newest_packet(&self) -> (Vec<Run>, usize) {
        let (mut runs, bytes) = packet_of(self.runs.iter().rev());
        runs.reverse();
        (runs, bytes)
    }

    /// Oldest first. `None` if some of those after `version` are no longer kept.
    pub fn map_changes_after(&self, version: u64) -> Option<Vec<Arc<MapChange>>> {
        let missed = self.map_changes.iter().filter(|change| change.version > version);
        let missed: Vec<_> = missed.cloned().collect();
        (missed.len() as u64 == self.frontier.map.version.saturating_sub(version)).then_some(missed)
    }
}

fn packet_of<'a>(mut kept: impl Iterator<Item = &'a Kept>) -> (Vec<Run>, usize) {
    let (mut runs, mut bytes) = (Vec::new(), 0);
    while bytes < PACKET_BYTES
        && let Some(next) = kept.next()
    {
        bytes += next.bytes;
        runs.push(next.run.clone());
    }
    (runs, bytes)
}

#[cfg(test)]
mod tests;
