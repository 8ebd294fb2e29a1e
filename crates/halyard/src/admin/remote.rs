//! The operator's way to the nodes, and what they say about themselves.
//!
//! A survey asks each node directly and needs no quorum, so it works when the cluster does not.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use halyard_archive::standing::ask_for_shunned;
use halyard_cluster::Cluster;
use halyard_cluster::admin::{self, Request};
use halyard_log::recovery::Peek;
use halyard_model::{ClusterMap, Frontier, Placement, Role};
use halyard_replica::{GroupId, Status};
use halyard_wire::{Message, Network};
use itertools::Itertools;
use ruma::OwnedUserId;
use tokio::{sync::OnceCell, time::timeout};

use super::calls::{Inspect, Inspected};
use crate::{config::Config, new_address::Note};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Remote {
    pub config: Config,
    pub network: Network,
    /// For each call.
    pub patience: Duration,
    is_confined: OnceCell<()>,
    visitor: OnceLock<Cluster>,
}

pub struct Survey {
    /// From the log's leader, or else the newest that a log node has.
    pub frontier: Arc<Frontier>,
    /// The log's leader says that a forced recovery is under way.
    pub is_sealed: bool,
    /// The log's map, or the configured one until the log has been founded. A node that answers
    /// only at its configured address is listed there.
    pub map: Arc<ClusterMap>,
    /// By name, for each node in the map.
    pub nodes: BTreeMap<String, Result<Inspected>>,
}

impl Remote {
    /// The map of a copy has addresses of the original. Whoever got it through these calls none of them.
    async fn log_addresses(&self) -> Vec<String> {
        let logs = self.config.log_addresses();
        let ask =
            async || ask_for_shunned(&self.network, &logs, &self.network).await.map(drop).ok_or(());
        _ = self.is_confined.get_or_try_init(ask).await;
        logs
    }

    /// Each call fetches the map anew.
    pub async fn visit(&self) -> Result<Cluster> {
        let logs = self.log_addresses().await;
        let cluster = self.visitor.get_or_init(|| Cluster::visitor(self.network.clone(), logs));
        cluster.report(Vec::new()).await?;
        Ok(cluster.clone())
    }

    /// A whole id is taken as it is, since a bridge's users and old accounts may have capitals.
    pub fn local_user(&self, name: &str) -> Result<OwnedUserId> {
        let server = &self.config.server_name;
        let id = if name.starts_with('@') {
            name.into()
        } else {
            format!("@{}:{server}", name.to_ascii_lowercase())
        };
        let user = OwnedUserId::try_from(id).ok().filter(|user| user.server_name() == server);
        user.ok_or_else(|| {
            anyhow::anyhow!("{name:?} is neither a name nor an id that ends in :{server}")
        })
    }

    pub fn new(config: Config) -> Result<Self> {
        halyard_http::sign_on::lasting_seal(&config.cluster_key()?.founding);
        let network = config.network("operator")?;
        // The folder may be on another machine, or closed to this user.
        network.terms().set_kin(Note::read(&config).ok().and_then(|note| note.kin(&config)));
        Ok(Self {
            network,
            config,
            patience: CALL_TIMEOUT,
            is_confined: OnceCell::new(),
            visitor: OnceLock::new(),
        })
    }

    pub async fn call<M: Message>(&self, address: &str, message: M) -> Result<M::Reply> {
        let reply = timeout(self.patience, self.network.call(address, message)).await;
        let reply = reply.with_context(|| format!("{address} does not answer"))?;
        reply.with_context(|| address.to_owned())
    }

    pub async fn ask_log(&self, request: Request) -> Result<Arc<Frontier>> {
        Ok(self.tell_log(request).await?.frontier)
    }

