//! Writes the archives, and unpacks one in place of a server's folder.

use std::{
    env, fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use halyard::config::plan::Plan;
use halyard_log::Origin;
use halyard_sim::{Launch, Launched, Remotes, SavedRemotes, Topology, free_address};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{access, crashes::Failpoints, gateway::Gateway, story, unfinished, writers::Writers};

pub const THIS_RELEASE: &str = env!("CARGO_BIN_EXE_halyard");
const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/old_data");
const KEPT: &str = "kept.json";
const REMOTES: &str = "remotes.json";

/// What a server talks to.
pub struct Outside {
    pub remotes: Remotes,
    pub failpoints: Failpoints,
    pub gateway: Gateway,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Serve,
    Cluster,
    /// A cluster's folder, with a backup instead of its data.
    Backup,
    /// A folder of `serve` with [`unfinished`] business, and a backup of that.
    Unfinished,
    /// A cluster's folder, with its continuous backup instead of its data.
    Archive,
    /// A folder of `serve` on which [`access`] was given and ended, and a backup of that.
    Access,
    /// A cluster that the release before founded, and that was upgraded but never finalized.
    Unfinalized,
}

impl Kind {
    const ALL: [Self; 7] = [
        Self::Serve,
        Self::Cluster,
        Self::Backup,
        Self::Unfinished,
        Self::Archive,
        Self::Access,
        Self::Unfinalized,
    ];

    pub fn is_restored(self) -> bool {
        matches!(self, Self::Backup | Self::Archive)
    }

    fn ending(self) -> &'static str {
        match self {
            Self::Serve => ".tgz",
            Self::Cluster => "-cluster.tgz",
            Self::Backup => "-backup.tgz",
            Self::Unfinished => "-unfinished.tgz",
            Self::Archive => "-archive.tgz",
            Self::Access => "-access.tgz",
            Self::Unfinalized => "-unfinalized.tgz",
        }
    }

    pub fn archive(self, release: &str) -> PathBuf {
        Path::new(FOLDER).join(format!("{release}{}", self.ending()))
    }

    async fn new_remotes(self) -> Result<Remotes> {
        Remotes::start(if self == Self::Unfinished {
            &unfinished::SERVERS[..]
        } else {
            &["far.test"]
        })
        .await
    }

    async fn launch(self, binary: &Path, remotes: Remotes) -> Result<(Launched, Outside)> {
        let topology = match self {
            Self::Serve | Self::Unfinished | Self::Access => Topology::Serve,
            Self::Cluster | Self::Backup | Self::Archive | Self::Unfinalized => Topology::CLUSTER,
        };
        let (mut launch, gateway) = (Launch::new(binary, topology), Gateway::start().await?);
        launch.flags.push(gateway.flag());
        let failpoints = Failpoints::none()?;
        launch.wrapper = failpoints.wrapper();
        Ok((launch.start(&remotes).await?, Outside { remotes, failpoints, gateway }))
    }
}

pub fn count() -> Result<usize> {
    let files = fs::read_dir(FOLDER)?.flatten();
    Ok(files.filter(|file| file.path().extension().is_some_and(|it| it == "tgz")).count())
}

pub fn run(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {output:?}");
    Ok(String::from_utf8(output.stdout)?)
}

pub fn tar(action: &str, archive: &Path, folder: &Path) -> Command {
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
    for kind in Kind::ALL {
        let archive = kind.archive(version);
        if archive.exists() {
            continue;
        }
        let links = tempfile::tempdir()?;
        let installed = links.path().join("halyard");
        let founder = match kind {
            Kind::Unfinalized => {
                env::var("HALYARD_RELEASE_BEFORE").context("HALYARD_RELEASE_BEFORE")?.into()
            }
            _ => binary.to_owned(),
        };
        symlink(fs::canonicalize(&founder)?, &installed)?;
        let (mut server, outside) = kind.launch(&installed, kind.new_remotes().await?).await?;
        if founder != binary {
            fs::remove_file(&installed)?;
            symlink(fs::canonicalize(binary)?, &installed)?;
            server.restart().await?;
            server.settle().await?;
        }
        let folder = server.data_dir();
        tell_story(kind, binary, &mut server, &outside.remotes).await?;
        run(tar("--create", &archive, &folder).args(["--sparse", "--exclude=cluster.json", "."]))?;
    }
    Ok(())
}

