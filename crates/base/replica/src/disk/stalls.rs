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
/// The thread of a younger read is not looked at.
const LOOKED_AT_AFTER: Duration = Duration::from_millis(5);
/// A read that is only just late is seldom caught while it is, so it counts until the next look.
const COUNTS_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Stalls {
    round_began: Option<Instant>,
    /// Since when each write of rows that is held up has waited for the background threads, and each watched read has run.
    held: Vec<Wait>,
    /// When the last late read ended, and how long it had taken.
    last_late: Option<(Instant, Duration)>,
}

struct Wait {
    since: Instant,
    reader: Option<Reader>,
    /// When it was last looked at.
    was_blocked: bool,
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
        self.held.push(Wait { since, reader, was_blocked: false });
    }

    pub fn release(&mut self, since: Instant, reader: Option<Reader>, now: Instant) {
        let place = self.held.iter().position(|it| it.since == since && it.reader == reader);
        if place.is_some_and(|it| self.held.swap_remove(it).was_blocked) && now - since >= LATE {
            self.last_late = Some((now, now - since));
        }
    }

    /// The longest of the waits that are under way.
    pub fn waited(&self, now: Instant) -> Duration {
        let began = self.held.iter().map(|it| it.since).chain(self.round_began);
        began.min().map_or(Duration::ZERO, |began| now - began)
    }

    /// The same, of the waits that are too long for a healthy disk. Writes go to all of a group's disks, so a
    /// slow one holds nothing up. Only the leader reads, so a read counts as soon as it is late.
    pub fn stall(&mut self, now: Instant) -> Duration {
        let is_stalled = self.round_began.is_some_and(|began| now - began >= HUNG)
            || self.waited(now) >= STALL_OF_ANY_WORK;
        if is_stalled {
            return self.waited(now);
        }
        for wait in self.held.iter_mut().filter(|it| now - it.since >= LOOKED_AT_AFTER) {
            wait.was_blocked = wait.reader.as_ref().is_some_and(Reader::is_blocked);
        }
        let under_way = self.held.iter().filter(|it| it.was_blocked).map(|it| now - it.since);
        let ended = self.last_late.filter(|(at, _)| now < *at + COUNTS_FOR).map(|(_, took)| took);
        under_way.chain(ended).filter(|took| *took >= LATE).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;

    fn stall_after(stalls: &mut Stalls, start: Instant, ms: u64) -> u128 {
        stalls.stall(start + Duration::from_millis(ms)).as_millis()
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_read_that_waits_counts_once_it_is_late_and_one_that_computes_after_five_seconds() {
        let (mut stalls, start) = (Stalls::default(), Instant::now());
        stalls.hold(start, Reader::this_thread());
        assert_eq!([4900, 5000].map(|ms| stall_after(&mut stalls, start, ms)), [0, 5000]);

        let ((tell, told), (_hang, hung)) = (mpsc::channel(), mpsc::channel::<()>());
        thread::spawn(move || (tell.send(Reader::this_thread()).is_ok(), hung.recv()));
        let reader = told.recv().unwrap().unwrap();
        while !reader.is_blocked() {
            thread::yield_now();
        }
        stalls.hold(start, Some(reader.clone()));
        assert_eq!([40, 300].map(|ms| stall_after(&mut stalls, start, ms)), [0, 300]);
        stalls.release(start, Some(reader.clone()), start + Duration::from_millis(300));
        assert_eq!(stall_after(&mut stalls, start, 1000), 0);

        // One that turns late between two looks.
        let mut stalls = Stalls::default();
        stalls.hold(start, Some(reader.clone()));
        assert_eq!(stall_after(&mut stalls, start, 20), 0);
        stalls.release(start, Some(reader), start + Duration::from_millis(80));
        assert_eq!([120, 220].map(|ms| stall_after(&mut stalls, start, ms)), [80, 0]);
    }

    #[test]
    fn a_round_of_writes_counts_from_a_second_until_it_ends() {
        let (mut stalls, start) = (Stalls::default(), Instant::now());
        stalls.begin_round(start);
        assert_eq!([900, 1000].map(|ms| stall_after(&mut stalls, start, ms)), [0, 1000]);
        stalls.end_round();
        assert_eq!(stall_after(&mut stalls, start, 2000), 0);
    }
}
