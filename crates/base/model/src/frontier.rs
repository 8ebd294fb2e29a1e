//! What the log's state is at one position, and what a read carries to be "as of" it.
//!
//! A partition records positions in later commits, so its newest commits have positions that
//! only the log knows. A [`Horizon`] brings those along. Any one replica that has applied the
//! horizon's commit can therefore answer, with no leader and no quorum.
//!
//! A log whose disks were all rolled back cannot tell, and gives out its lost positions again. But
//! it does so under a new leader, so whoever kept a position together with its [`Era`] can tell.

use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Added, ClusterMap, CommitHash, CommitNo, Epoch, Era, Grant, PartitionId, Position, Record,
    Reign, ReignKind, Split,
};

/// Release 0.2.0 kept only this many, so a list that is as long may lack its first.
const REIGNS_ONCE_KEPT: usize = 1024;

/// At the start of a new epoch. Nodes take only a newer map than their own, which may be from the
/// history that was lost.
pub const MAP_VERSION_LEAP: u64 = 1 << 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frontier {
    pub epoch: Epoch,
    pub position: Position,
    pub partitions: Vec<Arc<Ordered>>,
    pub map: Arc<ClusterMap>,
    /// Where each of the epoch's reigns began, oldest first.
    pub reigns: Arc<[(Position, NonZeroU32)]>,
    /// That of the last of them.
    pub reign_kind: ReignKind,
    /// In an ordinary reign, the partitions that have not shown, since the log last restarted whole,
    /// that it has all their acknowledged commits. Ascending.
    pub unproven: Arc<[PartitionId]>,
    /// Where the log last recorded that history may be lost, or zero. What came before may have been
    /// followed by writes that are gone, and that clients and other servers have seen. So no earlier
    /// one-time key is given out, a sync across it lists everyone's devices as changed, and other
    /// servers are told to fetch ours.
    ///
    /// It is always the start of a reign, so a partition has heard of it before it takes a later stamp.
    pub whole_since: Position,
    /// Where the log first restarted whole after that. Only there or later can it have gone back.
    pub restarted_at: Option<Position>,
    /// The positions after this one may have meant something else in an earlier epoch.
    pub inherited: Position,
    /// For each partition, a Raft term that only the disks which this epoch began with have reached.
    /// Empty before the first restore or forced recovery.
    pub least_terms: Arc<[u64]>,
    /// The last of each partition that has had one in this epoch. A child begins with its parent's.
    pub grants: Arc<BTreeMap<PartitionId, Grant>>,
    /// Every epoch that a restore or a forced recovery gave up on the way to this one.
    pub replaced: Arc<[Epoch]>,
}

/// How a frontier is stored when a new epoch is to start from it.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Frontier")]
pub struct WithoutReigns {
    epoch: Epoch,
    position: Position,
    #[serde(with = "crate::released::partitions")]
    partitions: Vec<Arc<Ordered>>,
    map: Arc<ClusterMap>,
    #[serde(skip)]
    reigns: Arc<[(Position, NonZeroU32)]>,
    #[serde(skip)]
    reign_kind: ReignKind,
    #[serde(skip)]
    whole_since: Position,
    #[serde(skip)]
    restarted_at: Option<Position>,
    #[serde(skip)]
    inherited: Position,
    #[serde(skip)]
    least_terms: Arc<[u64]>,
    #[serde(skip)]
    grants: Arc<BTreeMap<PartitionId, Grant>>,
    #[serde(skip)]
    unproven: Arc<[PartitionId]>,
    #[serde(skip)]
    replaced: Arc<[Epoch]>,
}

/// How far the log has ordered one partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ordered {
    pub commit: CommitNo,
    #[serde(default)]
    pub hash: CommitHash,
    /// Ascending, and ending with `commit`: the positions that the partition may not yet hold.
    pub unrecorded: Vec<(CommitNo, Position)>,
}

