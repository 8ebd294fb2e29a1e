//! Has a partition's leader split it when the map says so, and later shed the other half.
//!
//! ```text
//! The log's leader      names the parent in the map
//! The parent's leader   stops deciding, and proposes one commit that holds no rows
//! Each of its replicas  copies itself as the child, and both apply that commit
//! The log               orders it, which puts the child in the map
//! The child             elects a leader. The parent has gone on meanwhile
//! ```
//!
//! # Invariants
//!
//! 1. **No command is decided across a split.** An entry applies only after the one that its leader
//!    built on, and a leader that has built on the split refuses the child's owners.
//! 2. **Every commit of the parent up to the split has its position before any of the child's.** The log
//!    has no child until then, and a replica opens none that the map lacks.
//! 3. **Only the commit decides.** Whatever crashes, either it is applied, and its record is sent to the
//!    log like any other, or the map still names the parent and the next leader tries again.
//! 4. **Neither half sheds the other's rows before that has a leader which agrees with the log.**

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use bytes::Bytes;
use halyard_cluster::admin::Testimony;
use halyard_model::{Added, ClusterMap, PartitionId};
use halyard_protocol::new_request_id;
use halyard_replica::{GroupId, Leadership, erasure_wait};
use tokio::time::sleep;

use super::{
    Store,
    callers::Caller,
    hosting::Hosted,
    leader::{Stumble, resume_pipeline},
    pipeline::{Owed, Prepared},
    turns::Task,
};
use crate::{
    Rows, THIS_COMMIT, Txn,
    halves::{self, Halving},
    ledger::{Entry, JOBS},
    migration::PARTITION_ITSELF,
    txn::Draft,
};

/// Longer than any read is tried for, so that hardly one is refused for being too early.
const SHED_AFTER: Duration = Duration::from_secs(20);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// The split that the rows lack, if `map` calls for one.
fn called_for(map: &ClusterMap, id: PartitionId, rows: &Rows) -> Option<Halving> {
    let (roots, made) = (map.roots(), rows.halvings());
    let path = map.path_to(id);
    if let Some(&split) = path.get(made) {
        let known_side = Some(map.ancestry(id).any(|it| it == split.child));
        return Some(Halving { roots, split, known_side });
    }
    let split = map.splitting().filter(|split| split.parent == id && made == path.len())?;
    Some(Halving { roots, split, known_side: None })
}

/// Work that goes through all of a partition's owners would go on in only one half.
pub(super) fn can_split(store: &Store, rows: &Rows) -> bool {
    let builder = &store.0.builder;
    builder.migrations.due(rows, store.0.cluster.format()).next().is_none()
        && !JOBS.scan(rows, ()).any(|job| builder.jobs_of_partitions.contains(&&*job.value.name))
}

/// Returns a map by which the leader should stop and [`split`].
pub(super) async fn until_due(store: &Store, hosted: &Hosted) -> Arc<ClusterMap> {
    let (cluster, mut maps) = (&store.0.cluster, store.0.cluster.watch_map());
    let is_named = |map: &Arc<ClusterMap>| map.splitting().is_some_and(|it| it.parent == hosted.id);
    let is_due = |map: &ClusterMap| {
        let rows = hosted.rows(THIS_COMMIT);
        called_for(map, hosted.id, &rows).is_some() && can_split(store, &rows)
    };
    loop {
        let map = maps.wait_for(is_named).await.expect("the cluster holds the sender").clone();
        // This node's map may be of a history that was given up.
        if is_due(&map)
            && hosted.group.flush().await.is_ok()
            && let Ok(log) = cluster.frontier().await
            && is_due(&log.map)
        {
            return log.map.clone();
        }
        sleep(LOOK_AGAIN_AFTER).await;
    }
}

/// Makes the commits that `map` calls for, while nothing else is decided.
pub(super) async fn split(
    store: &Store,
    hosted: &Hosted,
    leadership: Leadership,
    map: &ClusterMap,
    may_fork: impl Fn(&Rows) -> bool,
) -> Result<(), Stumble> {
    loop {
        let rows = hosted.rows(THIS_COMMIT);
        let is_possible = |it: &Halving| it.known_side.is_some() || may_fork(&rows);
        let Some(halving) = called_for(map, hosted.id, &rows).filter(is_possible) else {
            return Ok(());
        };
        let mut commit = Prepared::whole(Draft::silent(Vec::new()), None);
        if halving.known_side.is_none() {
            commit.name_child(halving.split.child);
        }
        let mut entry = entry_of(store, hosted, &rows, commit);
        entry.halving = Added::new(halving);
        fail::fail_point!("split.before_commit");
        if replicate(hosted, leadership, entry).await? {
            fail::fail_point!("split.committed");
            tracing::info!(partition = %hosted.id, child = %halving.split.child, "split");
            metrics::counter!("halyard_partition_splits_total").increment(1);
        }
    }
}

fn entry_of(store: &Store, hosted: &Hosted, rows: &Rows, commit: Prepared) -> Entry {
    let mut pipeline = resume_pipeline(store, hosted, rows);
    pipeline.seal(commit, Owed { owner: PARTITION_ITSELF.into(), queues: Vec::new(), reply: None });
    pipeline.take_entry().0
}

