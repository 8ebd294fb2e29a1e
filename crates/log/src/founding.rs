//! Decides whether a log with no history may begin one.
//!
//! It may if no store has a partition. Otherwise there was a log before, and a new one would show
//! every account and room as absent.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use halyard_model::{ClusterMap, Epoch, Error, Format, Frontier, Result, Role};
use halyard_replica::ListPartitions;
use halyard_wire::Network;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{machine::Entry, recovery::replacement};

const ANSWER_WAIT: Duration = Duration::from_secs(2);
const FIRST_COMPLAINT: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

pub struct Founder {
    network: Network,
    first_map: Arc<ClusterMap>,
    next_complaint: Mutex<Instant>,
}

impl Founder {
    pub fn new(network: Network, first_map: Arc<ClusterMap>) -> Self {
        Self { network, first_map, next_complaint: Mutex::new(Instant::now() + FIRST_COMPLAINT) }
    }

    pub async fn first_entry(&self, is_forced: bool) -> Result<Entry> {
        if is_forced {
            return Ok(Entry::FoundSealed(replacement(
                &self.map_of(self.network.terms().format()),
            )));
        }
        let stores = self.first_map.nodes.iter().filter(|(_, node)| node.serves(Role::Store));
        let checks = stores.map(|(name, node)| self.ensure_empty(name, &node.address));
        if let Err(cause) = try_join_all(checks).await {
            let (mut next, now) = (self.next_complaint.lock(), Instant::now());
            if *next <= now {
                tracing::warn!("the log cannot begin yet: {cause}");
                *next = now + COMPLAIN_EVERY;
            }
            return Err(Error::unavailable(cause));
        }
        Ok(Entry::Found(Frontier::new(Epoch(rand::random()), self.map_of(Format::NEWEST).into())))
    }

    /// A new cluster has no earlier release to go back to. One whose log is replaced may have.
    fn map_of(&self, format: Format) -> ClusterMap {
        let mut map = (*self.first_map).clone();
        map.raise_format(format);
        map
    }

    async fn ensure_empty(&self, name: &str, address: &str) -> Result<(), String> {
        match timeout(ANSWER_WAIT, self.network.call(address, ListPartitions)).await {
            Ok(Ok(Ok(held))) if held.is_empty() => Ok(()),
            Ok(Ok(Ok(_))) => Err(format!(
                "the log's disks are empty, but {name} holds partitions, so the log has lost its \
                 history. See \"History is lost\" in the runbook"
            )),
            _ => Err(format!("a new cluster waits for all its stores, and {name} does not answer")),
        }
    }
}
