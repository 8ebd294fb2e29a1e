//! Server-side backup of room keys: its versions, and its keys by account, room or session.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{Stream, stream::try_unfold};
use halyard_http::{ApiError, ApiResult, Client, Ctx, JsonReply, JsonStream, Routes};
use halyard_model::{Error, Json, Result, object};
use halyard_protocol::accounts::{
    AddBackupKeys, Backup, BackupKey, BackupScope, CreateBackup, DeleteBackup, DeleteBackupKeys,
    ReadBackup, ReadBackupKeys, UpdateBackup,
};
use http::StatusCode;
use ruma::{
    OwnedRoomId, OwnedUserId,
    api::client::backup::{
        BackupAlgorithm, KeyBackupData, add_backup_keys, add_backup_keys_for_room,
        add_backup_keys_for_session, create_backup_version, delete_backup_keys,
        delete_backup_keys_for_room, delete_backup_keys_for_session, delete_backup_version,
        get_backup_info, get_backup_keys, get_backup_keys_for_room, get_backup_keys_for_session,
        get_latest_backup_info, update_backup_version,
    },
    serde::{JsonObject, Raw},
};
use serde::Deserialize;
use serde_json::json;

type Reply = ApiResult<JsonReply<Raw<()>>>;
type Sessions = BTreeMap<String, Raw<KeyBackupData>>;

pub fn routes() -> Routes {
    Routes::new()
        .ruma(create_version)
        .ruma(get_latest_version)
        .ruma(get_version)
        .ruma(update_version)
        .ruma(delete_version)
        .ruma(add_all)
        .ruma(add_for_room)
        .ruma(add_for_session)
        .ruma(get_all)
        .ruma(get_for_room)
        .ruma(get_for_session)
        .ruma(delete_all)
        .ruma(delete_for_room)
        .ruma(delete_for_session)
}

#[derive(Deserialize)]
struct Description {
    algorithm: String,
    auth_data: JsonObject,
    version: Option<String>,
}

impl Description {
    fn of(body: &Raw<BackupAlgorithm>) -> Result<Self> {
        Json::from(body).parse_strictly().map_err(Error::bad_json)
    }
}

fn number(version: &str) -> Result<u64> {
    version.parse().map_err(|_| Error::not_found("There is no such backup"))
}

fn totals(backup: &Backup) -> JsonReply<Raw<()>> {
    object! { "count": backup.count, "etag": backup.etag.to_string() }.into()
}

async fn describe(ctx: Ctx, user: OwnedUserId, version: Option<u64>) -> Reply {
    let backup = ctx.read(ReadBackup { user, version }).await?;
    Ok(object! {
        "count": backup.count,
        "etag": backup.etag.to_string(),
        "version": backup.version.to_string(),
        "algorithm": backup.algorithm,
        "auth_data": backup.auth_data.to_raw(),
    }
    .into())
}

async fn create_version(ctx: Ctx, request: Client<create_backup_version::v3::Request>) -> Reply {
    let Description { algorithm, auth_data, .. } = Description::of(&request.body.algorithm)?;
    // A client may still hold a version from lost history, which must name no other backup.
    let step = rand::random();
    let create =
        CreateBackup { user: request.user, algorithm, auth_data: Json::of(&auth_data), step };
    Ok(object! { "version": ctx.cluster.write(create).await?.to_string() }.into())
}

async fn get_latest_version(
    ctx: Ctx,
    request: Client<get_latest_backup_info::v3::Request>,
) -> Reply {
    describe(ctx, request.user, None).await
}

async fn get_version(ctx: Ctx, request: Client<get_backup_info::v3::Request>) -> Reply {
    describe(ctx, request.user, Some(number(&request.body.version)?)).await
}

async fn update_version(
    ctx: Ctx,
    Client { user, body, .. }: Client<update_backup_version::v3::Request>,
) -> Reply {
    let Description { algorithm, auth_data, version } = Description::of(&body.algorithm)?;
    if version.is_some_and(|version| version != body.version) {
        return Err(Error::invalid_param("The body and the path name different versions").into());
    }
    let (version, auth_data) = (number(&body.version)?, Json::of(&auth_data));
    ctx.cluster.write(UpdateBackup { user, version, algorithm, auth_data }).await?;
    Ok(Json::empty_object().into())
}

async fn delete_version(
    ctx: Ctx,
    Client { user, body, .. }: Client<delete_backup_version::v3::Request>,
) -> Reply {
    ctx.cluster.write(DeleteBackup { user, version: number(&body.version)? }).await?;
    Ok(Json::empty_object().into())
}

