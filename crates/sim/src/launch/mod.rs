//! The one way in which runs and tests start Halyard: whole, by `serve` or `cluster up`, or node by
//! node from a [`Plan`].

mod plan;
pub mod signals;

use std::{
    ffi::OsString,
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
pub use plan::{Machine, Plan, PlannedNode};
use serde::Deserialize;
use sysinfo::{ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};
use tempfile::TempDir;

use crate::{Homeserver, Remotes, homeserver::PATIENCE};

/// Below the ports that the kernel hands out and that `cluster up` picks, so that nothing else
/// takes the server's port before it has started or while it is down.
const PORTS: Range<u16> = 1100..10_000;
const POLL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Topology {
    Serve,
    Cluster { log: u32, store: u32, relay: u32, sync: u32 },
}

impl Topology {
    /// What `cluster up` starts by default.
    pub const CLUSTER: Self = Self::Cluster { log: 3, store: 3, relay: 0, sync: 2 };
}

/// One entry of `cluster.json`.
#[derive(Debug, Clone, Deserialize)]
pub struct Node {
    pub name: String,
    pub roles: Vec<String>,
    pub pid: u32,
    pub client_url: Option<String>,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
}

pub struct Launch {
    pub executable: PathBuf,
    pub topology: Topology,
    pub server_name: String,
    /// By default, a [`free_address`].
    pub listen: Option<SocketAddr>,
    /// By default, a temporary folder.
    pub data_dir: Option<PathBuf>,
    /// Registration is open and rate limits are off, as by default.
    pub is_open: bool,
    /// Further flags, such as `--no-restart`.
    pub flags: Vec<String>,
    /// A command to run the server under, such as `taskset -c 0-7`. It must `exec` the server.
    pub wrapper: Vec<String>,
}

impl Launch {
    pub fn new(executable: impl Into<PathBuf>, topology: Topology) -> Self {
        Self {
            executable: executable.into(),
            topology,
            server_name: "halyard.test".into(),
            listen: None,
            data_dir: None,
            is_open: true,
            flags: Vec::new(),
            wrapper: Vec::new(),
        }
    }

    /// Starts the server, peered with `remotes`, and waits until it serves and every replica is
    /// ready, so that it can survive a fault.
    pub async fn start(self, remotes: &Remotes) -> Result<Launched> {
        let launched = self.start_serving(remotes).await?;
        launched.settle().await?;
        Ok(launched)
    }

    /// Waits only until it serves.
    pub async fn start_serving(mut self, remotes: &Remotes) -> Result<Launched> {
        self.flags.extend(remotes.peers().into_iter().flat_map(|peer| ["--peer".into(), peer]));
        let listen = match self.listen {
            Some(address) => address,
            None => free_address()?,
        };
        let homeserver = Homeserver::new(&self.server_name, &[format!("http://{listen}")])?;
        remotes.connect(&homeserver);
        let dir = TempDir::with_prefix("halyard-")?;
        let mut launched = Launched { launch: self, listen, homeserver, child: None, dir };
        launched.restart().await?;
        Ok(launched)
    }

    /// For a caller that runs the process itself.
    pub fn arguments(&self, data_dir: &Path, listen: SocketAddr) -> Vec<OsString> {
        let mut words = Vec::new();
        match self.topology {
            Topology::Serve => words.extend(["serve", "--data"].map(OsString::from)),
            Topology::Cluster { log, store, relay, sync } => {
                let counts = [("log", log), ("store", store), ("relay", relay), ("sync", sync)];
                words.extend(["cluster", "up"].map(OsString::from));
                words.extend(counts.map(|(role, count)| format!("--{role}={count}").into()));
                words.push("--dir".into());
            }
        }
        words.push(data_dir.into());
        let (listen, name) = (listen.to_string(), &self.server_name);
        let open = ["--open-registration", "--no-rate-limits"].into_iter().filter(|_| self.is_open);
        let flags = ["--listen", &listen, "--server-name", name].into_iter().chain(open);
        words.extend(flags.chain(self.flags.iter().map(String::as_str)).map(OsString::from));
        words
    }
}

/// Dropping it ends every process.
pub struct Launched {
    pub homeserver: Homeserver,
    launch: Launch,
    listen: SocketAddr,
    child: Option<Child>,
    dir: TempDir,
}

impl Launched {
    /// What was passed as `--data` or `--dir`.
    pub fn data_dir(&self) -> PathBuf {
        self.launch.data_dir.clone().unwrap_or_else(|| self.dir.path().join("data"))
    }

    /// Everything that the server has printed.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path()).unwrap_or_default()).into_owned()
    }

    pub fn log_tail(&self) -> String {
        self.log().lines().tail(30).join("\n")
    }

    fn log_path(&self) -> PathBuf {
        self.dir.path().join("server.log")
    }

    fn manifest_path(&self) -> PathBuf {
        self.data_dir().join("cluster.json")
    }

    /// The nodes in `cluster.json`.
    pub fn nodes(&self) -> Result<Vec<Node>> {
        #[derive(Deserialize)]
        struct Manifest {
            nodes: Vec<Node>,
        }
        Ok(serde_json::from_slice::<Manifest>(&fs::read(self.manifest_path())?)?.nodes)
    }

    /// The started process and its children.
    pub fn pids(&self) -> Vec<u32> {
        let Some(root) = self.child.as_ref().map(Child::id) else { return Vec::new() };
        let system = processes(ProcessesToUpdate::All);
        let children = system
            .processes()
            .values()
            .filter(|process| process.parent().is_some_and(|parent| parent.as_u32() == root));
        [root].into_iter().chain(children.map(|process| process.pid().as_u32())).collect()
    }

    /// Sends SIGKILL to every process, and waits until they are gone.
    pub fn kill_all(&mut self) {
        // A signal fails only if the process has already ended.
        let signal =
            |pid: u32, signal| kill(Pid::from_raw(pid.cast_signed()), signal).unwrap_or(());
        let Some(child) = &self.child else { return };
        // Frozen first, so that it cannot restart a node behind our back.
        signal(child.id(), Signal::SIGSTOP);
        let pids = self.pids();
        pids.iter().for_each(|&pid| signal(pid, Signal::SIGKILL));
        self.child.take().map(|mut child| child.wait());
        let pids = pids.into_iter().map(sysinfo::Pid::from_u32).collect_vec();
        // A process shows as a zombie while its other threads still hold its ports and locks.
        let is_running = |process: &sysinfo::Process| {
            process.status() != ProcessStatus::Zombie
                || process.tasks().is_some_and(|threads| !threads.is_empty())
        };
        while processes(ProcessesToUpdate::Some(&pids)).processes().values().any(is_running) {
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Sends SIGTERM, and fails unless the server then ends well.
    pub async fn terminate(mut self) -> Result<()> {
        let child = self.child.as_mut().context("it is not running")?;
        kill(Pid::from_raw(child.id().cast_signed()), Signal::SIGTERM)?;
        let deadline = Instant::now() + PATIENCE;
        while child.try_wait()?.is_none() {
            ensure!(Instant::now() < deadline, "the server ignores SIGTERM");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let status = child.wait()?;
        self.child = None;
        ensure!(status.success(), "the server ended with {status}:\n{}", self.log_tail());
        Ok(())
    }

    /// Kills whatever still runs, starts again on the same data, and waits until every URL serves.
    pub async fn restart(&mut self) -> Result<()> {
        self.kill_all();
        if self.manifest_path().exists() {
            fs::remove_file(self.manifest_path())?;
        }
        let log = fs::File::options().create(true).append(true).open(self.log_path())?;
        let mut command = self.halyard();
        command.args(self.launch.arguments(&self.data_dir(), self.listen));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.child = Some(command.spawn().with_context(|| format!("cannot run {command:?}"))?);

        let deadline = Instant::now() + PATIENCE;
        while !self.is_ready().await? {
            if let Some(status) = self.child.as_mut().and_then(|child| child.try_wait().ok()?) {
                self.child = None;
                bail!("the server ended with {status}:\n{}", self.log_tail());
            }
            ensure!(Instant::now() < deadline, "the server never got ready:\n{}", self.log_tail());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until `halyard admin status` shows nothing amiss.
    pub async fn settle(&self) -> Result<()> {
        let told = self.admin(&["status", "--wait", &PATIENCE.as_secs().to_string()]).await;
        told.map(drop).with_context(|| format!("the server did not settle\n{}", self.log_tail()))
    }

    /// Runs `halyard admin`, and returns what it prints.
    pub async fn admin(&self, arguments: &[&str]) -> Result<String> {
        let mut admin = tokio::process::Command::from(self.halyard());
        admin.args(["admin", "--dir"]).arg(self.data_dir()).args(arguments);
        let told = admin.kill_on_drop(true).output().await?;
        ensure!(told.status.success(), "{told:?}");
        Ok(String::from_utf8(told.stdout)?)
    }

    /// The wrapper may swap in another build, which only its own `admin` can talk to.
    fn halyard(&self) -> Command {
        let Launch { executable, wrapper, .. } = &self.launch;
        let mut words = wrapper.iter().map(Path::new).chain([executable.as_path()]);
        let mut command = Command::new(words.next().expect("the executable is always there"));
        command.args(words);
        command
    }

    async fn is_ready(&self) -> Result<bool> {
        if self.launch.topology != Topology::Serve {
            let Ok(nodes) = self.nodes() else { return Ok(false) };
            let urls = nodes.into_iter().filter_map(|node| node.client_url).collect_vec();
            self.homeserver.set_urls(&urls)?;
        }
        for url in self.homeserver.urls() {
            let node = Homeserver::new(self.homeserver.name(), &[url])?;
            if tokio::time::timeout(Duration::from_secs(5), node.is_healthy()).await != Ok(true) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Drop for Launched {
    fn drop(&mut self) {
        self.kill_all();
        if std::thread::panicking() {
            eprintln!("The end of the server's log:\n{}", self.log_tail());
        }
    }
}

/// An address on loopback that nothing else will pick. Linux routes all of 127/8 there.
pub fn own_loopback() -> Ipv4Addr {
    let [b, c, d] = [(); 3].map(|()| rand::random_range(1..255));
    if cfg!(target_os = "linux") { Ipv4Addr::new(127, b, c, d) } else { Ipv4Addr::LOCALHOST }
}

/// Somewhere for a server to listen. A port alone is not enough to keep servers apart: among 32
/// that start together, two would pick the same one about once in twenty times.
pub fn free_address() -> Result<SocketAddr> {
    let (ip, mut ports) = (own_loopback(), PORTS.map(|_| rand::random_range(PORTS)));
    let free = ports.find_map(|port| TcpListener::bind((ip, port)).ok());
    Ok(free.context("no loopback port is free")?.local_addr()?)
}

/// Threads are listed only for processes that are asked for by id.
fn processes(which: ProcessesToUpdate<'_>) -> System {
    let detail = match which {
        ProcessesToUpdate::All => ProcessRefreshKind::nothing().without_tasks(),
        ProcessesToUpdate::Some(_) => ProcessRefreshKind::nothing().with_tasks(),
    };
    let mut system = System::new().expect("this platform can list processes");
    system.refresh_processes_specifics(which, true, detail);
    system
}
