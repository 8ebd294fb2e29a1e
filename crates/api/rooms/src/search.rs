//! The [search of messages](https://spec.matrix.org/v1.16/client-server-api/#server-side-search).
//!
//! Each partition on which the user has rooms finds its best events. The best of all those are then read
//! as `/context` reads them. If any partition gives no answer, neither does the search.

mod request;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use halyard_answer::PageToken;
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Repeatable, Routes, endpoint, parameters};
use halyard_model::{Error, Event, Membership, Result};
use halyard_protocol::{
    history::{Entry, MemberRoom},
    search::{Found, Hit, SearchRooms},
};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, UserId, serde::Raw};
use serde::Serialize;
use serde_json::{Value, json};

use self::request::{Around, Batch, Criteria, Grouping};
use crate::{
    gaps::Holes,
    page_state::{self, Extent},
    paging::Walk,
    reader::{IgnoreList, Reader, Select, ignored_by},
    threads::Bundles,
};

/// How many results, or rooms' states, one search reads at a time.
const READ_AT_ONCE: usize = 10;

// `ruma`'s request cannot tell an `event_context` with the defaults from none.
endpoint!(Search: POST "/_matrix/client/v3/search");

pub fn routes() -> Routes {
    Routes::new().ruma(search).ruma_at("/_matrix/client/r0/search", search)
}

#[derive(Serialize)]
struct Response {
    search_categories: BTreeMap<&'static str, RoomEvents>,
}

#[derive(Serialize)]
struct RoomEvents {
    count: u64,
    highlights: BTreeSet<String>,
    results: Vec<Shown>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_batch: Option<String>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    groups: BTreeMap<Grouping, BTreeMap<String, Group>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<BTreeMap<OwnedRoomId, Vec<Raw<()>>>>,
}

#[derive(Serialize)]
struct Shown {
    rank: f64,
    result: Raw<()>,
    #[serde(skip_serializing_if = "Option::is_none")]
    context: Option<Context>,
    #[serde(skip)]
    hit: Hit,
    #[serde(skip)]
    sender: OwnedUserId,
}

#[derive(Serialize)]
struct Context {
    start: String,
    end: String,
    events_before: Vec<Raw<()>>,
    events_after: Vec<Raw<()>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    profile_info: Option<BTreeMap<String, Value>>,
}

#[derive(Serialize)]
struct Group {
    order: usize,
    results: Vec<OwnedEventId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_batch: Option<String>,
}

async fn search(ctx: Ctx, request: Repeatable<Client<Search>>) -> ApiResult<JsonReply<Response>> {
    let Repeatable(life, Client { user, device, body: Search(request), .. }) = request;
    let batch = parameters(&request.uri, "next_batch").find(|it| !it.is_empty());
    let Some(criteria) = Criteria::parse(request.json()?, batch.as_deref())? else {
        return Ok(JsonReply(Response { search_categories: BTreeMap::new() }));
    };
    let Found { mut hits, count } = find(&ctx, &user, &criteria).await?;
    let has_more = hits.len() > criteria.limit;
    hits.truncate(criteria.limit);
    let end = hits.last().filter(|_| has_more).map(|last| last.precedence);

    let rooms = BTreeSet::from_iter(hits.iter().map(|hit| hit.room.clone()));
    let ignored = IgnoreList::default();
    let open = async |room: OwnedRoomId| {
        let reader = Reader::open(ctx.clone(), room.clone(), user.clone()).await?;
        Ok::<_, Error>((room, reader.on_device(&device, life).sharing(&ignored)))
    };
    let readers = BTreeMap::from_iter(try_join_all(rooms.into_iter().map(open)).await?);
    let shown = hits.into_iter().map(|hit| show(readers[&hit.room].clone(), hit, criteria.around));
    let shown: Vec<_> =
        stream::iter(Vec::from_iter(shown)).buffered(READ_AT_ONCE).try_collect().await?;
    let results = Vec::from_iter(shown.into_iter().flatten());
    let state = match criteria.includes_state {
        true => Some(states(&readers, &results).await?),
        false => None,
    };
    let next_batch = |group| Some(Batch { below: end?, group }.print());
    let group = |by: &Grouping| (*by, groups(&results, *by, |name| next_batch(Some((*by, name)))));
    let events = RoomEvents {
        count,
        highlights: results.iter().flat_map(|it| it.hit.highlights.clone()).collect(),
        next_batch: next_batch(criteria.group.clone()),
        groups: criteria.groupings.iter().map(group).collect(),
        state,
        results,
    };
    Ok(JsonReply(Response { search_categories: [("room_events", events)].into() }))
}

