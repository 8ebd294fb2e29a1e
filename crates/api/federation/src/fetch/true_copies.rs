//! Looks for the true events under the ids of those that cannot be checked, in room versions 1 and 2.
//!
//! A forgery can take an id that is no hash, and what comes to rest on it is lost. So before such an event may
//! wait for its key, the server that its id names and a few others are asked for one that passes.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use halyard_identity::ids_are_hashes;
use halyard_model::Result;
use halyard_peers::Pdu;
use itertools::Itertools;
use rand::seq::IteratorRandom;
use ruma::{OwnedEventId, OwnedServerName};
use tokio::time::timeout;

use super::{Fetch, MAX_STEP_TIME, OTHER_SERVERS_ASKED, REQUESTS_AT_ONCE};
use crate::room::servers;

/// Returns each of `unchecked`, or the true event in its place.
pub async fn prefer(fetch: &Fetch<'_>, unchecked: Vec<Pdu>) -> Result<Vec<Pdu>> {
    if unchecked.is_empty() || ids_are_hashes(&fetch.rules) {
        return Ok(unchecked);
    }
    let named = |it: &Pdu| Some((it.signed.id.server_name()?.to_owned(), it.signed.id.clone()));
    let mut questions = HashMap::new();
    for (server, ids) in unchecked.iter().filter_map(named).into_group_map() {
        // Otherwise the true event could not be checked either.
        if fetch.services.peers.knows(&server).await? {
            questions.insert(server, ids);
        }
    }
    let all = questions.values().flatten().cloned().collect_vec();
    let is_other = |it: &OwnedServerName| *it != fetch.server && *it != fetch.services.server_name;
    let others = servers(fetch.services, &fetch.room).await?.into_iter().filter(is_other);
    let others = others.sample(&mut rand::rng(), OTHER_SERVERS_ASKED);
    questions.extend(others.into_iter().map(|server| (server, all.clone())));
    questions.retain(|server, _| is_other(server));

    let asking = stream::iter(questions).map(|(server, ids)| checked_copies(fetch, server, ids));
    let found: Vec<Pdu> = asking.buffer_unordered(REQUESTS_AT_ONCE).try_concat().await?;
    let whole_last = found.into_iter().sorted_by_key(|it| !it.fails_hash);
    let found: HashMap<_, _> = whole_last.map(|it| (it.signed.id.clone(), it)).collect();
    Ok(unchecked.into_iter().map(|it| found.get(&it.signed.id).cloned().unwrap_or(it)).collect())
}

/// A server that fails once is asked no further.
async fn checked_copies(
    fetch: &Fetch<'_>,
    server: OwnedServerName,
    ids: Vec<OwnedEventId>,
) -> Result<Vec<Pdu>> {
    let other = Fetch { server, room: fetch.room.clone(), rules: fetch.rules.clone(), ..*fetch };
    let mut copies = Vec::new();
    for some in ids.chunks(REQUESTS_AT_ONCE) {
        let Ok(Ok(found)) = timeout(MAX_STEP_TIME, other.fetch_each(some.into())).await else {
            break;
        };
        copies.extend(found);
    }
    let checked = fetch.services.peers.check_events(&fetch.room, &fetch.rules, copies).await;
    checked.failure.map_or(Ok(checked.passed), Err)
}
