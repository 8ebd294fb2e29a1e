//! Nodes that can be killed, paused, deafened, and given other disks.

use std::{
    collections::BTreeSet,
    fs,
    net::{SocketAddr, TcpListener},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
        mpsc,
    },
    thread::sleep,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::executor::block_on;
use halyard_link_proxy::{Valve, Way};
use halyard_replica::{
    Disk, DiskConfig, Doubt, Generation, Group, GroupId, Host, Member, Members, OpenError, Phase,
    Status, Witness,
};
use halyard_wire::Network;
use tokio::runtime::{Builder, Runtime};

use crate::register::{Gated, MARKING_BYTES, digest, mark, numbers};

pub const GROUP: GroupId = GroupId(7);
const PATIENCE: Duration = Duration::from_secs(90);
/// Several election timeouts: long enough for something forbidden to happen if it could.
pub const A_WHILE: Duration = Duration::from_secs(3);

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(done) = attempt() {
            return done;
        }
        assert!(Instant::now() < deadline, "never happened: {what}");
        sleep(Duration::from_millis(5));
    }
}

pub fn name(node: usize) -> String {
    format!("node-{node}")
}

pub struct Running {
    pub group: Group<Gated>,
    pub host: Host,
    pub runtime: Runtime,
    pub gate: Arc<Mutex<()>>,
}

pub struct Cluster {
    running: Vec<Option<Running>>,
    /// Held while a node is down too, so that its port cannot go to another process.
    listeners: Vec<TcpListener>,
    /// For each node, the addresses through which it reaches the others.
    routes: Vec<Vec<String>>,
    misdirected: Vec<(usize, usize)>,
    /// What the log says to nodes that start from now on.
    pub witness: Option<Witness>,
    nowhere: TcpListener,
    hearing: Vec<Arc<Hearing>>,
    _proxies: Runtime,
    wanted: Vec<usize>,
    acknowledged: BTreeSet<u64>,
    next_number: u64,
    pub quota_bytes: Option<u64>,
    /// With which nodes start.
    pub doubt: Option<Doubt>,
    pub root: tempfile::TempDir,
}

