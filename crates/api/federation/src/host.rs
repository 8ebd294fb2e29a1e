//! Lets another server's user join, leave or knock on a room that we are in.
//!
//! Each is a handshake: we hand out a template, and the other server sends it back signed.

use futures::future::try_join_all;
use halyard_http::{ApiResult, Ctx, Routes, Services, Signed};
use halyard_identity::rules_of;
use halyard_model::{Error, MEMBER, Membership, Result, SignedEvent, object};
use halyard_protocol::{
    errands::ReadOmitted,
    rooms::{Draft, PrepareEvent, ReadAllowedRooms, Walk},
};
use itertools::Itertools;
use ruma::{
    EventId, OwnedUserId, RoomId, RoomVersionId, ServerName, UserId,
    api::federation::membership::{
        create_join_event::v2 as send_join, create_knock_event::v1 as send_knock,
        create_leave_event::v2 as send_leave, prepare_join_event::v1 as make_join,
        prepare_knock_event::v1 as make_knock, prepare_leave_event::v1 as make_leave,
    },
};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{
    erased_users::hide_erased,
    preview,
    rejoiners::doubt_devices,
    room::{add_handshake, admit, is_resident, member_of, not_resident, own_graph, raw_state},
};

pub fn routes() -> Routes {
    let templates = Routes::new().ruma(make_join).ruma(make_leave).ruma(make_knock);
    templates.ruma(send_join).ruma(send_leave).ruma(send_knock)
}

/// One step of a handshake with a server that the room admits.
struct Handshake<'a> {
    services: &'a Services,
    origin: &'a ServerName,
    room: &'a RoomId,
    version: RoomVersionId,
    membership: Membership,
}

impl<'a> Handshake<'a> {
    async fn open(
        services: &'a Services,
        origin: &'a ServerName,
        room: &'a RoomId,
        membership: Membership,
    ) -> Result<Self> {
        let (version, resident) =
            futures::try_join!(admit(services, room, origin), is_resident(services, room))?;
        if !resident {
            return Err(not_resident(room));
        }
        Ok(Self { services, origin, room, version, membership })
    }

    fn require_version(&self, supported: &[RoomVersionId]) -> Result<()> {
        if supported.contains(&self.version) {
            Ok(())
        } else {
            Err(Error::IncompatibleVersion(self.version.clone()))
        }
    }

    /// Refused unless the auth rules, and a restricted room's conditions, allow the change now.
    async fn template(&self, user: &UserId) -> Result<Box<RawValue>> {
        if user.server_name() != self.origin {
            return Err(Error::forbidden(format!("{user} is not a user of {}", self.origin)));
        }
        let member_of = match self.membership {
            Membership::Join => member_of(self.services, self.room, user).await?,
            _ => Vec::new(),
        };
        let draft = Draft {
            sender: user.into(),
            kind: MEMBER.into(),
            state_key: Some(user.to_string()),
            content: object! { "membership": self.membership },
        };
        let prepare = PrepareEvent { room: self.room.into(), draft, member_of };
        match self.services.cluster.write(prepare).await {
            Err(Error::Refused { status: 403, .. })
                if self.membership == Membership::Join && !self.sees_allowed_rooms().await? =>
            {
                let message = "This server is not in every room whose members may join";
                Err(Error::refused(400, "M_UNABLE_TO_AUTHORISE_JOIN", message))
            }
            outcome => Ok(outcome?.1.to_raw()),
        }
    }

    async fn sees_allowed_rooms(&self) -> Result<bool> {
        let allowed = self.services.read(ReadAllowedRooms { room: self.room.into() }).await?;
        let seen = try_join_all(allowed.iter().map(|room| is_resident(self.services, room)));
        Ok(!seen.await?.contains(&false))
    }

    async fn accept(&self, id: &EventId, event: Box<RawValue>) -> Result<SignedEvent> {
        let rules = rules_of(&self.version)?;
        let event = self.services.peers.check_event(self.room, &rules, event).await?;
        let as_agreed = event.membership() == Some((&event.sender, self.membership))
            && event.sender.server_name() == self.origin
            && event.signed.id == id;
        if !as_agreed {
            return Err(Error::invalid_param("The event is not the one that this endpoint takes"));
        }
        add_handshake(self.services, self.room, event.signed.clone()).await?;
        // An error would make this join one more of those that its server takes for failed.
        if self.membership == Membership::Join
            && let Err(error) = doubt_devices(self.services, self.room, vec![id.into()]).await
        {
            tracing::debug!(%error, "clients were not told to ask for a server's devices");
        }
        Ok(event.signed)
    }

