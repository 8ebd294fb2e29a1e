//! Starts a node's roles, in the order in which they depend on each other.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result};
use halyard_account_api::import::Importer;
use halyard_archive::standing::{Warden, stores};
use halyard_bridges::Bridges;
use halyard_cluster::{Cluster, Feed};
use halyard_email::Post;
use halyard_http::{GuessLimiter, Limiter, Services, Settings};
use halyard_identity::Identity;
use halyard_log::{Origin, copies::Folder, doubts};
use halyard_model::{ClusterMap, Placement, Role};
use halyard_peers::{PeerSettings, Peers};
use halyard_protocol::accounts::{GetSpace, Space};
use halyard_replica::{Disk, DiskConfig, GroupId, Host, Member, OpenError};
use halyard_rooms::Server;
use halyard_status::Monitor;
use halyard_wire::Network;
use halyard_worker::Worker;
use tokio::{
    net::TcpListener,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    admin,
    config::{Config, secrets},
    media_folder,
    monitor::{self, Vitals},
    new_address::{Note, Purpose},
    process::stop_requested,
    secret_file, signing_key, twins, upgrades,
};

/// The exit code after a disk error. Starting again is the cure: the node then checks its disk, and
/// rebuilds it from the others if need be. Also after the log's disks were exchanged under it.
pub const DISK_FAILED: i32 = 75;
/// Every worker may connect to a store at once, and one that finds no room waits a second.
const BACKLOG: i32 = 4096;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const STALL_CHECK: Duration = Duration::from_millis(250);
const REPORT_ROOM_EVERY: Duration = Duration::from_secs(1);
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(5);
const ORIGINS_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs a node until it is asked to stop.
pub async fn run(config: Config) -> Result<()> {
    let node = Node::open(config).await?;
    let server = Server::new(node.identity.clone());
    let serve = async {
        node.start(server).await?;
        node.until_only_a_restart_helps().await;
        tracing::error!(
            "stopping, because the log nodes now have other disks than when this node started. \
             Start it again"
        );
        node.stop().await;
        std::process::exit(DISK_FAILED)
    };
    tokio::select! {
        biased;
        stop = stop_requested() => stop?,
        cause = node.disk_failure() => {
            tracing::error!("stopping, because the disk failed: {cause}");
            std::process::exit(DISK_FAILED);
        }
        failure = upgrades::until_left_behind(&node.network) => return Err(failure),
        failure = serve => return failure,
    }
    node.stop().await;
    Ok(())
}

pub struct Node {
    config: Config,
    founding_secret: [u8; 32],
    cipher: halyard_archive::Cipher,
    pub identity: Identity,
    network: Network,
    storage: Option<(Disk, Host)>,
    folder: Option<Folder>,
    warden: Option<Arc<Warden>>,
    address: Note,
    vitals: Vitals,
    monitor: Monitor,
    draining: CancellationToken,
    serving_clients: TaskTracker,
    services: OnceLock<Arc<Services>>,
}

