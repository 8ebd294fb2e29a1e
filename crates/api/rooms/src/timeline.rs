//! Reading a room's timeline: `/messages`, `/event`, `/context` and relations.

use std::sync::Arc;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use halyard_answer::{EventFilter, PageToken};
use halyard_federation::ask_authors;
use halyard_http::{
    ApiResult, Client, Ctx, Extract, Incoming, Listed, MaybeStreamed, Repeatable, Routes, Services,
    SpeltOut, unless_large, whole_or_deferred,
};
use halyard_model::{Cursor, Event, Json, Position, Result};
use halyard_protocol::history::{Entry, RECURSION_DEPTH};
use ruma::{
    UInt,
    api::{
        Direction,
        client::{
            context::get_context::v3 as context,
            filter::RoomEventFilter,
            message::get_message_events::v3 as messages,
            relations::{
                get_relating_events::v1 as related,
                get_relating_events_with_rel_type::v1 as by_rel,
                get_relating_events_with_rel_type_and_event_type::v1 as by_rel_and_type,
            },
            room::get_room_event::v3 as event,
        },
    },
    serde::Raw,
};

use crate::{
    as_written::AsWritten,
    gaps::Holes,
    long_lists,
    page_state::{self, Extent},
    paging::{LARGEST_PAGE, Relation, Walk, Walked},
    reader::Reader,
    threads::Bundles,
};

const DEFAULT_RELATIONS: u32 = 50;

pub fn routes() -> Routes {
    Routes::new()
        .ruma(messages)
        .ruma(event)
        .ruma(context)
        .ruma(related)
        .ruma(related_by_rel)
        .ruma(related_by_rel_and_type)
}

async fn messages(
    ctx: Ctx,
    request: Repeatable<Client<messages::Request>>,
) -> ApiResult<messages::Response> {
    let Repeatable(life, Client { user, device, body, .. }) = request;
    let mut reader = Reader::open(ctx, body.room_id, user).await?.on_device(&device, life);
    let limit = page_size(body.filter.limit.map_or(body.limit, |limit| limit.min(body.limit)));
    let (from, to) = (body.from.as_deref(), body.to.as_deref());
    let mut walk = walk(&reader, from, to, body.dir, limit, &body.filter).await?;
    let mut walked = walk.run_filling(&mut reader).await?;
    if reader.is_joined() && !walked.unreadable.is_empty() {
        let events = std::mem::take(&mut walked.unreadable);
        let asked = ask_authors(&reader.ctx, &reader.room, &reader.user, events).await;
        if asked.inspect_err(|error| tracing::debug!(%error, "no author was asked")) == Ok(true) {
            reader.refresh().await?;
            walked = walk.run(&reader).await?;
        }
    }

    let mut response = messages::Response::new();
    response.start = body
        .from
        .clone()
        .filter(|from| !from.is_empty())
        .unwrap_or_else(|| reader.print_token(walk.from));
    response.chunk = render(&reader, &mut walked).await?;
    // Some clients page until they get no events, and start again if such a page has no `end`.
    let has_end = walked.more || !walked.entries.is_empty();
    response.end = has_end.then(|| reader.print_token(walked.end));
    if !body.filter.lazy_load_options.is_disabled() {
        let members = page_state::read(&reader, &walked.entries, Extent::Senders).await?;
        response.state = members.iter().map(|member| reader.render(member)).collect();
    }
    Ok(response)
}

async fn event(
    ctx: Ctx,
    request: Repeatable<Client<event::Request>>,
) -> ApiResult<event::Response> {
    let Repeatable(life, Client { user, device, body, .. }) = request;
    let mut reader = Reader::open(ctx, body.room_id, user).await?.on_device(&device, life);
    if let Some(invite) = reader.own_invite(&body.event_id).await? {
        return Ok(event::Response::new(reader.render(&invite)));
    }
    let entry = reader.fetch_event(&body.event_id).await?;
    Ok(event::Response::new(render_one(&reader, &entry).await?))
}

