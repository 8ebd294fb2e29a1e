//! The node's trees, with the cache and the background threads that they share.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use lsm_tree::{
    Cache, Config, DescriptorTable, KvSeparationOptions, SequenceNumberCounter,
    config::{HashRatioPolicy, PinningPolicy},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{
    Tree,
    buffer::Allotment,
    chores::Chores,
    health::Health,
    manifest::{self, Scrutiny},
};
use crate::{Caches, types::GroupId};

/// A byte each, and they spare a point read the search of its block.
const HASH_BUCKETS_PER_ROW: f32 = 1.33;
pub const LARGE_VALUE_BYTES: u32 = 512;

/// Larger values, which are mostly events, are written once and never moved by a compaction.
pub fn large_values() -> KvSeparationOptions {
    KvSeparationOptions::default().separation_threshold(LARGE_VALUE_BYTES)
}

pub struct Forest {
    dir: PathBuf,
    cache: Arc<Cache>,
    files: Arc<DescriptorTable>,
    kept: Mutex<FxHashMap<String, Tree>>,
    buffers: Allotment,
    chores: Chores,
    health: Arc<Health>,
}

impl Forest {
    /// Opens the trees that are `in_use`, and deletes the rest: they are what a crash left of a
    /// snapshot's transfer or of a replica's deletion.
    pub fn open(
        dir: PathBuf,
        in_use: Vec<String>,
        scrutiny: Scrutiny,
        health: Arc<Health>,
    ) -> lsm_tree::Result<Self> {
        in_use.iter().try_for_each(|name| manifest::check(&dir.join(name), scrutiny))?;
        fs::create_dir_all(&dir)?;
        File::open(dir.join(".."))?.sync_all()?;
        for entry in fs::read_dir(&dir)? {
            let entry = entry?;
            // Every tree is a folder, so a file is someone else's.
            if entry.file_type()?.is_dir() && !in_use.iter().any(|it| entry.file_name() == **it) {
                fs::remove_dir_all(entry.path())?;
            }
        }
        let forest = Self {
            dir,
            cache: Arc::new(Cache::with_capacity_bytes(Caches::of_this_process().block_bytes)),
            files: Arc::new(DescriptorTable::new(halyard_files::shares().tables)),
            kept: Mutex::default(),
            buffers: Allotment::default(),
            chores: Chores::start()?,
            health,
        };
        for name in in_use {
            let tree = forest.tree(name)?;
            forest.keep(&tree);
            tree.compact_later();
        }
        Ok(forest)
    }

    fn tree(&self, name: String) -> lsm_tree::Result<Tree> {
        let path = self.dir.join(&name);
        let config = |seqno| {
            Config::new(&path, seqno, SequenceNumberCounter::default())
                .use_cache(self.cache.clone())
                .data_block_hash_ratio_policy(HashRatioPolicy::all(HASH_BUCKETS_PER_ROW))
                // Nearly every read passes the first three levels, which stay small.
                .filter_block_pinning_policy(PinningPolicy::new([true, true, true, false]))
                .use_descriptor_table(Some(self.files.clone()))
                .with_kv_separation(Some(large_values()))
        };
        Tree::open(name, config, self.buffers.sibling(), self.chores.clone(), self.health.clone())
    }

    /// An empty tree, which is deleted unless it is kept. Blocks.
    pub fn draft(&self, group: GroupId) -> io::Result<Tree> {
        self.draft_from(group, |_| Ok(()))
    }

    /// The same, of the files that `lay_out` puts into a new folder.
    pub fn draft_from(
        &self,
        group: GroupId,
        lay_out: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<Tree> {
        let name = format!("{group}-{:016x}", rand::random::<u64>());
        let dir = self.dir.join(&name);
        lay_out(&dir).inspect_err(|_| drop(fs::remove_dir_all(&dir)))?;
        let tree = self.health.check(self.tree(name))?;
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
}

impl Drop for Forest {
    fn drop(&mut self) {
        self.chores.finish();
    }
}
