//! The handle through which a group is used.

use std::{
    io,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use openraft::{LogIdOptionExt, ReadPolicy, async_runtime::WatchReceiver};
use tokio::{sync::watch, time::sleep};
use tokio_util::sync::DropGuard;

use crate::{
    disk::{Space, View},
    doubt::Doubts,
    generation::{Generation, Lineage},
    host::Host,
    machine::Machine,
    proposals::{Leadership, Pending, Proposals, ProposeError, unpack},
    recovery::is_removed,
    replica::{Phase, Replica, Status},
    types::{Member, Members},
};

const REMOVAL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica is not the leader")]
pub struct NotLeader;

/// This node's replica of a group. It stops when the last clone is dropped.
pub struct Group<M: Machine>(Arc<Shared<M>>);

struct Shared<M: Machine> {
    replica: Arc<Replica>,
    proposals: Arc<Proposals<M>>,
    host: Host,
    _stop: DropGuard,
}

impl<M: Machine> Clone for Group<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M: Machine> Group<M> {
    pub(crate) fn new(host: Host, replica: Arc<Replica>, proposals: Arc<Proposals<M>>) -> Self {
        let _stop = replica.stop.clone().drop_guard();
        Self(Arc::new(Shared { replica, proposals, host, _stop }))
    }

    /// The rows as of some committed entry, which on a follower may be an old one.
    pub fn view(&self) -> View {
        self.0.replica.storage.rows.view()
    }

    /// The rows, and the entries that follow them in this replica's log, committed or not.
    pub async fn view_and_unapplied(&self) -> io::Result<(View, Vec<M::Entry>)> {
        let (view, proposals) = self.0.replica.storage.view_and_unapplied().await?;
        Ok((view, proposals.iter().map(unpack).collect::<io::Result<_>>()?))
    }

    /// Writes the rows' memory to their files. A [fork](crate::Batch::fork) soon after is quick.
    pub async fn flush(&self) -> io::Result<()> {
        let tree = self.0.replica.storage.rows.tree();
        crate::disk::blocking(move || tree.flush()).await
    }

    /// Whether its files have been rewritten since [`Machine::late_sweep`] last changed.
    pub fn is_rewritten(&self) -> bool {
        self.0.replica.is_rewritten()
    }

    /// The history in which this replica last agreed with the log.
    pub fn lineage(&self) -> io::Result<Option<Lineage>> {
        self.0.replica.storage.lineage()
    }

    pub fn generation(&self) -> Generation {
        self.0.replica.allegiance.lock().generation()
    }

    /// Has the replica ask the log for its group's generation, and join that.
    pub fn note_later_generation(&self) {
        self.0.replica.later_generation.notify_one();
    }

    /// Whether the group waits because none of its replicas holds the log's last commit.
    pub fn has_found_loss(&self) -> bool {
        self.0.replica.has_found_loss.load(SeqCst)
    }

    /// `Some` while this replica leads. On any change, drop whatever was built on pending proposals.
    pub fn leadership(&self) -> watch::Receiver<Option<Leadership>> {
        self.0.proposals.leadership().subscribe()
    }

    /// Queues the entry at once. Those of one leadership take effect in order and without gaps.
    pub fn propose(
        &self,
        leadership: Leadership,
        entry: M::Entry,
    ) -> Result<Pending<M::Outcome>, ProposeError> {
        let space = self.0.replica.disk.space();
        if space == Space::Gone || (space > Space::Enough && !M::may_use_reserve(&entry)) {
            return Err(ProposeError::DiskFull);
        }
        self.0.proposals.propose(leadership, entry)
    }

    /// For a leader. Without room, a proposal would wait until space is freed, and then take effect.
    pub fn has_room(&self) -> bool {
        self.0.replica.has_room()
    }

    /// For a leader that has just proposed. While the cluster has beats, its next entry is expected
    /// on the next one, and followers may not learn of commits before then.
    pub fn keep_to_beat(&self) {
        self.0.replica.pace.keep_to_beat(&self.0.replica.pulse);
    }

    /// For a group whose followers serve no reads. They learn of a commit with the next entry, if
    /// that comes within a tick.
    pub fn hold_commit_notices(&self) {
        self.0.replica.pace.hold_commit_notices();
    }

    /// Returns once everything committed before the call is applied here. It asks a quorum each
    /// time, so it does not depend on clocks.
    pub async fn read_barrier(&self) -> Result<(), NotLeader> {
        let mut leadership = self.leadership();
        leadership.borrow_and_update().ok_or(NotLeader)?;
        let raft = self.0.replica.raft.load_full().ok_or(NotLeader)?;
        tokio::select! {
            passed = raft.ensure_linearizable(ReadPolicy::ReadIndex) => {
                passed.map(drop).or(Err(NotLeader))
            }
            _ = leadership.changed() => Err(NotLeader),
        }
    }

    /// Where to send a write. It names this node only while that can take proposals.
    pub fn leader(&self) -> Option<Member> {
        let leads = self.0.proposals.leadership().borrow().is_some();
        self.0.replica.leader().filter(|leader| leads || leader.name != self.0.replica.name())
    }

    /// Whether the replica has recovered and caught up. Until then it must not serve reads.
    pub fn is_ready(&self) -> bool {
        self.0.replica.is_ready()
    }

    /// Whether the group is idle, and keeps in touch without Raft's heartbeats.
    pub fn is_quiet(&self) -> bool {
        let replica = &self.0.replica;
        replica.raft.load().as_ref().is_some_and(|raft| replica.quiet_silence(raft).is_some())
    }

    /// Resolves while no node holds any of the group, and this replica has no leave to found it.
    pub async fn until_empty(&self) {
        self.0.replica.reach(Phase::Empty).await;
    }

    pub fn allow_founding(&self) {
        self.0.replica.may_found.store(true, SeqCst);
    }

    /// See [`Host::set_doubt`].
    pub fn doubts(&self) -> Doubts {
        self.0.replica.doubts.clone()
    }

    /// To be called on every replica, also on one that is no longer wanted. The leader acts on it.
    pub fn set_members(&self, members: Members) {
        self.0.replica.members.send_replace(members);
    }

    /// For the log: a few other nodes with a disk, which can release this replica from a pledge.
    pub fn set_arbiters(&self, arbiters: Vec<Member>) {
        *self.0.replica.arbiters.lock() = arbiters;
    }

    /// Resolves once this node is not wanted and the group has let it go, so that
    /// [`Self::delete`] loses nothing.
    pub async fn removed(&self) {
        let replica = &self.0.replica;
        let mut members = replica.members.subscribe();
        loop {
            let unwanted = members.wait_for(|members| !members.wants(replica.name())).await;
            let wanted =
                unwanted.map(|members| members.wanted.clone()).expect("we hold the sender");
            if let Ok(before) = replica.report()
                && let peers = replica.compare_with(&before, &wanted).await
                && let Ok(own) = replica.report()
                && peers.values().any(|peer| is_removed(&own, peer))
                && !members.borrow().wants(replica.name())
            {
                return;
            }
            sleep(REMOVAL_CHECK_INTERVAL).await;
        }
    }

    /// Resolves once this replica was outvoted and has set its rows aside. After [`Self::delete`],
    /// the node can join the group as a new member.
    pub async fn outvoted(&self) {
        self.0.replica.spent.cancelled().await;
    }

    /// Waits for a moment that the node's groups share, so that periodic work wakes it only once.
    pub async fn tick(&self) {
        self.0.replica.pulse.ticks(1).await;
    }

    /// Of the oldest entry that the replica's log still holds, once it has recovered.
    pub fn first_index(&self) -> u64 {
        let raft = self.0.replica.raft.load();
        raft.as_ref().map_or(0, |raft| raft.metrics().borrow_watched().purged.next_index())
    }

    /// Of the newest entry that a leader has told this replica is committed.
    pub fn committed_index(&self) -> Option<u64> {
        self.0.replica.raft.load().as_ref()?.metrics().borrow_watched().cluster_committed.index()
    }

    pub fn status(&self) -> Status {
        self.0.replica.status()
    }

    /// Hands over the lead if another replica can take it, then stops this one.
    pub async fn close(&self) {
        self.0.replica.close().await;
    }

    /// Closes the replica and erases it from the disk. Opening the group again makes a new one.
    pub async fn delete(&self) -> io::Result<()> {
        self.close().await;
        self.0.host.delete(&self.0.replica).await
    }
}
