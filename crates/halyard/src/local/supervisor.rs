//! Runs one process for each node, restarts those that die, and keeps `cluster.json` true.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use halyard_model::Role;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde::Serialize;
use tokio::{process::Command, time::sleep};

use crate::{
    config::{Config, Node, secrets},
    process::stop_requested,
};

const RESTART_DELAY: Duration = Duration::from_millis(500);
const HEALTH_INTERVAL: Duration = Duration::from_millis(50);
const STOP_TIMEOUT: Duration = Duration::from_secs(15);

/// One entry of `cluster.json`.
#[derive(Serialize)]
struct Process {
    name: String,
    roles: BTreeSet<Role>,
    pid: u32,
    client_url: Option<String>,
    admin_url: Option<String>,
    data_dir: PathBuf,
    command: Vec<String>,
    #[serde(skip)]
    running: bool,
}

enum Happening {
    Exited(usize, std::io::Result<ExitStatus>),
    RestartDue(usize),
}

struct Supervisor {
    processes: Vec<Process>,
    happenings: FuturesUnordered<LocalBoxFuture<'static, Happening>>,
}

pub async fn run(
    nodes: impl Iterator<Item = (&Node, PathBuf)>,
    manifest: &Path,
    restart: bool,
) -> Result<()> {
    if manifest.exists() {
        std::fs::remove_file(manifest)?;
    }
    let processes =
        nodes.map(|(node, config)| Process::of(node, &config)).collect::<Result<_>>()?;
    let mut supervisor = Supervisor { processes, happenings: FuturesUnordered::new() };
    let outcome = tokio::select! {
        biased;
        stop = stop_requested() => stop,
        failure = supervisor.supervise(manifest, restart) => failure,
    };
    supervisor.stop().await;
    outcome
}

impl Process {
    fn of(node: &Node, config: &Path) -> Result<Self> {
        let data_dir = Config::load(config)?.node.data_dir;
        std::fs::create_dir_all(&data_dir)?;
        let executable = std::env::current_exe()?.display().to_string();
        Ok(Self {
            name: node.name.clone(),
            roles: node.roles.clone(),
            pid: 0,
            client_url: node.client_url(),
            admin_url: node.admin_url(),
            data_dir: data_dir.canonicalize()?,
            command: vec![
                executable,
                "node".into(),
                "--config".into(),
                config.display().to_string(),
            ],
            running: false,
        })
    }
}

impl Supervisor {
    async fn supervise(&mut self, manifest: &Path, restart: bool) -> Result<()> {
        (0..self.processes.len()).try_for_each(|index| self.start(index))?;
        let urls: Vec<_> = self.processes.iter().filter_map(|it| it.client_url.clone()).collect();
        let mut ready = std::pin::pin!(all_healthy(&urls).fuse());
        let mut is_ready = false;
        loop {
            tokio::select! {
                healthy = &mut ready => {
                    healthy?;
                    is_ready = true;
                    tracing::info!("the cluster is ready at {}", urls.join(" and "));
                }
                Some(happening) = self.happenings.next() => match happening {
                    Happening::Exited(index, status) => {
                        let (process, status) = (&mut self.processes[index], status?);
                        process.running = false;
                        // Its own error, such as a port in use, which a restart would only repeat.
                        if !is_ready && status.code().is_some_and(|code| code != crate::node::DISK_FAILED) {
                            bail!("{} could not start; its message is above", process.name);
                        }
                        tracing::warn!(node = process.name, "a node ended with {status}");
                        if restart {
                            let due = sleep(RESTART_DELAY).map(move |()| Happening::RestartDue(index));
                            self.happenings.push(due.boxed_local());
                        }
                        continue;
                    }
                    Happening::RestartDue(index) => self.start(index)?,
                },
                else => std::future::pending().await,
            }
            if is_ready {
                let nodes = serde_json::json!({ "nodes": self.processes });
                secrets::write_private(manifest, &format!("{nodes:#}\n"))?;
            }
        }
    }

    fn start(&mut self, index: usize) -> Result<()> {
        let process = &mut self.processes[index];
        let mut child = Command::new(&process.command[0])
            .args(&process.command[1..])
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {}", process.name))?;
        process.pid = child.id().expect("nothing has waited for it yet");
        process.running = true;
        let exit = async move { Happening::Exited(index, child.wait().await) };
        self.happenings.push(exit.boxed_local());
        Ok(())
    }

    /// Nodes that have not ended in time are killed as their handles drop.
    async fn stop(mut self) {
        for process in self.processes.iter().filter(|process| process.running) {
            // It fails only if the node has just ended by itself.
            let _ = kill(Pid::from_raw(process.pid.cast_signed()), Signal::SIGTERM);
        }
        let _ = tokio::time::timeout(STOP_TIMEOUT, self.happenings.by_ref().count()).await;
    }
}

async fn all_healthy(urls: &[String]) -> Result<()> {
    let client = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(2)).build()?;
    for url in urls {
        let check = || client.get(format!("{url}/health")).send();
        while !check().await.is_ok_and(|response| response.status().is_success()) {
            sleep(HEALTH_INTERVAL).await;
        }
    }
    Ok(())
}
