//! A whole cluster in one description, from which each node's configuration follows.

use std::{
    collections::{BTreeMap, HashSet},
    num::NonZeroU16,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use halyard_model::Role;
use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};

use super::{
    Address, Archive, Calls, Clients, Cluster, Config, Federation, Media, Node, Retention,
    read_toml, secrets,
};

pub const SECRET_FILE: &str = "cluster.key";
pub const SIGNING_KEY_FILE: &str = "signing.key";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub server_name: OwnedServerName,
    #[serde(default = "super::default_partitions")]
    pub partitions: NonZeroU16,
    #[serde(default)]
    pub replace_after_s: Option<u32>,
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
    pub nodes: Vec<Node>,
}

impl Plan {
    pub fn new(server_name: OwnedServerName) -> Self {
        Self {
            server_name,
            partitions: super::default_partitions(),
            replace_after_s: None,
            clients: Clients::default(),
            federation: Federation::default(),
            media: Media::default(),
            archive: None,
            retention: None,
            email: None,
            sign_on: Default::default(),
            calls: Calls::default(),
            nodes: Vec::new(),
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let plan: Self = read_toml(path)?;
        plan.check().with_context(|| format!("{} has a mistake", path.display()))?;
        Ok(plan)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.has(role))
    }

    /// Writes `NAME.toml` for each node into `folder`, beside the secrets that they share.
    /// Returns the files in the order of the nodes.
    pub fn write_configs(&self, folder: &Path) -> Result<Vec<PathBuf>> {
        secrets::create_if_missing(&folder.join(SECRET_FILE))?;
        secrets::create_if_missing(&folder.join(SIGNING_KEY_FILE))?;
        let write = |node: &Node| {
            let path = folder.join(format!("{}.toml", node.name));
            secrets::write_private(&path, &self.config_of(node).to_file())?;
            Ok(path)
        };
        self.nodes.iter().map(write).collect()
    }

    pub(crate) fn config_of(&self, node: &Node) -> Config {
        let first_stores =
            if node.keeps_data() { self.addresses(Role::Store) } else { BTreeMap::new() };
        let is_listed = |node: &&Node| node.keeps_data() || node.has(Role::Relay);
        let listed = self.nodes.iter().filter(|_| node.keeps_data()).filter(is_listed);
        let zones = listed.filter_map(|it| Some((it.name.clone(), it.zone.clone()?))).collect();
        Config {
            server_name: self.server_name.clone(),
            node: node.clone(),
            cluster: Cluster {
                secret_file: SECRET_FILE.into(),
                signing_key_file: SIGNING_KEY_FILE.into(),
                partitions: self.partitions,
                replace_after_s: self.replace_after_s.unwrap_or(super::default_replace_after_s()),
                log: self.addresses(Role::Log),
                relays: self.addresses(Role::Relay),
                first_stores,
                zones,
            },
            clients: self.clients.clone(),
            federation: self.federation.clone(),
            media: self.media.clone(),
            archive: self.archive.clone(),
            retention: self.retention,
            email: self.email.clone(),
            sign_on: self.sign_on.clone(),
            calls: self.calls.clone(),
        }
    }

    fn addresses(&self, role: Role) -> BTreeMap<String, Address> {
        self.with_role(role).map(|node| (node.name.clone(), node.address.clone())).collect()
    }

    /// A zone that is left out or misspelt would pass for another, and be trusted with a majority.
    fn check_zones(&self) -> Result<()> {
        let mut spellings = BTreeMap::new();
        for Node { name, zone, .. } in &self.nodes {
            let first = &self.nodes[0];
            let (with, without) =
                if zone.is_some() { (name, &first.name) } else { (&first.name, name) };
            ensure!(
                zone.is_some() == first.zone.is_some(),
                "node {with} has a `zone` and {without} has none. Give one to every node"
            );
            let Some(zone) = zone else { continue };
            let other = spellings.entry(zone.to_ascii_lowercase()).or_insert(zone);
            ensure!(*other == zone, "the zone {other} is written {zone} for node {name}");
        }
        Ok(())
    }

    pub fn check(&self) -> Result<()> {
        let (mut names, mut addresses) = (HashSet::new(), HashSet::new());
        for node @ Node { name, address, .. } in &self.nodes {
            node.check()?;
            ensure!(names.insert(name), "two nodes have the name {name}");
            ensure!(addresses.insert(address.to_string()), "two nodes have the address {address}");
        }
        self.check_zones()?;
        let (near, far): (Vec<_>, Vec<_>) =
            self.nodes.iter().partition(|node| node.address.is_loopback());
        if let ([near, ..], [far, ..]) = (&near[..], &far[..]) {
            bail!("{} cannot reach {} at {}, which is loopback", far.name, near.name, near.address);
        }
        self.media.check()?;
        self.calls.check()?;
        self.clients.check(&self.server_name)?;
        self.sign_on.check(self.clients.public_url.is_some())?;
        self.email.iter().try_for_each(|it| it.check(self.clients.public_url.is_some()))?;
        self.archive.iter().try_for_each(Archive::check)?;
        let machines = far.iter().filter(|node| node.has(Role::Sync)).map(|it| it.address.0.host());
        ensure!(
            self.media.folder.is_none() || machines.collect::<HashSet<_>>().len() <= 1,
            "sync nodes on several machines cannot share `folder` under [media]. Name a bucket under [media.s3]"
        );
        for role in [Role::Log, Role::Store, Role::Sync] {
            ensure!(self.with_role(role).next().is_some(), "no node has the {role} role");
        }
        Ok(())
    }
}
