//! Lets one of our users join, leave or knock on a room that we are not in, through a server that is.

use std::{
    collections::HashSet,
    sync::LazyLock,
    time::{Duration, Instant},
};

use halyard_cluster::{current_stamp, paid_by, stamped};
use halyard_http::{Ctx, Quotas, Services};
use halyard_identity::{ROOM_VERSIONS, rules_of};
use halyard_model::{Error, Json, MEMBER, Membership, Result, SignedEvent};
use halyard_peers::{Limits, bad_answer, now_ms};
use halyard_protocol::{
    Disorder,
    errands::{AddErrand, Errand, Pending, Task},
    handshakes::{Cause, OwedLeave, SentJoin},
    outgoing::{IsQueued, IsSetAside},
    rooms::{CheckOrder, Draft, ReadRoomVersion, RecordMembership, RecordOwnMembership, Walk},
};
use itertools::Itertools;
use quick_cache::sync::Cache;
use ruma::{
    EventId, OwnedEventId, OwnedServerName, RoomId, RoomVersionId, ServerName, UserId,
    api::federation::event::{get_event, get_room_state},
    api::federation::membership::{
        create_join_event::v2 as send_join, create_knock_event::v1 as send_knock,
        create_leave_event::v2 as send_leave, prepare_join_event::v1 as make_join,
        prepare_knock_event::v1 as make_knock, prepare_leave_event::v1 as make_leave,
    },
};
use serde_json::{Value, json, value::RawValue};
use tokio::time::sleep;

use crate::{
    fetch::Fetch,
    handshake::Handshake,
    join_state::join_command,
    preview,
    refusals::unless_refused,
    room::{check_order, is_resident, member_event, own_graph, servers},
    standing::Template,
    watched,
};

pub const SERVERS_TRIED: usize = 8;
const LEAVE_TAKEN_WITHIN: Duration = Duration::from_secs(10);
const ASKED_AGAIN_AFTER: Duration = Duration::from_millis(250);
const AUTHORISER: &str = "join_authorised_via_users_server";

/// The leaves that a server was refusing when a rejoin was put off for them.
static REFUSED: LazyLock<Cache<(OwnedServerName, OwnedEventId), ()>> =
    LazyLock::new(|| Cache::new(10_000));

/// Joins, and takes the room's whole state in one commit. `draft` is the user's member event.
pub async fn join(ctx: &Ctx, room: &RoomId, draft: Draft, via: Vec<OwnedServerName>) -> Result<()> {
    ctx.quotas.require_room(&ctx.cluster, [room])?;
    let (ctx, room, payer) = (ctx.clone(), room.to_owned(), ctx.quotas.admit_join(&draft.sender)?);
    // Once the other server has our join, we must finish even if the client hangs up.
    let joining = stamped(current_stamp(), async move {
        let guest = Guest { services: &ctx, room: &room, draft: &draft };
        let servers = guest.candidates(via).await?;
        let handshake = guest.begin(Cause::Request).await?;
        let joined = first_success(servers, |server| guest.join(&handshake, server)).await;
        handshake.end(joined).await
    });
    halyard_cluster::effects::to_the_end(paid_by(Some(payer), joining)).await
}

pub async fn knock(
    services: &Services,
    room: &RoomId,
    draft: Draft,
    via: Vec<OwnedServerName>,
) -> Result<()> {
    let guest = Guest { services, room, draft: &draft };
    let servers = guest.candidates(via).await?;
    let handshake = guest.begin(Cause::Request).await?;
    let knocked = first_success(servers, |server| guest.knock(&handshake, server)).await;
    handshake.end(knocked).await
}

