//! A cluster as the runbook sets it up: a plan, a file for each node, and a process for each.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

/// An address that one node has to itself, so that all nodes can use the same ports.
#[derive(Debug, Clone, Copy)]
pub struct Machine(pub Ipv4Addr);

impl Machine {
    pub fn for_nodes(self) -> SocketAddr {
        (self.0, 7400).into()
    }

    /// Where the node listens if a proxy has its address [for nodes](Self::for_nodes).
    pub fn behind_proxy(self) -> SocketAddr {
        (self.0, 7401).into()
    }

    pub fn for_clients(self) -> SocketAddr {
        (self.0, 7402).into()
    }

    pub fn for_admin(self) -> SocketAddr {
        (self.0, 7403).into()
    }
}

pub struct PlannedNode {
    pub name: String,
    pub roles: Vec<String>,
    pub machine: Machine,
    pub data_dir: PathBuf,
}

/// Registration is open and rate limits are off.
pub struct Plan {
    pub server_name: String,
    pub partitions: u16,
    /// The URL of each remote server.
    pub peers: BTreeMap<String, String>,
    pub nodes: Vec<PlannedNode>,
    pub has_proxies: bool,
}

impl Plan {
    /// Writes the plan into `dir`, and has `executable` make each node's [file](Self::config).
    pub fn write(&self, executable: &Path, dir: &Path) -> Result<()> {
        let plan = json!({
            "server_name": self.server_name,
            "partitions": self.partitions,
            "clients": {"open_registration": true, "rate_limits": false},
            "federation": {"peers": self.peers},
            "nodes": Value::from_iter(self.nodes.iter().map(|node| self.entry(node))),
        });
        fs::write(dir.join("plan.toml"), toml::to_string(&plan)?)?;
        let mut command = Command::new(executable);
        command.args(["cluster", "plan", "plan.toml", "--out", "config"]).current_dir(dir);
        let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn entry(&self, PlannedNode { name, roles, machine, data_dir }: &PlannedNode) -> Value {
        let mut entry = json!({
            "name": name,
            "roles": roles,
            "address": machine.for_nodes(),
            "admin_listen": machine.for_admin(),
            "data_dir": data_dir,
        });
        if self.has_proxies {
            entry["listen"] = json!(machine.behind_proxy());
        }
        if roles.iter().any(|role| role == "sync") {
            entry["client_listen"] = json!(machine.for_clients());
        }
        entry
    }

    pub fn config(dir: &Path, node: &str) -> PathBuf {
        dir.join(format!("config/{node}.toml"))
    }

    /// Those that start one node of the plan in `dir`.
    pub fn arguments(dir: &Path, node: &str) -> Vec<OsString> {
        vec!["node".into(), "--config".into(), Self::config(dir, node).into()]
    }
}
