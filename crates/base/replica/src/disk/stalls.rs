//! For how long the disk has not answered. It has no clock.

use std::{
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use halyard_health::{HUNG, LATE};

/// Nor does a working node take this long over anything, such as flushing or merging a group's rows.
const STALL_OF_ANY_WORK: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Stalls {
    round_began: Option<Instant>,
    /// Since when each write of rows that is held up has waited for the background threads, and each watched read has run.
    held: Vec<(Instant, Option<Reader>)>,
}

/// A thread that reads.
#[derive(Clone, PartialEq)]
pub struct Reader(Arc<Path>);

impl Reader {
    /// `None` where the system does not tell what a thread is doing.
    pub fn this_thread() -> Option<Self> {
        thread_local! {
            static OWN: Option<Reader> =
                fs::canonicalize("/proc/thread-self/status").ok().map(|it| Reader(it.into()));
        }
        OWN.with(Clone::clone)
    }

    /// One that computes, or is starved of the processor, would do no better on another node.
    fn is_blocked(&self) -> bool {
        fs::read_to_string(&self.0).is_ok_and(|status| !status.contains("\nState:\tR"))
    }
}

impl Stalls {
    pub fn begin_round(&mut self, now: Instant) {
        self.round_began = Some(now);
    }

    pub fn end_round(&mut self) {
        self.round_began = None;
    }

    pub fn hold(&mut self, since: Instant, reader: Option<Reader>) {
        self.held.push((since, reader));
    }

    pub fn release(&mut self, since: Instant, reader: Option<Reader>) {
        let ended = (since, reader);
        if let Some(place) = self.held.iter().position(|held| *held == ended) {
            self.held.swap_remove(place);
        }
    }

    /// The longest of the waits that are under way.
    pub fn waited(&self, now: Instant) -> Duration {
        let began = self.held.iter().map(|(since, _)| *since).chain(self.round_began);
        began.min().map_or(Duration::ZERO, |began| now - began)
    }

    /// The same, of the waits that are too long for a healthy disk. Writes go to all of a group's disks, so a
    /// slow one holds nothing up. Only the leader reads, so a read counts as soon as it is late.
    pub fn stall(&self, now: Instant) -> Duration {
        let is_stalled = self.round_began.is_some_and(|began| now - began >= HUNG)
            || self.waited(now) >= STALL_OF_ANY_WORK;
        let is_late = |(since, reader): &&(Instant, Option<Reader>)| {
            now - *since >= LATE && reader.as_ref().is_some_and(Reader::is_blocked)
        };
        let read = || self.held.iter().filter(is_late).map(|(since, _)| now - *since).max();
        if is_stalled { self.waited(now) } else { read().unwrap_or_default() }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;

    fn stall_after(stalls: &Stalls, start: Instant, ms: u64) -> u128 {
        stalls.stall(start + Duration::from_millis(ms)).as_millis()
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_read_that_waits_counts_once_it_is_late_and_one_that_computes_after_five_seconds() {
        let (mut stalls, start) = (Stalls::default(), Instant::now());
        stalls.hold(start, Reader::this_thread());
        assert_eq!([4900, 5000].map(|ms| stall_after(&stalls, start, ms)), [0, 5000]);

        let ((tell, told), (_hang, hung)) = (mpsc::channel(), mpsc::channel::<()>());
        thread::spawn(move || (tell.send(Reader::this_thread()).is_ok(), hung.recv()));
        let reader = told.recv().unwrap().unwrap();
        while !reader.is_blocked() {
            thread::yield_now();
        }
        stalls.hold(start, Some(reader.clone()));
        assert_eq!([40, 300].map(|ms| stall_after(&stalls, start, ms)), [0, 300]);
        stalls.release(start, Some(reader));
        assert_eq!(stall_after(&stalls, start, 1000), 0);
    }

    #[test]
    fn a_round_of_writes_counts_from_a_second_until_it_ends() {
        let (mut stalls, start) = (Stalls::default(), Instant::now());
        stalls.begin_round(start);
        assert_eq!([900, 1000].map(|ms| stall_after(&stalls, start, ms)), [0, 1000]);
        stalls.end_round();
        assert_eq!(stall_after(&stalls, start, 2000), 0);
    }
}
