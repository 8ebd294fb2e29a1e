//! The server-server API, against simulated servers that misbehave or go away. Tests against real
//! servers are in `tests/interop/`.

mod backfill;
mod converging;
mod dishonest;
mod fetching;
mod following;
mod notary;
mod old_versions;
mod outage;
mod pending;
mod receiving;
mod removals;
mod sending;
mod serving;
mod shut_out;
mod sticky;
mod taking_over;
mod undone;
mod untold;

use std::time::Duration;

use anyhow::{Context, Result};
use halyard_sim::{Device, Draft, Launch, Launched, RemoteServer, Remotes, Topology, escape};
use serde_json::{Value, json};

const FAY: &str = "@fay:far.test";
const NED: &str = "@ned:near.test";

/// Alice's public room, which [`FAY`] and [`NED`] have joined. `stranger` is in no room.
struct Stage {
    server: Launched,
    far: RemoteServer,
    near: RemoteServer,
    stranger: RemoteServer,
    alice: Device,
    room: String,
    /// The room's only tip.
    base: String,
    _remotes: Remotes,
}

impl Stage {
    async fn start(topology: Topology) -> Result<Self> {
        Self::launch(Launch::new(env!("CARGO_BIN_EXE_halyard"), topology)).await
    }

    async fn launch(launch: Launch) -> Result<Self> {
        let remotes = Remotes::start(&["far.test", "near.test", "stranger.test"]).await?;
        let server = launch.start(&remotes).await?;
        let [far, near, stranger] = [0, 1, 2].map(|index| remotes.servers()[index].clone());
        let alice = server.homeserver.register("alice").await?;
        let room = alice.create_room(json!({ "preset": "public_chat" })).await?;
        far.join(&room, FAY).await?;
        let base = near.join(&room, NED).await?;
        Ok(Self { server, far, near, stranger, alice, room, base, _remotes: remotes })
    }

    /// Builds an event on its sender's server, which keeps quiet about it.
    async fn withheld(&self, draft: Draft, parent: &str) -> Result<String> {
        let server = if draft.sender.ends_with(self.near.name()) { &self.near } else { &self.far };
        server.build(&self.room, draft.after([parent])).await
    }

    async fn json(&self, event: &str) -> Result<Value> {
        Ok(json!(self.far.pdu(&self.room, event).await?.json))
    }

    /// The event as Alice is shown it.
    async fn shown(&self, event: &str) -> Result<Value> {
        self.alice.get(&format!("/rooms/{}/event/{}", escape(&self.room), escape(event))).await
    }
}

async fn eventually(what: &str, holds: impl Fn() -> bool) -> Result<()> {
    let wait = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.context(what.to_owned())
}

/// The same for what must be asked.
async fn until(holds: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let wait = async {
        while !holds().await? {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await?
}
