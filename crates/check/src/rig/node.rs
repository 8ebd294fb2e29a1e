//! One node's process, with a supervisor that starts it again if it exits by itself.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File},
    io::Write,
    path::PathBuf,
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result};
use halyard_sim::kill;
use halyard_sim::{Machine, Plan};
use nix::sys::signal::Signal;
use tokio::{
    process::Command,
    sync::{oneshot, watch},
    task::{JoinHandle, spawn_blocking},
    time::{sleep, timeout},
};

use super::disks;
use crate::{schedule::Role, workload::PATIENCE};

const RESTART_PAUSE: Duration = Duration::from_millis(200);

pub type Pid = watch::Receiver<Option<nix::unistd::Pid>>;

pub struct Node {
    pub name: String,
    pub role: Role,
    pub machine: Machine,
    pub environment: BTreeMap<&'static str, OsString>,
    /// The documentation lets a node exit when it meets damage.
    pub may_exit: bool,
    pub unprovoked_exits: Vec<String>,
    /// Gone for good, so that no repair starts it.
    pub is_lost: bool,
    pub executable: PathBuf,
    /// Those of `halyard node`, unless it is a whole server.
    pub arguments: Vec<OsString>,
    dir: PathBuf,
    /// How long its log was when [`Self::expect_rival`] was called.
    rival_expected_from: Option<usize>,
    pid: watch::Sender<Option<nix::unistd::Pid>>,
    supervisor: Option<Supervisor>,
}

struct Supervisor {
    /// Sending on this stops the node with SIGTERM, and dropping it kills the node.
    stop: oneshot::Sender<()>,
    exits: JoinHandle<Result<Vec<String>>>,
}

impl Node {
    pub fn new(name: String, role: Role, machine: Machine, setup: &super::Setup) -> Self {
        Self {
            arguments: Plan::arguments(&setup.dir, &name),
            name,
            role,
            machine,
            // So that the longest faults are met by rebuilding.
            environment: [("HALYARD__CLUSTER__REPLACE_AFTER_S", "15".into())].into(),
            may_exit: false,
            unprovoked_exits: Vec::new(),
            is_lost: false,
            executable: setup.executable.clone(),
            dir: setup.dir.clone(),
            rival_expected_from: None,
            pid: watch::Sender::default(),
            supervisor: None,
        }
    }

    /// One of this node's files or folders.
    pub fn path(&self, extension: &str) -> PathBuf {
        self.dir.join(&self.name).with_extension(extension)
    }

    pub fn has_disk(&self) -> bool {
        matches!(self.role, Role::Log | Role::Store)
    }

    pub fn config(&self) -> PathBuf {
        Plan::config(&self.dir, &self.name)
    }

    pub fn pid(&self) -> Pid {
        self.pid.subscribe()
    }

    /// The highest term in which this node has said that it leads the log.
    pub fn last_term_as_log_leader(&self) -> Option<u64> {
        let log = fs::read_to_string(self.path("log")).ok()?;
        let terms = log.lines().filter_map(|line| line.split_once(": leading group=log term="));
        terms.filter_map(|(_, term)| term.split(' ').next()?.parse().ok()).max()
    }

    /// A node goes on after these, but each is a bug.
    pub fn contained_panics(&self) -> Vec<String> {
        let log = fs::read(self.path("log")).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines = log.lines().filter(|line| line.contains("a panic was contained"));
        lines.map(|line| format!("{}: {line}", self.name)).collect()
    }

    /// Does nothing if the node is running.
    pub fn start(&mut self) -> Result<()> {
        if self.supervisor.is_some() {
            return Ok(());
        }
        self.is_lost = false;
        let mut log = File::options().create(true).append(true).open(self.path("log"))?;
        writeln!(log, "--- started by the checker with {:?}", self.environment)?;
        let mut command = Command::new(&self.executable);
        command.args(&self.arguments).envs(&self.environment).kill_on_drop(true);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let (stop, stopped) = oneshot::channel();
        let exits = tokio::spawn(supervise(command, self.pid.clone(), stopped));
        self.supervisor = Some(Supervisor { stop, exits });
        Ok(())
    }

