//! Keeps a data folder from starting at a new address until the operator has said why it is there.
//!
//! A node that has moved and a copy that is being tried out have the same folder, and may have the
//! same plan. The one must join the running cluster and the other must not, so neither is guessed.
//! The same note has the folder's [`Kin`], by which a rehearsal's nodes and the server's refuse each other.

use std::{collections::BTreeSet, fs, io, path::PathBuf};

use anyhow::{Result, bail, ensure};
use halyard_archive::standing::last_log_addresses;
use halyard_log::Origin;
use halyard_model::{ClusterMap, Epoch, Role};
use halyard_wire::Kin;
use serde::{Deserialize, Serialize};

use crate::{
    admin::Inspect,
    config::{Config, secrets},
};

const FILE: &str = "address";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Purpose {
    /// The node has moved, and will not run at its old address again
    Move,
    /// The folder is a copy, and must stay apart from the cluster that it came from
    Rehearsal,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Addresses {
    own: String,
    /// With its own.
    cluster: BTreeSet<String>,
}

impl Addresses {
    fn planned(config: &Config) -> Self {
        let own = config.node.address.to_string();
        let others = config.bootstrap().nodes.into_values().map(|node| node.address);
        Self { cluster: others.chain([own.clone()]).collect(), own }
    }

    /// Fails unless a folder that ran at these may start at the planned ones.
    async fn allow(&self, config: &Config, purpose: Purpose) -> Result<()> {
        let name = &config.node.name;
        match purpose {
            Purpose::Move => ensure!(
                !runs_at(config, &self.own).await?,
                "{name} still runs at {}. Stop it there before you move it",
                self.own
            ),
            Purpose::Rehearsal => {
                if let Some(shared) =
                    Self::planned(config).cluster.intersection(&self.cluster).next()
                {
                    bail!(
                        "a rehearsal needs a plan with only new addresses, but {name}'s has \
                         {shared}, which belongs to the cluster that it was copied from"
                    );
                }
            }
        }
        Ok(())
    }
}

/// What a data folder remembers of where it ran.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// Releases before format 7 noted none.
    last: Option<Addresses>,
    /// The operator's word, with the address that it is for. It lasts until the node has joined,
    /// and that of a move until the cluster acts as the server.
    told: Option<(String, Purpose)>,
    /// Releases before format 8 noted none.
    kin: Option<Kin>,
}

/// Each folder of a restore or a copy gets it by itself, so it follows from what they share.
fn new_kin(config: &Config, restored: Option<Epoch>, is_rehearsal: bool) -> Kin {
    // The server may have been restored from the same history, with the same log nodes.
    let keepers = config.bootstrap().nodes.into_iter().filter(|(_, node)| {
        restored.is_some() && (node.roles.contains(&Role::Log) || node.roles.contains(&Role::Store))
    });
    let keepers = Vec::from_iter(keepers.map(|(name, node)| (name, node.address)));
    let shared = serde_json::json!([restored, config.log_addresses(), keepers]).to_string();
    let hash = blake3::hash(shared.as_bytes());
    let id = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
    Kin { id, is_rehearsal }
}

impl Note {
    pub fn read(config: &Config) -> Result<Self> {
        match fs::read(path(config)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            // The map stands in for a note that a crash has damaged.
            text => Ok(serde_json::from_slice(&text?).unwrap_or_default()),
        }
    }

    pub fn write_for_restore(config: &Config, restored: Epoch, is_rehearsal: bool) -> Result<()> {
        let kin = Some(new_kin(config, Some(restored), is_rehearsal));
        Self { kin, ..Self::default() }.write(config)
    }

    pub fn kin(&self, config: &Config) -> Option<Kin> {
        match self.word(config) {
            Some(Purpose::Rehearsal) => Some(new_kin(config, None, true)),
            _ => self.kin,
        }
    }

    fn word(&self, config: &Config) -> Option<Purpose> {
        let (address, purpose) = self.told.as_ref()?;
        (*address == config.node.address.to_string()).then_some(*purpose)
    }

    /// For a node that runs at its planned address.
    pub fn settle(&mut self, config: &Config, kin: Option<Kin>) {
        // Without it, moved files that start again would be taken for a mere copy.
        let told = self.told.clone().filter(|_| self.word(config) == Some(Purpose::Move));
        self.replace(config, Self { last: Some(Addresses::planned(config)), told, kin });
    }

