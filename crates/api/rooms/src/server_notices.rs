//! [Server notices](https://spec.matrix.org/v1.16/client-server-api/#server-notices): each user has a room in which
//! only the server speaks.
//!
//! That room's id follows from the user's, so nothing records it, and any attempt makes or finds the same one.
//! Once an operator has shut that room, the next of a series takes its place.

use halyard_http::{Ctx, Services};
use halyard_model::{AccountData, Error, Json, Membership, Result, Transaction};
use halyard_protocol::{
    accounts::{AccountFacts, DescribeAccounts, GetAccountData, SetAccountData, name_in_use},
    bridges::ReadSessionForBridge,
    history::RoomOf,
    operating::SendNotice,
    purging::ReadShutdown,
    rooms::{Draft, ImportRoom, SendEvent, SendEvents},
    sign_on::{CreateAccountFor, ExternalId, account_of_the_server},
};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, RoomVersionId,
    UInt, UserId,
    api::client::room::create_room::v3::{Request, RoomPreset},
};
use serde_json::json;

use crate::{create::create_event_from, membership::MemberChange, new_room::NewRoom};

const NAME: &str = "Server notices";
/// Starts the name of the account that sends them.
const SENDER: &str = "_server";
const TAG: &str = "m.server_notice";
const NAMES_TRIED: usize = 100;
const ROOMS_TRIED: usize = 1000;

/// For `halyard admin`, which cannot sign events.
pub fn serve_notices(ctx: &Ctx) {
    let asked = ctx.clone();
    ctx.cluster.network().on(move |notice: SendNotice| {
        let ctx = asked.clone();
        async move { send_notice(&ctx, notice).await }
    });
}

pub async fn send_notice(services: &Services, notice: SendNotice) -> Result<OwnedEventId> {
    let SendNotice { user, id, kind, state_key, content } = notice;
    let account = facts(services, &user).await?.filter(|it| !it.is_deactivated());
    let account = account.ok_or_else(|| Error::not_found(format!("{user} has no open account")))?;
    let sender = sender(services).await?;
    if sender.user == user {
        return Err(Error::not_found(format!("{user} sends the notices")));
    }
    let draft = Draft { sender: sender.user.clone(), kind, state_key, content };
    let transaction = Some(Transaction { device: "NOTICES".into(), id });
    let (room, entry) = room_for(services, &sender, account).await?;
    let send = SendEvent { transaction, ..SendEvent::new(room.clone(), draft) };
    // Nobody knocks here, so this passes only as a repeat, which must undo no leave and no tag.
    // Nor must a notice that the room refuses.
    let repeat = SendEvent { target_is: vec![Membership::Knock], ..send.clone() };
    match services.cluster.write(repeat).await {
        Err(error) if error == SendEvent::other_target() => {}
        first => return first,
    }
    if !entry.is_empty() {
        services.cluster.write(SendEvents::new(room.clone(), entry)).await?;
    }
    tag(services, &user, &room).await?;
    services.cluster.write(send).await
}

async fn facts(services: &Services, user: &UserId) -> Result<Option<AccountFacts>> {
    let log = services.feed.fresh().await?;
    Ok(services
        .cluster
        .read_each(&log, vec![user.to_owned()], DescribeAccounts)
        .await?
        .pop()
        .flatten())
}

/// For whoever is about to act as a local user. The store refuses that for a bridge, and so for anyone.
pub(crate) async fn require_not_sender(services: &Services, user: &UserId) -> Result<()> {
    if !user.localpart().starts_with(SENDER) {
        return Ok(());
    }
    match services.read(ReadSessionForBridge { user: user.into(), device: None }).await {
        Err(error) if error == account_of_the_server() || !error.is_refusal() => Err(error),
        _ => Ok(()),
    }
}

