//! The handle through which a node writes, reads, appends and fences.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use halyard_model::{
    ClusterMap, Commit, CommitNo, Error, Frontier, Node, PartitionId, Record, Result, Role,
};
use halyard_protocol::{Command, Owned, Query, Read, ReadAtLeader, Write};
use halyard_wire::Network;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    Appended, Batcher,
    bodies::{Bodies, Source},
    calls::{Append, Fence, GetFrontier, Heartbeat, Mark, Report},
    links::Links,
    route::Answer,
};

const HEARTBEAT_EVERY: Duration = Duration::from_millis(500);
const APPENDS_PER_BATCH: usize = 1024;

#[derive(Clone)]
pub struct Cluster(Arc<Shared>);

struct Shared {
    links: Arc<Links>,
    bodies: Bodies,
    appends: Batcher<Vec<Record>, Arc<Appended>>,
    fences: Batcher<(), Mark>,
    frontiers: Batcher<(), Arc<Frontier>>,
    reports: Batcher<Vec<Report>, ()>,
    leading: Mutex<BTreeMap<PartitionId, Vec<String>>>,
}

impl Cluster {
    /// Announces this node to the log, and waits for as long as it takes for the map to list it.
    /// The node then keeps itself in the map until its network closes.
    pub async fn join(network: Network, log: Vec<String>, name: String, node: Node) -> Self {
        let links = Arc::new(Links::new(network, log, name, node));
        wait_until_listed(&links).await;
        let cluster = Self::over(links);
        cluster.network().spawn(cluster.clone().keep_reporting());
        cluster
    }

    /// For a short-lived tool, which fetches the map once and is never in it.
    pub async fn visit(network: Network, log: Vec<String>) -> Result<Self> {
        let node = Node::new(network.address(), []);
        let links = Arc::new(Links::new(network, log, String::new(), node));
        heartbeat(&links, Vec::new()).await?;
        Ok(Self::over(links))
    }

    fn over(links: Arc<Links>) -> Self {
        Self(Arc::new(Shared {
            bodies: Bodies::start(links.clone()),
            appends: appender(&links),
            fences: batcher(&links, async |links, _| links.ask_log(Fence).await),
            frontiers: batcher(&links, async |links, _| links.ask_log(GetFrontier).await),
            reports: batcher(&links, async |links, reports| {
                let heard = heartbeat(&links, itertools::concat(reports));
                // Bounds how often a relay calls upward, however many nodes report to it.
                tokio::join!(heard, tokio::time::sleep(HEARTBEAT_EVERY / 5)).0
            }),
            leading: Mutex::default(),
            links,
        }))
    }

    pub fn name(&self) -> &str {
        &self.0.links.name
    }

    /// This node as it was configured.
    pub fn node(&self) -> &Node {
        &self.0.links.node
    }

    pub fn network(&self) -> &Network {
        &self.0.links.network
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.0.links.map.borrow().clone()
    }

    /// Whether this node reaches the log through relays.
    pub fn has_relays(&self) -> bool {
        self.0.links.has_relays()
    }