/// One partition's part of a frontier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    pub era: Era,
    pub position: Position,
    pub ordered: Arc<Ordered>,
    /// The log may have lost later commits that were acknowledged. Only a leader that has none answers.
    pub may_be_short: bool,
}

impl Frontier {
    pub fn new(epoch: Epoch, map: Arc<ClusterMap>) -> Self {
        let partitions = map.partitions.iter().map(|_| Arc::default()).collect();
        let [position, whole_since, inherited] = [Position(0); 3];
        let (reigns, reign_kind, unproven, least_terms, replaced) = Default::default();
        Self {
            epoch,
            position,
            partitions,
            map,
            reigns,
            reign_kind,
            whole_since,
            restarted_at: None,
            inherited,
            least_terms,
            grants: Arc::default(),
            unproven,
            replaced,
        }
    }

    /// A replica in an earlier term may hold commits that were given up, however many it holds.
    pub fn least_term(&self, partition: PartitionId) -> u64 {
        self.least_terms.get(usize::from(partition.0)).copied().unwrap_or_default()
    }

    /// Whether each owner is in the same partition, and each commit's number means the same.
    pub fn has_owners_of(&self, other: &Self) -> bool {
        self.epoch == other.epoch && self.partitions.len() == other.partitions.len()
    }

    /// No commit of an earlier generation is ordered any more. Zero without a grant.
    pub fn granted_generation(&self, partition: PartitionId) -> u64 {
        self.grants.get(&partition).map_or(0, |grant| grant.generation)
    }

    /// Whether the grant is news, and nothing has been ordered since the commit that it names.
    pub fn may_grant(&self, partition: PartitionId, grant: &Grant) -> bool {
        let last = self.partitions.get(usize::from(partition.0));
        last.is_some_and(|last| (last.commit, last.hash) == (grant.commit, grant.hash))
            && grant.generation > self.granted_generation(partition)
    }

    /// This epoch, and those that it replaced.
    pub fn lineage(&self) -> impl Iterator<Item = Epoch> {
        self.replaced.iter().copied().chain([self.epoch])
    }

    /// Whether the log is known to have every commit of this partition that was acknowledged.
    pub fn is_sure_of(&self, partition: PartitionId) -> bool {
        self.reign_kind == ReignKind::Ordinary && self.unproven.binary_search(&partition).is_err()
    }

    /// Before the first reign, this is the epoch's own number.
    pub fn era_at(&self, position: Position) -> Era {
        let reign = self.reigns[..self.reigns.partition_point(|it| it.0 <= position)].last();
        Era(self.epoch.0 ^ reign.map_or(0, |(_, reign)| reign.get().into()))
    }

    pub fn era(&self) -> Era {
        self.era_at(self.position)
    }

    /// Whether commits that came after `position` may have been lost.
    pub fn may_have_lost_after(&self, position: Position) -> bool {
        position < self.whole_since
    }

    /// Likewise, but not until a new epoch's first reign has begun.
    pub fn has_recorded_loss_after(&self, position: Position) -> bool {
        self.may_have_lost_after(position) && self.whole_since <= self.position
    }

    /// Like [`Self::whole_since`], but passes over a forcing in which no disk showed a loss.
    pub fn last_sign_of_loss(&self) -> Position {
        self.before_precaution().unwrap_or(self.whole_since)
    }

    /// Whether that position is in this history, with no sign of a loss since. It may be from before a forcing.
    pub fn seems_whole_since(&self, era: Era, position: Position) -> bool {
        let is_of = |epoch: &Epoch| (era.0 ^ epoch.0) >> u32::BITS == 0;
        let is_inherited = position <= self.inherited && self.replaced.iter().any(is_of);
        (is_inherited || self.admits(era, position)) && position >= self.last_sign_of_loss()
    }

