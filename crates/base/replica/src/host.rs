//! A node's replicas, and the routing of calls to them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    ops::Range,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use halyard_model::Ground;
use halyard_wire::Network;
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};

use crate::{
    disk::{Disk, View},
    doubt::Doubt,
    erasure,
    generation::{Generation, Lineage},
    group::Group,
    machine::Machine,
    net::{self, Probe, Refusal, Transfers},
    pace::Pulse,
    proposals::{Applier, Proposals},
    quiet::{Roll, call_rolls},
    recovery::{
        Report, Reports,
        grants::Grant,
        keeps_majority,
        rivals::{Digests, Fingerprint, Witness},
    },
    replica::{Outside, Phase, Replica, Status, StopGuard, stored_report},
    starting,
    storage::{MachineSlot, Pause, StateMachine, Storage},
    survey::Survey,
    types::{GroupId, Member, Members},
};

const REOPEN_WAIT: Duration = Duration::from_secs(5);
const GIVE_WAY_INTERVAL: Duration = Duration::from_millis(500);

/// There is one for each node, however many roles the node has.
#[derive(Clone)]
pub struct Host(pub(crate) Arc<Replicas>);

pub struct Replicas {
    pub disk: Disk,
    network: Network,
    pulse: Arc<Pulse>,
    open: RwLock<BTreeMap<GroupId, Weak<Replica>>>,
    /// Keeps the opening and deleting of a replica apart from reports read from its disk.
    changing: tokio::sync::RwLock<()>,
    /// Groups that were forced before their replicas had been opened.
    forced: Mutex<BTreeMap<GroupId, Generation>>,
    pub outside: Arc<Outside>,
    /// Held while the node finds out whether its database can be set aside.
    giving_way: tokio::sync::Mutex<()>,
    /// Set while it asks, so that of two nodes that need each other's copies one at least sees it.
    may_give_way: AtomicBool,
    holders: OnceLock<Box<dyn Fn(GroupId) -> Vec<Member> + Send + Sync>>,
    /// The bytes of entries taken since the disk was exhausted.
    pub overdrawn: AtomicUsize,
    pub transfers: Transfers,
    roll: Roll,
}

enum Found<'a> {
    Open(Arc<Replica>),
    Stored(Option<Box<Storage>>, tokio::sync::RwLockReadGuard<'a, ()>),
}

impl Host {
    pub fn new(disk: Disk, network: Network) -> Self {
        let pulse = Arc::new(Pulse::new(&network));
        let (open, changing, forced, outside, giving_way, overdrawn) = Default::default();
        let replicas = Replicas {
            disk,
            network: network.clone(),
            pulse,
            open,
            changing,
            forced,
            outside,
            giving_way,
            may_give_way: AtomicBool::new(false),
            holders: OnceLock::new(),
            overdrawn,
            transfers: Transfers::default(),
            roll: call_rolls(&network),
        };
        let replicas = Arc::new(replicas);
        network.spawn(replicas.pulse.clone().run());
        network.spawn(erasure::run(Arc::downgrade(&replicas)));
        network.spawn(net::tidy(Arc::downgrade(&replicas)));
        net::register(&network, &Arc::downgrade(&replicas));
        Self(replicas)
    }

    pub fn name(&self) -> &str {
        self.0.disk.node()
    }

    pub fn disk(&self) -> &Disk {
        &self.0.disk
    }

