//! An operator's view of the cluster, and the changes that an operator can ask for.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{CommitNo, Format, Frontier, PartitionId, Result};
use halyard_protocol::Declined;
use halyard_wire::{Message, Network};
use serde::{Deserialize, Serialize};

use crate::{
    rounds::Candidates,
    route::{Route, Search},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Status,
    /// Moves the node's replicas, shards and readers to others.
    Drain(String),
    /// Takes back a drain.
    Undrain(String),
    /// Forgets a node that has stopped and holds no replica.
    Remove(String),
    /// Lets nodes write this format, if all that run know it. No earlier build can run afterwards.
    RaiseFormat(Format),
    /// Has these split in turn, `after` the splits that leave so many partitions. By that number a
    /// repeat is known.
    Split {
        after: u16,
        parents: Vec<PartitionId>,
    },
    /// Forgets the splits that have not begun.
    CancelSplits,
}

impl Message for Request {
    const NAME: &'static str = "log.Admin";
    type Reply = Result<Status, Declined>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Holds the map, and how far each partition has been ordered.
    pub frontier: Arc<Frontier>,
    pub log_leader: String,
    /// For each partition, the node that last reported leading it.
    pub partition_leaders: Vec<Option<String>>,
}

/// In a forced recovery, has a store found a lost partition from the rows that its copy of the
/// other half has yet to shed. The map need not place it there.
#[derive(Serialize, Deserialize)]
pub struct SeedHalf {
    pub lost: PartitionId,
    pub from: PartitionId,
    pub generation: u64,
}

impl Message for SeedHalf {
    const NAME: &'static str = "store.SeedHalf";
    type Reply = Result<()>;
}

/// Has a store compare its replicas with the log.
#[derive(Serialize, Deserialize)]
pub struct Audit;

impl Message for Audit {
    const NAME: &'static str = "store.Audit";
    type Reply = Audited;
}

/// The partitions of which something could be said.
pub type Audited = BTreeMap<PartitionId, Testimony>;

/// How a partition compares with the log, with the weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Testimony {
    /// One copy has all that the log has ordered. It does not lead, so it speaks for no other.
    Held,
    /// One copy waits, because another holds a different history.
    Disputed,
    /// With its newest commit, which the log may not have ordered yet.
    Agrees(CommitNo),
    Lost(Loss),
}

impl Testimony {
    /// Whether it speaks for the whole partition.
    pub fn is_final(self) -> bool {
        self > Self::Disputed
    }

    pub fn loss(self) -> Option<Loss> {
        match self {
            Self::Lost(loss) => Some(loss),
            Self::Held | Self::Disputed | Self::Agrees(_) => None,
        }
    }
}

/// Has the log's leader put an [`Audit`] to every store, after this call was made.
#[derive(Clone, Serialize, Deserialize)]
pub struct AuditAll;

impl Message for AuditAll {
    const NAME: &'static str = "log.AuditAll";
    type Reply = Result<Audited, Declined>;

    fn is_costly(&self) -> bool {
        true
    }
}

/// The operator's word that the log has restarted on the disks that it last ran on. Only that can
/// stand in for a dead store, since a disk that has returned to a snapshot looks like any other.
#[derive(Clone, Serialize, Deserialize)]
pub struct NoDiskWentBack;

impl Message for NoDiskWentBack {
    const NAME: &'static str = "log.NoDiskWentBack";
    type Reply = Result<(), Declined>;

    fn is_costly(&self) -> bool {
        true
    }
}

/// Which of a partition and the log lacks history that the other has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Loss {
    InPartition,
    InLog,
}

impl Loss {
    /// The start of a sentence that ends with the partition's name.
    pub fn words(self) -> &'static str {
        match self {
            Self::InPartition => "the log has ordered commits that are missing from",
            Self::InLog => "the log lacks positions that it gave to",
        }
    }
}

/// Puts `request` to the log's leader. The caller need not be a node of the cluster, only know its
/// secret.
pub async fn ask<T: Send + 'static>(
    network: &Network,
    log_addresses: &[String],
    request: impl Message<Reply = Result<T, Declined>> + Clone + Sync,
) -> Result<T> {
    let search = Search::for_leader("the log");
    Route::default()
        .ask(network, search, || Candidates::only(log_addresses.to_vec()), request)
        .await
        .reply
}
