//! Listing, making and changing accounts.

pub mod devices;
pub mod email;

use futures::future::OptionFuture;
use halyard_account_api::{
    admin::{self, hash_password},
    checked_profile_field, free_user_id,
};
use halyard_http::{JsonReply, WithStatus};
use halyard_model::{Error, Membership, Result};
use halyard_protocol::{
    accounts::{
        AccountFacts, AccountOrder, AccountStatus, CreateAccount, DeactivateAsOperator,
        DescribeAccounts, Devices, NewAccount, ProfileField, RankAccounts, SetAdmin, SetLocked,
        SetPassword, SetProfile,
    },
    finding::folded,
    listing::Ranked,
};
use http::StatusCode;
use ruma::{OwnedUserId, UserId};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Answer, Call, Direction, answer, done, takedowns::require_other, with};
use crate::read_all;

/// The list gives the time of creation in milliseconds, and one account's page in seconds.
fn describe(account: &AccountFacts, ms_per_unit: u64) -> Value {
    json!({
        "name": account.user,
        "displayname": account.profile.displayname,
        "avatar_url": account.profile.avatar_url,
        "admin": account.is_admin,
        "deactivated": account.is_deactivated(),
        "erased": account.status == AccountStatus::Erased,
        "locked": account.is_locked(),
        "suspended": account.is_suspended,
        "creation_ts": account.created_ts.map(|ms| ms / ms_per_unit),
        "is_guest": false,
        "shadow_banned": false,
        "user_type": null,
    })
}

pub enum Edition {
    /// `deactivated=true` adds those accounts.
    V2,
    /// It gives only those.
    V3,
}

pub async fn list(call: Call, edition: Edition) -> Answer {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Wanted {
        name: String,
        user_id: String,
        admins: Option<bool>,
        locked: Option<bool>,
        deactivated: Option<bool>,
        order_by: AccountOrder,
    }
    let (wanted, window): (Wanted, _) = (call.query()?, call.window(Direction::Forwards)?);
    let none_unless = |included| (included != Some(true)).then_some(false);
    let query = RankAccounts {
        in_name: folded(&wanted.name),
        in_id: if wanted.name.is_empty() { folded(&wanted.user_id) } else { String::new() },
        is_admin: wanted.admins,
        is_locked: none_unless(wanted.locked),
        is_deactivated: match edition {
            Edition::V2 => none_unless(wanted.deactivated),
            Edition::V3 => wanted.deactivated,
        },
        order: wanted.order_by,
        window,
    };
    let (page, total) = Ranked::merge(read_all(call.cluster(), query).await?, window);
    let page =
        call.cluster().read_each(&*call.ctx.feed.fresh().await?, page, DescribeAccounts).await?;
    let users = Value::from_iter(page.iter().flatten().map(|it| describe(it, 1)));
    let next = window.next(total).map(|it| it.to_string());
    answer(with(json!({"users": users, "total": total}), "next_token", next))
}

pub async fn get(call: Call) -> Answer {
    let account = call.account().await?;
    let addresses = halyard_account_api::addresses::as_json(call.cluster(), &account.user).await?;
    answer(with(describe(&account, 1000), "threepids", Some(addresses)))
}

#[derive(Deserialize)]
struct Changes {
    password: Option<String>,
    logout_devices: Option<bool>,
    displayname: Option<String>,
    avatar_url: Option<String>,
    admin: Option<bool>,
    locked: Option<bool>,
    deactivated: Option<bool>,
    threepids: Option<Vec<email::ThirdPartyId>>,
    external_ids: Option<Vec<Value>>,
    user_type: Option<String>,
}

impl Changes {
    fn set_anything(&self) -> bool {
        let texts = [&self.password, &self.displayname, &self.avatar_url];
        texts.into_iter().flatten().any(|it| !it.is_empty())
            || [self.admin, self.locked].contains(&Some(true))
            || self.threepids.as_ref().is_some_and(|it| !it.is_empty())
    }

    fn check(&self, call: &Call, user: &UserId, is_deactivated: bool) -> Result<()> {
        if self.external_ids.as_ref().is_some_and(|it| !it.is_empty()) || self.user_type.is_some() {
            return Err(Error::invalid_param("`external_ids` and `user_type` cannot be set"));
        }
        if is_deactivated && self.deactivated != Some(true) {
            return Err(Error::invalid_param(
                "A deactivated account cannot be changed or opened again",
            ));
        }
        if self.admin == Some(false) || [self.locked, self.deactivated].contains(&Some(true)) {
            require_other(call, user)?;
        }
        Ok(())
    }
}

