//! [Application services](https://spec.matrix.org/v1.17/application-service-api/), or *bridges*.
//!
//! | Part | Does |
//! |---|---|
//! | [`parse_registration`] | Reads a bridge's file, which an operator then adds to the cluster's *registry* |
//! | [`Bridges`] | On every worker: says whom a bridge's request acts as, guards namespaces, and asks bridges questions |
//! | The *courier* | On one worker for each bridge: sends it what the partitions' queues hold, in the order of the log |
//!
//! `halyard-bridge-queues` keeps the registry and fills the queues.

mod calls;
mod courier;
mod file;
mod identities;
mod lookups;
mod spares;

use std::sync::Arc;

use halyard_cluster::{Cluster, Feed};
use halyard_protocol::accounts::{CreateAccount, CreateForOwner, name_is_closed};
pub use halyard_protocol::bridges::Registration;
use halyard_worker::Worker;

pub use crate::{calls::Failure, file::parse_registration, identities::Acting, lookups::Sought};

pub struct Bridges {
    cluster: Cluster,
    feed: Feed,
    worker: Worker,
    caller: calls::Caller,
    known: identities::Known,
}

impl Bridges {
    /// Its couriers run until the cluster's network closes.
    pub fn start(cluster: Cluster, feed: Feed, worker: Worker) -> Arc<Self> {
        let (caller, known) = (calls::Caller::new(cluster.outlet().clone()), Default::default());
        let bridges =
            Arc::new(Self { cluster: cluster.clone(), feed: feed.clone(), worker, caller, known });
        // Ahead of need, so that the registry's partition need not be up for a registration.
        let reading = bridges.clone();
        cluster
            .network()
            .spawn(async move { drop(halyard_runner::persist(|| reading.registry()).await) });
        cluster.network().spawn(bridges.clone().mend_spares());
        halyard_runner::run_tasks(cluster, feed, bridges.clone());
        bridges
    }
}

/// Makes an account whose name is known to go to its owner, even while a restore has closed names.
pub async fn create_for_owner(
    cluster: &Cluster,
    create: CreateAccount,
) -> halyard_model::Result<()> {
    match cluster.write(create.clone()).await {
        Err(error) if error == name_is_closed(&create.user) => {
            cluster.write(CreateForOwner(create)).await
        }
        created => created,
    }
}
