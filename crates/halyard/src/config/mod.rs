//! One node's configuration: a TOML file, with overrides from the environment.

mod archive;
mod calls;
pub mod cluster_key;
mod media;
mod places;
pub mod plan;
mod retention;
pub mod secrets;
mod template;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Read},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use axum::http::Uri;
use halyard_archive::{
    Owner,
    standing::{Seat, Site},
};
use halyard_cluster::Seeds;
use halyard_log::Bootstrap;
use halyard_model::{Role, Zones};
use halyard_wire::Network;
use ipnetwork::IpNetwork;
use ruma::OwnedServerName;
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{self, DeserializeOwned},
};

pub use self::{archive::Archive, calls::Calls, media::Media, retention::Retention};

/// `HALYARD__CLIENTS__OPEN_REGISTRATION=true` overrides `open_registration` under `[clients]`.
const ENVIRONMENT_PREFIX: &str = "HALYARD";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub server_name: OwnedServerName,
    pub node: Node,
    pub cluster: Cluster,
    #[serde(default)]
    pub clients: Clients,
    #[serde(default)]
    pub sign_on: halyard_sign_on::Settings,
    #[serde(default)]
    pub calls: Calls,
    #[serde(default)]
    pub federation: Federation,
    #[serde(default)]
    pub media: Media,
    pub archive: Option<Archive>,
    pub retention: Option<Retention>,
    pub email: Option<halyard_email::Settings>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    pub roles: BTreeSet<Role>,
    pub zone: Option<String>,
    pub address: Address,
    pub listen: Option<SocketAddr>,
    pub client_listen: Option<SocketAddr>,
    pub admin_listen: Option<SocketAddr>,
    #[serde(default = "default_data_dir", deserialize_with = "literal_path")]
    pub data_dir: PathBuf,
    pub disk_quota_mib: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    #[serde(deserialize_with = "literal_path")]
    pub secret_file: PathBuf,
    #[serde(deserialize_with = "literal_path")]
    pub signing_key_file: PathBuf,
    #[serde(default = "default_partitions")]
    pub partitions: std::num::NonZeroU16,
    #[serde(default = "default_replace_after_s")]
    pub replace_after_s: u32,
    pub log: BTreeMap<String, Address>,
    /// Through these a node reaches the log until it has a map.
    #[serde(default)]
    pub relays: BTreeMap<String, Address>,
    /// The stores that hold the partitions at first. Only nodes that keep data need them.
    #[serde(default)]
    pub first_stores: BTreeMap<String, Address>,
    /// Those of the nodes above, so that the first placement is spread.
    #[serde(default)]
    pub zones: Zones,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    pub open_registration: bool,
    pub rate_limits: bool,
    pub trusted_proxies: Vec<IpNetwork>,
    pub public_url: Option<WebUrl>,
    /// Lets the search for people find every account. Off because it shows all names to any user.
    /// Turn it on if all users are colleagues. See `journal/small-things-for-staff.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub list_everyone: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub default_rooms: Vec<ruma::OwnedRoomOrAliasId>,
    /// Shows who is online. Off because it tells other users and servers when each person is at their screen,
    /// which an upgrade must not begin unasked. Turn it on if they may know. See `journal/presence.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub presence: bool,
    /// Shows a title and a picture under links. Off because it has the server fetch what users name.
    /// Turn it on if sync nodes may reach the web. See `journal/link-previews.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub link_previews: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub preview_allowed_ranges: Vec<IpNetwork>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub preview_denied_ranges: Vec<IpNetwork>,
}

