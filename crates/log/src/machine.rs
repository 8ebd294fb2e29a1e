//! The log's replicated state: how entries move the frontier, and how it is kept on disk.
//!
//! Records themselves are not kept on disk. The frontier holds every position that a partition
//! has not yet recorded, and a reader that misses the tail reloads from the partitions.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use halyard_cluster::SharedTail;
use halyard_exchange::{Partitions, Run, named_in};
use halyard_model::{
    ClusterMap, Epoch, Frontier, MapChange, Ordered, Ordered4, PartitionId, Position, Record,
    Reign, WithoutReigns,
};
use halyard_replica::{Batch, Machine, View};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::watch;

use crate::{
    recovery::{Renew, Reshape, renewed, renewed_in_format_4, renewed_vouched_for, reshaped},
    rosters::{Rosters, Seed},
};

/// The epoch and the position.
const HEAD_KEY: &[u8] = b"h";
const MAP_KEY: &[u8] = b"m";
const REIGNS_KEY: &[u8] = b"r";
const REIGN_KIND_KEY: &[u8] = b"k";
const WHOLE_SINCE_KEY: &[u8] = b"w";
const RESTARTED_AT_KEY: &[u8] = b"a";
const INHERITED_KEY: &[u8] = b"i";
const LEAST_TERMS_KEY: &[u8] = b"t";
const GRANTS_KEY: &[u8] = b"g";
const UNPROVEN_KEY: &[u8] = b"u";
const REPLACED_KEY: &[u8] = b"e";
/// Present from a seal until the renewal.
const SEAL_KEY: &[u8] = b"s";

/// One entry names a hundred partitions in a large cluster, and a row costs more than its bytes.
const PARTITIONS_PER_ROW: usize = 32;

fn partitions_key(row: usize) -> Vec<u8> {
    [&b"o"[..], &(row as u16).to_be_bytes()].concat()
}

/// A row that has not been written since format 4 is under another key, and has no hashes.
fn read_partitions(view: &View, row: usize) -> io::Result<Vec<Arc<Ordered>>> {
    if let Some(partitions) = read(view, &partitions_key(row))? {
        return Ok(partitions);
    }
    let old: Vec<Ordered4> = read_present(view, &[b"p", &partitions_key(row)[1..]].concat())?;
    Ok(old.into_iter().map(|it| Arc::new(it.into())).collect())
}

