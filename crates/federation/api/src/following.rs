//! Looks for the other side of a split during which we joined a room.
//!
//! That side's authors did not know of us, and other software passes nothing on. So for a while after
//! a join we [ask](crate::standing) for the host's tips, and take those that we lack as if it had sent them.

use std::time::Duration;

use halyard_http::{Ctx, Services};
use halyard_identity::rules_of;
use halyard_model::{Error, Json, Result};
use halyard_protocol::errands::{AddErrand, Errand, Task};
use itertools::Itertools;
use ruma::{OwnedEventId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId};

use crate::{
    fetch::{Fetch, unless_refused},
    guest::SERVERS_TRIED,
    parking::judge_or_park,
    room::{admit, is_joined, servers},
    standing::{Answer, Question},
};

const FIRST_ASKED_AFTER: Duration = Duration::from_secs(60);
const ASKED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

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
    let mut members = servers(ctx, room).await?;
    members.retain(|server| *server != ctx.server_name);
    let known = Vec::from_iter(known.into_iter().filter(|host| members.contains(host)));
    let question = Question { services: ctx, room, user: &user };
    let asked = Vec::from_iter(known.iter().chain(&members).unique().take(SERVERS_TRIED));
    for server in asked {
        if let Ok(Answer::Template(template)) = question.ask(server).await {
            unless_refused(take_tips(ctx, room, server, template.prev_events).await)?;
            break;
        }
    }
    Ok(hosts)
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
        judge_or_park(ctx, server, room, tips).await?;
    }
    Ok(())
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
