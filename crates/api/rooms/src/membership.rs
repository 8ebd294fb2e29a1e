//! Changing another user's membership, and the member event that every change is made of.

use halyard_http::{ApiResult, Client, Ctx, Routes, Services, not_in};
use halyard_model::{Error, Json, MEMBER, Membership, Result};
use halyard_protocol::{
    accounts::{Profile, ReadProfile},
    rooms::{Draft, SendEvent},
};
use ruma::{
    OwnedEventId, RoomId, UserId,
    api::client::membership::{
        ban_user::v3 as ban, invite_user::v3 as invite, kick_user::v3 as kick,
        unban_user::v3 as unban,
    },
};
use serde::Serialize;

pub fn routes() -> Routes {
    Routes::new().ruma(invite).ruma(kick).ruma(ban).ruma(unban)
}

pub struct MemberChange<'a> {
    pub sender: &'a UserId,
    pub target: &'a UserId,
    pub membership: Membership,
    pub reason: Option<String>,
    pub is_direct: bool,
}

#[derive(Serialize)]
struct MemberContent {
    membership: Membership,
    #[serde(skip_serializing_if = "Option::is_none")]
    displayname: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    avatar_url: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_direct: bool,
}

impl<'a> MemberChange<'a> {
    pub fn own(user: &'a UserId, membership: Membership, reason: Option<String>) -> Self {
        Self { sender: user, target: user, membership, reason, is_direct: false }
    }

    pub async fn draft(self, services: &Services) -> Result<Draft> {
        let arriving = !matches!(self.membership, Membership::Leave | Membership::Ban);
        let profile = if !arriving {
            Profile::default()
        } else if services.is_local(self.target) {
            if self.membership == Membership::Invite {
                services.require_invitable(self.target).await?;
            }
            profile_of(services, self.target).await?
        } else {
            halyard_account_api::profile_of_invitee(services, self.target.into()).await
        };
        Ok(self.draft_with(profile))
    }

    pub fn draft_with(self, Profile { displayname, avatar_url }: Profile) -> Draft {
        let Self { sender, target, membership, reason, is_direct } = self;
        let content = MemberContent { membership, displayname, avatar_url, reason, is_direct };
        Draft {
            sender: sender.to_owned(),
            kind: MEMBER.to_owned(),
            state_key: Some(target.to_string()),
            content: Json::of(&content),
        }
    }

    /// `target_is` lists the memberships that the change makes sense for; empty means any.
    async fn send(
        self,
        services: &Services,
        room: &RoomId,
        target_is: &[Membership],
    ) -> Result<()> {
        let event = plain_send(room, self.draft(services).await?);
        send_as_member(services, SendEvent { target_is: target_is.to_vec(), ..event }).await?;
        Ok(())
    }
}

pub async fn profile_of(services: &Services, user: &UserId) -> Result<Profile> {
    let profile = services.read_of_user(user, ReadProfile { user: user.to_owned() }).await?;
    profile.ok_or_else(|| Error::not_found(format!("There is no user {user}")))
}

pub fn plain_send(room: &RoomId, draft: Draft) -> SendEvent {
    SendEvent::new(room.to_owned(), draft)
}

pub async fn send_as_member(services: &Services, event: SendEvent) -> Result<OwnedEventId> {
    as_member(event, |event| services.cluster.write(event)).await
}

/// To a sender, a room that we do not hold is one that they are not in.
pub async fn as_member<T, Writing: Future<Output = Result<T>>>(
    event: SendEvent,
    write: impl FnOnce(SendEvent) -> Writing,
) -> Result<T> {
    let room = event.room.clone();
    let is_redaction = event.draft.kind == "m.room.redaction";
    write(event).await.map_err(|error| match error {
        Error::Refused { status: 404, .. } if !is_redaction => not_in(&room),
        other => other,
    })
}

pub fn no_third_parties() -> Error {
    Error::invalid_param("Third-party invites are not served")
}

async fn invite(ctx: Ctx, request: Client<invite::Request>) -> ApiResult<invite::Response> {
    let Client { user, body, .. } = request;
    let invite::InvitationRecipient::UserId(invitee) = body.recipient else {
        return Err(no_third_parties().into());
    };
    let target = &invitee.user_id;
    let change =
        MemberChange { target, ..MemberChange::own(&user, Membership::Invite, invitee.reason) };
    if ctx.is_local(target) {
        change.send(&ctx, &body.room_id, &[]).await?;
    } else {
        halyard_federation::invite(&ctx, &body.room_id, change.draft(&ctx).await?).await?;
    }
    Ok(invite::Response::new())
}

async fn kick(ctx: Ctx, request: Client<kick::Request>) -> ApiResult<kick::Response> {
    let Client { user, body, .. } = request;
    MemberChange {
        target: &body.user_id,
        ..MemberChange::own(&user, Membership::Leave, body.reason)
    }
    .send(&ctx, &body.room_id, &[Membership::Join, Membership::Invite, Membership::Knock])
    .await?;
    Ok(kick::Response::new())
}

async fn ban(ctx: Ctx, request: Client<ban::Request>) -> ApiResult<ban::Response> {
    let Client { user, body, .. } = request;
    MemberChange {
        target: &body.user_id,
        ..MemberChange::own(&user, Membership::Ban, body.reason)
    }
    .send(&ctx, &body.room_id, &[])
    .await?;
    Ok(ban::Response::new())
}

async fn unban(ctx: Ctx, request: Client<unban::Request>) -> ApiResult<unban::Response> {
    let Client { user, body, .. } = request;
    MemberChange {
        target: &body.user_id,
        ..MemberChange::own(&user, Membership::Leave, body.reason)
    }
    .send(&ctx, &body.room_id, &[Membership::Ban])
    .await?;
    Ok(unban::Response::new())
}
