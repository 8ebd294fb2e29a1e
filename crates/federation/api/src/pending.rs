//! Asks whether an invite or a knock still stands, in a room that we are not in.
//!
//! Such a room's events do not reach us, and a merge can end a membership, or bring one back, with no
//! event at all. But a server in the room hands out a template for a leave only if the user has
//! something to leave, and the template cites that. The server may be behind, so a membership that
//! is ended on its word comes back on its word too.

use std::time::Duration;

use halyard_http::Services;
use halyard_model::{Error, Json, Membership, Result};
use halyard_peers::{bad_answer, now_ms};
use halyard_protocol::{
    errands::{AddErrand, Errand, Pending, ReadErrand, ShowPending, Task},
    rooms::{ReadRoomVersion, RecordMembership, RecordOwnMembership},
};
use itertools::Itertools;
use ruma::{
    OwnedEventId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId,
    api::federation::membership::prepare_leave_event::v1 as make_leave,
};
use serde::Deserialize;
use serde_json::json;

use crate::{
    guest::{Guest, SERVERS_TRIED, own_leave},
    joining::between_handshakes,
    room::{is_resident, member_event},
};

/// An inviter stores the invite only once it has our answer.
const FIRST_ASKED_AFTER: Duration = Duration::from_secs(10);
const ASKED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// Only an invite that crossed the user's leave can outlast it.
const DECLINED_IS_ASKED_FOR: Duration = Duration::from_secs(600);
const ITEMS_KEPT: usize = 8;
const MAX_AUTH_EVENTS: usize = 10;

/// How long to wait before asking again, `age` after the last change.
pub fn pause(age: Duration) -> Duration {
    FIRST_ASKED_AFTER.checked_sub(age).unwrap_or(age / 2)
}

pub async fn watch(services: &Services, room: &RoomId, user: &UserId, it: Pending) -> Result<()> {
    let errand = Errand::new(room, Task::Confirm, user);
    services.cluster.write(AddErrand { errand, items: vec![Json::of(&it)] }).await
}

/// A repeat must not put the first question off for ever.
pub async fn ask_soon(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    it: Pending,
) -> Result<()> {
    let read = services.read(ReadErrand { errand: Errand::new(room, Task::Confirm, user) }).await?;
    let is_due_soon = read.is_some_and(|(load, items)| {
        let age = Duration::from_millis(now_ms().abs_diff(load.last_added_ms));
        age < 2 * FIRST_ASKED_AFTER && items.contains(&Json::of(&it))
    });
    if is_due_soon { Ok(()) } else { watch(services, room, user, it).await }
}

/// The servers through which the user was invited or knocked, newest first.
pub async fn contacts(
    services: &Services,
    room: &RoomId,
    user: &UserId,
) -> Result<Vec<OwnedServerName>> {
    let read = services.read(ReadErrand { errand: Errand::new(room, Task::Confirm, user) }).await?;
    let items = parse(&read.unwrap_or_default().1)?;
    Ok(items.into_iter().rev().flat_map(|item| item.via).collect())
}

fn parse(items: &[Json]) -> Result<Vec<Pending>> {
    items.iter().map(Json::parse).try_collect().map_err(Error::bad_json)
}

