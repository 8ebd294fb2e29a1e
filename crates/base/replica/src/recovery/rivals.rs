//! Tells when two replicas hold different histories of one group.
//!
//! If all of a group's disks go back, it elects a leader and commits entries where the newer disks
//! have others. Raft takes committed entries for matching, so when a newer disk returns it would
//! be overwritten, or go on with the wrong rows. Such replicas are *rivals*, and neither follows
//! the other.
//!
//! A majority may go on without a rival if that loses no acknowledged write. Raft's entries cannot
//! show this, so the machine [marks](Mark) its commits, and the log is their [`Witness`]:
//!
//! | The log | The majority must hold |
//! |---|---|
//! | Is sure of the partition | The last commit that it ordered. No other was acknowledged |
//! | Is silent, or may be on old disks itself | The rival's newest commit, and so all of them |
//!
//! The log's own group has no marks, so its rivals are never outvoted. No IO happens here.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Office, Report, State, grants::Grant};
use crate::{
    generation::Generation,
    types::{Entry, LogId, ReplicaId, encode},
};

/// Names one of a machine's commits and all before it, whichever entries carried them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub number: u64,
    pub hash: u64,
}

/// What the log says of a group.
#[derive(Clone, Copy, Debug, Default)]
pub struct Witness {
    /// The last commit that it has ordered.
    pub ordered: Mark,
    /// It has agreed with a leader of the group since it last restarted whole.
    pub is_sure: bool,
    pub epoch: u64,
    /// That with which the epoch began. It takes no replica of an earlier one.
    pub generation: Generation,
    /// The group's last in this epoch.
    pub grant: Option<Grant>,
}

/// What the asker has found out about a rival.
#[derive(Clone, Debug, Default)]
pub struct Rivalry {
    /// The asker, and those of its allies that differ from the rival too. A disk from before the
    /// histories parted agrees with both, and must not make a majority for both.
    pub opponents: BTreeSet<ReplicaId>,
    /// One of them holds the mark that [`must_be_held`] names.
    pub is_dispensable: bool,
    /// The rival holds the asker's newest commit.
    pub holds_our_commits: bool,
    /// The asker is in the epoch and the generation that the log has for the group.
    pub does_log_back_us: bool,
}

/// By a majority that is to go on without a rival, whose newest commit is `rivals`.
pub fn must_be_held(witness: Option<Witness>, rivals: Option<Mark>) -> Option<Mark> {
    witness.filter(|it| it.is_sure).map(|it| it.ordered).or(rivals)
}

/// Who holds the last commit that the log has ordered.
#[derive(Clone, Copy, Default)]
pub struct Holders {
    pub asker: bool,
    pub peer: bool,
}

/// Whether to keep `peer` from replacing entries that the asker has not applied. Usually a deposed
/// leader left them. But a crash can also forget that they were committed.
pub fn defends_unapplied(peer: &Report, witness: Option<Witness>, holders: Holders) -> bool {
    match holders {
        Holders { asker: true, peer: false } => true,
        Holders { peer: true, .. } if witness.is_some_and(|it| it.is_sure) => false,
        _ => peer.knows_of_loss(),
    }
}

/// Of a history up to one entry, as far as a replica can still tell. Ids are not enough, since a
/// group that went back uses its terms again.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Fingerprint {
    /// The hash of that entry, until the log is trimmed.
    pub entry: Option<u64>,
    /// The hash of the last [landmark](is_landmark) up to it, once it is applied.
    pub landmark: Option<u64>,
}

impl Fingerprint {
    pub fn differs_from(self, other: Self) -> bool {
        let differ = |one: Option<u64>, other| one.zip(other).is_some_and(|(a, b)| a != b);
        differ(self.entry, other.entry) || differ(self.landmark, other.landmark)
    }
}

pub fn hash(entry: &Entry) -> u64 {
    xxh3_64(&encode(entry))
}

