//! The times when this slice stood still, which must not count against the server.
//!
//! A simulator that plays alone has no such excuse: the server may have starved it, on the same machine.

use std::{ops::Range, sync::Arc};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::world::World;
use crate::{
    clock::{self, Micros},
    workload::{Series, Slice},
};

/// Lateness up to this is part of every latency.
const SHORTEST_STALL: Micros = 100_000;
const PROBE_INTERVAL: Micros = 10_000;

pub struct Stalls {
    are_excused: bool,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    past: Vec<Range<Micros>>,
    /// After a stall, a device's task may run before the probe has noted it.
    probe_due: Option<Micros>,
}

impl Stalls {
    pub fn new(slice: Slice) -> Self {
        Self { are_excused: slice.count > 1, record: Mutex::default() }
    }

    /// Whether the server is not to blame for this wait of the slice's own.
    pub fn excuse(&self, wait: &Range<Micros>) -> bool {
        self.are_excused && wait.end > wait.start + SHORTEST_STALL
    }

    /// How long before `end` one must go back for this slice to have run for `wanted`.
    pub fn stretch(&self, wanted: Micros, end: Micros) -> Micros {
        let record = self.record.lock();
        let present = record.probe_due.map(|due| due..end).filter(|it| self.excuse(it));
        let stalls = present.iter().chain(record.past.iter().rev());
        let mut length = wanted;
        for stall in stalls.skip_while(|stall| stall.start >= end) {
            if stall.end + length <= end {
                break;
            }
            length += stall.end.min(end) - stall.start;
        }
        length
    }
}

/// Measures how long a ready task waits for a thread, as every device's task must.
pub async fn probe(world: Arc<World>, end: Micros) -> Result<()> {
    let mut due = clock::now() + PROBE_INTERVAL;
    while due < end {
        sleep(clock::until(due)).await;
        world.stats.local().time_since(Series::Lateness, due);
        let (now, mut record) = (clock::now(), world.stalls.record.lock());
        record.past.extend(Some(due..now).filter(|it| world.stalls.excuse(it)));
        due = now + PROBE_INTERVAL;
        record.probe_due = (due < end).then_some(due);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_stalls_within_the_wait_lengthen_it() {
        let span = |from: f64, to: f64| clock::micros(from)..clock::micros(to);
        let past = vec![span(1.0, 2.0), span(6.0, 7.5), span(8.5, 9.0), span(20.0, 21.0)];
        let stalls = Stalls::new(Slice { index: 0, count: 2 });
        *stalls.record.lock() = Record { past, probe_due: Some(clock::micros(30.0)) };
        let stretched =
            |end| clock::seconds(stalls.stretch(clock::micros(2.0), clock::micros(end)));
        assert_eq!([5.0, 9.75, 19.0, 30.05, 33.0].map(stretched), [2.0, 4.0, 2.0, 2.0, 5.0]);
    }

    #[test]
    fn a_simulator_that_plays_alone_has_no_excuse() {
        let [limit, end] = [2.0, 33.0].map(clock::micros);
        let stalls = Stalls::new(Slice { index: 0, count: 1 });
        stalls.record.lock().probe_due = Some(clock::micros(30.0));
        assert!(stalls.stretch(limit, end) == limit && !stalls.excuse(&(0..end)));
    }
}
