//! Tells a worker whom a partition holds, also while the partition waits.
//!
//! A worker can load nobody until it has every roster. One copy is enough for that, with no leader
//! and no quorum, if it holds the last commit that the log has ordered, and the log is sure of having
//! lost none: then it lacks no member.

use std::sync::Arc;

use halyard_model::{CommitNo, Hint, Roster};
use halyard_protocol::{
    Query,
    history::{ReadLaterNames, ReadRoster, ReadRosterOfCopy},
};

use super::{Store, machine};
use crate::{
    Rows, THIS_COMMIT, View,
    builder::Answer,
    hashes,
    ledger::{COMMITS, HEAD},
};

pub(super) fn serve(store: &Store) {
    let serving = store.clone();
    store.0.cluster.network().on(move |ReadRosterOfCopy(query)| read(serving.clone(), query));
    let serving = store.clone();
    store.0.cluster.network().on(move |query| later_names(serving.clone(), query));
}

async fn later_names(store: Store, ReadLaterNames(id, after): ReadLaterNames) -> Option<Vec<Hint>> {
    let hosted = store.hosted(id).ok().filter(|it| !it.group.status().voters.is_empty())?;
    let (applied, unapplied) = hosted.group.view_and_unapplied().await.ok()?;
    let read = move || {
        let rows = machine::rows(applied, THIS_COMMIT);
        let head = HEAD.get(&rows, ()).unwrap_or_default();
        let applied = (after.0..head.commit.0).map(|it| COMMITS.get(&rows, CommitNo(it).next()));
        let unapplied = head.commits_in(&unapplied).into_iter().map(|it| Some(it.summary()));
        let mut names = Vec::new();
        for summary in applied.chain(unapplied) {
            let Some(notice) = summary.map(|it| it.notice) else { return Ok(None) };
            names.extend(notice.users.into_iter().filter(|_| notice.room.is_some()));
        }
        Ok(Some(names))
    };
    store.0.threads.batches.run(read).await.ok()?
}

async fn read(store: Store, query: ReadRoster) -> Option<Arc<Roster>> {
    let hosted = store.hosted(query.partition).ok()?;
    let log = store.0.cluster.frontier().await.ok()?;
    if log.epoch != query.epoch
        || hosted.id.0 >= log.map.partition_count()
        || !log.is_sure_of(hosted.id)
    {
        return None;
    }
    let horizon = log.horizon(hosted.id);
    let (applied, unapplied) = hosted.group.view_and_unapplied().await.ok()?;
    let answer = store.0.builder.handler::<Answer<ReadRoster>>(ReadRoster::NAME);
    let reading = store.clone();
    let read = move || {
        let (rows, ordered) = (machine::rows(applied.clone(), THIS_COMMIT), &horizon.ordered);
        let head = HEAD.get(&rows, ()).unwrap_or_default();
        let upto = head.commit.min(ordered.commit);
        let held = hashes::after(&rows, &unapplied, Some(ordered.commit));
        if held != Some((ordered.commit, ordered.hash)) || !is_migrated(&reading, &rows, upto) {
            return Ok(None);
        }
        let translations = hosted.translations.clone();
        let rows = machine::rows(applied, upto);
        let mut roster = answer(&View { rows, horizon, translations }, query)?;
        let notices = head.commits_in(&unapplied).into_iter().map(|it| it.summary().notice);
        let named = notices.filter(|notice| notice.room.is_some()).flat_map(|notice| notice.users);
        Arc::make_mut(&mut roster).extend(named);
        Ok(Some(roster))
    };
    store.0.threads.batches.run(read).await.ok()?
}

fn is_migrated(store: &Store, rows: &Rows, at: CommitNo) -> bool {
    store.0.builder.migrations.serves_from(rows).is_some_and(|oldest| oldest <= at)
}