async fn context(
    ctx: Ctx,
    request: Repeatable<Client<context::Request>>,
) -> ApiResult<Listed<SpeltOut<context::Response>>> {
    let Repeatable(life, Client { user, device, body, .. }) = request;
    let mut reader = Reader::open(ctx, body.room_id, user).await?.on_device(&device, life);
    reader.reach().await?;
    let centre = reader.fetch_event(&body.event_id).await?;
    let limit = page_size(body.filter.limit.map_or(body.limit, |limit| limit.min(body.limit)));
    let limits = [limit / 2, limit - limit / 2];
    let [mut earlier, mut later] =
        Walk::around(&mut reader, centre.cursor, limits, &body.filter, Holes::AreFilled).await?;

    let mut response = context::Response::new();
    (response.events_before, response.event, response.events_after) = futures::try_join!(
        render(&reader, &mut earlier),
        render_one(&reader, &centre).map_ok(Some),
        render(&reader, &mut later),
    )?;
    let shown = [&earlier.entries[..], std::slice::from_ref(&centre), &later.entries].concat();
    let is_lazy = !body.filter.lazy_load_options.is_disabled();
    let extent = if is_lazy { Extent::NonMembersAndSenders } else { Extent::All };
    response.start = Some(reader.print_token(earlier.end));
    response.end = Some(reader.print_token(later.end));
    let filter = EventFilter::from(body.filter.clone());
    let read = || page_state::read(&reader, &shown, extent);
    let (state, tag) = match page_state::position(&reader, &shown) {
        Some(at) => match unless_large(read()).await? {
            Some(state) => (state, None),
            None => {
                let senders = match is_lazy {
                    true => page_state::read(&reader, &shown, Extent::Senders).await?,
                    false => Vec::new(),
                };
                return Ok(context_in_pages(reader, response, filter, at, is_lazy, senders).await?);
            }
        },
        None => whole_or_deferred(read).await?,
    };
    let mut sieve = filter.sieve();
    for event in &state {
        if sieve.allows(&reader.room, event).await {
            response.state.push(reader.render(event));
        }
    }
    let response = SpeltOut(response, r#"{"events_before":[], "events_after":[], "state":[]}"#);
    Ok(Listed::Whole(MaybeStreamed(reader.ctx.clone(), tag, response)))
}

/// `response` with a state that is too large to be read at once. If `is_lazy`, `senders` are its only members.
async fn context_in_pages<R>(
    reader: Reader,
    response: context::Response,
    filter: EventFilter,
    at: Position,
    is_lazy: bool,
    senders: Vec<Arc<Event>>,
) -> Result<Listed<R>> {
    let context::Response { start, end, events_before, event, events_after, .. } = response;
    let head = format!(
        r#"{{"start":{},"end":{},"events_before":{},"event":{},"events_after":{},"state":["#,
        Json::of(&start).as_str(),
        Json::of(&end).as_str(),
        Json::of(&events_before).as_str(),
        Json::of(&event).as_str(),
        Json::of(&events_after).as_str(),
    );
    let render = |reader: &Reader, events: Vec<Arc<Event>>| {
        Vec::from_iter(events.into_iter().map(|event| (reader.render::<()>(&event), event)))
    };
    let (senders, sifting) = (render(&reader, senders), Arc::new((filter, reader.room.clone())));
    let pages = reader.state_in_pages(Some(at), [true, !is_lazy], move |reader, page| {
        render(reader, page.events)
    });
    let pages = stream::iter([Ok(senders)]).chain(pages.await?).and_then(move |page| {
        let sifting = sifting.clone();
        async move {
            let (mut sieve, mut kept) = (sifting.0.sieve(), Vec::new());
            for (rendered, event) in page {
                kept.extend(sieve.allows(&sifting.1, &event).await.then_some(rendered));
            }
            Ok(kept)
        }
    });
    Ok(long_lists::paged([head, "]}".into()], pages, |event| event.json().get().into()))
}

/// A request with the depth that its answer must name. `ruma` takes `recurse=false` for its absence.
struct Recursion<E>(Option<u8>, E);

impl<E: Extract> Extract for Recursion<E> {
    type Request = E::Request;

    async fn extract(services: &Services, incoming: Incoming) -> ApiResult<Self> {
        let mut parameters = incoming.request.uri().query().unwrap_or_default().split('&');
        let asked = parameters.find_map(|parameter| parameter.strip_prefix("recurse="));
        let depth = asked.map(|asked| if asked == "true" { RECURSION_DEPTH } else { 1 });
        Ok(Self(depth, E::extract(services, incoming).await?))
    }
}

/// The three relations endpoints differ only in how much of the relation their path names.
macro_rules! relations_endpoint {
    ($name:ident, $endpoint:ident) => {
        async fn $name(
            ctx: Ctx,
            Recursion(depth, request): Recursion<AsWritten<Repeatable<Client<$endpoint::Request>>>>,
        ) -> ApiResult<$endpoint::Response> {
            let AsWritten { path_args, request: Repeatable(life, request) } = request;
            let Client { user, device, body, .. } = request;
            let [rel_type, event_type] = [2, 3].map(|at| path_args.get(at).cloned());
            let mut reader = Reader::open(ctx, body.room_id, user).await?.on_device(&device, life);
            let parent_cursor = reader.fetch_event(&body.event_id).await?.cursor;
            let (from, to) = (body.from.as_deref(), body.to.as_deref());
            let limit = body.limit.map_or(DEFAULT_RELATIONS, page_size);
            let everything = RoomEventFilter::default();
            let mut walk = walk(&reader, from, to, body.dir, limit, &everything).await?;
            let (parent, recurses) = (body.event_id, body.recurse);
            walk.relation =
                Some(Relation { parent, parent_cursor, rel_type, event_type, recurses });
            let mut walked = walk.run_filling(&mut reader).await?;
            walked.entries.retain(|child| !reader.viewer().finds_erased(child));

            let mut response = $endpoint::Response::new(render(&reader, &mut walked).await?);
            response.next_batch = walked.more.then(|| reader.print_token(walked.end));
            response.prev_batch = body.from;
            response.recursion_depth = depth.map(Into::into);
            Ok(response)
        }
    };
}

relations_endpoint!(related, related);
relations_endpoint!(related_by_rel, by_rel);
relations_endpoint!(related_by_rel_and_type, by_rel_and_type);

async fn walk<'a>(
    reader: &Reader,
    from: Option<&str>,
    to: Option<&str>,
    direction: Direction,
    limit: u32,
    filter: &'a RoomEventFilter,
) -> Result<Walk<'a>> {
    let backwards = direction == Direction::Backward;
    let edge = if backwards { Cursor::end_of(reader.reach().await?) } else { Cursor::START };
    let from = reader.parse_token(from, backwards).await?.unwrap_or(PageToken::after(edge));
    Ok(Walk {
        from,
        to: reader.parse_token(to, !backwards).await?,
        backwards,
        limit,
        filter,
        relation: None,
        pause: None,
    })
}

fn page_size(asked: UInt) -> u32 {
    u32::try_from(asked).unwrap_or(LARGEST_PAGE).min(LARGEST_PAGE)
}

async fn render<T>(reader: &Reader, page: &mut Walked) -> Result<Vec<Raw<T>>> {
    Ok(Bundles::of_page(reader, page).await?.render_all(&page.entries))
}

async fn render_one<T>(reader: &Reader, entry: &Entry) -> Result<Raw<T>> {
    Ok(Bundles::read(reader, std::slice::from_ref(entry)).await?.render(entry))
}
