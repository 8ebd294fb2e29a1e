//! The search for people, among those who share a room with the searcher.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use halyard_http::{ApiResult, Client, Ctx};
use halyard_model::{Error, Event, Membership};
use halyard_protocol::finding::SearchMembers;
use ruma::api::client::user_directory::search_users::v3::{Request, Response, User};
use serde_json::Value;

const MOST_RESULTS: u32 = 100;
/// The smallest rooms are searched first, since they hold the people whom one knows.
const MOST_MEMBERS_SEARCHED: u32 = 20_000;
const LONGEST_TERM: usize = 255;

pub async fn search(ctx: Ctx, Client { user, body, .. }: Client<Request>) -> ApiResult<Response> {
    let term = search_term(&body.search_term)?;
    let limit = u32::try_from(body.limit).unwrap_or(MOST_RESULTS).min(MOST_RESULTS);
    let mut rooms = ctx.worker.rooms_of(&user).await?;
    rooms.retain(|room| room.membership() == Some(Membership::Join));
    rooms.sort_by_key(|room| room.latest.value.joined);

    let frontier = ctx.feed.current();
    let (mut by_partition, mut left) = (BTreeMap::<_, Vec<_>>::new(), MOST_MEMBERS_SEARCHED);
    let mut limited = false;
    for room in rooms {
        let most = room.latest.value.joined.min(left);
        limited |= most < room.latest.value.joined;
        left -= most;
        if most > 0 {
            let partition = frontier.map.partition_of(room.room.as_str());
            by_partition.entry(partition).or_default().push((room.room, most));
        }
    }
    let searches = by_partition.into_iter().map(|(partition, rooms)| {
        let query = SearchMembers { rooms, term: term.clone(), limit: limit + 1 };
        ctx.cluster.read_partition(&frontier, partition, query)
    });
    let found = try_join_all(searches).await?.concat();
    let found: BTreeMap<_, _> = found.iter().map(|join| (&join.sender, person(join))).collect();

    let mut results: Vec<_> = found.into_values().collect();
    results.sort_by_cached_key(|person| {
        let names = [person.user_id.localpart(), person.display_name.as_deref().unwrap_or("")];
        !names.iter().any(|name| name.to_lowercase().starts_with(term.trim_start_matches('@')))
    });
    limited |= results.len() > limit as usize;
    results.truncate(limit as usize);
    Ok(Response::new(results, limited))
}

/// As the stores compare it.
pub fn search_term(typed: &str) -> halyard_model::Result<String> {
    if typed.len() > LONGEST_TERM {
        return Err(Error::invalid_param(format!("A search has at most {LONGEST_TERM} bytes")));
    }
    Ok(typed.trim().to_lowercase())
}

fn person(join: &Event) -> User {
    let content: Value = join.content.parse().unwrap_or_default();
    let mut person = User::new(join.sender.clone());
    person.display_name = content["displayname"].as_str().map(Into::into);
    person.avatar_url = content["avatar_url"].as_str().map(Into::into);
    person
}