    /// Loads or creates this node's replica, and returns while it recovers in the background.
    pub async fn open<M: Machine>(
        &self,
        group: GroupId,
        machine: M,
        members: Members,
    ) -> io::Result<Group<M>> {
        let Replicas { disk, network, pulse, open, changing, forced, outside, .. } = &*self.0;
        let _changing = changing.write().await;
        if let Some(earlier) = self.0.get(group) {
            assert!(earlier.stop.is_cancelled(), "{group} is already open");
            earlier.reach(Phase::Stopped).await;
        }
        let mut storage = Storage::load_or_create(disk, group).await?;
        (storage.rows.eraser, storage.rows.late_sweep) = (machine.eraser(), M::late_sweep);
        let proposals = Arc::new(Proposals::new());
        let slot = MachineSlot::new(Applier::new(machine, proposals.clone()));
        let mut machine = StateMachine::new(storage.rows.clone(), slot.clone()).await?;
        machine.replay(storage.log.clone()).await?;
        let replica = Arc::new(Replica::new::<M>(
            group,
            disk.clone(),
            network.clone(),
            pulse.clone(),
            storage,
            members,
            outside.clone(),
        ));
        let mut forced = forced.lock();
        replica.allegiance.lock().invited_to = forced.remove(&group);
        open.write().insert(group, Arc::downgrade(&replica));
        let run = starting::Run {
            roll: self.0.roll.clone(),
            host: Arc::downgrade(&self.0),
            slot,
            proposals: proposals.clone(),
        };
        network.spawn(starting::run(StopGuard(replica.clone()), machine, run));
        Ok(Group::new(self.clone(), replica, proposals))
    }

    /// `holders` says where the cluster now has a group, whatever this node's copy of it knows.
    pub fn locate_groups(&self, holders: impl Fn(GroupId) -> Vec<Member> + Send + Sync + 'static) {
        self.0.holders.get_or_init(|| Box::new(holders));
    }

