//! Applies committed entries to the rows, and swaps the rows for a snapshot's.

use std::{io, mem, ops::Range, sync::Arc};

use futures::{Stream, StreamExt, stream};
use openraft::{
    EntryPayload, RaftLogReader, RaftSnapshotBuilder, Snapshot, SnapshotMeta,
    storage::{ApplyResponder, EntryResponder, RaftStateMachine},
    type_config::alias::{SnapshotMetaOf, SnapshotOf},
};
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::{Applied, Log, Rows, landmarks};
use crate::{
    disk::{Tree, View},
    machine::Batch,
    types::{LogId, Proposal, StoredMembership, Types, entry_bytes},
};

/// A batch is written once its compressed entries reach this.
const BATCH_BYTES: usize = 256 << 10;

/// A [`crate::Machine`] with its types erased.
pub trait Apply: Send + 'static {
    fn load(&mut self, view: &View) -> io::Result<()>;
    fn apply(&mut self, term: u64, proposal: &Proposal, batch: &mut Batch) -> io::Result<()>;
    fn applied(&mut self, view: &View);
}

pub struct SnapshotRows {
    /// On the receiving side a draft, so that rows which Raft turns down are deleted.
    tree: Tree,
}

/// Never contended: openraft wants `Sync`, which machines need not be.
type Erased = parking_lot::Mutex<Box<dyn Apply>>;

/// Lends a machine to one run of Raft at a time.
#[derive(Clone)]
pub struct MachineSlot(Arc<Mutex<Erased>>);

impl MachineSlot {
    pub fn new(machine: impl Apply) -> Self {
        Self(Arc::new(Mutex::new(Erased::new(Box::new(machine)))))
    }
}

pub struct StateMachine {
    rows: Rows,
    applied: Applied,
    machine: OwnedMutexGuard<Erased>,
    /// Whether the replica is ready and in no doubt, which a fork inherits.
    pub is_ready: Box<dyn Fn() -> bool + Send + Sync>,
}

impl StateMachine {
    /// Waits until an earlier run of Raft has let go of the machine.
    pub async fn new(rows: Rows, slot: MachineSlot) -> io::Result<Self> {
        let machine = slot.0.lock_owned().await;
        let mut this =
            Self { rows, applied: Applied::default(), machine, is_ready: Box::new(|| false) };
        this.load()?;
        Ok(this)
    }

    pub fn load(&mut self) -> io::Result<()> {
        let view = self.rows.view();
        self.applied = Applied::of(&view)?;
        self.machine.get_mut().load(&view)
    }

    /// Applies again what the last stop undid. Raft would do so only once it had a quorum, and
    /// recovery must know sooner how far this replica had come.
    pub async fn replay(&mut self, mut log: Log) -> io::Result<()> {
        let Range { mut start, end } = self.rows.lost()?;
        while start < end {
            let entries = log.limited_get_log_entries(start, end).await?;
            if entries.first().map(|entry| entry.log_id.index) != Some(start) {
                return Err(self.rows.condemn(format!("the log lacks the applied entry {start}")));
            }
            start += entries.len() as u64;
            self.apply(stream::iter(entries).map(|entry| Ok((entry, None)))).await?;
        }
        Ok(())
    }

    async fn finish(
        &mut self,
        batch: Batch,
        waiting: Vec<ApplyResponder<Types>>,
    ) -> io::Result<()> {
        self.rows.write(batch, &self.applied).await?;
        self.machine.get_mut().applied(&self.rows.view());
        waiting.into_iter().for_each(|responder| responder.send(()));
        Ok(())
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotRows;
    type SnapshotBuilder = Rows;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.applied.last, self.applied.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (mut open, mut waiting, mut bytes) = (None, Vec::new(), 0);
        let mut batched = Vec::new();
        while let Some(next) = entries.next().await {
            let (entry, responder) = next?;
            let batch = open.get_or_insert_with(|| Batch::new(self.rows.view().watched()));
            bytes += entry_bytes(&entry);
            self.applied.last = Some(entry.log_id);
            landmarks::note(&entry, batch);
            match &entry.payload {
                EntryPayload::Normal(proposal) if proposal.serial.follows(self.applied.serial) => {
                    self.applied.serial = proposal.serial;
                    self.machine.get_mut().apply(entry.log_id.leader_id.term, proposal, batch)?;
                }
                // Raft refused an earlier proposal of this run, on which this one may build.
                EntryPayload::Normal(_) | EntryPayload::Blank => {}
                EntryPayload::Membership(membership) => {
                    self.applied.membership =
                        StoredMembership::new(Some(entry.log_id), membership.clone());
                }
            }
            waiting.extend(responder);
            batched.push(entry);
            if let Some(child) = batch.forked {
                let members = self.applied.membership.membership();
                self.rows.fork(child, &batched, members, (self.is_ready)()).await?;
            }
            if let Some(full) = open.take_if(|it| bytes >= BATCH_BYTES || it.forked.is_some()) {
                batched.clear();
                self.finish(full, mem::take(&mut waiting)).await?;
                bytes = 0;
            }
        }
        match open {
            Some(batch) => self.finish(batch, waiting).await,
            None => Ok(()),
        }
    }

    async fn get_snapshot_builder(&mut self) -> Rows {
        self.rows.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        snapshot: SnapshotRows,
    ) -> io::Result<()> {
        self.rows.replace(snapshot.tree).await?;
        metrics::counter!("halyard_replica_snapshots_installed_total").increment(1);
        self.load()
    }

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<Types, SnapshotRows>>> {
        let snapshot = self.rows.build_snapshot().await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}

impl RaftSnapshotBuilder<Types> for Rows {
    type SnapshotData = SnapshotRows;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, SnapshotRows>> {
        SnapshotRows::of(self.tree())
    }
}

impl SnapshotRows {
    pub fn of(tree: Tree) -> io::Result<SnapshotOf<Types, Self>> {
        let Applied { last, membership, .. } = Applied::of(&tree.view())?;
        let meta = SnapshotMeta { last_log_id: last, last_membership: membership };
        Ok(Snapshot { meta, snapshot: Self { tree } })
    }
}
