//! Closing an account, which also ends its memberships.
//!
//! The store leaves the rooms that this server is in, by a durable job. Only a sync node can talk
//! to other servers, so invites and knocks elsewhere are ended from here, in one attempt.

use futures::{StreamExt, stream};
use halyard_account_api::require_password;
use halyard_http::{ApiResult, Client, Ctx};
use halyard_model::{Error, Membership, Result};
use halyard_protocol::{Command, accounts::Deactivate};
use ruma::{
    OwnedUserId,
    api::client::account::{ThirdPartyIdRemovalStatus, deactivate::v3 as deactivate},
};

use crate::{join::change, membership::MemberChange};

const ROOMS_AT_ONCE: usize = 16;

pub async fn deactivate(
    ctx: Ctx,
    Client { user, auth_session, body, .. }: Client<deactivate::Request>,
) -> ApiResult<deactivate::Response> {
    let checked = require_password(&ctx, &user, body.auth.as_ref(), auth_session).await?;
    close_account(ctx, Deactivate { user, checked, erases: body.erase }).await?;
    // The spec asks for "success" when there was nothing to unbind.
    Ok(deactivate::Response::new(ThirdPartyIdRemovalStatus::Success))
}

/// `command` deactivates its owner.
pub async fn close_account(ctx: Ctx, command: impl Command) -> Result<()> {
    let user = OwnedUserId::try_from(command.owner()).map_err(Error::invalid_param)?;
    ctx.cluster.write(command).await?;
    // The client need not wait for servers that are down.
    let network = ctx.cluster.network().clone();
    network.spawn(async move {
        if let Err(error) = end_invites_and_knocks(ctx, user).await {
            tracing::warn!(%error, "cannot list a deactivated account's invites");
        }
    });
    Ok(())
}

async fn end_invites_and_knocks(ctx: Ctx, user: OwnedUserId) -> Result<()> {
    let mut pending = ctx.worker.rooms_of(&user).await?;
    pending
        .retain(|room| matches!(room.membership(), Some(Membership::Invite | Membership::Knock)));
    let (ctx, user) = (&ctx, &user);
    let leaving = stream::iter(pending).for_each_concurrent(ROOMS_AT_ONCE, |room| async move {
        let leave = MemberChange::own(user, Membership::Leave, None);
        if let Err(error) = change(ctx, &room.room, leave, Vec::new()).await {
            tracing::debug!(room = %room.room, %error, "a deactivated account did not leave");
        }
    });
    leaving.await;
    Ok(())
}
