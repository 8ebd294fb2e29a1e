//! Has other servers fetch our users' keys again once a token shows that history was lost.
//!
//! When the log's and the stores' disks go back together, no new epoch begins and nothing else tells.

use std::{collections::HashSet, time::Duration};

use halyard_answer::SyncToken;
use halyard_cluster::Cluster;
use halyard_model::{Era, Frontier};
use halyard_protocol::{accounts::RetellKeys, outgoing::queue_name};
use tokio::{sync::watch, time::sleep};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The era of the last token that showed one.
#[derive(Default)]
pub struct Rollbacks(watch::Sender<Option<Era>>);

impl Rollbacks {
    /// A token of another epoch shows nothing new.
    pub fn note(&self, token: &SyncToken, fenced: &Frontier) {
        let is_of_this_epoch = token.era.0 >> u32::BITS == fenced.epoch.0 >> u32::BITS;
        if is_of_this_epoch && !fenced.admits(token.era, token.position) {
            self.0.send_replace(Some(token.era));
        }
    }

    pub fn report_to(&self, cluster: Cluster) {
        let (mut lost, mut reported) = (self.0.subscribe(), HashSet::new());
        cluster.clone().network().spawn(async move {
            while lost.changed().await.is_ok() {
                let Some(loss) = lost.borrow().filter(|era| reported.insert(era.0)) else {
                    continue;
                };
                let map = cluster.map();
                for partition in map.partition_ids() {
                    let retell =
                        RetellKeys { queue: queue_name(&map, partition), loss, after: None };
                    cluster.network().spawn(insist(cluster.clone(), retell));
                }
            }
        });
    }
}

async fn insist(cluster: Cluster, retell: RetellKeys) {
    while cluster.write(retell.clone()).await.is_err() {
        sleep(RETRY_PAUSE).await;
    }
}