    /// Whether that position is of the epoch that this one replaced, and not beyond what it took over.
    pub fn has_inherited(&self, era: Era, position: Position) -> bool {
        let is_of = |epoch: &Epoch| (era.0 ^ epoch.0) >> u32::BITS == 0;
        position <= self.inherited && self.replaced.last().is_some_and(is_of)
    }

    fn before_precaution(&self) -> Option<Position> {
        self.map.added.get()?.last_sign_of_loss.get().copied()
    }

    /// With `None`, it is [`Self::whole_since`].
    pub fn set_last_sign_of_loss(&mut self, earlier: Option<Position>) {
        let sign = earlier.map_or_else(Added::default, Added::new);
        if sign.into_inner() != self.before_precaution() {
            let map = Arc::make_mut(&mut self.map);
            map.edit_additions(|added| added.last_sign_of_loss = sign);
            map.version += 1;
        }
    }

    /// Names the last loss, once requests are answered after it.
    pub fn last_loss(&self) -> Option<Era> {
        (self.has_recorded_loss_after(Position(0)) && !self.is_provisional())
            .then(|| self.era_at(self.whole_since))
    }

    /// Whether that position was lost, and no record need have said so. Only a restart parts two
    /// histories, so however often lost tokens are shown, they add one record for each restart at most.
    /// One that is ahead within this very reign shows a snapshot of memory, and its record ends the reign.
    pub fn shows_new_loss(&self, era: Era, position: Position) -> bool {
        let is_of = |epoch: &Epoch| (era.0 ^ epoch.0) >> u32::BITS == 0;
        let is_recorded = self.whole_since > Position(0)
            && self.restarted_at.is_none_or(|restart| position < restart);
        match self.admits(era, position) {
            true => position > self.position,
            false => !self.replaced.iter().any(is_of) && !is_recorded,
        }
    }

    pub fn is_provisional(&self) -> bool {
        self.reign_kind == ReignKind::Provisional
    }

    /// Like [`Self::admits`], but gives no position of a forgotten reign the benefit of the doubt.
    pub fn vouches_for(&self, era: Era, position: Position) -> bool {
        era == self.era_at(position)
    }

    /// Whether a position of that era may be in this log's history, or could yet come to be.
    pub fn admits(&self, era: Era, position: Position) -> bool {
        let is_forgotten = self.reigns.len() >= REIGNS_ONCE_KEPT && position < self.reigns[0].0;
        match is_forgotten {
            true => (era.0 ^ self.epoch.0) >> u32::BITS == 0,
            false => self.vouches_for(era, position),
        }
    }

    /// Whether every commit that `other` has ordered is in this history too.
    pub fn has_commits_of(&self, other: &Self) -> bool {
        let mut newest = other.partitions.iter().filter_map(|it| Some(it.unrecorded.last()?.1));
        newest.all(|at| at <= self.position && self.vouches_for(other.era_at(at), at))
    }

    /// Whether `record` may come next: the log takes only a partition's next commit, and only a
    /// change that was made to the present map.
    pub fn accepts(&self, record: &Record) -> bool {
        match record {
            Record::Commit(record) => {
                let ordered = self.partitions.get(usize::from(record.partition.0));
                ordered.is_some_and(|last| {
                    last.commit.next() == record.commit && record.hash.follows(last.hash)
                }) && record.child.is_none_or(|child| child.0 == self.map.partition_count())
                    && record.generation >= self.granted_generation(record.partition)
            }
            Record::MapChange(change) => change.follows(&self.map),
            Record::Typing(_) => true,
            Record::Reign(reign) => {
                self.reigns.last().is_none_or(|(_, last)| *last != reign.number)
            }
        }
    }

    /// Moves past `record`, which takes the next position.
    pub fn advance(&mut self, record: &Record) {
        assert!(self.accepts(record), "a record was skipped or repeated after {}", self.position);
        self.follow(record);
    }

