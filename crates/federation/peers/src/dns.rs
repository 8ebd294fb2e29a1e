//! Turns host names into addresses, leaving out those that the guard forbids.
//!
//! The guard sits in the HTTP client's own resolver, so the address that was checked is the
//! address that is dialled, whatever the name's owner answers the next time.

use std::{
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
};

use futures::future::BoxFuture;
use hickory_resolver::{TokioResolver, proto::rr::RData};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::{sync::Semaphore, task::spawn_blocking};

use crate::address::Guard;

pub const FEDERATION_PORT: u16 = 8448;
const HTTPS_PORT: u16 = 443;
const MAX_SRV_TARGETS: usize = 4;

pub struct Srv {
    pub priority: u16,
    pub weight: u16,
    pub target: String,
    pub port: u16,
}

/// A lookup that fails finds nothing.
pub trait Dns: Send + Sync + 'static {
    fn addresses<'a>(&'a self, host: &'a str, port: u16) -> BoxFuture<'a, Vec<SocketAddr>>;
    fn services<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Vec<Srv>>;
}

/// The machine's name servers. A machine that has none can still reach its listed peers.
pub struct System(Option<TokioResolver>);

impl Default for System {
    fn default() -> Self {
        let resolver = TokioResolver::builder_tokio().and_then(|builder| builder.build());
        let warn = |error: &_| tracing::warn!(%error, "no DNS; only listed peers can be reached");
        Self(resolver.inspect_err(warn).ok())
    }
}

/// With a final dot, so that a remote name is never tried under our own search domains.
fn absolute(name: &str) -> String {
    format!("{}.", name.trim_end_matches('.'))
}

impl Dns for System {
    fn addresses<'a>(&'a self, host: &'a str, port: u16) -> BoxFuture<'a, Vec<SocketAddr>> {
        Box::pin(async move {
            let Some(resolver) = &self.0 else { return Vec::new() };
            let Ok(found) = resolver.lookup_ip(absolute(host)).await else { return Vec::new() };
            found.iter().map(|address| SocketAddr::new(address, port)).collect()
        })
    }

    fn services<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Vec<Srv>> {
        Box::pin(async move {
            let Some(resolver) = &self.0 else { return Vec::new() };
            let Ok(found) = resolver.srv_lookup(absolute(name)).await else { return Vec::new() };
            let services = found.answers().iter().filter_map(|record| match &record.data {
                RData::SRV(srv) => Some(Srv {
                    priority: srv.priority,
                    weight: srv.weight,
                    target: srv.target.to_ascii(),
                    port: srv.port,
                }),
                _ => None,
            });
            services.collect()
        })
    }
}

/// Looks a name of the operator's up as any program on the machine would, and guards nothing.
pub struct OperatorsNames;

impl Resolve for OperatorsNames {
    fn resolve(&self, name: Name) -> Resolving {
        // A lookup cannot be ended, so it keeps its socket after its request has gone.
        static LOOKUPS: Semaphore = Semaphore::const_new(32);
        Box::pin(async move {
            let place = LOOKUPS.acquire().await?;
            let look_up = move || (name.as_str(), 0).to_socket_addrs().inspect(|_| drop(place));
            Ok(Box::new(spawn_blocking(look_up).await??) as Addrs)
        })
    }
}

#[derive(Clone)]
pub struct Resolver {
    pub dns: Arc<dyn Dns>,
    pub guard: Guard,
    /// Look for SRV records, and fall back on port 8448. The URL keeps the original name, which is
    /// what the `Host` header and the certificate must have.
    pub by_service: bool,
}

impl Resolver {
    async fn targets(&self, host: &str) -> Vec<(String, u16)> {
        if !self.by_service {
            return vec![(host.to_owned(), HTTPS_PORT)];
        }
        for service in ["_matrix-fed", "_matrix"] {
            let mut records = self.dns.services(&format!("{service}._tcp.{host}")).await;
            if !records.is_empty() {
                records.sort_by_cached_key(|srv| (srv.priority, weighted_rank(srv.weight)));
                records.truncate(MAX_SRV_TARGETS);
                return records.into_iter().map(|srv| (srv.target, srv.port)).collect();
            }
        }
        vec![(host.to_owned(), FEDERATION_PORT)]
    }
}

/// A random rank that is lowest with a chance in proportion to `weight`.
fn weighted_rank(weight: u16) -> u64 {
    (-rand::random::<f64>().ln() * 1e12 / (f64::from(weight) + 1.0)) as u64
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let resolver = self.clone();
        Box::pin(async move {
            let mut addresses = Vec::new();
            for (host, port) in resolver.targets(name.as_str()).await {
                addresses.extend(resolver.dns.addresses(&host, port).await);
            }
            addresses.retain(|address| (resolver.guard)(address.ip()));
            if addresses.is_empty() {
                return Err(format!("{} has no public address", name.as_str()).into());
            }
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}