/// Everything is checked before the first write.
pub async fn put(call: Call) -> Result<WithStatus<JsonReply<Value>>> {
    let (id, changes): (_, Changes) = (call.local_user()?, call.body()?);
    let (cluster, user) = (call.cluster(), || id.clone());
    let found = match call.account().await {
        Err(Error::Refused { status: 404, .. }) => None,
        found => Some(found?),
    };
    let is_deactivated = found.as_ref().is_some_and(AccountFacts::is_deactivated);
    changes.check(&call, &id, is_deactivated)?;
    let deactivate = DeactivateAsOperator { user: user(), erases: false };
    if is_deactivated {
        // A repeat must wait for the workers, as the first attempt may still be doing.
        cluster.write(deactivate).await?;
        if changes.set_anything() {
            return Err(Error::invalid_param(
                "The account is deactivated, and takes no other change",
            ));
        }
        return Ok(WithStatus(StatusCode::OK, get(call).await?));
    }
    let name = changes.displayname.map(Some).map(checked_profile_field).transpose()?;
    let avatar = changes.avatar_url.map(Some).map(checked_profile_field).transpose()?;
    let password_hash =
        OptionFuture::from(changes.password.map(hash_password)).await.transpose()?;
    let addresses = email::check(&call, &id, changes.threepids).await?;

    if found.is_none() {
        if free_user_id(&call.ctx, id.localpart()).await? != id {
            return Err(Error::refused(400, "M_INVALID_USERNAME", "A new name has no capitals"));
        }
        let account = NewAccount::Own(CreateAccount { user: user(), password_hash, login: None });
        halyard_account_api::create_person(cluster, account, &call.ctx.settings.default_rooms)
            .await?;
    } else if let Some(hash) = password_hash {
        set_password(&call, user(), hash, changes.logout_devices).await?;
    }
    let fields = [name.map(ProfileField::DisplayName), avatar.map(ProfileField::AvatarUrl)];
    for field in fields.into_iter().flatten() {
        cluster.write(SetProfile { user: user(), field }).await?;
    }
    if let Some(addresses) = addresses {
        email::replace(&call, &id, addresses).await?;
    }
    if let Some(is_admin) = changes.admin {
        cluster.write(SetAdmin { user: user(), is_admin }).await?;
    }
    if let Some(is_locked) = changes.locked {
        cluster.write(SetLocked { user: user(), is_locked }).await?;
    }
    if changes.deactivated == Some(true) {
        cluster.write(deactivate).await?;
    }
    Ok(WithStatus(found.map_or(StatusCode::CREATED, |_| StatusCode::OK), get(call).await?))
}

async fn set_password(
    call: &Call,
    user: OwnedUserId,
    password_hash: String,
    logs_out: Option<bool>,
) -> Result<()> {
    if call.ctx.sign_on.directory.is_some() || !call.ctx.sign_on.providers.is_empty() {
        admin::require_own_password(call.cluster(), &user).await?;
    }
    let log_out = if logs_out == Some(false) { Devices::These(Vec::new()) } else { Devices::All };
    let set = SetPassword { user, checked: None, password_hash, log_out };
    halyard_account_api::addresses::set_password(call.cluster(), set, None).await
}

pub async fn reset_password(call: Call) -> Answer {
    #[derive(Deserialize)]
    struct Body {
        new_password: String,
        logout_devices: Option<bool>,
    }
    let (Body { new_password, logout_devices }, user) = (call.body()?, call.account().await?.user);
    set_password(&call, user, hash_password(new_password).await?, logout_devices).await.map(done)
}

pub async fn whois(call: Call) -> Answer {
    answer(crate::whois::describe(&call.ctx, &call.local_user()?).await?)
}

pub async fn is_admin(call: Call) -> Answer {
    answer(json!({"admin": call.account().await?.is_admin}))
}

pub async fn set_admin(call: Call) -> Answer {
    let (is_admin, user) = (call.flag("admin")?, call.account().await?.user);
    if !is_admin {
        require_other(&call, &user)?;
    }
    call.cluster().write(SetAdmin { user, is_admin }).await.map(done)
}

pub async fn joined_rooms(call: Call) -> Answer {
    let mut rooms = crate::rooms_of(call.cluster(), &call.argument::<OwnedUserId>(0)?).await?;
    rooms.retain(|it| it.membership() == Some(Membership::Join));
    let ids = Vec::from_iter(rooms.iter().map(|it| &it.room));
    answer(json!({"joined_rooms": ids, "total": ids.len()}))
}
