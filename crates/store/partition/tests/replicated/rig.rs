//! One log node and three replicas of one partition, each with a runtime of its own to drop.

use std::{
    collections::BTreeMap,
    fs::File,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};

use halyard_cluster::{Cluster, Seeds};
use halyard_log::{Bootstrap, Origin, copies::Folder, doubts};
use halyard_model::{Error, Format, Node, PartitionId, Role};
use halyard_partition::{Migration, Store};
use halyard_protocol::{Declined, Write};
use halyard_replica::{Disk, DiskConfig, Host, OpenError, Phase, Status};
use halyard_wire::Network;
use tempfile::TempDir;
use tokio::{net::TcpSocket, runtime::Runtime, sync::mpsc};

use crate::counters::{self, Add, Count, counter};

pub const PARTITION: PartitionId = PartitionId(0);
pub const STORES: [&str; 3] = ["store-1", "store-2", "store-3"];
const SECRET: [u8; 32] = [5; 32];

struct Running(Runtime, Network, Arc<OnceLock<Host>>);

pub struct Rig {
    pub client: Cluster,
    running: BTreeMap<String, Running>,
    bootstrap: Bootstrap,
    /// These keep the ports from other tests while a node is down.
    _reserved: Vec<TcpSocket>,
    dir: TempDir,
    /// Of the stores that start from now on.
    migrations: Vec<Migration>,
    is_doubting: bool,
}

impl Rig {
    pub async fn start() -> Self {
        Self::with(Vec::new()).await
    }

    pub async fn with(migrations: Vec<Migration>) -> Self {
        Self::new(migrations, false).await
    }

    /// Its nodes start in doubt, as those of a real cluster do.
    pub async fn doubting() -> Self {
        Self::new(Vec::new(), true).await
    }

    async fn new(migrations: Vec<Migration>, is_doubting: bool) -> Self {
        let roles = STORES.map(|name| (name, Role::Store)).into_iter().chain([("log", Role::Log)]);
        let reserved: Vec<_> = roles.clone().map(|_| bind("127.0.0.1:0")).collect();
        let nodes = roles.zip(&reserved).map(|((name, role), socket)| {
            (name.to_owned(), Node::new(socket.local_addr().unwrap().to_string(), [role]))
        });
        let bootstrap = Bootstrap { nodes: nodes.collect(), zones: [].into(), partitions: 1 };
        let dir = TempDir::new().unwrap();
        let launched = |name: &String| {
            (name.clone(), launch(&bootstrap, &dir, name, migrations.clone(), is_doubting))
        };
        let running = bootstrap.nodes.keys().map(launched).collect();
        let (network, node) = (Network::new(&SECRET, "client"), Node::new("client", [Role::Sync]));
        let log = vec![bootstrap.nodes["log"].address.clone()];
        let seeds = Seeds { log, ..Seeds::default() };
        let client = soon(Cluster::join(network, seeds, "client".into(), node)).await;
        let rig =
            Self { client, running, bootstrap, _reserved: reserved, dir, migrations, is_doubting };
        rig.leader().await;
        rig
    }

    pub fn kill(&mut self, name: &str) {
        stop(self.running.remove(name).unwrap());
    }

    pub fn restart(&mut self, name: &str) {
        let launched =
            launch(&self.bootstrap, &self.dir, name, self.migrations.clone(), self.is_doubting);
        self.running.insert(name.to_owned(), launched);
    }

    /// Stops all the stores, and starts them as a release that has these migrations too.
    pub fn upgrade(&mut self, migrations: impl IntoIterator<Item = Migration>) {
        STORES.iter().for_each(|name| self.kill(name));
        self.migrations.extend(migrations);
        STORES.iter().for_each(|name| self.restart(name));
    }

    /// A killed node's threads may hold it a little longer.
    pub fn until_disk_is_free(&self, name: &str) {
        File::open(self.data_of(name)).unwrap().lock().unwrap();
    }

    /// Of each node's one replica, once that is open.
    pub fn statuses(&self) -> BTreeMap<&str, Status> {
        let status = |running: &Running| running.2.get()?.statuses().pop();
        self.running.iter().filter_map(|(name, it)| Some((&**name, status(it)?))).collect()
    }

    pub async fn until(&self, is_so: impl Fn(BTreeMap<&str, Status>) -> Option<bool>) {
        soon(async {
            while is_so(self.statuses()) != Some(true) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        })
        .await;
    }

    pub async fn until_it_has_asked(&self, name: &str) {
        self.until(|all| Some(all.get(name)?.phase != Phase::Waiting(Vec::new()))).await;
    }

    pub async fn until_stores_are_level(&self) {
        self.until(|mut all| {
            all.remove("log");
            let end = all.values().find(|status| status.leads)?.last_index;
            Some(all.values().filter(|status| status.applied_index == end).count() == STORES.len())
        })
        .await;
    }

