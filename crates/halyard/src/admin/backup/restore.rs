//! Puts a backup, or a moment of the archive, on empty disks, from which the log and the partitions
//! are founded anew.
//!
//! Each node takes the groups that a new cluster's map would give it, and reads only those. So the
//! cluster may have another shape than the one that was backed up. A restore that is cut short goes
//! on when it is run again.

use std::{
    fmt,
    fs::{self, File},
    io::{self, BufReader},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use halyard_archive::{
    Cipher, Damage, Kept, Moment, Objects, Owner, Sequel,
    standing::{Site, Standing, note_restore, stores},
    time_text,
};
use halyard_log::Bootstrap;
use halyard_model::{ClusterMap, Format, Frontier, PartitionId};
use halyard_partition::amending::Point;
use halyard_replica::{Disk, Generation, GroupId};
use itertools::Itertools;

use super::{
    Backup, Purpose,
    amending::{UNREADABLE, amend, partitions_read, say_what_is_known},
    configured_archive, rows_file,
};
use crate::{
    config::{Config, plan::Plan, secrets},
    new_address::Note,
    node::open_disk,
};

/// In a data directory until all of its groups are in place. It names what is being restored.
const UNFINISHED_FILE: &str = "restoring";
/// The same file from then until the node starts.
const FINISHED_FILE: &str = "restored";
/// Earlier rows cannot be read until they have been migrated.
const OLDEST_AMENDED: Format = Format(5);

pub enum Source {
    Backup(Backup),
    Archive(Moment),
}

impl Source {
    fn owner(&self) -> Option<Owner> {
        match self {
            Self::Backup(Backup { contents, .. }) => Some(Owner {
                server_name: contents.server_name.to_string(),
                cluster: contents.cluster.clone(),
            }),
            Self::Archive(moment) => moment.owner.clone(),
        }
    }

    /// The server's, if it is known.
    fn site(&self) -> Option<Site> {
        match self {
            Self::Backup(Backup { contents, .. }) => (!contents.was_held_back)
                .then(|| Site::of(&contents.frontier.map, contents.seat.clone())),
            Self::Archive(moment) => Some(moment.site.clone()),
        }
    }

    pub(super) fn log(&self) -> (Frontier, Generation) {
        match self {
            Self::Backup(Backup { contents, .. }) => (
                Frontier { replaced: contents.replaced[..].into(), ..contents.frontier.clone() },
                contents.generation.unwrap_or_default(),
            ),
            Self::Archive(moment) => (moment.frontier.clone(), moment.generation),
        }
    }

    /// The restored cluster keeps it, so an upgrade that was not finalized can still be taken back.
    fn format(&self) -> Format {
        match self {
            Self::Backup(backup) => Format(backup.version),
            Self::Archive(moment) => moment.frontier.map.format(),
        }
    }

    pub(super) fn point(&self) -> Point {
        let (log, history) = match self {
            Self::Backup(Backup { contents, .. }) => (&contents.frontier, contents.history),
            Self::Archive(moment) => (&moment.frontier, moment.history()),
        };
        Point::new(log.epoch, history, log.position)
    }

    /// Tells it from any other.
    fn name(&self) -> String {
        match self {
            Self::Backup(backup) => backup.hash.clone(),
            Self::Archive(moment) => moment.to_string(),
        }
    }

    /// That of the server which was backed up, with no nodes.
    pub fn plan(&self) -> Result<Option<Plan>> {
        let Some(owner) = self.owner() else { return Ok(None) };
        let partitions = self.log().0.map.roots().try_into()?;
        Ok(Some(Plan { partitions, ..Plan::new(owner.server_name.try_into()?) }))
    }

    pub fn is_of_first_release(&self) -> bool {
        matches!(self, Self::Backup(backup) if backup.is_of_first_release())
    }

    fn with_secret_of(self, cipher: impl FnOnce() -> Result<Cipher>) -> Result<Self> {
        Ok(match self {
            Self::Archive(it) => Self::Archive(it.with_cipher(cipher()?)),
            backup @ Self::Backup(_) => backup,
        })
    }

    /// Reads every byte.
    pub async fn verify(mut self, configs: Result<Vec<Config>>) -> Result<()> {
        let config = configs.and_then(|mut all| all[0].cluster_key().map(|_| all.swap_remove(0)));
        if let Ok(config) = &config {
            self = self.with_secret_of(|| Ok(config.cluster_key()?.cipher()))?;
        }
        match (&self, config) {
            (Self::Backup(it), _) => it.verify(it.contents.frontier.map.partition_ids())?,
            (Self::Archive(moment), Ok(config)) => {
                moment.verify().await?;
                let later = async {
                    match self.sequel(configured_archive(&config)?, Damage::Refuse).await? {
                        Some(sequel) => sequel.verify().await,
                        None => Ok(()),
                    }
                };
                later.await.with_context(|| format!("{self} is intact, but only a restore with --accept-lost-logouts or --exactly can do without the later points"))?;
            }
            (Self::Archive(moment), Err(error)) => {
                let why = secrets::hidden(&error.to_string());
                eprintln!("Without cluster.key, only checksums are compared ({why}).");
                moment.verify_checksums().await?;
            }
        }
        println!("{self} is intact.");
        Ok(())
    }

    async fn sequel(&self, configured: Option<Objects>, damage: Damage) -> Result<Option<Sequel>> {
        match (self, configured) {
            (Self::Archive(moment), configured) => moment.sequel(configured, damage).await,
            (Self::Backup(_), None) => Ok(None),
            (Self::Backup(backup), Some(objects)) => {
                ensure!(self.format() >= OLDEST_AMENDED, "the backup is from before release 0.4.0");
                Sequel::find(vec![objects], self.log().0, backup.contents.history, damage).await
            }
        }
    }

    /// Without a sequel.
    fn kept(&self, is_exact: bool) -> Option<Kept> {
        match self {
            Self::Archive(moment) => Some(moment.kept(is_exact)),
            Self::Backup(Backup { contents, .. }) => {
                is_exact.then(|| Kept::nothing_after(&contents.frontier, contents.history))
            }
        }
    }

    pub(super) async fn seed(&self, disk: &Disk, partitions: &[PartitionId]) -> Result<()> {
        let folder = match self {
            Self::Backup(backup) => &backup.folder,
            Self::Archive(moment) => return moment.restore(disk, partitions).await,
        };
        for &partition in partitions {
            let group = GroupId(partition.0.into());
            if disk.seed(group)?.is_none() {
                disk.import(group, BufReader::new(File::open(rows_file(folder, partition))?))?;
                fail::fail_point!("restore.step");
            }
        }
        Ok(())
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Backup(backup) => backup.fmt(f),
            Self::Archive(moment) => {
                let name = moment.owner.as_ref().map_or("an unnamed server", |it| &it.server_name);
                let (position, time) = (moment.frontier.position, time_text(moment.time_ms()));
                write!(f, "The archive of {name} at position {position}, as of {time},")
            }
        }
    }
}