/// Returns the items that are left.
pub async fn confirm(
    services: &Services,
    room: &RoomId,
    user: &str,
    mut items: Vec<Json>,
    age: Duration,
) -> Result<Vec<Json>> {
    items.drain(..items.len().saturating_sub(ITEMS_KEPT));
    if age < FIRST_ASKED_AFTER {
        return Ok(items);
    }
    let user = OwnedUserId::try_from(user).map_err(Error::invalid_param)?;
    let own = member_event(services, room, &user).await?;
    let (seen, membership) = own.as_ref().map(|own| (own.id.clone(), own.membership)).unzip();
    let is_pending = matches!(membership, Some(Some(Membership::Invite | Membership::Knock)));
    let (about_own, others): (Vec<_>, Vec<_>) =
        parse(&items)?.into_iter().rev().partition(|item| Some(&item.shown) == seen.as_ref());
    let is_open = is_pending || !about_own.is_empty();
    let is_over = match own {
        // Its host may be the only server through which it can be taken back.
        _ if membership == Some(Some(Membership::Knock)) => false,
        Some(own) if !is_open && own.sender == user => age > DECLINED_IS_ASKED_FOR,
        _ => age > ASKED_FOR,
    };
    if is_over || is_resident(services, room).await? {
        return Ok(Vec::new());
    }
    // A decline that is still owed is for whichever invite the room has.
    let owed = ReadErrand { errand: Errand::new(room, Task::Leave, &user) };
    if !is_open && services.read(owed).await?.is_some() {
        return Ok(items);
    }
    let guest = Guest { services, room, draft: &own_leave(&user) };
    let witnesses = Vec::from_iter(about_own.into_iter().flat_map(|it| it.via));
    // What is shown is decided by the first server that is in the room. Once it has ended, each
    // server that made an earlier offer may say that this stands.
    let mut servers = match is_open {
        true => guest.candidates(witnesses.clone()).await?,
        false => others.into_iter().flat_map(|it| it.via).unique().collect(),
    };
    servers.retain(|server| *server != services.server_name);
    servers.truncate(SERVERS_TRIED);
    for server in &servers {
        match (ask(services, room, &user, server).await, seen.clone()) {
            (Ok(Answer::Cites(cited)), seen) => {
                let show = ShowPending { room: room.into(), user: user.clone(), seen, cited };
                services.cluster.write(show).await?
            }
            // Synapse answers from its old state once it has left, which may be from before the offer.
            (Ok(Answer::NothingToLeave), _) if !witnesses.contains(server) => continue,
            (Ok(Answer::NothingToLeave), Some(seen)) if is_pending => {
                end(&guest, seen, servers.clone()).await?
            }
            (Ok(Answer::CannotTell), _) => continue,
            _ => {}
        }
        if is_open {
            break;
        }
    }
    Ok(items)
}

enum Answer {
    Cites(Vec<OwnedEventId>),
    NothingToLeave,
    /// It is not in the room.
    CannotTell,
}

async fn ask(services: &Services, room: &RoomId, user: &UserId, at: &ServerName) -> Result<Answer> {
    #[derive(Deserialize)]
    struct Template {
        auth_events: Vec<OwnedEventId>,
    }

    match services.peers.send(at, make_leave::Request::new(room.into(), user.into())).await {
        Ok(answer) => {
            let template: Template =
                serde_json::from_str(answer.event.get()).map_err(bad_answer)?;
            let mut cited = template.auth_events;
            cited.retain(|id| id.as_str().len() <= ruma::ID_MAX_BYTES);
            cited.truncate(MAX_AUTH_EVENTS);
            Ok(Answer::Cites(cited))
        }
        Err(Error::Refused { status: 403, code, .. }) if code == "M_FORBIDDEN" => {
            Ok(Answer::NothingToLeave)
        }
        Err(error) if error.is_refusal() => Ok(Answer::CannotTell),
        Err(error) => Err(error),
    }
}

/// Shows the user a leave that is no part of the room. It does not cite what it ends, which can
/// therefore come back.
async fn end(guest: &Guest<'_>, ended: OwnedEventId, via: Vec<OwnedServerName>) -> Result<()> {
    let Guest { services, room, draft } = *guest;
    let version = services.read(ReadRoomVersion { room: room.into() }).await?;
    let Some(version) = version else { return Ok(()) };
    let place = json!({ "prev_events": [ended], "auth_events": [], "depth": 0 });
    let event = guest.sign(&place, &version)?;
    let item = Pending { shown: event.id.clone(), via };
    let record = RecordMembership { room: room.into(), version, event, stripped_state: None };
    let ending = async {
        watch(services, room, &draft.sender, item).await?;
        services.cluster.write(RecordOwnMembership { record, seen: Some(ended) }).await
    };
    between_handshakes(services, room, &draft.sender, ending).await
}
