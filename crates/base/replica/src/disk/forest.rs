//! The node's trees, with the cache and the background threads that they share.

use std::{
    fs::{self, File},
    io,
    num::NonZero,
    path::PathBuf,
    sync::Arc,
    thread::{self, JoinHandle},
};

use lsm_tree::{Cache, Config, DescriptorTable, KvSeparationOptions, SequenceNumberCounter};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Tree, health::Health};
use crate::types::GroupId;

const CACHE_BYTES: u64 = 256 << 20;
const OPEN_FILES: usize = 900;
const LARGE_VALUE_BYTES: u32 = 512;
const CORES_PER_THREAD: usize = 4;

/// Larger values, which are mostly events, are written once and never moved by a compaction.
pub fn large_values() -> Option<KvSeparationOptions> {
    Some(KvSeparationOptions::default().separation_threshold(LARGE_VALUE_BYTES))
}

pub struct Forest {
    dir: PathBuf,
    cache: Arc<Cache>,
    files: Arc<DescriptorTable>,
    kept: Mutex<FxHashMap<String, Tree>>,
    chores: Chores,
    health: Arc<Health>,
    _crews: [Crew; 2],
}

#[derive(Clone)]
pub struct Chores {
    pub flushes: Queue,
    /// Apart from flushes, which must not wait behind a long one.
    pub compactions: Queue,
}

impl Chores {
    /// If the node stops first, its next start does it.
    pub fn delete(&self, tree: PathBuf) {
        self.compactions.add(move || {
            if let Err(error) = fs::remove_dir_all(&tree) {
                tracing::warn!(%error, "cannot delete {}", tree.display());
            }
        });
    }
}

impl Forest {
    /// Opens the trees that are `in_use`, and deletes the rest: they are what a crash left of a
    /// snapshot's transfer or of a replica's deletion.
    pub fn open(dir: PathBuf, in_use: Vec<String>, health: Arc<Health>) -> lsm_tree::Result<Self> {
        fs::create_dir_all(&dir)?;
        File::open(dir.join(".."))?.sync_all()?;
        for entry in fs::read_dir(&dir)? {
            let entry = entry?;
            if !in_use.iter().any(|name| entry.file_name() == **name) {
                fs::remove_dir_all(entry.path())?;
            }
        }
        let crews = [Crew::start("flush")?, Crew::start("compact")?];
        let forest = Self {
            dir,
            cache: Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)),
            files: Arc::new(DescriptorTable::new(OPEN_FILES)),
            kept: Mutex::default(),
            chores: Chores { flushes: crews[0].queue.clone(), compactions: crews[1].queue.clone() },
            health,
            _crews: crews,
        };
        for name in in_use {
            // Without this file the library would start an empty tree.
            fs::metadata(forest.dir.join(&name).join("current"))?;
            let tree = forest.tree(name)?;
            forest.keep(&tree);
            tree.compact_later();
        }
        Ok(forest)
    }

    fn tree(&self, name: String) -> lsm_tree::Result<Tree> {
        let path = self.dir.join(&name);
        let config = |seqno| {
            Config::new(path, seqno, SequenceNumberCounter::default())
                .use_cache(self.cache.clone())
                .use_descriptor_table(Some(self.files.clone()))
                .with_kv_separation(large_values())
        };
        Tree::open(name, config, self.chores.clone(), self.health.clone())
    }

    /// An empty tree, which is deleted unless it is kept. Blocks.
    pub fn draft(&self, group: GroupId) -> io::Result<Tree> {
        let tree =
            self.health.check(self.tree(format!("{group}-{:016x}", rand::random::<u64>())))?;
        self.health.check(File::open(&self.dir).and_then(|dir| dir.sync_all()))?;
        Ok(tree)
    }

    /// Call before the catalogue names `tree`.
    pub fn keep(&self, tree: &Tree) {
        tree.set_kept(true);
        self.kept.lock().insert(tree.name().to_owned(), tree.clone());
    }

    /// Call once the catalogue on the disk no longer names `tree`.
    pub fn discard(&self, tree: &Tree) {
        tree.set_kept(false);
        self.kept.lock().remove(tree.name());
    }

    pub fn get(&self, name: &str) -> Option<Tree> {
        self.kept.lock().get(name).cloned()
    }

    pub fn all(&self) -> Vec<Tree> {
        self.kept.lock().values().cloned().collect()
    }
}

type Chore = Box<dyn FnOnce() + Send>;

/// Bounded by the trees, whose writes wait when their chores are behind.
#[derive(Clone)]
pub struct Queue(flume::WeakSender<Chore>);

impl Queue {
    /// The chore is dropped if the disk is closing.
    pub fn add(&self, chore: impl FnOnce() + Send + 'static) {
        drop(self.0.upgrade().map(|queue| queue.send(Box::new(chore))));
    }
}

/// Threads that work off one queue. Dropping it waits for the chores that it has taken.
struct Crew {
    queue: Queue,
    sender: Option<flume::Sender<Chore>>,
    threads: Vec<JoinHandle<()>>,
}

impl Crew {
    fn start(name: &str) -> io::Result<Self> {
        let (sender, chores) = flume::unbounded::<Chore>();
        let spawn = |_| {
            let chores = chores.clone();
            thread::Builder::new()
                .name(name.into())
                .spawn(move || chores.iter().for_each(|run| run()))
        };
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let threads = (0..cores.div_ceil(CORES_PER_THREAD)).map(spawn).collect::<Result<_, _>>()?;
        Ok(Self { queue: Queue(sender.downgrade()), sender: Some(sender), threads })
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.sender = None;
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
