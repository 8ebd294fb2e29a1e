//! Drives simulated remote servers by JSON lines, for tests written in other languages.
//!
//! `remotes a.test b.test` starts those servers and prints `{"peers": ["a.test=http://…", …]}`, the
//! values for `--peer`. Then each line on stdin is a [`Command`], such as
//! `{"op": "join", "room": "!r", "user": "@bob:a.test"}`, and is answered by one line on stdout:
//! `{"ok": …}` or `{"error": "…"}`. The servers stop when stdin closes.

use anyhow::Result;
use halyard_sim::{Draft, Homeserver, Remotes};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum Command {
    /// Names the server under test. Comes first.
    Connect {
        server_name: String,
        url: String,
    },
    /// Joins by `make_join` and `send_join`. Gives the event's id.
    Join {
        room: String,
        user: String,
    },
    /// Builds an event and withholds it. Gives its id.
    Build {
        room: String,
        #[serde(flatten)]
        draft: Draft,
    },
    /// Builds an event and delivers it. Gives its id.
    Send {
        room: String,
        #[serde(flatten)]
        draft: Draft,
    },
    Deliver {
        server: String,
        room: String,
        events: Vec<String>,
    },
    /// Gives an event in federation format.
    Pdu {
        server: String,
        room: String,
        event: String,
    },
    /// Gives the room's id.
    CreateRoom {
        creator: String,
        version: String,
        join_rule: String,
    },
    Invite {
        room: String,
        sender: String,
        invitee: String,
    },
    Edu {
        server: String,
        edu: Value,
    },
    /// Sets a fixed answer, for a path such as `/v1/user/keys/query`.
    Answer {
        server: String,
        path: String,
        body: Value,
    },
    /// Gives the `Authorization` header of a `GET`, for a path from the root.
    Authorize {
        server: String,
        path: String,
    },
    /// Gives the `pdus` and `edus` that a server has received.
    Received {
        server: String,
    },
}

async fn obey(remotes: &Remotes, line: &str) -> Result<Value> {
    Ok(match serde_json::from_str(line)? {
        Command::Connect { server_name, url } => {
            remotes.connect(&Homeserver::new(&server_name, &[url])?);
            Value::Null
        }
        Command::Join { room, user } => remotes.get(&user)?.join(&room, &user).await?.into(),
        Command::Build { room, draft } => {
            remotes.get(&draft.sender)?.build(&room, draft).await?.into()
        }
        Command::Send { room, draft } => {
            remotes.get(&draft.sender)?.send(&room, draft).await?.into()
        }
        Command::Deliver { server, room, events } => {
            remotes.get(&server)?.deliver(&room, &events).await?.into()
        }
        Command::Pdu { server, room, event } => {
            json!(remotes.get(&server)?.pdu(&room, &event).await?.json)
        }
        Command::CreateRoom { creator, version, join_rule } => {
            remotes.get(&creator)?.create_room(&creator, &version, &join_rule)?.into()
        }
        Command::Invite { room, sender, invitee } => {
            remotes.get(&sender)?.invite(&room, &sender, &invitee).await?.into()
        }
        Command::Edu { server, edu } => {
            remotes.get(&server)?.transaction(vec![], vec![edu]).await?
        }
        Command::Answer { server, path, body } => {
            remotes.get(&server)?.answer(&path, body);
            Value::Null
        }
        Command::Authorize { server, path } => {
            remotes.get(&server)?.authorization(&http::Method::GET, &path, None)?.into()
        }
        Command::Received { server } => {
            let server = remotes.get(&server)?;
            let pdus: Value = server.received_pdus().iter().map(|pdu| json!(pdu.json)).collect();
            json!({"pdus": pdus, "edus": server.received_edus()})
        }
    })
}

#[tokio::main]
async fn main() -> Result<()> {
    let names: Vec<String> = std::env::args().skip(1).collect();
    let remotes = Remotes::start(&names).await?;
    println!("{}", json!({"peers": remotes.peers()}));
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        match obey(&remotes, &line).await {
            Ok(value) => println!("{}", json!({"ok": value})),
            Err(error) => println!("{}", json!({"error": format!("{error:#}")})),
        }
    }
    Ok(())
}