/// An account that is marked as the server's, so nobody can act as it. Its name is the first of a series
/// that was nobody's. No name is ever free again, so every worker finds the same.
async fn sender(services: &Services) -> Result<AccountFacts> {
    for nth in 1..=NAMES_TRIED {
        let number = if nth == 1 { String::new() } else { nth.to_string() };
        let user = format!("@{SENDER}{number}:{}", services.server_name);
        let user = OwnedUserId::try_from(user).map_err(Error::invalid_param)?;
        if services.bridges.registry().await?.all().any(|it| it.reserves_user(&user)) {
            continue;
        }
        let (id, display_name) = (ExternalId::of_the_server(), Some(NAME.into()));
        match services
            .cluster
            .write(CreateAccountFor { user: user.clone(), id, display_name })
            .await
        {
            Err(error) if error == name_in_use(&user) => continue,
            made => made?,
        }
        if let Some(account) = facts(services, &user).await?.filter(|it| !it.is_deactivated()) {
            return Ok(account);
        }
    }
    Err(Error::forbidden("Every name that could send notices is taken"))
}

/// With the events that bring the user in, unless they are. A new room lacks them, since it may refuse the notice.
async fn room_for(
    services: &Services,
    sender: &AccountFacts,
    to: AccountFacts,
) -> Result<(OwnedRoomId, Vec<Draft>)> {
    let mut request = Request::new();
    (request.name, request.preset) = (Some(NAME.into()), Some(RoomPreset::PrivateChat));
    // Whatever goes into the first event must stay, or each user would get a second room.
    request.room_version = Some(RoomVersionId::V12);
    request.creation_content = Some((&Json::of(&json!({"m.federate": false}))).into());
    request.power_level_content_override = Some((&Json::of(&json!({"users_default": -10}))).into());
    let new_room = NewRoom::new(&request, &sender.user)?;
    let made_at =
        MilliSecondsSinceUnixEpoch(UInt::new_saturating(sender.created_ts.unwrap_or_default()));
    let join = |it: &AccountFacts| {
        MemberChange::own(&it.user, Membership::Join, None).draft_with(it.profile.clone())
    };
    let invite = MemberChange {
        sender: &sender.user,
        ..MemberChange::own(&to.user, Membership::Invite, None)
    };
    let entry = [invite.draft_with(to.profile.clone()), join(&to)];
    for nth in 1..=ROOMS_TRIED {
        let number = if nth == 1 { String::new() } else { format!(" {nth}") };
        let nonce =
            services.sign_on.lasting_seal.digest(&format!("notices{number} for {}", to.user));
        let (room, create) =
            create_event_from(services, &new_room, &format!("{nonce:x}"), made_at)?;
        let standing = services.read(RoomOf { room: room.clone(), user: to.user.clone() }).await?;
        if standing.is_some_and(|it| it.membership() == Some(Membership::Join)) {
            return Ok((room, Vec::new()));
        }
        if services.read(ReadShutdown { room: room.clone() }).await?.is_none() {
            let (version, drafts) =
                (new_room.version.clone(), new_room.drafts(join(sender).content, None)?);
            let import = ImportRoom { room: room.clone(), version, create, drafts, alias: None };
            services.cluster.import(vec![import]).await?.remove(0)?;
            return Ok((room, entry.into()));
        }
    }
    Err(Error::forbidden("Too many of this user's rooms of notices have been shut"))
}

/// Clients put such a room in a section of its own.
async fn tag(services: &Services, user: &UserId, room: &RoomId) -> Result<()> {
    let (user, room, kind) = (user.to_owned(), Some(room.to_owned()), "m.tag".to_owned());
    let own = GetAccountData { user: user.clone(), room: room.clone(), kind: kind.clone() };
    let own = services.read(own).await?.unwrap_or_else(Json::empty_object);
    if !own.get("tags").get(TAG).is_null() {
        return Ok(());
    }
    let tags = Json::from(own.get("tags")).with(TAG, Json::empty_object());
    let content = Json::object([("tags", tags)]);
    services
        .cluster
        .write(SetAccountData { user, data: AccountData { room, kind, content } })
        .await
        .map(drop)
}
