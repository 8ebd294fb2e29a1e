//! Everything that a handler may use.

use std::{sync::Arc, time::Duration};

use halyard_cluster::{Cluster, Feed};
use halyard_identity::Identity;
use halyard_model::{AccessToken, Error, Membership, Result};
use halyard_peers::Peers;
use halyard_protocol::{Owned, Query, accounts::FindSession, history::RoomOf};
use halyard_worker::{Device, Worker};
use ipnetwork::IpNetwork;
use ruma::{OwnedServerName, RoomId, UserId};
use tokio::{sync::Semaphore, time::timeout};

use crate::{Limiter, WriteTurns};

/// After this long the fence is the quicker way, and works while the account's partition is down.
const LEADER_PATIENCE: Duration = Duration::from_millis(50);
const LEADER_CHECKS_AT_ONCE: usize = 4;

pub type Ctx = Arc<Services>;

pub struct Services {
    pub server_name: OwnedServerName,
    pub identity: Identity,
    pub cluster: Cluster,
    /// By the time a [`crate::Client`] is extracted, its current frontier has passed the fence.
    pub feed: Feed,
    pub worker: Worker,
    pub peers: Peers,
    pub settings: Settings,
    pub leader_checks: LeaderChecks,
    /// Paces each user's writes.
    pub write_limiter: Limiter,
    pub write_turns: WriteTurns,
    /// Paces logins and registrations, by account and by client address.
    pub login_limiter: Limiter,
    /// Paces each other homeserver's requests.
    pub server_limiter: Limiter,
}

/// Few tokens are with leaders at a time. A crowd of senders shares one fence instead, which costs
/// the stores nothing just when they may be busy.
pub struct LeaderChecks(Semaphore);

impl Default for LeaderChecks {
    fn default() -> Self {
        Self(Semaphore::new(LEADER_CHECKS_AT_ONCE))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub open_registration: bool,
    /// Proxies whose `X-Forwarded-For` is believed.
    pub trusted_proxies: Vec<IpNetwork>,
}

impl Services {
    pub fn is_local(&self, user: &UserId) -> bool {
        user.server_name() == self.server_name
    }

    /// Sees every logout that was acknowledged before the call. Behind relays, the leader of the
    /// account's partition is nearer than the log. Only the fence may refuse a token.
    pub(crate) async fn authenticate_sender(&self, token: AccessToken) -> Result<Device> {
        if self.cluster.has_relays()
            && let Ok(_place) = self.leader_checks.0.try_acquire()
        {
            let find = FindSession { user: token.user.clone(), token_hash: token.hash };
            let found = timeout(LEADER_PATIENCE, self.cluster.read_at_leader(find)).await;
            if let Ok(Ok(Some(device))) = found {
                return Ok(Device { user: token.user, device });
            }
        }
        self.worker.authenticate(token).await
    }

    /// For a [`crate::Client`]'s request, which has already passed the fence.
    pub async fn require_joined(&self, room: &RoomId, user: &UserId) -> Result<()> {
        let query = RoomOf { room: room.to_owned(), user: user.to_owned() };
        let standing = self.cluster.read(&self.feed.current(), query).await?;
        match standing.and_then(|standing| standing.membership()) {
            Some(Membership::Join) => Ok(()),
            _ => Err(not_in(room)),
        }
    }

    /// Answers `query` as of everything committed before this call.
    pub async fn read<Q: Query + Owned>(&self, query: Q) -> Result<Q::Reply> {
        let frontier = self.feed.fresh().await?;
        self.cluster.read(&frontier, query).await
    }
}

pub fn not_in(room: &RoomId) -> Error {
    Error::forbidden(format!("You are not in the room {room}"))
}
