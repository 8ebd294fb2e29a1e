//! A server that starts as `halyard serve` and goes on as `halyard cluster up`, in one node's place.

use std::{ffi::OsString, fs};

use anyhow::{Context, Result};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;

use super::{ADMIN_PORT, CLIENT_PORT, Rig, address};
use crate::SERVER_NAME;

impl Rig {
    pub(super) fn serve(&mut self) {
        let admin = address(&self.nodes[0], ADMIN_PORT);
        self.run_whole(&format!("serve --admin-listen {admin} --data"));
    }

    pub async fn grow(&mut self) -> Result<()> {
        self.nodes[0].terminate().await?;
        self.run_whole("cluster up --dir");
        self.nodes[0].start()?;
        self.until_in_order().await
    }

    /// Takes away the disk that once held the only copy. `cluster up` starts its node again.
    pub async fn wipe_first_of_grown(&mut self) -> Result<()> {
        let listing = fs::read(self.nodes[0].path("data").join("cluster.json"))?;
        let first = &serde_json::from_slice::<Value>(&listing)?["nodes"][0];
        let pid = Pid::from_raw(first["pid"].as_i64().context("no pid")?.try_into()?);
        kill(pid, Signal::SIGSTOP)?;
        fs::remove_dir_all(first["data_dir"].as_str().context("no data_dir")?)?;
        kill(pid, Signal::SIGKILL)?;
        self.until_in_order().await
    }

    /// The command ends with the flag that takes the folder.
    fn run_whole(&mut self, command: &str) {
        let (node, words) = (&mut self.nodes[0], |text: &str| {
            text.split(' ').map(OsString::from).collect::<Vec<_>>()
        });
        let listen = address(node, CLIENT_PORT);
        let mut flags = format!(
            "--listen {listen} --server-name {SERVER_NAME} --open-registration --no-rate-limits"
        );
        flags.extend(self.peers.iter().map(|(name, url)| format!(" --peer {name}={url}")));
        node.arguments = [words(command), vec![node.path("data").into()], words(&flags)].concat();
        self.whole = Some(node.path("data"));
    }
}