    /// The same for a reader of the log, whose record of a commit may lack its hash and generation.
    pub fn follow(&mut self, record: &Record) {
        self.position = self.position.next();
        match record {
            Record::Commit(record) => {
                let ordered = Arc::make_mut(&mut self.partitions[usize::from(record.partition.0)]);
                assert_eq!(
                    ordered.commit.next(),
                    record.commit,
                    "a commit was skipped or repeated"
                );
                let recorded =
                    ordered.unrecorded.partition_point(|(commit, _)| *commit <= record.recorded);
                ordered.unrecorded.drain(..recorded);
                ordered.unrecorded.push((record.commit, self.position));
                (ordered.commit, ordered.hash) = (record.commit, record.hash);
                if let Some(child) = record.child {
                    self.split(Split { parent: record.partition, child });
                }
            }
            Record::MapChange(change) => change.apply_to(Arc::make_mut(&mut self.map)),
            Record::Typing(_) => {}
            Record::Reign(reign) => {
                self.note_loss_or_restart(reign);
                self.reigns = [&self.reigns[..], &[(self.position, reign.number)]].concat().into();
                (self.reign_kind, self.unproven) = (reign.kind, reign.unproven.clone());
                for (partition, grant) in &*reign.grants {
                    if self.may_grant(*partition, grant) {
                        Arc::make_mut(&mut self.grants).insert(*partition, *grant);
                    }
                }
            }
        }
    }

    /// The child has all that the log knows of its parent.
    fn split(&mut self, Split { parent, child }: Split) {
        let map = Arc::make_mut(&mut self.map);
        map.split(parent);
        map.version += 1;
        self.partitions.push(self.partitions[usize::from(parent.0)].clone());
        if !self.least_terms.is_empty() {
            self.least_terms = [&self.least_terms[..], &[self.least_term(parent)]].concat().into();
        }
        // It is forked in that generation, or in an earlier one which it must leave as its parent did.
        if let Some(grant) = self.grants.get(&parent).copied() {
            Arc::make_mut(&mut self.grants).insert(child, grant);
        }
        if self.unproven.contains(&parent) {
            self.unproven = [&self.unproven[..], &[child]].concat().into();
        }
    }

    fn note_loss_or_restart(&mut self, next: &Reign) {
        // Commits from before the loss are ordered until each partition is proven, so it moves past them.
        let goes_on = (self.is_provisional() || !self.unproven.is_empty())
            && self.reigns.last().is_some_and(|(start, _)| *start == self.whole_since);
        if next.may_have_lost {
            self.set_last_sign_of_loss(None);
        }
        if next.may_have_lost || goes_on || self.position == self.whole_since {
            (self.whole_since, self.restarted_at) = (self.position, None);
        } else if next.kind != ReignKind::Ordinary {
            self.restarted_at.get_or_insert(self.position);
        }
    }