impl Clients {
    pub fn check(&self, server_name: &ruma::ServerName) -> Result<()> {
        const MOST_DEFAULT_ROOMS: usize = 100;
        let count = self.default_rooms.len();
        ensure!(
            count <= MOST_DEFAULT_ROOMS,
            "[clients] default_rooms has over {MOST_DEFAULT_ROOMS}"
        );
        for room in &self.default_rooms {
            ensure!(
                room.is_room_id() || room.server_name() == Some(server_name),
                "[clients] default_rooms: {room} is another server's alias. Give the room's id"
            );
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Federation {
    pub ca_file: Option<PathBuf>,
    pub notaries: Vec<OwnedServerName>,
    /// Lets other servers read the room directory. Off because anyone could then list its rooms.
    /// Turn it on for a public community. See `journal/small-things-for-staff.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub share_directory: bool,
    pub peers: BTreeMap<OwnedServerName, String>,
}

/// `host:port`, where the host may be a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "OwnedServerName")]
pub struct Address(OwnedServerName);

impl TryFrom<OwnedServerName> for Address {
    type Error = String;

    fn try_from(address: OwnedServerName) -> Result<Self, String> {
        let address = Self(address);
        if matches!(address.0.port(), None | Some(0)) {
            Err(format!("the address {address} needs a port, as in {}:7400", address.0.host()))
        } else if address.ip().is_some_and(|ip| ip.is_unspecified()) {
            Err(format!(
                "other nodes cannot reach {address}. Give one that they can, and put this in `listen`"
            ))
        } else {
            Ok(address)
        }
    }
}

impl Address {
    fn ip(&self) -> Option<IpAddr> {
        self.0.as_str().parse::<SocketAddr>().ok().map(|address| address.ip())
    }

    fn is_loopback(&self) -> bool {
        self.0.host() == "localhost" || self.ip().is_some_and(|ip| ip.is_loopback())
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string().try_into().expect("a socket address is a host and a port"))
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// An HTTP or HTTPS address with no password and no query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct WebUrl(pub Uri);

impl TryFrom<String> for WebUrl {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let url = reqwest::Url::parse(&text).ok().filter(|_| !text.contains(['@', '?', '#']));
        let url = url.filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.and_then(|url| url.as_str().parse().ok());
        url.map(Self).ok_or("write it as https://HOST[:PORT], with no password and no query")
    }
}

impl From<WebUrl> for String {
    fn from(url: WebUrl) -> Self {
        url.0.to_string().trim_end_matches('/').to_owned()
    }
}

impl Default for Clients {
    fn default() -> Self {
        let loopback: [IpAddr; 2] = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
        let trusted_proxies = loopback.map(IpNetwork::from).into();
        Self {
            open_registration: false,
            rate_limits: true,
            trusted_proxies,
            public_url: None,
            list_everyone: false,
            default_rooms: Vec::new(),
            presence: false,
            link_previews: false,
            preview_allowed_ranges: Vec::new(),
            preview_denied_ranges: Vec::new(),
        }
    }
}

/// Refuses what would quietly become a path that was not meant.
fn literal_path<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PathBuf, D::Error> {
    match String::deserialize(deserializer)? {
        path if path.trim().is_empty() => Err(de::Error::custom("the path is empty")),
        path if path.trim() != path => Err(de::Error::custom("the path has a space at one end")),
        path if path.starts_with(['~', '$']) => {
            Err(de::Error::custom("`~` and variables are not expanded here: write the path out"))
        }
        path => Ok(path.into()),
    }
}

fn default_data_dir() -> PathBuf {
    "/var/lib/halyard".into()
}

fn default_partitions() -> std::num::NonZeroU16 {
    16.try_into().expect("16 is not zero")
}

/// Longer than most reboots.
fn default_replace_after_s() -> u32 {
    300
}

/// Text as UTF-8, also if it was saved with a byte order mark or as UTF-16.
pub(crate) fn decoded(input: impl Read) -> impl Read {
    encoding_rs_io::DecodeReaderBytesBuilder::new().strip_bom(true).build(input)
}

pub(crate) fn read_text(path: &Path) -> Result<String> {
    let text = File::open(path).and_then(|file| io::read_to_string(decoded(file)));
    text.with_context(|| format!("cannot read {}", path.display()))
}

/// An error names the file, the line and the key.
fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text(path)?;
    toml::from_str(&text).with_context(|| format!("{} has a mistake", path.display()))
}

impl Config {
    /// Relative paths in the file start from the file's folder.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config = read_toml::<Self>(path)?
            .overridden()
            .with_context(|| format!("a {ENVIRONMENT_PREFIX}__ variable has a mistake"))?;
        let text = read_text(path)?;
        if text.contains(template::OWN_MEDIA) {
            config.media = config.media.or_in_own_folder();
        }
        if text.contains(template::ORIGIN) && !text.contains(template::NEWCOMERS) {
            for provider in &mut config.sign_on.providers {
                provider.creates_accounts.take_if(|creates| *creates);
            }
        }
        let checked = config.node.check().and(config.media.check());
        let checked = checked.and(config.archive.iter().try_for_each(Archive::check));
        let has_public_url = config.clients.public_url.is_some();
        let checked = checked.and(config.sign_on.check(has_public_url));
        let checked = checked.and(config.email.iter().try_for_each(|it| it.check(has_public_url)));
        let checked =
            checked.and(config.calls.check()).and(config.clients.check(&config.server_name));
        checked.with_context(|| format!("{} has a mistake", path.display()))?;
        ensure!(!config.cluster.log.is_empty(), "{}: [cluster.log] lists no node", path.display());
        let folder = path.parent().unwrap_or(Path::new(""));
        let Cluster { secret_file, signing_key_file, .. } = &mut config.cluster;
        let paths = [&mut config.node.data_dir, secret_file, signing_key_file];
        for path in paths
            .into_iter()
            .chain(&mut config.federation.ca_file)
            .chain(config.sign_on.paths_mut())
            .chain(&mut config.calls.turn_secret_file)
            .chain(config.email.iter_mut().flat_map(|it| &mut it.password_file))
        {
            *path = folder.join(&*path);
        }
        places::start_paths_from(folder, &mut config.media.folder, &mut config.media.s3);
        config.archive = config.archive.map(|archive| archive.with_paths_from(folder));
        Ok(config)
    }

    /// The file's contents, if version 0.1.0 wrote it.
    pub fn of_first_release(path: &Path) -> Option<Self> {
        read_text(path).ok().filter(|text| !text.contains(template::ORIGIN))?;
        read_toml(path).ok()
    }

    fn overridden(self) -> Result<Self, config::ConfigError> {
        let environment = config::Environment::with_prefix(ENVIRONMENT_PREFIX)
            .separator("__")
            .try_parsing(true)
            .list_separator(",")
            .with_list_parse_key("node.roles")
            .with_list_parse_key("federation.notaries")
            .with_list_parse_key("clients.default_rooms")
            .with_list_parse_key("clients.preview_allowed_ranges")
            .with_list_parse_key("clients.preview_denied_ranges")
            .with_list_parse_key("clients.trusted_proxies");
        config::Config::builder()
            .add_source(config::File::from_str(&self.to_toml(), config::FileFormat::Toml))
            .add_source(environment)
            .build()?
            .try_deserialize()
    }

    pub fn log_addresses(&self) -> Vec<String> {
        self.cluster.log.values().map(Address::to_string).collect()
    }

    pub fn seeds(&self) -> Seeds {
        let Cluster { log, relays, .. } = &self.cluster;
        let relays = relays.iter().filter(|(name, _)| !log.contains_key(*name));
        let relays = relays.map(|(name, address)| (name.clone(), address.to_string())).collect();
        Seeds { log: self.log_addresses(), relays, zone: self.node.zone.clone() }
    }

    pub fn cluster_key(&self) -> Result<cluster_key::ClusterKey> {
        cluster_key::ClusterKey::read(&self.cluster.secret_file)
    }

    pub fn network(&self, own_address: impl Into<String>) -> Result<Network> {
        let secrets = self.wire_secrets(&self.cluster_key()?);
        let network = Network::new(&secrets[0], own_address);
        network.terms().set_secrets(&secrets);
        Ok(network)
    }

    /// They are keyed by the server's name too. A node that keeps no data has nothing else to show
    /// that its name for the server is wrong, and would make accounts and events under it.
    pub fn wire_secrets(&self, key: &cluster_key::ClusterKey) -> Vec<[u8; 32]> {
        let name = format!("wire of {}", self.server_name);
        key.admitting.iter().map(|it| blake3::keyed_hash(it, name.as_bytes()).into()).collect()
    }

    /// Tells this cluster's disks and backups from others', without revealing its secret.
    pub fn fingerprint(&self) -> Result<blake3::Hash> {
        let secret = self.cluster_key()?.founding;
        Ok(blake3::keyed_hash(&secret, format!("disk of {}", self.server_name).as_bytes()))
    }

    pub fn owner(&self) -> Result<Owner> {
        let (server_name, cluster) =
            (self.server_name.to_string(), self.fingerprint()?.to_string());
        Ok(Owner { server_name, cluster })
    }

    pub fn site(&self) -> Site {
        Site {
            log: self.log_addresses(),
            seat: Some(Seat::here(&self.node.name, &self.node.data_dir)),
        }
    }

    pub fn bootstrap(&self) -> Bootstrap {
        let cluster = &self.cluster;
        let mut nodes = BTreeMap::new();
        let Cluster { log, relays, first_stores, .. } = cluster;
        for (role, members) in
            [(Role::Log, log), (Role::Relay, relays), (Role::Store, first_stores)]
        {
            for (name, address) in members {
                let new = || halyard_model::Node::new(address.to_string(), []);
                nodes.entry(name.clone()).or_insert_with(new).roles.insert(role);
            }
        }
        let mut zones = cluster.zones.clone();
        zones.retain(|name, _| nodes.contains_key(name));
        Bootstrap { nodes, zones, partitions: cluster.partitions.get() }
    }
}

impl Node {
    pub fn has(&self, role: Role) -> bool {
        self.roles.contains(&role)
    }