async fn add(
    ctx: Ctx,
    user: OwnedUserId,
    version: &str,
    rooms: Vec<(OwnedRoomId, Sessions)>,
) -> Reply {
    let mut keys = Vec::new();
    for (room, sessions) in rooms {
        for (session, data) in sessions {
            keys.push(BackupKey { room: room.clone(), session, data: Json::from(&data) });
        }
    }
    // No backup has version 0, so text that is no number is refused like any wrong version.
    let version = version.parse().unwrap_or(0);
    let current = ctx.cluster.write(AddBackupKeys { user, version, keys }).await?;
    if current.version != version {
        let refusal = json!({
            "errcode": "M_WRONG_ROOM_KEYS_VERSION",
            "error": "Only the newest backup takes keys",
            "current_version": current.version.to_string(),
        });
        return Err(ApiError::Detailed(StatusCode::FORBIDDEN, refusal));
    }
    Ok(totals(&current))
}

async fn add_all(
    ctx: Ctx,
    Client { user, body, .. }: Client<add_backup_keys::v3::Request>,
) -> Reply {
    let rooms = body.rooms.into_iter().map(|(room, keys)| (room, keys.sessions)).collect();
    add(ctx, user, &body.version, rooms).await
}

async fn add_for_room(
    ctx: Ctx,
    Client { user, body, .. }: Client<add_backup_keys_for_room::v3::Request>,
) -> Reply {
    add(ctx, user, &body.version, vec![(body.room_id, body.sessions)]).await
}

async fn add_for_session(
    ctx: Ctx,
    Client { user, body, .. }: Client<add_backup_keys_for_session::v3::Request>,
) -> Reply {
    let sessions = Sessions::from([(body.session_id, body.session_data)]);
    add(ctx, user, &body.version, vec![(body.room_id, sessions)]).await
}

/// The keys of a whole backup or of one room, however many, sent as they are read.
async fn read(
    ctx: Ctx,
    user: OwnedUserId,
    version: u64,
    scope: BackupScope,
) -> ApiResult<JsonStream<impl Stream<Item = Result<Bytes>>>> {
    let names_rooms = matches!(scope, BackupScope::All);
    let query = ReadBackupKeys { user, version, scope, after: None };
    let first = ctx.read(query.clone()).await?;
    let pieces = try_unfold(Some((ctx, query, first)), move |next| async move {
        let Some((ctx, mut query, page)) = next else { return Ok(None) };
        let mut text = String::new();
        if query.after.is_none() {
            text += if names_rooms { r#"{"rooms":{"# } else { r#"{"sessions":{"# };
        }
        if page.is_empty() {
            text += if names_rooms && query.after.is_some() { "}}}}" } else { "}}" };
            return Ok(Some((text.into(), None)));
        }
        for BackupKey { room, session, data } in page {
            let opening = || format!(r#"{}:{{"sessions":{{"#, Json::of(&room).as_str());
            match &query.after {
                Some((last, _)) if *last == room => text += ",",
                Some(_) => text.extend(["}},", &opening()]),
                None => text.extend(names_rooms.then(opening)),
            }
            text.extend([Json::of(&session).as_str(), ":", data.as_str()]);
            query.after = Some((room, session));
        }
        let page = ctx.read_page(query.clone()).await?;
        Ok(Some((text.into(), Some((ctx, query, page)))))
    });
    Ok(JsonStream(pieces))
}

async fn get_all(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_backup_keys::v3::Request>,
) -> ApiResult<impl halyard_http::Reply> {
    read(ctx, user, number(&body.version)?, BackupScope::All).await
}

async fn get_for_room(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_backup_keys_for_room::v3::Request>,
) -> ApiResult<impl halyard_http::Reply> {
    read(ctx, user, number(&body.version)?, BackupScope::Room(body.room_id)).await
}

async fn get_for_session(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_backup_keys_for_session::v3::Request>,
) -> ApiResult<get_backup_keys_for_session::v3::Response> {
    let scope = BackupScope::Session(body.room_id, body.session_id);
    let query = ReadBackupKeys { user, version: number(&body.version)?, scope, after: None };
    let key = ctx.read(query).await?.pop();
    let key = key.ok_or_else(|| Error::not_found("The backup has no key for that session"))?;
    Ok(get_backup_keys_for_session::v3::Response::new(Raw::from(&key.data)))
}

async fn delete(ctx: Ctx, user: OwnedUserId, version: &str, scope: BackupScope) -> Reply {
    let delete = DeleteBackupKeys { user, version: number(version)?, scope };
    let (mut backup, mut is_done) = ctx.cluster.write(delete.clone()).await?;
    while !is_done {
        (backup, is_done) = ctx.cluster.write(delete.clone()).await?;
    }
    Ok(totals(&backup))
}

async fn delete_all(ctx: Ctx, request: Client<delete_backup_keys::v3::Request>) -> Reply {
    delete(ctx, request.user, &request.body.version, BackupScope::All).await
}

async fn delete_for_room(
    ctx: Ctx,
    Client { user, body, .. }: Client<delete_backup_keys_for_room::v3::Request>,
) -> Reply {
    delete(ctx, user, &body.version, BackupScope::Room(body.room_id)).await
}

async fn delete_for_session(
    ctx: Ctx,
    Client { user, body, .. }: Client<delete_backup_keys_for_session::v3::Request>,
) -> Reply {
    delete(ctx, user, &body.version, BackupScope::Session(body.room_id, body.session_id)).await
}
