//! A bulk change's bytes, timed against what the busiest machine's link needs for its share.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use crate::clock::{Micros, seconds};

/// The responses that carried one bulk change, in bytes as they were sent.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Transfer {
    /// By the index of the URL.
    by_worker: BTreeMap<usize, u64>,
    most_in_a_slice: u64,
    /// The latest moment known to be before the commit.
    from: Micros,
    last_began: Micros,
    until: Micros,
}

#[derive(Serialize)]
pub(super) struct TransferReport {
    mb: f64,
    busiest_worker_mb: f64,
    busiest_slice_mb: f64,
    link_mb_s: f64,
    wire_s: f64,
    last_began_s: f64,
    took_s: f64,
}

impl Transfer {
    pub fn of_one(worker: usize, bytes: u64, [from, last_began, until]: [Micros; 3]) -> Self {
        Self {
            by_worker: [(worker, bytes)].into(),
            most_in_a_slice: bytes,
            from,
            last_began,
            until,
        }
    }

    pub fn add_in_slice(&mut self, mut more: Self) {
        more.most_in_a_slice += self.most_in_a_slice;
        self.add_slice(more);
    }

    pub(super) fn add_slice(&mut self, more: Self) {
        for (worker, bytes) in more.by_worker {
            *self.by_worker.entry(worker).or_default() += bytes;
        }
        self.most_in_a_slice = self.most_in_a_slice.max(more.most_in_a_slice);
        self.last_began = self.last_began.max(more.last_began);
        (self.from, self.until) = (self.from.max(more.from), self.until.max(more.until));
    }

    pub(super) fn report(&self, link_mb_s: f64) -> TransferReport {
        let mb = |bytes: u64| bytes as f64 / 1e6;
        let busiest_worker = self.by_worker.values().copied().max().unwrap_or_default();
        TransferReport {
            mb: mb(self.by_worker.values().sum()),
            busiest_worker_mb: mb(busiest_worker),
            busiest_slice_mb: mb(self.most_in_a_slice),
            link_mb_s,
            wire_s: mb(busiest_worker.max(self.most_in_a_slice)) / link_mb_s,
            last_began_s: seconds(self.last_began.saturating_sub(self.from)),
            took_s: seconds(self.until.saturating_sub(self.from)),
        }
    }
}

impl fmt::Display for TransferReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            mb,
            busiest_worker_mb,
            busiest_slice_mb,
            link_mb_s,
            wire_s,
            last_began_s,
            took_s,
        } = self;
        write!(
            f,
            "{mb:.1} MB, at most {busiest_worker_mb:.1} from a worker and {busiest_slice_mb:.1} to a \
             slice.\n  A link of {link_mb_s} MB/s needs {wire_s:.3} s. The last response began \
             {last_began_s:.3} s after the commit, and the last ended after {took_s:.3} s, which is \
             {:.1} times the link's.",
            took_s / wire_s
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wire_time_is_the_busiest_links_and_the_run_counts_from_the_commit() {
        let mut first = Transfer::of_one(0, 3_000_000, [2_000_000, 2_500_000, 3_000_000]);
        first.add_in_slice(Transfer::of_one(1, 1_000_000, [2_000_000, 3_500_000, 4_000_000]));
        assert_eq!(first.report(2.0).wire_s, 2.0);
        first.add_slice(Transfer::of_one(0, 3_000_000, [1_000_000, 3_000_000, 5_000_000]));
        let report = first.report(2.0);
        assert_eq!((report.mb, report.wire_s, report.took_s), (7.0, 3.0, 3.0));
        assert_eq!(report.last_began_s, 1.5);
    }
}