impl Node {
    /// Reads the secrets, opens the disk, and listens for other nodes.
    pub async fn open(config: Config) -> Result<Self> {
        halyard_status::start_recording();
        halyard_model::AccessToken::read_foreign_for(&config.server_name);
        let key = config.cluster_key()?;
        let signing_key = secrets::read(&config.cluster.signing_key_file)?;
        let identity = Identity::new(config.server_name.clone(), &signing_key);
        let network = config.network(config.node.address.to_string())?;
        upgrades::keep_old_data_from_a_running_cluster(&config).await?;
        admin::end_restore(&config.node.data_dir)?;
        let disk = config.node.keeps_data().then(|| open_disk(&config)).transpose()?;
        upgrades::mark_disk(&network, disk.clone())?;
        crate::clocks::serve(&network);
        stores::serve(&network, &config.node.data_dir);
        let (address, purpose) = admit(&config, disk.as_ref()).await?;
        network.terms().set_kin(address.kin(&config));
        let origin = Origin::of(&config.node.data_dir);
        // A node that has moved stands for its original, also if its files were copied.
        let is_copy = origin.is_copy() && purpose != Some(Purpose::Move);
        let folder = disk.as_ref().map(|disk| Folder::serve(origin, disk, &network));
        let storage = disk.map(|disk| (disk.clone(), Host::new(disk, network.clone())));
        let host = storage.as_ref().map(|(_, host)| host.clone());
        let warden = host.clone().filter(|_| config.node.has(Role::Log)).map(|host| {
            let (dir, has_archive) = (&config.node.data_dir, config.archive.is_some());
            Warden::serve(&network, host, dir, config.site(), is_copy, has_archive)
        });
        let warden = warden.transpose()?;
        let monitor =
            Monitor::start(&key.founding, network.clone(), config.log_addresses(), host.clone());
        monitor.set_secrets(&key.admitting);
        let cipher = key.cipher();
        network.spawn(secret_file::follow(
            config.clone(),
            key.clone(),
            network.clone(),
            monitor.clone(),
            cipher.clone(),
        ));
        let (cluster, feed, services, media) = Default::default();
        let vitals =
            Vitals { name: config.node.name.clone(), host, cluster, feed, services, media };
        let judged = config.clone();
        monitor.judge_by(move || Box::pin(admin::verdict(judged.clone())));
        admin::serve(&network, vitals.clone());
        if let Some(address) = config.node.admin_listen {
            let listener = listen(address, "operators").await?;
            let importer = Importer::new(config.server_name.clone(), &key.founding);
            network.spawn(monitor::serve(listener, vitals.clone(), monitor.clone(), importer));
        }
        network.spawn(network.serve(listen(config.node.bind_address(), "other nodes").await?));
        let (draining, serving_clients) = Default::default();
        Ok(Self {
            config,
            founding_secret: key.founding,
            cipher,
            identity,
            network,
            storage,
            folder,
            warden,
            address,
            vitals,
            monitor,
            draining,
            serving_clients,
            services: OnceLock::new(),
        })
    }

