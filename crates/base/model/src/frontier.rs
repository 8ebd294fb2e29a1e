//! What the log's state is at one position, and what a read carries to be "as of" it.
//!
//! A partition records positions in later commits, so its newest commits have positions that
//! only the log knows. A [`Horizon`] brings those along. Any one replica that has applied the
//! horizon's commit can therefore answer, with no leader and no quorum.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, CommitNo, Epoch, PartitionId, Position, Record};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frontier {
    pub epoch: Epoch,
    pub position: Position,
    pub partitions: Vec<Arc<Ordered>>,
    pub map: Arc<ClusterMap>,
}

/// How far the log has ordered one partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ordered {
    pub commit: CommitNo,
    /// Ascending, and ending with `commit`: the positions that the partition may not yet hold.
    pub unrecorded: Vec<(CommitNo, Position)>,
}

/// One partition's part of a frontier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    pub position: Position,
    pub ordered: Arc<Ordered>,
}

impl Frontier {
    pub fn new(epoch: Epoch, map: Arc<ClusterMap>) -> Self {
        let partitions = map.partitions.iter().map(|_| Arc::default()).collect();
        Self { epoch, position: Position(0), partitions, map }
    }

    /// Whether `record` may come next: the log takes only a partition's next commit, and only a
    /// change that was made to the present map.
    pub fn accepts(&self, record: &Record) -> bool {
        match record {
            Record::Commit(record) => {
                let ordered = self.partitions.get(usize::from(record.partition.0));
                ordered.is_some_and(|ordered| ordered.commit.next() == record.commit)
            }
            Record::MapChange(change) => change.follows(&self.map),
            Record::Typing(_) => true,
        }
    }

    /// Moves past `record`, which takes the next position.
    pub fn advance(&mut self, record: &Record) {
        assert!(self.accepts(record), "a record was skipped or repeated after {}", self.position);
        self.position = self.position.next();
        match record {
            Record::Commit(record) => {
                let ordered = Arc::make_mut(&mut self.partitions[usize::from(record.partition.0)]);
                let recorded =
                    ordered.unrecorded.partition_point(|(commit, _)| *commit <= record.recorded);
                ordered.unrecorded.drain(..recorded);
                ordered.unrecorded.push((record.commit, self.position));
                ordered.commit = record.commit;
            }
            Record::MapChange(change) => change.apply_to(Arc::make_mut(&mut self.map)),
            Record::Typing(_) => {}
        }
    }

    pub fn horizon(&self, partition: PartitionId) -> Horizon {
        let ordered = self.partitions[usize::from(partition.0)].clone();
        Horizon { position: self.position, ordered }
    }
}
