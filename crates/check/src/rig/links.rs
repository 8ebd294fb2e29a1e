//! The network between nodes: a TCP proxy in front of each, which can slow or hold back either
//! direction.
//!
//! The sender of a connection is found through `/proc`, so nothing here needs root.

use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use halyard_link_proxy::{Valve, Way};
use procfs::process::{FDTarget, Process};
use tokio::{
    net::TcpListener,
    runtime::{Builder, Runtime},
    sync::watch,
    task::spawn_blocking,
    time::timeout,
};

use super::node::Pid;

const THREADS: usize = 4;

/// For how long each direction, as `(from, to)`, holds what it carries.
type Cuts = HashMap<(usize, usize), Duration>;

pub struct Links {
    cuts: watch::Sender<Cuts>,
    /// On the clients' threads, a crowd that reconnects would stall every link at once.
    runtime: Option<Runtime>,
}

pub struct Endpoint {
    pub proxy: SocketAddr,
    pub node: SocketAddr,
    pub pid: Pid,
}

impl Links {
    pub async fn start(endpoints: Vec<Endpoint>) -> Result<Self> {
        let endpoints = Arc::new(endpoints);
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        let proxies = runtime.handle().clone();
        let links = Self { cuts: watch::Sender::default(), runtime: Some(runtime) };
        for (callee, endpoint) in endpoints.iter().enumerate() {
            let listener = proxies.spawn(TcpListener::bind(endpoint.proxy)).await??;
            let (endpoints, cuts) = (endpoints.clone(), links.cuts.subscribe());
            let (entrance, node) = (endpoint.proxy, endpoint.node);
            proxies.spawn(halyard_link_proxy::serve(listener, node, move |source| {
                let endpoints = endpoints.clone();
                let find = move || owner_of(source, entrance, &endpoints);
                let caller = async { spawn_blocking(find).await.ok().flatten() }.boxed().shared();
                Connection { cuts: cuts.clone(), caller, callee }
            }));
        }
        Ok(links)
    }

    /// Bytes that come while others are held queue behind them, so they take up to twice the lag.
    pub fn slow(&self, directions: impl IntoIterator<Item = (usize, usize)>, lag: Duration) {
        self.cuts.send_modify(|cuts| cuts.extend(directions.into_iter().map(|way| (way, lag))));
    }

    pub fn heal(&self) {
        self.cuts.send_modify(Cuts::clear);
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

struct Connection {
    cuts: watch::Receiver<Cuts>,
    caller: Shared<BoxFuture<'static, Option<usize>>>,
    callee: usize,
}

impl Valve for Connection {
    async fn pass(&self, way: Way) -> bool {
        if self.cuts.borrow().is_empty() {
            // Reading `/proc` takes a while, so it is begun before any cut needs the answer. But not
            // before bytes pass: for every attempt to reach a dead node, it would starve the cluster.
            self.caller.clone().now_or_never();
            return true;
        }
        // A caller that cannot be found has gone, and its bytes must not slip through.
        let Some(caller) = self.caller.clone().await else { return false };
        let direction = match way {
            Way::ToCallee => (caller, self.callee),
            Way::ToCaller => (self.callee, caller),
        };
        let mut cuts = self.cuts.clone();
        let lag = cuts.borrow().get(&direction).copied().unwrap_or_default();
        let healed = cuts.wait_for(|cuts| !cuts.contains_key(&direction));
        !matches!(timeout(lag, healed).await, Ok(Err(_)))
    }
}

fn owner_of(source: SocketAddr, target: SocketAddr, endpoints: &[Endpoint]) -> Option<usize> {
    let mut sockets = procfs::net::tcp().ok()?.into_iter();
    let socket = sockets.find(|s| s.local_address == source && s.remote_address == target)?;
    endpoints.iter().position(|endpoint| {
        let process = endpoint.pid.borrow().and_then(|pid| Process::new(pid.as_raw()).ok());
        let mut files =
            process.and_then(|process| process.fd().ok()).into_iter().flatten().flatten();
        files.any(|file| matches!(file.target, FDTarget::Socket(inode) if inode == socket.inode))
    })
}
