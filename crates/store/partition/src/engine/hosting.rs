//! Keeps a copy of a partition on this node for exactly as long as the map says so, and leads it
//! whenever Raft does.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use halyard_budget::{Gate, Places};
use halyard_cluster::Cluster;
use halyard_model::{ClusterMap, CommitNo, Error, PartitionId, Placement, Role};
use halyard_protocol::Declined;
use halyard_replica::{Group, GroupId, Leadership, Member, Members};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{mpsc, watch};

use super::{
    Store,
    audit::Findings,
    leader::{Leader, Stumble},
    machine::{self, Ledger, Readable},
    migrating::{self, Migrating},
    splitting,
    turns::Task,
};
use crate::{Rows, view::Translations};

/// Commands that one partition has taken in and not yet answered.
const UNANSWERED_MAX: usize = 8192;
/// How long a reader waits for this replica to catch up, before it is sent to another.
const CATCH_UP_WAIT: Duration = Duration::from_millis(500);
const PAUSE_BEFORE_LEADING_AGAIN: Duration = Duration::from_millis(20);
const LOOK_FOR_FORK_EVERY: Duration = Duration::from_millis(250);

pub(super) struct Hosted {
    pub id: PartitionId,
    pub group: Group<Ledger>,
    pub applied: watch::Receiver<Readable>,
    /// Present while this node leads. `unanswered` bounds it.
    pub inbox: RwLock<Option<mpsc::UnboundedSender<Task>>>,
    pub unanswered: Places,
    pub gate: Gate,
    pub findings: Findings,
    pub translations: Translations,
    /// The last migration that this node began.
    pub migrating: Mutex<Migrating>,
}

impl Hosted {
    pub fn elsewhere(&self) -> Declined {
        Declined::Elsewhere { leader: self.group.leader().map(|leader| leader.address) }
    }

    pub async fn reach(&self, commit: CommitNo) -> Result<(), Declined> {
        if !self.group.is_ready() {
            return Err(self.elsewhere());
        }
        let mut applied = self.applied.clone();
        let reached = applied.wait_for(|applied| applied.newest >= commit);
        match tokio::time::timeout(CATCH_UP_WAIT, reached).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(self.elsewhere()),
        }
    }

    /// Call once this replica has reached `commit`.
    pub fn require_migrated_at(&self, commit: CommitNo) -> Result<(), Declined> {
        match self.applied.borrow().oldest {
            Some(oldest) if oldest <= commit => Ok(()),
            // Not `Unavailable`, after which the same horizon would be tried on other replicas.
            Some(_) => Err(Declined::Failed(Error::Overloaded { retry_after_ms: 100 })),
            None => Err(Declined::Failed(Error::unavailable("old data is being migrated"))),
        }
    }

    /// For the store's own work. It is dropped unless this node leads.
    pub fn hand_in(&self, task: Task) {
        if let Some(inbox) = &*self.inbox.read() {
            drop(inbox.send(task));
        }
    }

    pub fn rows(&self, upto: CommitNo) -> Rows {
        machine::rows(self.group.view(), upto)
    }
}

impl Store {
    fn slot(&self, partition: PartitionId) -> &RwLock<Option<Arc<Hosted>>> {
        self.0.hosted.get_or_init(partition, RwLock::default)
    }

    pub(super) fn hosted(&self, partition: PartitionId) -> Result<Arc<Hosted>, Declined> {
        self.slot(partition).read().clone().ok_or(Declined::Elsewhere { leader: None })
    }

    pub(super) fn led(&self, partition: PartitionId) -> Result<Arc<Hosted>, Declined> {
        let hosted = self.hosted(partition)?;
        let leads = hosted.inbox.read().is_some();
        if leads { Ok(hosted) } else { Err(hosted.elsewhere()) }
    }

    pub(super) fn all_hosted(&self) -> impl Iterator<Item = Arc<Hosted>> {
        self.0.hosted.values().filter_map(|slot| slot.read().clone())
    }
}

