//! Finds other servers' keys: in memory, then in the cluster, then from the server itself.
//!
//! One fetch at a time goes to a server, and a failing one is asked less and less often.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use halyard_cluster::Cluster;
use halyard_model::{Error, Result};
use halyard_protocol::outgoing::{ReadServerKeys, SaveServerKeys, ServerKey};
use quick_cache::sync::Cache;
use ruma::{OwnedServerName, ServerName, api::federation::discovery::get_server_keys};
use tokio::time::Instant;

use crate::{
    Limits, Peers, SERVERS_REMEMBERED, back_off, entry,
    keys::{self, Need, all_met},
    now_ms,
};

const FETCH: Limits = Limits { time: Duration::from_secs(10), response_bytes: 64 << 10 };
/// A server that answered is not asked again sooner than this, whatever keys others cite.
const REFETCH_AFTER: Duration = Duration::from_secs(1);
/// While a server has been out of reach for less than this, whatever needs its keys is put off.
/// After that it is taken for dead, so that it holds up nobody who relays its events.
const PATIENCE: Duration = Duration::from_secs(120);

/// Where keys outlive a node's memory.
pub trait KeyArchive: Send + Sync + 'static {
    fn load(&self, server: OwnedServerName) -> BoxFuture<'_, Result<Vec<ServerKey>>>;
    fn save(&self, server: OwnedServerName, keys: Vec<ServerKey>) -> BoxFuture<'_, Result<()>>;
}

impl KeyArchive for Cluster {
    fn load(&self, server: OwnedServerName) -> BoxFuture<'_, Result<Vec<ServerKey>>> {
        Box::pin(async {
            let frontier = self.frontier().await?;
            self.read(&frontier, ReadServerKeys { server }).await
        })
    }

    fn save(&self, server: OwnedServerName, keys: Vec<ServerKey>) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.write(SaveServerKeys { server, keys }))
    }
}

pub struct Keyring {
    archive: Box<dyn KeyArchive>,
    servers: Cache<OwnedServerName, Arc<Known>>,
}

#[derive(Default)]
struct Known {
    keys: parking_lot::Mutex<Arc<[ServerKey]>>,
    fetching: tokio::sync::Mutex<Fetching>,
}

#[derive(Default)]
struct Fetching {
    not_before: Option<Instant>,
    failing: Option<(Instant, Error)>,
}

impl Keyring {
    pub fn new(archive: impl KeyArchive) -> Self {
        Self { archive: Box::new(archive), servers: Cache::new(SERVERS_REMEMBERED) }
    }
}

impl Peers {
    /// The server's keys, refreshed if they do not meet every need. They still may not.
    pub(crate) async fn keys(
        &self,
        server: &ServerName,
        needs: &[Need],
    ) -> Result<Arc<[ServerKey]>> {
        if self.identity().is_ours(server) {
            return Ok([keys::own_key(self.identity())].into());
        }
        let known = entry(&self.0.keyring.servers, server);
        let held = || known.keys.lock().clone();
        if all_met(needs, &held()) {
            return Ok(held());
        }
        let mut fetching = known.fetching.lock().await;
        let due = fetching.not_before.is_none_or(|time| time <= Instant::now());
        if due && !all_met(needs, &held()) {
            self.refresh(server, needs, &known, &mut fetching).await?;
        }
        match &fetching.failing {
            Some((since, error @ Error::Unavailable(_)))
                if since.elapsed() < PATIENCE && !all_met(needs, &held()) =>
            {
                Err(error.clone())
            }
            _ => Ok(held()),
        }
    }

    /// What is in memory, with no attempt to improve on it.
    pub(crate) fn keys_at_hand(&self, server: &ServerName) -> Arc<[ServerKey]> {
        entry(&self.0.keyring.servers, server).keys.lock().clone()
    }

    async fn refresh(
        &self,
        server: &ServerName,
        needs: &[Need],
        known: &Known,
        fetching: &mut Fetching,
    ) -> Result<()> {
        let archive = &self.0.keyring.archive;
        let archived = archive.load(server.to_owned()).await?;
        *known.keys.lock() = archived.as_slice().into();
        if all_met(needs, &archived) {
            return Ok(());
        }
        let answer = self.send_within(server, get_server_keys::v2::Request::new(), FETCH).await;
        let pause = match answer.and_then(|it| keys::published(server, &it.server_key, now_ms())) {
            Ok(published) => {
                let merged = keys::merge(&archived, published);
                archive.save(server.to_owned(), merged.clone()).await?;
                *known.keys.lock() = merged.into();
                fetching.failing = None;
                REFETCH_AFTER
            }
            Err(error) => {
                tracing::debug!(%server, %error, "cannot fetch keys");
                metrics::counter!("halyard_federation_key_failures_total").increment(1);
                let since = fetching.failing.take().map_or_else(Instant::now, |(since, _)| since);
                fetching.failing = Some((since, error));
                back_off(since.elapsed())
            }
        };
        fetching.not_before = Some(Instant::now() + pause);
        Ok(())
    }
}
