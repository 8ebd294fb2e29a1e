//! Why [`Log::save_vote`] need not sync who won a term, although openraft asks for every vote to be.
//!
//! A crash then leaves the term, and whom we voted for in it. That is all that Raft's own rules need,
//! and these tests fail if openraft comes to need more. It also uses the winner to honour a lease after
//! a restart, and no read of ours rests on a lease.

use std::{collections::BTreeMap, future::pending, sync::Arc};

use openraft::{
    Config, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError},
    network::RPCOption,
    raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse},
    storage::RaftLogStorage,
    type_config::alias::SnapshotOf,
};

use super::*;
use crate::{
    Member,
    disk::Kind,
    storage::SnapshotRows,
    types::{Membership, Raft, ReplicaId, Vote},
};

const TERM: u64 = 5;
const US: ReplicaId = 1;

struct Silence;

impl RaftNetworkFactory<Types> for Silence {
    type Network = Self;

    async fn new_client(&mut self, _: ReplicaId, _: &Member) -> Self {
        Self
    }
}

impl RaftNetworkV2<Types> for Silence {
    type SnapshotData = SnapshotRows;

    async fn append_entries(
        &mut self,
        _: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        pending().await
    }

    async fn vote(
        &mut self,
        _: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        pending().await
    }

    async fn full_snapshot(
        &mut self,
        _: Vote,
        _: SnapshotOf<Types, SnapshotRows>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        pending().await
    }
}

/// A replica that voted for `candidate`, and starts without knowing who won.
async fn after_crash(disk: &Disk, voters: &[ReplicaId], candidate: ReplicaId) -> (Raft, Log) {
    let storage = Storage::load_or_create(disk, GroupId(0)).await.unwrap();
    let nodes = BTreeMap::from_iter(voters.iter().map(|id| (*id, Member::default())));
    storage.found(Membership::from(nodes), Default::default()).await.unwrap();
    let Storage { mut log, rows, .. } = storage;
    log.save_vote(&Vote::new(TERM, candidate)).await.unwrap();
    let machine = StateMachine::new(rows, MachineSlot::new(Keys)).await.unwrap();
    let config = Arc::new(Config { enable_elect: false, ..Config::default() });
    (Raft::new(US, config, Silence, log.clone(), machine).await.unwrap(), log)
}

/// It may have sent entries of that term which it no longer has.
#[tokio::test]
async fn a_leader_that_forgot_its_victory_never_leads_in_that_term_again() {
    let dir = tempfile::tempdir().unwrap();
    let (raft, log) = after_crash(&groups(&dir).0, &[US], US).await;
    raft.trigger().elect(false).await.unwrap();
    raft.wait(None).current_leader(US, "it is the only voter").await.unwrap();
    assert!(log.vote().unwrap().leader_id.term > TERM);
}

#[tokio::test]
async fn a_voter_that_forgot_the_winner_votes_for_no_other_in_that_term() {
    let dir = tempfile::tempdir().unwrap();
    let (raft, log) = after_crash(&groups(&dir).0, &[US, 2, 3, 4], 3).await;
    for (term, candidate, is_granted) in [(TERM, 2, false), (TERM, 4, false), (TERM + 1, 4, true)] {
        let request = VoteRequest::new(Vote::new(term, candidate), log.last());
        assert_eq!(raft.vote(request).await.unwrap().vote_granted, is_granted);
    }
}

#[tokio::test]
async fn a_new_term_or_vote_is_synced_and_a_winner_goes_with_the_next_sync() {
    let (dir, syncs) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU32::new(0)));
    let (disk, counting) = (groups(&dir).0, syncs.clone());
    let mut log = Storage::load_or_create(&disk, GroupId(0)).await.unwrap().log;
    let count = move || _ = counting.fetch_add(1, Ordering::SeqCst);
    fail::cfg_callback(format!("sync {}", dir.path().display()), count).unwrap();
    let winner = Vote::new_committed(TERM + 1, 3);
    for (vote, wanted) in
        [(Vote::new_committed(TERM, 2), 1), (Vote::new(TERM + 1, 3), 1), (winner, 0)]
    {
        log.save_vote(&vote).await.unwrap();
        assert_eq!(syncs.swap(0, Ordering::SeqCst), wanted, "{vote}");
    }
    let entry = Entry { log_id: LogId::new_term_index(TERM + 1, 0), payload: EntryPayload::Blank };
    log.append_synced(entry).await.unwrap();
    assert_eq!(disk.raft_view().decoded(&Kind::Vote.key(GroupId(0))).unwrap(), Some(winner));
}
