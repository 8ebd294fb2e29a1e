//! Starting a new epoch, after a restore or a forced recovery.
//!
//! A forced recovery can leave a partition without commits that the log has ordered, and the log
//! without positions that partitions have recorded. So the log is first sealed: it orders nothing
//! and passes no fence. It is then renewed from what the partitions hold, which is the truth.

use std::{io, sync::Arc, time::SystemTime};

use halyard_model::{
    ClusterMap, Epoch, Frontier, MAP_VERSION_LEAP, Ordered, PartitionId, Placement, Position,
    ReignKind,
};
use halyard_protocol::Declined;
use halyard_replica::{Disk, Generation, GroupId};
use halyard_wire::Message;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::machine::rows;

/// Asks a log node what its own replica holds. It needs no quorum, so the answer may be old.
#[derive(Serialize, Deserialize)]
pub struct Peek;

impl Message for Peek {
    const NAME: &'static str = "log.Peek";
    type Reply = Peeked;
}

#[derive(Serialize, Deserialize)]
pub struct Peeked {
    pub frontier: Arc<Frontier>,
    pub is_sealed: bool,
}

/// Tells a log node to serve this epoch no more, and to seal the log if it comes to lead.
#[derive(Serialize, Deserialize)]
pub struct Suspend;

impl Message for Suspend {
    const NAME: &'static str = "log.Suspend";
    type Reply = ();
}

/// The same, unless the node's log has replaced this epoch. A renewal that was under way when the log
/// lost its leader takes effect with the next, and must not be undone.
#[derive(Serialize, Deserialize)]
pub struct SuspendAgain(pub Epoch);

impl Message for SuspendAgain {
    const NAME: &'static str = "log.SuspendAgain";
    type Reply = ();
}

/// Reopens a sealed log in a new epoch.
#[derive(Default, Serialize, Deserialize)]
pub struct Renew {
    /// One for each, read from a leadership that began after the seal, since an earlier one may
    /// remember lost positions. Its positions begin with one that every replica with that commit has.
    pub partitions: Vec<Ordered>,
    /// See [`Frontier::least_terms`].
    pub least_terms: Vec<u64>,
    /// The epochs that the nodes know of, which a log on old or empty disks does not.
    pub replaced: Vec<Epoch>,
    /// Likewise, the highest version of any node's map.
    pub map_version: u64,
}

impl Message for Renew {
    const NAME: &'static str = "log.Renew";
    type Reply = Result<(), Declined>;
}

/// Replaces the splits of a sealed log, before it is renewed.
#[derive(Serialize, Deserialize)]
pub struct Reshape {
    /// See [`ClusterMap::parents`].
    pub parents: Vec<PartitionId>,
    /// For the partitions that the map lacks. One with no replicas is placed as its parent is.
    pub added: Vec<Placement>,
    /// See [`Renew::map_version`].
    pub map_version: u64,
}

impl Message for Reshape {
    const NAME: &'static str = "log.Reshape";
    type Reply = Result<(), Declined>;
}

pub(crate) fn reshaped(
    old: &Frontier,
    Reshape { parents, added, map_version }: Reshape,
) -> Frontier {
    let mut new = old.clone();
    let (map, mut added) = (Arc::make_mut(&mut new.map), added.into_iter());
    let roots = usize::from(map.roots());
    map.partitions.truncate(roots + parents.len());
    for parent in &parents[map.partitions.len() - roots..] {
        let given = added.next().filter(|placement| !placement.replicas.is_empty());
        map.partitions.push(given.unwrap_or_else(|| map.partitions[usize::from(parent.0)].clone()));
    }
    map.set_parents(parents);
    map.edit_splits(|splits| splits.due.clear());
    map.version = map_version.max(map.version) + 1;
    if new.map.partitions.len() < old.partitions.len() {
        new.whole_since = old.position.next();
        new.set_last_sign_of_loss(None);
    }
    new.partitions.resize_with(new.map.partitions.len(), Arc::default);
    new
}

