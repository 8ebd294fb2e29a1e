//! One device's long-poll loop: asks, fills gaps, and hands each response to its checks.

use std::{pin::Pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{json, value::RawValue};
use tokio::{
    sync::oneshot,
    time::{Instant, Sleep, sleep},
};

use super::{presence::Rhythm, world::World};
use crate::{
    Device,
    checks::{Carries, FILTERED_TYPE, Findings, Follower, Gaps, Promise, Role, Stream, Timing},
    client::{
        connection::{Answer, Connection, working_on},
        element_x::{self, RoomList},
        response::Response,
        sliding,
    },
    clock::{self, Micros, micros},
    escape,
    homeserver::{Failed, PATIENCE, Way, escaped, is_transient, pause_after_refusal, retry_pause},
    report::{Counter, Transfer},
    stamp::Stamp,
    text,
    workload::{ClientKind, Series},
};

const LONG_POLL: Duration = Duration::from_secs(30);
pub const INITIAL_LIMIT: u32 = 10;
const INCREMENTAL_LIMIT: u32 = 100;
/// How long a device keeps clear of a front that has failed it.
const BYPASS: Micros = 20_000_000;

pub fn sync_path(device: &Device, kind: ClientKind, limit: u32) -> String {
    let mut syncer = device.syncer(kind.dialect, kind.lazy).with_limit(limit);
    if kind.filtered {
        syncer.filter["room"]["timeline"]["not_types"] = json!([FILTERED_TYPE]);
    }
    syncer.path()
}

/// A device that is to poll, and what it is owed.
pub struct Seat {
    pub device: Device,
    pub kind: ClientKind,
    pub role: Role,
    pub inbox: Arc<Mutex<Stream>>,
    pub rooms: Vec<usize>,
    /// For each connection, unless the device begins with an initial sync.
    pub bookmarks: Vec<Bookmark>,
}

/// Where an initial sync has left a connection.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bookmark {
    since: Option<String>,
    list_width: usize,
}

