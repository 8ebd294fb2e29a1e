//! Stores remember that they are a rehearsal's, for a log that has lost all its folders.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use futures::future::join_all;
use halyard_cluster::{Cluster, outlet::Acting};
use halyard_model::Role;
use halyard_wire::{Message, Network};
use serde::{Deserialize, Serialize};
use tokio::{task::spawn_blocking, time::sleep};

use super::{SHARE_EVERY, is_at_servers_site};
use crate::gathering::SILENCE;

const FILE: &str = "rehearsal";

#[derive(Serialize, Deserialize)]
struct WasRehearsal;

impl Message for WasRehearsal {
    const NAME: &'static str = "standing.WasRehearsal";
    type Reply = bool;
}

pub fn serve(network: &Network, data_dir: &Path) {
    let file = data_dir.join(FILE);
    network.on(move |WasRehearsal| std::future::ready(file.exists()));
}

pub fn note(data_dir: &Path, is_rehearsal: bool) -> io::Result<()> {
    let file = data_dir.join(FILE);
    match (file.exists(), is_rehearsal) {
        (false, true) => fs::write(file, "")?,
        (true, false) => fs::remove_file(file)?,
        _ => return Ok(()),
    }
    fs::File::open(data_dir)?.sync_all()
}

/// Ends once the cluster is the server. Only the archive displaces one, and would do so again.
pub async fn follow(cluster: Cluster, data_dir: PathBuf) {
    loop {
        let acting = cluster.acting().await.unwrap_or(Acting::Undecided);
        let (is_server, dir) = (acting == Acting::AsServer, data_dir.clone());
        if is_server || !is_at_servers_site(&acting) {
            let noted = spawn_blocking(move || note(&dir, !is_server)).await;
            if is_server && matches!(noted, Ok(Ok(()))) {
                return;
            }
        }
        sleep(SHARE_EVERY).await;
    }
}

pub(super) async fn was_any_a_rehearsals(cluster: &Cluster) -> bool {
    let (map, network) = (cluster.map(), cluster.network());
    let stores = map.nodes.values().filter(|node| node.roles.contains(&Role::Store));
    let calls = stores.map(|it| network.call_unless_silent(&it.address, WasRehearsal, SILENCE));
    join_all(Vec::from_iter(calls)).await.contains(&Ok(true))
}
