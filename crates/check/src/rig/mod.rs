//! A cluster on this machine, made with `halyard cluster plan` and `halyard node`.

mod archive;
mod disks;
mod faults;
mod growth;
mod links;
mod node;
mod operator;
mod standbys;
mod zones;

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result};
use disks::SmallDisk;
use halyard_sim::{Homeserver, Machine, Plan, PlannedNode, Remotes};
use links::{Endpoint, Links};
use node::Node;
use tokio::time::{sleep, timeout};

use crate::{
    SERVER_NAME,
    gateway::Gateway,
    schedule::{Kind, Ordeal, Role, Schedule},
    workload::PATIENCE,
};

const SPARES: [Role; 6] = [Role::Log, Role::Log, Role::Log, Role::Store, Role::Store, Role::Store];
/// At first, unless the server begins as `halyard serve`.
pub const PARTITIONS: usize = 8;
const BALANCER_PORT: u16 = 7404;

#[derive(Clone)]
pub struct Setup {
    pub executable: PathBuf,
    /// An older build, for upgrades.
    pub previous: Option<PathBuf>,
    /// An absolute path for this run's configuration, data and logs.
    pub dir: PathBuf,
    /// The path of `libfaketimeMT.so.1`, for schedules with clock jumps.
    pub faketime: Option<PathBuf>,
}

pub struct Rig {
    nodes: Vec<Node>,
    /// Nodes outside the plan, with those that were removed last.
    spares: Vec<Node>,
    links: Links,
    small_disks: Vec<SmallDisk>,
    /// HAProxy, if clients go through it.
    balancer: Option<Node>,
    /// The folder of a server that is run by `serve` or `cluster up`.
    whole: Option<PathBuf>,
    setup: Setup,
    /// The URL of each remote server, and of the push gateway.
    peers: BTreeMap<String, String>,
    /// The variables with which nodes and `halyard admin` override the plan.
    settings: BTreeMap<&'static str, OsString>,
}

impl Rig {
    pub async fn start(
        schedule: &Schedule,
        setup: &Setup,
        remotes: &Remotes,
        gateway: &Gateway,
    ) -> Result<Self> {
        fs::create_dir_all(&setup.dir)?;
        // A loopback network of its own keeps runs apart, and leaves no port to race for.
        let network = [rand::random_range(1..=254), rand::random()];
        let mut nodes: Vec<Node> = Vec::new();
        for (host, &role) in (1..).zip(schedule.nodes.iter().chain(&SPARES)) {
            let number = 1 + nodes.iter().filter(|node| node.role == role).count();
            let machine = Machine(Ipv4Addr::new(127, network[0], network[1], host));
            nodes.push(Node::new(format!("{}-{number}", role_name(role)), role, machine, setup));
        }
        let endpoints = nodes.iter().map(|node| Endpoint {
            proxy: node.machine.for_nodes(),
            node: node.machine.behind_proxy(),
            pid: node.pid(),
        });
        let links = Links::start(endpoints.collect()).await?;
        let spares = nodes.split_off(schedule.nodes.len());
        let peers = remotes.servers().iter().map(|remote| (remote.name().into(), remote.url()));
        let mut rig = Self {
            nodes,
            spares,
            links,
            small_disks: Vec::new(),
            balancer: None,
            whole: None,
            setup: setup.clone(),
            peers: peers.chain([(Gateway::NAME.into(), gateway.url.clone())]).collect(),
            settings: BTreeMap::new(),
        };
        if schedule.has_side_load {
            let url = format!("https://{SERVER_NAME}");
            rig.settings.insert("HALYARD__CLIENTS__PUBLIC_URL", url.into());
        }
        if schedule.ordeal == Ordeal::Archive {
            let folder = setup.dir.join(archive::FOLDER);
            fs::create_dir(&folder)?;
            rig.settings.insert("HALYARD__ARCHIVE__FOLDER", folder.into());
        }
        for node in rig.nodes.iter_mut().chain(&mut rig.spares) {
            node.environment.extend(rig.settings.clone());
        }
        for node in rig.nodes.iter_mut().filter(|_| schedule.ordeal == Ordeal::Upgrade) {
            node.executable = setup.previous.clone().context("an upgrade needs an older build")?;
        }
        if matches!(schedule.ordeal, Ordeal::Grow | Ordeal::Outgrow) {
            rig.serve();
        } else {
            rig.write_configs()?;
        }
        if schedule.ordeal == Ordeal::Zones {
            rig.name_zones();
        }
        if matches!(schedule.ordeal, Ordeal::Balanced | Ordeal::Standbys) {
            rig.balance()?;
        }
        for node in &mut rig.nodes {
            if schedule.ordeal == Ordeal::NoSpace && node.has_disk() {
                rig.small_disks.push(SmallDisk::mount(node.path("disk"), &node.path("data"))?);
            }
            // In a build for tests, splits then follow each other closely, and more faults meet one.
            if schedule.ordeal == Ordeal::Split {
                node.environment.insert("FAILPOINTS", "split.pause=return".into());
            }
            if schedule.faults().any(|fault| fault.kind == Kind::ClockJump) {
                let library = setup.faketime.as_ref().context("clock jumps need libfaketime")?;
                faults::fake_clock(node, library)?;
            }
            node.start()?;
        }
        rig.until_healthy().await?;
        Ok(rig)
    }

