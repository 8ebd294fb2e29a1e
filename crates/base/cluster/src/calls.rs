//! The calls that the log serves. A relay serves the same ones, so a caller need not know which
//! of the two it has reached.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use halyard_model::{
    ClusterMap, CommitNo, Era, Frontier, MapChange, Node, Ordered, PartitionId, Position, Record,
};
use halyard_protocol::Declined;
use halyard_wire::{Lane, Message};
use serde::{Deserialize, Serialize};

/// Records that the log ordered in one step. Readers only ever stand between runs.
pub type Run = Arc<[Record]>;

/// A position, and the history that it belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub era: Era,
    pub position: Position,
}

impl From<&Frontier> for Mark {
    fn from(frontier: &Frontier) -> Self {
        Self { era: frontier.era(), position: frontier.position }
    }
}

impl Mark {
    pub fn fits(self, frontier: &Frontier) -> bool {
        frontier.admits(self.era, self.position)
    }
}

/// Orders the records. One that is not its partition's next commit is left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append(pub Vec<Record>);

impl Message for Append {
    const NAME: &'static str = "log.Append";
    const LANE: Lane = Lane::Urgent;
    type Reply = Result<Arc<Appended>, Declined>;
}

/// The log just after an append.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Appended {
    pub position: Position,
    /// Every partition that the append named, whether or not its records were taken.
    pub partitions: BTreeMap<PartitionId, Arc<Ordered>>,
}

impl Appended {
    pub fn named_in(records: &[Record]) -> BTreeSet<PartitionId> {
        let named = |record: &Record| match record {
            Record::Commit(record) => Some(record.partition),
            _ => None,
        };
        records.iter().filter_map(named).collect()
    }

    /// One caller's part of the reply to an append that many shared.
    pub fn only(&self, named: &BTreeSet<PartitionId>) -> Self {
        let partitions =
            named.iter().filter_map(|id| Some((*id, self.partitions.get(id)?.clone())));
        Self { position: self.position, partitions: partitions.collect() }
    }
}

/// Asks for a position at or after everything that was ordered before the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence;

impl Message for Fence {
    const NAME: &'static str = "log.Fence";
    const LANE: Lane = Lane::Urgent;
    type Reply = Result<Mark, Declined>;
}

/// A [`Fence`] that brings the log's whole state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFrontier;

impl Message for GetFrontier {
    const NAME: &'static str = "log.GetFrontier";
    const LANE: Lane = Lane::Urgent;
    type Reply = Result<Arc<Frontier>, Declined>;
}

/// Waits for records after a mark.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Follow(pub Mark);

impl Message for Follow {
    const NAME: &'static str = "log.Follow";
    const LANE: Lane = Lane::Urgent;
    type Reply = Result<Followed, Declined>;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Followed {
    /// No runs at all is a beat: a quorum has just confirmed that there is nothing new.
    Runs(Vec<Run>),
    /// The log no longer has what follows the mark.
    Trimmed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub reports: Vec<Report>,
    pub map_version: u64,
}

impl Message for Heartbeat {
    const NAME: &'static str = "log.Heartbeat";
    const LANE: Lane = Lane::Urgent;
    type Reply = Result<MapNews, Declined>;
}

/// What brings a caller's map up to date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MapNews {
    /// Oldest first, and none if the caller's map is as new as the source's.
    Changes(Vec<Arc<MapChange>>),
    Whole(Arc<ClusterMap>),
}

/// What one node says about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub node: Node,
    /// The partitions that it leads, each with the names of its voters.
    pub leading: BTreeMap<PartitionId, Vec<String>>,
}

/// Asks a relay for a large body, which it fetches and compresses once for all who want it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchPackedBody {
    pub partition: PartitionId,
    pub commit: CommitNo,
}

impl Message for FetchPackedBody {
    const NAME: &'static str = "relay.FetchPackedBody";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<Bytes, Declined>;
}
