//! One group's rows: a log-structured tree with no journal, because the Raft log already is one.
//!
//! A write goes into memory on the caller's thread, so groups apply side by side and never wait
//! for a sync. Memory is sealed only between writes, so a crash keeps a prefix of them.

mod rewriting;

use std::{
    collections::VecDeque,
    io, mem,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use lsm_tree::{AbstractTree, AnyTree, SeqNo, SequenceNumberCounter, Slice};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::{
    Expired, Files, View,
    buffer::{Allotment, Buffer},
    chores::Chores,
    expiry::Expiry,
    health::Health,
    mirror::Mirror,
    repeats::Repeats,
    tiers::{self, Depth, Levels, Step},
    view::Moment,
};

/// Bounds the replay after a crash, and keeps the log's purges from waiting for a flush.
const UNSEALED_ENTRIES_MAX: u64 = 10_000;
/// Writes wait at either of these.
const SEALED_MAX: usize = 2;
const RUNS_MAX: usize = 24;
const ROOM_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// Its files are deleted with the last clone, unless it is [kept](Self::set_kept).
#[derive(Clone)]
pub struct Tree(Arc<Shared>);

struct Shared {
    name: String,
    path: PathBuf,
    /// Only for background threads, since it can block.
    lsm: AnyTree,
    mirror: Mirror,
    seqno: SequenceNumberCounter,
    writing: Mutex<Writing>,
    /// What a new view reads at: never the middle of a write.
    visible: RwLock<Arc<Moment>>,
    /// How many of the log's entries the files are known to reflect.
    flushed_entries: AtomicU64,
    expiry: Arc<Expiry>,
    /// By [`Depth`]. Held while a step is chosen and taken.
    compacting: [Mutex<()>; 2],
    is_kept: AtomicBool,
    chore_done: Notify,
    chores: Chores,
    health: Arc<Health>,
}

struct Writing {
    entries: u64,
    sealed_entries: u64,
    allotment: Allotment,
    open: Arc<Buffer>,
    /// Not yet flushed, and newest first.
    sealed: VecDeque<Arc<Buffer>>,
    /// Replaced whenever the files change, and before a buffer that they have taken in is dropped.
    repeats: Arc<Repeats>,
    /// Each value that `visible` has had and that a view may still hold, oldest first.
    published: VecDeque<Weak<Moment>>,
}

impl Tree {
    /// Blocks.
    pub(super) fn open(
        name: String,
        config: impl Fn(SequenceNumberCounter) -> lsm_tree::Config,
        mut allotment: Allotment,
        chores: Chores,
        health: Arc<Health>,
    ) -> lsm_tree::Result<Self> {
        let seqno = SequenceNumberCounter::default();
        let expiry = Arc::new(Expiry::new(chores.clone()));
        let lsm =
            config(seqno.clone()).with_compaction_filter_factory(Some(expiry.clone())).open()?;
        let mirror = Mirror::of(&lsm, config(SequenceNumberCounter::default()))?;
        let path = lsm.tree_config().path.clone();
        seqno.set(lsm.get_highest_seqno().unwrap_or_default() + 1);
        let repeats = Arc::<Repeats>::default();
        let visible =
            Moment { seqno: seqno.get(), buffers: Vec::new(), repeats: Some(repeats.clone()) };
        let visible = Arc::new(visible);
        allotment.filed_bytes = lsm.disk_space();
        let writing = Writing {
            entries: 0,
            sealed_entries: 0,
            allotment,
            open: Arc::default(),
            sealed: VecDeque::new(),
            repeats,
            published: [Arc::downgrade(&visible)].into(),
        };
        Ok(Self(Arc::new(Shared {
            name,
            path,
            lsm,
            mirror,
            seqno,
            writing: Mutex::new(writing),
            visible: RwLock::new(visible),
            flushed_entries: AtomicU64::new(0),
            expiry,
            compacting: Default::default(),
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
        let (lsm, health) = (self.0.mirror.reader().clone(), self.0.health.clone());
        View::new(lsm, visible, self.0.clone(), health)
    }

    /// Shows `rows` all at once. With them, the tree reflects the log's first `entries`.
    pub async fn write(
        &self,
        rows: impl IntoIterator<Item = (Slice, Option<Slice>)>,
        entries: u64,
    ) -> io::Result<()> {
        self.room().await?;
        let mut writing = self.0.writing.lock();
        let seqno = self.0.seqno.next();
        rows.into_iter().for_each(|(key, value)| writing.open.write(key, value, seqno));
        writing.entries = entries;
        let unsealed = entries.saturating_sub(writing.sealed_entries);
        if writing.open.bytes() >= writing.allotment.bytes() || unsealed >= UNSEALED_ENTRIES_MAX {
            writing.seal();
            let tree = self.clone();
            self.0.chores.flush(move || drop(tree.flush_sealed()));
        }
        self.publish(&mut writing);
        Ok(())
    }

    pub fn expire(&self, rows: Vec<Expired>) {
        self.0.expiry.set(rows);
    }

    /// Waits while flushes or compactions are behind.
    async fn room(&self) -> io::Result<()> {
        let Shared { mirror, writing, health, chore_done, .. } = &*self.0;
        let mut held = None;
        loop {
            let done = chore_done.notified();
            health.status()?;
            if writing.lock().sealed.len() < SEALED_MAX && mirror.reader().l0_run_count() < RUNS_MAX
            {
                return Ok(());
            }
            metrics::counter!("halyard_disk_write_stalls_total").increment(1);
            held.get_or_insert_with(|| health.hold_for_chores());
            done.await;
        }
    }

    pub fn flushed_entries(&self) -> u64 {
        self.0.flushed_entries.load(SeqCst)
    }

    /// Blocks until every earlier write is on the disk.
    pub fn flush(&self) -> io::Result<()> {
        self.0.writing.lock().seal();
        self.flush_sealed()
    }

    /// They hold every earlier write, and perhaps some later ones. Blocks.
    pub fn files(&self) -> io::Result<Files> {
        self.flush()?;
        let Shared { lsm, path, health, .. } = &*self.0;
        let versions = lsm.get_version_history_lock();
        health.check(Files::of(path, (versions.latest_version(), self.clone()), health.clone()))
    }

    fn flush_sealed(&self) -> io::Result<()> {
        let _flushing = self.0.lsm.get_flush_lock();
        fail::fail_point!(&format!("flush {}", self.0.health.config.dir.display()));
        let (entries, sealed) = {
            let writing = self.0.writing.lock();
            (writing.sealed_entries, writing.sealed.clone())
        };
        // The copies outlive the views, so that the memory is freed on this thread.
        for buffer in sealed.iter().rev() {
            self.chore(|lsm, oldest| {
                let files = buffer.with_newest(|rows| lsm.flush_to_tables(rows.map(Ok)))?;
                if let Some((tables, large)) = files {
                    lsm.register_tables(&tables, large.as_deref(), None, &[], oldest)?;
                }
                self.show_files();
                self.0.writing.lock().sealed.pop_back();
                self.0.writing.lock().allotment.filed_bytes = lsm.disk_space();
                tiers::in_order(lsm).map_or(Ok(()), |step| lsm.compact(step.strategy(), oldest))
            })?;
        }
        self.0.flushed_entries.fetch_max(entries, SeqCst);
        self.compact_later();
        Ok(())
    }

    pub(super) fn compact_later(&self) {
        for depth in [Depth::Shallow, Depth::Deep] {
            let tree = self.clone();
            self.0.chores.compact(depth, move || {
                if tree.compact(depth).is_some() {
                    tree.compact_later();
                }
            });
        }
    }

    /// Takes one step, if one is due and no other thread is at it. `Some` means to look again.
    fn compact(&self, depth: Depth) -> Option<()> {
        let Shared { lsm, compacting, health, expiry, .. } = &*self.0;
        let due = || {
            let levels = Levels::of(lsm).with_last_taken(expiry.is_rewriting());
            levels.next(depth, |bytes| health.has_room_for(bytes))
        };
        // While writes wait, no flush would ask again.
        let is_awaited = || depth == Depth::Shallow && lsm.l0_run_count() >= RUNS_MAX;
        let compacting = compacting[depth as usize].try_lock()?;
        if let Some(step) = due() {
            return self.take(step).ok();
        }
        if is_awaited() {
            thread::sleep(ROOM_CHECK_INTERVAL);
        }
        // A flush that ended meanwhile found the lock taken, and left its step to us.
        drop(compacting);
        (is_awaited() || due().is_some()).then_some(())
    }

    /// Fails with `Interrupted`, and leaves the disk well, if the node stops meanwhile.
    fn take(&self, step: Step) -> io::Result<()> {
        let mut outcome = Ok(());
        self.chore(|lsm, oldest| match lsm.compact(step.strategy(), oldest) {
            Err(lsm_tree::Error::Io(error))
                if error.kind() == io::ErrorKind::Interrupted && self.0.chores.are_finishing() =>
            {
                outcome = Err(error);
                Ok(())
            }
            compacted => compacted,
        })?;
        outcome
    }

    /// Runs `work`, which changes the tree's files, and lets go of those that no view needs.
    fn chore(&self, work: impl FnOnce(&AnyTree, SeqNo) -> lsm_tree::Result<()>) -> io::Result<()> {
        let Shared { lsm, mirror, path, writing, health, chore_done, .. } = &*self.0;
        let oldest_view = || {
            self.show_files();
            let oldest = self.publish(&mut writing.lock());
            health.check(mirror.forget_before(oldest)).map(|()| oldest)
        };
        let done = health.status().and_then(|()| {
            health.check(work(lsm, oldest_view()?))?;
            let oldest = oldest_view()?;
            health.check(lsm.get_version_history_lock().maintenance(path, oldest))
        });
        chore_done.notify_waiters();
        done
    }

    /// Has the next view that is published read the files as they are now.
    fn show_files(&self) {
        self.0.mirror.catch_up(&self.0.lsm);
        let repeats = Arc::default();
        self.0.writing.lock().repeats = repeats;
    }

    /// Moves new views to the present, and returns where the oldest view reads.
    fn publish(&self, writing: &mut Writing) -> SeqNo {
        let buffers = [&writing.open].into_iter().chain(&writing.sealed).cloned().collect();
        let repeats = Some(writing.repeats.clone());
        let visible = Arc::new(Moment { seqno: self.0.seqno.get(), buffers, repeats });
        writing.published.push_back(Arc::downgrade(&visible));
        *self.0.visible.write() = visible;
        writing.published.retain(|published| published.strong_count() > 0);
        writing.published.iter().find_map(Weak::upgrade).expect("the newest is held").seqno
    }
}

impl Writing {
    fn seal(&mut self) {
        self.sealed_entries = self.entries;
        self.allotment.draw_again();
        if self.open.bytes() > 0 {
            self.sealed.push_front(mem::take(&mut self.open));
        }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if !*self.is_kept.get_mut() {
            self.chores.delete(self.path.clone());
        }
    }
}

#[cfg(test)]
mod tests;
