//! A cluster set up as the runbook says: a plan, a file for each node, and a process for each.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use halyard::config::Config;
use halyard_sim::{Homeserver, Machine, Plan, PlannedNode, Remotes, kill, own_loopback};
use nix::{sys::signal::Signal, unistd::Pid};
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
    time::timeout,
};

pub const HALYARD: &str = env!("CARGO_BIN_EXE_halyard");
pub const SERVER: &str = "halyard.test";
pub const PATIENCE: Duration = Duration::from_secs(180);
pub const LOGS: [&str; 3] = ["log-1", "log-2", "log-3"];
pub const STORES: [&str; 3] = ["store-1", "store-2", "store-3"];
pub const SYNCS: [&str; 2] = ["sync-1", "sync-2"];

pub fn halyard() -> Command {
    command_of(HALYARD.as_ref())
}

fn command_of(binary: &Path) -> Command {
    let mut command = Command::new(binary);
    command.stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Standard output, or an error that holds standard error.
pub async fn output(command: &mut Command, input: &str) -> Result<String> {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn()?;
    child.stdin.take().context("it has a pipe")?.write_all(input.as_bytes()).await?;
    let output = child.wait_with_output().await?;
    let [out, errors] = [output.stdout, output.stderr].map(String::from_utf8);
    ensure!(output.status.success(), "{}{}", out?, errors?);
    Ok(out?)
}

#[track_caller]
pub fn assert_refused(outcome: Result<String>, words: &str) {
    let error = outcome.expect_err("it should be refused").to_string();
    assert!(error.contains(words), "{words:?} is not in: {error}");
}

pub async fn terminate(child: &mut Child) -> Result<()> {
    kill(Pid::from_raw(child.id().context("it has ended")?.cast_signed()), Signal::SIGTERM)?;
    let status = timeout(PATIENCE, child.wait()).await??;
    ensure!(status.success(), "it ended with {status}");
    Ok(())
}

pub async fn eventually(what: &str, is_so: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let waiting = async {
        while !is_so().await? {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    };
    timeout(PATIENCE, waiting).await.with_context(|| format!("never: {what}"))?
}

pub struct Site {
    pub homeserver: Homeserver,
    machines: BTreeMap<String, Machine>,
    running: BTreeMap<String, Child>,
    pub peers: BTreeMap<String, String>,
    /// For the nodes and commands that start from now on.
    pub environment: BTreeMap<&'static str, PathBuf>,
    /// Likewise.
    pub binary: PathBuf,
    dir: TempDir,
}

impl Site {
    pub async fn full() -> Result<Self> {
        Self::of(&[&LOGS[..], &STORES, &SYNCS].concat()).await
    }

    pub async fn of(nodes: &[&str]) -> Result<Self> {
        let mut site = Self::planned(nodes).await?;
        site.start(nodes)?;
        site.settle().await?;
        Ok(site)
    }

    /// The same, federating with `remotes`.
    pub async fn among(nodes: &[&str], remotes: &Remotes) -> Result<Self> {
        let mut site = Self::planned(nodes).await?;
        site.peers.extend(remotes.servers().iter().map(|it| (it.name().into(), it.url())));
        site.replan(&[], &[]).await?;
        remotes.connect(&site.homeserver);
        site.start(nodes)?;
        site.settle().await?;
        Ok(site)
    }

    /// A node's name starts with its role. `node-N` has all roles.
    pub async fn planned(nodes: &[&str]) -> Result<Self> {
        let homeserver = Homeserver::new(SERVER, &[format!("http://{}", own_loopback())])?;
        let ((machines, running, peers), dir) = (Default::default(), TempDir::new()?);
        let environment = [("HALYARD__CLUSTER__REPLACE_AFTER_S", "15".into())].into();
        let binary = HALYARD.into();
        let mut site = Self { homeserver, machines, running, peers, environment, binary, dir };
        site.replan(nodes, &[]).await?;
        Ok(site)
    }

    pub async fn replan(&mut self, added: &[&str], removed: &[&str]) -> Result<()> {
        self.machines.extend(added.iter().map(|name| (name.to_string(), Machine(own_loopback()))));
        self.machines.retain(|name, _| !removed.contains(&name.as_str()));
        let nodes = self.machines.iter().map(|(name, machine)| {
            let roles = match name.split_once('-') {
                Some(("node", _)) | None => vec!["log".into(), "store".into(), "sync".into()],
                Some((role, _)) => vec![role.into()],
            };
            let data_dir = format!("../data/{name}").into();
            PlannedNode { name: name.clone(), roles, machine: *machine, data_dir }
        });
        let plan = Plan {
            server_name: SERVER.into(),
            partitions: 4,
            peers: self.peers.clone(),
            nodes: nodes.collect(),
            has_proxies: false,
        };
        plan.write(HALYARD.as_ref(), self.dir.path())?;
        let workers = plan.nodes.iter().filter(|node| node.roles.contains(&"sync".into()));
        let urls = Vec::from_iter(workers.map(|it| format!("http://{}", it.machine.for_clients())));
        self.homeserver.set_urls(&urls)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn config(&self, node: &str) -> PathBuf {
        Plan::config(self.dir.path(), node)
    }

    pub fn signing_key(&self, node: &str) -> Result<PathBuf> {
        Ok(Config::load(&self.config(node))?.cluster.signing_key_file)
    }

    pub fn data(&self, node: &str) -> PathBuf {
        self.path(&format!("data/{node}"))
    }

    pub fn node_command(&self, node: &str) -> Command {
        let mut command = command_of(&self.binary);
        command.args(Plan::arguments(self.dir.path(), node)).envs(&self.environment);
        command
    }

    pub fn start(&mut self, nodes: &[&str]) -> Result<()> {
        for node in nodes {
            let log = fs::File::options().create(true).append(true).open(self.path("log"))?;
            self.running.insert(node.to_string(), self.node_command(node).stderr(log).spawn()?);
        }
        Ok(())
    }

    /// Starts the nodes that have ended, as a service manager would.
    pub fn revive(&mut self) -> Result<()> {
        let mut ended = Vec::new();
        for (node, process) in &mut self.running {
            ended.extend(process.try_wait()?.map(|_| node.clone()));
        }
        ended.iter().try_for_each(|node| self.start(&[node]))
    }

    pub fn has_ended(&mut self, nodes: &[&str]) -> Result<bool> {
        let processes = self.running.iter_mut().filter(|(node, _)| nodes.contains(&node.as_str()));
        let ends =
            processes.map(|(_, process)| process.try_wait()).collect::<Result<Vec<_>, _>>()?;
        Ok(ends.iter().any(Option::is_some))
    }

    fn take(&mut self, node: &str) -> Result<Child> {
        self.running.remove(node).with_context(|| format!("{node} is not running"))
    }

    pub async fn stop(&mut self, node: &str) -> Result<()> {
        terminate(&mut self.take(node)?).await
    }

    pub async fn kill(&mut self, nodes: &[&str]) -> Result<()> {
        for node in nodes {
            self.take(node)?.kill().await?;
        }
        Ok(())
    }

    pub fn signal(&self, nodes: &[&str], signal: Signal) -> Result<()> {
        nodes.iter().try_for_each(|node| {
            let id = self.running[*node].id().context("it has ended")?;
            Ok(kill(Pid::from_raw(id.cast_signed()), signal)?)
        })
    }

    pub async fn ended(&mut self, node: &str) -> Result<ExitStatus> {
        Ok(timeout(PATIENCE, self.take(node)?.wait()).await??)
    }

    pub async fn admin(&self, command: &str) -> Result<String> {
        self.admin_with_input(command, "").await
    }

    pub async fn admin_with_input(&self, command: &str, input: &str) -> Result<String> {
        let mut admin = command_of(&self.binary);
        admin.current_dir(&self.dir).args(["admin", "--dir", "."]).args(command.split(' '));
        output(admin.envs(&self.environment), input).await
    }

    /// Waits until the status shows nothing amiss, and returns it.
    pub async fn settle(&self) -> Result<Value> {
        let command = format!("status --json --wait {}", PATIENCE.as_secs());
        Ok(serde_json::from_str(&self.admin(&command).await.with_context(|| self.log_tail())?)?)
    }

    /// Repeats a command until it succeeds and its output holds `words`.
    pub async fn until(&self, command: &str, words: &str) -> Result<()> {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        loop {
            match self.admin(command).await {
                Ok(output) if output.contains(words) => return Ok(()),
                last if tokio::time::Instant::now() > deadline => {
                    bail!("`{command}` never said {words:?}: {last:?}\n{}", self.log_tail());
                }
                _ => tokio::time::sleep(Duration::from_millis(250)).await,
            }
        }
    }

    pub fn machine(&self, node: &str) -> Machine {
        self.machines[node]
    }

    pub async fn is_healthy(&self, node: &str) -> Result<bool> {
        Ok(self.admin_page(node, "health").await?.status().is_success())
    }

    /// The sum of a node's samples whose lines have all of `parts`.
    pub async fn counted(&self, node: &str, parts: &[&str]) -> Result<usize> {
        let metrics = self.metrics(node).await?;
        let is_counted =
            |line: &&str| !line.starts_with('#') && parts.iter().all(|it| line.contains(it));
        let samples = metrics.lines().filter(is_counted).filter_map(|it| it.rsplit(' ').next());
        Ok(samples.map(str::parse::<usize>).sum::<Result<_, _>>()?)
    }

    pub async fn metrics(&self, node: &str) -> Result<String> {
        Ok(self.admin_page(node, "metrics").await?.text().await?)
    }

    async fn admin_page(&self, node: &str, path: &str) -> Result<reqwest::Response> {
        let client = reqwest::Client::builder().no_proxy().build()?;
        Ok(client.get(format!("http://{}/{path}", self.machines[node].for_admin())).send().await?)
    }

    /// With its first lines, which say why a node did not start.
    fn log_tail(&self) -> String {
        let log = fs::read_to_string(self.path("log")).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let (earlier, tail) = lines.split_at(lines.len().saturating_sub(40));
        [&earlier[..earlier.len().min(20)], tail].concat().join("\n")
    }
}

pub async fn copy_dir(from: &Path, to: &Path) -> Result<()> {
    output(Command::new("cp").arg("-R").args([from, to]), "").await.map(drop)
}

/// One node's entry in a status.
pub fn node<'a>(status: &'a Value, name: &str) -> Option<&'a Value> {
    status["nodes"].as_array()?.iter().find(|node| node["name"] == name)
}
