//! Simulated remote homeservers, with real keys and signatures.
//!
//! They share one record of every room's graph, as if they federated instantly with each other.
//! What the server under test learns, and when, is up to the script.

mod draft;
mod endpoints;
pub(crate) mod graph;
mod listening;
mod pdu;
mod resolve;
mod saved;
mod server;

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result};
pub use draft::Draft;
use graph::Graph;
pub(crate) use graph::SavedGraph;
use parking_lot::Mutex;
pub use pdu::Pdu;
use ruma::signatures::PublicKeyMap;
pub use saved::SavedRemotes;
pub use server::RemoteServer;
pub(crate) use server::SigningKey;
use tokio::{
    net::TcpListener,
    sync::{OnceCell, mpsc},
    task::JoinSet,
};

use crate::Homeserver;

/// The most events that the specification allows in a transaction.
pub const TRANSACTION_SIZE: usize = 50;

#[derive(Default)]
struct Shared {
    homeserver: OnceLock<Homeserver>,
    homeserver_keys: OnceCell<PublicKeyMap>,
    rooms: Mutex<HashMap<String, Arc<Mutex<Graph>>>>,
    /// By room, who is told of the homeserver's dummy events.
    dummy_watchers: Mutex<HashMap<String, mpsc::UnboundedSender<Arc<Pdu>>>>,
}

/// A set of remote servers, which stop when it is dropped.
#[derive(Default)]
pub struct Remotes {
    servers: Vec<RemoteServer>,
    keys: Vec<(String, SigningKey)>,
    shared: Arc<Shared>,
    listeners: JoinSet<std::io::Result<()>>,
}

impl Remotes {
    /// Starts a server of each name, on free loopback ports.
    pub async fn start(names: &[impl AsRef<str>]) -> Result<Self> {
        let mut remotes = Self::default();
        for name in names {
            remotes.add(name.as_ref(), ([127, 0, 0, 1], 0).into()).await?;
        }
        Ok(remotes)
    }

    pub async fn add(&mut self, name: &str, listen: SocketAddr) -> Result<RemoteServer> {
        self.add_with_key(name, listen, &SigningKey::generate()).await
    }

    pub(crate) async fn add_with_key(
        &mut self,
        name: &str,
        listen: SocketAddr,
        key: &SigningKey,
    ) -> Result<RemoteServer> {
        let listener = TcpListener::bind(listen).await;
        let listener = listener.with_context(|| format!("{name} cannot listen on {listen}"))?;
        let server = RemoteServer::new(name, listener.local_addr()?, key, self.shared.clone())?;
        let serving = axum::serve(listener, endpoints::router(server.clone()));
        self.listeners.spawn(serving.into_future());
        self.keys.push((name.to_owned(), key.clone()));
        self.servers.push(server.clone());
        Ok(server)
    }

    /// The values for `--peer`.
    pub fn peers(&self) -> Vec<String> {
        self.servers.iter().map(|server| format!("{}={}", server.name(), server.url())).collect()
    }

    /// Names the server under test. Only the first call counts.
    pub fn connect(&self, homeserver: &Homeserver) {
        self.shared.homeserver.get_or_init(|| homeserver.with_own_connections());
    }

    pub fn servers(&self) -> &[RemoteServer] {
        &self.servers
    }

    /// The server with this name, or the one that this user id belongs to.
    pub fn get(&self, name_or_user: &str) -> Result<&RemoteServer> {
        let user_server = name_or_user.strip_prefix('@').and_then(|user| user.split_once(':'));
        let name = user_server.map_or(name_or_user, |(_, server)| server);
        let found = self.servers.iter().find(|server| server.name() == name);
        found.with_context(|| format!("no remote server is called {name}"))
    }
}
