//! The calls between replicas.
//!
//! Each names the replica that it is for, so a node that lost its disk does not answer for the
//! member that it used to be.

mod handlers;
mod peer;
mod snapshots;

use std::{io, ops::Range};

use bytes::Bytes;
use halyard_wire::{Lane, Message};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

pub use self::{
    handlers::register,
    peer::{Peers, SILENCE},
    snapshots::{Incoming, Transfers, tidy},
};
use crate::{
    disk::{Listing, Part},
    leading::Fitness,
    pace::Cue,
    recovery::{
        Report,
        arbiters::Motion,
        pledges::Custody,
        rivals::{Digests, Fingerprint, Mark},
    },
    storage::Founding,
    types::{GroupId, LogId, Member, ReplicaId, Types, Vote},
};

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the node does not have that replica")]
    NoSuchReplica,
    #[error("the replica is still recovering")]
    Recovering,
    #[error("the replica has pledged not to deal with the caller")]
    Shunned,
    #[error("the node's disk is full")]
    DiskFull,
    #[error("the node has stopped keeping those files")]
    LoanEnded,
    #[error("the replica waits for its turn, or for the source of its files")]
    Busy,
    #[error("the replica failed: {0}")]
    Failed(String),
    #[error("the group is quiet, and has a leader")]
    Quiet,
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct To {
    pub group: GroupId,
    pub replica: ReplicaId,
}

#[derive(Serialize, Deserialize)]
pub struct Probe {
    pub group: GroupId,
    pub node: String,
}

/// Of the entry at this index.
#[derive(Serialize, Deserialize)]
pub struct AskFingerprint(pub Probe, pub u64);

/// Of the entries at these indexes.
#[derive(Serialize, Deserialize)]
pub struct AskDigests(pub Probe, pub Range<u64>);

/// Puts a replica's node in [doubt](crate::doubt).
#[derive(Serialize, Deserialize)]
pub struct Warn(pub Probe);

/// See [`Machine::mark`](crate::Machine::mark).
#[derive(Serialize, Deserialize)]
pub struct AskMark(pub Probe, pub Option<u64>);

/// How the group began, if that was from imported rows.
#[derive(Serialize, Deserialize)]
pub struct AskFounding(pub Probe);

/// Tells a rival that it is outvoted. Both numbers are [lives](Report::life).
#[derive(Serialize, Deserialize)]
pub struct Dismiss {
    pub to: Probe,
    pub rival: u64,
    pub by: u64,
}

/// Asks what a replica keeps for this one, and voids earlier tickets.
#[derive(Serialize, Deserialize)]
pub struct Recall(pub Probe, pub ReplicaId);

#[derive(Serialize, Deserialize)]
pub struct Deposit(pub Probe, pub ReplicaId, pub Custody);

/// Asks whether a node agrees to a giver's motion on the pledge with this serial.
#[derive(Serialize, Deserialize)]
pub struct Arbitrate(pub ReplicaId, pub u64, pub Motion);

/// Has a replica ask the log whether its group is in a later generation.
#[derive(Serialize, Deserialize)]
pub struct Nudge(pub Probe);

/// Has a replica refuse the leaders and candidates of earlier terms.
#[derive(Serialize, Deserialize)]
pub struct EnterTerm(pub Probe, pub u64);

/// Has a replica try what it would have to do to win an election.
#[derive(Serialize, Deserialize)]
pub struct Rehearse(pub Probe);

/// Asks for [`Disk::partitions`](crate::Disk::partitions).
#[derive(Serialize, Deserialize)]
pub struct ListPartitions;

#[derive(Serialize, Deserialize)]
struct Append(To, AppendEntriesRequest<Types>, Cue);

/// Stands in for the heartbeats of [quiet](crate::quiet) groups. Each follower says whether it agrees.
#[derive(Serialize, Deserialize)]
pub struct RollCall(pub Vec<StillLeads>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StillLeads {
    pub to: To,
    pub vote: Vote,
    /// Of the entries, all of which are applied.
    pub last: Option<LogId>,
}

/// In the other lane, so that heartbeats do not queue behind it.
#[derive(Serialize, Deserialize)]
struct LargeAppend(Append);

/// Whether the follower's disk takes new writes.
#[derive(Serialize, Deserialize)]
struct HasRoom(bool);

/// An [`AppendResult`], which openraft does not serialise.
#[derive(Serialize, Deserialize)]
enum Appended {
    Upto(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Upto(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Upto(last) => Ok(last),
            Appended::Conflict(log_id, hint) => {
                let hint = hint.map(ConflictHint::new);
                Err(AppendError::Conflict { log_id, hint })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct AskVote {
    to: To,
    request: VoteRequest<Types>,
    is_pre_vote: bool,
}

#[derive(Serialize, Deserialize)]
pub struct TakeOver(pub To, pub TransferLeaderRequest<Types>);

/// Has a follower work on a [snapshot](snapshots) that reflects at least this entry.
#[derive(Serialize, Deserialize)]
struct TakeSnapshot {
    to: To,
    vote: Vote,
    leader: Member,
    least: Option<LogId>,
    is_first: bool,
}

/// Has a replica list such files, and keep them for as long as they are being read.
#[derive(Serialize, Deserialize)]
struct Borrow {
    from: Probe,
    vote: Vote,
    least: Option<LogId>,
}

/// Of the files that were lent under this number.
#[derive(Serialize, Deserialize)]
struct ReadPart(u64, Part);

macro_rules! messages {
    ($($message:ty: $name:literal, $lane:ident -> $reply:ty;)*) => {$(
        impl Message for $message {
            const NAME: &'static str = $name;
            const LANE: Lane = Lane::$lane;
            type Reply = Result<$reply, Refusal>;
        }
    )*};
}

messages! {
    Probe: "replica.probe", Urgent -> Report;
    AskFingerprint: "replica.fingerprint", Urgent -> Fingerprint;
    AskDigests: "replica.digests", Urgent -> Digests;
    Warn: "replica.warn", Urgent -> ();
    AskMark: "replica.mark", Urgent -> Option<Mark>;
    Dismiss: "replica.dismiss", Urgent -> ();
    Recall: "replica.recall", Urgent -> Option<(ReplicaId, Custody)>;
    Deposit: "replica.deposit", Urgent -> ();
    Arbitrate: "replica.arbitrate", Urgent -> bool;
    Nudge: "replica.nudge", Urgent -> ();
    EnterTerm: "replica.enter_term", Urgent -> ();
    Rehearse: "replica.rehearse", Urgent -> Fitness;
    ListPartitions: "replica.list_partitions", Urgent -> Vec<GroupId>;
    Append: "replica.append", Urgent -> (Appended, HasRoom);
    LargeAppend: "replica.large_append", Bulk -> (Appended, HasRoom);
    RollCall: "replica.roll_call", Urgent -> Vec<bool>;
    AskVote: "replica.vote", Urgent -> VoteResponse<Types>;
    TakeOver: "replica.take_over", Urgent -> TransferLeaderResponse<Types>;
    AskFounding: "replica.founding", Urgent -> Option<Founding>;
    TakeSnapshot: "replica.take_snapshot", Urgent -> Option<SnapshotResponse<Types>>;
    Borrow: "replica.borrow", Bulk -> (u64, Listing);
    ReadPart: "replica.read_part", Bulk -> Bytes;
}
