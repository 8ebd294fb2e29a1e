//! The calling side. One append to each follower is in flight, and takes all that has gathered.

use std::{
    collections::BTreeSet,
    error::Error,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{Stream, future::BoxFuture, stream::BoxStream};
use halyard_wire::{Message, Network};
use openraft::{
    RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{RPCOption, stream_append_sequential},
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
    type_config::alias::SnapshotOf,
};
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

use super::{Append, Appended, AskVote, HasRoom, LargeAppend, Refusal, TakeOver, TakeSnapshot, To};
use crate::{
    ballot::Ballot,
    generation::Allegiance,
    pace::{Pace, Pulse},
    rebuilds::Rebuilds,
    recovery::pledges::Bond,
    replica::{Replica, shuns},
    storage::SnapshotRows,
    types::{GroupId, LogId, Member, Members, ReplicaId, Types, Vote, entry_bytes},
};

const LARGE_APPEND_BYTES: usize = 128 << 10;
/// For calls that carry no data. A slow answer is still worth having, so this is generous.
const SMALL_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const DATA_CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A call with data is given up sooner if the node does not even answer pings for this long.
pub const SILENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Peers {
    group: GroupId,
    own: Member,
    network: Network,
    members: watch::Receiver<Members>,
    allegiance: Arc<Mutex<Allegiance>>,
    bond: Arc<Mutex<Option<Bond>>>,
    exhausted: Arc<Mutex<BTreeSet<ReplicaId>>>,
    stints: Arc<AtomicU64>,
    is_muted: watch::Receiver<bool>,
    ballot: Ballot,
    pace: Pace,
    pulse: Arc<Pulse>,
    rebuilds: Rebuilds,
}

impl Peers {
    pub fn new(replica: &Replica, rebuilds: Rebuilds) -> Self {
        let (network, members) = (replica.network.clone(), replica.members.subscribe());
        let (allegiance, pace) = (replica.allegiance.clone(), replica.pace.clone());
        Self {
            group: replica.group,
            own: Member { name: replica.name().into(), address: replica.network.address().into() },
            network,
            members,
            allegiance,
            bond: replica.bond.clone(),
            exhausted: replica.exhausted.clone(),
            stints: replica.stints.clone(),
            is_muted: replica.is_muted.subscribe(),
            ballot: replica.storage.log.ballot.clone(),
            pace,
            pulse: replica.pulse.clone(),
            rebuilds,
        }
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, replica: ReplicaId, node: &Member) -> Peer {
        Peer { to: To { group: self.group, replica }, node: node.clone(), peers: self.clone() }
    }
}

pub struct Peer {
    to: To,
    node: Member,
    peers: Peers,
}

type Answer = Result<AppendResult<Types>, RPCError<Types>>;

fn unreachable(error: impl Error + 'static) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl Peer {
    async fn call<M, T>(&self, message: M, limit: Duration) -> Result<T, Unreachable<Types>>
    where
        M: Message<Reply = Result<T, Refusal>>,
    {
        self.ensure_not_shunned()?;
        let address = self.peers.members.borrow().locate(&self.node).address.clone();
        let call = self.peers.network.call_unless_silent(&address, message, SILENCE);
        let reply = timeout(limit, call).await.map_err(unreachable)?.map_err(unreachable)?;
        self.ensure_not_shunned()?;
        if matches!(reply, Err(Refusal::Busy)) {
            self.peers.stints.fetch_add(1, Relaxed);
        }
        reply.map_err(unreachable)
    }

    async fn until_unmuted(&self) {
        if *self.peers.is_muted.borrow() {
            drop(self.peers.is_muted.clone().wait_for(|is_muted| !is_muted).await);
        }
    }

    fn ensure_not_shunned(&self) -> Result<(), Unreachable<Types>> {
        let is_shunned = shuns(&self.peers.bond, self.to.replica);
        (!is_shunned).then_some(()).ok_or_else(|| unreachable(Refusal::Shunned))
    }

    /// Raft saves a higher vote that it finds in a reply, and after a restart that would pass for
    /// having been admitted to its generation.
    fn heed(&self, vote: &Vote) -> Result<(), Unreachable<Types>> {
        let is_admitted = self.peers.allegiance.lock().admits(vote.leader_id.term, false);
        is_admitted.then_some(()).ok_or_else(|| unreachable(Refusal::Recovering))
    }

    async fn ask_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let ask = AskVote { to: self.to, request, is_pre_vote };
        // A vote waits for the voter's disk.
        let limit = if is_pre_vote { SMALL_CALL_TIMEOUT } else { DATA_CALL_TIMEOUT };
        let response = self.call(ask, limit).await?;
        self.heed(&response.vote)?;
        Ok(response)
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        least: Option<LogId>,
    ) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        let mut is_first = true;
        loop {
            self.until_unmuted().await;
            let (leader, is_first) = (self.peers.own.clone(), std::mem::take(&mut is_first));
            let take = TakeSnapshot { to: self.to, vote, leader, least, is_first };
            let response = self.call(take, DATA_CALL_TIMEOUT).await?;
            self.peers.rebuilds.note_piece(self.to.replica);
            self.peers.stints.fetch_add((!is_first).into(), Relaxed);
            if let Some(response) = response {
                return self.heed(&response.vote).map(|()| response);
            }
        }
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = SnapshotRows;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Answer {
        self.until_unmuted().await;
        let bytes: usize = request.entries.iter().map(entry_bytes).sum();
        let append = Append(self.to, request, self.peers.pace.cue(&self.peers.pulse));
        let (appended, HasRoom(has_room)) = match bytes {
            0 => self.call(append, SMALL_CALL_TIMEOUT).await?,
            1..LARGE_APPEND_BYTES => self.call(append, DATA_CALL_TIMEOUT).await?,
            _ => self.call(LargeAppend(append), DATA_CALL_TIMEOUT).await?,
        };
        let mut exhausted = self.peers.exhausted.lock();
        _ = if has_room {
            exhausted.remove(&self.to.replica)
        } else {
            exhausted.insert(self.to.replica)
        };
        drop(exhausted);
        match &appended {
            Appended::HigherVote(vote) => self.heed(vote)?,
            Appended::Upto(_) if bytes > 0 => self.peers.rebuilds.note_entries(self.to.replica),
            _ => {}
        }
        Ok(appended.into())
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Answer>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let merged = Box::pin(self.peers.pace.clone().merge_commit_notices(requests));
        stream_append_sequential(self, merged, option)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.peers.ballot.until_free_to_ask().await;
        self.ask_vote(request, true).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(TakeOver(self.to, request), SMALL_CALL_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, SnapshotRows>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let least = snapshot.meta.last_log_id;
        drop(snapshot);
        tokio::select! {
            sent = self.send_snapshot(vote, least) => Ok(sent?),
            closed = cancel => Err(closed.into()),
        }
    }
}