/// Starts a task for each partition, as it appears in the map.
pub(super) async fn follow_map(store: Store) {
    let mut maps = store.0.cluster.watch_map();
    for partition in (0..).map(PartitionId) {
        let listed = maps.wait_for(|map| partition.0 < map.partition_count()).await;
        drop(listed.expect("the cluster holds the sender"));
        let (network, store) = (store.0.cluster.network(), store.clone());
        network.spawn(async move {
            let Err(error) = hold_when_placed(&store, partition).await;
            let cause = format!("cannot keep partition {partition} on this node's disk: {error}");
            store.0.host.fail(cause);
        });
    }
}

async fn hold_when_placed(store: &Store, id: PartitionId) -> io::Result<Infallible> {
    let (mut maps, mut forks) = (store.0.cluster.watch_map(), store.0.forks.subscribe());
    let mut was_let_go = false;
    loop {
        let (map, held) = (maps.borrow_and_update().clone(), store.0.host.disk().partitions()?);
        let is_placed = holds(store, &map, id);
        if id.0 < map.partition_count()
            && (store.0.host.disk().groups()?.contains(&GroupId(id.0.into()))
                || is_placed && !splitting::awaits_fork(store, &map, id, &held))
        {
            store.0.unawaited.lock().remove(&id);
            // A copy that its group has just let go comes back as a new member.
            if !was_let_go {
                splitting::take_place_in_child(store, &map, id).await?;
            }
            was_let_go = hold(store, id, members(&map, id)).await?;
            continue;
        }
        was_let_go = false;
        // A store has this task for every partition, so most changes of the map must not read the disk.
        let matters = |now: &Arc<ClusterMap>| {
            now.version != map.version
                && (holds(store, now, id) || now.partition_count() != map.partition_count())
        };
        tokio::select! {
            true = async { maps.wait_for(matters).await.is_ok() } => {}
            Ok(()) = forks.changed() => {}
            () = tokio::time::sleep(LOOK_FOR_FORK_EVERY), if is_placed => {}
        }
    }
}

fn holds(store: &Store, map: &ClusterMap, partition: PartitionId) -> bool {
    let mut holders =
        map.partitions.get(usize::from(partition.0)).into_iter().flat_map(Placement::holders);
    holders.any(|name| name == store.0.cluster.name())
}

fn members(map: &ClusterMap, partition: PartitionId) -> Members {
    let Placement { replicas, moving, .. } = &map.partitions[usize::from(partition.0)];
    // Until a second voter has been reported the first may be the only one. Only its lead lets the
    // map replace a newcomer that is gone.
    let may_be_alone = *moving && replicas.len() <= 2;
    let member = |name: &String| {
        Some(Member { name: name.clone(), address: map.nodes.get(name)?.address.clone() })
    };
    let stores = map.nodes.iter().filter(|(_, node)| node.roles.contains(&Role::Store));
    let others = stores.map(|(name, _)| name).filter(|name| !replicas.contains(name));
    Members {
        wanted: replicas.iter().filter_map(member).collect(),
        others: others.filter_map(member).collect(),
        planned: replicas.iter().filter(|_| !may_be_alone).filter_map(member).collect(),
        lead_stays: false,
    }
}

/// Serves the partition until the map takes it away or it is outvoted, then deletes this node's copy.
/// Says whether the map still has the partition.
async fn hold(store: &Store, id: PartitionId, first: Members) -> io::Result<bool> {
    let (publish, applied) = watch::channel(Readable::default());
    let ledger = Ledger::new(&store.0.builder, id, publish);
    let group = store.0.host.open(GroupId(id.0.into()), ledger, first).await?;
    let unanswered = Places::new(UNANSWERED_MAX);
    let network = store.0.cluster.network();
    let gate = Gate::new(network.resources().draw(), Some(network.meter().clone()));
    let (inbox, findings, translations, migrating) = Default::default();
    let hosted = Arc::new(Hosted {
        id,
        group,
        applied,
        inbox,
        unanswered,
        gate,
        findings,
        translations,
        migrating,
    });
    let slot = store.slot(id);
    *slot.write() = Some(hosted.clone());

    let is_listed = tokio::select! {
        is_listed = steer(store, &hosted) => is_listed,
        () = lead_when_elected(store, &hosted) => true,
        () = hosted.group.outvoted() => true,
        never = hosted.found_if_new(store) => match never {},
        never = splitting::follow_forks(store, &hosted) => match never {},
    };
    *slot.write() = None;
    store.0.bodies.forget(id);
    store.0.cluster.report_leading(id, None);
    // A log that has lost the split may yet be told of it.
    if !is_listed && !hosted.group.status().voters.is_empty() {
        hosted.group.close().await;
        return Ok(false);
    }
    tracing::info!(partition = %id, "deleting a replica that other nodes have taken over");
    hosted.group.delete().await.map(|()| is_listed)
}

