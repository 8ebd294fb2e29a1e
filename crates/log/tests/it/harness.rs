//! A cluster in one process. Each node has one thread, so that it can be paused or killed whole.

use std::{
    collections::BTreeMap,
    sync::mpsc,
    thread::JoinHandle,
    time::{Duration, Instant},
};

use futures::{FutureExt, future::select};
use halyard_cluster::{
    Cluster, Feed, Seeds, Subscription, Update,
    admin::{self, Request, Status},
};
use halyard_log::Bootstrap;
use halyard_model::{CommitNo, CommitRecord, Error, Node, PartitionId, Record, Result, Role};
use halyard_replica::{Disk, DiskConfig, Host, ListPartitions, Phase};
use halyard_wire::Network;
use tempfile::TempDir;
use tokio::{
    net::{TcpSocket, TcpStream},
    runtime,
    sync::{mpsc::UnboundedSender, oneshot, watch},
};

pub const SECRET: [u8; 32] = [3; 32];
/// The last, which is not in the first of the log's rows.
pub const PARTITION: PartitionId = PartitionId(39);
pub const INDEX: usize = PARTITION.0 as usize;

pub struct TestCluster {
    running: BTreeMap<String, Running>,
    /// Each keeps a node's port from being given to another test while the node is down.
    ports: BTreeMap<String, TcpSocket>,
    bootstrap: Bootstrap,
    dir: TempDir,
}

struct Running {
    /// Sending a receiver pauses the node until its sender is dropped. Closing this stops it.
    pauses: UnboundedSender<mpsc::Receiver<()>>,
    joined: watch::Receiver<Option<(Cluster, Feed)>>,
    /// Dropping this closes the node's listener.
    accepting: Option<oneshot::Sender<()>>,
    thread: JoinHandle<()>,
}

impl TestCluster {
    /// Each node's role is the start of its name, as in `log-1`.
    pub async fn start(names: &[&str]) -> Self {
        let bootstrap =
            Bootstrap { nodes: BTreeMap::new(), zones: BTreeMap::new(), partitions: 40 };
        let dir = TempDir::new().unwrap();
        let mut cluster = Self { running: BTreeMap::new(), ports: BTreeMap::new(), bootstrap, dir };
        cluster.bootstrap.nodes =
            names.iter().map(|&name| (name.into(), cluster.describe(name))).collect();
        // These stand in for the stores until the log has been founded.
        let stores = cluster.bootstrap.nodes.values().filter(|node| node.serves(Role::Store));
        let mut stand_ins = Vec::from_iter(stores.map(|node| {
            let network = Network::new(&SECRET, &node.address);
            network.on(async |ListPartitions| Ok(Vec::new()));
            let serving = network.serve(shared_port(&node.address).listen(16).unwrap());
            (network, tokio::spawn(serving))
        }));
        // A node that found its relay not yet up would go to the log for a while.
        for role in ["log", "relay", "store", "sync"] {
            let names = names.iter().filter(|name| name.starts_with(role));
            names.clone().for_each(|name| cluster.launch(name));
            for name in names {
                cluster.node(name).await;
            }
            for (network, serving) in stand_ins.drain(..) {
                network.close();
                serving.await.unwrap();
            }
        }
        cluster
    }

    /// Three log nodes, two relays, a store that only appends, and a reader.
    pub async fn with_relays() -> Self {
        Self::start(&["log-1", "log-2", "log-3", "relay-1", "relay-2", "store-1", "sync-1"]).await
    }

