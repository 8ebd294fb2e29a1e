//! The stage that each story starts from.

use anyhow::{Context, Result};
use halyard_sim::{Device, Draft, Launch, Launched, RemoteServer, Remotes, Topology};
use serde_json::{Value, json};

pub const ADMIN: &str = "@admin:far.test";
pub const MODERATOR: &str = "@moderator:far.test";
pub const BOB: &str = "@bob:far.test";
pub const CAROL: &str = "@carol:far.test";
pub const MEMBER: &str = "m.room.member";

/// A public, encrypted room. Olive, a local user, made it. The remote [`ADMIN`] (power 100) and
/// [`MODERATOR`] (50) have joined. Alice has an account.
pub struct Story {
    pub server: Launched,
    pub far: RemoteServer,
    pub room: String,
    pub version: &'static str,
    pub olive: Device,
    pub alice: Device,
    /// The room's only tip when the story starts.
    pub base: String,
    _remotes: Remotes,
}

/// Tells a story once in each room version, with Alice joined.
pub async fn in_each_version(tell: impl AsyncFn(Story) -> Result<()>) -> Result<()> {
    before_alice_joins(async |story: Story| tell(story.with_alice().await?).await).await
}

pub async fn before_alice_joins(tell: impl AsyncFn(Story) -> Result<()>) -> Result<()> {
    for version in ["10", "11", "12"] {
        let story = Story::start(Topology::Serve, version).await?;
        tell(story).await.with_context(|| format!("in room version {version}"))?;
    }
    Ok(())
}

impl Story {
    /// On several processes, with Alice joined. A node that dies stays down.
    pub async fn on_cluster() -> Result<Self> {
        Self::start(Topology::CLUSTER, "12").await?.with_alice().await
    }

    pub async fn behind_a_relay() -> Result<Self> {
        let topology = Topology::Cluster { log: 3, store: 3, relay: 1, sync: 2 };
        Self::start(topology, "12").await?.with_alice().await
    }

    /// In one process, with Alice joined.
    pub async fn once() -> Result<Self> {
        Self::start(Topology::Serve, "12").await?.with_alice().await
    }

    async fn start(topology: Topology, version: &'static str) -> Result<Self> {
        let remotes = Remotes::start(&["far.test"]).await?;
        let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), topology);
        if topology != Topology::Serve {
            launch.flags.push("--no-restart".into());
        }
        let server = launch.start(&remotes).await?;
        let far = remotes.get("far.test")?.clone();
        let olive = server.homeserver.register("olive").await?;
        let alice = server.homeserver.register("alice").await?;
        let encryption = json!({
            "type": "m.room.encryption",
            "content": { "algorithm": "m.megolm.v1.aes-sha2" },
        });
        let settings = json!({ "preset": "public_chat", "room_version": version, "initial_state": [encryption] });
        let room = olive.create_room(settings).await?;
        far.join(&room, ADMIN).await?;
        far.join(&room, MODERATOR).await?;
        let base = olive.set_power(&room, &[(ADMIN, 100), (MODERATOR, 50)]).await?;
        Ok(Self { server, far, room, version, olive, alice, base, _remotes: remotes })
    }

    async fn with_alice(mut self) -> Result<Self> {
        self.base = self.join(&self.alice).await?;
        Ok(self)
    }

    /// Joins a local user, and returns their member event.
    pub async fn join(&self, device: &Device) -> Result<String> {
        device.join(&self.room).await?;
        device.state_id(&self.room, MEMBER, &device.user_id).await
    }

    /// The remote server sends an event with these parents.
    pub async fn remote(&self, draft: Draft, parents: &[&String]) -> Result<String> {
        self.far.send(&self.room, draft.after(parents)).await
    }

    /// The remote server makes an event, and keeps quiet about it.
    pub async fn withheld(&self, draft: Draft, parents: &[&String]) -> Result<String> {
        self.far.build(&self.room, draft.after(parents)).await
    }

    /// A withheld chain of `count` joins. Returns its last event.
    pub async fn join_many(&self, count: usize, parent: &str) -> Result<String> {
        let mut tip = parent.to_owned();
        for number in 0..count {
            tip =
                self.withheld(Draft::join(&self.far.user(&format!("u{number}"))), &[&tip]).await?;
        }
        Ok(tip)
    }

    /// [`ADMIN`] takes away [`MODERATOR`]'s power, which undoes what they did on other branches.
    pub async fn demote_moderator(&self, parent: &String) -> Result<String> {
        let mut levels = self.olive.get(&self.path("state/m.room.power_levels")).await?;
        levels["users"][MODERATOR] = 0.into();
        self.remote(Draft::state(ADMIN, "m.room.power_levels", "", levels), &[parent]).await
    }

    /// [`ADMIN`] makes the room invite-only, which deletes first joins on other branches.
    pub async fn close_room(&self, parent: &String) -> Result<String> {
        self.remote(Draft::join_rule(ADMIN, "invite"), &[parent]).await
    }

    pub async fn chatter(&self, count: usize) -> Result<()> {
        for number in 0..count {
            self.olive.say(&self.room, &format!("message {number}")).await?;
        }
        Ok(())
    }

    pub fn path(&self, rest: &str) -> String {
        format!("/rooms/{}/{rest}", halyard_sim::escape(&self.room))
    }
}

/// The test harness shows this only for a story that fails. After a panic the server prints it.
impl Drop for Story {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            eprintln!("The end of the server's log:\n{}", self.server.log_tail());
        }
    }
}

pub fn topic(sender: &str, text: &str) -> Draft {
    Draft::state(sender, "m.room.topic", "", json!({ "topic": text }))
}

/// The items of a JSON list, or none if it is absent.
pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub fn ids(events: &[Value]) -> Vec<&str> {
    events.iter().filter_map(|event| event["event_id"].as_str()).collect()
}

/// The status and code with which a call was refused.
pub fn refusal<T: std::fmt::Debug>(outcome: Result<T>) -> (u16, String) {
    let error = outcome.expect_err("the call should have been refused");
    let halyard_sim::Refusal(reply) = error.downcast_ref().expect("a refusal, not a failure");
    (reply.status, reply.body["errcode"].as_str().unwrap_or_default().to_owned())
}
