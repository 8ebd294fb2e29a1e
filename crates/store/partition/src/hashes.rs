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
