//! openraft's own test suite for storage.

use std::{
    io,
    sync::atomic::{AtomicU32, Ordering},
};

use openraft::{
    StorageError,
    testing::log::{StoreBuilder, Suite},
};

use super::{Apply, Log, StateMachine, Storage};
use crate::{
    Batch, Disk, DiskConfig, GroupId, View,
    types::{Proposal, Types},
};

struct Ignore;

impl Apply for Ignore {
    fn load(&mut self, _: &View) -> io::Result<()> {
        Ok(())
    }

    fn apply(&mut self, _: u64, _: &Proposal, _: &mut Batch) -> io::Result<()> {
        Ok(())
    }

    fn applied(&mut self, _: &View) {}
}

/// Each case gets a new group on the same disk.
struct Groups(Disk, AtomicU32);

impl StoreBuilder<Types, Log, StateMachine> for Groups {
    async fn build(&self) -> Result<((), Log, StateMachine), StorageError<Types>> {
        let group = GroupId(self.1.fetch_add(1, Ordering::Relaxed));
        let Storage { log, rows, .. } = Storage::load_or_create(&self.0, group).await.unwrap();
        Ok(((), log, StateMachine::new(rows, Box::new(Ignore)).unwrap()))
    }
}

#[tokio::test]
async fn passes_the_openraft_suite() {
    let dir = tempfile::tempdir().unwrap();
    let config = DiskConfig {
        dir: dir.path().into(),
        cluster: [0; 32],
        node: "node".into(),
        replicated: false,
        quota_bytes: None,
    };
    Suite::test_all(Groups(Disk::open(config).unwrap(), AtomicU32::new(0))).await.unwrap();
}
