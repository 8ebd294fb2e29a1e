//! One matrix-sdk device, driven by JSON lines. See ../../../README.md.

#![recursion_limit = "256"]

use anyhow::{Context, Result, bail};
use matrix_sdk::{
    Client, RoomMemberships,
    config::SyncSettings,
    room::MessagesOptions,
    ruma::{RoomId, events::room::message::RoomMessageEventContent},
};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

async fn obey(client: &Client, command: Value) -> Result<Value> {
    let text = |field: &str| command[field].as_str().context("a field is missing");
    let id = RoomId::parse(text("room")?)?;
    Ok(match (text("op")?, client.get_room(&id)) {
        ("join", _) => json!(client.join_room_by_id(&id).await?.room_id()),
        ("send", Some(room)) => {
            let content = RoomMessageEventContent::text_plain(text("body")?);
            json!(room.send(content).await?.response.event_id)
        }
        ("members", Some(room)) => {
            let members = room.members_no_sync(RoomMemberships::JOIN).await?;
            members.iter().map(|member| member.user_id().as_str()).collect()
        }
        ("messages", Some(room)) => {
            let events = room.messages(MessagesOptions::backward()).await?.chunk;
            let contents = events.iter().flat_map(|event| event.raw().get_field::<Value>("content"));
            contents.flatten().map(|content| content["body"].clone()).collect()
        }
        ("members" | "messages", None) => json!([]),
        _ => bail!("cannot do {command}"),
    })
}

async fn serve(client: &Client) -> Result<()> {
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        println!("{}", json!({ "ok": obey(client, serde_json::from_str(&line)?).await? }));
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, url, user, password, _] = &arguments[..] else { bail!("expected four arguments") };
    let client = Client::builder().homeserver_url(url).build().await?;
    let session = client.matrix_auth().login_username(user, password).await?;
    client.sync_once(SyncSettings::default()).await?;
    println!("{}", json!({ "device": session.device_id, "token": session.access_token }));
    tokio::select! {
        ended = client.sync(SyncSettings::default()) => Ok(ended?),
        ended = serve(&client) => ended,
    }
}
