//! What an operator sees: metrics, the status page and logs.

mod costs;
mod logs;
mod metrics;
mod page;

use std::process::Command;

use anyhow::{Context, Result, ensure};
use halyard_sim::{Device, Draft, Launch, Launched, RemoteServer, Remotes, Topology};
use serde_json::json;

const HALYARD: &str = env!("CARGO_BIN_EXE_halyard");
const MODERATOR: &str = "@moderator:far.test";
const BOB: &str = "@bob:far.test";

/// Ann's room, which Bob joined on one branch. `fork` is the event before his join.
struct Stage {
    server: Launched,
    far: RemoteServer,
    ann: Device,
    room: String,
    fork: String,
    _remotes: Remotes,
}

impl Stage {
    async fn new(environment: &[&str]) -> Result<Self> {
        let remotes = Remotes::start(&["far.test"]).await?;
        let mut launch = Launch::new(HALYARD, Topology::Serve);
        launch.wrapper = ["env"].iter().chain(environment).map(ToString::to_string).collect();
        let server = launch.start(&remotes).await?;
        let far = remotes.get("far.test")?.clone();
        let ann = server.homeserver.register("ann").await?;
        let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
        far.join(&room, MODERATOR).await?;
        let fork = ann.set_power(&room, &[(MODERATOR, 100)]).await?;
        far.send(&room, Draft::join(BOB).after([&fork])).await?;
        Ok(Self { server, far, ann, room, fork, _remotes: remotes })
    }

    /// Makes the room invite-only on another branch, so that resolution drops Bob's join.
    async fn close_room(&self) -> Result<String> {
        self.far.send(&self.room, Draft::join_rule(MODERATOR, "invite").after([&self.fork])).await
    }

    /// One of the fields that `halyard admin page` prints.
    fn admin(&self, field: &str) -> Result<String> {
        let dir = self.server.data_dir();
        let output = Command::new(HALYARD).args(["admin", "page", "--dir"]).arg(dir).output()?;
        ensure!(output.status.success(), "{output:?}");
        let printed = String::from_utf8(output.stdout)?;
        let value = printed.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(": "));
        Ok(value.with_context(|| format!("no {field} in {printed}"))?.to_owned())
    }

    fn get(&self, path: &str) -> Result<reqwest::RequestBuilder> {
        let client = reqwest::Client::builder().no_proxy().build()?;
        Ok(client.get(self.admin("url")? + path))
    }
}
