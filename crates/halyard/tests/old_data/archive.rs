//! Writes the archives, and unpacks one in place of a server's folder.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use halyard::config::plan::Plan;
use halyard_sim::{Launch, Launched, Remotes, Topology, free_address};

use crate::{Kept, gateway::Gateway, story, writers::Writers};

pub const THIS_RELEASE: &str = env!("CARGO_BIN_EXE_halyard");
const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/old_data");
const KEPT: &str = "kept.json";

/// What a server talks to.
pub struct Outside {
    remotes: Remotes,
    pub gateway: Gateway,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Serve,
    Cluster,
    /// A cluster's folder, with a backup instead of its data.
    Backup,
}

impl Kind {
    fn ending(self) -> &'static str {
        match self {
            Self::Serve => ".tgz",
            Self::Cluster => "-cluster.tgz",
            Self::Backup => "-backup.tgz",
        }
    }

    pub fn archives(self) -> Vec<PathBuf> {
        let files = fs::read_dir(FOLDER).expect("this file is in it").flatten();
        let is_ours =
            |name: &str| name.strip_suffix(self.ending()).is_some_and(|it| !it.contains('-'));
        let ours = files.filter(|file| is_ours(&file.file_name().to_string_lossy()));
        ours.map(|file| file.path()).collect()
    }

    async fn launch(self, binary: &Path) -> Result<(Launched, Outside)> {
        let remotes = Remotes::start(&["far.test"]).await?;
        let topology = if self == Self::Serve { Topology::Serve } else { Topology::CLUSTER };
        let (mut launch, gateway) = (Launch::new(binary, topology), Gateway::start().await?);
        launch.flags.push(gateway.flag());
        Ok((launch.start(&remotes).await?, Outside { remotes, gateway }))
    }
}

fn run(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {output:?}");
    Ok(String::from_utf8(output.stdout)?)
}

fn tar(action: &str, archive: &Path, folder: &Path) -> Command {
    let mut tar = Command::new("tar");
    tar.args([action, "--gzip", "--file"]).arg(archive).arg("-C").arg(folder);
    tar
}

/// Runs `backup` or `restore` on the folder's own backup.
pub fn admin(binary: &Path, server: &Launched, action: &str) -> Result<()> {
    let folder = server.data_dir();
    let mut admin = Command::new(binary);
    run(admin.args(["admin", "--dir"]).arg(&folder).arg(action).arg(folder.join("backup")))
        .map(drop)
}

/// An archive that exists is never written again.
pub async fn keep(binary: &Path) -> Result<()> {
    let version = run(Command::new(binary).arg("--version"))?;
    let version = version.split_whitespace().last().context("no version")?;
    for kind in [Kind::Serve, Kind::Cluster, Kind::Backup] {
        let archive = Path::new(FOLDER).join(format!("{version}{}", kind.ending()));
        if archive.exists() {
            continue;
        }
        let (mut server, outside) = kind.launch(binary).await?;
        let (homeserver, folder) = (server.homeserver.clone(), server.data_dir());
        let mut kept = story::tell(&homeserver, outside.remotes.get("far.test")?).await?;
        if kind == Kind::Backup {
            admin(binary, &server, "backup")?;
            server.kill_all();
            fs::remove_dir_all(folder.join("data"))?;
        } else {
            kept.writers = Some(Writers::cut_short(&homeserver, || server.kill_all()).await?);
        }
        fs::write(folder.join(KEPT), serde_json::to_vec_pretty(&kept)?)?;
        run(tar("--create", &archive, &folder).args(["--sparse", "--exclude=cluster.json", "."]))?;
    }
    Ok(())
}

/// A stopped server of this release, whose folder is the archive's.
pub async fn unpack(kind: Kind, archive: &Path) -> Result<(Launched, Outside, Kept)> {
    let (mut server, outside) = kind.launch(THIS_RELEASE.as_ref()).await?;
    server.kill_all();
    let folder = server.data_dir();
    fs::remove_dir_all(&folder)?;
    fs::create_dir(&folder)?;
    run(&mut tar("--extract", archive, &folder))?;
    // The folder's own ports may be taken here.
    let mut plan = Plan::load(&folder.join("plan.toml"))?;
    for node in &mut plan.nodes {
        node.address = free_address()?.into();
        node.client_listen = node.client_listen.map(|_| free_address()).transpose()?;
        node.admin_listen = None;
    }
    fs::write(folder.join("plan.toml"), toml::to_string(&plan)?)?;
    let mut kept = serde_json::from_slice(&fs::read(folder.join(KEPT))?)?;
    if archive.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"0.1.0")) {
        story::uncount_redacted(&mut kept);
    }
    Ok((server, outside, kept))
}