impl Cluster {
    pub fn stopped(nodes: usize, wanted: &[usize]) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        drop(tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init());
        let listeners: Vec<_> = (0..nodes).map(|_| listen()).collect();
        let hearing: Vec<Arc<Hearing>> = (0..nodes).map(|_| Arc::default()).collect();
        let proxies = runtime();
        let route = |hearing: &Arc<Hearing>, to: &TcpListener| {
            let entrance = listen();
            let address = address(&entrance);
            proxies.spawn(proxy(entrance, to.local_addr().unwrap(), hearing.clone()));
            address
        };
        let routes = hearing.iter().map(|it| listeners.iter().map(|to| route(it, to)).collect());
        Self {
            running: (0..nodes).map(|_| None).collect(),
            routes: routes.collect(),
            listeners,
            misdirected: Vec::new(),
            witness: None,
            nowhere: listen(),
            hearing,
            _proxies: proxies,
            wanted: wanted.to_vec(),
            acknowledged: BTreeSet::new(),
            next_number: 0,
            quota_bytes: None,
            doubt: None,
            root: tempfile::tempdir().unwrap(),
        }
    }

    /// The first `size` nodes, led by node 0 and holding a few writes.
    pub fn started(size: usize, spare: usize) -> Self {
        let mut cluster = Self::stopped(size + spare, &Vec::from_iter(0..size));
        (0..size).for_each(|node| cluster.start(node));
        cluster.write(10);
        cluster.settle();
        cluster
    }

    pub fn dir(&self, node: usize) -> PathBuf {
        self.root.path().join(name(node))
    }

    pub fn disk_config(&self, node: usize) -> DiskConfig {
        DiskConfig {
            dir: self.dir(node),
            cluster: [1; 32],
            node: name(node),
            replicated: self.running.len() > 1,
            quota_bytes: self.quota_bytes,
        }
    }

    pub fn start(&mut self, node: usize) {
        let disk = Disk::open(self.disk_config(node)).unwrap();
        let runtime = runtime();
        let (listener, gate) = (&self.listeners[node], Arc::default());
        let (host, group) = runtime.block_on(async {
            let network = Network::new(&[2; 32], address(listener));
            network.terms().learn_format(halyard_model::Format::NEWEST).unwrap();
            let listener = tokio::net::TcpListener::from_std(listener.try_clone().unwrap());
            tokio::spawn(network.serve(listener.unwrap()));
            let host = Host::new(disk, network);
            host.set_doubt(self.doubt);
            let witness = self.witness;
            host.set_witness(move |_| std::future::ready(witness));
            let group =
                host.open(GROUP, Gated(Arc::clone(&gate)), self.members(node)).await.unwrap();
            (host, group)
        });
        self.running[node] = Some(Running { group, host, runtime, gate });
    }

    /// Drops every task where it stands.
    pub fn kill(&mut self, node: usize) {
        let Running { group, host, runtime, .. } = self.running[node].take().unwrap();
        drop((runtime, group, host));
    }

    pub fn restart(&mut self, node: usize) {
        self.kill(node);
        self.start(node);
    }

    /// Until the result is dropped.
    pub fn pause(&self, node: usize) -> mpsc::Sender<()> {
        let (resume, resumed) = mpsc::channel();
        let (paused, is_paused) = mpsc::channel();
        self.node(node).runtime.spawn(async move { (paused.send(()), resumed.recv()) });
        is_paused.recv().unwrap();
        resume
    }

    /// A deaf node's calls arrive, but their replies do not.
    pub fn deafen(&self, node: usize, deaf: bool) {
        self.hearing[node].is_deaf.store(deaf, Ordering::Relaxed);
    }

    /// The replies to its calls take so much longer.
    pub fn delay(&self, node: usize, ms: u64) {
        self.hearing[node].delay_ms.store(ms, Ordering::Relaxed);
    }

    /// Gives each caller an address for its callee at which nobody answers, and all others the
    /// right ones.
    pub fn misdirect(&mut self, calls: &[(usize, usize)]) {
        self.misdirected = calls.to_vec();
        self.want(&self.wanted.clone());
    }

    /// Keeps a copy of a running node's disk, for [`Self::roll_back`].
    pub fn copy_disk(&mut self, node: usize) {
        self.kill(node);
        self.copy_stopped_disk(node);
        self.start(node);
        self.settle();
    }

    pub fn copy_stopped_disk(&self, node: usize) {
        let old = self.dir(node).with_extension("old");
        if old.exists() {
            fs::remove_dir_all(&old).unwrap();
        }
        copy_dir(&self.dir(node), &old);
    }

    pub fn roll_back(&self, node: usize) {
        self.wipe(node);
        copy_dir(&self.dir(node).with_extension("old"), &self.dir(node));
    }

    /// Exchanges a stopped node's disk with its copy.
    pub fn swap_disks(&self, node: usize) {
        let [disk, copy, spare] = ["", "old", "spare"].map(|it| self.dir(node).with_extension(it));
        for (from, to) in [(&disk, &spare), (&copy, &disk), (&spare, &copy)] {
            fs::rename(from, to).unwrap();
        }
    }

    pub fn wipe(&self, node: usize) {
        fs::remove_dir_all(self.dir(node)).unwrap();
    }

    /// Into the second generation.
    pub fn force(&self, nodes: Range<usize>) {
        nodes.for_each(|node| self.node(node).host.force_recovery(GROUP, Generation::of(0).next()));
    }

    pub fn open_error(&self, config: DiskConfig) -> OpenError {
        Disk::open(config).err().expect("the disk should be refused")
    }

    pub fn want(&mut self, wanted: &[usize]) {
        self.wanted = wanted.to_vec();
        for node in self.up() {
            self.node(node).group.set_members(self.members(node));
        }
    }

    fn members(&self, node: usize) -> Members {
        let member = |to: usize| match self.misdirected.contains(&(node, to)) {
            true => Member { name: name(to), address: address(&self.nowhere) },
            false => Member { name: name(to), address: self.routes[node][to].clone() },
        };
        let others = (0..self.running.len()).filter(|other| !self.wanted.contains(other));
        // Spare nodes that were never started are not yet in the cluster's map.
        let others = others.filter(|other| self.dir(*other).exists());
        Members {
            wanted: self.wanted.iter().copied().map(member).collect(),
            others: others.map(member).collect(),
            ..Members::default()
        }
    }

    pub fn node(&self, node: usize) -> &Running {
        self.running[node].as_ref().unwrap()
    }

    pub fn status(&self, node: usize) -> Status {
        self.node(node).group.status()
    }

    pub fn up(&self) -> Vec<usize> {
        (0..self.running.len()).filter(|node| self.running[*node].is_some()).collect()
    }

    pub fn leads(&self, node: usize) -> bool {
        self.node(node).group.leadership().borrow().is_some()
    }

    /// From here on the group marks its writes, as a partition does and the log does not.
    pub fn begin_marking(&mut self) {
        self.write_through(&self.up(), 1, MARKING_BYTES);
        self.settle();
    }

    /// As if the log had ordered all that `node` has applied, and nothing that is written later.
    pub fn let_log_witness(&mut self, node: usize, is_sure: bool) {
        let ordered = mark(&self.node(node).group.view(), None).unwrap();
        self.witness = Some(Witness { ordered, is_sure, ..Witness::default() });
    }

    /// Takes effect, but no client is told.
    pub fn write_unacknowledged(&mut self) {
        self.write(1);
        self.acknowledged.pop_last();
    }

    pub fn write(&mut self, count: u64) {
        self.write_through(&self.up(), count, 100);
    }

    /// Retries on whichever of `nodes` leads, until all are acknowledged.
    pub fn write_through(&mut self, nodes: &[usize], count: u64, bytes: usize) {
        let numbers = self.next_number..self.next_number + count;
        self.next_number = numbers.end;
        let value: Bytes = (0..bytes).map(|_| rand::random::<u8>()).collect();
        for first in numbers.clone().step_by(500) {
            let some = first..numbers.end.min(first + 500);
            eventually("a write", || {
                nodes.iter().find_map(|node| self.try_write(*node, some.clone(), &value))
            });
        }
        self.acknowledged.extend(numbers);
    }

    fn try_write(&self, node: usize, numbers: Range<u64>, value: &Bytes) -> Option<()> {
        let group = &self.node(node).group;
        let leadership = (*group.leadership().borrow())?;
        let proposed = numbers.map(|number| group.propose(leadership, (number, value.clone())));
        let pending: Vec<_> = proposed.collect::<Result<_, _>>().ok()?;
        pending.into_iter().try_for_each(block_on).ok()
    }

    /// Waits until the wanted members vote, the first leads, and each holds every acknowledged
    /// write in the same order.
    pub fn settle(&self) {
        let mut names: Vec<_> = self.wanted.iter().copied().map(name).collect();
        names.sort();
        let first = self.wanted[0];
        eventually("the group settles", || {
            let statuses: Vec<_> = self.wanted.iter().map(|node| self.status(*node)).collect();
            let is_settled = |status: &Status| {
                (&status.phase, &status.voters) == (&Phase::Ready, &names)
                    && status.learners.is_empty()
                    && status.applied_index == statuses[0].last_index
            };
            (self.leads(first) && statuses.iter().all(is_settled)).then_some(())
        });
        for node in &self.wanted {
            self.assert_holds_all(*node);
            let views = [*node, first].map(|node| self.node(node).group.view());
            assert_eq!(digest(&views[0]), digest(&views[1]), "{} diverged", name(*node));
        }
    }

    pub fn assert_holds_all(&self, node: usize) {
        let held = BTreeSet::from_iter(numbers(&self.node(node).group.view()).unwrap());
        let lost = self.acknowledged.difference(&held).count();
        assert_eq!(lost, 0, "{} lacks acknowledged writes", name(node));
    }

    pub fn assert_no_leader_for_a_while(&self) {
        let until = Instant::now() + A_WHILE;
        while Instant::now() < until {
            assert!(!self.up().into_iter().any(|node| self.leads(node)), "a leader was elected");
            sleep(Duration::from_millis(5));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in self.up() {
            if std::thread::panicking() {
                eprintln!("{}: {:?}", name(node), self.status(node));
            }
            self.kill(node);
        }
    }
}