#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// Starts the log. Only the first of these counts.
    Found(#[serde(with = "WithoutReigns")] Frontier),
    Append(Vec<Record>),
    /// Ends this epoch: nothing more is ordered in it.
    Seal(Epoch),
    /// A number in a name is the last format that wrote it. Those four are now one [`Self::Renew`].
    Renew4(Epoch, Vec<Ordered4>),
    /// Starts a log that takes the place of a lost one, and must first be renewed.
    FoundSealed(#[serde(with = "WithoutReigns")] Frontier),
    /// Changes the map of a sealed log, since its renewal may need a node that has moved.
    Remap(MapChange),
    Leap4(u64),
    RenewAfterLoss4(Epoch, Vec<Ordered4>),
    LeastTerms4(Vec<u64>),
    /// Starts this epoch, if the log is sealed.
    Renew(Epoch, Renew),
    /// Like [`Self::Append`], for commits that the log may have ordered once and lost.
    Reorder(Vec<Record>),
    Reshape(Reshape),
    Seed(Seed),
    /// Like [`Self::Renew`], while [folders vouch](crate::copies) for the cluster.
    RenewVouchedFor(Epoch, Renew),
}

/// An append was refused.
pub struct Sealed;

pub struct LogMachine {
    frontier: Option<Frontier>,
    /// Applied, but not yet readable.
    unpublished: Vec<Run>,
    tail: SharedTail,
    is_sealed: Arc<AtomicBool>,
    rosters: Arc<Mutex<Rosters>>,
    maps: watch::Sender<Arc<ClusterMap>>,
}

impl LogMachine {
    /// The receiver is told of each map, starting with the one on disk.
    pub fn new(
        tail: SharedTail,
        is_sealed: Arc<AtomicBool>,
        rosters: Arc<Mutex<Rosters>>,
    ) -> (Self, watch::Receiver<Arc<ClusterMap>>) {
        let (maps, receiver) = watch::channel(Arc::default());
        (Self { frontier: None, unpublished: Vec::new(), tail, is_sealed, rosters, maps }, receiver)
    }

    fn replace(&mut self, frontier: Frontier, batch: &mut Batch) -> io::Result<()> {
        save(batch, rows(&frontier, frontier.map.partition_ids(), true)?);
        self.rosters.lock().follow_epoch(&frontier, batch)?;
        self.restart_at(frontier);
        Ok(())
    }

    fn reopen(&mut self, renewed: Frontier, batch: &mut Batch) -> io::Result<()> {
        self.replace(renewed, batch)?;
        batch.delete(SEAL_KEY);
        self.is_sealed.store(false, Ordering::SeqCst);
        Ok(())
    }

    fn seal(&self, batch: &mut Batch) {
        batch.put(SEAL_KEY, []);
        self.is_sealed.store(true, Ordering::SeqCst);
    }

    fn restart_at(&mut self, frontier: Frontier) {
        self.unpublished.clear();
        self.tail.send_modify(|tail| tail.restart(Arc::new(frontier.clone())));
        self.maps.send_replace(frontier.map.clone());
        self.frontier = Some(frontier);
    }
}

impl Machine for LogMachine {
    type Entry = Entry;
    type Outcome = Result<Partitions, Sealed>;

    /// Adding a node and draining another are changes of the map, and a reign may end a provisional one.
    fn may_use_reserve(entry: &Entry) -> bool {
        match entry {
            Entry::Append(records) => {
                matches!(
                    records[..],
                    [Record::MapChange(_) | Record::Reign(_)]
                        | [Record::Reign(_), Record::MapChange(_)]
                )
            }
            Entry::Seed(_) => false,
            _ => true,
        }
    }

    fn load(&mut self, view: &View) -> io::Result<()> {
        let Some((epoch, position)) = read(view, HEAD_KEY)? else { return Ok(()) };
        let map: Arc<ClusterMap> = read_present(view, MAP_KEY)?;
        let rows = 0..map.partitions.len().div_ceil(PARTITIONS_PER_ROW);
        let rows = rows.map(|row| read_partitions(view, row));
        let partitions = rows.flatten_ok().try_collect()?;
        let reigns: Arc<[(Position, _)]> = read(view, REIGNS_KEY)?.unwrap_or_default();
        let of_format_4 = || Some(Reign::of_format_4(reigns.last()?.1).kind);
        let reign_kind = read(view, REIGN_KIND_KEY)?.or_else(of_format_4).unwrap_or_default();
        let whole_since = read(view, WHOLE_SINCE_KEY)?.unwrap_or_default();
        let inherited = read(view, INHERITED_KEY)?.unwrap_or_default();
        let least_terms = read(view, LEAST_TERMS_KEY)?.unwrap_or_default();
        let frontier = Frontier {
            epoch,
            position,
            partitions,
            map,
            reigns,
            reign_kind,
            whole_since,
            restarted_at: read(view, RESTARTED_AT_KEY)?.unwrap_or_default(),
            inherited,
            least_terms,
            grants: read(view, GRANTS_KEY)?.unwrap_or_default(),
            unproven: read(view, UNPROVEN_KEY)?.unwrap_or_default(),
            replaced: read(view, REPLACED_KEY)?.unwrap_or_default(),
        };
        *self.rosters.lock() = Rosters::load(view, &frontier)?;
        self.restart_at(frontier);
        self.is_sealed.store(view.get(SEAL_KEY)?.is_some(), Ordering::SeqCst);
        Ok(())
    }

    fn apply(&mut self, _term: u64, entry: Entry, batch: &mut Batch) -> io::Result<Self::Outcome> {
        let is_sealed = self.is_sealed.load(Ordering::SeqCst);
        let is_loss_known = matches!(entry, Entry::RenewAfterLoss4(..));
        match (entry, &mut self.frontier) {
            (Entry::Append(_) | Entry::Reorder(_), _) if is_sealed => return Ok(Err(Sealed)),
            (Entry::Append(records) | Entry::Reorder(records), Some(frontier)) => {
                let before = (frontier.map.version, frontier.era());
                let (earlier, format) = (frontier.partitions.len(), frontier.map.stored_format());
                let (run, appended) = order(frontier, records);
                let named =
                    appended.keys().copied().chain(frontier.map.partition_ids().skip(earlier));
                let with_map_and_reigns = (frontier.map.version, frontier.era()) != before;
                save(batch, rows(frontier, named, with_map_and_reigns)?);
                self.rosters.lock().take_in(&run, format, batch)?;
                self.unpublished.push(run);
                return Ok(Ok(appended));
            }
            (Entry::Seed(seed), Some(_)) => self.rosters.lock().take_seed(seed, batch)?,
            (Entry::Found(frontier), None) => self.replace(frontier, batch)?,
            (Entry::FoundSealed(frontier), None) => {
                self.seal(batch);
                self.replace(frontier, batch)?;
            }
            (Entry::Seal(epoch), Some(frontier)) if epoch == frontier.epoch => self.seal(batch),
            (Entry::Renew(epoch, renew), Some(frontier)) if is_sealed => {
                let frontier = renewed(frontier, epoch, renew);
                self.reopen(frontier, batch)?;
            }
            (Entry::RenewVouchedFor(epoch, renew), Some(frontier)) if is_sealed => {
                let frontier = renewed_vouched_for(frontier, epoch, renew);
                self.reopen(frontier, batch)?;
            }
            (Entry::Renew4(epoch, held) | Entry::RenewAfterLoss4(epoch, held), Some(frontier))
                if is_sealed =>
            {
                let held = held.into_iter().map_into().collect();
                let frontier = renewed_in_format_4(frontier, epoch, held, is_loss_known);
                self.reopen(frontier, batch)?;
            }
            (Entry::Remap(change), Some(frontier))
                if is_sealed && change.follows(&frontier.map) =>
            {
                let mut frontier = frontier.clone();
                change.apply_to(Arc::make_mut(&mut frontier.map));
                self.replace(frontier, batch)?;
            }
            (Entry::Reshape(reshape), Some(frontier)) if is_sealed => {
                let frontier = reshaped(frontier, reshape);
                self.replace(frontier, batch)?;
            }
            (Entry::Leap4(version), Some(frontier))
                if is_sealed && version > frontier.map.version =>
            {
                let mut frontier = frontier.clone();
                Arc::make_mut(&mut frontier.map).version = version;
                self.replace(frontier, batch)?;
            }
            (Entry::LeastTerms4(terms), Some(frontier)) if is_sealed => {
                let frontier = Frontier { least_terms: terms.into(), ..frontier.clone() };
                self.replace(frontier, batch)?;
            }
            _ => {}
        }
        Ok(Ok(Partitions::default()))
    }

    fn applied(&mut self, _: &View) {
        let Some(frontier) = &self.frontier else { return };
        let runs = std::mem::take(&mut self.unpublished);
        self.tail.send_modify(|tail| tail.extend(runs, Arc::new(frontier.clone())));
        if self.maps.borrow().version != frontier.map.version {
            self.maps.send_replace(frontier.map.clone());
        }
        metrics::gauge!("halyard_log_position").set(frontier.position.0 as f64);
    }
}

/// Gives a position to each record that may come next, and drops the others.
fn order(frontier: &mut Frontier, mut records: Vec<Record>) -> (Run, Partitions) {
    let named = named_in(&records);
    records.retain(|record| {
        let accepted = frontier.accepts(record);
        if accepted {
            frontier.advance(record);
        }
        accepted
    });
    let ordered = |id: PartitionId| Some((id, frontier.partitions.get(usize::from(id.0))?.clone()));
    let partitions = named.into_iter().filter_map(ordered).collect();
    (records.into(), partitions)
}

pub fn rows(
    frontier: &Frontier,
    partitions: impl Iterator<Item = PartitionId>,
    with_map_and_reigns: bool,
) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let mut rows = vec![(HEAD_KEY.into(), encode(&(frontier.epoch, frontier.position))?)];
    for row in partitions.map(|id| usize::from(id.0) / PARTITIONS_PER_ROW).dedup() {
        let held = frontier.partitions.chunks(PARTITIONS_PER_ROW).nth(row);
        rows.push((partitions_key(row), encode(&held.expect("the partition exists"))?));
    }
    if with_map_and_reigns {
        rows.push((MAP_KEY.into(), encode(&frontier.map)?));
        rows.push((REIGNS_KEY.into(), encode(&frontier.reigns)?));
        rows.push((REIGN_KIND_KEY.into(), encode(&frontier.reign_kind)?));
        rows.push((WHOLE_SINCE_KEY.into(), encode(&frontier.whole_since)?));
        rows.push((RESTARTED_AT_KEY.into(), encode(&frontier.restarted_at)?));
        rows.push((INHERITED_KEY.into(), encode(&frontier.inherited)?));
        rows.push((LEAST_TERMS_KEY.into(), encode(&frontier.least_terms)?));
        rows.push((GRANTS_KEY.into(), encode(&frontier.grants)?));
        rows.push((UNPROVEN_KEY.into(), encode(&frontier.unproven)?));
        rows.push((REPLACED_KEY.into(), encode(&frontier.replaced)?));
    }
    Ok(rows)
}