    pub fn keeps_data(&self) -> bool {
        self.has(Role::Log) || self.has(Role::Store)
    }

    /// Where other nodes' connections are accepted.
    pub fn bind_address(&self) -> String {
        self.listen.map_or_else(|| self.address.to_string(), |listen| listen.to_string())
    }

    pub fn client_url(&self) -> Option<String> {
        self.client_listen.map(|listen| self.url_of(listen))
    }

    pub fn admin_url(&self) -> Option<String> {
        self.admin_listen.map(|listen| self.url_of(listen))
    }

    fn url_of(&self, listen: SocketAddr) -> String {
        if listen.ip().is_unspecified() {
            format!("http://{}:{}", self.address.0.host(), listen.port())
        } else {
            format!("http://{listen}")
        }
    }

    fn check(&self) -> Result<()> {
        let name = &self.name;
        let is_plain = |c: char| c.is_ascii_alphanumeric() || matches!(c, '-' | '_' | '.');
        for (what, word) in [("node name", Some(name)), ("zone", self.zone.as_ref())] {
            let Some(word) = word else { continue };
            ensure!(
                word.starts_with(|c: char| c.is_ascii_alphanumeric()) && word.chars().all(is_plain),
                "the {what} {word:?} must be letters, digits, '-', '_' and '.'"
            );
        }
        ensure!(!self.roles.is_empty(), "`roles` of node {name} is empty");
        ensure!(
            self.has(Role::Sync) == self.client_listen.is_some(),
            "node {name} must have `client_listen` if it has the sync role, and only then"
        );
        Ok(())
    }
}