async fn tell_story(
    kind: Kind,
    binary: &Path,
    server: &mut Launched,
    remotes: &Remotes,
) -> Result<()> {
    let (homeserver, folder) = (server.homeserver.clone(), server.data_dir());
    let back_up =
        |server: &mut Launched| admin(binary, server, "backup").map(|()| server.kill_all());
    if kind == Kind::Unfinished {
        write(&folder.join(KEPT), &unfinished::tell(server, remotes, back_up).await?)?;
        return write(&folder.join(REMOTES), &remotes.save());
    }
    if kind == Kind::Access {
        write(&folder.join(KEPT), &access::tell(server).await?)?;
        return back_up(server);
    }
    if kind == Kind::Archive {
        begin_archiving(server).await?;
    }
    let mut kept = story::tell(&homeserver, remotes.get("far.test")?).await?;
    match kind {
        Kind::Backup => back_up(server)?,
        Kind::Archive => kill_once_archived(server).await?,
        _ => kept.writers = Some(Writers::cut_short(&homeserver, || server.kill_all()).await?),
    }
    if kind.is_restored() {
        fs::remove_dir_all(folder.join("data"))?;
    }
    write(&folder.join(KEPT), &kept)
}

async fn begin_archiving(server: &mut Launched) -> Result<()> {
    let folder = server.data_dir();
    fs::create_dir(folder.join("config/archive"))?;
    let mut plan = Plan::load(&folder.join("plan.toml"))?;
    plan.archive.get_or_insert_default().folder = Some("archive".into());
    fs::write(folder.join("plan.toml"), toml::to_string(&plan)?)?;
    server.restart().await?;
    server.settle().await
}

/// After a split, so that some partitions go on from another's base.
async fn kill_once_archived(server: &mut Launched) -> Result<()> {
    server.admin(&["split", "--to", "20"]).await?;
    server.settle().await?;
    let status: Value = serde_json::from_str(&server.admin(&["status", "--json"]).await?)?;
    let archived = async || {
        let said = server.admin(&["verify", "--archive"]).await.ok()?;
        said.split_once("position ")?.1.split(',').next()?.parse().ok()
    };
    while archived().await < status["position"].as_u64() {}
    server.kill_all();
    Ok(())
}

fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    Ok(fs::write(path, serde_json::to_vec_pretty(value)?)?)
}

fn read<T: DeserializeOwned>(archive: &Path, name: &str) -> Result<T> {
    let text = run(
        tar("--extract", archive, FOLDER.as_ref()).args(["--to-stdout", &format!("./{name}")])
    )?;
    Ok(serde_json::from_str(&text)?)
}

/// A stopped server of this release, whose folder is the archive's.
pub async fn unpack<K: DeserializeOwned>(
    kind: Kind,
    release: &str,
) -> Result<(Launched, Outside, K)> {
    unpack_for(THIS_RELEASE.as_ref(), kind, release).await
}

/// The same for any release.
pub async fn unpack_for<K: DeserializeOwned>(
    binary: &Path,
    kind: Kind,
    release: &str,
) -> Result<(Launched, Outside, K)> {
    let archive = &kind.archive(release);
    let remotes = match kind {
        Kind::Unfinished => Remotes::resume(read::<SavedRemotes>(archive, REMOTES)?).await?,
        _ => kind.new_remotes().await?,
    };
    let (mut server, outside) = kind.launch(binary, remotes).await?;
    server.kill_all();
    let folder = server.data_dir();
    fs::remove_dir_all(&folder)?;
    fs::create_dir(&folder)?;
    run(&mut tar("--extract", archive, &folder))?;
    // An upgrade finds its folders in place, and would take these for copies.
    let nodes = fs::read_dir(folder.join("data")).into_iter().flatten().flatten();
    for node in nodes.filter(|node| node.path().join("origin").exists()) {
        Origin::of(&node.path()).renew()?;
    }
    // The folder's own ports may be taken here.
    let mut plan = Plan::load(&folder.join("plan.toml"))?;
    for node in &mut plan.nodes {
        node.address = free_address()?.into();
        node.client_listen = node.client_listen.map(|_| free_address()).transpose()?;
        node.admin_listen = None;
        // As `new-address move` would, which needs the files that only a start writes here.
        let data = folder.join("data").join(&node.name);
        if data.exists() {
            let note = serde_json::json!({ "told": [node.address.to_string(), "Move"] });
            fs::write(data.join("address"), note.to_string())?;
        }
    }
    fs::write(folder.join("plan.toml"), toml::to_string(&plan)?)?;
    Ok((server, outside, read(archive, KEPT)?))
}
