//! Sees to it that no server keeps a user of ours as joined to a room that we are out of.
//!
//! A merge may have brought her back by events that we were refused, or cannot take because the room is
//! blocked. Or a server has dropped her leave. So for a while we [ask](crate::standing). We take what such
//! a server has, and if she is still out here, she leaves there too.

use std::time::Duration;

use halyard_http::Ctx;
use halyard_identity::rules_of;
use halyard_model::{Membership, Result};
use halyard_peers::Pdu;
use halyard_protocol::{
    errands::{ReadFormerMembers, ReadLocalMember},
    outgoing::{IsQueued, IsSetAside},
    purging::ReadBlock,
    rooms::Walk,
};
use rand::seq::IteratorRandom;
use ruma::{OwnedEventId, OwnedServerName, RoomId, UserId, room_version_rules::RoomVersionRules};

use crate::{
    fetch::Fetch,
    following::{self, FIRST_ASKED_AFTER, take_tips},
    guest::{Guest, own_leave},
    refusals::unless_refused,
    room::{admit, is_resident, member_event, own_graph, servers},
    standing::{Answer, Door, Question},
    unsent::leave_late,
};

/// Events that come later start the errand anew.
const ASKED_FOR: Duration = Duration::from_secs(20 * 60);
const SERVERS_ASKED: usize = 3;
const USERS_ASKED_FOR: u8 = 4;

#[derive(Clone, Copy)]
struct Outside<'a> {
    ctx: &'a Ctx,
    room: &'a RoomId,
    is_blocked: bool,
}

/// The errand of a room that we [follow](following), and may have left since.
pub async fn follow_or_settle(
    ctx: &Ctx,
    room: &RoomId,
    hosts: Vec<OwnedServerName>,
    age: Duration,
) -> Result<Vec<OwnedServerName>> {
    let member = ctx.read(ReadLocalMember { room: room.into() }).await?;
    if member.is_none() {
        unless_refused(settle(ctx, room, age).await)?;
    }
    following::follow(ctx, room, member, hosts, age).await
}

/// One attempt, `age` after our last user went.
async fn settle(ctx: &Ctx, room: &RoomId, age: Duration) -> Result<()> {
    if age > ASKED_FOR {
        return Ok(());
    }
    let is_blocked = ctx.read(ReadBlock { room: room.into() }).await?.is_some();
    if age < FIRST_ASKED_AFTER && !is_blocked {
        return Ok(());
    }
    let others = servers(ctx, room).await?.into_iter().filter(|it| *it != ctx.server_name);
    let asked = others.sample(&mut rand::rng(), SERVERS_ASKED);
    for user in ctx.read(ReadFormerMembers { room: room.into(), limit: USERS_ASKED_FOR }).await? {
        unless_refused(Outside { ctx, room, is_blocked }.settle(&user, &asked).await)?;
    }
    Ok(())
}

impl Outside<'_> {
    async fn settle(&self, user: &UserId, asked: &[OwnedServerName]) -> Result<()> {
        let Self { ctx, room, is_blocked } = *self;
        let own = member_event(ctx, room, user).await?;
        let is_out = |it| matches!(it, Some(Membership::Leave | Membership::Ban));
        if own.as_ref().is_some_and(|it| !is_out(it.membership)) {
            return Ok(());
        }
        let seen = own.as_ref().map(|it| &it.id);
        let question = Question { services: ctx, room, user };
        let (mut keeper, mut is_disputed) = (None, false);
        for server in asked {
            if self.is_owed(server, seen).await? {
                continue;
            }
            match question.ask(server).await {
                Ok(Answer::Template(it)) if self.has_join(&it.auth_events, server).await? => {
                    if question.door(server).await? != Door::Gone {
                        keeper = Some((server, it.prev_events));
                    }
                }
                Ok(Answer::CannotTell) => {}
                _ => is_disputed = true,
            }
        }
        let Some((server, tips)) = keeper else { return Ok(()) };
        if !is_blocked {
            unless_refused(self.catch_up(server, tips, seen).await)?;
        }
        // Otherwise that server may only be behind, and a leave would cost her whatever comes next.
        let is_meant = is_blocked || own.as_ref().is_some_and(|it| it.sender == user);
        if (is_meant || !is_disputed) && !is_resident(ctx, room).await? {
            let guest = Guest { services: ctx, room, draft: &own_leave(user) };
            leave_late(&guest, server, seen.map(|it| &**it)).await?;
        }
        Ok(())
    }

    async fn is_owed(&self, server: &OwnedServerName, own: Option<&OwnedEventId>) -> Result<bool> {
        let (Self { ctx, room, .. }, Some(event)) = (*self, own.cloned()) else { return Ok(false) };
        let queued = IsQueued { room: room.into(), event, server: server.clone() };
        let aside = IsSetAside { server: server.clone(), room: room.into() };
        Ok(ctx.read(queued).await? || ctx.read(aside).await?)
    }

    /// One that we do not hold may be under way, and its handshake sees to it.
    async fn has_join(&self, cited: &[OwnedEventId], server: &OwnedServerName) -> Result<bool> {
        let held = self.held(cited.to_vec(), &self.rules(server).await?).await?;
        Ok(held.iter().any(|it| matches!(it.membership(), Some((_, Membership::Join)))))
    }

    /// An event that we hold may rest on a borrowed state, which only its parents correct.
    async fn catch_up(
        &self,
        server: &OwnedServerName,
        tips: Vec<OwnedEventId>,
        own: Option<&OwnedEventId>,
    ) -> Result<()> {
        let (services, room, rules) = (self.ctx, self.room.into(), self.rules(server).await?);
        let fetch = Fetch { services, server: server.clone(), room, rules, is_news: true };
        for event in self.held(tips.iter().chain(own).cloned().collect(), &fetch.rules).await? {
            fetch.commit_parents(&event).await?;
        }
        take_tips(self.ctx, self.room, server, tips).await
    }

    async fn rules(&self, server: &OwnedServerName) -> Result<RoomVersionRules> {
        rules_of(&admit(self.ctx, self.room, server).await?)
    }

    async fn held(&self, ids: Vec<OwnedEventId>, rules: &RoomVersionRules) -> Result<Vec<Pdu>> {
        let mut held = Vec::new();
        for id in ids {
            let found = unless_refused(own_graph(self.ctx, self.room, Walk::Event(id)).await)?;
            held.extend(found.and_then(|mut it| it.events.pop()).map(|it| it.pdu.to_raw()));
        }
        Ok(self.ctx.peers.check_events(self.room, rules, held).await.passed)
    }
}