/// Rejects an invite or takes back a knock. If no server will hear of it, it still ends for our
/// user, who would otherwise be stuck with an invite from a server that is gone. They are told later.
pub async fn leave(services: &Services, room: &RoomId, draft: Draft) -> Result<()> {
    let guest = Guest { services, room, draft: &draft };
    let own = member_event(services, room, &draft.sender).await?;
    let version = services.read(ReadRoomVersion { room: room.into() }).await?;
    let (own, version) =
        own.zip(version).ok_or_else(|| Error::forbidden("You are not in the room"))?;
    if !matches!(own.membership, Some(Membership::Invite | Membership::Knock)) {
        // It must still shut out an earlier join, and cannot vouch for one that has just landed.
        services
            .cluster
            .write(CheckOrder { room: room.into(), draft: draft.clone(), is_write: true })
            .await?;
        let now = member_event(services, room, &draft.sender).await?;
        let is_same = now.is_some_and(|now| now.id == own.id);
        return is_same
            .then_some(())
            .ok_or_else(|| Error::unavailable("the membership has just changed"));
    }
    let mut servers = guest.candidates(Vec::new()).await?;
    servers.truncate(SERVERS_TRIED);
    let handshake = guest.begin(Cause::Request).await?;
    let leaving = async {
        let told = first_success(servers.clone(), |server| guest.leave(server));
        let event = match told.await {
            Ok(event) => event,
            Err(error) if Disorder::of(&error).is_some() => return Err(error),
            Err(error) => {
                tracing::debug!(%room, %error, "leaving without telling the room");
                let owed = |server| OwedLeave { server, ended: Some(own.id.clone()), join: None };
                let owed = AddErrand::of(room, &draft.sender, servers.iter().cloned().map(owed));
                handshake.commit(owed).await?;
                let place = json!({ "prev_events": [own.id], "auth_events": [own.id], "depth": 0 });
                guest.sign(&place, &version)?
            }
        };
        let record = RecordMembership { room: room.into(), version, event, stripped_state: None };
        handshake.commit(RecordOwnMembership { record, seen: Some(own.id.clone()) }).await
    };
    let left = leaving.await;
    handshake.end(left).await
}

pub fn own_leave(user: &UserId) -> Draft {
    let content = Json::of(&json!({ "membership": "leave" }));
    Draft { sender: user.into(), kind: MEMBER.into(), state_key: Some(user.to_string()), content }
}

fn cites(template: &RawValue, event: &EventId) -> Result<bool> {
    let template: Template = serde_json::from_str(template.get()).map_err(bad_answer)?;
    Ok(template.auth_events.iter().any(|id| id == event))
}