    /// Starts HAProxy as the runbook does, on the first node's address.
    fn balance(&mut self) -> Result<()> {
        let mut proxy = Node::new("haproxy".into(), Role::Sync, self.nodes[0].machine, &self.setup);
        let further = (1..).zip(self.workers()).skip(2);
        let further = further.map(|(number, at)| format!("    server sync-{number} {at}\n"));
        let shipped = include_str!("../../../../deploy/haproxy.cfg");
        fs::write(proxy.path("cfg"), shipped.to_owned() + &String::from_iter(further))?;
        let script = include_str!("../../../../deploy/haproxy-shards.lua");
        fs::write(proxy.path("cfg").with_file_name("haproxy-shards.lua"), script)?;
        (proxy.executable, proxy.arguments) = (
            "haproxy".into(),
            vec!["-n".into(), "2000".into(), "-f".into(), proxy.path("cfg").into()],
        );
        let addresses = [balancer_address(&proxy)].into_iter().chain(self.workers());
        let variables = ["HALYARD_LISTEN", "HALYARD_SYNC_1", "HALYARD_SYNC_2"].into_iter();
        proxy.environment.extend(variables.zip(addresses.map(|at| at.to_string().into())));
        self.balancer.insert(proxy).start()
    }

    fn workers(&self) -> impl Iterator<Item = SocketAddr> {
        let workers = self.nodes.iter().filter(|node| node.role == Role::Sync);
        workers.map(|node| node.machine.for_clients())
    }

    pub fn client_urls(&self) -> Vec<String> {
        match &self.balancer {
            Some(proxy) => vec![format!("http://{}", balancer_address(proxy))],
            None => self.workers().map(|at| format!("http://{at}")).collect(),
        }
    }

    pub fn admin_urls(&self) -> Vec<String> {
        self.nodes.iter().map(admin_url).collect()
    }

    pub async fn until_healthy(&self) -> Result<()> {
        for node in self.nodes.iter().filter(|node| !node.is_lost) {
            let healthy = async {
                while !is_healthy(node).await {
                    sleep(Duration::from_millis(50)).await;
                }
            };
            timeout(PATIENCE, healthy)
                .await
                .with_context(|| format!("{} stays unwell", node.name))?;
        }
        Ok(())
    }

    fn write_configs(&self) -> Result<()> {
        let Self { nodes, setup, peers, .. } = self;
        let nodes = nodes.iter().map(|node| PlannedNode {
            name: node.name.clone(),
            roles: vec![role_name(node.role)],
            machine: node.machine,
            data_dir: node.path("data"),
        });
        let plan = Plan {
            server_name: SERVER_NAME.into(),
            partitions: PARTITIONS as _,
            peers: peers.clone(),
            nodes: nodes.collect(),
            has_proxies: true,
        };
        plan.write(&self.nodes[0].executable, &setup.dir)
    }

    /// Returns the exits that no fault explains.
    pub async fn stop(mut self) -> Result<Vec<String>> {
        if self.whole.is_some() {
            self.nodes[0].terminate().await?;
        }
        for node in self.nodes.iter_mut().chain(&mut self.balancer) {
            node.kill().await?;
        }
        Ok(self
            .nodes
            .into_iter()
            .chain(self.spares)
            .flat_map(|node| [node.contained_panics(), node.unprovoked_exits].concat())
            .collect())
    }
}

async fn is_healthy(node: &Node) -> bool {
    let server = Homeserver::new(SERVER_NAME, &[admin_url(node)]).expect("an address makes a URL");
    server.is_healthy().await
}

fn admin_url(node: &Node) -> String {
    format!("http://{}", node.machine.for_admin())
}

fn balancer_address(proxy: &Node) -> SocketAddr {
    (proxy.machine.0, BALANCER_PORT).into()
}

fn role_name(role: Role) -> String {
    format!("{role:?}").to_lowercase()
}
