//! Starting a new epoch, after a restore or a forced recovery.
//!
//! A forced recovery can leave a partition without commits that the log has ordered, and the log
//! without positions that partitions have recorded. So the log is first sealed: it orders nothing
//! and passes no fence. It is then renewed from what the partitions hold, which is the truth.

use std::{io, sync::Arc, time::SystemTime};

use halyard_model::{
    ClusterMap, CommitNo, Epoch, Frontier, MAP_VERSION_LEAP, Ordered, Position, ReignKind,
};
use halyard_protocol::Declined;
use halyard_replica::{Disk, Generation, GroupId};
use halyard_wire::Message;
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

/// Reopens a sealed log in a new epoch.
#[derive(Serialize, Deserialize)]
pub struct Renew {
    /// One for each, read from a leadership that began after the seal, since an earlier one may
    /// remember lost positions.
    pub partitions: Vec<Progress>,
    /// See [`Frontier::least_terms`].
    pub least_terms: Vec<u64>,
    /// Some node has shown that disks went back, which those of the log and the partitions may not.
    pub is_loss_known: bool,
}

impl Message for Renew {
    const NAME: &'static str = "log.Renew";
    type Reply = Result<(), Declined>;
}

/// How far a partition's rows have come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    pub commit: CommitNo,
    /// The newest recorded positions, from one that every replica with `commit` has.
    pub positions: Vec<(CommitNo, Position)>,
}

/// Prepares an empty disk to found the log at a backup's position, with `map` and a new epoch.
///
/// The partitions must come after the generation that is `replaced`. The stores' clocks may differ
/// from this one, so the map's version tells them of it.
pub fn restore(
    disk: &Disk,
    backup: &Frontier,
    map: &ClusterMap,
    replaced: Generation,
) -> io::Result<()> {
    let version = replaced.first_term().max(backup.map.version + MAP_VERSION_LEAP);
    let frontier = Frontier {
        epoch: Epoch(rand::random()),
        map: Arc::new(ClusterMap { version, ..map.clone() }),
        reigns: Arc::default(),
        reign_kind: ReignKind::Ordinary,
        inherited: backup.position,
        least_terms: vec![replaced.next().first_term(); backup.partitions.len()].into(),
        ..backup.clone()
    };
    disk.import_rows(GroupId::LOG, rows(&frontier, frontier.map.partition_ids(), true)?)
}

/// Disks that are old or empty do not say how far the map has leapt, so only the clock can put a new
/// one after it.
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
pub(crate) fn renewed(
    old: &Frontier,
    epoch: Epoch,
    partitions: Vec<Progress>,
    is_loss_known: bool,
) -> Frontier {
    // A log that went back cannot say that the partitions did not.
    let differs = |(held, logged): (&Progress, &Arc<Ordered>)| {
        let recorded = held.positions.last().copied().unwrap_or_default().0;
        !(recorded..=held.commit).contains(&logged.commit)
    };
    let may_be_short = is_loss_known || partitions.iter().zip(&old.partitions).any(differs);
    let recorded = partitions.iter().flat_map(|it| &it.positions).map(|(_, position)| *position);
    let inherited = recorded.fold(old.position, Position::max);
    let mut newest = inherited;
    let order = |(Progress { commit, mut positions }, logged): (Progress, &Arc<Ordered>)| {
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
        Arc::new(Ordered { commit, unrecorded: positions })
    };
    let partitions = partitions.into_iter().zip(&old.partitions).map(order).collect();
    let map = ClusterMap { version: old.map.version + MAP_VERSION_LEAP, ..(*old.map).clone() };
    let whole_since = if may_be_short { newest.next() } else { old.whole_since };
    let (map, reigns) = (Arc::new(map), Arc::default());
    Frontier {
        epoch,
        position: newest,
        partitions,
        map,
        reigns,
        reign_kind: ReignKind::Ordinary,
        whole_since,
        inherited,
        ..old.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The newest commit, and some commits' positions.
    type Side<'a> = (u64, &'a [(u64, u64)]);

    fn ordered((commit, positions): Side) -> Arc<Ordered> {
        let unrecorded = positions.iter().map(|it| (CommitNo(it.0), Position(it.1))).collect();
        Arc::new(Ordered { commit: CommitNo(commit), unrecorded })
    }

    /// Returns whether anything may have been lost.
    fn assert_renews(
        at: u64,
        log: [Side; 2],
        held: [Side; 2],
        newest: u64,
        expected: [Side; 2],
    ) -> bool {
        let (position, partitions) = (Position(at), log.map(ordered).into());
        let old = Frontier { position, partitions, ..Frontier::new(Epoch(1), Arc::default()) };
        let held = held
            .map(ordered)
            .map(|it| Progress { commit: it.commit, positions: it.unrecorded.clone() });
        let new = renewed(&old, Epoch(2), held.into(), false);
        assert_eq!(
            (new.position, new.partitions.clone()),
            (Position(newest), expected.map(ordered).into())
        );
        new.may_have_lost_after(new.position)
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
