//! What could not be settled with another server at the time is settled later.

mod handshakes;
mod inbox;
mod invites;
mod omitted;
mod proxies;
mod spoilt;
mod waiting;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use halyard_sim::{
    Device, Dialect, Draft, Launch, Launched, Method, RemoteServer, Remotes, Topology, escape,
};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

const MOD: &str = "@mod:host.test";
const CAROL: &str = "@carol:third.test";
const TOM: &str = "@tom:third.test";

/// A public room of `host`, which Ann has not joined. We have never fetched the key of `third`.
struct Stage {
    server: Launched,
    host: RemoteServer,
    third: RemoteServer,
    gone: RemoteServer,
    ann: Device,
    room: String,
    _remotes: Remotes,
}

impl Stage {
    async fn start(topology: Topology) -> Result<Self> {
        Self::launch(Launch::new(env!("CARGO_BIN_EXE_halyard"), topology)).await
    }

    async fn launch(launch: Launch) -> Result<Self> {
        let remotes = Remotes::start(&["host.test", "third.test", "gone.test"]).await?;
        let server = launch.start(&remotes).await?;
        let [host, third, gone] = [0, 1, 2].map(|index| remotes.servers()[index].clone());
        let ann = server.homeserver.register("ann").await?;
        let room = host.create_room(MOD, "11", "public")?;
        Ok(Self { server, host, third, gone, ann, room, _remotes: remotes })
    }

    fn join_path(&self) -> String {
        format!("/join/{}?via=host.test", escape(&self.room))
    }

    async fn join(&self) -> Result<String> {
        self.ann.post(&self.join_path(), json!({})).await?;
        self.ann.state_id(&self.room, "m.room.member", "@ann:halyard.test").await
    }

    /// In Ann's copy of a room.
    async fn membership(&self, room: &str, user: &str) -> Result<Value> {
        let state = self.ann.state(room).await?;
        let event = state.iter().find(|event| event["state_key"] == user);
        Ok(event.map_or(Value::Null, |event| event["content"]["membership"].clone()))
    }

    async fn encrypt_by_third(&self) -> Result<String> {
        let levels = json!({ "users": { MOD: 100, CAROL: 50 } });
        self.host.build(&self.room, Draft::state(MOD, "m.room.power_levels", "", levels)).await?;
        self.third.build(&self.room, Draft::join(CAROL)).await?;
        let megolm = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
        self.third.build(&self.room, Draft::state(CAROL, "m.room.encryption", "", megolm)).await
    }

    async fn until_joined(&self, user: &str) -> Result<()> {
        until(user, async || Ok(self.membership(&self.room, user).await? == "join")).await
    }

    async fn until_host_has_ann_as(&self, membership: &str) -> Result<()> {
        let is_so = async || {
            let tip = self.host.tips(&self.room)?.pop().context("a room has a tip")?;
            Ok(self.host.pdu(&self.room, &tip).await?.content()["membership"] == membership)
        };
        until(membership, is_so).await
    }

    /// Closes the room while the key of `third` is away, has Ann speak, and brings the key back.
    async fn close_and_give_key(&self) -> Result<()> {
        self.host.send(&self.room, Draft::join_rule(MOD, "invite")).await?;
        self.ann.say(&self.room, "is everyone here?").await?;
        self.third.withhold_keys(false);
        Ok(())
    }

    /// Through a merge of all tips too.
    async fn until_joined_for_good(&self, user: &str) -> Result<()> {
        self.until_joined(user).await?;
        self.ann.say(&self.room, "good").await?;
        assert_eq!(self.membership(&self.room, user).await?, "join");
        Ok(())
    }
}

async fn until(what: &str, holds: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let wait = async {
        while !holds().await? {
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    };
    timeout(Duration::from_secs(60), wait).await.with_context(|| format!("waiting for {what}"))?
}
