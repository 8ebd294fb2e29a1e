//! Fetches the content of state events that came without it.
//!
//! An honest server strips what history visibility hides from us. If that is state, we may still have
//! it, and must: it can become current. So it is asked for again as state.

use std::{
    collections::HashSet,
    sync::LazyLock,
    time::{Duration, Instant},
};

use halyard_http::Ctx;
use halyard_model::{Result, StateKey};
use halyard_peers::Pdu;
use halyard_protocol::{history::ReadState, rooms::FindStripped};
use quick_cache::sync::Cache;
use ruma::{
    EventId, OwnedRoomId, OwnedServerName, RoomId, ServerName, room_version_rules::RoomVersionRules,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Fetch;
use crate::{
    branch::Branch,
    originals::offer_copies,
    refusals::unless_refused,
    room::{current_state, servers},
};

const STATES_A_BRANCH: usize = 4;
const HISTORY_VISIBILITY: &str = "m.room.history_visibility";
const SERVER_ACL: &str = "m.room.server_acl";
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(3600);

/// A server whose events were refused has a turn of its own, so that it uses up nobody else's.
type Turn = (OwnedRoomId, Option<OwnedServerName>);

static LOOKED_AT: LazyLock<Cache<Turn, Instant>> = LazyLock::new(|| Cache::new(50_000));

#[derive(Deserialize, PartialEq, Eq, Hash)]
struct Key {
    #[serde(rename = "type")]
    kind: String,
    state_key: Option<String>,
}

/// Replaces a branch's stripped state events by their copies in the state at its newest events.
/// One of those is in no state yet. If nothing is left of it, it is put off until an event cites it.
pub async fn restore_state(fetch: &Fetch<'_>, branch: &mut Branch) -> Result<()> {
    if branch.stripped_state().next().is_none() || !may_hide_history(fetch, branch).await? {
        return Ok(());
    }
    for head in branch.heads().into_iter().take(STATES_A_BRANCH) {
        restore_from_state_before(fetch, branch, &head).await?;
    }
    let is_empty = |event: &Pdu| {
        event.signed.pdu.parse::<Value>().is_ok_and(|event| event["content"] == json!({}))
    };
    let emptied = branch.stripped_state().filter(|event| is_empty(event));
    let emptied: HashSet<_> = emptied.map(|event| event.signed.id.clone()).collect();
    branch.heads().iter().filter(|id| emptied.contains(*id)).for_each(|id| branch.set_aside(id));
    Ok(())
}

/// The same for a branch that `child` follows, whose state has the newest events too.
pub async fn restore_parents(
    fetch: &Fetch<'_>,
    branch: &mut Branch,
    child: &EventId,
) -> Result<()> {
    if branch.stripped_state().next().is_some() && may_hide_history(fetch, branch).await? {
        restore_from_state_before(fetch, branch, child).await?;
    }
    Ok(())
}

async fn restore_from_state_before(
    fetch: &Fetch<'_>,
    branch: &mut Branch,
    event: &EventId,
) -> Result<()> {
    let key = |event: &Pdu| Key { kind: event.kind.clone(), state_key: event.state_key.clone() };
    let wanted: HashSet<_> = branch.stripped_state().map(key).collect();
    if !wanted.is_empty() {
        let copies = copies_in_state(fetch, event, &wanted).await?;
        copies.into_iter().for_each(|whole| branch.restore(whole));
    }
    Ok(())
}

/// Now and then, asks `server` for the current state that we hold without its content, as an earlier
/// release may have left it. It has just sent us `event`, which is the one that it is asked about.
/// If we refused any of its events, only the ACL is looked at, which denies everyone while it is empty.
pub fn mend_state(
    ctx: &Ctx,
    server: &ServerName,
    room: &RoomId,
    rules: &RoomVersionRules,
    event: &EventId,
    was_refused: bool,
) {
    let turn = (room.to_owned(), was_refused.then(|| server.to_owned()));
    if LOOKED_AT.get(&turn).is_some_and(|then| then.elapsed() < LOOK_AGAIN_AFTER) {
        return;
    }
    LOOKED_AT.insert(turn, Instant::now());
    let (ctx, server, room) = (ctx.clone(), server.to_owned(), room.to_owned());
    let (rules, event) = (rules.clone(), event.to_owned());
    tokio::spawn(async move {
        let fetch = Fetch { services: &ctx, server, room, rules, is_news: false };
        if let Err(error) = restore_current_state(&fetch, &event, was_refused).await {
            tracing::debug!(%error, "state that lacks its content was not restored");
        }
    });
}

async fn restore_current_state(fetch: &Fetch<'_>, event: &EventId, only_acl: bool) -> Result<()> {
    let Fetch { services, server, room, .. } = fetch;
    let frontier = services.feed.fresh().await?;
    let query = ReadState {
        room: room.clone(),
        at: frontier.position,
        non_members: !only_acl,
        members: false,
        keys: Vec::from_iter(only_acl.then(|| StateKey::new(SERVER_ACL, ""))),
        deleted: false,
    };
    let mut state = services.cluster.read(&frontier, query).await?.events;
    state.retain(|it| it.is_blank());
    if state.is_empty() || only_acl && !servers(services, room).await?.contains(server) {
        return Ok(());
    }
    let events = state.iter().map(|it| it.id.clone()).collect();
    let stripped = services.read(FindStripped { room: room.clone(), events }).await?;
    state.retain(|it| stripped.contains(&it.id));
    if state.is_empty() {
        return Ok(());
    }
    let wanted =
        state.iter().map(|it| Key { kind: it.kind.clone(), state_key: it.state_key.clone() });
    let _place = services.peers.place_to_fetch(server, room).await;
    let copies = copies_in_state(fetch, event, &wanted.collect()).await?;
    let copies = copies.into_iter().filter(|it| stripped.contains(&it.signed.id));
    offer_copies(services, room, copies.map(|it| it.signed).collect()).await
}

async fn copies_in_state(
    fetch: &Fetch<'_>,
    event: &EventId,
    wanted: &HashSet<Key>,
) -> Result<Vec<Pdu>> {
    let mut state = unless_refused(fetch.whole_state(event).await)?.unwrap_or_default();
    state.retain(|event| serde_json::from_str(event.get()).is_ok_and(|it| wanted.contains(&it)));
    Ok(fetch.services.peers.check_events(&fetch.room, &fetch.rules, state).await.passed)
}

/// Otherwise what is stripped was redacted, and a huge state would be fetched in vain.
async fn may_hide_history(fetch: &Fetch<'_>, branch: &Branch) -> Result<bool> {
    let key = StateKey::new(HISTORY_VISIBILITY, "");
    let setting = current_state(fetch.services, &fetch.room, Some(vec![key])).await?.pop();
    let content: Value = setting.and_then(|it| it.content.parse().ok()).unwrap_or_default();
    Ok(matches!(content["history_visibility"].as_str(), Some("joined" | "invited"))
        || branch.all().any(|event| event.kind == HISTORY_VISIBILITY))
}