    pub fn awaits_the_server(&self) -> bool {
        self.told.is_some()
    }

    pub fn settle_as_server(&mut self, config: &Config, kin: Option<Kin>) {
        self.replace(config, Self { last: self.last.clone(), told: None, kin });
    }

    /// A node with a full disk must go on.
    fn replace(&mut self, config: &Config, new: Self) {
        if std::mem::replace(self, new) != *self
            && let Err(error) = self.write(config)
        {
            tracing::warn!("cannot write the file `{FILE}`: {error:#}");
        }
    }

    /// Fails unless the node may start. To be called before it listens or calls another.
    pub async fn admit(&self, config: &Config) -> Result<Option<Purpose>> {
        let origin = Origin::of(&config.node.data_dir);
        let purpose = self.check(config, origin.is_copy()).await?;
        if purpose == Some(Purpose::Rehearsal) {
            origin.mark_as_copy()?;
        }
        Ok(purpose)
    }

    /// Whether only the cluster's map can say where the folder ran.
    pub fn needs_map(&self) -> bool {
        self.last.is_none() && self.told.is_none()
    }

    /// A store of an earlier release noted no address that its plan could have been compared with.
    pub fn is_unchecked_rehearsal(&self) -> bool {
        self.last.is_none() && matches!(self.told, Some((_, Purpose::Rehearsal)))
    }

    /// [`Self::admit`] for such a folder, before its node joins. If the map is a rehearsal's, its
    /// other addresses need not be the original's.
    pub async fn admit_by_map(
        &mut self,
        config: &Config,
        map: &ClusterMap,
        is_rehearsals: bool,
    ) -> Result<()> {
        let Some(own) = map.nodes.get(&config.node.name) else { return Ok(()) };
        let originals = map.nodes.values().filter(|it| !is_rehearsals || it.address == own.address);
        let cluster = originals.map(|node| node.address.clone()).collect();
        let last = Some(Addresses { own: own.address.clone(), cluster });
        let recalled = Self { last, ..self.clone() };
        if let Err(refusal) = recalled.admit(config).await {
            return recalled.write(config).and(Err(refusal));
        }
        Ok(())
    }

    /// Returns false if the folder last ran at this very address.
    pub async fn tell(mut self, config: &Config, purpose: Purpose) -> Result<bool> {
        let address = config.node.address.to_string();
        if self.last.as_ref().is_some_and(|last| last.own == address) {
            return Ok(false);
        }
        if self.last.is_none() {
            // Release 0.5.0 noted the log's addresses, but not which was this node's.
            let log = BTreeSet::from_iter(last_log_addresses(&config.node.data_dir)?);
            for own in &log {
                Addresses { own: own.clone(), cluster: log.clone() }.allow(config, purpose).await?;
            }
        }
        self.told = Some((address, purpose));
        self.check(config, false).await?;
        self.write(config).map(|()| true)
    }

    async fn check(&self, config: &Config, is_copy: bool) -> Result<Option<Purpose>> {
        let (name, now) = (&config.node.name, Addresses::planned(config));
        let told = self.word(config);
        let Some(last) = self.last.as_ref().filter(|last| last.own != now.own) else {
            return Ok(told);
        };
        match told {
            // A lone node has no cluster to join, and its copy starts as a rehearsal.
            None if is_copy && last.cluster.len() == 1 && now.cluster.len() == 1 => {}
            None => bail!(
                "{name} last ran at {}, and its file now says {}. If the node has moved, run \
                 `halyard admin new-address move`. If this folder is a copy to try things on, run \
                 `halyard admin new-address rehearsal`. Then start it again",
                last.own,
                now.own
            ),
            Some(purpose) => last.allow(config, purpose).await?,
        }
        Ok(told)
    }

    fn write(&self, config: &Config) -> Result<()> {
        // Another user may have written the old one, and may have to read this one.
        secrets::write_public(&path(config), &serde_json::to_string(self)?)
    }
}

fn path(config: &Config) -> PathBuf {
    config.node.data_dir.join(FILE)
}

/// Over a connection of its own, so that nothing of the other cluster's reaches this node.
async fn runs_at(config: &Config, address: &str) -> Result<bool> {
    let network = config.network("a node that has moved")?;
    let runs = match network.call(address, Inspect).await {
        Ok(node) => node.name == config.node.name,
        Err(_) => crate::upgrades::runs_too_old(&network, address).await,
    };
    network.close();
    Ok(runs)
}
