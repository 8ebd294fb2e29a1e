//! [`GET /notifications`](https://spec.matrix.org/v1.16/client-server-api/#listing-notifications).
//!
//! It lists what counts or has counted as unread, by the user's push rules of today. Each partition on
//! which they have rooms gives its newest, and the newest of all those are read as `/event` reads them.

use std::{cmp::Reverse, collections::BTreeMap};

use futures::future::try_join_all;
use halyard_answer::{PageToken, Settings};
use halyard_budget::charge;
use halyard_http::{ApiResult, Client, Ctx, JsonReply, Repeatable};
use halyard_model::{
    Cursor, Error, Frontier, Json, Membership, PartitionId, Result, Urgency, object,
};
use halyard_protocol::{
    accounts::LoadAccounts,
    history::MemberRoom,
    notifications::{ListNotifications, Notified},
};
use halyard_rules::{Effort, PUSH_RULES, PushRules, Subject, display_name};
use postcard::experimental::serialized_size;
use ruma::{OwnedRoomId, UserId, api::client::push::get_notifications::v3::Request, serde::Raw};
use serde::Serialize;

use crate::{
    reader::{IgnoreList, Reader},
    threads::Bundles,
};

const DEFAULT_LIMIT: u32 = 50;
const LARGEST_LIMIT: u32 = 100;
/// Of the rules in one query, unless one room's have more. Each has the whole ignore list when it is sent.
const RULES_A_QUERY_BYTES: usize = 256 << 10;

#[derive(Serialize)]
pub struct Response {
    notifications: Vec<Notification>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_token: Option<String>,
}

#[derive(Serialize)]
struct Notification {
    actions: Raw<()>,
    event: Raw<()>,
    read: bool,
    room_id: OwnedRoomId,
    ts: u64,
}

pub async fn list(
    ctx: Ctx,
    request: Repeatable<Client<Request>>,
) -> ApiResult<JsonReply<Response>> {
    let Repeatable(life, Client { user, device, body, .. }) = request;
    let limit = body.limit.map_or(DEFAULT_LIMIT, |it| it.try_into().unwrap_or(LARGEST_LIMIT));
    let only_highlights = match body.only.as_deref() {
        None | Some("") => false,
        Some("highlight") => true,
        Some(_) => return Err(Error::invalid_param("`only` can only be highlight").into()),
    };
    if limit == 0 {
        return Err(Error::invalid_param("`limit` must be at least 1").into());
    }
    let (limit, rooms) = (limit.min(LARGEST_LIMIT), ctx.worker.rooms_of(&user).await?);
    let (frontier, tokens) = (&ctx.feed.current(), ctx.worker.tokens());
    let before = match body.from.filter(|token| !token.is_empty()) {
        Some(token) => tokens.parse_page(&token, frontier)?.upper_bound(),
        None => Cursor::end_of(frontier.position),
    };
    let (settings, rules) = rules_of(&ctx, frontier, &user).await?;
    let (user, device) = (&user, &device);
    let query = ListNotifications {
        user: user.clone(),
        rooms: vec![],
        before,
        only_highlights,
        limit: limit + 1,
    };
    let lists = in_queries(query, frontier, rooms, &settings).await?.into_iter();
    let lists =
        lists.map(|(partition, query)| ctx.cluster.read_partition(frontier, partition, query));
    let mut found = Vec::from_iter(try_join_all(lists).await?.into_iter().flatten());
    found.sort_unstable_by_key(|it| Reverse(it.entry.cursor));
    let has_more = found.len() > limit as usize;
    found.truncate(limit as usize);
    let last = found.last().filter(|_| has_more);
    let next_token = last.map(|it| tokens.print_page(PageToken::before(it.entry.cursor), frontier));

    let mut by_room = BTreeMap::<_, Vec<_>>::new();
    found.into_iter().for_each(|it| by_room.entry(it.room.clone()).or_default().push(it));
    let ignored = IgnoreList::default();
    let shown = by_room.into_iter().map(|(room, found)| async {
        let reader = Reader::open(ctx.clone(), room, user.clone()).await?;
        show(reader.on_device(device, life).sharing(&ignored), &rules, found).await
    });
    let mut shown = Vec::from_iter(try_join_all(shown).await?.into_iter().flatten());
    shown.sort_unstable_by_key(|(cursor, _)| Reverse(*cursor));
    let notifications = shown.into_iter().map(|(_, notification)| notification).collect();
    Ok(JsonReply(Response { notifications, next_token }))
}