    pub fn data_of(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn address_of(&self, name: &str) -> &str {
        &self.bootstrap.nodes[name].address
    }

    /// Puts a node in the leader's place that keeps the writes it gets and leaves them in doubt.
    pub async fn waylay_writes(&mut self) -> mpsc::UnboundedReceiver<Write<Add>> {
        // The client asks first whichever node answered it last.
        let leader = loop {
            let before = self.leader().await;
            self.client.write(counters::add("probe")).await.unwrap();
            if self.leader().await == before {
                break before;
            }
        };
        self.kill(leader);
        let address = &self.bootstrap.nodes[leader].address;
        let (network, (keep, mut kept)) =
            (Network::new(&SECRET, address), mpsc::unbounded_channel());
        network.on(move |write: Write<Add>| {
            _ = keep.send(write);
            std::future::ready(Err(Declined::Failed(Error::unavailable("no word yet"))))
        });
        let serving = network.serve(bind(address).listen(16).unwrap());
        tokio::spawn(async move { (serving.await, network) });
        soon(async {
            while kept.try_recv().is_err() {
                _ = self.ask(leader, 0, counters::add("probe")).await;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        })
        .await;
        self.leader().await;
        kept
    }

    pub async fn ask(&self, name: &str, request: u128, command: Add) -> Result<u64, Declined> {
        let write = Write {
            class: Default::default(),
            partition: PARTITION,
            request,
            settles: false,
            stamp: None,
            sender: halyard_protocol::Sender::Unnamed,
            command,
        };
        let reply = self.client.network().call(&self.bootstrap.nodes[name].address, write).await;
        reply.unwrap_or(Err(Declined::Elsewhere { leader: None }))
    }

    /// Resends one request until a leader answers it. Returns that leader too.
    pub async fn insist(&self, request: u128, command: Add) -> (&'static str, u64) {
        soon(async {
            loop {
                for name in STORES.into_iter().filter(|name| self.running.contains_key(*name)) {
                    if let Ok(count) = self.ask(name, request, command.clone()).await {
                        return (name, count);
                    }
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        })
        .await
    }

    pub async fn leader(&self) -> &'static str {
        self.insist(0, counters::add("probe")).await.0
    }

    pub async fn count(&self, name: &str) -> (u64, u64) {
        let frontier = self.client.frontier().await.unwrap();
        self.client.read(&frontier, Count { counter: counter(name) }).await.unwrap()
    }

    /// Waits until the counter is at least `least`.
    pub async fn reaches(&self, name: &str, least: u64) {
        soon(async {
            while self.count(name).await.0 < least {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        })
        .await;
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        std::mem::take(&mut self.running).into_values().for_each(stop);
    }
}

fn launch(
    bootstrap: &Bootstrap,
    dir: &TempDir,
    name: &str,
    migrations: Vec<Migration>,
    is_doubting: bool,
) -> Running {
    let (bootstrap, name, dir) = (bootstrap.clone(), name.to_owned(), dir.path().join(name));
    let node = bootstrap.nodes[&name].clone();
    let network = Network::new(&SECRET, &node.address);
    network.terms().learn_format(Format::NEWEST).unwrap();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).thread_name(&name).enable_all().build().unwrap();
    let (handle, opened) = (network.clone(), Arc::<OnceLock<Host>>::default());
    let slot = opened.clone();
    runtime.spawn(async move {
        tokio::spawn(network.serve(bind(&node.address).listen(1024).unwrap()));
        let origin = Origin::of(&dir);
        let (node_name, replicated) = (name.clone(), name != "log");
        let disk =
            DiskConfig { dir, cluster: SECRET, node: node_name, replicated, quota_bytes: None };
        // A slow command's thread can outlive its killed node, and holds the directory till then.
        let disk = loop {
            match Disk::open(disk.clone()) {
                Err(OpenError::InUse(_)) => tokio::time::sleep(Duration::from_millis(10)).await,
                opened => break opened.unwrap(),
            }
        };
        let host = slot.get_or_init(|| Host::new(disk, network.clone())).clone();
        if is_doubting {
            Folder::serve(origin, host.disk(), &network);
            doubts::raise(&host);
        }
        let seeds = Seeds { log: vec![bootstrap.nodes["log"].address.clone()], ..Seeds::default() };
        let (is_log, mut log) = (name == "log", None);
        if is_log {
            log =
                Some(halyard_log::start(&host, &network, bootstrap, Duration::MAX).await.unwrap());
        }
        let cluster = Cluster::join(network.clone(), seeds, name, node).await;
        if is_doubting {
            network.spawn(doubts::settle(host.clone(), cluster.clone(), log));
        }
        if !is_log {
            let mut builder = Store::builder();
            counters::register(&mut builder);
            crate::stamps::register(&mut builder);
            migrations.into_iter().for_each(|it| _ = builder.migration(it));
            builder.start(&host, &cluster);
        }
    });
    Running(runtime, handle, opened)
}

fn stop(Running(runtime, network, host): Running) {
    network.close();
    std::thread::spawn(|| drop((network, runtime, host))).join().unwrap();
}

fn bind(address: &str) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseport(true).unwrap();
    socket.bind(address.parse().unwrap()).unwrap();
    socket
}

pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(90), future).await.expect("waited too long")
}
