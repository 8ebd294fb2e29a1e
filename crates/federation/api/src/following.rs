//! Looks for the other side of a split during which we joined a room.
//!
//! That side's authors did not know of us, and other software passes nothing on. So for a while after
//! a join we [ask](crate::standing) for the host's tips, and take those that we lack as if it had sent them.
//!
//! If the merge has undone the join, no server gives us an event that shows it, and we have only
//! their word. The user then leaves, which is true in our copy of the room and harmless in theirs.

use std::{iter::once, time::Duration};

use halyard_http::{Ctx, Services};
use halyard_identity::rules_of;
use halyard_model::{Error, Json, Membership, Result};
use halyard_protocol::{
    errands::{AddErrand, Errand, Task},
    rooms::SendEvent,
};
use itertools::Itertools;
use ruma::{OwnedEventId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId};
use tokio::time::sleep;

use crate::{
    fetch::{Fetch, unless_refused},
    guest::{SERVERS_TRIED, own_leave},
    room::{admit, current_state, is_joined, member_event, servers},
    standing::{Answer, Door, Question},
    transaction::judge,
};

const FIRST_ASKED_AFTER: Duration = Duration::from_secs(60);
const ASKED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// Our question wakes the queue of a server that still owes us a kick, and the messages before it.
const REMOVAL_EXPECTED_FOR: Duration = Duration::from_secs(5);

/// How long to wait before asking again, `age` after the join.
pub fn pause(age: Duration) -> Duration {
    FIRST_ASKED_AFTER.checked_sub(age).unwrap_or(age / 2)
}

/// For a join that is about to bring us into the room.
pub async fn start(
    services: &Services,
    room: &RoomId,
    user: &UserId,
    host: &ServerName,
) -> Result<()> {
    let errand = Errand::new(room, Task::Follow, user);
    unless_refused(services.cluster.write(AddErrand { errand, items: vec![Json::of(&host)] }).await)
        .map(drop)
}

/// Returns the items that are left.
pub async fn follow(
    ctx: &Ctx,
    room: &RoomId,
    user: &str,
    hosts: Vec<Json>,
    age: Duration,
) -> Result<Vec<Json>> {
    if age < FIRST_ASKED_AFTER {
        return Ok(hosts);
    }
    let user = OwnedUserId::try_from(user).map_err(Error::invalid_param)?;
    if age > ASKED_FOR || !is_joined(ctx, room, &user).await? {
        return Ok(Vec::new());
    }
    let known: Vec<OwnedServerName> =
        hosts.iter().rev().map(Json::parse).try_collect().map_err(Error::bad_json)?;
    let members = others(ctx, room).await?;
    let known = Vec::from_iter(known.into_iter().filter(|host| members.contains(host)));
    let question = Question { services: ctx, room, user: &user };
    let asked = Vec::from_iter(known.iter().chain(&members).unique().take(SERVERS_TRIED));
    for server in asked {
        match question.ask(server).await {
            Ok(Answer::Template(template)) => {
                unless_refused(take_tips(ctx, room, server, template.prev_events).await)?;
                break;
            }
            Ok(Answer::NothingToLeave)
                if known.contains(server)
                    && unless_refused(leave_if_out(question, server).await)? == Some(true) =>
            {
                return Ok(Vec::new());
            }
            _ => {}
        }
    }
    Ok(hosts)
}

async fn others(services: &Services, room: &RoomId) -> Result<Vec<OwnedServerName>> {
    let mut servers = servers(services, room).await?;
    servers.retain(|server| *server != services.server_name);
    Ok(servers)
}

async fn take_tips(
    ctx: &Ctx,
    room: &RoomId,
    server: &OwnedServerName,
    tips: Vec<OwnedEventId>,
) -> Result<()> {
    let rules = rules_of(&admit(ctx, room, server).await?)?;
    let fetch =
        Fetch { services: ctx, server: server.clone(), room: room.into(), rules, is_news: true };
    let tips = fetch.fetch_each(fetch.unknown(tips, true).await?).await?;
    if !tips.is_empty() {
        judge(ctx, server, room, tips).await?;
    }
    Ok(())
}

/// Says whether the user has left. A lie must cost nobody a room in which anyone hears them, so they
/// must be our only member.
async fn leave_if_out(question: Question<'_>, host: &OwnedServerName) -> Result<bool> {
    let Question { services, room, user } = question;
    let seen = member_event(services, room, user).await?.map(|it| it.id.clone());
    if !is_out_everywhere(question, host).await? {
        return Ok(false);
    }
    sleep(REMOVAL_EXPECTED_FOR).await;
    let is_neighbour = |key: &str| {
        <&UserId>::try_from(key).is_ok_and(|other| other != user && services.is_local(other))
    };
    let has_neighbours = current_state(services, room, None).await?.iter().any(|event| {
        event.membership == Some(Membership::Join)
            && event.state_key.as_deref().is_some_and(is_neighbour)
    });
    if has_neighbours || !is_out_everywhere(question, host).await? {
        return Ok(false);
    }
    if member_event(services, room, user).await?.map(|it| it.id.clone()) != seen {
        return Ok(false);
    }
    tracing::info!(%room, %user, "leaving a room whose other servers have undone the join");
    let (room, draft, target_is) = (room.into(), own_leave(user), vec![Membership::Join]);
    let leave = SendEvent { room, draft, transaction: None, target_is, member_of: Vec::new() };
    services.cluster.write(leave).await.map(|_| true)
}

/// A server that would let the user in may only be behind. The host is not, since it had the join.
async fn is_out_everywhere(question: Question<'_>, host: &OwnedServerName) -> Result<bool> {
    let mut servers = others(question.services, question.room).await?;
    servers.retain(|server| server != host);
    for server in once(host).chain(&servers) {
        let is_out = match question.ask(server).await? {
            Answer::NothingToLeave => question.door(server).await? == Door::Shut,
            Answer::Template(_) | Answer::CannotTell => false,
        };
        if !is_out {
            return Ok(false);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known issue. This fails once it is fixed.
    #[test]
    fn the_other_side_of_a_split_comes_a_minute_or_half_its_length_late() {
        let minutes = |count: u64| Duration::from_secs(count * 60);
        assert_eq!([0, 600].map(|age| pause(minutes(age))), [1, 300].map(minutes));
    }
}
