//! The rows that the feed has named in one queue, and that have yet to be offered. No IO happens here.

use std::collections::VecDeque;

use halyard_model::{CommitNo, ParcelId};

/// The node keeps no older parcels anyway.
const MOST_NOTED: usize = 4096;

/// Oldest first. An entry without a parcel stands for any rows up to its commit.
#[derive(Default)]
pub struct Unread(VecDeque<(CommitNo, Option<ParcelId>)>);

impl Unread {
    /// Every record since the last call must have been seen.
    pub fn note_row(&mut self, commit: CommitNo, parcel: Option<ParcelId>) {
        match self.0.len() < MOST_NOTED {
            true => self.0.push_back((commit, parcel)),
            false => self.note_gap(commit),
        }
    }

    /// Only the store knows the rows up to there.
    pub fn note_gap(&mut self, upto: CommitNo) {
        self.0 = [(upto, None)].into();
    }

    /// The first after `scanned`, with none in between.
    pub fn next(&mut self, scanned: CommitNo) -> Option<(CommitNo, Option<ParcelId>)> {
        while self.0.pop_front_if(|(commit, _)| *commit <= scanned).is_some() {}
        self.0.front().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_parcel_is_taken_before_the_store_has_given_all_that_precedes_it() {
        let (mut unread, parcel) = (Unread::default(), Some(ParcelId(7)));
        unread.note_gap(CommitNo(10));
        unread.note_row(CommitNo(12), parcel);
        assert_eq!(unread.next(CommitNo(9)), Some((CommitNo(10), None)));
        assert_eq!(unread.next(CommitNo(10)), Some((CommitNo(12), parcel)));
        (13..5000).for_each(|commit| unread.note_row(CommitNo(commit), parcel));
        let (gap, none) = unread.next(CommitNo(12)).unwrap();
        assert_eq!((none, unread.next(gap)), (None, Some((gap.next(), parcel))));
    }
}
