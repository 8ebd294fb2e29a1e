//! Everything that a handler may use.

use std::{net::IpAddr, sync::Arc};

use futures::TryFutureExt;
use halyard_bridges::Bridges;
use halyard_cluster::{Cluster, Feed};
use halyard_identity::Identity;
use halyard_model::{Error, Holder, INVITE_PERMISSION, Result, blocks_invites};
use halyard_peers::Peers;
use halyard_protocol::{
    Owned, Query,
    accounts::{GetAccountData, MayAdminister},
    purging::{Block, ReadBlock},
};
use halyard_worker::Worker;
use ipnetwork::IpNetwork;
use ruma::{OwnedRoomOrAliasId, OwnedServerName, OwnedUserId, RoomId, UserId};

use crate::{Client, GuessLimiter, Limiter};

pub type Ctx = Arc<Services>;

pub struct Services {
    pub server_name: OwnedServerName,
    pub identity: Identity,
    pub cluster: Cluster,
    /// By the time a [`crate::Client`] is extracted, its current frontier has passed the fence.
    pub feed: Feed,
    pub worker: Worker,
    pub peers: Peers,
    pub bridges: Arc<Bridges>,
    pub sign_on: crate::sign_on::SignOn,
    pub settings: Settings,
    pub quotas: crate::quota::Quotas,
    pub origins: crate::Origins,
    /// Paces each user's writes.
    pub write_limiter: Limiter,
    /// Paces logins and registrations by client address.
    pub login_limiter: Limiter,
    pub guess_limiter: GuessLimiter,
    /// Paces each other homeserver's requests.
    pub server_limiter: Limiter,
}

#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub open_registration: bool,
    /// The search for people finds every account.
    pub list_everyone: bool,
    pub default_rooms: Vec<OwnedRoomOrAliasId>,
    /// Other servers may read the room directory.
    pub share_directory: bool,
    /// Proxies whose `X-Forwarded-For` is believed.
    pub trusted_proxies: Vec<IpNetwork>,
    /// What `/.well-known` gives as this server's address.
    pub public_url: Option<http::Uri>,
    pub calls: crate::calls::Calls,
    pub has_mail_server: bool,
    /// `None` while links get no previews.
    pub previews: Option<PreviewRanges>,
}

/// Where a preview may be fetched from, besides the public internet, and where never.
#[derive(Clone, Debug, Default)]
pub struct PreviewRanges {
    pub allowed: Vec<IpNetwork>,
    pub denied: Vec<IpNetwork>,
}

impl PreviewRanges {
    pub fn allows(&self, address: IpAddr) -> bool {
        is_in(&self.allowed, address)
    }

    pub fn denies(&self, address: IpAddr) -> bool {
        is_in(&self.denied, address)
    }
}

impl Settings {
    pub fn is_proxy(&self, address: IpAddr) -> bool {
        is_in(&self.trusted_proxies, address)
    }
}

/// An IPv4 address or range that is written as IPv6 counts as IPv4. So `::/0` holds none of them.
fn is_in(ranges: &[IpNetwork], address: IpAddr) -> bool {
    let as_ipv4 = |range: &IpNetwork| {
        let IpNetwork::V6(range) = range else { return None };
        IpNetwork::new(range.ip().to_ipv4_mapped()?.into(), range.prefix().checked_sub(96)?).ok()
    };
    ranges.iter().any(|range| as_ipv4(range).unwrap_or(*range).contains(address.to_canonical()))
}

impl Services {
    pub fn is_local(&self, user: &UserId) -> bool {
        user.server_name() == self.server_name
    }

    /// For a [`crate::Client`]'s request, which has already passed the fence.
    pub async fn require_joined(&self, room: &RoomId, user: &UserId) -> Result<()> {
        self.worker.is_joined(user, room).await?.then_some(()).ok_or_else(|| not_in(room))
    }

    pub fn is_admin<R>(
        &self,
        client: &Client<R>,
    ) -> impl Future<Output = Result<bool>> + use<'_, R> {
        self.why_no_admin(client.user.clone(), client.holder).map_ok(|why| why.is_none())
    }

    /// `None` for an admin. No token that a bridge may have got for that user has their rights.
    pub async fn why_no_admin(
        &self,
        user: OwnedUserId,
        holder: Holder,
    ) -> Result<Option<&'static str>> {
        let query = MayAdminister { user: user.clone() };
        if holder == Holder::Bridge || !self.cluster.read(&self.feed.current(), query).await? {
            return Ok(Some("You are not an admin of this server"));
        }
        if holder == Holder::Owner {
            return Ok(None);
        }
        let registry = self.bridges.registry().await?;
        let is_doubtful = registry.has_forgotten()
            || registry
                .all()
                .any(|it| it.has_user(&user) && it.holder_for(&user) == Holder::Bridge);
        Ok(is_doubtful
            .then_some("A bridge may have got this token. Log in again to act as an admin"))
    }

    /// For a local user.
    pub async fn require_invitable(&self, user: &UserId) -> Result<()> {
        let setting =
            GetAccountData { user: user.into(), room: None, kind: INVITE_PERMISSION.into() };
        match self.read(setting).await?.as_ref().is_some_and(blocks_invites) {
            true => {
                Err(Error::refused(403, "M_INVITE_BLOCKED", format!("{user} takes no invites")))
            }
            false => Ok(()),
        }
    }

    /// The room refuses an entry by itself. This is for what another server or room would take first.
    pub async fn require_unblocked(&self, room: &RoomId) -> Result<()> {
        self.read(ReadBlock { room: room.into() }).await?.map_or(Ok(()), |_| Err(Block::refusal()))
    }

    /// Reads something of a local user's account. If there is none, a bridge may first make it.
    pub async fn read_of_user<T, Q: Query<Reply = Option<T>> + Owned>(
        &self,
        user: &UserId,
        query: Q,
    ) -> Result<Option<T>> {
        if let Some(found) = self.read(query.clone()).await? {
            return Ok(Some(found));
        }
        if self.bridges.provide_user(user).await? { self.read(query).await } else { Ok(None) }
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