/// With one worker, so that blocking it pauses the node.
fn runtime() -> Runtime {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

fn listen() -> TcpListener {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    listener
}

fn address(listener: &TcpListener) -> String {
    listener.local_addr().unwrap().to_string()
}

#[derive(Default)]
struct Hearing {
    is_deaf: AtomicBool,
    delay_ms: AtomicU64,
}

/// Holds back the replies to a node.
struct Ears(Arc<Hearing>);

impl Valve for Ears {
    async fn pass(&self, way: Way) -> bool {
        if let (Way::ToCaller, ms @ 1..) = (way, self.0.delay_ms.load(Ordering::Relaxed)) {
            tokio::time::sleep(Duration::from_millis(ms)).await;
        }
        while way == Way::ToCaller && self.0.is_deaf.load(Ordering::Relaxed) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        true
    }
}

async fn proxy(entrance: TcpListener, to: SocketAddr, hearing: Arc<Hearing>) {
    let entrance = tokio::net::TcpListener::from_std(entrance).unwrap();
    halyard_link_proxy::serve(entrance, to, |_| Ears(hearing.clone())).await;
}

pub fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn copy_dir(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if file.path().is_dir() {
            copy_dir(&file.path(), &to.join(file.file_name()));
        } else {
            fs::copy(file.path(), to.join(file.file_name())).unwrap();
        }
    }
}
