//! Whom a bridge's request acts as, and which names are whose.
//!
//! The registry and each user's session are read once. They hold until a record of the log names their
//! owner, so a request behind the fence asks no store, and yet heeds all that was acknowledged.

use std::{hash::Hash, sync::Arc};

use halyard_model::{AccessToken, Era, Error, Frontier, Hint, Life, Membership, Position, Result};
use halyard_protocol::{
    Owned,
    bridges::{
        BridgedSession, REGISTRY, ReadSessionForBridge, Registration, Registry, SpareRegistry,
    },
    history::ReadState,
};
use quick_cache::sync::Cache;
use ruma::{OwnedDeviceId, OwnedUserId, RoomAliasId, RoomId, UserId};

use crate::Bridges;

const SESSIONS_REMEMBERED: usize = 500_000;

/// Each answer with when it was read.
type Answers<K, V> = Cache<K, (V, Era, Position)>;

pub struct Known {
    registry: Answers<(), Arc<Registry>>,
    sessions: Answers<ReadSessionForBridge, BridgedSession>,
}

impl Default for Known {
    fn default() -> Self {
        Self { registry: Cache::new(8), sessions: Cache::new(SESSIONS_REMEMBERED) }
    }
}

/// A bridge, as one of its users.
pub struct Acting {
    pub bridge: Arc<Registration>,
    /// As good as one of that device's own.
    pub token: AccessToken,
    /// Empty if it named none.
    pub device: OwnedDeviceId,
    pub is_suspended: bool,
}

impl Acting {
    pub fn is_rate_limited(&self) -> bool {
        self.bridge.is_rate_limited && self.token.user != self.bridge.sender
    }
}

impl Bridges {
    /// The caller has passed the fence.
    async fn recall<K: Clone + Eq + Hash, V: Clone, F: Future<Output = Result<V>>>(
        &self,
        answers: &Answers<K, V>,
        (key, owner): (&K, &str),
        read: impl Fn(Arc<Frontier>) -> F,
    ) -> Result<(V, Era, Position)> {
        let read = || async {
            let log = self.feed.current();
            Result::Ok((Box::pin(read(log.clone())).await?, log.era(), log.position))
        };
        let (answer, era, position) = answers.get_or_insert_async(key, read()).await?;
        if self.worker.has_kept_sessions(Hint::of(owner), era, position) {
            return Ok((answer, era, position));
        }
        let new = read().await?;
        answers.insert(key.clone(), new.clone());
        Ok(new)
    }

    /// The caller has passed the fence.
    pub(crate) async fn dated_registry(&self) -> Result<SpareRegistry> {
        let read = |log: Arc<Frontier>| async move { self.read_registry(&log).await };
        self.recall(&self.known.registry, (&(), REGISTRY), read).await
    }

    /// With every change that was acknowledged before the call.
    pub async fn registry(&self) -> Result<Arc<Registry>> {
        self.worker.pass_fence().await?;
        Ok(self.dated_registry().await?.0)
    }

    pub async fn authenticate(&self, as_token: &str) -> Result<Arc<Registration>> {
        self.worker.pass_fence().await?;
        self.holder_of(as_token).await
    }

    async fn holder_of(&self, as_token: &str) -> Result<Arc<Registration>> {
        let (registry, ..) = self.dated_registry().await?;
        let hash = AccessToken::hash(as_token);
        registry.all().find(|it| it.as_token_hash == hash).cloned().ok_or_else(AccessToken::foreign)
    }

    /// The caller has passed the fence.
    pub async fn life_of(&self, as_token: &str) -> Result<Life> {
        Ok(Life::of_bridge(&self.holder_of(as_token).await?.id))
    }

    pub async fn act(
        &self,
        as_token: &str,
        user: Option<&str>,
        device: Option<&str>,
    ) -> Result<Acting> {
        let bridge = self.authenticate(as_token).await?;
        let user = user.map(UserId::parse).transpose();
        let user =
            user.map_err(|error| Error::invalid_param(format!("The parameter user_id: {error}")))?;
        let user = user.unwrap_or_else(|| bridge.sender.clone());
        if !bridge.has_user(&user) {
            return Err(Error::forbidden(format!("{user} is not in this bridge's namespaces")));
        }
        let query = ReadSessionForBridge { user, device: device.map(Into::into) };
        let asked = &query;
        let read = |log: Arc<Frontier>| async move { self.cluster.read(&log, asked.clone()).await };
        let (BridgedSession { token_hash: hash, is_suspended }, ..) =
            self.recall(&self.known.sessions, (asked, asked.owner()), read).await?;
        let token = AccessToken {
            holder: bridge.holder_for(&query.user),
            user: query.user,
            hash,
            life: Life::of_bridge(&bridge.id),
            expires_ts: AccessToken::LASTING,
        };
        Ok(Acting {
            bridge,
            token,
            is_suspended,
            device: query.device.unwrap_or_else(|| "".into()),
        })
    }

    /// `user` if they are joined to the room, or else any user of the bridge who is.
    pub async fn member_for(
        &self,
        user: OwnedUserId,
        by: Option<&Registration>,
        room: &RoomId,
    ) -> Result<Option<OwnedUserId>> {
        if self.worker.is_joined(&user, room).await? {
            return Ok(Some(user));
        }
        let (Some(bridge), log) = (by, self.feed.current()) else { return Ok(None) };
        let (room, at, keys) = (room.to_owned(), log.position, Vec::new());
        let query = ReadState { room, at, non_members: false, members: true, keys, deleted: false };
        let members = self.cluster.read(&log, query).await?.events;
        // A join's sender is its member.
        let joined = members.iter().filter(|it| it.membership == Some(Membership::Join));
        Ok(joined.map(|it| &it.sender).find(|it| bridge.has_user(it)).cloned())
    }

    /// Whether a bridge, or else a person, may register that user.
    pub async fn check_user(&self, by: Option<&Registration>, user: &UserId) -> Result<()> {
        self.check_name(by, user.as_str(), |it| it.has_user(user), |it| it.reserves_user(user))
            .await
    }

    /// Whether a bridge, or else a person, may make or delete that alias.
    pub async fn check_alias(&self, by: Option<&Registration>, alias: &RoomAliasId) -> Result<()> {
        self.check_name(
            by,
            alias.as_str(),
            |it| it.aliases.hold(alias),
            |it| it.aliases.reserve(alias),
        )
        .await
    }

    async fn check_name(
        &self,
        by: Option<&Registration>,
        name: &str,
        holds: impl Fn(&Registration) -> bool,
        reserves: impl Fn(&Registration) -> bool,
    ) -> Result<()> {
        let refuse = |why| Err(Error::refused(400, "M_EXCLUSIVE", format!("{name} is {why}")));
        if by.is_some_and(|bridge| !holds(bridge)) {
            return refuse("not in this bridge's namespaces");
        }
        if !by.is_some_and(&reserves) && self.registry().await?.all().any(|it| reserves(it)) {
            return refuse("reserved for a bridge");
        }
        Ok(())
    }
}
