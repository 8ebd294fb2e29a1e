//! Keeps a restore from undoing the logouts and takedowns that the archive knows of.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use halyard_archive::{Amender, Sequel, time_text};
use halyard_model::PartitionId;
use halyard_partition::amending::{Later, Report, Restoring, UNREDACTED, rows_of};
use halyard_protocol::bridges::REGISTRY;
use halyard_replica::{Disk, GroupId, Seed};
use itertools::Itertools;

use super::Source;
use crate::{config::Config, node::open_disk};

/// In the data directory. It holds one later partition at a time.
const SCRATCH_FOLDER: &str = "later";
/// The same for the restored partition that owns the registry of bridges, on a node that does not hold it.
const REGISTRY_FOLDER: &str = "registry";

pub const UNREADABLE: &str = "cannot read the archive's later restore points, so the restore would undo later logouts and \
     takedowns. Repair the archive and run it again. If an object is damaged for good, add \
     --accept-lost-logouts on every node, which keeps all that can be read. To go back without any \
     of them, empty the data directories and add --exactly on every node";

/// Every partition has a copy of the registry of bridges, so every store works out what that becomes.
pub fn partitions_read(source: &Source, held: &[PartitionId]) -> BTreeSet<PartitionId> {
    let registry = source.log().0.map.partition_of(REGISTRY);
    held.iter().flat_map(|it| [*it, registry]).collect()
}

/// It refuses if the archive lacks more than its promised lag, unless that is accepted.
pub async fn say_what_is_known(sequel: &Sequel, accepts_gaps: bool) -> Result<()> {
    let gaps = sequel.gaps().await.context(UNREADABLE)?;
    let long = gaps.iter().filter(|it| !it.is_brief).map(|it| it.partition).unique();
    let long = long.map(|id| format!("partition-{id}")).join(", ");
    ensure!(
        long.is_empty() || accepts_gaps,
        "the cluster ran on while the archive had no copy of {long}, so the restore would undo the \
         logouts, changes of password and takedowns that were made there. If the old disks are gone, \
         add --accept-lost-logouts on every node, which keeps all others, and then repeat those"
    );
    if let Some(time_ms) = gaps.iter().map(|it| it.since_ms).fold(sequel.time_ms(), Ord::min) {
        let time = time_text(time_ms);
        println!("The archive knows the logouts, changes of password and takedowns up to {time}.");
    }
    if !long.is_empty() {
        println!("Repeat the later logouts, changes of password and takedowns of {long}.");
    }
    Ok(())
}

pub async fn amend(
    config: &Config,
    disk: &Disk,
    held: &[PartitionId],
    source: &Source,
    sequel: Option<&Sequel>,
) -> Result<()> {
    let folder = |name: &str| config.node.data_dir.join(name);
    let empty_disk = |name: &str| {
        let mut apart = config.clone();
        apart.node.data_dir = folder(name);
        remove(&apart.node.data_dir).and_then(|()| open_disk(&apart))
    };
    let seed = |disk: &Disk, id: PartitionId| {
        anyhow::Ok((id, disk.seed(GroupId(id.0.into()))?.context("the restored rows are gone")?))
    };
    let (log, point) = (source.log().0, source.point());
    let registry = log.map.partition_of(REGISTRY);
    let restoring = |seed: &Seed| Restoring::new(rows_of(seed.view()), log.map.format(), point);
    let seeds: BTreeMap<_, _> = held.iter().map(|id| seed(disk, *id)).try_collect()?;
    let mut all = BTreeMap::from_iter(seeds.iter().map(|(id, seed)| (*id, restoring(seed))));
    all.retain(|_, it| !it.is_finished());
    let (held, sequel) = (all.keys().copied().collect_vec(), sequel.filter(|_| !all.is_empty()));
    let borrows = sequel.is_some() && !held.contains(&registry);
    let apart = borrows.then(|| empty_disk(REGISTRY_FOLDER)).transpose()?;
    if let Some(apart) = &apart {
        source.seed(apart, &[registry]).await?;
        all.insert(registry, restoring(&seed(apart, registry)?.1));
    }
    if let Some(sequel) = sequel {
        let (report, bridges) = (&Report::default(), RefCell::new(BTreeSet::new()));
        let amend = &|id, later: &Later, with_takedowns: bool| {
            if id == registry {
                bridges.borrow_mut().extend(halyard_bridge_queues::amend(later)?);
            }
            if held.contains(&id) {
                halyard_accounts::amend(later)?;
                halyard_history::amend_lost_state(later, &config.server_name)?;
                halyard_outgoing::amend(later, &config.server_name)?;
            }
            if held.contains(&id) && with_takedowns {
                halyard_accounts::amend_files(later)?;
                halyard_history::amend(later, &config.server_name)?;
                halyard_rooms::amend(later)?;
            }
            Ok(())
        };
        let scratch = &|| empty_disk(SCRATCH_FOLDER);
        let amended = sequel.amend(Amender { held: &mut all, scratch, amend, report }).await;
        remove(&folder(SCRATCH_FOLDER))?;
        amended.context(UNREADABLE)?;
        for id in &held {
            halyard_bridge_queues::spread(&all[&registry], &bridges.borrow(), log.epoch, &all[id])?;
        }
        print(&config.node.name, report);
    }
    for (id, restoring) in all.into_iter().filter(|(id, _)| held.contains(id)) {
        seeds[&id].amend(restoring.finish()?).and_then(|()| seeds[&id].flush())?;
        fail::fail_point!("restore.step");
    }
    drop(apart);
    remove(&folder(REGISTRY_FOLDER))
}

fn print(node: &str, Report { counts, closed }: &Report) {
    closed.borrow().iter().for_each(|line| println!("{line}"));
    if let Some(count @ 1..) = counts.borrow_mut().remove(UNREDACTED) {
        println!(
            "{count} events that a later `redact` may have removed are back. Repeat that command."
        );
    }
    let kept = counts.take().iter().map(|(kind, count)| format!("{kind} ({count})")).join(", ");
    if !kept.is_empty() {
        println!(
            "{node} keeps these changes from after the restore point: {kept}. With --exactly it \
             would keep none."
        );
    }
}

fn remove(folder: &Path) -> Result<()> {
    if folder.exists() { Ok(fs::remove_dir_all(folder)?) } else { Ok(()) }
}
