//! The background threads that the node's trees share.

use std::{fs, io, num::NonZero, path::PathBuf, sync::Arc, thread};

use rayon_core::{ThreadPool, ThreadPoolBuilder};
use tokio_util::task::TaskTracker;

use super::tiers::Depth;

const CORES_PER_THREAD: usize = 4;
/// Erasure rests so much longer than it works, so it takes a quarter of one thread and of its disk time.
pub const REST_PER_WORK: u32 = 3;

/// The queues are bounded by the trees, whose writes wait when their chores are behind.
#[derive(Clone)]
pub struct Chores {
    flushes: Arc<ThreadPool>,
    /// By [`Depth`]. Apart from flushes, which must not wait behind a long one.
    compactions: [Arc<ThreadPool>; 2],
    /// One thread, so that the disk needs room for a copy of only one tree.
    rewrites: Arc<ThreadPool>,
    unfinished: TaskTracker,
}

impl Chores {
    pub fn start() -> io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let threads = cores.div_ceil(CORES_PER_THREAD);
        let pool = |name: &'static str, threads| {
            let builder = ThreadPoolBuilder::new()
                .num_threads(threads)
                .thread_name(move |_| name.into())
                .start_handler(|_| lower_priority());
            builder.build().map(Arc::new).map_err(io::Error::other)
        };
        let unfinished = TaskTracker::new();
        Ok(Self {
            flushes: pool("flush", threads)?,
            compactions: [pool("compact", threads)?, pool("compact-deep", threads)?],
            rewrites: pool("rewrite", 1)?,
            unfinished,
        })
    }

    pub fn flush(&self, chore: impl FnOnce() + Send + 'static) {
        self.add(&self.flushes, chore);
    }

    pub fn compact(&self, depth: Depth, chore: impl FnOnce() + Send + 'static) {
        self.add(&self.compactions[depth as usize], chore);
    }

    pub fn rewrite(&self, chore: impl FnOnce() + Send + 'static) {
        self.add(&self.rewrites, chore);
    }

    /// If the node stops first, its next start does it.
    pub fn delete(&self, tree: PathBuf) {
        self.compact(Depth::Shallow, move || {
            if let Err(error) = fs::remove_dir_all(&tree) {
                tracing::warn!(%error, "cannot delete {}", tree.display());
            }
        });
    }

    fn add(&self, pool: &ThreadPool, chore: impl FnOnce() + Send + 'static) {
        let unfinished = self.unfinished.token();
        if !self.are_finishing() {
            pool.spawn_fifo(move || {
                chore();
                drop(unfinished);
            });
        }
    }

    pub fn are_finishing(&self) -> bool {
        self.unfinished.is_closed()
    }

    /// Blocks until the chores that were added are done. Later ones are dropped.
    pub fn finish(&self) {
        self.unfinished.close();
        futures::executor::block_on(self.unfinished.wait());
    }
}

/// Leaves the calling thread, for good, a quarter of a core that it shares with a busy one. Only
/// Linux gives each thread a niceness of its own.
pub fn lower_priority() {
    #[cfg(target_os = "linux")]
    rustix::process::nice(5).expect("a thread may always lower its priority");
}
