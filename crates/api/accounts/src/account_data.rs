//! What users keep for themselves: account data, room tags and sync filters.

use std::collections::BTreeMap;

use halyard_answer::{pack_filter, unpack_filter};
use halyard_budget::{charge, charged, parsed_size, refund};
use halyard_http::{
    ApiResult, Client, Ctx, Extract, Incoming, JsonReply, Routes, Services, check_choice,
};
use halyard_identity::RESERVED_KEY;
use halyard_model::{AccountData, Error, Json, Result};
use halyard_protocol::accounts::{
    GetAccountData, ReadFilter, SetAccountData, StoreFilter, SwapAccountData,
};
use ruma::{
    OwnedRoomId, OwnedUserId,
    api::client::{
        config::{
            get_global_account_data as get_global, get_room_account_data as get_for_room,
            set_global_account_data as set_global, set_room_account_data as set_for_room,
        },
        filter::{create_filter, get_filter},
        tag::{create_tag, delete_tag, get_tags},
    },
    serde::JsonObject,
};
use serde_json::value::RawValue;

use crate::check_own;

const SERVER_CONTROLLED: [&str; 2] = ["m.fully_read", "m.push_rules"];
const MAX_TAG_BYTES: usize = 255;
/// In each round one of the competing edits wins, so this many may run at once.
const MAX_EDIT_ROUNDS: usize = 64;

type RawReply = JsonReply<Box<RawValue>>;

pub fn routes() -> Routes {
    Routes::new()
        .ruma(get_global)
        .ruma(set_global)
        .ruma(get_for_room)
        .ruma(set_for_room)
        .ruma(get_tags)
        .ruma(create_tag)
        .ruma(delete_tag)
        .ruma(create_filter)
        .ruma(get_filter)
}

/// Rewrites one piece of account data, without losing an edit that another device makes meanwhile.
pub async fn edit(
    services: &Services,
    slot: GetAccountData,
    rewrite: impl Fn(Option<&Json>) -> Result<Json> + Sync,
) -> Result<()> {
    let mut expected = services.read(slot.clone()).await?;
    for _ in 0..MAX_EDIT_ROUNDS {
        let GetAccountData { user, room, kind } = slot.clone();
        let before = charged();
        let content = parsing(expected.as_ref(), &rewrite).await?;
        refund(charged().saturating_sub(before));
        let data = AccountData { room, kind, content };
        services.quotas.admit_rewrite(&user, data.content.as_str().len())?;
        match services.cluster.write(SwapAccountData { user, data, expected }).await? {
            Ok(()) => return Ok(()),
            Err(current) => expected = current,
        }
    }
    Err(Error::Overloaded { retry_after_ms: 1000 })
}

/// Runs `parse`, which makes a tree of the content, once the request may take that much memory.
pub async fn parsing<T>(
    content: Option<&Json>,
    parse: impl FnOnce(Option<&Json>) -> Result<T>,
) -> Result<T> {
    charge(content.map_or(0, |it| parsed_size(it.as_str().as_bytes()))).await?;
    parse(content)
}

async fn get(services: &Services, slot: GetAccountData) -> ApiResult<RawReply> {
    let content = services.read(slot).await?;
    Ok(JsonReply(content.ok_or_else(|| Error::not_found("There is no such data"))?.to_raw()))
}

async fn set(services: &Services, user: OwnedUserId, data: AccountData) -> Result<()> {
    if SERVER_CONTROLLED.contains(&data.kind.as_str()) {
        let message = format!("{} is set through its own endpoints", data.kind);
        return Err(Error::refused(405, "M_BAD_JSON", message));
    }
    data.content.parse_strictly::<JsonObject>().map_err(Error::bad_json)?;
    services.cluster.write(SetAccountData { user, data }).await
}

async fn get_global(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_global::v3::Request>,
) -> ApiResult<RawReply> {
    check_own(&user, &body.user_id)?;
    get(&ctx, GetAccountData { user, room: None, kind: body.event_type.to_string() }).await
}

async fn get_for_room(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_for_room::v3::Request>,
) -> ApiResult<RawReply> {
    check_own(&user, &body.user_id)?;
    let kind = body.event_type.to_string();
    get(&ctx, GetAccountData { user, room: Some(body.room_id), kind }).await
}

