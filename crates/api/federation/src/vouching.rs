//! Asks whether the unchecked bans, kicks and settings of a branch are in force on a server that could
//! have made them itself. They then hold here too, until their keys come.
//!
//! This comes before the branch is committed, since what follows a ban must not reach the banned.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use futures::{StreamExt, stream};
use halyard_http::Services;
use halyard_model::Result;
use halyard_protocol::unchecked::{Credit, ReadVouchers};
use itertools::Itertools;
use ruma::{
    OwnedEventId, OwnedUserId, RoomId, ServerName, api::federation::event::get_room_state_ids,
};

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
    let events = events.map(|it| &it.signed).filter(|it| !branch.vouched.contains_key(&it.id));
    let events = events.take(MAX_EVENTS).cloned().collect_vec();
    if events.is_empty() {
        return Ok(());
    }
    let ids = events.iter().map(|event| event.id.clone()).collect_vec();
    let mut by_server = BTreeMap::<_, HashMap<OwnedEventId, OwnedUserId>>::new();
    for (id, members) in
        ids.iter().zip(services.read(ReadVouchers { room: room.into(), events }).await?)
    {
        for member in members {
            let server = member.server_name().to_owned();
            by_server.entry((server != source, server)).or_default().insert(id.clone(), member);
        }
    }
    let mut open = HashSet::<_>::from_iter(by_server.values().flat_map(HashMap::keys).cloned());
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
        for id in answer.into_iter().flat_map(|answer| answer.pdu_ids) {
            if let Some(member) = by_server[&server].get(&id).filter(|_| open.remove(&id)) {
                branch.vouched.insert(id, Credit::Vouched(member.clone()));
            }
        }
    }
    Ok(())
}
