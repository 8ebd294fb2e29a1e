//! Whether short work has been waiting for the disk, and so belongs off the async threads.
//!
//! While its rows are in memory, a command or a short query costs less than a change of threads. But
//! one that waits for a read also holds up Raft, every other owner and each delivery. The engine
//! cannot tell beforehand which reads will wait, so each piece goes by the ones before it.
//!
//! A thread also sleeps for a lock, or while its process is stopped. That happens on a node that is short
//! of time, which more threads would only slow further. So a sleep counts in full only if the kernel has read from a disk.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// About what a change of threads costs.
const MEAN_WAIT_MAX: Duration = Duration::from_micros(40);
/// The mean is over about this many pieces.
const REMEMBERED: u64 = 64;
/// So that one hiccup changes nothing, and two do.
const WAIT_MAX: Duration = Duration::from_millis(2);
/// The most that a sleep without a read counts for. Not every file system tells of its reads, and so
/// the work also moves if over half of its pieces sleep.
const OTHER_WAIT_MAX: Duration = MEAN_WAIT_MAX.saturating_mul(2);
/// A quicker piece has not waited for long, and is spared the question.
const WAIT_MIN: Duration = Duration::from_micros(200);

/// The recent waits in microseconds, each weighing less than the one after it.
#[derive(Default)]
pub struct Waits(AtomicU64);

impl Waits {
    pub fn are_long(&self) -> bool {
        Duration::from_micros(self.0.load(Relaxed) / REMEMBERED) > MEAN_WAIT_MAX
    }

    /// Work that computes for long, or loses the processor, would do no better on another thread.
    pub fn observe<T>(&self, work: impl FnOnce() -> T) -> T {
        let (started, before) = (Instant::now(), Usage::of_thread());
        let done = work();
        let took = started.elapsed();
        self.note(if took < WAIT_MIN {
            Duration::ZERO
        } else {
            waited(took, before, Usage::of_thread())
        });
        done
    }

    fn note(&self, waited: Duration) {
        let waited = waited.min(WAIT_MAX).as_micros() as u64;
        self.0.update(Relaxed, Relaxed, |sum| sum - sum / REMEMBERED + waited);
    }
}

/// What the kernel has counted for a thread.
#[derive(Clone, Copy)]
struct Usage {
    sleeps: std::ffi::c_long,
    blocks_read: std::ffi::c_long,
}

impl Usage {
    /// `None` where the system does not tell.
    fn of_thread() -> Option<Self> {
        #[cfg(target_os = "linux")]
        {
            use nix::sys::resource::{UsageWho, getrusage};
            let usage = getrusage(UsageWho::RUSAGE_THREAD).ok()?;
            Some(Self {
                sleeps: usage.voluntary_context_switches(),
                blocks_read: usage.block_reads(),
            })
        }
        #[cfg(not(target_os = "linux"))]
        None
    }
}

/// How much of a piece's time counts as a wait for the disk.
fn waited(took: Duration, before: Option<Usage>, after: Option<Usage>) -> Duration {
    match before.zip(after) {
        Some((before, after)) if before.sleeps == after.sleeps => Duration::ZERO,
        Some((before, after)) if before.blocks_read == after.blocks_read => OTHER_WAIT_MAX,
        _ => took,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note_sleep(waits: &Waits, took: Duration, blocks_read: std::ffi::c_long) {
        let before = Usage { sleeps: 0, blocks_read: 0 };
        waits.note(waited(took, Some(before), Some(Usage { sleeps: 1, blocks_read })));
    }

    #[test]
    fn a_hiccup_changes_nothing_and_a_slow_disk_counts_until_its_rows_are_cached() {
        let waits = Waits::default();
        note_sleep(&waits, 10 * WAIT_MAX, 8);
        assert!(!waits.are_long());
        note_sleep(&waits, WAIT_MAX, 8);
        assert!(waits.are_long());
        for piece in 0..1000 {
            waits.note(Duration::from_micros(if piece % 5 == 0 { 500 } else { 0 }));
            assert!(waits.are_long());
        }
        (0..2 * REMEMBERED).for_each(|_| waits.note(Duration::ZERO));
        assert!(!waits.are_long());
    }

    #[test]
    fn a_process_that_is_often_stopped_has_no_slow_disk() {
        let waits = Waits::default();
        for _ in 0..1000 {
            note_sleep(&waits, 10 * WAIT_MAX, 0);
            (0..2).for_each(|_| waits.note(Duration::ZERO));
            assert!(!waits.are_long());
        }
    }

    #[test]
    fn work_that_always_sleeps_moves_though_the_kernel_tells_of_no_read() {
        let waits = Waits::default();
        (0..REMEMBERED).for_each(|_| waits.observe(|| std::thread::sleep(WAIT_MIN)));
        assert!(waits.are_long());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn computing_is_not_waiting() {
        let waits = Waits::default();
        for _ in 0..REMEMBERED {
            let ends = Instant::now() + WAIT_MAX;
            waits.observe(|| while Instant::now() < ends {});
        }
        assert!(!waits.are_long());
    }
}