    /// Returns once every role runs, which takes a working log.
    pub async fn start(&self, server: Server) -> Result<Cluster> {
        let Self { config, network, .. } = self;
        let node = &config.node;
        let host = |role| self.storage.as_ref().filter(|_| node.has(role)).map(|(_, host)| host);
        if let Some(host) = host(Role::Store)
            && host.disk().partitions()?.is_empty()
        {
            signing_key::require_that_of(&config.cluster.first_stores, network, &self.identity)
                .await?;
        }
        let archive = config.archive.as_ref().filter(|_| node.keeps_data());
        let archive = archive
            .map(|it| anyhow::Ok((it.open()?.with_cipher(self.cipher.clone()), it.keep_days)))
            .transpose()?;
        if let Some((host, (objects, _))) = host(Role::Store).zip(archive.clone()) {
            halyard_archive::serve(network, host, objects);
        }
        archive.iter().for_each(|(objects, _)| halyard_archive::tell_id(network, objects.clone()));
        self.vitals.host.iter().for_each(doubts::raise);
        self.warden.iter().for_each(|warden| warden.confine_copy());
        let mut log = None;
        if let Some(host) = host(Role::Log) {
            let replace_after = Duration::from_secs(config.cluster.replace_after_s.into());
            log = Some(halyard_log::start(host, network, config.bootstrap(), replace_after).await?);
        }
        let address = &mut self.address.clone();
        if let Some(warden) = &self.warden {
            twins::recall(config, network, warden, address).await?;
        }

        let mut entry = halyard_model::Node::new(node.address.to_string(), node.roles.clone());
        entry.client_url = node.client_url();
        let joining = Cluster::join(network.clone(), config.seeds(), node.name.clone(), entry);
        let cluster = twins::join(config, network, address, joining).await?;
        twins::follow_standing(config, &cluster, address.clone());
        upgrades::follow_map(&cluster)?;
        log.iter().for_each(|log| log.keep_rosters(&cluster));
        self.monitor.watch_cluster(cluster.clone());
        #[cfg(target_os = "linux")]
        network.spawn(crate::huge_pages::use_when_busy(cluster.clone()));
        if let (Some(host), Some(folder)) = (&self.vitals.host, self.folder.clone()) {
            let maps = cluster.watch_map();
            host.locate_groups(move |group| holders(&maps.borrow(), group));
            network.spawn(report_room(host.clone(), cluster.clone()));
            network.spawn(crate::moves::report_stalls(host.clone(), cluster.clone()));
            network.spawn(doubts::settle(host.clone(), cluster.clone(), log));
            network.spawn(folder.keep_original(host.clone(), cluster.clone()));
        }
        if node.has(Role::Store) {
            network.spawn(stores::follow(cluster.clone(), node.data_dir.clone()));
        }
        halyard_archive::report(None);
        self.warden.iter().for_each(|it| network.spawn(it.clone().keep_shared(cluster.clone())));
        if let Some((warden, (objects, keep_days))) = self.warden.clone().zip(archive) {
            let (cluster, owner) = (cluster.clone(), config.owner()?);
            network.spawn(halyard_archive::lead(cluster, warden, objects, owner, keep_days.get()));
        }
        if node.has(Role::Store) || node.has(Role::Sync) {
            signing_key::require_shared(&cluster, &self.identity).await?;
            crate::clocks::follow_majority(&cluster).await;
        }

        if let Some(host) = host(Role::Store) {
            let mut store = halyard_partition::Store::builder();
            halyard_accounts::register(&mut store, &config.server_name);
            halyard_bridge_queues::register(&mut store);
            halyard_history::register(&mut store, &config.server_name);
            halyard_outgoing::register(&mut store);
            halyard_rooms::register(&mut store, server);
            let disk = host.disk().clone();
            let space = move || Space { spare: disk.spare_bytes(), taken: disk.taken_bytes() };
            halyard_accounts::register_quota(&mut store, space.clone());
            cluster.network().on(move |GetSpace| std::future::ready(space()));
            let store = store.start(host, &cluster);
            halyard_search::start(store, &cluster, host.disk(), &node.data_dir);
        }
        if node.has(Role::Relay) || node.has(Role::Sync) {
            let feed = Feed::start(cluster.clone()).await;
            self.monitor.watch_feed(feed.clone());
            self.vitals.feed.get_or_init(|| feed.clone());
            // A worker may have to stand in for the relays.
            halyard_relay::start(&cluster, &feed);
            if let Some(address) = node.client_listen {
                if let Some(folder) = &config.media.folder {
                    media_folder::prepare(folder, &node.data_dir, &cluster, &feed).await;
                }
                let media = config.media.open().context("cannot open the store for media")?;
                self.vitals.media.get_or_init(|| media);
                let post = self.open_post(&cluster)?;
                let (sign_on, site) = halyard_sign_on::open(
                    &config.sign_on,
                    config.clients.public_url.clone().map(String::from),
                    halyard_http::Seal::of(&self.identity),
                    halyard_http::sign_on::lasting_seal(&self.founding_secret),
                    post,
                )?;
                let services = self.start_worker(cluster.clone(), feed, sign_on)?;
                post.inspect(|post| post.serve_stores(&services));
                halyard_sign_on::keep_asking(&services, site.as_ref(), &self.serving_clients);
                let site = site.map(|it| it.into_router(services.clone())).unwrap_or_default();
                let site = site.merge(halyard_email::routes(post).into_part(services.clone()));
                signing_key::keep_archived(
                    &cluster,
                    &services.feed,
                    &services.peers,
                    &config.cluster.signing_key_file,
                )
                .await;
                // By then the archive has shown whether history is lost.
                drop(cluster.outlet().require_open().await);
                halyard_http::keep_origins(self.services.get_or_init(|| services.clone()).clone());
                halyard_room_api::serve_notices(&services);
                halyard_push::start(services.clone());
                halyard_room_api::send_delayed_events(services.clone());
                let policy = config.retention.map(|it| it.policy());
                halyard_room_api::apply_retention(cluster.clone(), policy);
                self.vitals.services.get_or_init(|| services.clone());
                cluster.disown_predecessor().await;
                let listener = halyard_server::listen(address)
                    .with_context(|| format!("cannot listen for clients on {address}"))?;
                let serving =
                    halyard_server::serve(listener, services, media, site, self.draining.clone());
                network.spawn(self.serving_clients.track_future(serving));
            }
        }
        self.vitals.cluster.get_or_init(|| cluster.clone());
        tracing::info!(node = node.name, clients = node.client_url(), "started");
        Ok(cluster)
    }

