//! Tells stopped nodes what their data folders cannot show: that they went back, or why they moved.

use std::fs::File;

use anyhow::{Context, Result, ensure};
use halyard_log::Origin;

use crate::{
    config::Config,
    new_address::{Note, Purpose},
};

/// A snapshot of a whole filesystem passes for the original.
pub fn mark_rolled_back(configs: &[Config]) -> Result<()> {
    let nodes = Vec::from_iter(configs.iter().map(|it| &it.node).filter(|it| it.keeps_data()));
    ensure!(!nodes.is_empty(), "this node keeps no data; run this on the log and store nodes");
    let mut locks = Vec::new();
    for node in &nodes {
        let dir = &node.data_dir;
        let lock = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
        lock.try_lock().with_context(|| format!("{} is running; stop it first", node.name))?;
        locks.push(lock);
    }
    for node in nodes {
        let marked = Origin::of(&node.data_dir).mark_as_copy();
        marked.with_context(|| format!("cannot write in {}", node.data_dir.display()))?;
        println!("{} is marked as rolled back.", node.name);
    }
    println!("Start the cluster once every node that went back is marked.");
    Ok(())
}

/// Passes over nodes that keep their addresses, and those that have no folder here.
pub async fn tell_purpose(configs: &[Config], purpose: Purpose) -> Result<()> {
    let mut is_any_told = false;
    for config in configs.iter().filter(|it| it.node.keeps_data()) {
        let node = &config.node;
        let Ok(lock) = File::open(&node.data_dir) else { continue };
        let is_used = node.data_dir.read_dir()?.next().is_some();
        if is_used && lock.try_lock().is_ok() && Note::read(config)?.tell(config, purpose).await? {
            println!("{} can start at {}.", node.name, node.address);
            is_any_told = true;
        }
    }
    ensure!(
        is_any_told,
        "no stopped node has a data folder here and a new address. Give the node its new file and \
         its folder first"
    );
    Ok(())
}
