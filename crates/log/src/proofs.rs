//! Finds the partitions whose last commits a restarted log may lack. No IO happens here.
//!
//! A partition learns a commit's position only with its next. So a log whose disks went back by
//! just those last commits agrees with it, although they were acknowledged. A partition is *proven*
//! once its leader has named its newest commit, after this node started, and the log has ordered that.
//!
//! A partition with a dead store elects no leader until it is proven. For that the operator can
//! give their word that no disk went back. It is kept in memory, and so covers one restart only.

use std::collections::BTreeMap;

use halyard_cluster::admin::{Audited, Testimony};
use halyard_model::{CommitNo, CommitRecord, Epoch, Frontier, PartitionId};

#[derive(Default)]
pub struct Proofs {
    /// For each partition that has been heard, the commit that proves it.
    awaited: BTreeMap<PartitionId, CommitNo>,
    is_closed: bool,
    has_operators_word: bool,
    /// An epoch that an operator began to end while this node ran.
    ended: Option<Epoch>,
}

impl Proofs {
    pub fn hear(&mut self, audited: &Audited) {
        for (partition, testimony) in audited {
            if let Testimony::Agrees(newest) = *testimony {
                // Later commits cannot have been lost, and forcing may have given up earlier ones.
                let awaited = self.awaited.entry(*partition).or_insert(newest);
                *awaited = newest.min(*awaited);
            }
        }
    }

    /// Once all have been heard. No later loss of commits may undo a proof, and a child that is born
    /// from now on needs none.
    pub fn close(&mut self) {
        *self = Self { is_closed: true, ..Self::default() };
    }

    pub fn note_forcing(&mut self, ended: Epoch) {
        self.ended = Some(ended);
    }

    pub fn take_operators_word(&mut self) {
        self.has_operators_word = !self.is_closed;
    }

    /// If no disk went back, the log has all that was acknowledged. So a copy that holds all of that
    /// speaks for its partition, as a leader does.
    pub fn apply_operators_word(&self, audited: &mut Audited, log: &Frontier) {
        let held = audited.iter_mut().filter(|(_, testimony)| **testimony == Testimony::Held);
        for (partition, testimony) in held.filter(|_| self.has_operators_word) {
            *testimony = Testimony::Agrees(ordered(*partition, log));
        }
    }

    /// Until then the log may have forgotten a grant, and cannot tell a leader that it fenced off.
    pub fn has_heard(&self, partition: PartitionId) -> bool {
        self.is_closed || self.awaited.contains_key(&partition)
    }

    pub fn is_proven(&self, partition: PartitionId, log: &Frontier) -> bool {
        let awaited = self.awaited.get(&partition);
        self.is_closed
            || awaited.is_some_and(|awaited| *awaited <= ordered(partition, log))
            || self.has_committed_since_forcing(partition, log)
    }

    /// Nothing is lost of an epoch that began while this node ran. So a child that is born in it needs no
    /// leader, which it could not elect beside a dead store.
    fn has_committed_since_forcing(&self, partition: PartitionId, log: &Frontier) -> bool {
        let last = log.partitions.get(usize::from(partition.0)).and_then(|it| it.unrecorded.last());
        self.ended.is_some_and(|ended| log.replaced.contains(&ended))
            && last.is_some_and(|(_, position)| *position > log.inherited)
    }

    /// Whether the log lacks a commit of some partition that has been heard.
    pub fn awaits_any(&self, log: &Frontier) -> bool {
        let mut listed = self.awaited.range(..PartitionId(log.map.partition_count()));
        listed.any(|(partition, awaited)| *awaited > ordered(*partition, log))
    }

    pub fn awaits(&self, record: &CommitRecord, log: &Frontier) -> bool {
        record.commit > ordered(record.partition, log)
            && self.awaited.get(&record.partition).is_some_and(|awaited| record.commit <= *awaited)
    }
}

fn ordered(partition: PartitionId, log: &Frontier) -> CommitNo {
    log.partitions.get(usize::from(partition.0)).map_or(CommitNo(0), |ordered| ordered.commit)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use halyard_model::{ClusterMap, Ordered, Position};

    use super::*;

    #[test]
    fn a_child_that_no_audit_has_heard_is_proven_only_once_the_audits_have_ended() {
        let mut map = ClusterMap { partitions: vec![Default::default()], ..Default::default() };
        map.split(PartitionId(0));
        let (log, mut proofs) =
            (Frontier::new(Default::default(), Arc::new(map)), Proofs::default());
        let proven = |proofs: &Proofs| [0, 1].map(|id| proofs.is_proven(PartitionId(id), &log));
        proofs.hear(&[(PartitionId(0), Testimony::Agrees(CommitNo(0)))].into());
        assert_eq!(proven(&proofs), [true, false]);
        proofs.close();
        assert_eq!(proven(&proofs), [true, true]);
    }

    #[test]
    fn what_has_committed_in_an_epoch_that_began_while_this_node_ran_is_proven() {
        let at = |position| {
            Arc::new(Ordered {
                unrecorded: vec![(CommitNo(1), Position(position))],
                ..Ordered::default()
            })
        };
        let log = Frontier {
            partitions: vec![at(5), at(6)],
            inherited: Position(5),
            replaced: [Epoch(1)].into(),
            ..Frontier::new(Epoch(2), Arc::default())
        };
        for (ended, proven) in [(Epoch(1), [false, true]), (Epoch(2), [false, false])] {
            let mut proofs = Proofs::default();
            proofs.note_forcing(ended);
            assert_eq!([0, 1].map(|id| proofs.is_proven(PartitionId(id), &log)), proven);
        }
    }
}