/// Prepares an empty disk to found the log at a backup's position, with `map` and a new epoch.
///
/// The partitions are founded in the generation after the one that is `replaced`.
pub fn restore(
    disk: &Disk,
    backup: &Frontier,
    map: &ClusterMap,
    replaced: Generation,
) -> io::Result<()> {
    let version = version_by_clock().max(backup.map.version + MAP_VERSION_LEAP);
    let mut map = ClusterMap { version, ..map.clone() };
    map.set_parents(backup.map.parents().into());
    let mut frontier = Frontier {
        epoch: Epoch(rand::random()),
        map: Arc::new(map),
        reigns: Arc::default(),
        reign_kind: ReignKind::Ordinary,
        replaced: backup.lineage().collect(),
        whole_since: backup.position.next(),
        restarted_at: None,
        inherited: backup.position,
        least_terms: vec![replaced.next().first_term(); backup.partitions.len()].into(),
        grants: Arc::default(),
        ..backup.clone()
    };
    frontier.set_last_sign_of_loss(None);
    disk.import_rows(GroupId::LOG, rows(&frontier, frontier.map.partition_ids(), true)?)
}

/// A node takes only a newer map than its own. This spares a restart to one that ran on and could not
/// be asked for its version. It never decides which disks are right.
pub(crate) fn version_by_clock() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() * MAP_VERSION_LEAP
}

/// The start of a log that takes the place of a lost one.
pub(crate) fn replacement(map: &ClusterMap) -> Frontier {
    let map = ClusterMap { version: map.version + version_by_clock(), ..map.clone() };
    Frontier::new(Epoch(rand::random()), Arc::new(map))
}

/// Orders exactly the commits that the partitions hold. Each keeps its position if either side
/// knows it, and otherwise comes after every position that either side knows.
pub(crate) fn renewed(old: &Frontier, epoch: Epoch, renew: Renew) -> Frontier {
    let Renew { partitions, least_terms, replaced, map_version } = renew;
    let recorded = partitions.iter().flat_map(|it| &it.unrecorded).map(|(_, position)| *position);
    let inherited = recorded.fold(old.position, Position::max);
    let mut newest = inherited;
    let order = |(held, logged): (Ordered, &Arc<Ordered>)| {
        let Ordered { commit, hash, unrecorded: mut positions } = held;
        let mut last = positions.last().copied().unwrap_or_default();
        while last.0 < commit {
            let next = last.0.next();
            let known = logged.unrecorded.iter().find(|it| it.0 == next && it.1 > last.1);
            last = known.copied().unwrap_or_else(|| {
                newest = newest.next();
                (next, newest)
            });
            positions.push(last);
        }
        Arc::new(Ordered { commit, hash, unrecorded: positions })
    };
    let partitions = partitions.into_iter().zip(&old.partitions).map(order).collect();
    let version = old.map.version.max(map_version) + MAP_VERSION_LEAP;
    let map = ClusterMap { version, ..(*old.map).clone() };
    let (map, reigns) = (Arc::new(map), Arc::default());
    let mut new = Frontier {
        epoch,
        position: newest,
        partitions,
        map,
        reigns,
        reign_kind: ReignKind::Ordinary,
        // Disks that agree may all be old, and the one that knew better gone.
        whole_since: newest.next(),
        restarted_at: None,
        inherited,
        unproven: Arc::default(),
        least_terms: least_terms.into(),
        grants: Arc::default(),
        replaced: old.lineage().chain(replaced).unique().collect(),
    };
    new.set_last_sign_of_loss(None);
    new
}

/// The record of a loss is only a precaution, unless a partition lacks what the log had ordered, or
/// the log has gone back. One that replaces a lost log has ordered nothing, but has forgotten the
/// record of any restore or forcing.
pub(crate) fn renewed_vouched_for(old: &Frontier, epoch: Epoch, renew: Renew) -> Frontier {
    let is_whole = match old.position {
        Position(0) => renew.replaced.iter().filter(|it| **it != old.epoch).count() == 1,
        _ => renew.partitions.iter().zip(&old.partitions).all(|(held, logged)| {
            agrees(held, logged) && (held.commit != logged.commit || held.hash == logged.hash)
        }),
    };
    let mut new = renewed(old, epoch, renew);
    new.set_last_sign_of_loss(is_whole.then(|| old.last_sign_of_loss()));
    new
}

fn agrees(held: &Ordered, logged: &Ordered) -> bool {
    let recorded = held.unrecorded.last().copied().unwrap_or_default().0;
    (recorded..=held.commit).contains(&logged.commit)
}

/// Applies an entry of an earlier release as that did: with a loss only if some disk showed one.
pub(crate) fn renewed_in_format_4(
    old: &Frontier,
    epoch: Epoch,
    partitions: Vec<Ordered>,
    is_loss_known: bool,
) -> Frontier {
    let is_whole = !is_loss_known
        && partitions.iter().zip(&old.partitions).all(|(held, logged)| agrees(held, logged));
    let least_terms = old.least_terms.to_vec();
    let new = renewed(old, epoch, Renew { partitions, least_terms, ..Renew::default() });
    Frontier { whole_since: if is_whole { old.whole_since } else { new.whole_since }, ..new }
}

