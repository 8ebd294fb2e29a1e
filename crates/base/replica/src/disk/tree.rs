//! One group's rows: a log-structured tree with no journal, because the Raft log already is one.
//!
//! A write goes into memory on the caller's thread, so groups apply side by side and never wait
//! for a sync. Memory is sealed only between writes, so a crash keeps a prefix of them.

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use lsm_tree::{
    AbstractTree, AnyTree, Guard, SeqNo, SequenceNumberCounter, Slice, compaction::Leveled,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::{View, chores::Chores, health::Health};

/// Drawn anew each time, so that groups under equal load do not all flush at once.
const MEMORY_BYTES: Range<u64> = 4 << 20..12 << 20;
/// Bounds the replay after a crash, and keeps the log's purges from waiting for a flush.
const UNSEALED_ENTRIES_MAX: u64 = 10_000;
/// Writes wait at either of these.
const SEALED_MAX: usize = 3;
const RUNS_MAX: usize = 24;
const RUNS_PER_COMPACTION: u8 = 6;
const TABLE_BYTES: u64 = 8 << 20;

/// Its files are deleted with the last clone, unless it is [kept](Self::set_kept).
#[derive(Clone)]
pub struct Tree(Arc<Shared>);

struct Shared {
    name: String,
    path: PathBuf,
    lsm: AnyTree,
    seqno: SequenceNumberCounter,
    writing: Mutex<Writing>,
    /// What a new view reads at: never the middle of a write.
    visible: RwLock<Arc<SeqNo>>,
    /// How many of the log's entries the files are known to reflect.
    flushed_entries: AtomicU64,
    is_kept: AtomicBool,
    chore_done: Notify,
    chores: Chores,
    health: Arc<Health>,
}

struct Writing {
    entries: u64,
    sealed_entries: u64,
    seal_at_bytes: u64,
    /// Each value that `visible` has had and that a view may still hold, oldest first.
    published: VecDeque<Weak<SeqNo>>,
}

impl Tree {
    /// Blocks.
    pub(super) fn open(
        name: String,
        config: impl FnOnce(SequenceNumberCounter) -> lsm_tree::Config,
        chores: Chores,
        health: Arc<Health>,
    ) -> lsm_tree::Result<Self> {
        let seqno = SequenceNumberCounter::default();
        let config = config(seqno.clone());
        let path = config.path.clone();
        let lsm = config.open()?;
        seqno.set(lsm.get_highest_seqno().unwrap_or_default() + 1);
        let visible = Arc::new(seqno.get());
        let writing = Writing {
            entries: 0,
            sealed_entries: 0,
            seal_at_bytes: rand::random_range(MEMORY_BYTES),
            published: [Arc::downgrade(&visible)].into(),
        };
        Ok(Self(Arc::new(Shared {
            name,
            path,
            lsm,
            seqno,
            writing: Mutex::new(writing),
            visible: RwLock::new(visible),
            flushed_entries: AtomicU64::new(0),
            is_kept: AtomicBool::new(false),
            chore_done: Notify::new(),
            chores,
            health,
        })))
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub(super) fn set_kept(&self, is_kept: bool) {
        self.0.is_kept.store(is_kept, SeqCst);
    }

    pub fn view(&self) -> View {
        let visible = self.0.visible.read().clone();
        let (lsm, health) = (self.0.lsm.clone(), self.0.health.clone());
        View::new(lsm, *visible, Arc::new((visible, self.clone())), health)
    }

    /// Reads every row. Blocks.
    pub(super) fn verify(&self) -> lsm_tree::Result<()> {
        let visible = self.0.visible.read().clone();
        self.0.lsm.iter(*visible, None).try_for_each(|row| row.value().map(drop))
    }

    /// Shows `rows` all at once. With them, the tree reflects the log's first `entries`.
    pub async fn write(
        &self,
        rows: impl IntoIterator<Item = (Slice, Option<Slice>)>,
        entries: u64,
    ) -> io::Result<()> {
        self.room().await?;
        let Shared { lsm, seqno, .. } = &*self.0;
        let mut writing = self.0.writing.lock();
        let (seqno, mut bytes) = (seqno.next(), 0);
        for (key, value) in rows {
            (_, bytes) = match value {
                Some(value) => lsm.insert(key, value, seqno),
                None => lsm.remove(key, seqno),
            };
        }
        writing.entries = entries;
        self.publish(&mut writing);
        let unsealed = entries.saturating_sub(writing.sealed_entries);
        if bytes >= writing.seal_at_bytes || unsealed >= UNSEALED_ENTRIES_MAX {
            let memory = self.seal(&mut writing);
            let tree = self.clone();
            self.0.chores.flush(move || drop((tree.flush_sealed(), memory)));
        }
        Ok(())
    }

    /// Waits while flushes or compactions are behind.
    async fn room(&self) -> io::Result<()> {
        let Shared { lsm, health, chore_done, .. } = &*self.0;
        loop {
            let done = chore_done.notified();
            health.status()?;
            if lsm.sealed_memtable_count() < SEALED_MAX && lsm.l0_run_count() < RUNS_MAX {
                return Ok(());
            }
            metrics::counter!("halyard_disk_write_stalls_total").increment(1);
            done.await;
        }
    }

    pub fn flushed_entries(&self) -> u64 {
        self.0.flushed_entries.load(SeqCst)
    }

    /// Blocks until every earlier write is on the disk.
    pub fn flush(&self) -> io::Result<()> {
        let _memory = self.seal(&mut self.0.writing.lock());
        self.flush_sealed()
    }

    /// Keep the result until after the flush, or it is freed under a lock that readers need.
    fn seal(&self, writing: &mut Writing) -> Option<Arc<lsm_tree::Memtable>> {
        (writing.sealed_entries, writing.seal_at_bytes) =
            (writing.entries, rand::random_range(MEMORY_BYTES));
        self.0.lsm.rotate_memtable()
    }

    fn flush_sealed(&self) -> io::Result<()> {
        let entries = self.0.writing.lock().sealed_entries;
        self.chore(|lsm, oldest| lsm.flush(&lsm.get_flush_lock(), oldest).map(drop))?;
        self.0.flushed_entries.fetch_max(entries, SeqCst);
        self.compact_later();
        Ok(())
    }

    pub(super) fn compact_later(&self) {
        let tree = self.clone();
        self.0.chores.compact(move || {
            let strategy = Leveled::default()
                .with_l0_threshold(RUNS_PER_COMPACTION)
                .with_table_target_size(TABLE_BYTES);
            // Held so that replaced files are deleted here, and not under a lock that readers need.
            let before = tree.0.lsm.current_version();
            let compacted = tree.chore(|lsm, oldest| lsm.compact(Arc::new(strategy), oldest));
            if compacted.is_ok() && tree.0.lsm.current_version().id() != before.id() {
                tree.compact_later();
            }
        });
    }

    /// Runs `work`, which changes the tree's files, and lets go of those that no view needs.
    fn chore(&self, work: impl FnOnce(&AnyTree, SeqNo) -> lsm_tree::Result<()>) -> io::Result<()> {
        let Shared { lsm, path, writing, health, chore_done, .. } = &*self.0;
        let oldest_view = || self.publish(&mut writing.lock());
        let done = health.status().and_then(|()| {
            health.check(work(lsm, oldest_view()))?;
            let oldest = oldest_view();
            health.check(lsm.get_version_history_lock().maintenance(path, oldest))
        });
        chore_done.notify_waiters();
        done
    }

    /// Moves new views to the present, and returns where the oldest view reads.
    fn publish(&self, writing: &mut Writing) -> SeqNo {
        let visible = Arc::new(self.0.seqno.get());
        writing.published.push_back(Arc::downgrade(&visible));
        *self.0.visible.write() = visible;
        writing.published.retain(|published| published.strong_count() > 0);
        *writing.published.iter().find_map(Weak::upgrade).expect("the newest is held")
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if !*self.is_kept.get_mut() {
            self.chores.delete(self.path.clone());
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::mem::MaybeUninit;

    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    use crate::{Disk, DiskConfig, GroupId};

    /// A sync cannot be watched, but a flush has no other reason to open the directory.
    #[tokio::test]
    async fn a_flush_syncs_the_directory_of_large_values_before_the_tree_names_the_new_file() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(DiskConfig {
            dir: dir.path().into(),
            cluster: [0; 32],
            node: "node".into(),
            replicated: false,
            quota_bytes: None,
        });
        let disk = disk.unwrap();
        let tree = disk.forest().draft(GroupId(0)).unwrap();
        tree.write([("key".into(), Some(vec![7; 4096].into()))], 1).await.unwrap();
        let watcher = inotify::init(CreateFlags::NONBLOCK).unwrap();
        inotify::add_watch(&watcher, &tree.0.path, WatchFlags::OPEN | WatchFlags::MOVED_TO)
            .unwrap();
        tree.flush().unwrap();

        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut events, mut before_switch) = (inotify::Reader::new(&watcher, &mut buffer), vec![]);
        while let event = events.next().expect("`current` is replaced")
            && !event.events().contains(ReadFlags::MOVED_TO)
        {
            before_switch.extend(event.file_name().map(ToOwned::to_owned));
        }
        assert!(before_switch.contains(&c"blobs".into()), "{before_switch:?}");
    }
}
