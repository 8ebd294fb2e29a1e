//! Profiles, ours and other servers'.

use std::time::Duration;

use halyard_http::{ApiResult, Client, Ctx, JsonReply, Open, Routes, Services, Signed, endpoint};
use halyard_model::{Error, Json, Result};
use halyard_protocol::accounts::{
    Profile, ProfileField, ReadProfile, ReadProfileFields, SetProfile, SetProfileField,
};
use ruma::{
    OwnedUserId,
    api::{
        client::profile::{
            delete_profile_field, get_avatar_url, get_display_name, get_profile, get_profile_field,
            set_avatar_url, set_display_name,
        },
        federation::query::get_profile_information as query_profile,
    },
    profile::ProfileFieldValue,
    serde::JsonObject,
};
use tokio::time::timeout;

use crate::{check_own, remote};

const DISPLAY_NAME: &str = "displayname";
const AVATAR_URL: &str = "avatar_url";
const MAX_FIELD_BYTES: usize = 1024;
const MAX_NAME_BYTES: usize = 255;
const PATIENCE_OF_AN_INVITE: Duration = Duration::from_secs(2);

// `ruma`'s request takes a body with any other key for bad JSON.
endpoint!(SetField: PUT "/_matrix/client/v3/profile/{user_id}/{field}");

type Fields = JsonReply<JsonObject>;

pub fn routes() -> Routes {
    // A path with the field as a parameter would be hidden by those that spell it out.
    let path = |field| format!("/_matrix/client/v3/profile/{{user_id}}/{field}");
    Routes::new()
        .ruma_at(&path(DISPLAY_NAME), |ctx, it| clear(ctx, it, ProfileField::DisplayName(None)))
        .ruma_at(&path(AVATAR_URL), |ctx, it| clear(ctx, it, ProfileField::AvatarUrl(None)))
        .ruma(get_profile)
        .ruma(get_display_name)
        .ruma(get_avatar_url)
        .ruma(set_display_name)
        .ruma(set_avatar_url)
        .ruma_at(&path("{field}"), get_other_field)
        .ruma_at(&path("{field}"), set_other_field)
        .ruma_at(&path("{field}"), delete_other_field)
        .ruma(answer_server)
}

/// The fields that are set.
async fn read_local(services: &Services, user: OwnedUserId) -> Result<JsonObject> {
    let (log, cluster) = (services.feed.fresh().await?, &services.cluster);
    let further = cluster.read(&log, ReadProfileFields { user: user.clone() });
    let (profile, further) =
        futures::try_join!(cluster.read(&log, ReadProfile { user: user.clone() }), further)?;
    let profile = profile.ok_or_else(|| Error::not_found("There is no such user"))?;
    let usual = [(DISPLAY_NAME, profile.displayname), (AVATAR_URL, profile.avatar_url)];
    let usual = usual.into_iter().filter_map(|(name, value)| Some((name.into(), value?.into())));
    let further = further.into_iter().filter_map(|(name, value)| Some((name, value.parse().ok()?)));
    Ok(further.chain(usual).collect())
}

async fn read(services: &Services, user: OwnedUserId) -> Result<JsonObject> {
    if services.is_local(&user) {
        return read_local(services, user).await;
    }
    let request = query_profile::v1::Request::new(user.clone());
    let answer = remote::ask(services, user.server_name(), request).await?;
    let mut fields = JsonObject::from_iter(answer);
    fields
        .retain(|name, value| value.is_string() || ![DISPLAY_NAME, AVATAR_URL].contains(&&**name));
    Ok(fields)
}

/// What an invite shows of another server's user. It does without whatever that server is slow to
/// give, or gives too much of.
pub async fn of_invitee(services: &Services, user: OwnedUserId) -> Profile {
    let answer = timeout(PATIENCE_OF_AN_INVITE, read(services, user)).await;
    let fields = answer.ok().and_then(Result::ok).unwrap_or_default();
    let field = |name| {
        let text = fields.get(name)?.as_str()?;
        (text.len() <= MAX_FIELD_BYTES).then(|| text.to_owned())
    };
    Profile { displayname: field(DISPLAY_NAME), avatar_url: field(AVATAR_URL) }
}

/// All of them, or only the one named.
fn fields(mut profile: JsonObject, only: Option<&str>) -> Fields {
    profile.retain(|name, _| only.is_none_or(|only| only == name));
    JsonReply(profile)
}

async fn get_other_field(
    ctx: Ctx,
    Open { address, body }: Open<get_profile_field::v3::Request>,
) -> ApiResult<Fields> {
    remote::pace_stranger(&ctx, address, body.user_id.server_name())?;
    let found = fields(read(&ctx, body.user_id).await?, Some(body.field.as_str()));
    if found.0.is_empty() {
        return Err(Error::not_found("The profile has no such field").into());
    }
    Ok(found)
}