fn save(batch: &mut Batch, rows: Vec<(Vec<u8>, Vec<u8>)>) {
    rows.into_iter().for_each(|(key, value)| batch.put(key, value));
}

pub fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(io::Error::other)
}

pub fn read<T: DeserializeOwned>(view: &View, key: &[u8]) -> io::Result<Option<T>> {
    view.get(key)?.map(|row| postcard::from_bytes(&row).map_err(io::Error::other)).transpose()
}

fn read_present<T: DeserializeOwned>(view: &View, key: &[u8]) -> io::Result<T> {
    read(view, key)?.ok_or_else(|| io::Error::other(format!("the log's row {key:?} is missing")))
}

#[cfg(test)]
mod tests {
    use halyard_model::{
        CommitHash, CommitNo, CommitRecord, Grant, MapChange, Placement, Position, ReignKind,
    };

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
            hash: Default::default(),
            generation: 0,
            commit: CommitNo(commit),
            recorded: CommitNo(recorded),
            room: None,
            users: Vec::new(),
            changes_sessions: false,
            child: None,
            outgoing: false,
            parcel: None,
        })
    }

    #[test]
    fn only_a_partitions_next_commit_gets_a_position() {
        let (first, second) = (commit(0, 1, 0), commit(0, 2, 0));
        let (after_a_hole, no_such_partition) = (commit(1, 2, 0), commit(9, 1, 0));
        let records =
            vec![first.clone(), first.clone(), after_a_hole, no_such_partition, second.clone()];
        let mut frontier = frontier();
        let (run, appended) = order(&mut frontier, records);
        assert_eq!(*run, [first, second]);
        assert_eq!(frontier.position, Position(2));
        assert_eq!(appended[&PartitionId(1)].commit, CommitNo(0));
    }

    #[test]
    fn the_next_commit_of_another_history_gets_none() {
        let hashed = |number, hash| {
            let Record::Commit(record) = commit(0, number, 0) else { unreachable!() };
            Record::Commit(CommitRecord { hash, ..record })
        };
        let [ours, theirs] = [1, 2].map(|digest| CommitHash::NONE.then(digest));
        let (first, second) = (hashed(1, ours), hashed(2, ours.then(3)));
        let records = vec![first.clone(), hashed(2, theirs.then(3)), second.clone()];
        assert_eq!(*order(&mut frontier(), records).0, [first, second]);
    }

    #[test]
    fn of_a_grant_and_an_earlier_generations_commit_only_the_first_counts() {
        let grant =
            Grant { generation: 1, base: (1, 1), commit: CommitNo(0), hash: CommitHash::NONE };
        let grants = [(PartitionId(0), grant)].into();
        let reign = Record::Reign(Reign { grants, ..ReignKind::Ordinary.number(1) });
        let Record::Commit(record) = commit(0, 1, 0) else { unreachable!() };
        let [old, new] =
            [0, 1].map(|it| Record::Commit(CommitRecord { generation: it, ..record.clone() }));
        let (run, _) = order(&mut frontier(), vec![reign.clone(), old.clone(), new.clone()]);
        assert_eq!(*run, [reign.clone(), new]);

        let mut overtaken = frontier();
        order(&mut overtaken, vec![old, reign]);
        assert!(overtaken.grants.is_empty());
    }

    #[test]
    fn a_resent_commit_learns_its_position_until_its_partition_has_recorded_it() {
        let mut frontier = frontier();
        order(&mut frontier, vec![commit(1, 1, 0), commit(0, 1, 0)]);
        let (_, resent) = order(&mut frontier, vec![commit(0, 1, 0)]);
        assert_eq!(resent[&PartitionId(0)].unrecorded, [(CommitNo(1), Position(2))]);
        let (_, next) = order(&mut frontier, vec![commit(0, 2, 1)]);
        assert_eq!(next[&PartitionId(0)].unrecorded, [(CommitNo(2), Position(3))]);
    }

    #[test]
    fn of_two_changes_to_one_map_only_the_first_counts() {
        let mut frontier = frontier();
        let changed = Record::MapChange(Arc::new(MapChange::between(&frontier.map, &frontier.map)));
        let (run, _) = order(&mut frontier, vec![changed.clone(), changed]);
        assert_eq!(run.len(), 1);
    }
}