pub async fn restore(configs: &[Config], source: Source, purpose: &Purpose) -> Result<()> {
    let configs: Vec<_> = configs.iter().filter(|config| config.node.keeps_data()).collect();
    ensure!(!configs.is_empty(), "this node keeps no data; restore on the log and store nodes");
    let cipher = || {
        let mut cipher = configs[0].cluster_key()?.cipher();
        cipher.is_required = !purpose.trust_unencrypted;
        anyhow::Ok(cipher)
    };
    let source = &source.with_secret_of(cipher)?;
    let (log, generation) = source.log();
    let partitions = log.partitions.len().try_into()?;
    let name = source.name() + if purpose.exactly { " exactly" } else { "" };
    let share = |config: &&Config| {
        check(config, source, &name)?;
        let mut map = Bootstrap { partitions, ..config.bootstrap() }.first_map()?;
        map.raise_format(source.format());
        Ok((partitions_of(&config.node.name, &map), map))
    };
    let shares: Vec<_> = configs.iter().map(share).collect::<Result<_>>()?;
    if let Source::Backup(backup) = source {
        backup
            .verify(shares.iter().flat_map(|(held, _)| partitions_read(source, held)).unique())?;
    }
    let damage = if purpose.accept_lost_logouts { Damage::PassOver } else { Damage::Refuse };
    let sequel = match purpose.exactly {
        true => None,
        false => {
            let open = |it: Objects| cipher().map(|cipher| it.with_cipher(cipher));
            let configured =
                configured_archive(configs[0]).context(UNREADABLE)?.map(open).transpose()?;
            source.sequel(configured, damage).await.context(UNREADABLE)?
        }
    };
    match (&sequel, source) {
        (Some(sequel), _) => say_what_is_known(sequel, purpose.accept_lost_logouts).await?,
        (None, Source::Backup(_)) if !purpose.exactly => println!(
            "Repeat the logouts, changes of password and takedowns since the backup: no archive \
             knows of them."
        ),
        (None, _) => {}
    }
    let kept = sequel.as_ref().map(Sequel::kept).or_else(|| source.kept(purpose.exactly));
    let dirs = || configs.iter().map(|config| &config.node.data_dir);
    dirs().try_for_each(|dir| secrets::write_private(&dir.join(UNFINISHED_FILE), &name))?;
    fail::fail_point!("restore.step");
    let standing = purpose.standing(&configs, source.site());
    for (config, (held, map)) in configs.iter().zip(shares) {
        let (name, has_log) = (&config.node.name, map.log.replicas.contains(&config.node.name));
        let fill = async {
            let disk = open_disk(config)?;
            disk.raise_format(map.format())?;
            disk.supersede(generation)?;
            Note::write_for_restore(config, log.epoch, standing == Standing::Rehearsal)?;
            if config.node.has(halyard_model::Role::Log) {
                note_restore(&config.node.data_dir, config.site(), standing, generation, kept)?;
            }
            if config.node.has(halyard_model::Role::Store) {
                stores::note(&config.node.data_dir, standing == Standing::Rehearsal)?;
            }
            if has_log {
                halyard_log::recovery::restore(&disk, &log, &map, generation)?;
                fail::fail_point!("restore.step");
            }
            source.seed(&disk, &held).await?;
            amend(config, &disk, &held, source, sequel.as_ref()).await
        };
        fill.await.with_context(|| format!("cannot restore {name}"))?;
        println!("{name} now holds {} replicas.", held.len() + usize::from(has_log));
    }
    for dir in dirs() {
        fs::rename(dir.join(UNFINISHED_FILE), dir.join(FINISHED_FILE))?;
        File::open(dir)?.sync_all()?;
        fail::fail_point!("restore.step");
    }
    println!("{source} is restored. Start the cluster once every log and store node has it.");
    println!(
        "Nobody gets a new account until you run `halyard admin reopen-names`, because a free \
         name may belong to a lost account. First give those accounts back with `halyard admin \
         accounts create --lost`."
    );
    if source.format() < Format::NEWEST && configs[0].archive.is_some() {
        println!(
            "To go back to the earlier release after a finalize, start this release first, and wait \
             until the status is in order. The earlier one cannot go on with the archive before that."
        );
    }
    if standing == Standing::Rehearsal {
        println!(
            "It starts as a rehearsal, which reaches no other server and writes no archive. To \
             make it the real server, run `halyard admin take-over` once it has started."
        );
    }
    Ok(())
}

