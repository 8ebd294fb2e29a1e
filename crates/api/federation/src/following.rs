//! Looks for the other side of a split during which we joined a room, and for events that we have lost.
//!
//! That side's authors did not know of us, and other software passes nothing on. So after a join we
//! [ask](crate::standing) for the host's tips, and take those that we lack as if it had sent them. No answer
//! shows that a split is over, so we go on for as long as we are in the room: ever more seldom, and in the end daily.
//!
//! The same question shows if a merge has put all our users out elsewhere. Their messages are then refused.

use std::time::Duration;

use halyard_cluster::stamped;
use halyard_http::Ctx;
use halyard_identity::rules_of;
use halyard_model::{Membership, Result};
use halyard_protocol::{
    errands::{NoteUnheard, ReadLocalMembers, Task},
    inbox::ReadHeldInvite,
    outgoing::{IsQueued, IsSetAside},
};
use itertools::Itertools;
use rand::seq::SliceRandom;
use ruma::{OwnedEventId, OwnedServerName, OwnedUserId, RoomId, UserId};

use crate::{
    fetch::Fetch,
    guest::SERVERS_TRIED,
    inbox::judge_or_park,
    refusals::unless_refused,
    room::{admit, member_event, servers},
    standing::{Answer, Door, Question},
};

pub const FIRST_ASKED_AFTER: Duration = Duration::from_secs(60);
pub const LONGEST_PAUSE_WHILE_NEW: Duration = Duration::from_secs(600);
/// The errand begins before its join is committed, which in a huge room takes minutes.
const JOIN_MAY_TAKE: Duration = Duration::from_secs(3600);
const MAX_MEMBERS_ASKED_FOR: u8 = 20;

/// How long to wait before asking again, `age` after the join.
pub fn pause(age: Duration) -> Duration {
    FIRST_ASKED_AFTER.checked_sub(age).unwrap_or(age / 2).min(LONGEST_PAUSE_WHILE_NEW)
}

/// Returns the items that are left.
pub async fn follow(
    ctx: &Ctx,
    room: &RoomId,
    member: Option<OwnedUserId>,
    hosts: Vec<OwnedServerName>,
    age: Duration,
) -> Result<Vec<OwnedServerName>> {
    let Some(user) = member else {
        return Ok(if age < JOIN_MAY_TAKE { hosts } else { Vec::new() });
    };
    if age < FIRST_ASKED_AFTER {
        return Ok(hosts);
    }
    let mut members = servers(ctx, room).await?;
    members.retain(|server| *server != ctx.server_name);
    // Any server may be gone or cut off for good, so none keeps the others from being asked.
    members.shuffle(&mut rand::rng());
    let is_young = Task::Follow.period_at(age).is_none();
    let known = hosts.iter().rev().filter(|host| is_young && members.contains(host));
    let known = Vec::from_iter(known.cloned());
    let question = Question { services: ctx, room, user: &user };
    let asked = Vec::from_iter(known.iter().chain(&members).unique().take(SERVERS_TRIED));
    let (mut denials, mut tips) = (0, None);
    for server in &asked {
        match question.ask(server).await {
            Ok(Answer::Template(template)) => {
                tips = Some((server, template.prev_events));
                break;
            }
            Ok(Answer::NothingToLeave) => denials += 1,
            _ => {}
        }
    }
    let denied = match denials > 0 && denials == asked.len() {
        true => denied_joins(question, &asked).await?.unwrap_or_default(),
        false => Vec::new(),
    };
    ctx.cluster.write(NoteUnheard { room: room.into(), denied }).await?;
    if let Some((server, tips)) = tips {
        unless_refused(take_tips(ctx, room, server, tips).await)?;
    }
    Ok(hosts)
}

/// Our members' joins, if these servers are owed none, and the first is in the room and has none of them.
async fn denied_joins(
    first: Question<'_>,
    servers: &[&OwnedServerName],
) -> Result<Option<Vec<OwnedEventId>>> {
    let (Question { services, room, .. }, server) = (first, servers[0]);
    let read = ReadLocalMembers { room: room.into(), limit: MAX_MEMBERS_ASKED_FOR + 1 };
    let (members, mut joins) = (services.read(read).await?, Vec::new());
    for user in &members {
        let Some(join) = member_event(services, room, user).await? else { return Ok(None) };
        for &server in servers {
            let queued =
                IsQueued { room: room.into(), event: join.id.clone(), server: server.clone() };
            let aside = IsSetAside { server: server.clone(), room: room.into() };
            if services.read(queued).await? || services.read(aside).await? {
                return Ok(None);
            }
        }
        if !matches!(Question { user, ..first }.ask(server).await?, Answer::NothingToLeave) {
            return Ok(None);
        }
        joins.push(join.id.clone());
    }
    let are_all = members.len() <= MAX_MEMBERS_ASKED_FOR.into();
    Ok((are_all && first.door(server).await? != Door::Gone).then_some(joins))
}

/// For a join that was refused. If we have signed an invite of the user that no transaction has
/// brought yet, this takes it from the inviter's server. Says whether it is worth trying again.
pub async fn fetch_held_invite(ctx: &Ctx, room: &RoomId, user: &UserId) -> Result<bool> {
    let held = ctx.read(ReadHeldInvite { room: room.into(), user: user.into() }).await?;
    if let Some((invite, inviter)) = held {
        let server = inviter.server_name().to_owned();
        match (Question { services: ctx, room, user }).ask(&server).await {
            Ok(Answer::Template(template)) if template.auth_events.contains(&invite) => {
                stamped(None, take_tips(ctx, room, &server, vec![invite])).await?;
            }
            Err(error) if !error.is_refusal() && servers(ctx, room).await?.contains(&server) => {
                return Err(error);
            }
            _ => {}
        }
    }
    // The transaction may also have come since the join was refused.
    let own = member_event(ctx, room, user).await?;
    Ok(own.is_some_and(|own| own.membership == Some(Membership::Invite)))
}

pub async fn take_tips(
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
        judge_or_park(ctx, server, room, tips).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_other_side_of_a_split_comes_one_to_ten_minutes_late() {
        let minutes = |count: u64| Duration::from_secs(count * 60);
        assert_eq!([0, 600].map(|age| pause(minutes(age))), [1, 10].map(minutes));
    }
}
