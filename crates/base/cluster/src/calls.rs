//! The calls that the log serves beside the exchange. A relay serves the same ones, so a caller need not know which
//! of the two it has reached.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use halyard_exchange::{Mark, Tail};
use halyard_model::{
    Added, ClusterMap, CommitNo, Epoch, Era, Format, Frontier, Grant, Ground, Licence, MapChange,
    Node, PartitionId, Position,
};
use halyard_protocol::Declined;
use halyard_wire::{Lane, Message};
use serde::{Deserialize, Serialize};

/// The log's whole state, with everything that was ordered before the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFrontier;

impl Message for GetFrontier {
    const NAME: &'static str = "log.GetFrontier";
    const LANE: Lane = Lane::Urgent;
    type Reply = Result<Arc<Frontier>, Declined>;
}

/// A token named this position, which the log does not admit.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReportLoss {
    pub era: Era,
    pub position: Position,
}

impl Message for ReportLoss {
    const NAME: &'static str = "log.ReportLoss";
    type Reply = Result<(), Declined>;
}

/// Asks for a [`Grant`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Petition {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub grant: Grant,
    pub ground: Added<Ground, 6>,
}

impl Message for Petition {
    const NAME: &'static str = "log.Petition";
    type Reply = Result<(), Declined>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub reports: Vec<Report>,
    pub map_version: u64,
}

impl Message for Heartbeat {
    const NAME: &'static str = "log.Heartbeat";
    const LANE: Lane = Lane::Urgent;
    type Reply = Result<Heard, Declined>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heard {
    /// By this the caller knows its own log again at other addresses.
    pub mark: Option<Mark>,
    pub news: MapNews,
}

impl Heard {
    pub fn since(map_version: u64, tail: &Tail) -> Self {
        let whole = || MapNews::Whole(tail.frontier.map.clone());
        let news = tail.map_changes_after(map_version).map_or_else(whole, MapNews::Changes);
        Self { mark: tail.mark(), news }
    }
}

/// From the log's leader to a node that it takes for down, which may only have lost the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summon {
    pub leader: String,
    pub map_version: u64,
}

impl Message for Summon {
    const NAME: &'static str = "cluster.Summon";
    type Reply = ();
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
    /// In a build of format 8, `live` says whether the node's own map [lists it so](is_listed_live).
    pub node: Node,
    pub zone: Option<String>,
    /// The newest that its build knows.
    pub format: Format,
    pub leading: BTreeMap<PartitionId, Leading>,
    /// Its disk has no room for another replica.
    pub is_full: bool,
    /// If it serves clients.
    pub strain: Option<crate::shards::Strain>,
    pub licensing: Licensing,
}

pub fn is_listed_live(map: &ClusterMap, name: &str, address: &str) -> bool {
    map.nodes.get(name).is_some_and(|node| node.live && node.address == address)
}

/// What a worker asks of the map's list of [licences](crate::licences).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Licensing {
    pub wanted: Option<Licence>,
    /// Each has been given up by its holder, or barred by every partition.
    pub retired: Vec<Licence>,
}

/// A partition, as its leader describes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Leading {
    pub voters: Vec<String>,
    /// What its rows take on the leader's disk.
    pub bytes: u64,
    /// Those still include rows that a split gave to another partition.
    pub has_other_half: bool,
}

/// From a group's leader, from format 8: a copy to this node makes no progress. It is repeated while that lasts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportStall {
    /// `None` is the log.
    pub partition: Option<PartitionId>,
    pub node: String,
}

impl Message for ReportStall {
    const NAME: &'static str = "log.ReportStall";
    type Reply = Result<(), Declined>;
}

/// Asks a relay for a large body, which it fetches and compresses once for all who want it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchPackedBody {
    /// See [`halyard_protocol::FetchBodies::generation`].
    pub generation: u64,
    /// As of a fence that the first caller passed, so that no relay needs a way to the log.
    pub era: Era,
    pub partition: PartitionId,
    pub commit: CommitNo,
}

impl Message for FetchPackedBody {
    const NAME: &'static str = "relay.FetchPackedBody";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<Bytes, Declined>;
}

/// Asks the log for its copy. `None` if it has none, or has just given one out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRoster(pub halyard_protocol::history::ReadRoster);

impl Message for GetRoster {
    const NAME: &'static str = "log.GetRoster";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<Option<Arc<halyard_model::Roster>>, Declined>;
}