/// Histories part only where a leadership begins, so the rows keep those entries' hashes for good.
pub fn is_landmark(entry: &Entry) -> bool {
    match &entry.payload {
        EntryPayload::Blank => true,
        EntryPayload::Normal(proposal) => proposal.is_opening(),
        EntryPayload::Membership(_) => false,
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Comparison {
    Alike,
    Rivals,
    /// Their fingerprints decide, at these indexes.
    DependsOn {
        /// If they differ here, they are rivals.
        applied: Option<u64>,
        /// If they differ only here, [`defends_unapplied`] says.
        unapplied: Option<u64>,
    },
}

/// Whether no one log can hold both, since terms never fall along it.
pub fn are_apart(one: LogId, other: LogId) -> bool {
    let (low, high) = if one.index <= other.index { (one, other) } else { (other, one) };
    low.leader_id.term > high.leader_id.term || (low.index == high.index && low != high)
}

/// A later generation alone does not show that, since a history that was given up may have had grants.
fn has_left_behind(own: &Report, peer: &Report) -> bool {
    let has_gone_on = peer.is_led || matches!(own.state, State::Dismissed { .. });
    peer.generation() < own.generation()
        && if own.shares_epoch_with(peer) { !has_gone_on } else { own.descends_from(peer) }
}

/// The id and the hash of each of a run of entries.
pub type Digests = Vec<(LogId, u64)>;

/// Whether the two have different entries under one id. Raft would take those for the same, and so
/// replace neither.
pub fn have_twins(ours: &Digests, theirs: &Digests) -> bool {
    let theirs = BTreeMap::from_iter(theirs.iter().copied());
    ours.iter().any(|(id, hash)| theirs.get(id).is_some_and(|other| other != hash))
}

/// The indexes of the entries that both hold, and that one has not applied.
pub fn unsettled(own: &Report, peer: &Report) -> Range<u64> {
    let both = own.history.as_ref().zip(peer.history.as_ref());
    both.filter(|_| !has_left_behind(own, peer)).map_or(0..0, |(ours, theirs)| {
        let end = ours.last.next_index().min(theirs.last.next_index());
        ours.applied_count.min(theirs.applied_count)..end
    })
}

/// `peer` must have been taken after `own`.
pub fn compare(own: &Report, peer: &Report) -> Comparison {
    let (Some(ours), Some(theirs)) = (&own.history, &peer.history) else {
        return Comparison::Alike;
    };
    // A replica that was left behind is dealt with when a leader calls it.
    if has_left_behind(own, peer) {
        return Comparison::Alike;
    }
    // A leader has every entry that was committed before it, and would spread all of its own.
    let leads = match peer.office {
        Office::Leading => true,
        Office::Elected => theirs.term >= ours.term,
        Office::None => false,
    };
    let their_end = if leads { theirs.last.next_index() } else { theirs.applied_count };
    let is_apart = ours.applied.zip(theirs.applied).is_some_and(|(a, b)| are_apart(a, b));
    if is_apart || (leads && their_end < ours.applied_count) {
        return Comparison::Rivals;
    }
    let [applied, held] =
        [ours.applied_count, ours.last.next_index()].map(|end| end.min(their_end).checked_sub(1));
    Comparison::DependsOn { applied, unapplied: held.filter(|_| held > applied) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::{Doubted, History};

    /// It has applied up to `index` of `term`, and holds two entries more.
    fn follower(term: u64, index: u64) -> Report {
        let history = History {
            term,
            last: Some(LogId::new_term_index(term, index + 2)),
            applied: Some(LogId::new_term_index(term, index)),
            applied_count: index + 1,
            membership: Default::default(),
        };
        Report { history: Some(history), ..Report::default() }
    }

    fn depends_on(index: u64, unapplied: Option<u64>) -> Comparison {
        Comparison::DependsOn { applied: Some(index), unapplied }
    }

    #[test]
    fn the_last_entry_that_both_applied_decides_unless_their_terms_already_do() {
        assert_eq!(compare(&follower(2, 90), &follower(1, 10)), depends_on(10, None));
        assert_eq!(compare(&follower(2, 10), &follower(3, 90)), depends_on(10, Some(12)));
        assert_eq!(compare(&follower(2, 90), &follower(3, 10)), Comparison::Rivals);
        assert_eq!(compare(&follower(3, 10), &follower(2, 10)), Comparison::Rivals);
    }

    #[test]
    fn a_leader_must_hold_what_was_applied_unless_it_has_been_deposed() {
        let elected = |term, index| Report { office: Office::Elected, ..follower(term, index) };
        assert_eq!(compare(&follower(2, 90), &elected(2, 10)), Comparison::Rivals);
        assert_eq!(compare(&follower(2, 90), &elected(2, 88)), depends_on(90, None));
        assert_eq!(compare(&follower(2, 90), &elected(1, 10)), depends_on(10, None));
        let leading = Report { office: Office::Leading, ..elected(1, 10) };
        assert_eq!(compare(&follower(2, 90), &leading), Comparison::Rivals);
    }

    #[test]
    fn unapplied_entries_are_defended_unless_they_cannot_have_been_acknowledged() {
        let defends = |is_loss_known, is_sure, asker, peer| {
            let doubt = Some(Doubted { is_loss_known, ..Doubted::default() });
            let witness =
                Witness { ordered: Mark { number: 1, hash: 1 }, is_sure, ..Witness::default() };
            let report = Report { doubt, ..follower(2, 90) };
            defends_unapplied(&report, Some(witness), Holders { asker, peer })
        };
        assert!(defends(false, false, true, false), "the log has ordered one of them");
        assert!(!defends(false, false, true, true));
        assert!(defends(true, false, true, true), "the log may have lost it");
        assert!(!defends(true, true, true, true));
    }
}
