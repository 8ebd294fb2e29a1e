//! The handle through which a tree's files are read.
//!
//! At the end of a flush or a merge, the library syncs several files while it holds a lock that
//! every read needs. That would stop a node of one core for as long. So reads use a second handle,
//! which never writes, and is shown each list of files once that is safely on the disk.

use std::sync::Arc;

use lsm_tree::{AbstractTree, AnyTree, Config, DescriptorTable, SeqNo};

pub struct Mirror(AnyTree);

impl Mirror {
    /// `tree` was opened from the same `config`, and nothing has been written to it since. Blocks.
    pub fn of(tree: &AnyTree, config: Config) -> lsm_tree::Result<Self> {
        // The files that it opens itself are closed as soon as it is shown the tree's.
        let own_files = Some(Arc::new(DescriptorTable::new(64)));
        let mut mirror = config.use_descriptor_table(own_files).open()?;
        let index = match &mut mirror {
            AnyTree::Standard(index) => index,
            AnyTree::Blob(blobs) => &mut blobs.index,
        };
        // Open files are cached under this id, and the tree must find them to close them.
        Arc::get_mut(&mut index.0).expect("it has just been opened").id = tree.id();
        let latest = tree.get_version_history_lock().latest_version();
        mirror.get_version_history_lock().replace_latest_version(latest);
        Ok(Self(mirror))
    }

    pub fn reader(&self) -> &AnyTree {
        &self.0
    }

    /// Blocks while `tree` is changing its files.
    pub fn catch_up(&self, tree: &AnyTree) {
        // Held throughout, so that two threads cannot show their lists in the wrong order.
        let versions = tree.get_version_history_lock();
        self.0.get_version_history_lock().append_version(versions.latest_version());
    }

    /// Call it before the tree forgets the same lists, so that no file is deleted under this lock.
    pub fn forget_before(&self, oldest_view: SeqNo) -> lsm_tree::Result<()> {
        // The lists' own files are the tree's to delete, so this folder must hold none.
        let nowhere = self.0.tree_config().path.join("nowhere");
        self.0.get_version_history_lock().maintenance(&nowhere, oldest_view)
    }
}
