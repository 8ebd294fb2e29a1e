//! `serve` and `cluster up`: a cluster that lives in one folder on this machine.
//!
//! The folder holds `plan.toml`, `config/` with the secrets and a file for each node, `data/`
//! and `media/`. Both commands use this layout, so `cluster up` can grow what `serve` began.

mod plan_file;
mod supervisor;

use std::{
    collections::BTreeSet,
    fs::{self, File},
    net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use halyard_model::Role;
use ruma::OwnedServerName;

use self::plan_file::PlanFile;
use crate::config::{
    Config, Node,
    plan::{Plan, SECRET_FILE, SIGNING_KEY_FILE},
};

/// Below the ports that the kernel gives to outgoing connections, so that none of those takes a
/// node's port while the node is down.
const NODE_PORTS: std::ops::Range<u16> = 10_000..32_000;
const CONFIG_FOLDER: &str = "config";

#[derive(clap::Args)]
pub struct ServerArgs {
    /// Where clients and other homeservers connect, such as 127.0.0.1:8008
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// The part of a user's id after the colon
    #[arg(long, value_name = "NAME")]
    server_name: OwnedServerName,
    /// Let anyone register
    #[arg(long)]
    open_registration: bool,
    /// Turn off the limits on how fast clients may write and log in, and other servers may ask
    #[arg(long)]
    no_rate_limits: bool,
    /// Reach a homeserver at this URL instead of by discovery; plain HTTP is allowed
    #[arg(long, value_name = "NAME=URL", value_parser = parse_peer)]
    peer: Vec<(OwnedServerName, String)>,
    /// Also trust these certificate authorities (PEM) when reaching other homeservers
    #[arg(long, value_name = "FILE")]
    federation_ca: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ServeArgs {
    /// The folder for data, secrets and configuration
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where metrics and the status page are served [default: as before, or a port on loopback]
    #[arg(long, value_name = "ADDR")]
    admin_listen: Option<SocketAddr>,
    #[command(flatten)]
    server: ServerArgs,
}

#[derive(clap::Args)]
pub struct UpArgs {
    /// The folder for data, secrets and configuration
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    #[command(flatten)]
    server: ServerArgs,
    /// Log nodes [default: 3, or as many as DIR has]
    #[arg(long, value_name = "N")]
    log: Option<usize>,
    /// Store nodes [default: 3, or as many as DIR has]
    #[arg(long, value_name = "N")]
    store: Option<usize>,
    /// Relays [default: 0, or as many as DIR has]
    #[arg(long, value_name = "N")]
    relay: Option<usize>,
    /// Sync nodes [default: 2, or as many as DIR has]
    #[arg(long, value_name = "N")]
    sync: Option<usize>,
    /// Spread the nodes that have no zone over this many zones, named a, b, c and so on [default:
    /// the zones that DIR has]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=26))]
    zones: Option<u8>,
    /// Do not restart a node that has died
    #[arg(long)]
    no_restart: bool,
}

fn parse_peer(text: &str) -> Result<(OwnedServerName, String)> {
    let (name, url) = text.split_once('=').context("write it as NAME=URL")?;
    Ok((name.try_into()?, url.to_owned()))
}

pub async fn serve(args: ServeArgs) -> Result<()> {
    let mut folder = Folder::with_flags(&args.data, &args.server)?;
    folder.add_only_node()?;
    ensure!(
        folder.plan.nodes.len() == 1,
        "{} holds a cluster of several nodes; start it with `halyard cluster up`",
        args.data.display()
    );
    if let Some(address) = args.admin_listen {
        folder.plan.nodes[0].admin_listen = Some(address);
        folder.file.set_first_admin_listen(address);
    }
    crate::node::run(Config::load(&folder.write()?[0])?).await
}

pub async fn cluster_up(args: UpArgs) -> Result<()> {
    let mut folder = Folder::with_flags(&args.dir, &args.server)?;
    let is_new = folder.plan.nodes.len() <= 1;
    let counts = [
        (Role::Log, args.log, 3),
        (Role::Store, args.store, 3),
        (Role::Relay, args.relay, 0),
        (Role::Sync, args.sync, 2),
    ];
    for (role, asked, default) in counts {
        let present = folder.plan.with_role(role).count();
        let wanted = asked.unwrap_or(if is_new { default } else { present });
        ensure!(
            wanted >= present,
            "{} has {present} {role} nodes, more than --{role} {wanted}. To shrink, drain a node \
             with `halyard admin`, then take it out of plan.toml",
            args.dir.display()
        );
        for _ in present..wanted {
            let taken = |name: &String| folder.plan.nodes.iter().any(|node| node.name == *name);
            let free = (1..).map(|number| format!("{role}-{number}")).find(|name| !taken(name));
            folder.add_node(free.expect("numbers do not run out"), [role].into())?;
        }
    }
    folder.deal_zones(args.zones);
    let configs = folder.write()?;
    let manifest = folder.path.join("cluster.json");
    supervisor::run(folder.plan.nodes.iter().zip(configs), &manifest, !args.no_restart).await
}

/// The configuration of each node in the folder, of which there is at least one.
pub fn configs(folder: &Path) -> Result<Vec<Config>> {
    let plan = Plan::load(&PlanFile::path_in(folder))?;
    plan.nodes.iter().map(|node| Config::load(&config_file(folder, node))).collect()
}

/// Lays out a folder that holds only the secrets, or a plan that is newer than its nodes' files.
/// `new` has no nodes.
pub fn prepare_for_restore(path: &Path, new: Plan, is_of_first_release: bool) -> Result<()> {
    let secrets = path.join(CONFIG_FOLDER);
    ensure!(
        [SECRET_FILE, SIGNING_KEY_FILE].iter().all(|file| secrets.join(file).exists()),
        "a backup holds no secrets. Copy the old server's {SECRET_FILE} and {SIGNING_KEY_FILE} \
         into {} first",
        secrets.display()
    );
    if !are_configs_current(path) {
        let mut folder = Folder::open(path, new, is_of_first_release)?;
        folder.add_only_node()?;
        folder.write()?;
    }
    Ok(())
}

/// [`configs`], also if the plan has been edited, or the folder holds only that and the secrets.
pub fn current_configs(path: &Path) -> Result<Vec<Config>> {
    prepare_for_restore(path, Plan::load(&PlanFile::path_in(path))?, false)?;
    configs(path)
}

/// Whether the nodes' files would put the groups where the plan, which the next start applies, does.
fn are_configs_current(folder: &Path) -> bool {
    let (Ok(plan), Ok(configs)) = (Plan::load(&PlanFile::path_in(folder)), configs(folder)) else {
        return false;
    };
    plan.nodes.iter().zip(configs).all(|(node, written)| {
        let Config { cluster: planned, archive, .. } = plan.config_of(node);
        (planned.log, planned.first_stores, planned.zones)
            == (written.cluster.log, written.cluster.first_stores, written.cluster.zones)
            && node.address == written.node.address
            && archive.is_none_or(|it| {
                Some(it.with_paths_from(&folder.join(CONFIG_FOLDER))) == written.archive
            })
            && folder.join(CONFIG_FOLDER).join(&node.data_dir) == written.node.data_dir
    })
}

fn config_file(folder: &Path, node: &Node) -> PathBuf {
    folder.join(CONFIG_FOLDER).join(format!("{}.toml", node.name))
}

struct Folder {
    path: PathBuf,
    file: PlanFile,
    /// The file's plan, with this run's flags.
    plan: Plan,
    /// For the first sync node.
    listen: Option<SocketAddr>,
    /// Keeps a second command from rewriting the folder under a running one.
    _lock: File,
    /// The ports just picked, held so that none is picked twice.
    reserved: Vec<TcpListener>,
}

impl Folder {
    fn open(path: &Path, new: Plan, is_of_first_release: bool) -> Result<Self> {
        fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
        let path = path.canonicalize()?;
        let lock = File::open(&path)?;
        lock.try_lock().with_context(|| format!("another halyard is using {}", path.display()))?;

        let server_name = new.server_name.clone();
        let (file, plan) = PlanFile::open(&path, new, is_of_first_release)?;
        ensure!(
            plan.server_name == server_name,
            "{} holds the data of {}, and a server's name cannot change",
            path.display(),
            plan.server_name
        );
        Ok(Self { path, file, plan, listen: None, _lock: lock, reserved: Vec::new() })
    }

    fn with_flags(path: &Path, args: &ServerArgs) -> Result<Self> {
        ensure!(args.listen.port() != 0, "--listen needs a port other than 0");
        let mut folder = Self::open(path, Plan::new(args.server_name.clone()), false)?;
        folder.listen = Some(args.listen);
        let Plan { clients, federation, .. } = &mut folder.plan;
        clients.open_registration |= args.open_registration;
        clients.rate_limits &= !args.no_rate_limits;
        federation.peers.extend(args.peer.iter().cloned());
        if let Some(file) = &args.federation_ca {
            federation.ca_file = Some(std::path::absolute(file)?);
        }
        if let Some(first) = folder.plan.nodes.iter_mut().find(|node| node.has(Role::Sync)) {
            first.client_listen = folder.listen;
        }
        Ok(folder)
    }

    /// Gives a plan that has no node one with every role.
    fn add_only_node(&mut self) -> Result<()> {
        match self.plan.nodes.is_empty() {
            true => self.add_node("node-1".into(), [Role::Log, Role::Store, Role::Sync].into()),
            false => Ok(()),
        }
    }

    fn add_node(&mut self, name: String, roles: BTreeSet<Role>) -> Result<()> {
        let private = own_loopback();
        let client_listen = match self.listen {
            _ if !roles.contains(&Role::Sync) => None,
            Some(listen) if self.plan.with_role(Role::Sync).next().is_none() => Some(listen),
            listen => Some(self.reserve(listen.map_or(private, |listen| listen.ip()))?),
        };
        let node = Node {
            address: self.reserve(private)?.into(),
            listen: None,
            client_listen,
            admin_listen: Some(self.reserve(private)?),
            data_dir: Path::new("../data").join(&name),
            disk_quota_mib: None,
            zone: None,
            name,
            roles,
        };
        self.file.add_node(&node)?;
        self.plan.nodes.push(node);
        Ok(())
    }

    /// Each node that has no zone gets the one with the fewest nodes of its roles.
    fn deal_zones(&mut self, count: Option<u8>) {
        let nodes = &mut self.plan.nodes;
        let zones: BTreeSet<String> = match count {
            Some(count) => ('a'..='z').take(count.into()).map(String::from).collect(),
            None => nodes.iter().filter_map(|node| node.zone.clone()).collect(),
        };
        for nth in 0..nodes.len() {
            let alike = nodes.iter().filter(|other| !other.roles.is_disjoint(&nodes[nth].roles));
            let size =
                |zone: &&String| alike.clone().filter(|it| it.zone.as_ref() == Some(zone)).count();
            if let (None, Some(zone)) = (&nodes[nth].zone, zones.iter().min_by_key(size)) {
                nodes[nth].zone = Some(zone.clone());
                self.file.set_zone(nth, zone);
            }
        }
    }

    fn reserve(&mut self, ip: IpAddr) -> Result<SocketAddr> {
        let candidates = [(); 100].map(|()| SocketAddr::new(ip, rand::random_range(NODE_PORTS)));
        let listener = TcpListener::bind(&candidates[..])
            .with_context(|| format!("cannot find a free port on {ip}"))?;
        let address = listener.local_addr()?;
        self.reserved.push(listener);
        Ok(address)
    }

    /// Returns each node's configuration file.
    fn write(&mut self) -> Result<Vec<PathBuf>> {
        self.plan.check()?;
        self.plan.media = self.plan.media.clone().or_in_own_folder();
        self.reserved.clear();
        self.file.save()?;
        self.plan.write_configs(&self.path.join(CONFIG_FOLDER))
    }
}

/// Linux routes all of 127/8 to loopback, so there each node gets an address that other clusters
/// on the machine will not pick while it is down.
fn own_loopback() -> IpAddr {
    let [b, c, d] = [(); 3].map(|()| rand::random_range(1..255));
    if cfg!(target_os = "linux") { Ipv4Addr::new(127, b, c, d) } else { Ipv4Addr::LOCALHOST }.into()
}
