//! openraft's own test suite for storage, and what we add to its rules.

mod votes;

use std::{
    io,
    sync::atomic::{AtomicU32, Ordering},
};

use openraft::{
    EntryPayload, StorageError,
    storage::RaftStateMachine,
    testing::log::{StoreBuilder, Suite},
};

use super::{Apply, Log, MachineSlot, StateMachine, Storage};
use crate::{
    Batch, Disk, DiskConfig, GroupId, View,
    types::{Entry, LogId, Proposal, Serial, Types},
};

/// Makes a key of each entry.
struct Keys;

impl Apply for Keys {
    fn load(&mut self, _: &View) -> io::Result<()> {
        Ok(())
    }

    fn apply(&mut self, _: u64, proposal: &Proposal, batch: &mut Batch) -> io::Result<()> {
        batch.put(&proposal.entry[..], []);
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
        Ok(((), log, StateMachine::new(rows, MachineSlot::new(Keys)).await.unwrap()))
    }
}

fn groups(dir: &tempfile::TempDir) -> Groups {
    let config = DiskConfig {
        dir: dir.path().into(),
        cluster: [0; 32],
        node: "node".into(),
        replicated: false,
        quota_bytes: None,
    };
    Groups(Disk::open(config).unwrap(), AtomicU32::new(0))
}

#[tokio::test]
async fn passes_the_openraft_suite() {
    let dir = tempfile::tempdir().unwrap();
    Suite::test_all(groups(&dir)).await.unwrap();
}

#[tokio::test]
async fn a_proposal_after_a_gap_in_its_run_has_no_effect() {
    let dir = tempfile::tempdir().unwrap();
    let groups = groups(&dir);
    let (_, _, mut machine) = groups.build().await.unwrap();
    let proposals = [(1, 0, "a"), (1, 2, "gap"), (1, 3, "after"), (5, 0, "b"), (5, 1, "c")];
    let entries = proposals.into_iter().zip(0..).map(|((run, number, key), index)| {
        let proposal = Proposal { serial: Serial { run, number }, entry: key.into() };
        let log_id = LogId::new_term_index(1, index);
        Ok((Entry { log_id, payload: EntryPayload::Normal(proposal) }, None))
    });
    machine.apply(futures::stream::iter(entries)).await.unwrap();
    let view = groups.0.view(GroupId(0)).unwrap().unwrap();
    let keys: Vec<_> = view.prefix(b"").map(|row| row.unwrap().0).collect();
    assert_eq!(keys, ["a", "b", "c"]);
}