    fn open_post(&self, cluster: &Cluster) -> Result<Option<&'static Post>> {
        let Config { server_name, clients, email, .. } = &self.config;
        let Some((email, url)) = email.as_ref().zip(clients.public_url.clone()) else {
            return Ok(None);
        };
        let password =
            halyard_sign_on::read_secret("password_file", email.password_file.as_deref())?;
        Post::open(email, password, server_name, url.into(), cluster, clients.rate_limits).map(Some)
    }

    fn start_worker(
        &self,
        cluster: Cluster,
        feed: Feed,
        sign_on: halyard_http::sign_on::SignOn,
    ) -> Result<Arc<Services>> {
        let Config { server_name, clients, federation, .. } = self.config.clone();
        let settings = PeerSettings {
            peers: federation.peers,
            private_ca: federation.ca_file,
            notaries: federation.notaries,
            resources: self.network.resources(),
        };
        let peers = Peers::new(self.identity.clone(), &settings, cluster.clone())?;
        cluster.guard_outlet();
        peers.send_through(cluster.outlet().clone());
        let mut worker_config = halyard_worker::Config::new(&self.founding_secret);
        worker_config.presence = clients.presence.then(|| {
            halyard_presence::Presence::new(
                server_name.clone(),
                cluster.name(),
                &self.founding_secret,
            )
        });
        let limiter = |burst, interval_ms| match clients.rate_limits {
            true => Limiter::new(burst, Duration::from_millis(interval_ms)),
            false => Limiter::unlimited(),
        };
        let worker = Worker::start(cluster.clone(), feed.clone(), worker_config);
        halyard_moderation::servers::enforce(&peers, cluster.clone(), feed.clone(), worker.clone());
        halyard_account_api::unanswered::answer_other_workers(&cluster);
        halyard_sender::start(cluster.clone(), feed.clone(), peers.clone());
        Ok(Arc::new(Services {
            server_name,
            identity: self.identity.clone(),
            bridges: Bridges::start(cluster.clone(), feed.clone(), worker.clone()),
            quotas: Default::default(),
            origins: Default::default(),
            sign_on,
            worker,
            cluster,
            feed,
            peers,
            write_limiter: limiter(500, 20),
            login_limiter: limiter(30, 5000),
            guess_limiter: GuessLimiter::new(limiter),
            server_limiter: limiter(2000, 10),
            settings: Settings {
                open_registration: clients.open_registration,
                share_directory: self.config.federation.share_directory,
                list_everyone: clients.list_everyone,
                default_rooms: clients.default_rooms.clone(),
                previews: clients.link_previews.then_some(halyard_http::PreviewRanges {
                    allowed: clients.preview_allowed_ranges,
                    denied: clients.preview_denied_ranges,
                }),
                trusted_proxies: clients.trusted_proxies,
                public_url: clients.public_url.map(|url| url.0),
                calls: self.config.calls.open()?,
                has_mail_server: self.config.email.is_some(),
            },
        }))
    }

    async fn until_only_a_restart_helps(&self) {
        let Some(feed) = self.vitals.feed.get() else { return std::future::pending().await };
        let mut stalls = feed.watch_stalled();
        loop {
            drop(stalls.wait_for(|is_stalled| *is_stalled).await);
            if feed.tail().borrow().may_be_dropped {
                return;
            }
            sleep(STALL_CHECK).await;
        }
    }

    async fn disk_failure(&self) -> String {
        match &self.storage {
            Some((disk, _)) => disk.failed().await,
            None => std::future::pending().await,
        }
    }

    /// Hands over its shards, answers its clients, and then hands over what it leads, so that nobody
    /// waits for a cold worker or an election.
    pub async fn stop(&self) {
        if let Some(cluster) = self.vitals.cluster.get() {
            cluster.hand_over_shards().await;
        }
        self.draining.cancel();
        self.serving_clients.close();
        let resigned = async {
            if let Some(cluster) = self.vitals.cluster.get() {
                cluster.resign_licence().await;
            }
        };
        let _ = tokio::join!(resigned, timeout(DRAIN_TIMEOUT, self.serving_clients.wait()));
        if let Some(services) = self.services.get() {
            let _ = timeout(ORIGINS_TIMEOUT, services.hand_over_origins()).await;
        }
        if let Some((_, host)) = &self.storage {
            let _ = timeout(HAND_OVER_TIMEOUT, host.shutdown()).await;
        }
        self.network.close();
    }
}