/// Tries servers in turn. A server's verdict says more than another's silence, so it is kept.
async fn first_success<T, Attempt: Future<Output = Result<T>>>(
    servers: Vec<OwnedServerName>,
    attempt: impl Fn(OwnedServerName) -> Attempt,
) -> Result<T> {
    let mut failure = Error::not_found("No server is known to be in the room");
    for server in servers.into_iter().take(SERVERS_TRIED) {
        match attempt(server).await {
            Ok(done) => return Ok(done),
            Err(error) if Disorder::of(&error).is_some() => return Err(error),
            Err(_) if matches!(failure, Error::Refused { status: 403, .. }) => {}
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

pub struct Guest<'a> {
    pub services: &'a Services,
    pub room: &'a RoomId,
    pub draft: &'a Draft,
}

impl<'a> Guest<'a> {
    pub async fn begin(&self, cause: Cause) -> Result<Handshake<'a>> {
        Handshake::begin(self.services, self.room, &self.draft.sender, cause).await
    }

    pub async fn candidates(&self, via: Vec<OwnedServerName>) -> Result<Vec<OwnedServerName>> {
        let Self { services, room, draft } = *self;
        let own = member_event(services, room, &draft.sender).await?;
        let inviter = own.as_ref().map(|event| event.sender.server_name().to_owned());
        // A knock has no inviter, an inviter may leave, and from version 12 an id names no server.
        let contacts = watched::contacts(services, room, &draft.sender).await?;
        let shown =
            own.as_ref().and_then(|own| own.unsigned.stripped_state()).map(preview::authors);
        let founder = room.server_name().map(ServerName::to_owned);
        let known = servers(services, room).await?;
        let all =
            itertools::chain!(via, inviter, contacts, founder, shown.unwrap_or_default(), known);
        Ok(all.filter(|server| *server != services.server_name).unique().collect())
    }

    /// Fills in a template, once it is seen to be for the change that we asked for, and that
    /// no later one has overtaken.
    async fn complete(&self, template: &RawValue, version: &RoomVersionId) -> Result<SignedEvent> {
        let template: Value = serde_json::from_str(template.get()).map_err(bad_answer)?;
        let content: Value = self.draft.content.parse().map_err(Error::bad_json)?;
        let as_asked = template["type"] == MEMBER
            && template["room_id"] == self.room.as_str()
            && template["sender"] == self.draft.sender.as_str()
            && template["state_key"] == template["sender"]
            && template["content"]["membership"] == content["membership"];
        if !as_asked {
            return Err(bad_answer("The other server's template is for another change"));
        }
        let event = self.sign(&template, version)?;
        check_order(self.services, self.room, self.draft).await?;
        Ok(event)
    }

    /// Runs `give`, which hands `server` an event. That may yet be refused here, or this node may die,
    /// so an errand stands ready to undo it.
    async fn undoably(
        &self,
        handshake: &Handshake<'_>,
        server: &OwnedServerName,
        join: Option<SentJoin>,
        give: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let owed = OwedLeave { server: server.clone(), ended: None, join };
        let undoing = AddErrand::of(self.room, &self.draft.sender, [owed]);
        handshake.commit(undoing.clone()).await?;
        let given = give.await;
        // If this node was paused before it gave the event, the errand may have come and gone.
        if given.is_err() {
            self.services.cluster.write(undoing).await?;
        }
        given
    }

    /// Only the event's place in the graph and its authoriser come from `template`.
    pub fn sign(&self, template: &Value, version: &RoomVersionId) -> Result<SignedEvent> {
        let mut content: serde_json::Map<_, _> =
            self.draft.content.parse().map_err(Error::bad_json)?;
        content.remove(AUTHORISER);
        let rules = rules_of(version)?;
        if rules.authorization.restricted_join_rule
            && let Some(user) = template["content"][AUTHORISER].as_str()
        {
            content.insert(AUTHORISER.to_owned(), user.into());
        }
        let event = json!({
            "type": MEMBER,
            "room_id": self.room,
            "sender": self.draft.sender,
            "state_key": self.draft.sender,
            "content": content,
            "origin_server_ts": now_ms(),
            "prev_events": template["prev_events"],
            "auth_events": template["auth_events"],
            "depth": template["depth"],
        });
        let event = serde_json::from_value(event).map_err(Error::bad_json)?;
        self.services.peers.identity().sign_event(event, &rules)
    }

    async fn join(&self, handshake: &Handshake<'_>, server: OwnedServerName) -> Result<()> {
        let template = self.make_join_after_leave(&server).await?;
        let version = template.room_version.unwrap_or(RoomVersionId::V1);
        let event = self.complete(&template.event, &version).await?;
        let request =
            send_join::Request::new(self.room.into(), event.id.clone(), event.pdu.to_raw());
        let join = SentJoin { version, event, stamp: current_stamp() };
        let give = async {
            let started = Instant::now();
            let answer = self.services.peers.send_within(&server, request, Limits::BULK).await?;
            self.take_state(handshake, server.clone(), join.clone(), answer.room_state, started)
                .await
        };
        self.undoably(handshake, &server, Some(join.clone()), Box::pin(give)).await
    }

    /// A join that crossed the user's last leave would be undone when the room closes, so none is made
    /// while we owe `server` that leave. Sent ahead, it would have Synapse hide the messages before it.
    /// A server that has taken it and still does not cite it has replaced it, or dropped it for good.
    async fn make_join_after_leave(&self, server: &OwnedServerName) -> Result<make_join::Response> {
        let mut template = self.make_join(server).await?;
        let Some(leave) = self.leave_owed_to(server).await? else { return Ok(template) };
        let started = Instant::now();
        while !cites(&template.event, &leave)? {
            if started.elapsed() > LEAVE_TAKEN_WITHIN {
                if self.still_owes(server, &leave).await? {
                    return Err(Error::unavailable(format!("{server} has yet to take your leave")));
                }
                return self.make_join(server).await;
            }
            self.services.peers.note_heard(server);
            sleep(ASKED_AGAIN_AFTER).await;
            template = self.make_join(server).await?;
        }
        Ok(template)
    }

    /// What leaves the queue undelivered is set aside first, so the queue is asked first. A server may
    /// refuse a payload for good, so that puts off only one rejoin.
    async fn still_owes(&self, server: &ServerName, event: &EventId) -> Result<bool> {
        let queued =
            IsQueued { room: self.room.into(), event: event.into(), server: server.into() };
        let aside = IsSetAside { server: server.into(), room: self.room.into() };
        if self.services.read(queued).await? {
            return Ok(true);
        }
        let key = (server.to_owned(), event.to_owned());
        let is_newly_refused = REFUSED.get(&key).is_none() && self.services.read(aside).await?;
        if is_newly_refused {
            REFUSED.insert(key, ());
        }
        Ok(is_newly_refused)
    }

    /// The user's last leave or kick, if it was queued for `server`.
    async fn leave_owed_to(&self, server: &OwnedServerName) -> Result<Option<OwnedEventId>> {
        let Self { services, room, draft } = *self;
        let own = member_event(services, room, &draft.sender).await?;
        let own = own
            .filter(|it| it.membership == Some(Membership::Leave) && services.is_local(&it.sender));
        let Some(leave) = own else { return Ok(None) };
        if !servers(services, room).await?.contains(server) {
            return Ok(None);
        }
        let held = unless_refused(own_graph(services, room, Walk::Event(leave.id.clone())).await)?;
        Ok(held.filter(|held| !held.events.is_empty()).map(|_| leave.id.clone()))
    }

    async fn make_join(&self, server: &ServerName) -> Result<make_join::Response> {
        let mut request = make_join::Request::new(self.room.into(), self.draft.sender.clone());
        request.ver = ROOM_VERSIONS.into();
        self.services.peers.send(server, request).await
    }

    /// Fetches what the answer to a join would have held, if `server` has that as the user's membership. Says
    /// whether it has.
    pub async fn finish_join(&self, server: OwnedServerName, join: SentJoin) -> Result<bool> {
        let Some(template) = unless_refused(self.make_join(&server).await)? else {
            return Ok(false);
        };
        if !cites(&template.event, &join.event.id)? {
            return Ok(false);
        }
        let handshake = self.begin(Cause::Request).await?;
        let joining = stamped(join.stamp, async {
            let (peers, id, started) = (&self.services.peers, &join.event.id, Instant::now());
            let event = peers.send(&server, get_event::v1::Request::new(id.clone())).await?.pdu;
            let request = get_room_state::v1::Request::new(id.clone(), self.room.into());
            let state = peers.send_within(&server, request, Limits::BULK).await?;
            let mut answer = send_join::RoomState::new();
            (answer.event, answer.state, answer.auth_chain) =
                (Some(event), state.pdus, state.auth_chain);
            self.take_state(&handshake, server, join, answer, started).await
        });
        let joined = joining.await;
        handshake.end(joined).await.map(|()| true)
    }

    async fn take_state(
        &self,
        handshake: &Handshake<'_>,
        server: OwnedServerName,
        SentJoin { version, event: ours, .. }: SentJoin,
        answer: send_join::RoomState,
        started: Instant,
    ) -> Result<()> {
        let (peers, room) = (&self.services.peers, self.room);
        let fetched = started.elapsed();
        if answer.members_omitted {
            return Err(bad_answer(format!("{server} left members out of the room's state")));
        }

        // A restricted join comes back with its authoriser's signature.
        let rules = rules_of(&version)?;
        let join = answer.event.unwrap_or_else(|| ours.pdu.to_raw());
        let join = peers.check_event(room, &rules, join).await?;
        if join.signed.id != ours.id {
            return Err(bad_answer(format!("{server} changed our join")));
        }
        // Our members must first get what is still on its way, or it would come after its descendant.
        if is_resident(self.services, room).await? {
            let (services, server, rules) = (self.services, server.clone(), rules.clone());
            let fetch = Fetch { services, server, room: room.into(), rules, is_news: true };
            if let Err(error) = stamped(None, fetch.commit_parents(&join)).await {
                tracing::debug!(%room, %error, "a join will follow a gap");
            }
        } else {
            let errand = Errand::new(room, Task::Follow, "");
            let follow = AddErrand { errand, items: vec![Json::of(&server)] };
            unless_refused(self.services.cluster.write(follow).await)?;
        }
        let in_state: HashSet<_> = answer.state.iter().map(|event| event.get()).collect();
        let chain = answer.auth_chain.into_iter().filter(|event| !in_state.contains(event.get()));
        let chain = Vec::from_iter(chain);
        let bytes = answer.state.iter().chain(&chain).map(|event| event.get().len()).sum();
        let (state, chain) = futures::join!(
            peers.check_events(room, &rules, answer.state),
            peers.check_events(room, &rules, chain),
        );
        let (checked, events) = (started.elapsed(), state.passed.len());
        let dropped = state.dropped.len();
        let owned = room.to_owned();
        let command =
            tokio::task::spawn_blocking(move || join_command(&owned, version, join, state, chain));
        let command = command.await.map_err(Error::unavailable)??;
        if command.receive.events.is_empty() {
            return Err(bad_answer(format!("{server} gave no state that authorises our join")));
        }
        let (cluster, user) = (&self.services.cluster, &self.draft.sender);
        Quotas::commit_state(cluster, user, room, bytes, handshake.commit(command)).await?;
        let committed = started.elapsed();
        tracing::info!(%room, %server, events, dropped, ?fetched, ?checked, ?committed, "took a room's state");
        Ok(())
    }

    async fn knock(&self, handshake: &Handshake<'_>, server: OwnedServerName) -> Result<()> {
        let Self { services, room, draft } = *self;
        let seen = member_event(services, room, &draft.sender).await?.map(|own| own.id.clone());
        let mut request = make_knock::Request::new(room.into(), draft.sender.clone());
        request.ver = ROOM_VERSIONS.into();
        let template = services.peers.send(&server, request).await?;
        let version = template.room_version;
        let event = self.complete(&template.event, &version).await?;
        let request = send_knock::Request::new(room.into(), event.id.clone(), event.pdu.to_raw());
        let give = async {
            let shown = services.peers.send(&server, request).await?.knock_room_state;
            let shown = preview::check(services, room, &rules_of(&version)?, shown).await;
            let stripped_state = Some(shown);
            let host = Pending { shown: event.id.clone(), via: vec![server.clone()] };
            watched::watch(services, room, &draft.sender, host).await?;
            let record = RecordMembership { room: room.into(), version, event, stripped_state };
            handshake.commit(RecordOwnMembership { record, seen }).await
        };
        self.undoably(handshake, &server, None, give).await
    }

    async fn leave(&self, server: OwnedServerName) -> Result<SignedEvent> {
        let event = self.make_leave(&server).await?;
        self.send_leave(&server, &event).await?;
        Ok(event)
    }

    pub async fn make_leave(&self, server: &ServerName) -> Result<SignedEvent> {
        let Self { services, room, draft } = *self;
        let request = make_leave::Request::new(room.into(), draft.sender.clone());
        let template = services.peers.send(server, request).await?;
        let known = services.read(ReadRoomVersion { room: room.into() }).await?;
        let version = known.or(template.room_version).unwrap_or(RoomVersionId::V1);
        self.complete(&template.event, &version).await
    }

    pub async fn send_leave(&self, server: &ServerName, event: &SignedEvent) -> Result<()> {
        let request =
            send_leave::Request::new(self.room.into(), event.id.clone(), event.pdu.to_raw());
        self.services.peers.send(server, request).await.map(drop)
    }
}
