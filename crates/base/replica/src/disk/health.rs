//! Whether the disk has failed, answers, and has room.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::atomic::{AtomicU8, AtomicU64, Ordering},
    time::Instant,
};

use fjall::LsmError;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    DiskConfig, OpenError,
    directory::Directory,
    stalls::{Reader, Stalls},
};

/// Compaction needs this much room to work in, or a quarter of a smaller disk.
const RESERVE_BYTES: u64 = 512 << 20;

const LAST_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Space {
    Enough,
    /// Almost no proposals. Entries from leaders are still taken, so that groups can elect and be read.
    Low,
    /// Almost no entries from leaders either.
    Exhausted,
    /// Not even those that may be the way out.
    Gone,
}

pub struct Health {
    pub config: DiskConfig,
    pub directory: Directory,
    failure: watch::Sender<Option<String>>,
    space: AtomicU8,
    spare_bytes: AtomicU64,
    pub taken_bytes: AtomicU64,
    pub stalls: Mutex<Stalls>,
}

/// Counts as waiting for the disk until it is dropped.
pub struct Held<'a>(&'a Health, Instant, Option<Reader>);

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.stalls.lock().release(self.1, self.2.take(), Instant::now());
    }
}

impl Health {
    pub fn new(config: DiskConfig, directory: Directory) -> Self {
        let (failure, space, spare_bytes, taken_bytes, stalls) = Default::default();
        Self { config, directory, failure, space, spare_bytes, taken_bytes, stalls }
    }

    /// For reads on this thread.
    pub fn hold(&self) -> Held<'_> {
        self.hold_for(Reader::this_thread())
    }

    /// For a wait for the background threads.
    pub fn hold_for_chores(&self) -> Held<'_> {
        self.hold_for(None)
    }

    fn hold_for(&self, reader: Option<Reader>) -> Held<'_> {
        let now = Instant::now();
        self.stalls.lock().hold(now, reader.clone());
        Held(self, now, reader)
    }

    pub fn check<T>(&self, result: Result<T, impl Into<fjall::Error>>) -> io::Result<T> {
        result.map_err(|error| self.report(error.into()))
    }

    pub fn report(&self, error: fjall::Error) -> io::Error {
        let cause = format!("the disk at {} failed: {error}", self.config.dir.display());
        // When a compaction meets damage, fjall says only that something has failed. And an only
        // copy is judged by its files, so that putting a good one back is enough.
        match self.config.replicated && is_damage(&error) {
            true => self.directory.mark_damaged(&cause),
            false => self.directory.mark_suspect(),
        }
        self.fail(cause.clone());
        io::Error::other(cause)
    }

    pub fn condemn(&self, cause: String) {
        self.directory.mark_damaged(&cause);
        self.fail(cause);
    }

    pub fn fail(&self, cause: String) {
        self.failure.send_if_modified(|failure| {
            let is_first = failure.is_none();
            if is_first {
                tracing::error!("{cause}");
                *failure = Some(cause);
            }
            is_first
        });
    }

    pub fn status(&self) -> io::Result<()> {
        self.failure.borrow().clone().map_or(Ok(()), |cause| Err(io::Error::other(cause)))
    }

    pub async fn failed(&self) -> String {
        let mut failure = self.failure.subscribe();
        let cause = failure.wait_for(Option::is_some).await.expect("we hold the sender");
        cause.clone().unwrap_or_default()
    }

    pub fn space(&self) -> Space {
        [Space::Enough, Space::Low, Space::Exhausted, Space::Gone]
            [self.space.load(Ordering::Relaxed) as usize]
    }

    pub fn spare_bytes(&self) -> u64 {
        self.spare_bytes.load(Ordering::Relaxed)
    }

    pub fn measure_space(&self) {
        fail::fail_point!(&format!("measure {}", self.config.dir.display()));
        let (free, size) = match self.free_and_total_bytes() {
            Ok(measured) => measured,
            Err(error) => return tracing::warn!(%error, "cannot measure the disk's free space"),
        };
        let space = match reserve(size) {
            reserve if free < LAST_BYTES.min(reserve / 2) => Space::Gone,
            reserve if free < reserve / 2 => Space::Exhausted,
            reserve if free < reserve => Space::Low,
            _ => Space::Enough,
        };
        self.spare_bytes.store(free.saturating_sub(reserve(size)), Ordering::Relaxed);
        self.taken_bytes.store(size.saturating_sub(free), Ordering::Relaxed);
        metrics::gauge!("halyard_disk_free_bytes").set(free as f64);
        if self.space.swap(space as u8, Ordering::Relaxed) != space as u8 {
            match space {
                Space::Enough => tracing::info!(free, "the disk has room again"),
                _ => tracing::warn!(free, "the disk is nearly full: writes are refused"),
            }
        }
    }

    /// Whether a merge can write this much, while as much again is written by others.
    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.free_and_total_bytes().is_ok_and(|(free, size)| free >= reserve(size) + 2 * bytes)
    }

    // The widths of these fields differ between systems.
    #[allow(clippy::unnecessary_cast)]
    fn free_and_total_bytes(&self) -> io::Result<(u64, u64)> {
        let disk = nix::sys::statvfs::statvfs(&self.config.dir)?;
        let block = disk.fragment_size() as u64;
        let (free, size) = (disk.blocks_available() as u64 * block, disk.blocks() as u64 * block);
        Ok(match self.config.quota_bytes {
            Some(quota) => {
                (free.min(quota.saturating_sub(used_bytes(&self.config.dir))), size.min(quota))
            }
            None => (free, size),
        })
    }
}

fn reserve(disk_bytes: u64) -> u64 {
    RESERVE_BYTES.min(disk_bytes / 4)
}

/// Skips files that vanish meanwhile.
fn used_bytes(dir: &Path) -> u64 {
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    let bytes = |file: fs::DirEntry| match file.metadata() {
        Ok(metadata) if metadata.is_dir() => used_bytes(&file.path()),
        // Both halves of a split have the same files at first.
        Ok(metadata) => metadata.blocks() * 512 / metadata.nlink().max(1),
        Err(_) => 0,
    };
    files.map(bytes).sum()
}

/// Whether the stored bytes are wrong, as opposed to out of reach for now.
fn is_damage(error: &fjall::Error) -> bool {
    use io::ErrorKind::{AlreadyExists, InvalidData, NotFound, UnexpectedEof};
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => {
            matches!(error.kind(), AlreadyExists | InvalidData | NotFound | UnexpectedEof)
        }
        fjall::Error::Poisoned | fjall::Error::Locked | fjall::Error::KeyspaceDeleted => false,
        _ => true,
    }
}

pub fn open_error(dir: &Path, error: fjall::Error) -> OpenError {
    if is_damage(&error) {
        let reason = match error {
            fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => {
                error.to_string()
            }
            error => error.to_string(),
        };
        OpenError::Damaged { dir: dir.to_owned(), reason }
    } else {
        OpenError::Io(io::Error::other(error))
    }
}