/// Passes the map to the group and the group's voters to the map. It ends once both agree that
/// this node's copy is not needed, or with false if the map no longer has the partition at all.
async fn steer(store: &Store, hosted: &Hosted) -> bool {
    let cluster = &store.0.cluster;
    let mut maps = cluster.watch_map();
    loop {
        let map = maps.borrow_and_update().clone();
        if hosted.id.0 >= map.partition_count() {
            return false;
        }
        hosted.group.set_members(members(&map, hosted.id));
        tokio::select! {
            Ok(()) = maps.changed() => {}
            () = hosted.group.removed(), if !holds(store, &map, hosted.id) => return true,
            never = report_voters(cluster, hosted) => match never {},
        }
    }
}

async fn report_voters(cluster: &Cluster, hosted: &Hosted) -> Infallible {
    loop {
        let leads = hosted.inbox.read().is_some();
        let led = leads.then(|| halyard_cluster::calls::Leading {
            voters: hosted.group.status().voters,
            bytes: hosted.group.view().disk_bytes(),
            has_other_half: splitting::has_other_half(hosted),
        });
        cluster.report_leading(hosted.id, led);
        hosted.group.tick().await;
    }
}

async fn lead_when_elected(store: &Store, hosted: &Arc<Hosted>) {
    let mut leaderships = hosted.group.leadership();
    loop {
        let Ok(Some(leadership)) = leaderships.wait_for(Option::is_some).await.map(|held| *held)
        else {
            // The node is stopping, which is no reason to delete its copy.
            return std::future::pending().await;
        };
        let (inbox, mut tasks) = mpsc::unbounded_channel();
        *hosted.inbox.write() = Some(inbox);
        let deposed = async { drop(leaderships.wait_for(|held| *held != Some(leadership)).await) };
        let lead = async {
            hosted.agree_with_log(store, &mut tasks).await;
            let mut doubts = hosted.group.doubts();
            tokio::select! {
                biased;
                _ = doubts.wait_for(|doubt| doubt.is_some()) => "history may be lost",
                Err(stumble) = decide_between_splits(store, hosted, leadership, &mut tasks) => stumble,
            }
        };
        let stumbled = tokio::select! {
            () = deposed => None,
            stopped = lead => Some(stopped),
        };
        *hosted.inbox.write() = None;
        if let Some(why) = stumbled {
            tracing::debug!(partition = %hosted.id, why, "dropping unapplied decisions");
            tokio::time::sleep(PAUSE_BEFORE_LEADING_AGAIN).await;
        }
    }
}

/// For a split, what has been decided and not answered is dropped as in a change of leaders.
async fn decide_between_splits(
    store: &Store,
    hosted: &Hosted,
    leadership: Leadership,
    tasks: &mut mpsc::UnboundedReceiver<Task>,
) -> Result<Infallible, Stumble> {
    let mut map = hosted.findings.log().or(Err("history may be lost"))?.map.clone();
    loop {
        let may_fork = |rows: &Rows| splitting::can_split(store, rows);
        splitting::split(store, hosted, leadership, &map, may_fork).await?;
        map = tokio::select! {
            biased;
            stumble = Leader::run(store, hosted, leadership, tasks) => return Err(stumble),
            map = splitting::until_due(store, hosted) => map,
            never = migrating::run(store, hosted) => match never {},
            never = splitting::shed_in_time(store, hosted) => match never {},
        };
    }
}
