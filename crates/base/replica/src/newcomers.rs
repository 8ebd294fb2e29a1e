//! How far the nodes that are to join a group have come, as its leader sees it.

use std::sync::atomic::Ordering::Relaxed;

use openraft::{LogIdOptionExt, async_runtime::WatchReceiver};

use crate::{replica::Replica, types::GroupId};

/// A wanted member that is no voter, and lacks something.
pub struct Newcomer {
    pub group: GroupId,
    pub node: String,
    /// Changes whenever it takes something, or says that it waits for its turn.
    pub progress: u64,
    /// Of the group's rows.
    pub bytes: u64,
}

/// None unless the replica leads.
pub fn of(replica: &Replica) -> Vec<Newcomer> {
    let raft = replica.raft.load_full().filter(|_| replica.opening.borrow().is_some());
    let Some(raft) = raft else { return Vec::new() };
    let (wanted, metrics) = (replica.members.borrow().wanted.clone(), raft.metrics());
    let now = metrics.borrow_watched().clone();
    let newcomers = wanted.into_iter().filter_map(|member| {
        let listed = now.membership_config.nodes().find(|(_, node)| node.name == member.name);
        let id = listed.map(|(id, _)| *id);
        let held = id.and_then(|id| *now.replication.as_ref()?.get(&id)?).next_index();
        let is_voter = now.membership_config.voter_ids().any(|voter| Some(voter) == id);
        (!is_voter && held < now.last_applied.next_index()).then(|| Newcomer {
            group: replica.group,
            node: member.name,
            progress: held + replica.stints.load(Relaxed),
            bytes: replica.storage.rows.view().disk_bytes(),
        })
    });
    newcomers.collect()
}
