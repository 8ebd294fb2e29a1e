//! A space's rooms, depth first. Every page walks from the top, so any worker gives the next.
//!
//! Of the rooms that earlier pages passed, it looks up again only those that led to others.

use std::collections::{BTreeSet, HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use halyard_http::{ApiResult, Client, Ctx, Routes, Services, Signed};
use halyard_model::{Error, Hint, Part, Result};
use halyard_protocol::rooms::AdmitServer;
use ruma::{
    OwnedRoomId, OwnedServerName, RoomId,
    api::{
        client::space::{SpaceHierarchyRoomsChunk, get_hierarchy::v1 as client},
        federation::space::{SpaceHierarchyParentSummary, get_hierarchy::v1 as server},
    },
    room::RoomType,
};

use crate::summary::{Asker, Described, describe_elsewhere, describe_here};

const LARGEST_PAGE: usize = 100;
const MOST_ROOMS: usize = 1000;
/// A page ends once other servers have been asked about this many of its rooms.
const MOST_ASKED_ELSEWHERE: usize = 48;
const LOOKED_UP_AT_ONCE: usize = 16;
const CHILDREN_TOLD_TO_A_SERVER: usize = 50;
const LONGEST_ORDER: usize = 50;

pub fn routes() -> Routes {
    Routes::new().ruma(walk).ruma(answer_server)
}

struct Link {
    room: OwnedRoomId,
    via: Vec<OwnedServerName>,
    depth: u64,
}

/// Leaves a room only the child events that count, and returns those in the spec's order.
fn links(room: &mut Described, suggested_only: bool, depth: u64) -> Vec<Link> {
    let is_space = room.summary.room_type == Some(RoomType::Space);
    let parsed = room.children.drain(..).take(MOST_ROOMS).filter(|_| is_space).filter_map(|raw| {
        let event = Part::from(raw.json());
        let content = event.get("content");
        let room = OwnedRoomId::try_from(&*event.get("state_key").text()?).ok()?;
        let mut via = content.get("via").items().peekable();
        via.peek()?;
        let via = via.filter_map(|server| server.parse().ok()).collect();
        let order = content.get("order").text().map(String::from).filter(|order| {
            order.len() <= LONGEST_ORDER && order.bytes().all(|byte| (b' '..=b'~').contains(&byte))
        });
        let sent = event.get("origin_server_ts").parse::<u64>().ok();
        let rank = (order.is_none(), order, sent, room.clone());
        let link = Link { room, via, depth };
        (content.get("suggested").is_true() || !suggested_only).then_some((rank, (raw, link)))
    });
    let mut parsed: Vec<_> = parsed.collect();
    parsed.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    let links;
    (room.children, links) = parsed.into_iter().map(|(_, child)| child).unzip();
    links
}

/// How far earlier pages have come.
#[derive(Default)]
struct Bookmark {
    /// Counts hidden rooms too.
    passed: usize,
    /// Short hashes of the rooms that led to others.
    spaces: BTreeSet<u16>,
}

impl Bookmark {
    fn hash(room: &RoomId) -> u16 {
        Hint::of(room.as_str()).0 as u16
    }

    fn print(&self) -> String {
        let spaces = String::from_iter(self.spaces.iter().map(|hash| format!("_{hash:x}")));
        format!("{}{spaces}", self.passed)
    }

    fn parse(text: &str) -> Option<Self> {
        let (passed, spaces) = text.split_once('_')?;
        let spaces = spaces.split('_').map(|hash| u16::from_str_radix(hash, 16).ok());
        Some(Self { passed: passed.parse().ok()?, spaces: spaces.collect::<Option<_>>()? })
    }
}

struct Walk<'a> {
    services: &'a Services,
    asker: Asker<'a>,
    from: Bookmark,
    /// The next is last.
    ahead: Vec<Link>,
    seen: HashSet<OwnedRoomId>,
    /// `None` is a room that is unknown or hidden.
    looked_up: HashMap<OwnedRoomId, Option<Described>>,
    /// About this page's rooms.
    asked_elsewhere: usize,
    /// About the bookmark's spaces, which turned out to be none.
    asked_in_vain: usize,
}

enum Step {
    Room(Box<Described>, u64),
    /// The rest needs more of other servers than one page may ask.
    Pause,
    End,
}

