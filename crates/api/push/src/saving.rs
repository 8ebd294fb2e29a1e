//! Stores the cursors of all this node's pushers, in one commit for each partition that has news.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use halyard_cluster::Cluster;
use halyard_model::Result;
use halyard_protocol::push::AdvancePushers;
use tokio::time::{Instant, sleep};

use crate::{
    cursors::{Cursors, Save, Scope},
    shared::Shared,
};

/// How much a node that takes over may push again.
const SAVE_PUSHED_EVERY: Duration = Duration::from_secs(2);
const SAVE_JUDGED_EVERY: Duration = Duration::from_secs(60);
const MOVES_A_COMMIT: usize = 256;

/// Never returns. A partition that is down holds back only its own pushers' cursors.
pub async fn keep_saving(shared: Arc<Shared>) {
    let (mut cursors, mut saves) = (Cursors::default(), FuturesUnordered::new());
    let mut judged_since = Instant::now();
    loop {
        let is_at_rest = cursors.is_at_rest;
        let mut tick = std::pin::pin!(async {
            if is_at_rest {
                shared.has_progress.notified().await;
            }
            let floor = shared.registry.lock().frontier.position;
            sleep(SAVE_PUSHED_EVERY).await;
            floor
        });
        let floor = loop {
            tokio::select! {
                floor = &mut tick => break floor,
                Some((save, stored)) = saves.next() => cursors.settle(save, stored),
            }
        };
        let (log, served) = {
            let mut registry = shared.registry.lock();
            cursors.add_departed(std::mem::take(&mut registry.departed));
            (registry.frontier.clone(), Vec::from_iter(registry.watchers.values().cloned()))
        };
        let mut scope = Scope::Pushed;
        if judged_since.elapsed() >= SAVE_JUDGED_EVERY - SAVE_PUSHED_EVERY {
            (scope, judged_since) = (Scope::Judged, Instant::now());
        }
        saves.extend(cursors.plan(served, &log, floor, scope).into_iter().map(|save| async {
            let stored = store(&shared.ctx.cluster, &save).await;
            let stored =
                stored.inspect_err(|error| tracing::debug!(%error, "cannot store cursors"));
            (save, stored.ok())
        }));
    }
}

/// Returns the places of the moves that were passed over.
async fn store(cluster: &Cluster, save: &Save) -> Result<Vec<usize>> {
    let (epoch, era, mut passed_over) = (save.log.epoch, save.log.era(), Vec::new());
    let commits = save.moves.len().div_ceil(MOVES_A_COMMIT).max(1);
    for nth in 0..commits {
        let first = nth * MOVES_A_COMMIT;
        let moves = save.moves[first..].iter().take(MOVES_A_COMMIT).cloned().collect();
        // Those that leave the mark have done so before it moves.
        let upto = save.upto.filter(|_| nth + 1 == commits);
        let command = AdvancePushers { mark: save.mark, epoch, era, moves, upto };
        let places = cluster.write_partition(save.partition, command).await?;
        passed_over.extend(places.into_iter().map(|place| first + place as usize));
    }
    Ok(passed_over)
}
