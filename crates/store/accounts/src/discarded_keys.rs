//! The one-time and fallback keys of a device that has been deleted, or has got a new identity.
//!
//! An account may have millions. So that command only hides them, by the commits that wrote them, and a job
//! deletes them a page at a time. Meanwhile a device of the same id may upload others.

use halyard_model::{CommitNo, Format, Result};
use halyard_partition::{
    AsKey, Builder, Job, Key, Rows, StartsWith, THIS_COMMIT, Table, TableNo, Txn,
};
use halyard_protocol::request;
use ruma::{DeviceId, OwnedDeviceId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    pre_keys::{MAX_ALGORITHMS, Owner, StoredKey},
    tables::{FALLBACK_KEYS, ONE_TIME_KEYS, ONE_TIME_KEYS_REPLACED, ONE_TIME_KEYS_SEEN},
};

/// The device's keys from before this row's commit are hidden. The value says whether the one-time keys of that
/// very commit count. They must not after a restore's amendment, which joins a commit that may be their upload.
const DISCARDED: Table<(OwnedUserId, OwnedDeviceId), bool> = Table::new(TableNo::DiscardedKeys);

/// Of each table.
const ROWS_A_COMMIT: usize = 256;

/// The first commits whose rows count.
#[derive(Clone, Copy)]
pub struct Live {
    pub one_time: CommitNo,
    pub fallback: CommitNo,
}

impl Live {
    pub fn of(rows: &Rows, owner: Owner) -> Self {
        let (commit, is_refilled) = DISCARDED.stamped(rows, owner).unwrap_or((CommitNo(0), true));
        let one_time = CommitNo(commit.0.saturating_add((!is_refilled).into()));
        Self { one_time, fallback: commit }
    }

    /// For a command that adds keys, and may have discarded the earlier ones.
    pub fn for_adding(txn: &mut Txn, owner: Owner) -> Self {
        if DISCARDED.stamp(txn, owner) == Some(THIS_COMMIT) {
            DISCARDED.put(txn, owner, &true);
        }
        Self::of(txn, owner)
    }
}

/// A row's value, unless it was written before `first`.
pub fn read_from<K: Key, V: Serialize + DeserializeOwned>(
    first: CommitNo,
    table: &Table<K, V>,
    rows: &Rows,
    key: impl AsKey<Key = K>,
) -> Option<V> {
    table.stamped(rows, key).filter(|(commit, _)| *commit >= first).map(|(_, value)| value)
}

/// As a command, it deletes a page of what is hidden, and replies where to go on.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeleteDiscardedKeys {
    user: OwnedUserId,
    device: OwnedDeviceId,
    after: Box<Progress>,
}
halyard_protocol::ordered!(ByState: DeleteDiscardedKeys);
request!(Command DeleteDiscardedKeys by user -> Option<DeleteDiscardedKeys>);

impl Job for DeleteDiscardedKeys {
    const NAME: &'static str = "DeleteDiscardedKeys";
    const RUNS_APART: bool = true;
}

/// The last key that was looked at in each table.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress {
    /// That of the row in [`DISCARDED`]. A later one hides more, so the search begins again.
    commit: CommitNo,
    one_time: Option<StoredKey>,
    seen: Option<(OwnedUserId, OwnedDeviceId, String, String)>,
    replaced: Option<(OwnedUserId, OwnedDeviceId, String, String, u128)>,
    fallback: Option<(OwnedUserId, OwnedDeviceId, String)>,
}

pub fn register(builder: &mut Builder) {
    builder.slow_command(delete_a_page).job(|cluster, job: DeleteDiscardedKeys| async move {
        let mut next = Some(job);
        while let Some(page) = next {
            next = cluster.write(page).await?;
        }
        Ok(())
    });
}

/// The caller resets the device's counts.
pub fn discard(txn: &mut Txn, user: &UserId, device: &DeviceId) {
    let owner = (user, device);
    // The release before knows nothing of hidden keys, and would give them out.
    if txn.format() < Format(8) {
        ONE_TIME_KEYS.clear(txn, owner);
        ONE_TIME_KEYS_SEEN.clear(txn, owner);
        ONE_TIME_KEYS_REPLACED.clear(txn, owner);
        return FALLBACK_KEYS.clear(txn, owner);
    }
    // These go at once, since an amendment may add others to the commit that wrote them.
    let has_more = !delete_before(txn, &FALLBACK_KEYS, owner, None, &mut None, MAX_ALGORITHMS);
    if has_more || ONE_TIME_KEYS_SEEN.scan(txn, owner).next().is_some() {
        DISCARDED.put(txn, owner, &false);
        let (user, device, after) = (user.to_owned(), device.to_owned(), Box::default());
        txn.enqueue(&DeleteDiscardedKeys { user, device, after });
    }
}

fn delete_a_page(
    txn: &mut Txn,
    mut page: DeleteDiscardedKeys,
) -> Result<Option<DeleteDiscardedKeys>> {
    let (owner, after) = ((&*page.user, &*page.device), &mut *page.after);
    let Some(commit) = DISCARDED.stamp(txn, owner) else { return Ok(None) };
    if after.commit != commit {
        *after = Progress { commit, ..Progress::default() };
    }
    let live = Live::of(txn, owner);
    let (one_time, fallback, most) = (Some(live.one_time), Some(live.fallback), ROWS_A_COMMIT);
    let are_done = [
        delete_before(txn, &ONE_TIME_KEYS, owner, one_time, &mut after.one_time, most),
        delete_before(txn, &ONE_TIME_KEYS_SEEN, owner, one_time, &mut after.seen, most),
        delete_before(txn, &ONE_TIME_KEYS_REPLACED, owner, one_time, &mut after.replaced, most),
        delete_before(txn, &FALLBACK_KEYS, owner, fallback, &mut after.fallback, most),
    ];
    if are_done.contains(&false) {
        return Ok(Some(page));
    }
    DISCARDED.delete(txn, owner);
    Ok(None)
}

/// Of the `most` rows after `last`, deletes those from before the commit `kept`, or else all.
/// Returns whether it has come to the end.
fn delete_before<K, V>(
    txn: &mut Txn,
    table: &Table<K, V>,
    owner: Owner,
    kept: Option<CommitNo>,
    last: &mut Option<K>,
    most: usize,
) -> bool
where
    K: Key + Clone + StartsWith<(OwnedUserId, OwnedDeviceId)>,
    V: Serialize + DeserializeOwned,
{
    let rows = table.scan_after(txn, owner, last.clone()).take(most);
    let rows = Vec::from_iter(rows.map(|row| (row.key, row.commit)));
    let is_done = rows.len() < most;
    for (key, commit) in rows {
        if kept.is_none_or(|kept| commit < kept) {
            table.delete(txn, &key);
        }
        *last = Some(key);
    }
    is_done
}
