//! Asks whether an invite or a knock still stands, in a room that we are not in.
//!
//! Such a room's events do not reach us, and a merge can end a membership, or bring one back, with no
//! event at all. So we [ask](crate::standing). The server may be behind, so a membership that
//! is ended on its word comes back on its word too.
//!
//! Those of a deactivated account are declined.

use std::time::Duration;

use halyard_http::Services;
use halyard_model::{Membership, Result};
use halyard_protocol::{
    accounts::ReadCredentials,
    errands::{Errand, Pending, ReadErrand, ShowPending, Task},
    handshakes::Cause,
    rooms::{ReadRoomVersion, RecordMembership, RecordOwnMembership},
};
use itertools::Itertools;
use ruma::{OwnedEventId, OwnedServerName, OwnedUserId, RoomId};
use serde_json::json;

use crate::{
    following::LONGEST_PAUSE_WHILE_NEW,
    guest::{Guest, SERVERS_TRIED, leave, own_leave},
    room::{is_resident, member_event},
    standing::{Answer, Door, Question},
    watched::{FIRST_ASKED_AFTER, watch},
};

const LONGEST_PAUSE: Duration = Duration::from_secs(24 * 3600);
const NEW_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// What has ended may come back.
const ENDED_IS_ASKED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// Only an invite that crossed the user's leave can outlast it.
const DECLINED_IS_ASKED_FOR: Duration = Duration::from_secs(600);
const ITEMS_KEPT: usize = 8;

/// How long to wait before asking again, `age` after the last change.
pub fn pause(age: Duration, shown: Option<Membership>) -> Duration {
    let is_new = matches!(shown, Some(Membership::Invite | Membership::Knock)) && age < NEW_FOR;
    let longest = if is_new { LONGEST_PAUSE_WHILE_NEW } else { LONGEST_PAUSE };
    FIRST_ASKED_AFTER.checked_sub(age).unwrap_or(age / 2).min(longest)
}

/// Returns the items that are left.
pub async fn confirm(
    services: &Services,
    room: &RoomId,
    user: OwnedUserId,
    mut items: Vec<Pending>,
    age: Duration,
) -> Result<Vec<Pending>> {
    items.drain(..items.len().saturating_sub(ITEMS_KEPT));
    let account = services.read(ReadCredentials { user: user.clone() }).await?;
    let is_deactivated = account.is_some_and(|it| it.deactivated);
    if age < FIRST_ASKED_AFTER && !is_deactivated {
        return Ok(items);
    }
    let own = member_event(services, room, &user).await?;
    let (seen, membership) = own.as_ref().map(|own| (own.id.clone(), own.membership)).unzip();
    let is_pending = matches!(membership, Some(Some(Membership::Invite | Membership::Knock)));
    let (about_own, others): (Vec<_>, Vec<_>) =
        items.iter().cloned().rev().partition(|item| Some(&item.shown) == seen.as_ref());
    let is_open = is_pending || !about_own.is_empty();
    let is_over = match own {
        _ if is_pending => false,
        Some(own) if !is_open && own.sender == user => age > DECLINED_IS_ASKED_FOR,
        _ => age > ENDED_IS_ASKED_FOR,
    };
    if is_over || is_resident(services, room).await? {
        return Ok(Vec::new());
    }
    if is_pending && is_deactivated {
        return leave(services, room, own_leave(&user)).await.map(|()| items);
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
    let question = Question { services, room, user: &user };
    for server in &servers {
        match (question.ask(server).await, seen.clone()) {
            (Ok(Answer::Template(_)), _) if question.door(server).await? == Door::Gone => continue,
            (Ok(Answer::Template(template)), seen) => {
                let cited = template.auth_events;
                let show = ShowPending { room: room.into(), user: user.clone(), seen, cited };
                services.cluster.write(show).await?
            }
            // The state of a server that has left may be from before the offer.
            (Ok(Answer::NothingToLeave), _)
                if !witnesses.contains(server)
                    && (!is_pending || question.door(server).await? == Door::Gone) =>
            {
                continue;
            }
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
    let handshake = guest.begin(Cause::Errand).await?;
    let ending = async {
        watch(services, room, &draft.sender, item).await?;
        handshake.commit(RecordOwnMembership { record, seen: Some(ended) }).await
    };
    let ended = ending.await;
    handshake.end(ended).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_an_invite_shows_ten_minutes_late_and_after_a_week_a_day() {
        let minutes = |count: u64| Duration::from_secs(count * 60);
        let pauses = [2, 9_000, 11_000].map(|age| pause(minutes(age), Some(Membership::Invite)));
        assert_eq!(pauses, [1, 10, 24 * 60].map(minutes));
    }
}
