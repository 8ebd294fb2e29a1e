//! What a user or another server must not be able to make the server do or reveal.

mod clients;
mod json;
mod odd_values;
mod servers;
mod sweep;

use anyhow::Result;
use halyard_sim::{
    Device, Draft, Launch, Launched, Method, RemoteServer, Remotes, Topology, escape,
};
use serde_json::{Value, json};

const FAY: &str = "@fay:far.test";

/// Alice's public room, which [`FAY`] has joined. Eve and `stranger` are in no room.
struct Stage {
    server: Launched,
    far: RemoteServer,
    stranger: RemoteServer,
    alice: Device,
    eve: Device,
    room: String,
    /// The room's only tip.
    base: String,
    _remotes: Remotes,
}

impl Stage {
    async fn start() -> Result<Self> {
        Self::in_version("12").await
    }

    async fn in_version(version: &str) -> Result<Self> {
        let remotes = Remotes::start(&["far.test", "stranger.test"]).await?;
        let launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
        let server = launch.start(&remotes).await?;
        let [far, stranger] = [0, 1].map(|index| remotes.servers()[index].clone());
        let alice = server.homeserver.register("alice").await?;
        let eve = server.homeserver.register("eve").await?;
        let settings = json!({ "preset": "public_chat", "room_version": version });
        let room = alice.create_room(settings).await?;
        let base = far.join(&room, FAY).await?;
        Ok(Self { server, far, stranger, alice, eve, room, base, _remotes: remotes })
    }

    fn path(&self, rest: &str) -> String {
        format!("/rooms/{}/{rest}", escape(&self.room))
    }

    /// Builds an event on `far`, which keeps quiet about it.
    async fn withheld(&self, draft: Draft, parent: &str) -> Result<String> {
        self.far.build(&self.room, draft.after([parent])).await
    }

    /// The event as servers exchange it.
    async fn pdu(&self, event: &str) -> Result<Value> {
        Ok(json!(self.far.pdu(&self.room, event).await?.json))
    }

    /// The event as Alice is shown it.
    async fn shown(&self, event: &str) -> Result<Value> {
        self.alice.get(&self.path(&format!("event/{}", escape(event)))).await
    }
}

/// The status of one attempt.
async fn status(device: &Device, method: Method, path: &str, body: Value) -> Result<u16> {
    Ok(device.request(method, path, Some(&body)).await?.status)
}
