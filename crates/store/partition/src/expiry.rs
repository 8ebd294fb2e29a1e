//! Old commits' summaries and replies are not deleted, but dropped as the replica merges its files.

use halyard_model::CommitNo;
use halyard_replica::Expired;

use crate::ledger::{COMMITS, OUTLINES, REPLIES};

/// How many commits keep their body and their reply. It must outlast the log's tail, from which
/// workers learn what to fetch, and the time for which callers resend a request.
const COMMITS_KEPT: u64 = 1 << 19;
const COMMITS_AT_ONCE: u64 = 1 << 12;

/// What expires as the newest commit goes from `before` to `after`, if it is time to say so.
pub(crate) fn due(before: CommitNo, after: CommitNo) -> Option<Vec<Expired>> {
    let oldest_kept = CommitNo(after.0.checked_sub(COMMITS_KEPT)? + 1);
    (before.0 / COMMITS_AT_ONCE < after.0 / COMMITS_AT_ONCE).then(|| {
        // A stored row starts with its commit's number.
        let values_below = Some(oldest_kept.0.to_be_bytes().into());
        vec![
            Expired { keys: COMMITS.keys(CommitNo(0)..oldest_kept), values_below: None },
            Expired { keys: OUTLINES.keys((CommitNo(0), 0)..(oldest_kept, 0)), values_below: None },
            Expired { keys: REPLIES.keys(0..u128::MAX), values_below },
        ]
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Table, TableNo,
        ledger::Summary,
        rows::{Change, Packed},
        txn::Draft,
    };

    #[test]
    fn a_commits_body_and_reply_expire_together_and_nothing_else_does() {
        let newest = CommitNo(COMMITS_KEPT + COMMITS_AT_ONCE);
        let rules = due(CommitNo(newest.0 - 1), newest).unwrap();
        let is_expired = |change: Change, commit| {
            let (key, row) = Packed::new(&[change], commit).rows().next().unwrap();
            rules.iter().any(|rule| rule.covers(&key, || row.as_ref().ok_or(())).unwrap())
        };
        let summary = Summary::new(&mut Draft::silent(Vec::new()), None, CommitNo(0));
        let reply = Err(halyard_model::Error::forbidden("no"));
        for (commit, has_expired) in [(COMMITS_AT_ONCE, true), (COMMITS_AT_ONCE + 1, false)] {
            let commit = CommitNo(commit);
            assert_eq!(is_expired(COMMITS.change(commit, Some(&summary)), commit), has_expired);
            assert_eq!(is_expired(REPLIES.change(7_u128, Some(&reply)), commit), has_expired);
            for no in [
                TableNo::LedgerHead,
                TableNo::PositionRuns,
                TableNo::PositionRunStarts,
                TableNo::Jobs,
            ] {
                assert!(!is_expired(Table::<u64, ()>::new(no).change(0_u64, Some(&())), commit));
            }
        }
        assert!(due(CommitNo(0), CommitNo(COMMITS_KEPT - 1)).is_none());
    }
}
