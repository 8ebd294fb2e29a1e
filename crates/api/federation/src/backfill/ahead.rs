//! Reads ahead in the history of a large room, for someone who keeps paging back.
//!
//! A commit of history needs the state before its oldest event, which costs both servers as much as
//! the room has members. So each commit takes twice as many pages as the last, until they outweigh the
//! state. A reader's first page waits for no other.

use std::{sync::LazyLock, time::Duration};

use halyard_model::Result;
use halyard_protocol::rooms::Source;
use quick_cache::sync::Cache;
use ruma::OwnedRoomId;
use tokio::time::{Instant, timeout};

use super::{PARENTS_A_REQUEST, has_pruned, request_page};
use crate::{branch::Branch, fetch::Fetch};

/// So many keys of state take about half as long as a page.
const KEYS_A_PAGE: usize = 200;
const MAX_PAGES: usize = 16;
const MAX_BYTES: usize = 4 << 20;
/// The longest that further pages hold up the first.
const MAX_TIME: Duration = Duration::from_secs(1);
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// How many pages each room's next commit should have, and when its last ended.
static NEXT: LazyLock<Cache<OwnedRoomId, (usize, Instant)>> = LazyLock::new(|| Cache::new(10_000));

/// Commits a page, with some behind it if they are due. Nothing about those can cost it the first.
pub async fn commit(fetch: &Fetch<'_>, mut page: Branch) -> Result<()> {
    let next = NEXT.remove(&fetch.room).filter(|(_, (_, at))| at.elapsed() < REMEMBERED_FOR);
    let pages = next.map_or(1, |(_, (pages, _))| pages);
    let (pages, keys) = match Box::pin(commit_more(fetch, &page, pages)).await {
        Some(keys) => (pages, keys),
        None => {
            fetch.commit(&mut page, Source::Backfill).await?;
            (1, page.largest_state())
        }
    };
    if let pages @ 2.. = (2 * pages).min(keys / KEYS_A_PAGE).min(MAX_PAGES) {
        NEXT.insert(fetch.room.clone(), (pages, Instant::now()));
    }
    Ok(())
}

/// If the `first` of several `pages` has its place, returns how many keys the state before them has.
async fn commit_more(fetch: &Fetch<'_>, first: &Branch, pages: usize) -> Option<usize> {
    let mut branch = (pages > 1).then(|| first.clone())?;
    let extending = async {
        for _ in 1..pages {
            let from = Vec::from_iter(branch.wanted().take(PARENTS_A_REQUEST).cloned());
            (!from.is_empty() && branch.bytes < MAX_BYTES).then_some(())?;
            // Another server may have those whole.
            let page = request_page(fetch, from).await.ok().filter(|page| !has_pruned(page))?;
            fetch.extend(&mut branch, page).await.ok()??;
        }
        Some(())
    };
    _ = timeout(MAX_TIME, extending).await;
    fetch.commit(&mut branch, Source::Backfill).await.ok()?;
    fetch.unknown(first.ids(), true).await.ok()?.is_empty().then(|| branch.largest_state())
}
