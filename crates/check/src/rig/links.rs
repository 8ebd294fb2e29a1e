//! The network between nodes: a TCP proxy in front of each, which can slow or hold back either
//! direction.
//!
//! The sender of a connection is found through `/proc`, so nothing here needs root.

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use halyard_link_proxy::{Valve, Way};
use parking_lot::Mutex;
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
        let (endpoints, census) = (Arc::new(endpoints), Arc::<Census>::default());
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        let proxies = runtime.handle().clone();
        let links = Self { cuts: watch::Sender::default(), runtime: Some(runtime) };
        for (callee, endpoint) in endpoints.iter().enumerate() {
            let listener = proxies.spawn(TcpListener::bind(endpoint.proxy)).await??;
            let (endpoints, cuts) = (endpoints.clone(), links.cuts.subscribe());
            let (entrance, node, census) = (endpoint.proxy, endpoint.node, census.clone());
            proxies.spawn(halyard_link_proxy::serve(listener, node, move |source| {
                let (endpoints, census, opened) =
                    (endpoints.clone(), census.clone(), Instant::now());
                let find =
                    move || census.owner_of((source, entrance), opened, || owners(&endpoints));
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

/// The node behind each socket, by its local and remote address.
type Owners = HashMap<(SocketAddr, SocketAddr), usize>;

/// The last reading of `/proc`, and when it began. It lists every socket of the machine, so with one
/// for each connection, clusters that start together would leave their nodes no processor.
#[derive(Default)]
struct Census(Mutex<Option<(Instant, Owners)>>);

impl Census {
    fn owner_of(
        &self,
        socket: (SocketAddr, SocketAddr),
        opened: Instant,
        read: impl FnOnce() -> Owners,
    ) -> Option<usize> {
        let mut last = self.0.lock();
        last.take_if(|(began, _)| *began < opened);
        last.get_or_insert_with(|| (Instant::now(), read())).1.get(&socket).copied()
    }
}

fn owners(endpoints: &[Endpoint]) -> Owners {
    let mut by_inode = HashMap::new();
    for (node, endpoint) in endpoints.iter().enumerate() {
        let process = endpoint.pid.borrow().and_then(|pid| Process::new(pid.as_raw()).ok());
        for file in process.and_then(|process| process.fd().ok()).into_iter().flatten().flatten() {
            if let FDTarget::Socket(inode) = file.target {
                by_inode.insert(inode, node);
            }
        }
    }
    let sockets = procfs::net::tcp().into_iter().flatten();
    sockets
        .filter_map(|it| Some(((it.local_address, it.remote_address), *by_inode.get(&it.inode)?)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_reading_serves_the_connections_that_were_opened_before_it_and_no_others() {
        let socket = |port| (([127, 0, 0, 1], port).into(), ([127, 0, 0, 1], 1).into());
        let (census, opened) = (Census::default(), Instant::now());
        let first = || Owners::from([(socket(10), 0), (socket(11), 1)]);
        assert_eq!(census.owner_of(socket(10), opened, first), Some(0));
        assert_eq!(census.owner_of(socket(11), opened, || unreachable!()), Some(1));
        assert_eq!(census.owner_of(socket(12), opened, || unreachable!()), None);

        let reopened = Instant::now() + Duration::from_nanos(1);
        assert_eq!(census.owner_of(socket(10), reopened, || [(socket(10), 2)].into()), Some(2));
    }
}
