//! Looks for redactions just behind the events that crossed our join.
//!
//! A walk stops at what was written before that join, and leaves the rest to backfill. But a device
//! that holds a redaction's target may have paged through that gap already, and would keep the text.

use std::{collections::HashSet, time::Duration};

use halyard_model::Result;
use halyard_peers::Pdu;
use itertools::Itertools;
use ruma::{OwnedEventId, api::federation::event::get_missing_events::v1 as missing};
use serde::Deserialize;
use tokio::time::timeout;

use crate::{branch::Branch, fetch::Fetch};

const MAX_EVENTS_SEARCHED: u32 = 100;
const MAX_STARTS: usize = 20;
const MAX_SEARCH_TIME: Duration = Duration::from_secs(5);

/// Adds the redactions of events that the room holds, and the messages that lead to them.
pub async fn add_redactions(fetch: &Fetch<'_>, branch: &mut Branch) -> Result<()> {
    let starts = branch.edge_of_history().take(MAX_STARTS).cloned().collect_vec();
    if starts.is_empty() {
        return Ok(());
    }
    // No news may wait for this.
    let found = timeout(MAX_SEARCH_TIME, search(fetch, branch, starts)).await;
    let Ok(Ok(found @ [_, ..])) = found.as_ref().map(|it| it.as_deref()) else { return Ok(()) };
    let entry = branch.open_history();
    let extended = fetch.extend(branch, found.iter().map(|it| it.signed.pdu.to_raw()).collect());
    let extended = extended.await;
    branch.entry = entry;
    extended.map(drop)
}

async fn search(fetch: &Fetch<'_>, branch: &Branch, starts: Vec<OwnedEventId>) -> Result<Vec<Pdu>> {
    let parents = starts.iter().filter_map(|id| branch.event(id)).flat_map(|it| &it.prev_events);
    let known = parents.filter(|id| !branch.lacks_parent(id)).cloned().collect();
    let mut request = missing::Request::new(fetch.room.clone(), known, starts);
    request.limit = MAX_EVENTS_SEARCHED.into();
    let page = fetch.services.peers.send(&fetch.server, request).await?.events;
    let targets = page.iter().filter_map(|event| target_of(event.get())).collect_vec();
    let absent = fetch.unknown(targets.clone(), false).await?;
    if targets.iter().all(|id| absent.contains(id)) {
        return Ok(Vec::new());
    }
    let mut page = fetch.services.peers.check_events(&fetch.room, &fetch.rules, page).await.passed;
    let ids = page.iter().map(|event| event.signed.id.clone()).collect();
    let unplaced = HashSet::<_>::from_iter(fetch.unknown(ids, true).await?);
    // State of the past is left to backfill, since current state would judge it here.
    page.retain(|event| event.state_key.is_none() && unplaced.contains(&event.signed.id));
    let erases = |event: &mut Pdu| {
        target_of(event.signed.pdu.as_str()).is_some_and(|id| !absent.contains(&id))
    };
    let mut found = page.extract_if(.., erases).collect_vec();
    let mut next = 0;
    while let Some(id) = found.get(next).map(|event| event.signed.id.clone()) {
        found.extend(page.extract_if(.., |event| event.prev_events.contains(&id)));
        next += 1;
    }
    Ok(found)
}

/// In either room version's place. The room decides which of them counts.
fn target_of(event: &str) -> Option<OwnedEventId> {
    #[derive(Deserialize)]
    struct Content {
        redacts: Option<OwnedEventId>,
    }
    #[derive(Deserialize)]
    struct Redaction {
        #[serde(rename = "type")]
        kind: String,
        redacts: Option<OwnedEventId>,
        content: Content,
    }

    let Redaction { kind, redacts, content } = serde_json::from_str(event).ok()?;
    content.redacts.or(redacts).filter(|_| kind == "m.room.redaction")
}
