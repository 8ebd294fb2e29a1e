//! Tells when two replicas hold different histories of one group.
//!
//! If all of a group's disks go back, it elects a leader and commits entries where the newer disks
//! have others. Raft takes committed entries for matching, so when a newer disk returns it would
//! be overwritten, or go on with the wrong rows. Such replicas are *rivals*, and neither follows
//! the other. Which is right cannot be told here, since both may hold acknowledged writes.
//!
//! No IO happens here.

use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    generation::Generation,
    recovery::Report,
    types::{Entry, LogId, encode},
};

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
    /// They are rivals if their fingerprints at this index differ.
    DependsOn(u64),
}

/// Whether no one log can hold both, since terms never fall along it.
pub fn are_apart(one: LogId, other: LogId) -> bool {
    let (low, high) = if one.index <= other.index { (one, other) } else { (other, one) };
    low.leader_id.term > high.leader_id.term || (low.index == high.index && low != high)
}

/// `peer` must have been taken after `own`.
pub fn compare(own: &Report, peer: &Report) -> Comparison {
    let (Some(ours), Some(theirs)) = (&own.history, &peer.history) else {
        return Comparison::Alike;
    };
    // A replica that was left behind is dealt with when a leader calls it.
    if Generation::of(theirs.term) < Generation::of(ours.term) {
        return Comparison::Alike;
    }
    // A leader has every entry that was committed before it, and would spread all of its own.
    let leads = peer.has_quorum || (peer.is_elected && theirs.term >= ours.term);
    let their_end = if leads { theirs.last.next_index() } else { theirs.applied_count };
    // A crash can forget that the last entries were committed, and those may be what was lost.
    let our_end = if peer.knows_of_loss { ours.last.next_index() } else { ours.applied_count };
    let is_apart = ours.applied.zip(theirs.applied).is_some_and(|(a, b)| are_apart(a, b));
    if is_apart || (leads && their_end < ours.applied_count) {
        return Comparison::Rivals;
    }
    our_end.min(their_end).checked_sub(1).map_or(Comparison::Alike, Comparison::DependsOn)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::History;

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

    #[test]
    fn the_last_entry_that_both_applied_decides_unless_their_terms_already_do() {
        assert_eq!(compare(&follower(2, 90), &follower(1, 10)), Comparison::DependsOn(10));
        assert_eq!(compare(&follower(2, 10), &follower(3, 90)), Comparison::DependsOn(10));
        assert_eq!(compare(&follower(2, 90), &follower(3, 10)), Comparison::Rivals);
        assert_eq!(compare(&follower(3, 10), &follower(2, 10)), Comparison::Rivals);
    }

    #[test]
    fn a_leader_must_hold_what_was_applied_unless_it_has_been_deposed() {
        let elected = |term, index| Report { is_elected: true, ..follower(term, index) };
        assert_eq!(compare(&follower(2, 90), &elected(2, 10)), Comparison::Rivals);
        assert_eq!(compare(&follower(2, 90), &elected(2, 88)), Comparison::DependsOn(90));
        assert_eq!(compare(&follower(2, 90), &elected(1, 10)), Comparison::DependsOn(10));
        let leading = Report { has_quorum: true, ..elected(1, 10) };
        assert_eq!(compare(&follower(2, 90), &leading), Comparison::Rivals);
    }

    #[test]
    fn a_peer_that_knows_of_a_loss_may_not_replace_even_unapplied_entries() {
        let peer = Report { knows_of_loss: true, ..follower(2, 90) };
        assert_eq!(compare(&follower(1, 10), &peer), Comparison::DependsOn(12));
    }
}