    pub async fn kill(&mut self) -> Result<()> {
        let Some(Supervisor { stop, exits }) = self.supervisor.take() else { return Ok(()) };
        drop(stop);
        self.await_exit(exits).await
    }

    pub async fn lose(&mut self) -> Result<()> {
        self.is_lost = true;
        self.kill().await
    }

    /// Pauses the node meanwhile.
    pub async fn copy_disk(&self) -> Result<()> {
        let (data, old) = (self.path("data"), self.path("old"));
        self.signal(Signal::SIGSTOP);
        spawn_blocking(move || disks::copy(&data, &old)).await??;
        self.signal(Signal::SIGCONT);
        Ok(())
    }

    pub async fn wipe(&mut self) -> Result<()> {
        self.kill().await?;
        Ok(fs::remove_dir_all(self.path("data"))?)
    }

    /// Kills the node, and puts the copy back.
    pub async fn roll_back(&mut self) -> Result<()> {
        self.kill().await?;
        disks::replace(&self.path("data"), &self.path("old"))
    }

    /// Kills the node, and exchanges its disk with the copy.
    pub async fn swap_disks(&mut self) -> Result<()> {
        self.kill().await?;
        for (from, to) in [("data", "spare"), ("old", "data"), ("spare", "old")] {
            fs::rename(self.path(from), self.path(to))?;
        }
        Ok(())
    }

    pub async fn terminate(&mut self) -> Result<()> {
        let Some(Supervisor { stop, exits }) = self.supervisor.take() else { return Ok(()) };
        // It fails only if the supervisor has failed, which `exits` reports.
        stop.send(()).unwrap_or(());
        self.await_exit(exits).await
    }

    /// Until it is next stopped, it may exit once, with 75, if a leader with another history calls it.
    pub fn expect_rival(&mut self) -> Result<()> {
        self.rival_expected_from = Some(fs::read(self.path("log"))?.len());
        Ok(())
    }

    async fn await_exit(&mut self, exits: JoinHandle<Result<Vec<String>>>) -> Result<()> {
        let mut exits = exits.await??;
        if let Some(from) = self.rival_expected_from.take()
            && String::from_utf8_lossy(&fs::read(self.path("log"))?[from..])
                .contains("holds another history than this node")
        {
            exits.pop_if(|how| how == "exit status: 75");
        }
        if !self.may_exit {
            self.unprovoked_exits.extend(exits.iter().map(|how| format!("{}: {how}", self.name)));
        }
        Ok(())
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = *self.pid.borrow() {
            // It fails only if the process has just ended, which the supervisor reports.
            kill(pid, signal).unwrap_or(());
        }
    }
}

/// Returns how each process that was not killed ended.
async fn supervise(
    mut command: Command,
    pid: watch::Sender<Option<nix::unistd::Pid>>,
    mut stopped: oneshot::Receiver<()>,
) -> Result<Vec<String>> {
    let mut exits = Vec::new();
    loop {
        let mut child = command.spawn()?;
        let id = child.id().map(|id| nix::unistd::Pid::from_raw(id.cast_signed()));
        pid.send_replace(id);
        let exit = tokio::select! {
            status = child.wait() => Some(status?),
            request = &mut stopped => {
                if let (Ok(()), Some(id)) = (request, id) {
                    kill(id, Signal::SIGTERM)?;
                    let status = timeout(PATIENCE, child.wait()).await.context("SIGTERM is ignored")??;
                    exits.extend((!status.success()).then(|| format!("{status} after SIGTERM")));
                }
                None
            }
        };
        pid.send_replace(None);
        let Some(status) = exit else {
            child.kill().await?;
            return Ok(exits);
        };
        exits.push(status.to_string());
        sleep(RESTART_PAUSE).await;
    }
}