    /// Says how to ask the log about a group whose replicas differ. Call it before one is opened.
    pub fn set_witness<F>(&self, ask: impl Fn(GroupId) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Option<Witness>> + Send + 'static,
    {
        self.0.outside.witness.get_or_init(|| Box::new(move |group| ask(group).boxed()));
    }

    /// Says how to ask the log for a grant. Its outcome is read from the witness.
    pub fn set_grantor<F>(
        &self,
        ask: impl Fn(GroupId, Witness, Grant, Ground) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let boxed = move |group, witness, grant, ground| ask(group, witness, grant, ground).boxed();
        self.0.outside.grantor.get_or_init(|| Box::new(boxed));
    }

    /// The log's. Each replica notes it on the disk, once it is ready and in no doubt.
    pub fn set_lineage(&self, lineage: Lineage) {
        self.0.outside.lineage.send_replace(Some(lineage));
    }

    /// Every epoch that the node's replicas know of.
    pub fn epochs(&self) -> BTreeSet<u64> {
        let lineages = self.0.all().into_iter().filter_map(|it| it.storage.lineage().ok()?);
        lineages.flat_map(|it| it.replaced.into_iter().chain([it.epoch])).collect()
    }

    pub fn statuses(&self) -> Vec<Status> {
        self.0.all().iter().map(|replica| replica.status()).collect()
    }

    /// Of the groups that this node leads.
    pub fn newcomers(&self) -> Vec<crate::Newcomer> {
        self.0.all().iter().flat_map(|replica| crate::newcomers::of(replica)).collect()
    }

    /// Stops the node, as a disk error does.
    pub fn fail(&self, cause: String) {
        self.0.disk.fail(cause);
    }

    /// While there is one, the node's replicas leave the lead to those that have none.
    pub fn set_doubt(&self, doubt: Option<Doubt>) {
        let has_changed =
            self.0.outside.doubt.send_if_modified(|held| mem::replace(held, doubt) != doubt);
        if has_changed && doubt.is_none_or(|doubt| doubt.is_loss_known) {
            self.0.disk.note_loss(doubt.is_some());
        }
    }

    /// Each says that most of the log's replicas have restarted, and is answered once the node is in
    /// doubt again. Only the first caller gets any.
    pub fn warnings(&self) -> mpsc::UnboundedReceiver<oneshot::Sender<()>> {
        let (sender, warnings) = mpsc::unbounded_channel();
        self.0.outside.warnings.get_or_init(|| sender);
        warnings
    }

    pub fn doubt(&self) -> Option<Doubt> {
        *self.0.outside.doubt.borrow()
    }

    /// Lets this node's replica go on with the peers that answer, in `generation`. Every node
    /// of the [`majority`](crate::majority) must be told, and no other. If a disk is an old copy,
    /// writes that only the others hold are lost, so only an operator may ask for this.
    pub fn force_recovery(&self, group: GroupId, generation: Generation) {
        tracing::warn!(%group, "an operator included this node in a forced recovery");
        let mut forced = self.0.forced.lock();
        match self.0.get(group) {
            Some(replica) => replica.allegiance.lock().invited_to = Some(generation),
            None => drop(forced.insert(group, generation)),
        }
    }

    /// For the leader of a group that was forced although it was not waiting.
    pub async fn begin_generation(&self, group: GroupId, generation: Generation) -> io::Result<()> {
        let Some(replica) = self.0.get(group) else { return Ok(()) };
        replica.enter_term(generation.first_term()).await
    }

    /// The rows of a replica, which applies nothing more until the pause is dropped.
    pub async fn pause(&self, group: GroupId) -> Option<(View, Pause)> {
        let rows = self.0.get(group)?.storage.rows.clone();
        let pause = rows.pause().await;
        Some((rows.view(), pause))
    }

    /// Ends this node's leadership of a group, waits until it leads again, and returns the rows.
    /// Whatever the earlier leadership proposed is among them, or will never be.
    pub async fn lead_afresh(&self, group: GroupId) -> Option<View> {
        let replica = self.0.get(group)?;
        let mut opening = replica.opening.subscribe();
        let earlier = (*opening.borrow())?;
        replica.reopen.notify_one();
        let reopened = opening.wait_for(|now| now.is_some_and(|now| now != earlier));
        // It may hand the lead over instead.
        timeout(REOPEN_WAIT, reopened).await.ok()?.ok()?;
        Some(replica.storage.rows.view())
    }

    /// Hands over every lead that another node can take, and stops every replica. The log's leaves
    /// a pledge with a peer, so that it can start again although the other is dead.
    pub async fn shutdown(&self) {
        let stop = async |replica: &Arc<Replica>| {
            let pledges = replica.pledges() && replica.is_ready();
            replica.close().await;
            if pledges && let Err(error) = starting::pledge_at_the_end(replica).await {
                tracing::warn!(%error, "cannot leave a pledge");
            }
        };
        join_all(Vec::from_iter(self.0.all().iter().map(stop))).await;
    }

    pub(crate) async fn delete(&self, replica: &Arc<Replica>) -> io::Result<()> {
        let _changing = self.0.changing.write().await;
        if self.0.get(replica.group).is_some_and(|open| Arc::ptr_eq(&open, replica)) {
            replica.storage.delete().await?;
            self.0.open.write().remove(&replica.group);
        }
        Ok(())
    }
}

impl Replicas {
    pub fn get(&self, group: GroupId) -> Option<Arc<Replica>> {
        self.open.read().get(&group)?.upgrade()
    }

    pub fn all(&self) -> Vec<Arc<Replica>> {
        self.open.read().values().filter_map(Weak::upgrade).collect()
    }

    /// For a replica whose group may have gone on without it. It can be rebuilt only with the whole
    /// database, so it waits for as long as any group would lose its majority by that.
    pub async fn give_way(self: Arc<Self>, left_behind: Arc<Replica>) {
        let Ok(_giving_way) = self.giving_way.try_lock() else { return };
        if may_be_overtaken(&left_behind).await {
            return sleep(GIVE_WAY_INTERVAL).await;
        }
        let is_superseded = self.is_superseded(&left_behind).await;
        self.may_give_way.store(is_superseded, SeqCst);
        let Ok(groups) = self.disk.groups() else { return };
        // Its own too: a lone replica may lead for a moment in a generation that all else has forgotten.
        let spared = groups.into_iter().map(async |group| {
            let replica = self.get(group);
            // As is the child of a split that was given up with the rest.
            let is_unknown = self.holders.get().is_some_and(|of| of(group).is_empty());
            is_unknown
                || replica.as_ref().is_some_and(|it| it.storage.log.last().is_none())
                || keeps_majority(self.ask_holders(group, replica.as_deref()).await)
        });
        let cause = format!("{} was recovered or restored without this node", left_behind.group);
        if is_superseded
            && join_all(Vec::from_iter(spared)).await.into_iter().all(|is_spared| is_spared)
        {
            self.disk.condemn(cause);
        } else if left_behind.raft.load().is_some() {
            // It must answer no more reads, and after a restart it does not.
            self.disk.fail(cause);
        } else {
            // It may have waited for a node that waits for it. One of the two will ask alone.
            self.may_give_way.store(false, SeqCst);
        }
        sleep(GIVE_WAY_INTERVAL.mul_f32(rand::random_range(1.0..2.0))).await;
    }