async fn report_room(host: Host, cluster: Cluster) {
    loop {
        cluster.report_full(host.disk().is_full());
        sleep(REPORT_ROOM_EVERY).await;
    }
}

fn holders(map: &ClusterMap, group: GroupId) -> Vec<Member> {
    let placement =
        if group == GroupId::LOG { Some(&map.log) } else { map.partitions.get(group.0 as usize) };
    let nodes = placement.into_iter().flat_map(Placement::holders);
    let listed = nodes.filter_map(|name| map.nodes.get_key_value(name));
    listed
        .map(|(name, node)| Member { name: name.clone(), address: node.address.clone() })
        .collect()
}

async fn listen(address: impl ToString, whom: &str) -> Result<TcpListener> {
    let address = address.to_string();
    let bound = TcpListener::bind(&address).await;
    let listener = bound.with_context(|| format!("cannot listen for {whom} on {address}"))?;
    socket2::SockRef::from(&listener).listen(BACKLOG)?;
    Ok(listener)
}

/// Only a folder that holds a replica is tied to its address.
async fn admit(config: &Config, disk: Option<&Disk>) -> Result<(Note, Option<Purpose>)> {
    let Some(disk) = disk else { return Ok((Note::default(), None)) };
    let mut note = Note::read(config)?;
    if disk.groups()?.is_empty() && disk.partitions()?.is_empty() {
        note.settle(config, note.kin(config));
    }
    let purpose = note.admit(config).await?;
    Ok((note, purpose))
}

pub(crate) fn disk_config(config: &Config) -> Result<DiskConfig> {
    let Config { node, cluster, .. } = config;
    let is_only_copy = (node.has(Role::Log) && cluster.log.len() < 2)
        || (node.has(Role::Store) && cluster.first_stores.len() < 2);
    Ok(DiskConfig {
        dir: node.data_dir.clone(),
        cluster: config.fingerprint()?.into(),
        node: node.name.clone(),
        replicated: !is_only_copy,
        quota_bytes: node.disk_quota_mib.map(|mib| mib.saturating_mul(1 << 20)),
    })
}

pub(crate) fn open_disk(config: &Config) -> Result<Disk> {
    let node = &config.node;
    match Disk::open(disk_config(config)?) {
        // The others name the directory themselves.
        Err(OpenError::Io(error)) => Err(error)
            .with_context(|| format!("cannot open the data directory {}", node.data_dir.display())),
        opened => Ok(opened?),
    }
}
