//! Each commit's [`CommitHash`], by which the log and the replicas know that they mean one history.
//!
//! The leader computes it and stores it in the commit's summary, so applying costs nothing more.

use halyard_model::{CommitHash, CommitNo};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Rows,
    ledger::{COMMITS, Entry, HEAD},
    rows::Change,
};

/// Of one commit alone.
pub(crate) fn digest(changes: &[Change], outline: &[u8]) -> u64 {
    let rows = changes.iter().flat_map(|change| [Some(&change.key), change.value.as_ref()]);
    let parts = rows.flatten().map(|part| &part[..]).chain([outline]);
    parts.fold(0, |digest, part| xxh3_64_with_seed(part, digest))
}

/// Of two commands that share a commit.
pub(crate) fn both(first: u64, second: u64) -> u64 {
    xxh3_64_with_seed(&second.to_be_bytes(), first)
}

/// `None` if the rows lack that commit, or it is so old that its summary has expired.
pub(crate) fn of(rows: &Rows, commit: CommitNo) -> Option<CommitHash> {
    match commit {
        CommitNo(0) => Some(CommitHash::NONE),
        _ => COMMITS.get(rows, commit).map(|summary| summary.hash()),
    }
}

/// The `wanted` commit, or else the newest, if the `unapplied` entries were applied too.
pub(crate) fn after(
    rows: &Rows,
    unapplied: &[Entry],
    wanted: Option<CommitNo>,
) -> Option<(CommitNo, CommitHash)> {
    let head = HEAD.get(rows, ()).unwrap_or_default();
    let later = head.commits_in(unapplied);
    let commit = wanted.unwrap_or(CommitNo(head.commit.0 + later.len() as u64));
    let hash = match commit.0.checked_sub(head.commit.next().0) {
        Some(place) => later.get(place as usize)?.summary().hash(),
        None => of(rows, commit)?,
    };
    Some((commit, hash))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use halyard_model::{AccountChange, AccountCommit, Commit, Ordered, Ordered4, PartitionId};

    use super::*;
    use crate::{
        THIS_COMMIT,
        ledger::{Summary, Target},
        rows::{Overlay, decode, encode},
        txn::Draft,
    };

    /// A limit: this asserts the fault.
    #[test]
    fn two_histories_of_format_4_with_as_many_commits_both_agree_with_the_log() {
        let commit = CommitNo(1);
        let logged: Ordered = decode::<Ordered4>(&encode(&(commit, [0_u8; 0].as_slice()))).into();
        let [ours, theirs] = [true, false].map(|is_locked| {
            let (user, changes) =
                (ruma::owned_user_id!("@a:b"), [AccountChange::Locked(is_locked)]);
            let body = Commit::Account(AccountCommit { user, changes: changes.into() }.into());
            Summary::new(&mut Draft { body, ..Draft::silent(Vec::new()) }, None, CommitNo(0))
        });
        assert_ne!(ours.outline, theirs.outline);
        assert_eq!(ours.record(PartitionId(0), commit), theirs.record(PartitionId(0), commit));
        for summary in [ours, theirs] {
            let mut applied = Overlay::new();
            applied.write(COMMITS.change(commit, Some(&summary)), commit);
            let rows = Rows::new(Arc::new(applied), Overlay::new(), THIS_COMMIT);
            assert_eq!(of(&rows, logged.commit), Some(logged.hash));
        }
    }
}
