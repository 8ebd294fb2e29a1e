//! What every node answers to an operator, also while it waits for the log.

use std::collections::BTreeMap;

use halyard_cluster::Feed;
use halyard_model::{Epoch, Format, Ordered, Split};
use halyard_replica::{Generation, GroupId, Host, Status};
use halyard_wire::{Message, Network, SecretId};
use serde::{Deserialize, Serialize};

use crate::monitor::Vitals;

#[derive(Serialize, Deserialize)]
pub struct Inspect;

impl Message for Inspect {
    const NAME: &'static str = "node.Inspect";
    type Reply = Inspected;
}

#[derive(Serialize, Deserialize)]
pub struct Inspected {
    pub name: String,
    pub version: String,
    /// The newest that its build knows.
    pub format: Format,
    pub secrets: Vec<SecretId>,
    /// All of its roles run.
    pub is_started: bool,
    pub is_disk_full: bool,
    /// Why it cannot do its work, though it runs.
    pub hindrance: Option<String>,
    /// It has passed on records that the log no longer has.
    pub is_ahead_of_log: bool,
    /// Since it started, not every partition has agreed with the log.
    pub is_in_doubt: bool,
    pub replicas: Vec<Status>,
    /// Those on its disk, whether or not they are open.
    pub partitions: Vec<GroupId>,
    /// For each of those, the splits that its rows have been through.
    pub splits: BTreeMap<GroupId, Vec<Split>>,
    /// All that its replicas know of.
    pub epochs: Vec<Epoch>,
    pub map_version: u64,
}

/// Includes the node's replica of a group in a forced recovery.
#[derive(Serialize, Deserialize)]
pub struct Force(pub GroupId, pub Generation);

impl Message for Force {
    const NAME: &'static str = "node.Force";
    type Reply = ();
}

/// Has the leader of a group that was forced take it into this generation.
#[derive(Serialize, Deserialize)]
pub struct BeginGeneration(pub GroupId, pub Generation);

impl Message for BeginGeneration {
    const NAME: &'static str = "node.BeginGeneration";
    type Reply = Result<(), String>;
}

/// Has a partition's leader forget what it holds in memory, and say what its rows hold.
#[derive(Serialize, Deserialize)]
pub struct TakeStock(pub GroupId);

impl Message for TakeStock {
    const NAME: &'static str = "node.TakeStock";
    /// `None` if the node does not lead it.
    type Reply = Option<Ordered>;
}

pub fn serve(network: &Network, vitals: Vitals) {
    if let Some(host) = &vitals.host {
        let forcing = host.clone();
        network.on(move |Force(group, generation)| {
            forcing.force_recovery(group, generation);
            async {}
        });
        let beginning = host.clone();
        network.on(move |BeginGeneration(group, generation)| {
            let host = beginning.clone();
            async move { host.begin_generation(group, generation).await.map_err(|it| it.to_string()) }
        });
        let leading = host.clone();
        network.on(move |TakeStock(group)| take_stock(leading.clone(), group));
        super::backup::serve(network, host);
    }
    super::supplies::serve(network, vitals.clone());
    let own = network.clone();
    network.on(move |Inspect| {
        std::future::ready(Inspected {
            name: vitals.name.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            format: Format::NEWEST,
            secrets: own.terms().secrets(),
            is_started: vitals.cluster.get().is_some(),
            is_disk_full: vitals.host.as_ref().is_some_and(|host| host.disk().is_full()),
            hindrance: vitals.hindrance(),
            is_ahead_of_log: vitals.feed.get().is_some_and(Feed::is_ahead_of_log),
            is_in_doubt: vitals.host.as_ref().is_some_and(|host| host.doubt().is_some()),
            replicas: vitals.replicas(),
            epochs: vitals.host.iter().flat_map(Host::epochs).map(Epoch).collect(),
            map_version: vitals.cluster.get().map_or(0, |cluster| cluster.map().version),
            splits: vitals.host.iter().flat_map(splits_held).collect(),
            partitions: vitals
                .host
                .iter()
                .flat_map(|it| it.disk().partitions())
                .flatten()
                .collect(),
        })
    });
}

fn splits_held(host: &Host) -> impl Iterator<Item = (GroupId, Vec<Split>)> {
    let groups = host.disk().partitions().into_iter().flatten();
    groups.filter_map(|it| Some((it, halyard_partition::splits(host.disk().view(it).ok()??))))
}

async fn take_stock(host: Host, group: GroupId) -> Option<Ordered> {
    host.lead_afresh(group).await.map(halyard_partition::progress)
}
