//! Asks whether the unchecked bans, kicks and settings of a branch are in force on a server that could
//! have made them itself. They then hold here too, until their keys come.
//!
//! This comes before the branch is committed, since what follows a ban must not reach the banned.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use futures::{StreamExt, stream};
use halyard_http::Services;
use halyard_model::Result;
use halyard_protocol::unchecked::ReadVouchers;
use itertools::Itertools;
use ruma::{OwnedEventId, RoomId, ServerName, api::federation::event::get_room_state_ids};

use crate::branch::Branch;

/// Another server's transaction waits for this.
const MAX_ASKING_TIME: Duration = Duration::from_secs(10);
const MAX_EVENTS: usize = 20_000;
const MAX_SERVERS: usize = 8;
const SERVERS_AT_ONCE: usize = 3;
/// The branch's newest events, and the children of restrictions that may have been replaced by then.
const PLACES_A_SERVER: usize = 4;

/// `source` gave the branch, so it is asked first if its word counts.
pub async fn seek_vouchers(
    services: &Services,
    room: &RoomId,
    source: &ServerName,
    branch: &mut Branch,
) -> Result<()> {
    let events = branch.unchecked().filter(|it| it.state_key.is_some());
    let events = events.map(|it| &it.signed).filter(|it| !branch.vouched.contains(&it.id));
    let events = events.take(MAX_EVENTS).cloned().collect_vec();
    if events.is_empty() {
        return Ok(());
    }
    let ids = events.iter().map(|event| event.id.clone()).collect_vec();
    let mut by_server = BTreeMap::<_, HashSet<OwnedEventId>>::new();
    for (id, servers) in
        ids.iter().zip(services.read(ReadVouchers { room: room.into(), events }).await?)
    {
        for server in servers {
            by_server.entry((server != source, server)).or_default().insert(id.clone());
        }
    }
    let mut open = HashSet::<_>::from_iter(by_server.values().flatten().cloned());
    let children = branch.events().filter(|it| it.prev_events.iter().any(|id| open.contains(id)));
    let children = children.map(|child| child.signed.id.clone());
    let places = branch.heads().into_iter().take(PLACES_A_SERVER / 2).chain(children);
    let servers = by_server.keys().take(MAX_SERVERS).cloned().collect_vec();
    let questions = places.unique().take(PLACES_A_SERVER).cartesian_product(servers).collect_vec();
    let answers = stream::iter(questions).map(|(place, server)| async move {
        let request = get_room_state_ids::v1::Request::new(place, room.into());
        (services.peers.send(&server.1, request).await, server)
    });
    let answers = answers.buffer_unordered(SERVERS_AT_ONCE);
    let mut answers = answers.take_until(tokio::time::sleep(MAX_ASKING_TIME)).boxed();
    while !open.is_empty()
        && let Some((answer, server)) = answers.next().await
    {
        let listed = answer.into_iter().flat_map(|answer| answer.pdu_ids);
        branch
            .vouched
            .extend(listed.filter(|id| by_server[&server].contains(id) && open.remove(id)));
    }
    Ok(())
}
