//! Ends and starts the nodes of a cluster that was started with `--no-restart`.

use std::{
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::{
    process::{Child, Command},
    time::sleep,
};

use super::stage::Stage;
use crate::{Homeserver, homeserver::PATIENCE, launch::Node};

pub const GLANCE: Duration = Duration::from_millis(25);

pub fn with_role(stage: &Stage, role: &str) -> Result<Vec<Node>> {
    Ok(stage.server.nodes()?.into_iter().filter(|node| node.roles == [role]).collect())
}

fn pid(node: &Node) -> Pid {
    Pid::from_raw(node.pid.cast_signed())
}

pub fn end(node: &Node) -> Result<()> {
    Ok(kill(pid(node), Signal::SIGKILL)?)
}

/// On that one CPU, if there is one.
pub async fn restart(node: &Node, cpu: Option<usize>) -> Result<Child> {
    end(node)?;
    // Until it has been reaped, it may hold its ports.
    while kill(pid(node), None).is_ok() {
        sleep(GLANCE).await;
    }
    start(node, cpu)
}

pub fn start(node: &Node, cpu: Option<usize>) -> Result<Child> {
    let pinning = cpu.into_iter().flat_map(|cpu| ["taskset".into(), "-c".into(), cpu.to_string()]);
    let words = Vec::from_iter(pinning.chain(node.command.iter().cloned()));
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).stdout(Stdio::null()).stderr(Stdio::null());
    Ok(command.kill_on_drop(true).spawn()?)
}

pub async fn until_healthy(stage: &Stage, worker: &Node) -> Result<()> {
    let (url, began) = (worker.client_url.as_ref().context("a worker has a URL")?, Instant::now());
    let alone = Homeserver::new(stage.server.homeserver.name(), &[url])?;
    while !alone.is_healthy().await {
        ensure!(began.elapsed() < PATIENCE, "the worker does not come back");
        sleep(GLANCE).await;
    }
    Ok(())
}
