//! Reports and takedowns.
//!
//! Most takedowns are one command. Those that take several steps are in the public modules, which need only
//! a handle on the cluster. `halyard admin` and `api`, which is Synapse's admin API, both call them.

#![recursion_limit = "256"]

mod api;
pub mod destinations;
pub mod export;
pub mod files;
pub mod redacting;
mod reporting;
pub mod servers;
pub mod tokens;
mod whois;

use futures::{StreamExt, TryStreamExt, stream};
use halyard_cluster::Cluster;
use halyard_http::Routes;
use halyard_media::Media;
use halyard_model::{Error, Json, Result};
use halyard_protocol::{
    Command, Owned, Query,
    accounts::{AccountFacts, DescribeAccounts},
    history::{MemberRoom, RoomsOf},
    listing::Ranked,
    oversight::{RankRooms, ReadRoomFacts, RoomFact},
};
use ruma::{OwnedRoomId, RoomId, UserId};

/// How many calls one task may have under way.
const AT_ONCE: usize = 32;

pub fn routes(media: &'static Media) -> Routes {
    reporting::routes().merge(whois::routes()).merge(api::routes(media))
}

/// Answers `query` as of everything committed before this call.
pub async fn read<Q: Query + Owned>(cluster: &Cluster, query: Q) -> Result<Q::Reply> {
    cluster.read(&*cluster.frontier().await?, query).await
}

async fn read_all<Q: Query>(cluster: &Cluster, query: Q) -> Result<Vec<Q::Reply>> {
    cluster.read_all(&*cluster.frontier().await?, query).await
}

async fn in_order<T>(calls: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(calls).buffered(AT_ONCE).try_collect().await
}

async fn write_all<C: Command>(cluster: &Cluster, commands: Vec<C>) -> Result<Vec<C::Reply>> {
    let writes = Vec::from_iter(commands.into_iter().map(|each| cluster.write(each)));
    in_order(writes).await
}

pub async fn account(cluster: &Cluster, user: &UserId) -> Result<AccountFacts> {
    let log = cluster.frontier().await?;
    let found = cluster.read_each(&log, vec![user.to_owned()], DescribeAccounts).await?.pop();
    found.flatten().ok_or_else(|| Error::not_found(format!("{user} has no account")))
}

/// Every room in which a user, who may be another server's, has had a membership.
async fn rooms_of(cluster: &Cluster, user: &UserId) -> Result<Vec<MemberRoom>> {
    let log = cluster.frontier().await?;
    let ask = |id| cluster.read_partition(&log, id, RoomsOf::uncounted(vec![user.into()]));
    let partitions = cluster.partitions_of_member(&log, user.as_str()).await;
    let mut rooms = in_order(partitions.into_iter().map(ask).collect()).await?.concat().concat();
    rooms.retain(|own| !own.is_withdrawn());
    Ok(rooms)
}

/// An object of `facts`.
pub async fn room(cluster: &Cluster, room: &RoomId, facts: &[RoomFact]) -> Result<Json> {
    let found = read(cluster, ReadRoomFacts { room: room.into(), facts: facts.into() }).await?;
    found.ok_or_else(|| Error::not_found(format!("This server does not know {room}")))
}

async fn room_facts(
    cluster: &Cluster,
    rooms: Vec<OwnedRoomId>,
    facts: &[RoomFact],
) -> Result<Vec<Option<Json>>> {
    let log = cluster.frontier().await?;
    let read = |room| cluster.read(&log, ReadRoomFacts { room, facts: facts.into() });
    in_order(Vec::from_iter(rooms.into_iter().map(read))).await
}

/// An object of `facts` for each room of the page, and how many rooms match in all.
pub async fn find_rooms(
    cluster: &Cluster,
    query: RankRooms,
    facts: &[RoomFact],
) -> Result<(Vec<Json>, usize)> {
    let window = query.window;
    let (page, total) = Ranked::merge(read_all(cluster, query).await?, window);
    Ok((room_facts(cluster, page, facts).await?.into_iter().flatten().collect(), total))
}
