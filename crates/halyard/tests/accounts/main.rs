//! The endpoints about accounts and keys, on a running server.

mod batches;
mod defaults;
mod dehydrated;
mod erasing;
mod federation;
mod finding;
mod keys;
mod late_retries;
mod late_writes;
mod media;
mod moderation;
mod notifications;
mod oversight;
mod parameters;
mod presence;
mod previews;
mod private_data;
mod profiles_and_aliases;
mod push;
mod room_settings;
mod search;
mod sessions;
mod stock_clients;
mod sync_parameters;
mod threads;
mod unread;
mod upgrades;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use halyard_sim::{Device, Launch, Launched, Method, RemoteServer, Remotes, Reply, Topology};
use serde_json::{Value, json};

const OLM: &str = "signed_curve25519";

/// A server on which Ann and Bob have accounts, and a remote server that it can reach.
struct Stage {
    server: Launched,
    far: RemoteServer,
    ann: Device,
    bob: Device,
    _remotes: Remotes,
}

impl Stage {
    async fn new() -> Result<Self> {
        Self::launch(Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve)).await
    }

    async fn launch(launch: Launch) -> Result<Self> {
        let remotes = Remotes::start(&["far.test", "near.test"]).await?;
        let server = launch.start(&remotes).await?;
        let ann = server.homeserver.register("ann").await?;
        let bob = server.homeserver.register("bob").await?;
        Ok(Self { server, far: remotes.get("far.test")?.clone(), ann, bob, _remotes: remotes })
    }

    /// A client request with no access token.
    async fn open(&self, method: Method, path: &str, body: Option<Value>) -> Result<Reply> {
        let path = format!("/_matrix/client{path}");
        self.server.homeserver.request(method, &path, body.as_ref()).await
    }

    /// A public, encrypted room of Ann's, with Bob in it.
    async fn room(&self) -> Result<String> {
        let content = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
        let state = json!([{ "type": "m.room.encryption", "content": content }]);
        let settings = json!({ "preset": "public_chat", "initial_state": state });
        self.bob.join(&self.ann.create_room(settings).await?).await
    }
}

/// The status, with the error code if there is one.
fn outcome(reply: &Reply) -> String {
    format!("{} {}", reply.status, reply.body["errcode"].as_str().unwrap_or("")).trim().to_owned()
}

async fn attempt(device: &Device, method: Method, path: &str, body: Value) -> Result<String> {
    Ok(outcome(&device.request(method, path, (!body.is_null()).then_some(&body)).await?))
}

/// Everything after `earlier`, or from the start if that is null.
async fn sync(device: &Device, earlier: &Value) -> Result<Value> {
    let since = earlier["next_batch"].as_str().map(|token| format!("?since={token}"));
    device.get(&format!("/sync{}", since.unwrap_or_default())).await
}

async fn eventually(what: &str, holds: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds().await? {
        ensure!(Instant::now() < deadline, "still waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

fn password_of(user: &str, password: &str) -> Value {
    let identifier = json!({ "type": "m.id.user", "user": user });
    json!({ "type": "m.login.password", "identifier": identifier, "password": password })
}

async fn upload_identity(device: &Device) -> Result<Value> {
    let keys = json!({
        "user_id": device.user_id,
        "device_id": device.device_id,
        "algorithms": ["m.olm.v1.curve25519-aes-sha2"],
        "keys": { format!("ed25519:{}", device.device_id): "public" },
        "signatures": {},
    });
    device.post("/keys/upload", json!({ "device_keys": keys })).await?;
    Ok(keys)
}

fn claim_on(device: &Device) -> Value {
    json!({ "one_time_keys": { &device.user_id: { &device.device_id: OLM } } })
}

/// One text field of each object in a list.
fn column<'a>(list: &'a Value, field: &str) -> Vec<&'a str> {
    list.as_array().into_iter().flatten().filter_map(|item| item[field].as_str()).collect()
}