async fn rules_of(ctx: &Ctx, frontier: &Frontier, user: &UserId) -> Result<(Settings, PushRules)> {
    let query = LoadAccounts { users: vec![user.into()] };
    let partition = frontier.map.partition_of(user.as_str());
    let accounts = ctx.cluster.read_partition(frontier, partition, query).await?;
    let written = Vec::from_iter(accounts.into_iter().flatten().flat_map(|it| it.settings));
    let mut settings = Settings::default();
    written.iter().for_each(|data| settings.take_in(user, data));
    let rules = written.iter().find(|data| data.kind == PUSH_RULES).map(|data| &data.content);
    Ok((settings, PushRules::parse(user, rules)))
}

/// Copies of `query` that share out the joined rooms. Most partitions get one.
async fn in_queries(
    query: ListNotifications,
    frontier: &Frontier,
    rooms: Vec<MemberRoom>,
    settings: &Settings,
) -> Result<Vec<(PartitionId, ListNotifications)>> {
    let mut by_partition = BTreeMap::<_, Vec<(_, Vec<_>)>>::new();
    for room in rooms.into_iter().filter(|it| it.membership() == Some(Membership::Join)) {
        let (rules, room) = (settings.counting_rules(&room.room), room.room);
        let groups = by_partition.entry(frontier.map.partition_of(room.as_str())).or_default();
        if let Some((_, alike)) = groups.iter_mut().find(|(known, _)| *known == rules) {
            alike.push(room);
        } else {
            charge(rules.as_ref().map_or(0, |it| size_of_val(&it.rules[..]))).await?;
            groups.push((rules, vec![room]));
        }
    }
    let (mut queries, mut ignored_bytes) = (Vec::<(_, ListNotifications)>::new(), None);
    for (partition, groups) in by_partition {
        let mut room_left = None::<usize>;
        for group in groups {
            let bytes = group.0.as_ref().map_or(0, |it| {
                let ignored = || serialized_size(&it.ignored).unwrap_or_default();
                *ignored_bytes.get_or_insert_with(ignored) + size_of_val(&it.rules[..])
            });
            room_left = room_left.and_then(|left| left.checked_sub(bytes)).or_else(|| {
                queries.push((partition, query.clone()));
                Some(RULES_A_QUERY_BYTES.saturating_sub(bytes))
            });
            queries.last_mut().expect("one has been begun").1.rooms.push(group);
        }
    }
    Ok(queries)
}

/// All are of the reader's room.
async fn show(
    reader: Reader,
    rules: &PushRules,
    found: Vec<Notified>,
) -> Result<Vec<(Cursor, Notification)>> {
    let entries = Vec::from_iter(found.iter().map(|it| it.entry.clone()));
    let (bundles, mut shown) = (Bundles::read(&reader, &entries).await?, Vec::new());
    for notified in found {
        let Notified { entry, is_read, .. } = &notified;
        let event = &entry.event.event;
        if event.unsigned.redacted_because.is_none() && reader.sees(entry).await? {
            let notification = Notification {
                actions: Raw::from(&actions(&reader.user, rules, &notified)),
                event: bundles.render(entry),
                read: *is_read,
                room_id: notified.room.clone(),
                ts: event.origin_server_ts,
            };
            shown.push((entry.cursor, notification));
        }
    }
    Ok(shown)
}

/// Those of the rule that the event meets. A rule that needs the room's state or much time is not found
/// again here, and stands as the least that gives the store's verdict.
fn actions(user: &UserId, rules: &PushRules, notified: &Notified) -> Json {
    let Notified { room, entry, joined, is_highlight, .. } = notified;
    let (effort, no_state) = (Effort::brief(), |_: &str| None);
    let mut subject = Subject::new(&entry.event.event, room, *joined, &no_state, &effort);
    let actions = rules.actions(&mut subject, &display_name(user, None));
    let counted = if *is_highlight { Urgency::Highlight } else { Urgency::Notify };
    match actions.filter(|it| it.urgency == counted && !effort.has_run_out()) {
        Some(actions) => actions.listed.clone(),
        None if *is_highlight => {
            Json::array([Json::of("notify"), object! { "set_tweak": "highlight" }])
        }
        None => Json::of(&["notify"]),
    }
}
