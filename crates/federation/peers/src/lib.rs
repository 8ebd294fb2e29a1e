//! Talks to other homeservers: finds them, signs what we send, and checks what they signed.
//!
//! Failures that may pass (no connection, a timeout, 401, 429, a 5xx other than 501, any reply that
//! lacks the spec's form) are [`Error::Unavailable`]. Any other is a refusal, which a retry would only repeat.

mod address;
mod answers;
mod clearance;
mod dialer;
mod discovery;
mod dns;
mod events;
mod habits;
mod keyring;
mod keys;
mod outage;
mod requests;
mod transport;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

pub use address::is_public;
pub use answers::{Receipt, bad_answer, not_yet_uploaded};
pub use clearance::Clearance;
pub use dialer::{Dialer, Trust};
pub use dns::{Dns, OperatorsNames, Srv, System as SystemDns};
pub use events::{Checked, Pdu};
use futures::future::BoxFuture;
pub use habits::Habits;
use halyard_budget::Resources;
use halyard_cluster::outlet::Outlet;
use halyard_identity::Identity;
#[cfg(doc)]
use halyard_model::Error;
use halyard_model::Result;
pub use halyard_model::agreed_ms as now_ms;
use halyard_protocol::server_policy::ServerPolicy;
use halyard_runner::{Bounds, PlaceAt, PlacesAt, back_off};
pub use keyring::{KeyArchive, adopt_keys, former_keys};
pub use keys::retire;
pub use outage::Outage;
use quick_cache::sync::Cache;
pub use requests::{Download, by_size};
use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::sync::{Semaphore, broadcast};
pub use transport::Limits;

use crate::{keyring::Keyring, transport::Transport};

const SERVERS_REMEMBERED: usize = 20_000;
/// Of history, from one server.
const FETCHES: Bounds = Bounds { all: 8, each: 4, spare: 0 };

#[derive(Clone, Debug, Default)]
pub struct PeerSettings {
    /// Servers that are reached at a given URL instead of by discovery. These alone may have a
    /// private address or use plain HTTP. A URL may have a path prefix.
    pub peers: BTreeMap<OwnedServerName, String>,
    /// A PEM file of certificate authorities to trust besides the system's.
    pub private_ca: Option<PathBuf>,
    /// Servers that are trusted to tell us the keys of servers that cannot tell us themselves.
    pub notaries: Vec<OwnedServerName>,
    /// The node's, whose memory other servers' answers take.
    pub resources: Resources,
}

#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("the URL of peer {0} must be http://HOST[:PORT][/PREFIX], or the same with https")]
    PeerUrl(OwnedServerName),
    #[error("cannot read the federation CA file {0}: {1}")]
    PrivateCa(PathBuf, String),
    #[error("cannot set up TLS for federation; are the system's CA certificates installed?")]
    Tls(#[from] rustls::Error),
}

/// Clones share connections and keys.
#[derive(Clone)]
pub struct Peers(Arc<Shared>);

struct Shared {
    identity: Identity,
    resources: Resources,
    /// Requests take it from [`Peers::transport`].
    transport: Transport,
    outlet: OnceLock<Outlet>,
    keyring: Keyring,
    /// One permit a core for checking signatures in bulk.
    cores: Arc<Semaphore>,
    heard: broadcast::Sender<OwnedServerName>,
    fetches: PlacesAt<OwnedServerName, OwnedRoomId>,
    policy: OnceLock<ReadPolicy>,
    gateways: Habits,
}

type ReadPolicy = Box<dyn Fn() -> BoxFuture<'static, Result<Arc<ServerPolicy>>> + Send + Sync>;

impl Peers {
    /// `archive` is normally the `Cluster`.
    pub fn new(
        identity: Identity,
        settings: &PeerSettings,
        archive: impl KeyArchive,
    ) -> Result<Self, SetupError> {
        let transport =
            Transport::new(settings, Arc::new(dns::System::default()), address::is_public)?;
        Ok(Self(Arc::new(Shared {
            identity,
            resources: settings.resources,
            transport,
            outlet: OnceLock::new(),
            keyring: Keyring::new(archive, settings.notaries.clone()),
            cores: Arc::new(Semaphore::new(
                std::thread::available_parallelism().map_or(1, usize::from),
            )),
            heard: broadcast::Sender::new(1024),
            fetches: PlacesAt::new(FETCHES),
            policy: OnceLock::new(),
            gateways: Habits::default(),
        })))
    }

    /// From now on no request goes to a server that the policy refuses, and none is taken from it.
    /// Only its keys are still fetched, to check those of its events that other servers pass on.
    pub fn obey(&self, policy: ReadPolicy) {
        assert!(self.0.policy.set(policy).is_ok(), "there is one policy");
    }

    /// From now on no request leaves while `outlet` is closed.
    pub fn send_through(&self, outlet: Outlet) {
        assert!(self.0.outlet.set(outlet).is_ok(), "there is one outlet");
    }

    async fn transport(&self) -> Result<&Transport> {
        if let Some(outlet) = self.0.outlet.get() {
            outlet.require_open().await?;
        }
        Ok(&self.0.transport)
    }

    pub async fn admit(&self, server: &ServerName) -> Result<()> {
        self.policy().await?.admit(server)
    }

    pub async fn policy(&self) -> Result<Arc<ServerPolicy>> {
        let Some(read) = self.0.policy.get() else { return Ok(Arc::default()) };
        read().await
    }

    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// Servers that are seen to be up, such as the origin of each request that this node verifies.
    pub fn heard(&self) -> broadcast::Receiver<OwnedServerName> {
        self.0.heard.subscribe()
    }

    pub fn note_heard(&self, server: &OwnedServerName) {
        // Nobody may be listening.
        let _ = self.0.heard.send(server.clone());
    }

    /// Waits for one of the few places that each server has to make us fetch history from it.
    pub async fn place_to_fetch(
        &self,
        server: &ServerName,
        room: &RoomId,
    ) -> PlaceAt<OwnedServerName, OwnedRoomId> {
        self.0.fetches.take(server.into(), room.into()).await
    }
}

/// The state that a cache keeps for a server, made on first use.
fn entry<T: Default>(cache: &Cache<OwnedServerName, Arc<T>>, server: &ServerName) -> Arc<T> {
    let Ok(entry) = cache.get_or_insert_with(server, || Ok::<_, Infallible>(Arc::default()));
    entry
}
