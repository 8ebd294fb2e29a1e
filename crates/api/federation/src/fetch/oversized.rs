//! Remembers the branches for which a room's disks had no space, so that no retry downloads them in vain.

use std::{sync::LazyLock, time::Duration};

use halyard_http::Services;
use halyard_model::Result;
use quick_cache::sync::Cache;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName};
use tokio::time::Instant;

use super::Fetch;
use crate::branch::Branch;

/// Other servers may bring a part of it meanwhile.
const REMEMBERED_FOR: Duration = Duration::from_secs(3600);
const MAX_HEADS: usize = 100;

#[derive(Clone)]
struct Oversized {
    /// A walk that meets one of these has the branch before it.
    heads: Vec<OwnedEventId>,
    bytes: usize,
    measured: Instant,
}

static OVERSIZED: LazyLock<Cache<(OwnedServerName, OwnedRoomId), Oversized>> =
    LazyLock::new(|| Cache::new(1_000));

pub fn note(fetch: &Fetch<'_>, branch: &Branch) {
    let heads = branch.heads().into_iter().take(MAX_HEADS).collect();
    let oversized = Oversized { heads, bytes: branch.bytes, measured: Instant::now() };
    OVERSIZED.insert((fetch.server.clone(), fetch.room.clone()), oversized);
}

/// Fails if `branch` leads to one that did not fit, and would not now.
pub async fn require_space(fetch: &Fetch<'_>, branch: &Branch) -> Result<()> {
    let key = (fetch.server.clone(), fetch.room.clone());
    let leads_to = |it: &Oversized| {
        it.measured.elapsed() < REMEMBERED_FOR && it.heads.iter().any(|id| branch.holds(id))
    };
    let Some(mut known) = OVERSIZED.get(&key).filter(leads_to) else { return Ok(()) };
    let Services { cluster, quotas, .. } = fetch.services;
    let space = quotas.require_space(cluster, fetch.room.as_str(), known.bytes).await;
    if space.is_ok() {
        OVERSIZED.remove(&key);
        return space;
    }
    // The next event's walk then ends at these. The oldest stays, since its tray begins there.
    let new = Vec::from_iter(branch.heads().into_iter().filter(|id| !known.heads.contains(id)));
    known.heads.splice(1..1, new);
    known.heads.truncate(MAX_HEADS);
    OVERSIZED.insert(key, known);
    space
}