#[cfg(test)]
mod tests {
    use halyard_model::{CommitNo, Record, Reign};

    use super::*;

    /// The newest commit, and some commits' positions.
    type Side<'a> = (u64, &'a [(u64, u64)]);

    fn ordered((commit, positions): Side) -> Arc<Ordered> {
        let unrecorded = positions.iter().map(|it| (CommitNo(it.0), Position(it.1))).collect();
        Arc::new(Ordered { commit: CommitNo(commit), unrecorded, ..Ordered::default() })
    }

    /// Returns whether the disks show a loss.
    fn assert_renews(
        at: u64,
        log: [Side; 2],
        held: [Side; 2],
        newest: u64,
        expected: [Side; 2],
    ) -> bool {
        let (position, partitions) = (Position(at), log.map(ordered).into());
        let old = Frontier { position, partitions, ..Frontier::new(Epoch(1), Arc::default()) };
        let partitions = held.map(ordered).map(Arc::unwrap_or_clone).into();
        let new = renewed_in_format_4(&old, Epoch(2), partitions, false);
        assert_eq!(
            (new.position, new.partitions.clone()),
            (Position(newest), expected.map(ordered).into())
        );
        new.may_have_lost_after(new.position)
    }

    #[test]
    fn a_forcing_is_a_sign_of_loss_only_if_the_disks_disagree_and_hides_no_other() {
        let map = ClusterMap::default();
        let (position, whole_since) = (Position(9), Position(2));
        let partitions = vec![ordered((3, &[(3, 9)]))];
        let old =
            Frontier { position, whole_since, partitions, ..Frontier::new(Epoch(1), map.into()) };
        let force = |old: &Frontier, held: Side| {
            let partitions = vec![Arc::unwrap_or_clone(ordered(held))];
            renewed_vouched_for(old, Epoch(2), Renew { partitions, ..Renew::default() })
        };
        let mut whole = force(&force(&old, (3, &[(2, 5)])), (3, &[(2, 5)]));
        whole.advance(&Record::Reign(ReignKind::Ordinary.number(1)));
        assert_eq!((whole.last_sign_of_loss(), whole.whole_since), (Position(2), Position(10)));
        whole.advance(&Record::Reign(Reign {
            may_have_lost: true,
            ..ReignKind::Ordinary.number(2)
        }));
        assert_eq!(whole.last_sign_of_loss(), Position(11));
        for held in [(2, &[(1, 1)][..]), (5, &[(4, 12)])] {
            assert!(force(&force(&old, held), held).last_sign_of_loss() > position);
        }
    }

    #[test]
    fn when_nothing_was_lost_every_commit_keeps_its_position() {
        let log: [Side; 2] = [(3, &[(2, 2), (3, 4)]), (1, &[(1, 3)])];
        let expected: [Side; 2] = [(3, &[(1, 1), (2, 2), (3, 4)]), (1, &[(1, 3)])];
        assert!(!assert_renews(4, log, [(3, &[(1, 1)]), (1, &[])], 4, expected));
    }

    #[test]
    fn commits_that_a_partition_lost_are_no_longer_ordered() {
        let log: [Side; 2] = [(9, &[(9, 20)]), (5, &[(5, 19)])];
        let expected: [Side; 2] = [(4, &[(3, 7), (4, 21)]), (0, &[])];
        assert!(assert_renews(20, log, [(4, &[(3, 7)]), (0, &[])], 21, expected));
    }

    #[test]
    fn positions_that_the_log_lost_are_not_given_twice() {
        let log: [Side; 2] = [(1, &[(1, 1)]), (1, &[(1, 2)])];
        let expected: [Side; 2] = [(2, &[(1, 1), (2, 31)]), (8, &[(7, 30), (8, 32)])];
        assert!(assert_renews(2, log, [(2, &[]), (8, &[(7, 30)])], 32, expected));
    }

    #[test]
    fn positions_stay_in_the_order_of_their_commits() {
        let log: [Side; 2] = [(3, &[(3, 9)]), (0, &[])];
        let expected: [Side; 2] = [(3, &[(1, 1), (2, 10), (3, 11)]), (0, &[])];
        assert!(!assert_renews(9, log, [(3, &[(1, 1)]), (0, &[])], 11, expected));
    }
}