async fn set_global(
    ctx: Ctx,
    Client { user, body, .. }: Client<set_global::v3::Request>,
) -> ApiResult<set_global::v3::Response> {
    check_own(&user, &body.user_id)?;
    let (kind, content) = (body.event_type.to_string(), Json::from(&body.data));
    set(&ctx, user, AccountData { room: None, kind, content }).await?;
    Ok(set_global::v3::Response::new())
}

async fn set_for_room(
    ctx: Ctx,
    Client { user, body, .. }: Client<set_for_room::v3::Request>,
) -> ApiResult<set_for_room::v3::Response> {
    check_own(&user, &body.user_id)?;
    let (kind, content) = (body.event_type.to_string(), Json::from(&body.data));
    set(&ctx, user, AccountData { room: Some(body.room_id), kind, content }).await?;
    Ok(set_for_room::v3::Response::new())
}

fn tags_slot(user: OwnedUserId, room: OwnedRoomId) -> GetAccountData {
    GetAccountData { user, room: Some(room), kind: "m.tag".into() }
}

/// A client may have put anything in `m.tag` as plain account data.
fn tags_in(content: Option<&Json>) -> BTreeMap<String, Json> {
    let tags = content.into_iter().flat_map(|content| content.get("tags").fields());
    tags.map(|(name, tag)| (name.into_owned(), tag.into())).collect()
}

fn with_tags(tags: BTreeMap<String, Json>) -> Json {
    Json::object([("tags", Json::object(tags))])
}

async fn get_tags(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_tags::v3::Request>,
) -> ApiResult<RawReply> {
    check_own(&user, &body.user_id)?;
    let content = ctx.read(tags_slot(user, body.room_id)).await?;
    Ok(JsonReply(parsing(content.as_ref(), |it| Ok(with_tags(tags_in(it)))).await?.to_raw()))
}

/// With the tag's whole content, of which `ruma` keeps only `order`.
struct NewTag(Client<create_tag::v3::Request>, JsonObject);

impl Extract for NewTag {
    type Request = create_tag::v3::Request;
    const IS_ORDERED: bool = true;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        Ok(Self(Client::extract(services, incoming.clone()).await?, incoming.json()?))
    }
}

async fn create_tag(
    ctx: Ctx,
    NewTag(Client { user, body, .. }, tag): NewTag,
) -> ApiResult<create_tag::v3::Response> {
    check_own(&user, &body.user_id)?;
    if body.tag.len() > MAX_TAG_BYTES {
        return Err(Error::invalid_param(format!("A tag has at most {MAX_TAG_BYTES} bytes")).into());
    }
    if body.tag == RESERVED_KEY {
        return Err(Error::invalid_param("That tag is reserved").into());
    }
    let add = |content: Option<&Json>| {
        let mut tags = tags_in(content);
        tags.insert(body.tag.clone(), Json::of(&tag));
        Ok(with_tags(tags))
    };
    edit(&ctx, tags_slot(user, body.room_id), add).await?;
    Ok(create_tag::v3::Response::new())
}

async fn delete_tag(
    ctx: Ctx,
    Client { user, body, .. }: Client<delete_tag::v3::Request>,
) -> ApiResult<delete_tag::v3::Response> {
    check_own(&user, &body.user_id)?;
    let remove = |content: Option<&Json>| {
        let mut tags = tags_in(content);
        tags.remove(&body.tag);
        Ok(with_tags(tags))
    };
    edit(&ctx, tags_slot(user, body.room_id), remove).await?;
    Ok(delete_tag::v3::Response::new())
}

async fn create_filter(
    ctx: Ctx,
    Client { user, body, .. }: Client<create_filter::v3::Request>,
) -> ApiResult<create_filter::v3::Response> {
    check_own(&user, &body.user_id)?;
    check_choice("event_format", Some(&body.filter.event_format), &["client", "federation"])?;
    let filter = Json::of(&body.filter);
    let id = match pack_filter(&filter) {
        Some(id) => id,
        None => ctx.cluster.write(StoreFilter { user, filter }).await?,
    };
    Ok(create_filter::v3::Response::new(id))
}

async fn get_filter(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_filter::v3::Request>,
) -> ApiResult<RawReply> {
    check_own(&user, &body.user_id)?;
    let filter = match unpack_filter(&body.filter_id) {
        None => ctx.read(ReadFilter { user, id: body.filter_id }).await?,
        packed => packed,
    };
    Ok(JsonReply(filter.ok_or_else(|| Error::not_found("There is no such filter"))?.to_raw()))
}