impl Bookmark {
    /// A token of `/sync` does not depend on the filter, so no room need be read for it.
    pub async fn of_sync(device: &Device) -> Result<Self> {
        let path = format!("/sync?filter={}", escape(r#"{"room":{"rooms":[]}}"#));
        let token = text(&device.get(&path).await?, "next_batch")?;
        Ok(Self { since: Some(escape(&token)), list_width: 0 })
    }
}

impl Seat {
    fn room_list(&self, world: &World) -> RoomList {
        let busiest =
            |a: &&usize, b: &&usize| world.plan.busyness(**b).total_cmp(&world.plan.busyness(**a));
        // An exposed user may never have been in the room.
        let app = self.kind.element_x.filter(|_| self.role != Role::Exposed).unwrap_or_default();
        let rooms = self.rooms.iter().k_smallest_by(app.subscriptions, busiest);
        RoomList::new(rooms.map(|&room| world.rooms[room].id()))
    }
}

/// One connection.
pub struct Poller {
    world: Arc<World>,
    device: Device,
    kind: ClientKind,
    follower: Follower,
    connection: Option<Connection>,
    /// Where the connection leads.
    way: Option<Way>,
    bypasses_until: Micros,
    /// Pushed back for each request, which is cheaper than a new timer.
    deadline: Pin<Box<Sleep>>,
    path: String,
    room_list: Option<RoomList>,
    rhythm: Option<Rhythm>,
    /// Escaped, for `/sync`. Moves only once a response has been checked, so a poll can be dropped
    /// at any point.
    since: Option<String>,
}

impl Poller {
    /// Makes the first sync on each of the device's connections.
    pub async fn start_all(world: Arc<World>, seat: Seat) -> Result<Vec<Self>> {
        let start =
            |(nth, &carries)| Self::start(world.clone(), &seat, carries, seat.bookmarks.get(nth));
        let pollers = try_join_all(Carries::of(seat.kind).iter().enumerate().map(start)).await?;
        world.stats.local().count(Counter::Devices, 1);
        Ok(pollers)
    }

    async fn start(
        world: Arc<World>,
        seat: &Seat,
        carries: Carries,
        bookmark: Option<&Bookmark>,
    ) -> Result<Self> {
        let (device, kind) = (seat.device.clone(), seat.kind);
        let mut follower =
            Follower::new(&device.user_id, kind, seat.role, carries, seat.inbox.clone());
        for room in seat.rooms.iter().map(|&room| &world.rooms[room]) {
            follower.follow(room.id(), room.record.clone());
        }
        let room_list = (carries == Carries::Rooms).then(|| seat.room_list(&world));
        follower.is_partial = room_list.is_some();
        let path = sync_path(&device, kind, INITIAL_LIMIT);
        let deadline = Box::pin(sleep(PATIENCE));
        let (connection, way, since) = Default::default();
        let mut poller = Self {
            rhythm: Rhythm::of(&world.plan.workload),
            world,
            device,
            kind,
            follower,
            connection,
            way,
            bypasses_until: 0,
            deadline,
            path,
            room_list,
            since,
        };
        if let Some(Bookmark { since, list_width }) = bookmark {
            (poller.since, poller.follower.is_partial) = (since.clone(), false);
            poller.room_list.iter_mut().for_each(|list| list.widen(*list_width));
            ensure!(poller.sync(false).await? != Step::Refused, "a saved token was refused");
        }
        while poller.since.is_none() || poller.follower.is_partial {
            ensure!(poller.sync(false).await? != Step::Refused, "a growing list was refused");
        }
        poller.path = sync_path(&poller.device, kind, INCREMENTAL_LIMIT);
        Ok(poller)
    }

    pub fn into_bookmark(self) -> Bookmark {
        Bookmark { since: self.since, list_width: self.room_list.map_or(0, |list| list.width()) }
    }

    /// Polls until told to stop, then catches up and checks that nothing is missing.
    pub async fn follow(mut self, stop: oneshot::Receiver<()>) -> Result<()> {
        let polling = async {
            while self.sync(true).await? != Step::Refused {
                // Other responses that are ready come first, so that the next polls leave together.
                tokio::task::yield_now().await;
            }
            anyhow::Ok(())
        };
        tokio::select! {
            biased;
            refused = polling => return refused,
            _ = stop => {}
        }
        loop {
            match self.sync(false).await? {
                Step::MoreWaiting => {}
                Step::Refused => return Ok(()),
                Step::CaughtUp => break,
            }
        }
        let mut findings = Findings::default();
        self.follower.finish(&mut findings);
        let is_main = self.follower.carries() != Carries::Encryption;
        self.world.stats.local().count(Counter::ComparedDevices, is_main.into());
        self.report(findings);
        Ok(())
    }

    async fn sync(&mut self, is_long: bool) -> Result<Step> {
        let (answer, mut timing) = self.ask(is_long).await?;
        let body = std::str::from_utf8(&answer.body).context("a sync response is not UTF-8")?;
        if answer.status != 200 {
            let refusal =
                format!("{}: sync was refused with {}: {body}", self.device.user_id, answer.status);
            ensure!(self.since.is_some() && answer.status < 500, refusal);
            self.world.stats.violated(Promise::Monotonic.broken(refusal));
            return Ok(Step::Refused);
        }
        let is_initial = self.since.is_none() || self.follower.is_partial;
        if let Some(list) = self.room_list.as_mut().filter(|_| is_initial) {
            self.follower.is_partial = list.grow(body)?;
        }
        let slides = self.kind.dialect.slides();
        let reshape = || sliding::as_sync(self.kind.dialect, body, &self.device.user_id);
        let reshaped = if slides { Some(working_on(body.len(), reshape).await?) } else { None };
        let body = reshaped.as_deref().unwrap_or(body);
        let response: Response = working_on(body.len(), || serde_json::from_str(body))
            .await
            .context("malformed sync response")?;
        let mut gaps = Gaps::new();
        let counts_messages = self.follower.role() != Role::Exposed;
        if let Some(since) = self.since.as_ref().filter(|_| counts_messages && !is_initial) {
            let limited: Vec<_> =
                response.rooms().filter(|(_, _, room)| room.timeline.limited).collect();
            for (id, _, room) in limited {
                let from =
                    room.timeline.prev_batch.context("a limited timeline has no prev_batch")?;
                let from = serde_json::from_str(from.get())?;
                let to = if slides { escape(sliding::parts(since).0) } else { since.clone() };
                gaps.insert(id.to_owned(), Box::pin(fill_gap(&self.device, id, from, &to)).await?);
            }
        }
        if gaps.values().any(|stamps| !stamps.is_empty()) {
            timing.end = clock::now();
        }

        let mut findings = Findings::default();
        working_on(body.len(), || self.follower.observe(&response, &gaps, &timing, &mut findings))
            .await;
        match is_initial {
            true => self.time_initial(&timing),
            false => self.tally(&findings, &timing, &answer, gaps.len()),
        }
        if let Some(rhythm) = &mut self.rhythm {
            rhythm.observe(&response.presence.events, timing.end, &mut self.world.stats.local());
        }
        self.report(findings);
        let since = self.since.get_or_insert_default();
        since.clear();
        match slides {
            true => since.push_str(&response.next_batch),
            false => since.extend(escaped(&response.next_batch)),
        }
        Ok(if response.to_device.events.is_empty() { Step::CaughtUp } else { Step::MoreWaiting })
    }

    /// Asks until some node gives a definite answer.
    async fn ask(&mut self, mut is_long: bool) -> Result<(Answer, Timing)> {
        let first_asked = clock::now();
        let (mut broke_at, mut failures, mut refusals) = (None, 0, 0);
        let mut failed = Failed { workers: Vec::new(), front: first_asked < self.bypasses_until };
        let (homeserver, route, mut interrupted) =
            (&self.device.homeserver, self.device.route, false);
        self.deadline.as_mut().reset(Instant::now() + PATIENCE);
        for is_first in std::iter::once(true).chain(std::iter::repeat(false)) {
            let since = self.since.as_deref().map_or(("", ""), |token| ("&since=", token));
            let wait = LONG_POLL * is_long.into();
            let spoken = self.rhythm.as_ref().map(|rhythm| rhythm.poll(&self.device.user_id, wait));
            let (presence, wait) = spoken.unwrap_or((String::new(), wait));
            let asked = if is_first { first_asked } else { clock::now() };
            // A balancer chooses anew for each request, and so does this.
            let kept = self.way.as_ref().filter(|_| self.connection.is_some());
            if !kept.is_some_and(|way| homeserver.would_pick(way, route, &failed)) {
                (self.way, self.connection) = (Some(homeserver.pick(route, &failed)), None);
            }
            let way = self.way.as_ref().expect("one was picked");
            let exchange = async {
                let connection = match self.connection.take() {
                    Some(connection) => connection,
                    None => Box::pin(open(way, &self.device, self.kind)).await?,
                };
                let token = self.since.as_deref();
                if let Some(list) = &self.room_list {
                    let (path, body) = list.request(token, wait);
                    return Box::pin(connection.post((path + &presence, body))).await;
                }
                if self.kind.dialect.slides() {
                    let (path, body) = match self.follower.carries() {
                        Carries::Encryption => element_x::encryption(token, wait),
                        // With another limit it would be a new list, whose rooms all come whole.
                        _ => sliding::request(
                            self.kind.dialect,
                            token,
                            wait,
                            INCREMENTAL_LIMIT.into(),
                            self.kind.lazy,
                        ),
                    };
                    return Box::pin(connection.post((path + &presence, body))).await;
                }
                let timeout = wait.as_millis().to_string();
                connection
                    .get(&[&self.path, "&timeout=", &timeout, &presence, since.0, since.1])
                    .await
            };
            let (outcome, is_cut) = tokio::select! {
                biased;
                outcome = exchange => (outcome, false),
                cut = way.is_cut() => (Err(cut), true),
                () = &mut self.deadline => break,
            };
            let has_answered = outcome.is_ok();
            outcome.iter().for_each(|(it, _)| homeserver.note_response(way, it.status, it.head_at));
            match outcome {
                Ok((answer, connection)) if !is_transient(answer.status) => {
                    self.connection = connection;
                    if let Some(broke_at) = broke_at {
                        self.world.stats.local().time_since(Series::Reconnect, broke_at);
                    }
                    let (head, end) = (answer.head_at, answer.end_at);
                    let mut prompt_limit = micros(self.world.plan.workload.prompt_s.0);
                    if self.follower.role() != Role::Counted {
                        prompt_limit = self.world.stalls.stretch(prompt_limit, head);
                    }
                    return Ok((
                        answer,
                        Timing { first_asked, asked, head, end, interrupted, prompt_limit },
                    ));
                }
                Ok((answer, connection)) if answer.status == 429 => {
                    self.connection = connection;
                    self.world.stats.local().time_since(Series::Refusal, asked);
                    Box::pin(sleep(pause_after_refusal(answer.retry_after, refusals))).await;
                    // The set-up's initial syncs are few at a time.
                    refusals += u32::from(self.since.is_some());
                    continue;
                }
                Ok((_, connection)) => self.connection = connection,
                Err(_) => {
                    if is_cut {
                        homeserver.count(Counter::CutRequests);
                    }
                    broke_at.get_or_insert_with(clock::now);
                    let health = &homeserver.balancer.read().health;
                    interrupted |= !is_cut || health.was_silent_since(self.worker(), first_asked);
                    // An immediate answer ends the time for which Prompt is excused.
                    is_long = false;
                }
            }
            homeserver.note_failure(way, has_answered, &mut failed);
            self.bypasses_until = if failed.front { clock::now() + BYPASS } else { 0 };
            if !failed.front {
                Box::pin(sleep(retry_pause(failures))).await;
                failures += 1;
            }
        }
        bail!("{} got no answer to its sync for {PATIENCE:?}", self.device.user_id)
    }

    /// An index into the server's URLs.
    fn worker(&self) -> usize {
        self.way.as_ref().map_or(0, |way| way.worker)
    }

    /// Each step of a growing list counts as one.
    fn time_initial(&self, timing: &Timing) {
        if self.follower.carries() != Carries::Encryption {
            let mut stats = self.world.stats.local();
            stats.time(Series::FirstSync, timing.first_asked, timing.head, timing.end);
        }
    }

    fn tally(&self, findings: &Findings, timing: &Timing, answer: &Answer, gaps: usize) {
        let mut stats = self.world.stats.local();
        let mut deliveries = findings.other_deliveries;
        for &(series, scheduled) in &findings.deliveries {
            stats.time(series, scheduled, timing.head, timing.end);
            if let Series::Bulk { group, index } = series {
                let commit = self.world.stats.uncommitted_at(group);
                if let Some(from) = commit {
                    let series = Series::BulkSinceCommit { group, index };
                    stats.time(series, from, timing.head, timing.end);
                }
                let (from, bytes) = (commit.unwrap_or(scheduled), answer.wire_bytes as u64);
                let transfer =
                    Transfer::of_one(self.worker(), bytes, [from, timing.head, timing.end]);
                self.world.stats.transferred(self.world.plan.label(series), transfer);
            }
            deliveries += usize::from(!matches!(series, Series::Signal | Series::Membership));
        }
        stats.count_all([
            (Counter::Deliveries, deliveries),
            (Counter::Responses, 1),
            (Counter::AuditedResponses, (self.follower.role() != Role::Counted).into()),
            (Counter::ResponseBytes, answer.body.len()),
            (Counter::GapsFilled, gaps),
        ]);
    }

    fn report(&self, findings: Findings) {
        let ClientKind { dialect, lazy, filtered, .. } = self.kind;
        for violation in findings.violations {
            let (lazy, filtered) =
                (if lazy { ", lazy" } else { "" }, if filtered { ", filtered" } else { "" });
            let device = format!("{} ({dialect:?}{lazy}{filtered})", self.device.user_id);
            self.world.stats.violated(violation.at(device));
        }
    }
}

async fn open(way: &Way, device: &Device, kind: ClientKind) -> Result<Connection> {
    Connection::open(&way.address, &device.authorization(), kind.gzip).await?.ending_with_a_reset()
}

#[derive(PartialEq)]
enum Step {
    CaughtUp,
    /// To-device messages come a page at a time.
    MoreWaiting,
    /// The server no longer takes this device's token, which has been reported.
    Refused,
}

/// Reads what a `limited` timeline left out, as a client that scrolls back would.
async fn fill_gap(
    device: &Device,
    room: &str,
    mut from: String,
    since: &str,
) -> Result<Vec<Stamp>> {
    #[derive(Deserialize)]
    struct Page {
        chunk: Vec<Message>,
        end: Option<String>,
    }
    #[derive(Deserialize)]
    struct Message {
        content: Box<RawValue>,
    }

    let (room, filter) =
        (escape(room), escape(r#"{"types":["m.room.message","m.room.encrypted"]}"#));
    let mut stamps = Vec::new();
    loop {
        let range = format!("dir=b&from={}&to={since}", escape(&from));
        let path = format!("/rooms/{room}/messages?{range}&limit=1000&filter={filter}");
        let Page { chunk, end } = serde_json::from_value(device.get(&path).await?)?;
        stamps.extend(chunk.iter().filter_map(|message| Stamp::find(&message.content)));
        match end {
            Some(end) if end != from => from = end,
            _ => break,
        }
    }
    stamps.reverse();
    Ok(stamps)
}
