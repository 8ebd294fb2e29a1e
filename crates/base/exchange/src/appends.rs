//! Which commits a partition's next append carries.
//!
//! Each is sent once, since appends keep their order on the way to the log. The log leaves out whatever
//! follows a hole, so if one did fail or was overtaken, all are sent again from the first unordered commit.

use std::ops::RangeInclusive;

use halyard_model::CommitNo;

const COMMITS_PER_APPEND: u64 = 1024;
/// One for each beat of a second. So a log that is slow holds no commit back from the next beat.
const IN_FLIGHT: usize = 64;

#[derive(Default)]
pub struct Appends {
    /// The newest commit that this pass has carried.
    sent: CommitNo,
    /// How often all were sent again.
    pass: u64,
    in_flight: usize,
}

#[derive(Debug)]
pub struct Append {
    pub commits: RangeInclusive<CommitNo>,
    /// It follows a commit that the log has ordered, and so depends on no other append.
    pub is_first: bool,
    pass: u64,
}

/// The log ends before a commit that it had ordered, or in one that the partition's leader does not hold.
#[derive(Debug, PartialEq, Eq)]
pub struct LogLostCommits;

impl Appends {
    /// The log is known to have all up to `ordered`, and may be given all up to `newest`.
    pub fn begin(&mut self, ordered: CommitNo, newest: CommitNo) -> Option<Append> {
        let after = self.sent.max(ordered);
        if newest <= after || self.in_flight >= IN_FLIGHT {
            return None;
        }
        self.sent = newest.min(CommitNo(after.0 + COMMITS_PER_APPEND));
        self.in_flight += 1;
        let commits = after.next()..=self.sent;
        Some(Append { commits, is_first: after == ordered, pass: self.pass })
    }

    /// `reached` is the partition's last commit in the log's answer, if one came.
    pub fn end(&mut self, append: Append, reached: Option<CommitNo>) -> Result<(), LogLostCommits> {
        self.in_flight -= 1;
        let is_short = reached < Some(*append.commits.end());
        if is_short && append.is_first && reached.is_some() {
            return Err(LogLostCommits);
        }
        if is_short && append.pass == self.pass {
            (self.sent, self.pass) = (CommitNo(0), self.pass + 1);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin(appends: &mut Appends, ordered: u64, newest: u64) -> Append {
        appends.begin(CommitNo(ordered), CommitNo(newest)).unwrap()
    }

    fn numbers(append: &Append) -> RangeInclusive<u64> {
        append.commits.start().0..=append.commits.end().0
    }

    #[test]
    fn each_commit_is_sent_once_and_all_again_once_after_a_hole() {
        let appends = &mut Appends::default();
        let [first, second, third] = [12, 15, 16].map(|newest| begin(appends, 10, newest));
        assert_eq!([&first, &second, &third].map(numbers), [11..=12, 13..=15, 16..=16]);
        assert_eq!(appends.end(second, Some(CommitNo(10))), Ok(()));
        assert_eq!(numbers(&begin(appends, 10, 16)), 11..=16);
        assert_eq!(appends.end(third, Some(CommitNo(10))), Ok(()));
        assert_eq!(appends.end(first, None), Ok(()));
        assert!(appends.begin(CommitNo(10), CommitNo(16)).is_none());
    }

    #[test]
    fn only_an_append_that_depends_on_no_other_shows_a_loss() {
        let appends = &mut Appends::default();
        let [first, second] = [12, 15].map(|newest| begin(appends, 10, newest));
        assert_eq!(appends.end(first, Some(CommitNo(12))), Ok(()));
        assert_eq!(appends.end(second, Some(CommitNo(3))), Ok(()));
        let again = begin(appends, 12, 15);
        assert_eq!(appends.end(again, Some(CommitNo(3))), Err(LogLostCommits));
    }
}