    /// Signs a join that names one of our users as its authoriser. The template may be old or
    /// made up, so the room's conditions are checked again.
    async fn vouch(&self, event: Box<RawValue>) -> Result<Box<RawValue>> {
        #[derive(Deserialize)]
        struct Join {
            sender: OwnedUserId,
            content: Content,
        }
        #[derive(Deserialize)]
        struct Content {
            join_authorised_via_users_server: Option<OwnedUserId>,
        }

        let rules = rules_of(&self.version)?;
        if !rules.authorization.restricted_join_rule {
            return Ok(event);
        }
        let join: Join = serde_json::from_str(event.get()).map_err(Error::bad_json)?;
        let authoriser = join.content.join_authorised_via_users_server;
        if !authoriser.is_some_and(|user| self.services.is_local(&user)) {
            return Ok(event);
        }
        self.template(&join.sender).await?;
        halyard_budget::check_tree_of_event(event.get())?;
        let event = serde_json::from_str(event.get()).map_err(Error::bad_json)?;
        let identity = self.services.peers.identity();
        Ok(identity.countersign(event, &rules)?.pdu.to_raw())
    }
}

async fn make_join(
    ctx: Ctx,
    request: Signed<make_join::Request>,
) -> ApiResult<make_join::Response> {
    let Signed { origin, body } = request;
    let handshake = Handshake::open(&ctx, &origin, &body.room_id, Membership::Join).await?;
    handshake.require_version(&body.ver)?;
    let mut response = make_join::Response::new(handshake.template(&body.user_id).await?);
    response.room_version = Some(handshake.version);
    Ok(response)
}

async fn make_leave(
    ctx: Ctx,
    request: Signed<make_leave::Request>,
) -> ApiResult<make_leave::Response> {
    let Signed { origin, body } = request;
    let handshake = Handshake::open(&ctx, &origin, &body.room_id, Membership::Leave).await?;
    let template = handshake.template(&body.user_id).await?;
    Ok(make_leave::Response::new(Some(handshake.version), template))
}

async fn make_knock(
    ctx: Ctx,
    request: Signed<make_knock::Request>,
) -> ApiResult<make_knock::Response> {
    let Signed { origin, body } = request;
    let handshake = Handshake::open(&ctx, &origin, &body.room_id, Membership::Knock).await?;
    handshake.require_version(&body.ver)?;
    let template = handshake.template(&body.user_id).await?;
    Ok(make_knock::Response::new(handshake.version, template))
}

async fn send_join(
    ctx: Ctx,
    request: Signed<send_join::Request>,
) -> ApiResult<send_join::Response> {
    let Signed { origin, body } = request;
    let handshake = Handshake::open(&ctx, &origin, &body.room_id, Membership::Join).await?;
    let join = handshake.accept(&body.event_id, handshake.vouch(body.pdu).await?).await?;
    // Read first, so that an event which comes back meanwhile is in one answer or the other.
    let omitted = ctx.read(ReadOmitted { room: body.room_id.clone() }).await?;
    let mut before = own_graph(&ctx, &body.room_id, Walk::StateBefore(join.id)).await?;
    before.events = union(before.events, omitted.events);
    before.auth_chain = union(before.auth_chain, omitted.auth_chain);
    let before = hide_erased(&ctx, &body.room_id, &origin, before).await?;
    let mut state = send_join::RoomState::new();
    (state.state, state.auth_chain) = raw_state(before).await;
    state.event = Some(join.pdu.to_raw());
    Ok(send_join::Response::new(state))
}

/// Each event once: Synapse refuses a join whose auth chain repeats the create event.
fn union(events: Vec<SignedEvent>, more: Vec<SignedEvent>) -> Vec<SignedEvent> {
    events.into_iter().chain(more).unique_by(|event| event.id.clone()).collect()
}

async fn send_leave(
    ctx: Ctx,
    request: Signed<send_leave::Request>,
) -> ApiResult<send_leave::Response> {
    let Signed { origin, body } = request;
    let handshake = Handshake::open(&ctx, &origin, &body.room_id, Membership::Leave).await?;
    handshake.accept(&body.event_id, body.pdu).await?;
    Ok(send_leave::Response::new())
}

async fn send_knock(
    ctx: Ctx,
    request: Signed<send_knock::Request>,
) -> ApiResult<send_knock::Response> {
    let Signed { origin, body } = request;
    let handshake = Handshake::open(&ctx, &origin, &body.room_id, Membership::Knock).await?;
    handshake.accept(&body.event_id, body.pdu).await?;
    Ok(send_knock::Response::new(preview::of_room(&ctx, &body.room_id, None).await?))
}