/// False if an earlier entry was still under way.
async fn replicate(hosted: &Hosted, leadership: Leadership, entry: Entry) -> Result<bool, Stumble> {
    let pending = hosted.group.propose(leadership, entry).or(Err("a split was not proposed"))?;
    pending.await.or(Err("a split was lost"))
}

/// Lasts for as long as the leader decides.
pub(super) async fn shed_in_time(store: &Store, hosted: &Hosted) -> Infallible {
    while let Some(commit) = { hosted.rows(THIS_COMMIT).halves().unshed() } {
        // Readers get past the split only once it has a position, for which any reply waits.
        let is_ordered = in_own_turn(hosted, |_| ()).await;
        sleep(erasure_wait(SHED_AFTER)).await;
        if is_ordered
            && are_taken_over(store, hosted).await
            && in_own_turn(hosted, move |txn| halves::shed(txn, commit)).await
        {
            fail::fail_point!("split.shed");
        }
    }
    std::future::pending().await
}

async fn are_taken_over(store: &Store, hosted: &Hosted) -> bool {
    fail::fail_point!("split.unshed", |_| false);
    let takers = Vec::from_iter(hosted.rows(THIS_COMMIT).halves().takers());
    let Ok(audited) = store.0.cluster.audit().await else { return false };
    takers.iter().all(|(id, _)| matches!(audited.get(id), Some(Testimony::Agrees(_))))
}

pub(super) fn has_other_half(hosted: &Hosted) -> bool {
    let rows = hosted.rows(THIS_COMMIT);
    rows.halves().unshed().is_some() || !rows.halves().is_whole() && !hosted.group.is_rewritten()
}

/// Says whether it succeeded.
async fn in_own_turn(hosted: &Hosted, work: impl Fn(&mut Txn) + Send + 'static) -> bool {
    let (caller, reply) = Caller::task();
    let task = Task {
        name: "shedding",
        owner: PARTITION_ITSELF.into(),
        request: new_request_id(),
        tells_repeats: true,
        settles: false,
        decide: Box::new(move |txn| {
            work(txn);
            Ok(Bytes::new())
        }),
        caller,
    };
    hosted.hand_in(task);
    matches!(reply.await, Ok(Ok(_)))
}

/// Has the node hear at once that the log has ordered a split, so that it opens the child.
pub(super) async fn follow_forks(store: &Store, hosted: &Hosted) -> Infallible {
    // A forced recovery must find a child's split in its files, if the log has lost that.
    if { hosted.rows(THIS_COMMIT).halves().unshed() }.is_some() {
        // A failure stops the node.
        drop(hosted.group.flush().await);
    }
    let (mut applied, mut known) = (hosted.applied.clone(), None);
    while let Ok(child) = applied.wait_for(|now| now.child != known).await.map(|now| now.child) {
        known = child;
        store.0.forks.send_replace(());
        let outgrown = store.0.cluster.outgrow(child.map_or(0, |child| child.0));
        // And in the parent's, if the child is lost.
        drop(tokio::join!(outgrown, hosted.group.flush()));
    }
    std::future::pending().await
}

/// Whether a replica on this node has yet to apply the split that makes its copy of `id`. An empty
/// copy would have to be sent all the rows.
pub(super) fn awaits_fork(
    store: &Store,
    map: &ClusterMap,
    id: PartitionId,
    held: &[GroupId],
) -> bool {
    let is_held = |id: PartitionId| held.contains(&GroupId(id.0.into()));
    let Some(parent) = map.parent_of(id).filter(|_| !is_held(id)) else { return false };
    if !is_held(parent) {
        return awaits_fork(store, map, parent, held);
    }
    // A copy that is left over is sent no more entries, and is soon deleted with its id.
    let stays =
        map.partitions[usize::from(parent.0)].holders().any(|it| it == store.0.cluster.name());
    let may_fork = |parent: Arc<Hosted>| {
        !parent.group.status().voters.is_empty()
            && parent.rows(THIS_COMMIT).halves().path().all(|split| split.child != id)
    };
    let is_lost = store.0.host.doubt().is_some_and(|doubt| doubt.is_loss_known);
    stays
        && !is_lost
        && !store.0.unawaited.lock().contains(&id)
        && store.hosted(parent).map_or(true, may_fork)
}

/// The child may count this node among its voters, although its copy of the parent missed the fork.
pub(super) async fn take_place_in_child(
    store: &Store,
    map: &ClusterMap,
    id: PartitionId,
) -> io::Result<()> {
    let placement = &map.partitions[usize::from(id.0)];
    let newcomer = placement.replicas.last().filter(|_| placement.moving);
    if newcomer.is_some_and(|name| name == store.0.cluster.name()) {
        return Ok(());
    }
    let ancestors = Vec::from_iter(map.ancestry(id).skip(1).map(|it| GroupId(it.0.into())));
    store.0.host.inherit_id(GroupId(id.0.into()), &ancestors).await
}
