//! One matrix-sdk device, driven by JSON lines. See ../../../README.md.

#![recursion_limit = "256"]

mod oauth;

use std::sync::Mutex;

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use matrix_sdk::{
    Client, RoomMemberships, SlidingSyncList, SlidingSyncMode,
    config::SyncSettings,
    deserialized_responses::TimelineEvent,
    room::MessagesOptions,
    ruma::{OwnedRoomId, RoomId, UserId, events::room::message::RoomMessageEventContent},
    sliding_sync::VersionBuilder,
};
use matrix_sdk_ui::sync_service::{State, SyncService};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

/// The rooms for which an inviter has sent the keys of earlier messages.
static BUNDLES: Mutex<Vec<OwnedRoomId>> = Mutex::new(Vec::new());

async fn note_bundles(client: &Client) -> Result<()> {
    let bundles = client.encryption().historic_room_key_stream().await.context("no encryption")?;
    let note = |room| BUNDLES.lock().unwrap().push(room);
    tokio::spawn(bundles.for_each(move |bundle| async move { note(bundle.room_id) }));
    Ok(())
}

fn bodies(events: &[TimelineEvent]) -> Value {
    let contents = events.iter().flat_map(|event| event.raw().get_field::<Value>("content"));
    contents.flatten().map(|content| content["body"].clone()).collect()
}

async fn obey(client: &Client, sliding: Option<&SyncService>, command: Value) -> Result<Value> {
    let text = |field: &str| command[field].as_str().context("a field is missing");
    if text("op")? == "cross_sign" {
        return Ok(json!(client.encryption().bootstrap_cross_signing(None).await?));
    }
    match (text("op")?, sliding) {
        ("token", _) => return Ok(json!(client.access_token())),
        ("revoke", Some(service)) => {
            service.stop().await;
            return oauth::revoke(client).await;
        }
        _ => {}
    }
    let id = RoomId::parse(text("room")?)?;
    Ok(match (text("op")?, client.get_room(&id)) {
        ("join", _) => json!(client.join_room_by_id(&id).await?.room_id()),
        ("invite", Some(room)) => {
            json!(room.invite_user_by_id(&UserId::parse(text("user")?)?).await?)
        }
        ("inviter", Some(room)) => {
            let inviter = room.invite_details().await.ok().and_then(|invite| invite.inviter);
            json!(inviter.map(|member| member.user_id().to_owned()))
        }
        ("has_bundle", _) => json!(BUNDLES.lock().is_ok_and(|rooms| rooms.contains(&id))),
        ("leave", Some(room)) => json!(room.leave().await?),
        ("forget", Some(room)) => json!(room.forget().await?),
        ("name", room) => json!(room.and_then(|room| room.name())),
        ("encrypts", room) => json!(room.is_some_and(|it| it.encryption_state().is_encrypted())),
        ("unread", room) => {
            json!(room.map(|it| it.unread_notification_counts().notification_count))
        }
        ("membership", room) => json!(room.map(|room| room.state())),
        ("send", Some(room)) => {
            let content = RoomMessageEventContent::text_plain(text("body")?);
            json!(room.send(content).await?.response.event_id)
        }
        ("members", Some(room)) => {
            let members = room.members_no_sync(RoomMemberships::JOIN).await?;
            members.iter().map(|member| member.user_id().as_str()).collect()
        }
        // As Element X opens a room. It shows only what sync has brought.
        ("messages", Some(room)) if let Some(service) = sliding => {
            service.room_list_service().subscribe_to_rooms(&[&id]).await;
            bodies(&room.event_cache().await?.0.events().await?)
        }
        ("messages" | "history", Some(room)) => {
            bodies(&room.messages(MessagesOptions::backward()).await?.chunk)
        }
        ("members" | "messages", None) => json!([]),
        ("inviter", None) => Value::Null,
        _ => bail!("cannot do {command}"),
    })
}

async fn serve(client: &Client, sliding: Option<&SyncService>) -> Result<()> {
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let answer = obey(client, sliding, serde_json::from_str(&line)?).await?;
        println!("{}", json!({ "ok": answer }));
    }
    Ok(())
}

/// Sliding sync with a fixed range. That of `SyncService` grows until it has every room.
async fn sync_newest_rooms(client: &Client) -> Result<()> {
    let settings = ["m.room.create", "m.room.name", "m.room.encryption", "m.room.power_levels"];
    let settings = settings.map(|kind| (kind.into(), String::new()));
    let members = ["$LAZY", "$ME"].map(|key| ("m.room.member".into(), key.to_owned()));
    let list = SlidingSyncList::builder("rooms")
        .sync_mode(SlidingSyncMode::new_selective().add_range(0..=2))
        .timeline_limit(10)
        .required_state([&settings[..], &members].concat());
    let sync = client.sliding_sync("main")?.add_list(list).with_all_extensions().build().await?;
    loop {
        sync.sync_once().await?;
    }
}

/// Nothing starts the service again, so a single `M_UNKNOWN_POS` fails the test.
async fn keep_syncing(client: &Client, sliding: Option<&SyncService>, dialect: &str) -> Result<()> {
    if dialect == "window" {
        return sync_newest_rooms(client).await;
    }
    while dialect == "patient" && client.sync(SyncSettings::default()).await.is_err() {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    let Some(service) = sliding else { return Ok(client.sync(SyncSettings::default()).await?) };
    service.start().await;
    let mut states = service.state();
    while matches!(states.next_now(), State::Running | State::Offline) {
        states.next().await;
    }
    if dialect == "oauth" && matches!(states.get(), State::Idle) {
        std::future::pending::<()>().await;
    }
    bail!("the sync service has stopped: {:?}", states.get())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, dialect, url, user, password, _] = &arguments[..] else {
        bail!("expected five arguments")
    };
    let client = Client::builder()
        .homeserver_url(url)
        .sliding_sync_version_builder(VersionBuilder::DiscoverNative)
        .handle_refresh_tokens()
        .with_enable_share_history_on_invite(true);
    let client = client.build().await?;
    match dialect.as_str() {
        "oauth" => oauth::log_in(&client, user).await?,
        _ => drop(client.matrix_auth().login_username(user, password).await?),
    }
    note_bundles(&client).await?;
    let sliding = match dialect.as_str() {
        "sliding" | "oauth" => Some(SyncService::builder(client.clone()).build().await?),
        // As Element X waits out a server that is away.
        "patient-sliding" => {
            Some(SyncService::builder(client.clone()).with_offline_mode().build().await?)
        }
        "window" => None,
        _ => client.sync_once(SyncSettings::default()).await.map(|_| None)?,
    };
    println!("{}", json!({ "device": client.device_id(), "token": client.access_token() }));
    tokio::select! {
        ended = keep_syncing(&client, sliding.as_ref(), dialect) => ended,
        ended = serve(&client, sliding.as_ref()) => ended,
    }
}