async fn set_other_field(
    ctx: Ctx,
    Client { user, body: SetField(request), .. }: Client<SetField>,
) -> ApiResult<Fields> {
    let (owner, name) = (&request.path_args[0], request.path_args[1].clone());
    check_own(&user, owner.as_str().try_into().map_err(Error::invalid_param)?)?;
    if name.len() > MAX_NAME_BYTES {
        let message = format!("A field's name has at most {MAX_NAME_BYTES} bytes");
        return Err(Error::refused(400, "M_KEY_TOO_LARGE", message).into());
    }
    let is_allowed =
        |it: char| it.is_ascii_lowercase() || it.is_ascii_digit() || "._-".contains(it);
    if !name.starts_with(|it: char| it.is_ascii_lowercase()) || !name.chars().all(is_allowed) {
        let message = "A field's name begins with a-z, and has only those, 0-9 and ._-";
        return Err(Error::invalid_param(message).into());
    }
    let missing = || Error::refused(400, "M_MISSING_PARAM", format!("The body has no `{name}`"));
    let value = request.json::<JsonObject>()?.remove(&name).ok_or_else(missing)?;
    let value = Json::of(&ProfileFieldValue::new(&name, value).map_err(Error::bad_json)?.value());
    write_other_field(&ctx, SetProfileField { user, name, value: Some(value) }).await?;
    Ok(JsonReply(JsonObject::new()))
}

async fn delete_other_field(
    ctx: Ctx,
    Client { user, body, .. }: Client<delete_profile_field::v3::Request>,
) -> ApiResult<delete_profile_field::v3::Response> {
    check_own(&user, &body.user_id)?;
    write_other_field(&ctx, SetProfileField { user, name: body.field.to_string(), value: None })
        .await?;
    Ok(delete_profile_field::v3::Response::new())
}

async fn write_other_field(services: &Services, command: SetProfileField) -> Result<()> {
    // Only a path that spells them with escapes brings these here.
    if [DISPLAY_NAME, AVATAR_URL].contains(&&*command.name) {
        return Err(Error::invalid_param(format!("Write `{}` in the path as it is", command.name)));
    }
    // That is the most that the spec allows a profile.
    services.quotas.admit_rewrite(&command.user, 64 << 10)?;
    services.cluster.write(command).await
}

async fn get_profile(ctx: Ctx, request: Open<get_profile::v3::Request>) -> ApiResult<Fields> {
    remote::pace_stranger(&ctx, request.address, request.body.user_id.server_name())?;
    Ok(fields(read(&ctx, request.body.user_id).await?, None))
}

async fn get_display_name(
    ctx: Ctx,
    Open { address, body }: Open<get_display_name::v3::Request>,
) -> ApiResult<Fields> {
    remote::pace_stranger(&ctx, address, body.user_id.server_name())?;
    Ok(fields(read(&ctx, body.user_id).await?, Some(DISPLAY_NAME)))
}

async fn get_avatar_url(
    ctx: Ctx,
    Open { address, body }: Open<get_avatar_url::v3::Request>,
) -> ApiResult<Fields> {
    remote::pace_stranger(&ctx, address, body.user_id.server_name())?;
    Ok(fields(read(&ctx, body.user_id).await?, Some(AVATAR_URL)))
}

async fn answer_server(
    ctx: Ctx,
    Signed { body, .. }: Signed<query_profile::v1::Request>,
) -> ApiResult<Fields> {
    let only = body.field.as_ref().map(|field| field.as_str());
    Ok(fields(read_local(&ctx, body.user_id).await?, only))
}

async fn clear(
    ctx: Ctx,
    Client { user, body, .. }: Client<delete_profile_field::v3::Request>,
    field: ProfileField,
) -> ApiResult<delete_profile_field::v3::Response> {
    check_own(&user, &body.user_id)?;
    ctx.cluster.write(SetProfile { user, field }).await?;
    Ok(delete_profile_field::v3::Response::new())
}

/// Older clients clear a field by sending an empty string.
pub fn checked(value: Option<String>) -> Result<Option<String>> {
    if value.as_ref().is_some_and(|value| value.len() > MAX_FIELD_BYTES) {
        let message = format!("A profile field has at most {MAX_FIELD_BYTES} bytes");
        return Err(Error::refused(400, "M_PROFILE_TOO_LARGE", message));
    }
    Ok(value.filter(|value| !value.is_empty()))
}

async fn set_display_name(
    ctx: Ctx,
    Client { user, body, .. }: Client<set_display_name::v3::Request>,
) -> ApiResult<set_display_name::v3::Response> {
    check_own(&user, &body.user_id)?;
    let field = ProfileField::DisplayName(checked(body.displayname)?);
    ctx.cluster.write(SetProfile { user, field }).await?;
    Ok(set_display_name::v3::Response::new())
}

async fn set_avatar_url(
    ctx: Ctx,
    Client { user, body, .. }: Client<set_avatar_url::v3::Request>,
) -> ApiResult<set_avatar_url::v3::Response> {
    check_own(&user, &body.user_id)?;
    let field = ProfileField::AvatarUrl(checked(body.avatar_url.map(String::from))?);
    ctx.cluster.write(SetProfile { user, field }).await?;
    Ok(set_avatar_url::v3::Response::new())
}
