//! Keeps a restore from undoing the logouts and takedowns that the archive knows of.

use std::{cell::RefCell, collections::BTreeSet, fs, path::Path};

use anyhow::{Context, Result};
use halyard_archive::{Amender, Sequel};
use halyard_model::PartitionId;
use halyard_partition::amending::{CONFLICTS, Later, Tally, UNREDACTED};
use halyard_replica::Disk;
use itertools::Itertools;
use ruma::OwnedRoomId;

use crate::{config::Config, node::open_disk};

/// In the data directory. It holds one later partition at a time.
const SCRATCH_FOLDER: &str = "later";

/// The orders to redact that the restored cluster has yet to carry out, each with its room.
pub type OpenOrders = BTreeSet<(String, OwnedRoomId)>;

pub async fn amend(
    config: &Config,
    disk: &Disk,
    held: &[PartitionId],
    by: &Sequel,
) -> Result<OpenOrders> {
    let orders = RefCell::new(OpenOrders::new());
    let mut apart = config.clone();
    apart.node.data_dir.push(SCRATCH_FOLDER);
    let scratch = &|| remove(&apart.node.data_dir).and_then(|()| open_disk(&apart));
    let amend = &|later: &Later| {
        for user in halyard_accounts::amend(later)? {
            println!(
                "{user} needs `halyard admin accounts reset-password`. The password was changed in \
                 a history that the cluster has left, so neither the old nor the new one works."
            );
        }
        halyard_bridge_queues::amend(later)?;
        halyard_history::amend(later, &config.server_name)?;
        halyard_outgoing::amend(later, &config.server_name)?;
        halyard_rooms::amend(later)?;
        orders.borrow_mut().extend(halyard_rooms::open_redactions(&later.restored()));
        Ok(())
    };
    let tally = &Tally::default();
    let gaps = by.amend(&Amender { disk, held, scratch, amend, tally }).await;
    remove(&apart.node.data_dir)?;
    for gap in gaps.context("cannot read what came later")? {
        println!("Some later logouts and takedowns may be undone: {gap:#}.");
    }
    if let Some(count @ 1..) = tally.borrow_mut().remove(CONFLICTS) {
        println!(
            "{count} later changes, as of passwords, are not kept, since they were made on a history \
             that had lost part of this one. Repeat any that mattered."
        );
    }
    if let Some(count @ 1..) = tally.borrow_mut().remove(UNREDACTED) {
        println!("{count} events that a later `redact` may have taken stay whole. Repeat it.");
    }
    let kept = tally.take().iter().map(|(kind, count)| format!("{kind} ({count})")).join(", ");
    if !kept.is_empty() {
        println!("{} keeps these from later on: {kept}. --exactly keeps none.", config.node.name);
    }
    Ok(orders.take())
}

fn remove(folder: &Path) -> Result<()> {
    if folder.exists() { Ok(fs::remove_dir_all(folder)?) } else { Ok(()) }
}
