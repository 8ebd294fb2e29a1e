//! How sending to each other homeserver goes.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use halyard_cluster::Cluster;
use halyard_model::{Error, Result, Role};
use halyard_protocol::{
    operating::{ListReachabilities, Reachability},
    outgoing::ListMissing,
};
use ruma::OwnedServerName;

#[derive(Default)]
pub struct Destination {
    /// `None` if no worker that runs has tried it.
    pub reachability: Option<Reachability>,
    /// It has refused something, or has failed for a week.
    pub has_set_aside: bool,
}

/// A server's turn passes between workers, so the one that tried last is believed.
pub async fn all(cluster: &Cluster) -> Result<BTreeMap<OwnedServerName, Destination>> {
    let (log, mut all) = (cluster.frontier().await?, BTreeMap::<_, Destination>::new());
    let workers = log.map.nodes.iter().filter(|(_, it)| it.live && it.roles.contains(&Role::Sync));
    let lists = workers.map(|(name, node)| async move {
        let silent =
            |why| Error::unavailable(format!("{name} does not say whom it sends to ({why})"));
        cluster.call_node(&node.address, ListReachabilities).await.map_err(silent)
    });
    let mut seen = try_join_all(Vec::from_iter(lists)).await?.concat();
    seen.sort_by_key(|(_, it)| it.last_attempt_ms);
    for (server, mut later) in seen {
        let known = &mut all.entry(server).or_default().reachability;
        later.last_success_ms =
            later.last_success_ms.max(known.as_ref().and_then(|it| it.last_success_ms));
        *known = Some(later);
    }
    for partition in log.map.partition_ids() {
        let mut next = Some(None);
        while let Some(after) = next {
            let page = cluster.read_partition(&log, partition, ListMissing { after }).await?;
            next = page.last().cloned().map(Some);
            page.into_iter().for_each(|it| all.entry(it).or_default().has_set_aside = true);
        }
    }
    Ok(all)
}
