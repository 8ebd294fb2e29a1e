//! Lets a partition go on without a silent replica, since the log knows what was acknowledged.
//!
//! The partition's replicas [decide when to ask](halyard_replica::Witness). The log only sees to it
//! that its own word is good. A grant begins a reign, so that every replica compares itself with
//! the log before it answers again.

use std::sync::Arc;

use halyard_cluster::calls::Petition;
use halyard_model::{Error, Format, Ground, ReignKind};
use halyard_protocol::Declined;
use halyard_wire::Network;

use crate::{copies, leader::Leader, map::Keeper};

/// The caller reads the outcome from the log, where another's grant may have come first.
pub async fn hear(
    leader: &Arc<Leader>,
    keeper: &Keeper,
    network: &Network,
    Petition { partition, epoch, grant, ground }: Petition,
) -> Result<(), Declined> {
    let log = leader.fence().await?;
    let placement = log.map.partitions.get(usize::from(partition.0));
    let is_upgraded =
        placement.is_some_and(|it| it.holders().all(|store| keeper.knows(store, Format(6))));
    let is_sound = match ground.into_inner() {
        Some(Ground::Peers) => true,
        _ if leader.due_reign() == ReignKind::AfterLoss => false,
        Some(Ground::Proof) => log.is_sure_of(partition),
        // It may be either. Only a store of release 0.4.0 asks with neither.
        None if is_upgraded => true,
        None => log.is_sure_of(partition) || copies::vouch_for_log(network, &log.map).await,
    };
    if !is_sound || epoch != leader.frontier().epoch {
        return Err(Declined::Failed(Error::unavailable("the log may lack acknowledged commits")));
    }
    leader.grants.lock().entry(partition).or_insert(grant);
    leader.fence().await.map(drop)
}