    pub fn horizon(&self, partition: PartitionId) -> Horizon {
        let ordered = self.partitions[usize::from(partition.0)].clone();
        // No client is answered as of a provisional frontier.
        let may_be_short = !self.is_sure_of(partition) && !self.is_provisional();
        Horizon { era: self.era(), position: self.position, ordered, may_be_short }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CommitRecord;

    fn after(frontier: &Frontier, reigns: impl IntoIterator<Item = u32>) -> Frontier {
        let mut frontier = frontier.clone();
        for reign in reigns {
            frontier.advance(&Record::Reign(ReignKind::Ordinary.number(reign)));
        }
        frontier
    }

    fn admits(log: &Frontier, seen: &Frontier) -> bool {
        log.admits(seen.era(), seen.position)
    }

    #[test]
    fn a_log_that_was_rolled_back_admits_only_what_came_before_its_copy() {
        let first = Frontier::new(Epoch(7 << 32), Arc::default());
        let copy = after(&first, [1]);
        let lost = Frontier { position: Position(3), ..copy.clone() };
        for log in [after(&copy, [2]), after(&copy, 2..9)] {
            assert_eq!([&first, &copy, &lost].map(|seen| admits(&log, seen)), [true, true, false]);
        }
    }

    #[test]
    fn lost_tokens_show_each_loss_once() {
        let restart = |log: &Frontier, number| {
            let mut log = log.clone();
            log.advance(&Record::Reign(ReignKind::Provisional.number(number)));
            after(&log, [number + 1])
        };
        let shows = |log: &Frontier, seen: &Frontier| log.shows_new_loss(seen.era(), seen.position);
        let mut log = restart(&Frontier::new(Epoch(7 << 32), Arc::default()), 1);
        for round in [100, 200] {
            let (kept, lost) = (log.clone(), [1, 9].map(|n| after(&log, round..round + n)));
            log = restart(&log, round + 10);
            assert!(lost.iter().all(|seen| shows(&log, seen)) && !shows(&log, &kept));
            let reign = Reign { may_have_lost: true, ..ReignKind::Ordinary.number(round + 20) };
            log.advance(&Record::Reign(reign));
            assert!(
                log.may_have_lost_after(kept.position) && !log.may_have_lost_after(log.position)
            );
            log = after(&log, round + 30..round + 40);
            assert!(!lost.iter().any(|seen| shows(&log, seen) || shows(&restart(&log, 5), seen)));
        }
    }

    #[test]
    fn a_loss_comes_after_the_commits_that_a_restored_log_orders_first() {
        let new = Frontier::new(Epoch(7 << 32), Arc::default());
        let mut log = Frontier { whole_since: Position(1), ..new };
        log.advance(&Record::Reign(ReignKind::Provisional.number(1)));
        log.position = Position(5);
        assert_eq!(after(&log, [2, 3]).whole_since, Position(6));
        let unproven = [PartitionId(0)].into();
        log.advance(&Record::Reign(Reign { unproven, ..ReignKind::Ordinary.number(2) }));
        log.position = Position(9);
        assert_eq!(after(&log, [3, 4]).whole_since, Position(10));
    }

    /// A known issue: this fails once it is mended.
    #[test]
    fn a_log_that_returns_to_a_snapshot_of_its_memory_admits_a_lost_position() {
        let map = ClusterMap { partitions: vec![Default::default(); 2], ..Default::default() };
        let snapshot = after(&Frontier::new(Epoch(7 << 32), Arc::new(map)), [1]);
        let [lost, resumed] = [0, 1].map(|partition| {
            let mut log = snapshot.clone();
            log.advance(&Record::Commit(CommitRecord {
                partition: PartitionId(partition),
                hash: Default::default(),
                generation: 0,
                commit: CommitNo(1),
                recorded: CommitNo(0),
                room: None,
                users: Vec::new(),
                changes_sessions: false,
                child: None,
                outgoing: false,
                parcel: None,
            }));
            log
        });
        assert!(lost != resumed && admits(&resumed, &lost));
        assert!(snapshot.shows_new_loss(lost.era(), lost.position), "unless it comes in time");
        assert!(!admits(&after(&snapshot, [2]), &lost));
    }

    #[test]
    fn no_number_of_reigns_cuts_off_a_position_of_the_same_epoch() {
        let [first, other] = [7, 8].map(|epoch| Frontier::new(Epoch(epoch << 32), Arc::default()));
        let log = after(&first, 1..3000);
        let seen = Vec::from_iter((1..3000).step_by(97).map(|reigns| after(&first, 1..reigns)));
        assert!(seen.iter().all(|seen| log.vouches_for(seen.era(), seen.position)));

        let reigns = log.reigns[log.reigns.len() - REIGNS_ONCE_KEPT..].into();
        let upgraded = after(&Frontier { reigns, ..log.clone() }, 3000..3005);
        for log in [log, upgraded] {
            assert!(seen.iter().all(|seen| admits(&log, seen)));
            assert!(!admits(&log, &other));
        }
    }
}