impl Walk<'_> {
    fn is_catching_up(&self) -> bool {
        self.seen.len() < self.from.passed
    }

    fn must_look_up(&self, room: &RoomId) -> bool {
        !self.seen.contains(room)
            && !self.looked_up.contains_key(room)
            && (!self.is_catching_up() || self.from.spaces.contains(&Bookmark::hash(room)))
    }

    async fn next(&mut self) -> Result<Step> {
        while let Some(Link { room, depth, .. }) = self.ahead.last()
            && self.seen.len() < MOST_ROOMS
        {
            let (room, depth) = (room.clone(), *depth);
            if self.must_look_up(&room) {
                if self.asked_elsewhere >= MOST_ASKED_ELSEWHERE {
                    return Ok(Step::Pause);
                }
                self.look_ahead().await?;
            }
            self.ahead.pop();
            let found = self.looked_up.remove(&room).flatten();
            self.seen.insert(room);
            if let Some(found) = found {
                return Ok(Step::Room(found.into(), depth));
            }
        }
        Ok(Step::End)
    }

    async fn look_ahead(&mut self) -> Result<()> {
        let (services, asker) = (self.services, self.asker);
        let next = self.ahead.iter().rev().take(LOOKED_UP_AT_ONCE);
        let next = next.filter(|link| self.must_look_up(&link.room));
        let lookups = next.map(|Link { room, via, .. }| async move {
            let mut found = describe_here(services, room, true).await?;
            let asks = found.is_none();
            if asks {
                found = describe_elsewhere(services, room, via).await;
            }
            let is_visible = match &found {
                Some(found) => asker.may_see(services, &found.summary).await?,
                None => false,
            };
            Ok::<_, Error>((room.clone(), found.filter(|_| is_visible), asks))
        });
        for (room, found, asked) in try_join_all(Vec::from_iter(lookups)).await? {
            if !self.is_catching_up() {
                self.asked_elsewhere += usize::from(asked);
            } else if found.as_ref().is_none_or(|found| found.children.is_empty()) {
                self.asked_in_vain += usize::from(asked);
            }
            // Of two links to one room, only one may name a server that knows it.
            let known = self.looked_up.entry(room).or_default();
            *known = known.take().or(found);
        }
        if self.asked_in_vain > MOST_ASKED_ELSEWHERE {
            return Err(Error::invalid_param("The space has changed too much since `from`"));
        }
        Ok(())
    }
}

async fn walk(ctx: Ctx, request: Client<client::Request>) -> ApiResult<client::Response> {
    let Client { user, body, .. } = request;
    let limit = body.limit.and_then(|limit| usize::try_from(limit).ok()).unwrap_or(LARGEST_PAGE);
    if limit == 0 {
        return Err(Error::invalid_param("`limit` must be at least 1").into());
    }
    let deepest = body.max_depth.map_or(u64::MAX, Into::into);
    let settings = format!("{}_{deepest}_", body.suggested_only);
    let from = match body.from.as_deref().filter(|from| !from.is_empty()) {
        None => Bookmark::default(),
        Some(from) => {
            (from.strip_prefix(&settings).and_then(Bookmark::parse)).ok_or_else(|| {
                Error::invalid_param("`from` is not from a request with these settings")
            })?
        }
    };
    let via = Vec::from_iter(body.room_id.server_name().map(ToOwned::to_owned));
    let mut walk = Walk {
        services: &ctx,
        asker: Asker::User(&user),
        from,
        ahead: vec![Link { room: body.room_id, via, depth: 0 }],
        seen: HashSet::new(),
        looked_up: HashMap::new(),
        asked_elsewhere: 0,
        asked_in_vain: 0,
    };
    let (mut response, mut spaces) = (client::Response::new(), BTreeSet::new());
    let passed = loop {
        let (mut room, depth) = match walk.next().await? {
            Step::Room(..) if response.rooms.len() == limit.min(LARGEST_PAGE) => {
                break Some(walk.seen.len() - 1);
            }
            Step::Room(room, depth) => (*room, depth),
            Step::Pause => break Some(walk.seen.len()),
            Step::End => break None,
        };
        let children = links(&mut room, body.suggested_only, depth + 1);
        if depth == 0 || (depth < deepest && !children.is_empty()) {
            spaces.insert(Bookmark::hash(&room.summary.room_id));
        }
        walk.ahead.extend(children.into_iter().rev().filter(|_| depth < deepest));
        walk.ahead.drain(..walk.ahead.len().saturating_sub(MOST_ROOMS));
        if walk.seen.len() > walk.from.passed {
            response.rooms.push(SpaceHierarchyRoomsChunk::new(room.summary, room.children));
        }
    };
    if spaces.is_empty() {
        return Err(Error::forbidden("There is no such room that you may see").into());
    }
    response.next_batch = passed.map(|passed| settings + &Bookmark { passed, spaces }.print());
    Ok(response)
}

async fn answer_server(ctx: Ctx, request: Signed<server::Request>) -> ApiResult<server::Response> {
    let Signed { origin, body, .. } = request;
    let services: &Services = &ctx;
    let origin = &origin;
    let look_up = |room: OwnedRoomId, with_children| async move {
        let admitted = AdmitServer { room: room.clone(), server: origin.clone() };
        let is_admitted = match services.read(admitted).await {
            Err(error) if !error.is_refusal() => return Err(error),
            outcome => outcome.is_ok(),
        };
        let Some(found) = describe_here(services, &room, with_children).await? else {
            return Ok(None);
        };
        let is_visible =
            is_admitted && Asker::Server(origin).may_see(services, &found.summary).await?;
        Ok(Some((found, is_visible)))
    };
    let Some((mut room, true)) = look_up(body.room_id, true).await? else {
        return Err(Error::not_found("There is no such room that you may see").into());
    };
    let children = links(&mut room, body.suggested_only, 1).into_iter();
    let lookups: Vec<_> =
        children.take(CHILDREN_TOLD_TO_A_SERVER).map(|link| look_up(link.room, false)).collect();
    let found: Vec<_> = stream::iter(lookups).buffered(LOOKED_UP_AT_ONCE).try_collect().await?;
    let mut response =
        server::Response::new(SpaceHierarchyParentSummary::new(room.summary, room.children));
    for (child, is_visible) in found.into_iter().flatten() {
        match is_visible {
            true => response.children.push(child.summary),
            false => response.inaccessible_children.push(child.summary.room_id),
        }
    }
    Ok(response)
}
