//! The server under test during a run: started or found, and sometimes killed.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use futures::future::select_ok;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use super::{pushes::GATEWAY_NAME, side::Side};
use crate::{
    Homeserver, Launch, Launched, Remotes,
    remote::SigningKey,
    workload::{self, Fault, RemoteSettings, Victim},
};

pub async fn start_remotes(settings: &RemoteSettings, keys: &[SigningKey]) -> Result<Remotes> {
    let mut remotes = Remotes::default();
    for (nth, key) in (0..).zip(keys) {
        let listen = nth_address(settings, nth)?;
        remotes.add_with_key(&format!("remote{}.test", nth + 1), listen, key).await?;
    }
    Ok(remotes)
}

pub fn nth_address(settings: &RemoteSettings, nth: u16) -> Result<SocketAddr> {
    let Some(first) = settings.listen else { return Ok(([127, 0, 0, 1], 0).into()) };
    let port = first.port().checked_add(nth).context("`remotes.listen` runs out of ports")?;
    Ok(SocketAddr::new(first.ip(), port))
}

/// Of a large cluster, the first may have vanished.
const URLS_TRIED: usize = 3;

pub struct Target {
    pub homeserver: Homeserver,
    launched: Option<Launched>,
    given_pids: Vec<u32>,
}

impl Target {
    pub async fn open(workload: &workload::Workload, side: &Side) -> Result<Self> {
        let (settings, remotes) = (workload.target.get_ref(), &side.remotes);
        let Some(topology) = settings.topology() else {
            let homeserver = Homeserver::new(&settings.server_name, &settings.urls)?;
            let reach = async |url| {
                let worker = Homeserver::new(&settings.server_name, &[url])?;
                worker.request(http::Method::GET, "/_matrix/client/versions", None).await?.ok()
            };
            let tried = settings.urls.iter().take(URLS_TRIED);
            let reached = select_ok(tried.map(|url| Box::pin(reach(url)))).await.map(drop);
            reached.with_context(|| format!("no Matrix server answers at {}", settings.urls[0]))?;
            remotes.connect(&homeserver);
            return Ok(Self { homeserver, launched: None, given_pids: settings.pids.clone() });
        };
        let mut launch = Launch::new(std::env::current_exe()?, topology);
        launch.server_name.clone_from(&settings.server_name);
        launch.wrapper.clone_from(&settings.wrapper);
        if workload.presence_s.0 > 0.0 {
            launch
                .wrapper
                .splice(..0, ["env", "HALYARD__CLIENTS__PRESENCE=true"].map(String::from));
        }
        let gateway = side.gateway.as_ref().map(|it| it.address);
        launch.flags.extend(gateway.map(|at| format!("--peer={GATEWAY_NAME}=http://{at}")));
        let launched = launch.start_serving(remotes).await?;
        // One process has no replicas to wait for, and may be an old build without `admin status`.
        if topology != crate::Topology::Serve {
            launched.settle().await?;
        }
        Ok(Self {
            homeserver: launched.homeserver.clone(),
            launched: Some(launched),
            given_pids: Vec::new(),
        })
    }

    /// The server's processes, each with its roles if it is a node of a cluster that we started.
    pub fn processes(&self) -> Vec<(u32, Option<String>)> {
        let Some(launched) = &self.launched else {
            return self.given_pids.iter().map(|&pid| (pid, None)).collect();
        };
        let nodes = launched.nodes().unwrap_or_default();
        let roles =
            |pid| nodes.iter().find(|node| node.pid == pid).map(|node| node.roles.join("+"));
        launched.pids().into_iter().map(|pid| (pid, roles(pid))).collect()
    }

    pub fn log_tail(&self) -> Option<String> {
        self.launched.as_ref().map(Launched::log_tail).filter(|tail| !tail.is_empty())
    }

    /// Lets a server that we started end by itself, so that a profiler in it writes what it has.
    pub async fn close(self) -> Result<()> {
        let Some(launched) = self.launched else { return Ok(()) };
        launched.terminate().await
    }

    /// Kills with SIGKILL. `cluster up` restarts single nodes; after killing all, we restart it.
    pub async fn strike(&mut self, Fault { kill: victim, share, .. }: Fault) -> Result<()> {
        let launched = self.launched.as_mut().expect("faults are refused for a running server");
        if victim == Victim::All {
            return launched.restart().await;
        }
        let role = format!("{victim:?}").to_lowercase();
        let mut nodes = launched.nodes()?;
        nodes.retain(|node| node.roles.contains(&role));
        ensure!(!nodes.is_empty(), "the cluster has no {role} node to kill");
        let count = ((nodes.len() as f64 * share.0).ceil() as usize).max(1);
        for node in &nodes[..count] {
            kill(Pid::from_raw(node.pid.cast_signed()), Signal::SIGKILL)?;
        }
        Ok(())
    }
}
