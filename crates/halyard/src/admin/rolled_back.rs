//! Tells nodes what a snapshot of a whole filesystem hides from them: that their folders went back.

use std::fs::File;

use anyhow::{Context, Result, ensure};
use halyard_log::Origin;

use crate::config::Config;

pub fn mark(configs: &[Config]) -> Result<()> {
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
