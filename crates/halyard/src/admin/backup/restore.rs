//! Puts a backup on empty disks, from which the log and the partitions are founded anew.
//!
//! Each node takes the groups that a new cluster's map would give it, so the cluster may have
//! another shape than the one that was backed up.

use std::{
    fs::{self, File},
    io::BufReader,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use halyard_log::Bootstrap;
use halyard_model::Frontier;
use halyard_replica::GroupId;

use super::{Backup, Contents, rows_file};
use crate::{
    config::{Config, secrets},
    node::open_disk,
};

/// In a data directory until all of its groups are in place.
const UNFINISHED_FILE: &str = "restoring";

pub fn restore(configs: &[Config], backup: &Backup) -> Result<()> {
    let configs: Vec<_> = configs.iter().filter(|config| config.node.keeps_data()).collect();
    ensure!(!configs.is_empty(), "this node keeps no data; restore on the log and store nodes");
    configs.iter().try_for_each(|config| check(config, &backup.contents))?;
    let marker = |config: &Config| config.node.data_dir.join(UNFINISHED_FILE);
    configs.iter().try_for_each(|config| secrets::write_private(&marker(config), ""))?;
    for config in &configs {
        let name = &config.node.name;
        let groups = fill(config, backup).with_context(|| format!("cannot restore {name}"))?;
        println!("{name} has {groups} of the groups.");
    }
    configs.iter().try_for_each(|config| fs::remove_file(marker(config)))?;
    println!("{backup} is restored. Start the cluster once every log and store node has it.");
    Ok(())
}

/// A group that was not yet imported would be founded empty.
pub fn ensure_not_half_restored(data_dir: &Path) -> Result<()> {
    ensure!(
        !data_dir.join(UNFINISHED_FILE).exists(),
        "a restore into {} did not finish. Empty the directory and restore again",
        data_dir.display()
    );
    Ok(())
}

fn check(config: &Config, backup: &Contents) -> Result<()> {
    let (ours, theirs) = (&config.server_name, &backup.server_name);
    ensure!(ours == theirs, "this is a backup of {theirs}, not of {ours}");
    ensure!(
        config.fingerprint()?.to_string() == backup.cluster,
        "{} is not the secret of the cluster that was backed up. With another, every client's \
         sync token would be refused",
        config.cluster.secret_file.display()
    );
    let dir = &config.node.data_dir;
    let mut files = fs::read_dir(dir).into_iter().flatten().flatten();
    ensure!(
        files.all(|file| file.file_name() == "lost+found"),
        "{} is not empty. Stop every node and move its data away; a restore overwrites nothing",
        dir.display()
    );
    Ok(())
}

fn fill(config: &Config, Backup { folder, contents, .. }: &Backup) -> Result<usize> {
    let partitions = contents.frontier.partitions.len().try_into()?;
    let map = Bootstrap { partitions, ..config.bootstrap() }.first_map()?;
    let (disk, name) = (open_disk(config)?, &config.node.name);
    contents.generation.into_iter().try_for_each(|generation| disk.supersede(generation))?;
    let mut groups = 0;
    if map.log.replicas.contains(name) {
        let log = Frontier { replaced: contents.replaced[..].into(), ..contents.frontier.clone() };
        halyard_log::recovery::restore(&disk, &log, &map, contents.generation.unwrap_or_default())?;
        groups += 1;
    }
    for (partition, placement) in map.partition_ids().zip(&map.partitions) {
        if placement.replicas.contains(name) {
            let rows = BufReader::new(File::open(rows_file(folder, partition))?);
            disk.import(GroupId(partition.0.into()), rows)?;
            groups += 1;
        }
    }
    Ok(groups)
}