    pub fn watch_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.0.links.map.subscribe()
    }

    /// Has the owner's partition decide `command`. Every attempt carries one request id, so the
    /// command takes effect at most once, and never after it was answered. After `Unavailable` it
    /// may have, or may yet.
    pub async fn write<C: Command>(&self, command: C) -> Result<C::Reply> {
        let partition = self.0.links.map.borrow().partition_of(command.owner());
        let request = halyard_protocol::new_request_id();
        let attempt = |settles| {
            let write = Write { partition, request, settles, command: command.clone() };
            self.0.links.ask_leader(partition, write)
        };
        let Answer { reply, has_strays } = attempt(false).await?;
        // A refusal, or a success that changed nothing, leaves no trace that would stop a stray.
        let may_be_overturned = match &reply {
            Ok(_) => !command.tells_repeats(),
            Err(error) => error.is_refusal(),
        };
        if !(has_strays && may_be_overturned) {
            return reply;
        }
        attempt(true).await?.reply.map_err(|error| match error {
            Error::Overloaded { .. } => Error::unavailable(error),
            error => error,
        })
    }

    /// Asks any replica of the owner's partition, as of `frontier`.
    pub async fn read<Q: Query + Owned>(&self, frontier: &Frontier, query: Q) -> Result<Q::Reply> {
        self.read_partition(frontier, frontier.map.partition_of(query.owner()), query).await
    }

    /// Asks the owner's leader, as of all that its partition has replicated.
    pub async fn read_at_leader<Q: Query + Owned>(&self, query: Q) -> Result<Q::Reply> {
        let partition = self.0.links.map.borrow().partition_of(query.owner());
        self.0.links.ask_leader(partition, ReadAtLeader { partition, query }).await?.reply
    }

    pub async fn read_partition<Q: Query>(
        &self,
        frontier: &Frontier,
        partition: PartitionId,
        query: Q,
    ) -> Result<Q::Reply> {
        let read = Read { partition, horizon: frontier.horizon(partition), query };
        self.0.links.ask_replica(partition, read).await
    }

    /// Asks every partition. The replies are in the order of the partitions.
    pub async fn read_all<Q: Query>(&self, frontier: &Frontier, query: Q) -> Result<Vec<Q::Reply>> {
        let ids = frontier.map.partition_ids();
        try_join_all(ids.map(|id| self.read_partition(frontier, id, query.clone()))).await
    }

    /// The bodies of commits that the log has ordered, with `None` for each large one. Concurrent
    /// calls share round trips.
    pub async fn quick_bodies(
        &self,
        partition: PartitionId,
        source: Source,
        commits: Vec<CommitNo>,
    ) -> Result<Vec<Option<Commit>>> {
        self.0.bodies.get_small(partition, source, commits).await
    }

    pub async fn large_body(&self, partition: PartitionId, commit: CommitNo) -> Result<Commit> {
        self.0.bodies.get_large(partition, commit).await
    }

    /// A large body in the compressed form in which relays keep and pass it on.
    pub async fn packed_body(&self, partition: PartitionId, commit: CommitNo) -> Result<Bytes> {
        self.0.bodies.get_packed(partition, commit).await
    }

    /// Hands `records` to the log, in order. Repeats and records after a hole are left out, so a
    /// partition resends whatever follows the commit that the reply shows for it. Two concurrent
    /// calls may reach the log in either order.
    pub async fn append(&self, records: Vec<Record>) -> Result<Arc<Appended>> {
        let named = Appended::named_in(&records);
        Ok(Arc::new(self.0.appends.submit(records).await?.only(&named)))
    }

    /// A position at or after everything that was ordered before this call.
    pub async fn fence(&self) -> Result<Mark> {
        self.0.fences.submit(()).await
    }

    /// The log's state at a fence, for a node that does not follow the feed.
    pub async fn frontier(&self) -> Result<Arc<Frontier>> {
        self.0.frontiers.submit(()).await
    }

    /// Says who a partition's voters are while this node leads it, and `None` when it does not.
    /// This is how the map's keeper learns that a move has finished.
    pub fn report_leading(&self, partition: PartitionId, voters: Option<Vec<String>>) {
        let mut leading = self.0.leading.lock();
        match voters {
            Some(voters) => leading.insert(partition, voters),
            None => leading.remove(&partition),
        };
    }

    /// Passes nodes' reports to the log, and takes in any newer map.
    pub async fn report(&self, reports: Vec<Report>) -> Result<()> {
        self.0.reports.submit(reports).await
    }

    pub(crate) fn links(&self) -> &Links {
        &self.0.links
    }

    async fn keep_reporting(self) {
        loop {
            tokio::time::sleep(HEARTBEAT_EVERY).await;
            let report = own_report(self.links(), self.0.leading.lock().clone());
            if let Err(error) = self.report(vec![report]).await {
                tracing::warn!(%error, "this node's heartbeat is not reaching the log");
            }
        }
    }
}

fn appender(links: &Arc<Links>) -> Batcher<Vec<Record>, Arc<Appended>> {
    let (paced, sending) = (links.clone(), links.clone());
    let is_paced = move || paced.has_relays() || paced.node.roles.contains(&Role::Relay);
    Batcher::paced(&links.network, APPENDS_PER_BATCH, is_paced, move |records| {
        let (links, records) = (sending.clone(), itertools::concat(records));
        async move { links.ask_log(Append(records)).await }
    })
}

fn batcher<I: Send + 'static, O: Clone + Send + 'static, Sending>(
    links: &Arc<Links>,
    send: impl Fn(Arc<Links>, Vec<I>) -> Sending + Send + 'static,
) -> Batcher<I, O>
where
    Sending: Future<Output = Result<O>> + Send + 'static,
{
    let owned = links.clone();
    Batcher::start(&links.network, usize::MAX, move |inputs| send(owned.clone(), inputs))
}

fn own_report(links: &Links, leading: BTreeMap<PartitionId, Vec<String>>) -> Report {
    Report { name: links.name.clone(), node: links.node.clone(), leading }
}

async fn heartbeat(links: &Links, reports: Vec<Report>) -> Result<()> {
    let map_version = links.map.borrow().version;
    if let Some(map) = links.ask_log(Heartbeat { reports, map_version }).await? {
        links.adopt(&map);
    }
    Ok(())
}

async fn wait_until_listed(links: &Links) {
    let mut warned = false;
    loop {
        if let Err(error) = heartbeat(links, vec![own_report(links, BTreeMap::new())]).await {
            tracing::warn!(%error, "waiting for the log; a majority of its nodes must be up");
        }
        let listed = links.map.borrow().nodes.get(&links.name).cloned();
        match listed {
            Some(node) if node.address == links.node.address => return,
            Some(node) if !std::mem::replace(&mut warned, true) => tracing::warn!(
                "waiting for the node named {} at {} to stop; each node needs a name of its own",
                links.name,
                node.address
            ),
            _ => {}
        }
        tokio::time::sleep(HEARTBEAT_EVERY / 2).await;
    }
}