    /// A later generation proves nothing by itself, since it may be of an unrelated restore.
    async fn is_superseded(&self, replica: &Replica) -> bool {
        let Ok(own) = replica.report() else { return false };
        let holders = self.holders(replica.group, Some(replica));
        replica.compare_with(&own, &holders).await.values().any(|it| it.supersedes(&own))
    }

    /// A copy may be left over from a role that the node has lost, or know only machines that are gone.
    fn holders(&self, group: GroupId, replica: Option<&Replica>) -> Vec<Member> {
        let mut nodes = self.holders.get().map_or(Vec::new(), |of| of(group));
        nodes.extend(replica.iter().flat_map(|it| it.members.borrow().wanted.clone()));
        nodes.retain(|node| node.name != self.disk.node());
        nodes
    }

    async fn ask_holders(&self, group: GroupId, replica: Option<&Replica>) -> Reports {
        let nodes = self.holders(group, replica);
        let survey = &Survey::new(&self.network, group);
        let calls = nodes.into_iter().map(|node| async move {
            let report = survey.report(&node).await?;
            Some((node.name, report))
        });
        join_all(Vec::from_iter(calls)).await.into_iter().flatten().collect()
    }

    /// Answered in every phase, so that a cluster which restarts whole comes back.
    pub async fn report(&self, probe: Probe) -> Result<Report, Refusal> {
        let report = match self.find(probe).await? {
            Found::Open(replica) => replica.report()?,
            Found::Stored(storage, _changing) => stored_report(&self.disk, storage.as_deref())?,
        };
        Ok(Report { may_give_way: self.may_give_way.load(SeqCst), ..report })
    }

    pub async fn fingerprint(&self, probe: Probe, index: u64) -> Result<Fingerprint, Refusal> {
        Ok(match self.find(probe).await? {
            Found::Open(replica) => replica.storage.fingerprint(index).await?,
            Found::Stored(Some(storage), _changing) => storage.fingerprint(index).await?,
            Found::Stored(None, _) => Fingerprint::default(),
        })
    }

    pub async fn digests(&self, probe: Probe, range: Range<u64>) -> Result<Digests, Refusal> {
        Ok(match self.find(probe).await? {
            Found::Open(replica) => replica.storage.digests(range).await?,
            Found::Stored(Some(storage), _changing) => storage.digests(range).await?,
            Found::Stored(None, _) => Digests::new(),
        })
    }

    async fn find(&self, Probe { group, node }: Probe) -> Result<Found<'_>, Refusal> {
        if node != self.disk.node() {
            return Err(Refusal::NoSuchReplica);
        }
        if let Some(replica) = self.get(group) {
            return Ok(Found::Open(replica));
        }
        let changing = self.changing.read().await;
        Ok(match self.get(group) {
            Some(replica) => Found::Open(replica),
            None => Found::Stored(Storage::load(&self.disk, group)?.map(Box::new), changing),
        })
    }
}

/// Whether the later generation may be a grant's, which the replica joins by itself.
async fn may_be_overtaken(replica: &Replica) -> bool {
    let Some(own) = replica.report().ok().filter(|_| replica.may_be_granted()) else {
        return false;
    };
    let witness = Survey::by(replica).witness().await;
    witness.is_none_or(|witness| witness.grant.is_some() && witness.speaks_for(&own))
}