    pub fn launch(&mut self, name: &str) {
        let node = self.describe(name);
        let socket = shared_port(&node.address);
        let disk = DiskConfig {
            dir: self.dir.path().join(name),
            cluster: SECRET,
            node: name.into(),
            replicated: self.log_addresses().len() > 1,
            quota_bytes: None,
        };
        let (bootstrap, seeds) = (self.bootstrap.clone(), self.seeds());
        let (pauses, mut paused) = tokio::sync::mpsc::unbounded_channel::<mpsc::Receiver<()>>();
        let (announce, joined) = watch::channel(None);
        let (accepting, refusing) = oneshot::channel();
        let run = async move {
            let network = Network::new(&SECRET, &node.address);
            let serving = Box::pin(network.serve(socket.listen(1024).unwrap()));
            tokio::spawn(select(serving, refusing).map(drop));
            let name = disk.node.clone();
            let mut founder = None;
            if node.roles.contains(&Role::Log) {
                let host = Host::new(Disk::open(disk).unwrap(), network.clone());
                founder = bootstrap.nodes.contains_key(&name).then(|| host.clone());
                halyard_log::start(&host, &network, bootstrap, Duration::from_secs(15))
                    .await
                    .unwrap();
            }
            let joining = Cluster::join(network.clone(), seeds, name, node);
            tokio::spawn(async move {
                let cluster = joining.await;
                let feed = Feed::start(cluster.clone()).await;
                if cluster.node().roles.contains(&Role::Relay) {
                    halyard_relay::start(&cluster, &feed);
                }
                // Until it votes, the log cannot do without another node.
                let is_ready =
                    |host: &Host| host.statuses().iter().all(|it| it.phase == Phase::Ready);
                while !founder.as_ref().is_none_or(is_ready) {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                announce.send_replace(Some((cluster, feed)));
            });
            while let Some(pause) = paused.recv().await {
                _ = pause.recv();
            }
            network.close();
        };
        let runtime = runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let thread = std::thread::spawn(move || runtime.block_on(run));
        self.running
            .insert(name.into(), Running { pauses, joined, accepting: Some(accepting), thread });
    }

    pub async fn node(&self, name: &str) -> (Cluster, Feed) {
        let mut joined = self.running[name].joined.clone();
        soon(joined.wait_for(Option::is_some)).await.unwrap().clone().unwrap()
    }

    pub fn kill(&mut self, name: &str) {
        let Running { pauses, thread, .. } = self.running.remove(name).unwrap();
        drop(pauses);
        thread.join().unwrap();
    }

    /// Freezes the node, with its sockets open, until the result is dropped.
    pub fn pause(&self, name: &str) -> mpsc::Sender<()> {
        let (guard, pause) = mpsc::channel();
        self.running[name].pauses.send(pause).unwrap();
        guard
    }

    /// Cuts the node off from all those that have no connection to it yet.
    pub async fn refuse_connections(&mut self, name: &str) {
        self.running.get_mut(name).unwrap().accepting = None;
        let address = self.describe(name).address;
        soon(async { while TcpStream::connect(&address).await.is_ok() {} }).await;
    }

    pub async fn admin(&self, request: Request) -> Result<Status> {
        admin::ask(&Network::new(&SECRET, "admin"), &self.log_addresses(), request).await
    }

    pub async fn status_when(&self, wanted: impl Fn(&Status) -> bool) -> Status {
        soon(async {
            loop {
                match self.admin(Request::Status).await {
                    Ok(status) if wanted(&status) => return status,
                    _ => tokio::time::sleep(Duration::from_millis(100)).await,
                }
            }
        })
        .await
    }

    pub async fn log_leader(&self) -> String {
        self.status_when(|_| true).await.log_leader
    }

    fn describe(&mut self, name: &str) -> Node {
        let role = match name.split_once('-').unwrap().0 {
            "log" => Role::Log,
            "store" => Role::Store,
            "relay" => Role::Relay,
            _ => Role::Sync,
        };
        let port = self.ports.entry(name.into()).or_insert_with(|| shared_port("127.0.0.1:0"));
        Node::new(port.local_addr().unwrap().to_string(), [role])
    }

    fn seeds(&self) -> Seeds {
        let relays = self.bootstrap.nodes.iter().filter(|(_, node)| node.serves(Role::Relay));
        let relays = relays.map(|(name, node)| (name.clone(), node.address.clone())).collect();
        Seeds { log: self.log_addresses(), relays, zone: None }
    }

    fn log_addresses(&self) -> Vec<String> {
        let logs = self.bootstrap.nodes.values().filter(|node| node.serves(Role::Log));
        logs.map(|node| node.address.clone()).collect()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for Running { pauses, thread, .. } in std::mem::take(&mut self.running).into_values() {
            drop(pauses);
            assert!(thread.join().is_ok() || std::thread::panicking(), "a node panicked");
        }
    }
}

fn shared_port(address: &str) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseport(true).unwrap();
    socket.bind(address.parse().unwrap()).unwrap();
    socket
}

pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(90), future).await.expect("waited too long")
}

/// Appends one partition's commits in turn, and checks that a reader gets each once and in order.
pub struct Traffic {
    writer: Cluster,
    reader: Subscription,
    commit: CommitNo,
}

impl Traffic {
    pub async fn new(cluster: &TestCluster) -> Self {
        let (writer, _) = cluster.node("store-1").await;
        let (_, feed) = cluster.node("sync-1").await;
        // After an outage a feed may stall only now, or stall again while the log elects.
        let fresh = soon(async {
            loop {
                feed.watch_stalled().wait_for(|stalled| !stalled).await.unwrap();
                match feed.fresh().await {
                    Err(Error::Unavailable(why)) if why.contains("out of touch") => {}
                    fresh => return fresh.unwrap(),
                }
            }
        });
        let commit = fresh.await.partitions[INDEX].commit;
        Self { writer, reader: feed.subscribe(), commit }
    }

    /// Returns the longest time from the start of an append until the reader had it.
    pub async fn deliver(&mut self, commits: usize) -> Duration {
        let mut slowest = Duration::ZERO;
        for _ in 0..commits {
            let started = Instant::now();
            soon(self.deliver_next()).await;
            slowest = slowest.max(started.elapsed());
        }
        slowest
    }

    async fn deliver_next(&mut self) {
        let record = Record::Commit(CommitRecord {
            partition: PARTITION,
            hash: Default::default(),
            generation: 0,
            commit: self.commit.next(),
            recorded: self.commit,
            room: None,
            users: Vec::new(),
            changes_sessions: false,
            child: None,
            outgoing: false,
            parcel: None,
        });
        self.commit = self.commit.next();
        let appended = self.writer.append(vec![record.clone()], Vec::new()).await.unwrap();
        let [(commit, position)] = appended[&PARTITION].unrecorded[..] else {
            panic!("one commit should be unrecorded: {appended:?}");
        };
        assert_eq!(commit, self.commit);

        let mut seen = Vec::new();
        while self.reader.frontier().position < position {
            let Update::Batch(batch) = self.reader.next().await else {
                panic!("the reader had to restart");
            };
            let commits = batch.positioned().filter(|(_, read)| matches!(read, Record::Commit(_)));
            seen.extend(commits.map(|(position, read)| (position, read.clone())));
        }
        assert_eq!(seen, [(position, record)]);
    }
}