    pub async fn tell_log<T: Send + 'static>(
        &self,
        message: impl Message<Reply = Result<T, halyard_protocol::Declined>> + Clone + Sync,
    ) -> Result<T> {
        Ok(admin::ask(&self.network, &self.log_addresses().await, message).await?)
    }

    pub async fn survey(&self) -> Result<Survey> {
        let configured = self.log_addresses().await;
        let peeks = join_all(configured.iter().map(|address| self.call(address, Peek))).await;
        let (peeked, failures): (Vec<_>, Vec<_>) = peeks.into_iter().partition_result();
        let frontiers = peeked.into_iter().map(|peeked| peeked.frontier);
        let Some(frontier) = frontiers.max_by_key(|it| (it.map.version, it.position)) else {
            let failures = failures.iter().map(|error| format!("{error:#}")).join("; ");
            bail!("no log node answers. Is the cluster running? ({failures})");
        };
        let survey = self.survey_by(frontier).await?;
        // The newest map may be that of a log node which holds another history than the leader.
        match (1..survey.map.version).contains(&survey.frontier.map.version) {
            true => self.survey_by(survey.frontier).await,
            false => Ok(survey),
        }
    }

    async fn survey_by(&self, frontier: Arc<Frontier>) -> Result<Survey> {
        let mut map = match frontier.map.version {
            0 => {
                let nodes = self.config.bootstrap().nodes;
                let log = Placement::on(self.config.cluster.log.keys().cloned().collect());
                Arc::new(ClusterMap { nodes, log, ..ClusterMap::default() })
            }
            _ => frontier.map.clone(),
        };
        // The map learns of a node's new address only through a log that has a leader.
        let planned = &self.config.bootstrap().nodes;
        let inspections = Arc::make_mut(&mut map).nodes.iter_mut().map(async |(name, node)| {
            let mut inspected = self.inspect(name, &node.address).await;
            if inspected.is_err()
                && let Some(moved) = planned.get(name).filter(|it| it.address != node.address)
                && let Ok(found) = self.inspect(name, &moved.address).await
            {
                (node.address, inspected) = (moved.address.clone(), Ok(found));
            }
            (name.clone(), inspected)
        });
        let nodes = join_all(inspections).await.into_iter().collect();
        let mut survey = Survey { frontier, is_sealed: false, map, nodes };
        if let Some(leader) = survey.leader(GroupId::LOG)
            && let Ok(peeked) = self.call(survey.address(leader), Peek).await
        {
            (survey.frontier, survey.is_sealed) = (peeked.frontier, peeked.is_sealed);
        }
        Ok(survey)
    }

    async fn inspect(&self, name: &str, address: &str) -> Result<Inspected> {
        let inspected = self.call(address, Inspect).await?;
        anyhow::ensure!(inspected.name == name, "{} now has its address", inspected.name);
        Ok(inspected)
    }
}

impl Survey {
    /// Whether any log node that answers has history. Until then the cluster has no format.
    pub fn has_log(&self) -> bool {
        self.map.version > 0
    }

    /// The log, then each partition, with the role that holds it and its place in the map.
    pub fn groups(&self) -> impl Iterator<Item = (GroupId, Role, &Placement)> {
        let partitions = (0..).map(GroupId).zip(&self.map.partitions);
        let partitions = partitions.map(|(group, placement)| (group, Role::Store, placement));
        [(GroupId::LOG, Role::Log, &self.map.log)].into_iter().chain(partitions)
    }

    pub fn answering(&self) -> impl Iterator<Item = (&str, &Inspected)> {
        self.nodes.iter().filter_map(|(name, node)| Some((name.as_str(), node.as_ref().ok()?)))
    }

    pub fn replicas(&self, group: GroupId) -> impl Iterator<Item = (&str, &Status)> {
        self.answering().filter_map(move |(name, node)| {
            Some((name, node.replicas.iter().find(|replica| replica.group == group)?))
        })
    }

    pub fn leader(&self, group: GroupId) -> Option<&str> {
        let leading = self.replicas(group).filter(|(_, replica)| replica.leads);
        leading.max_by_key(|(_, replica)| replica.term).map(|(name, _)| name)
    }

    pub fn address(&self, node: &str) -> &str {
        &self.map.nodes[node].address
    }
}
