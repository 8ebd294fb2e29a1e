//! The network between nodes: a TCP proxy in front of each, which can slow or hold back either
//! direction.
//!
//! Held bytes arrive when the link heals, as retransmitted packets would. The sender of a
//! connection is found through `/proc`, so nothing here needs root.

use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use procfs::process::{FDTarget, Process};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::{Builder, Runtime},
    sync::{OnceCell, watch},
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
            proxies.spawn(async move {
                while let Ok((stream, source)) = listener.accept().await {
                    let (endpoints, cuts, caller) =
                        (endpoints.clone(), cuts.clone(), OnceCell::new());
                    tokio::spawn(
                        Connection { endpoints, cuts, source, caller, callee }.run(stream),
                    );
                }
            });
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
    endpoints: Arc<Vec<Endpoint>>,
    cuts: watch::Receiver<Cuts>,
    source: SocketAddr,
    caller: OnceCell<Option<usize>>,
    callee: usize,
}

impl Connection {
    async fn run(self, mut caller: TcpStream) -> Result<()> {
        let mut callee = TcpStream::connect(self.endpoints[self.callee].node).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
        tokio::select! {
            ended = self.forward(from_caller, to_callee, |caller| (caller, self.callee)) => ended,
            ended = self.forward(from_callee, to_caller, |caller| (self.callee, caller)) => ended,
            ended = self.identify() => ended,
        }
    }

    /// Reading `/proc` takes a while, so it is done before any cut needs the answer.
    async fn identify(&self) -> Result<()> {
        self.caller().await?;
        std::future::pending().await
    }

    async fn caller(&self) -> Result<Option<usize>> {
        let (endpoints, source, callee) = (self.endpoints.clone(), self.source, self.callee);
        let find = || spawn_blocking(move || owner_of(source, endpoints[callee].proxy, &endpoints));
        Ok(*self.caller.get_or_try_init(find).await?)
    }

    async fn forward(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        direction: impl Fn(usize) -> (usize, usize),
    ) -> Result<()> {
        let (mut buffer, mut cuts) = (vec![0; 1 << 16], self.cuts.clone());
        loop {
            let length = from.read(&mut buffer).await?;
            let any_cut = !cuts.borrow().is_empty();
            if any_cut {
                // A caller that cannot be found has gone, and its bytes must not slip through.
                let Some(caller) = self.caller().await? else { return Ok(()) };
                let lag = cuts.borrow().get(&direction(caller)).copied().unwrap_or_default();
                let healed = cuts.wait_for(|cuts| !cuts.contains_key(&direction(caller)));
                timeout(lag, healed).await.ok().transpose()?;
            }
            if length == 0 {
                return Ok(());
            }
            to.write_all(&buffer[..length]).await?;
        }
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
