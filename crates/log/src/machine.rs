//! The log's replicated state: how entries move the frontier, and how it is kept on disk.
//!
//! Records themselves are not kept on disk. The frontier holds every position that a partition
//! has not yet recorded, and a reader that misses the tail reloads from the partitions.

use std::{collections::BTreeSet, io, sync::Arc};

use halyard_cluster::{Appended, Tail, calls::Run};
use halyard_model::{ClusterMap, Frontier, PartitionId, Record};
use halyard_replica::{Batch, Machine, View};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::watch;

/// The epoch and the position.
const HEAD_KEY: &[u8] = b"h";
const MAP_KEY: &[u8] = b"m";

fn partition_key(partition: PartitionId) -> Vec<u8> {
    [&b"p"[..], &partition.0.to_be_bytes()].concat()
}

#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// Starts the log. Only the first of these counts.
    Found(Frontier),
    Append(Vec<Record>),
}

pub struct LogMachine {
    frontier: Option<Frontier>,
    /// Applied, but not yet readable.
    unpublished: Vec<Run>,
    tail: Tail,
    maps: watch::Sender<Arc<ClusterMap>>,
}

impl LogMachine {
    /// The receiver is told of each map, starting with the one on disk.
    pub fn new(tail: Tail) -> (Self, watch::Receiver<Arc<ClusterMap>>) {
        let (maps, receiver) = watch::channel(Arc::default());
        (Self { frontier: None, unpublished: Vec::new(), tail, maps }, receiver)
    }

    fn restart_at(&mut self, frontier: Frontier) {
        self.unpublished.clear();
        self.tail.restart(Arc::new(frontier.clone()));
        self.maps.send_replace(frontier.map.clone());
        self.frontier = Some(frontier);
    }
}

impl Machine for LogMachine {
    type Entry = Entry;
    type Outcome = Appended;

    fn load(&mut self, view: &View) -> io::Result<()> {
        let Some((epoch, position)) = read(view, HEAD_KEY)? else { return Ok(()) };
        let map: Arc<ClusterMap> = read_present(view, MAP_KEY)?;
        let partitions = map.partition_ids().map(|id| read_present(view, &partition_key(id)));
        let partitions = partitions.collect::<io::Result<_>>()?;
        self.restart_at(Frontier { epoch, position, partitions, map });
        Ok(())
    }

    fn apply(&mut self, _term: u64, entry: Entry, batch: &mut Batch) -> io::Result<Appended> {
        match (entry, &mut self.frontier) {
            (Entry::Found(frontier), None) => {
                save(batch, &frontier, frontier.map.partition_ids(), true)?;
                self.restart_at(frontier);
                Ok(Appended::default())
            }
            (Entry::Append(records), Some(frontier)) => {
                let map_version = frontier.map.version;
                let (run, appended) = order(frontier, records);
                let named = appended.partitions.keys().copied();
                save(batch, frontier, named, frontier.map.version != map_version)?;
                self.unpublished.push(run);
                Ok(appended)
            }
            (Entry::Found(_), Some(_)) | (Entry::Append(_), None) => Ok(Appended::default()),
        }
    }

    fn applied(&mut self, _: &View) {
        let Some(frontier) = &self.frontier else { return };
        self.tail.extend(self.unpublished.drain(..), Arc::new(frontier.clone()));
        if self.maps.borrow().version != frontier.map.version {
            self.maps.send_replace(frontier.map.clone());
        }
        metrics::gauge!("halyard_log_position").set(frontier.position.0 as f64);
    }
}

/// Gives a position to each record that may come next, and drops the others.
fn order(frontier: &mut Frontier, mut records: Vec<Record>) -> (Run, Appended) {
    let mut named = BTreeSet::new();
    records.retain(|record| {
        if let Record::Commit(record) = record {
            named.insert(record.partition);
        }
        let accepted = frontier.accepts(record);
        if accepted {
            frontier.advance(record);
        }
        accepted
    });
    let ordered = |id: PartitionId| Some((id, frontier.partitions.get(usize::from(id.0))?.clone()));
    let partitions = named.into_iter().filter_map(ordered).collect();
    (records.into(), Appended { position: frontier.position, partitions })
}

fn save(
    batch: &mut Batch,
    frontier: &Frontier,
    partitions: impl Iterator<Item = PartitionId>,
    with_map: bool,
) -> io::Result<()> {
    batch.put(HEAD_KEY, encode(&(frontier.epoch, frontier.position))?);
    for id in partitions {
        batch.put(partition_key(id), encode(&frontier.partitions[usize::from(id.0)])?);
    }
    if with_map {
        batch.put(MAP_KEY, encode(&frontier.map)?);
    }
    Ok(())
}

fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(io::Error::other)
}

fn read<T: DeserializeOwned>(view: &View, key: &[u8]) -> io::Result<Option<T>> {
    view.get(key)?.map(|row| postcard::from_bytes(&row).map_err(io::Error::other)).transpose()
}

fn read_present<T: DeserializeOwned>(view: &View, key: &[u8]) -> io::Result<T> {
    read(view, key)?.ok_or_else(|| io::Error::other(format!("the log's row {key:?} is missing")))
}

#[cfg(test)]
mod tests {
    use halyard_model::{CommitNo, CommitRecord, Epoch, Placement, Position};

    use super::*;

    fn frontier() -> Frontier {
        let partitions = vec![Placement::default(); 2];
        Frontier::new(
            Epoch(1),
            Arc::new(ClusterMap { version: 1, partitions, ..Default::default() }),
        )
    }

    fn commit(partition: u16, commit: u64, recorded: u64) -> Record {
        Record::Commit(CommitRecord {
            partition: PartitionId(partition),
            commit: CommitNo(commit),
            recorded: CommitNo(recorded),
            room: None,
            users: Vec::new(),
            outgoing: false,
        })
    }

    #[test]
    fn only_a_partitions_next_commit_gets_a_position() {
        let (first, second) = (commit(0, 1, 0), commit(0, 2, 0));
        let (after_a_hole, no_such_partition) = (commit(1, 2, 0), commit(9, 1, 0));
        let records =
            vec![first.clone(), first.clone(), after_a_hole, no_such_partition, second.clone()];
        let (run, appended) = order(&mut frontier(), records);
        assert_eq!(*run, [first, second]);
        assert_eq!(appended.position, Position(2));
        assert_eq!(appended.partitions[&PartitionId(1)].commit, CommitNo(0));
    }

    #[test]
    fn a_resent_commit_learns_its_position_until_its_partition_has_recorded_it() {
        let mut frontier = frontier();
        order(&mut frontier, vec![commit(1, 1, 0), commit(0, 1, 0)]);
        let (_, resent) = order(&mut frontier, vec![commit(0, 1, 0)]);
        assert_eq!(resent.partitions[&PartitionId(0)].unrecorded, [(CommitNo(1), Position(2))]);
        let (_, next) = order(&mut frontier, vec![commit(0, 2, 1)]);
        assert_eq!(next.partitions[&PartitionId(0)].unrecorded, [(CommitNo(2), Position(3))]);
    }

    #[test]
    fn of_two_changes_to_one_map_only_the_first_counts() {
        let mut frontier = frontier();
        let changed = Record::Map(Arc::new(ClusterMap { version: 2, ..(*frontier.map).clone() }));
        let (run, _) = order(&mut frontier, vec![changed.clone(), changed]);
        assert_eq!(run.len(), 1);
    }
}
