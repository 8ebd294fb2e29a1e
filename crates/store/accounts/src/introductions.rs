//! Tells a room's servers of the devices of local users who have joined it, or whom another server has invited.
//!
//! A server hears of a user's changes of keys only while they share a room, so whatever it cached in
//! an earlier one may be stale. It also misses those that come before we hear of its own join.

use std::collections::BTreeSet;

use halyard_cluster::Cluster;
use halyard_model::{Frontier, Json, Membership, Result};
use halyard_partition::{Builder, Job};
use halyard_protocol::{
    accounts::ReadKeys,
    history::{MemberRoom, ReadServers},
    outgoing::{QueueEdu, fetch_keys_again, previous_updates},
};
use ruma::{
    OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName, UInt, UserId,
    api::federation::transactions::edu::{DeviceListUpdateContent, Edu},
    serde::Raw,
};
use serde::{Deserialize, Serialize};

use crate::whereabouts::Whereabouts;

/// How many of a user's earlier rooms are searched for servers that need not be told.
const ROOMS_SEARCHED: usize = 32;
/// A job is never refused for its payer's quota, so a join may queue no more than a message could.
/// Servers are told to fetch a longer list.
const MOST_BYTES_SENT: usize = 64 << 10;
/// Besides the device's keys.
const BYTES_AN_UPDATE: usize = 512;
/// Said to be deleted when a user has no device left to speak of.
const NO_DEVICE: &str = "-";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IntroduceDevices {
    pub room: OwnedRoomId,
    pub users: Vec<OwnedUserId>,
}

impl Job for IntroduceDevices {
    const NAME: &'static str = "IntroduceDevices";
}

/// These users' keys changed while we did not know that `server` was in a room with them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResendDevices {
    pub server: OwnedServerName,
    pub users: BTreeSet<OwnedUserId>,
}

impl Job for ResendDevices {
    const NAME: &'static str = "ResendDevices";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder, us: &ServerName) {
    let us = us.to_owned();
    builder.job(move |cluster, job| introduce(Whereabouts { cluster, us: us.clone() }, job));
    builder.job(|cluster, ResendDevices { server, users }| async move {
        let frontier = cluster.frontier().await?;
        for user in users {
            send_devices(&cluster, &frontier, &user, async { Ok(vec![server.clone()]) }).await?;
        }
        Ok(())
    });
}

async fn introduce(finder: Whereabouts, job: IntroduceDevices) -> Result<()> {
    let cluster = &finder.cluster;
    let frontier = cluster.frontier().await?;
    for user in job.users {
        let destinations = new_servers(&finder, &frontier, &job.room, &user);
        send_devices(cluster, &frontier, &user, destinations).await?;
    }
    Ok(())
}

/// `destinations` is not worked out for a user who has never had keys.
async fn send_devices(
    cluster: &Cluster,
    frontier: &Frontier,
    user: &UserId,
    destinations: impl Future<Output = Result<Vec<OwnedServerName>>>,
) -> Result<()> {
    let partition = frontier.map.partition_of(user.as_str());
    let read = ReadKeys { users: vec![user.into()], with_names: false };
    let keys = cluster.read_partition(frontier, partition, read).await?.pop();
    let Some(keys) = keys.filter(|keys| keys.stream_id > 0 || !keys.devices.is_empty()) else {
        return Ok(());
    };
    let destinations = destinations.await?;
    if destinations.is_empty() {
        return Ok(());
    }
    let queue = |edu| {
        cluster.write(QueueEdu { owner: user.to_string(), destinations: destinations.clone(), edu })
    };
    let bytes = keys.devices.values().map(|identity| identity.as_str().len() + BYTES_AN_UPDATE);
    if bytes.sum::<usize>() > MOST_BYTES_SENT {
        return queue(fetch_keys_again(user.as_str(), keys.stream_id)).await;
    }
    let none = keys.devices.is_empty().then(|| (NO_DEVICE.into(), None));
    for (device, identity) in keys.devices.into_iter().map(|(id, it)| (id, Some(it))).chain(none) {
        let stream_id = UInt::new_saturating(keys.stream_id);
        let mut update = DeviceListUpdateContent::new(user.into(), device, stream_id);
        update.prev_id = previous_updates(keys.stream_id);
        update.deleted = identity.is_none().then_some(true);
        update.keys = identity.as_ref().map(Raw::from);
        queue(Json::of(&Edu::DeviceListUpdate(update))).await?;
    }
    Ok(())
}

/// Only rooms joined earlier count as shared, or two joins at once would each leave it to the other.
async fn new_servers(
    finder: &Whereabouts,
    frontier: &Frontier,
    room: &RoomId,
    user: &UserId,
) -> Result<Vec<OwnedServerName>> {
    let servers_of =
        |room: &RoomId| finder.cluster.read(frontier, ReadServers { room: room.into() });
    let mut rooms =
        finder.rooms_of(frontier, user, &[Membership::Join, Membership::Invite]).await?;
    rooms.retain(|it| it.room == room || it.membership() == Some(Membership::Join));
    rooms.sort_by_key(|room: &MemberRoom| room.memberships.last().map(|joined| joined.position));
    let Some(earlier) = rooms.iter().position(|joined| joined.room == room) else {
        return Ok(Vec::new());
    };
    let mut servers = BTreeSet::from_iter(servers_of(room).await?);
    servers.remove(&finder.us);
    for shared in rooms[..earlier].iter().rev().take(ROOMS_SEARCHED) {
        if servers.is_empty() {
            break;
        }
        for server in servers_of(&shared.room).await? {
            servers.remove(&server);
        }
    }
    Ok(servers.into_iter().collect())
}