/// With one more hit than a page holds, if there is one.
async fn find(ctx: &Ctx, user: &UserId, criteria: &Criteria) -> Result<Found> {
    // Rooms that are named need no other partition.
    let mut rooms = match criteria.filter.rooms.clone() {
        Some(rooms) => rooms,
        None => {
            let all = ctx.worker.rooms_of(user).await?.into_iter();
            let has_joined = |it: &MemberRoom| {
                it.memberships.iter().any(|own| own.value == Some(Membership::Join))
            };
            all.filter(|it| has_joined(it) && !it.forgotten && !it.latest.value.encrypted)
                .map(|it| it.room)
                .collect()
        }
    };
    let not_rooms = BTreeSet::from_iter(&criteria.filter.not_rooms);
    rooms.retain(|room| !not_rooms.contains(room));
    let frontier = ctx.feed.current();
    let wanted = criteria.wanted(ignored_by(ctx, &frontier, user).await?).await;
    let mut by_partition = BTreeMap::<_, Vec<_>>::new();
    for room in rooms {
        by_partition.entry(frontier.map.partition_of(room.as_str())).or_default().push(room);
    }
    let searches = by_partition.into_iter().map(|(partition, rooms)| {
        let query = SearchRooms { user: user.into(), rooms, wanted: wanted.clone() };
        ctx.cluster.read_partition(&frontier, partition, query)
    });
    let mut all = Found::default();
    for Found { hits, count } in try_join_all(searches).await? {
        all.hits.extend(hits);
        all.count += count;
    }
    all.hits.sort_unstable_by_key(|hit| Reverse(hit.precedence));
    Ok(all)
}

/// `None` if it has been hidden, redacted or purged since it was found.
async fn show(mut reader: Reader, hit: Hit, around: Option<Around>) -> Result<Option<Shown>> {
    let entry = match reader.event(&hit.event).await {
        Err(Error::Refused { status: 404, .. }) => return Ok(None),
        entry => entry?,
    };
    let Event { sender, unsigned, .. } = &*entry.event.event;
    if entry.erased.is_some() || unsigned.redacted_because.is_some() {
        return Ok(None);
    }
    let (result, context) = match around {
        Some(around) => {
            let (result, context) = in_context(&mut reader, &entry, around).await?;
            (result, Some(context))
        }
        None => (Bundles::read(&reader, std::slice::from_ref(&entry)).await?.render(&entry), None),
    };
    let rank = f64::from(hit.precedence.rank) / 1000.0;
    Ok(Some(Shown { rank, result, context, hit, sender: sender.clone() }))
}

async fn in_context(
    reader: &mut Reader,
    centre: &Entry,
    around: Around,
) -> Result<(Raw<()>, Context)> {
    let (limits, everything) = ([around.before_limit, around.after_limit], <_>::default());
    let [earlier, later] =
        Walk::around(reader, centre.cursor, limits, &everything, Holes::EndIt).await?;
    let all = [std::slice::from_ref(centre), &earlier.entries, &later.entries].concat();
    let members = async {
        match around.include_profile {
            true => page_state::read(reader, &all, Extent::Senders).await.map(Some),
            false => Ok(None),
        }
    };
    let (bundles, members) = futures::try_join!(Bundles::read(reader, &all), members)?;
    let print = |token: PageToken| reader.print_token(token);
    let context = Context {
        start: print(earlier.end),
        end: print(later.end),
        events_before: bundles.render_all(&earlier.entries),
        events_after: bundles.render_all(&later.entries),
        profile_info: members.map(|members| members.iter().filter_map(|it| profile(it)).collect()),
    };
    Ok((bundles.render(centre), context))
}

fn profile(member: &Event) -> Option<(String, Value)> {
    let content: Value = member.content.parse().ok()?;
    let fields = ["displayname", "avatar_url"].map(|name| Some((name, content[name].as_str()?)));
    Some((member.state_key.clone()?, json!(BTreeMap::from_iter(fields.into_iter().flatten()))))
}

async fn states(
    readers: &BTreeMap<OwnedRoomId, Reader>,
    results: &[Shown],
) -> Result<BTreeMap<OwnedRoomId, Vec<Raw<()>>>> {
    let mut states = BTreeMap::new();
    for room in BTreeSet::from_iter(results.iter().map(|it| &it.hit.room)) {
        let (reader, state) = (&readers[room], readers[room].state(None, Select::All).await?);
        states.insert(room.clone(), state.iter().map(|event| reader.render(event)).collect());
    }
    Ok(states)
}

fn groups(
    results: &[Shown],
    by: Grouping,
    next_batch: impl Fn(String) -> Option<String>,
) -> BTreeMap<String, Group> {
    let mut groups = BTreeMap::new();
    for Shown { hit, sender, .. } in results {
        let name = match by {
            Grouping::RoomId => hit.room.to_string(),
            Grouping::Sender => sender.to_string(),
        };
        let order = groups.len() + 1;
        let new = |name: &String| Group {
            order,
            results: Vec::new(),
            next_batch: next_batch(name.clone()),
        };
        groups.entry(name).or_insert_with_key(new).results.push(hit.event.clone());
    }
    groups
}