fn partitions_of(node: &String, map: &ClusterMap) -> Vec<PartitionId> {
    let placed = map.partition_ids().zip(&map.partitions);
    placed.filter(|(_, placement)| placement.replicas.contains(node)).map(|(id, _)| id).collect()
}

/// For a node that starts. A group that was not yet imported would be founded empty.
pub fn end_restore(data_dir: &Path) -> Result<()> {
    let unfinished = data_dir.join(UNFINISHED_FILE);
    // Release 0.5.0 left a list there after a whole restore to format 5, only to stop 0.4.0.
    if fs::read(&unfinished).is_ok_and(|text| text.starts_with(b"[")) {
        fs::remove_file(&unfinished)?;
    }
    ensure!(
        !unfinished.exists(),
        "a restore into {} did not finish. Run it again",
        data_dir.display()
    );
    match fs::remove_file(data_dir.join(FINISHED_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => Ok(removed.and_then(|()| File::open(data_dir)?.sync_all())?),
    }
}

fn check(config: &Config, source: &Source, name: &str) -> Result<()> {
    let ours = config.owner()?;
    let theirs = source.owner().unwrap_or_else(|| {
        eprintln!("The archive's label is lost, so the server's name and secret are not checked.");
        ours.clone()
    });
    ensure!(
        ours.server_name == theirs.server_name,
        "this is a backup of {}, not of {}",
        theirs.server_name,
        ours.server_name
    );
    ensure!(
        ours.cluster == theirs.cluster,
        "{} is not the secret of the cluster that was backed up. With another, every client's \
         sync token would be refused",
        config.cluster.secret_file.display()
    );
    let dir = &config.node.data_dir;
    let marks = [UNFINISHED_FILE, FINISHED_FILE].map(|file| fs::read_to_string(dir.join(file)));
    if let Some(begun) = marks.into_iter().flatten().next() {
        ensure!(
            begun == name,
            "{} is not empty: it holds a restore of another backup or restore point. Give the \
             same one to go on with that, or empty the directory",
            dir.display()
        );
        return Ok(());
    }
    // A crash can leave the mark under its temporary name.
    let is_spare = |name: &str| name == "lost+found" || name.starts_with(".tmp");
    let mut files = fs::read_dir(dir).into_iter().flatten().flatten();
    ensure!(
        files.all(|file| is_spare(&file.file_name().to_string_lossy())),
        "{} is not empty. Stop every node and move its data away; a restore overwrites nothing",
        dir.display()
    );
    Ok(())
}
