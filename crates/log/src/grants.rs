//! Lets a partition go on without a silent replica, since the log knows what was acknowledged.
//!
//! The partition's replicas [decide when to ask](halyard_replica::Witness). The log only sees to it
//! that its own word is good. A grant begins a reign, so that every replica compares itself with
//! the log before it answers again.

use std::sync::Arc;

use halyard_cluster::calls::Petition;
use halyard_model::{Error, Ground, ReignKind};
use halyard_protocol::Declined;

use crate::leader::Leader;

/// The caller reads the outcome from the log, where another's grant may have come first.
pub async fn hear(
    leader: &Arc<Leader>,
    Petition { partition, epoch, grant, ground }: Petition,
) -> Result<(), Declined> {
    let log = leader.fence().await?;
    let is_sound = match ground.into_inner() {
        Some(Ground::Peers) => true,
        Some(Ground::Proof) => {
            leader.due_reign() != ReignKind::AfterLoss && log.is_sure_of(partition)
        }
        None => false,
    };
    if !is_sound || epoch != leader.frontier().epoch {
        return Err(Declined::Failed(Error::unavailable("the log may lack acknowledged commits")));
    }
    leader.grants.lock().entry(partition).or_insert(grant);
    leader.fence().await.map(drop)
}
