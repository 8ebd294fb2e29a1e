//! Only the log's leader runs the rounds. So one that cannot read the archive gives way to a log node that can.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use halyard_cluster::Cluster;
use tokio::time::{sleep, timeout};

use crate::{
    Condition, Objects, ReadArchiveId, gathering::SILENCE, objects::unless_damaged,
    standing::Warden,
};

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// A round and a half.
const SUSPECT_AFTER: Duration = Duration::from_secs(3);
/// Longer than the others get, so that an archive which is slow for all moves no lead.
const PATIENCE: Duration = SILENCE.saturating_mul(2);
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// `condition` is `None` unless this node leads.
pub async fn watch(
    cluster: Cluster,
    warden: Arc<Warden>,
    objects: Objects,
    condition: impl Fn() -> Option<Condition>,
) {
    let mut stands_aside = false;
    loop {
        sleep(CHECK_EVERY).await;
        if stands_aside || condition().is_some_and(|it| it.lag_or_wait() > SUSPECT_AFTER) {
            let read = timeout(PATIENCE, objects.label()).await;
            let reads = read.is_ok_and(|label| unless_damaged(label).is_ok());
            let did = stands_aside;
            stands_aside = !reads && does_another_read(&cluster).await;
            if stands_aside && !did {
                tracing::warn!("this node cannot read the archive, so another is to lead the log");
            }
            warden.stand_aside(stands_aside);
            sleep(if stands_aside { LOOK_AGAIN_AFTER } else { PATIENCE }).await;
        }
    }
}

async fn does_another_read(cluster: &Cluster) -> bool {
    let (map, network) = (cluster.map(), cluster.network());
    let others = map.log.replicas.iter().filter(|name| *name != cluster.name());
    let nodes = others.filter_map(|name| map.nodes.get(name));
    let calls = nodes.map(|it| network.call_unless_silent(&it.address, ReadArchiveId, SILENCE));
    join_all(Vec::from_iter(calls)).await.iter().any(|id| matches!(id, Ok(Some(Some(_)))))
}
