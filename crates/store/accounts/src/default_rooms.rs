//! Joins a new account to the rooms that the operator has named.

use halyard_cluster::Cluster;
use halyard_model::{Error, Result};
use halyard_partition::{Builder, Job, Txn};
use halyard_protocol::{
    Viewer,
    accounts::{CreateNewcomer, Likeness, NewAccount, ResolveAlias},
    history::RoomOf,
    rooms::SendEvent,
};
use ruma::{OwnedRoomId, OwnedRoomOrAliasId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{accounts, profile_sync, sign_on, tables::ACCOUNTS};

#[derive(Clone, Serialize, Deserialize)]
struct JoinDefaultRoom(OwnedUserId, OwnedRoomOrAliasId);

impl Job for JoinDefaultRoom {
    const NAME: &'static str = "JoinDefaultRoom";
    /// So that a late one does not undo the user's own leave.
    const IS_STAMPED: bool = true;
    const RUNS_APART: bool = true;
    /// A room that is down keeps the user from no other.
    const RUNS_AHEAD: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder.command(create).job(|cluster, JoinDefaultRoom(user, room)| async move {
        let joined = join(&cluster, user.clone(), room.clone()).await;
        if let Some(error) = joined.as_ref().err().filter(|error| error.is_refusal()) {
            tracing::warn!(%user, %room, %error, "a newcomer could not join a default room");
        }
        joined
    });
}

fn create(txn: &mut Txn, CreateNewcomer { account, rooms }: CreateNewcomer) -> Result<()> {
    if txn.format() < account.since() {
        return Err(Error::unavailable("the partition has yet to reach the cluster's format"));
    }
    let user = account.user().to_owned();
    // A provider's login that is repeated finds its account.
    let is_new = !ACCOUNTS.contains(txn, &user);
    match account {
        NewAccount::Own(command) => accounts::create(txn, command)?,
        NewAccount::ForOwner(command) => accounts::create_for_owner(txn, command)?,
        NewAccount::ForProvider(command) => sign_on::create_account(txn, command)?,
    }
    for room in rooms.into_iter().filter(|_| is_new) {
        txn.enqueue(&JoinDefaultRoom(user.clone(), room));
    }
    Ok(())
}

pub async fn join(cluster: &Cluster, user: OwnedUserId, room: OwnedRoomOrAliasId) -> Result<()> {
    let log = cluster.frontier().await?;
    let room = match OwnedRoomId::try_from(room) {
        Ok(room) => room,
        Err(alias) => {
            let found = cluster.read(&log, ResolveAlias { alias }).await?;
            found.ok_or_else(|| Error::not_found("No room has that alias"))?.0
        }
    };
    let standing = cluster.read(&log, RoomOf { room: room.clone(), user: user.clone() }).await?;
    let memberships = standing.as_ref().map_or(&[][..], |it| &it.memberships);
    let has_joined = Viewer { user: &user, memberships }.first_join().is_some();
    match profile_sync::read(cluster, &log, vec![user.clone()]).await?.pop().map(|it| it.1.likeness)
    {
        Some(Likeness::Profile(profile)) if !has_joined => {
            let draft = profile_sync::member_draft(&user, profile_sync::joined_as(&profile.value));
            cluster.write(SendEvent::new(room, draft)).await.map(drop)
        }
        _ => Ok(()),
    }
}
