//! Keeps history back while the event that says who may read it cannot be checked.
//!
//! A claimed state would be stored without that event, which means `shared`, and readers are fixed
//! when an event is stored. So such history waits for the key, as if it needed that itself.

use std::collections::HashSet;

use halyard_model::{HISTORY_VISIBILITY, Json, Result, StateKey};
use halyard_peers::Pdu;
use itertools::Itertools;
use ruma::{EventId, OwnedEventId};
use serde::Deserialize;

use super::is_redaction;
use crate::{branch::Branch, fetch::Fetch, room::current_state};

/// Whether the history visibility of a claimed `state` waits for a key, and does not stand in for itself.
pub async fn lacks_visibility(
    fetch: &Fetch<'_>,
    branch: &Branch,
    state: &[OwnedEventId],
) -> Result<bool> {
    let is_setting = |id: &&OwnedEventId| branch.lost_unchecked(id).is_some_and(sets_visibility);
    let lacking = state.iter().filter(is_setting).collect_vec();
    if lacking.is_empty() {
        return Ok(false);
    }
    let key = StateKey::new(HISTORY_VISIBILITY, "");
    let current = current_state(fetch.services, &fetch.room, Some(vec![key])).await?;
    Ok(lacking.into_iter().any(|id| current.iter().all(|event| event.id != *id)))
}

/// Has `event` and its descendants wait. Those that follow another setting need a state of their own.
/// Their redactions stay as outliers, which act on what we hold and are not shown.
pub fn hold_back(branch: &mut Branch, event: &EventId) {
    let spared = after_a_setting(branch);
    let events = branch.events().map(|it| it.signed.clone()).collect_vec();
    let redactions = branch.events().filter(|it| is_redaction(it));
    let redactions = redactions.map(|it| it.signed.id.clone()).collect_vec();
    let is_spared = |it: &Pdu| it.signed.id != event && spared.contains(&it.signed.id);
    branch.set_aside_from(vec![event.to_owned()], is_spared);
    let waiting = events.into_iter().filter(|it| branch.event(&it.id).is_none()).collect_vec();
    branch.unchecked.extend(waiting.into_iter().map(|it| (it.id, it.pdu)));
    branch.recall(&redactions);
}

/// The descendants of the branch's history visibility events.
fn after_a_setting(branch: &Branch) -> HashSet<OwnedEventId> {
    let edges = branch.events().flat_map(|it| it.prev_events.iter().map(|id| (id, &it.signed.id)));
    let mut children = edges.into_group_map();
    let settings = branch.events().filter(|it| sets_visibility(&it.signed.pdu));
    let (mut pending, mut after) = (settings.map(|it| &it.signed.id).collect_vec(), HashSet::new());
    while let Some(id) = pending.pop() {
        for child in children.remove(id).unwrap_or_default() {
            after.insert(child.clone());
            pending.push(child);
        }
    }
    after
}

fn sets_visibility(pdu: &Json) -> bool {
    #[derive(Deserialize)]
    struct Key {
        #[serde(rename = "type")]
        kind: String,
        state_key: String,
    }

    pdu.parse()
        .is_ok_and(|Key { kind, state_key }| kind == HISTORY_VISIBILITY && state_key.is_empty())
}
