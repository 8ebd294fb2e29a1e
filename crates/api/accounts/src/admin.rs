//! What an operator can do to accounts, with a handle on the cluster and no HTTP.

use futures::future::{join_all, try_join_all};
use std::collections::BTreeSet;

use halyard_cluster::Cluster;
use halyard_model::{Error, Life, Position, Result};
use halyard_protocol::history::RoomsOf;
use halyard_protocol::{
    accounts::{
        CreateAccount, DescribeAccounts, Devices, NewAccount, ReadCredentials, SetPassword,
    },
    backing::{EndBacking, RemoveLink},
    bridges::ReadRegistry,
    sign_on::{EndBridgedSessions, ExternalId, FindBridgedSessions, GotBy},
};
use ruma::{OwnedRoomOrAliasId, OwnedUserId, UserId};

use crate::{addresses, passwords};

const SHORTEST_PASSWORD: usize = 8;
const ENDED_AT_ONCE: usize = 32;

/// For a password that is chosen for somebody else.
pub async fn hash_password(password: String) -> Result<String> {
    if password.chars().count() < SHORTEST_PASSWORD {
        let cause = format!("The password needs at least {SHORTEST_PASSWORD} characters");
        return Err(Error::refused(400, "M_WEAK_PASSWORD", cause));
    }
    passwords::hash(password).await
}

pub async fn create_account(
    cluster: &Cluster,
    user: OwnedUserId,
    password: String,
    is_for_owner: bool,
    default_rooms: &[OwnedRoomOrAliasId],
) -> Result<()> {
    let password_hash = Some(hash_password(password).await?);
    let create = CreateAccount { user: user.clone(), password_hash, login: None };
    if is_for_owner {
        return crate::create_person(cluster, NewAccount::ForOwner(create), default_rooms).await;
    }
    LostNames::among(cluster, vec![user.clone()]).await?.refuse(&user)?;
    crate::create_person(cluster, NewAccount::Own(create), default_rooms).await
}

/// Names that have no account, and have joined a room that is still here.
pub struct LostNames(BTreeSet<OwnedUserId>);

impl LostNames {
    pub async fn among(cluster: &Cluster, users: Vec<OwnedUserId>) -> Result<Self> {
        let (log, mut lost) = (cluster.frontier().await?, BTreeSet::new());
        if !log.may_have_lost_after(Position(0)) {
            return Ok(Self(lost));
        }
        let accounts = cluster.read_each(&log, users.clone(), DescribeAccounts).await?;
        let free = users.into_iter().zip(accounts).filter(|(_, account)| account.is_none());
        let free = Vec::from_iter(free.map(|(user, _)| user));
        for rooms in cluster.read_all(&log, RoomsOf::uncounted(free.clone())).await? {
            let known = free.iter().zip(rooms).filter(|(_, rooms)| crate::has_ever_joined(rooms));
            lost.extend(known.map(|(user, _)| user.clone()));
        }
        Ok(Self(lost))
    }

    pub fn refuse(&self, user: &UserId) -> Result<()> {
        if self.0.contains(user) {
            return Err(Error::forbidden(format!(
                "{user} was lost, but has rooms. `halyard admin accounts create --lost` gives it back \
                 to its owner"
            )));
        }
        Ok(())
    }
}

/// For a server with a provider or a directory, before a reset.
pub async fn require_own_password(cluster: &Cluster, user: &UserId) -> Result<()> {
    let found =
        cluster.read(&*cluster.frontier().await?, ReadCredentials { user: user.into() }).await?;
    if found.is_some_and(|it| it.password_hash.is_none() && !it.deactivated) {
        return Err(Error::forbidden(format!(
            "{user} has no password here. With one, removing them from the directory or the provider \
             would not keep them out. `halyard admin accounts reset-password --own` gives one anyway"
        )));
    }
    Ok(())
}

/// Also logs out all of the user's devices, and removes their email addresses.
pub async fn reset_password(cluster: &Cluster, user: OwnedUserId, password: String) -> Result<()> {
    let password_hash = hash_password(password).await?;
    let set = SetPassword { user, checked: None, password_hash, log_out: Devices::All };
    addresses::set_password(cluster, set, None).await
}

/// Also ends all of the user's sessions: first, so that a repeat still finds the link, and again for a
/// login that came in between.
pub async fn unlink(cluster: &Cluster, id: ExternalId, user: OwnedUserId) -> Result<()> {
    let end = EndBacking { user: user.clone() };
    cluster.write(end.clone()).await?;
    cluster.write(RemoveLink { id, user }).await?;
    cluster.write(end).await
}

/// Ends each token that the bridge has got for these users, by a login or a registration. One partition's
/// failure stops no other.
pub async fn end_sessions_of_bridge(
    cluster: &Cluster,
    id: &str,
    is_meant: impl Fn(&UserId) -> bool,
) -> Result<()> {
    end_sessions(cluster, &GotBy::Bridge(Life::of_bridge(id)), is_meant).await
}

/// Ends each token of these users that does not say who got it.
pub async fn end_old_sessions(cluster: &Cluster, is_meant: impl Fn(&UserId) -> bool) -> Result<()> {
    let registry = cluster.read(&*cluster.frontier().await?, ReadRegistry).await?;
    let known = registry.all().map(|it| Life::of_bridge(&it.id)).chain([Life::OF_NO_BRIDGE]);
    end_sessions(cluster, &GotBy::NoneOf(known.collect()), is_meant).await
}

/// `is_meant` is asked once about each user who has such a token.
async fn end_sessions(
    cluster: &Cluster,
    bridge: &GotBy,
    is_meant: impl Fn(&UserId) -> bool,
) -> Result<()> {
    let (log, is_meant) = (&*cluster.frontier().await?, &is_meant);
    let go_through = |partition| async move {
        let mut next = Some(None);
        while let Some(after) = next {
            let find = FindBridgedSessions { bridge: bridge.clone(), after };
            let (mut users, last) = cluster.read_partition(log, partition, find).await?;
            users.retain(|user| is_meant(user));
            for some in users.chunks(ENDED_AT_ONCE) {
                let end = |user| cluster.write(EndBridgedSessions { user, bridge: bridge.clone() });
                try_join_all(some.iter().cloned().map(end)).await?;
            }
            next = last.map(Some);
        }
        Ok(())
    };
    join_all(log.map.partition_ids().map(go_through)).await.into_iter().collect()
}
