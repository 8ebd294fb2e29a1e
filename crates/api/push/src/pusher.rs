//! One pusher's task: it reads the rooms that are due, pushes, and moves its cursor.

use std::{collections::HashSet, sync::Arc, time::Duration};

use halyard_answer::Viewer;
use halyard_model::{Cursor, Event, Frontier, Hint, Json, Membership, Position, Result, StateKey};
use halyard_protocol::{
    accounts::LoadAccounts,
    history::{Entry, MemberRoom, ReadState, ReadTimeline, RoomOf},
    push::{AdvancePusher, PusherId, ReadPusher, SetPusher},
};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedRoomId};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    judge::{self, Notification, Scene},
    registry::Watcher,
    slots::{RETRY_PAUSE, Shared},
};

const EVENTS_A_PAGE: u32 = 20;
/// After an outage, older events are passed over.
const STALE_AFTER_MS: u64 = 24 * 3600 * 1000;
/// How much a node that takes over may push again.
const SAVE_PUSHED_WITHIN: Duration = Duration::from_secs(2);
const SAVE_SILENT_WITHIN: Duration = Duration::from_secs(60);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(600);

struct Task<'a> {
    shared: &'a Shared,
    id: &'a PusherId,
    watcher: &'a Arc<Watcher>,
    since: Position,
    cursor: Position,
    /// Those that the user is in or invited to, or was after the cursor.
    rooms: Vec<(Hint, OwnedRoomId)>,
    save_by: Option<Instant>,
}

pub async fn serve(shared: Arc<Shared>, id: PusherId, watcher: Arc<Watcher>) {
    loop {
        match Task::run(&shared, &id, &watcher).await {
            Ok(false) if shared.retire(&id, &watcher) => return,
            Ok(_) => {}
            Err(error) => {
                tracing::debug!(%error, user = %id.user, "a pusher goes back to its stored cursor");
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

impl<'a> Task<'a> {
    /// Returns false if there is no such pusher, and true if it went while being served.
    async fn run(shared: &'a Shared, id: &'a PusherId, watcher: &'a Arc<Watcher>) -> Result<bool> {
        let turn = shared.reading.acquire().await;
        let Some(stored) = shared.ctx.read(ReadPusher { id: id.clone() }).await? else {
            return Ok(false);
        };
        drop(turn);
        // A forced recovery may have taken the log back.
        let cursor = stored.cursor.min(shared.ctx.feed.current().position);
        let (since, rooms) = (stored.since, Vec::new());
        let mut task = Self { shared, id, watcher, since, cursor, rooms, save_by: None };
        // From here on, no change of the user's rooms goes unnoted.
        shared.registry.lock().watch(watcher, HashSet::from([Hint::of(id.user.as_str())]));
        let mut due = task.load_rooms().await?;
        while task.round(&mut due).await? {
            task.rest().await;
        }
        Ok(true)
    }

    /// Returns the rooms that were not watched before.
    async fn load_rooms(&mut self) -> Result<HashSet<Hint>> {
        let _turn = self.shared.reading.acquire().await;
        let mut rooms = self.shared.ctx.worker.rooms_of(&self.id.user).await?;
        rooms.retain(|room| {
            matches!(room.membership(), Some(Membership::Join | Membership::Invite))
                || room.memberships.last().is_some_and(|last| last.position > self.cursor)
        });
        let known: HashSet<_> = self.rooms.drain(..).map(|(hint, _)| hint).collect();
        self.rooms.extend(rooms.into_iter().map(|it| (Hint::of(it.room.as_str()), it.room)));
        let hints = self.rooms.iter().map(|(hint, _)| *hint);
        let watched = hints.clone().chain([Hint::of(self.id.user.as_str())]).collect();
        self.shared.registry.lock().watch(self.watcher, watched);
        Ok(hints.filter(|hint| !known.contains(hint)).collect())
    }

    /// Returns false once the pusher is gone. `rooms` keeps what is due until it has been read.
    async fn round(&mut self, rooms: &mut HashSet<Hint>) -> Result<bool> {
        let (due, frontier) = self.shared.registry.lock().take(self.watcher);
        rooms.extend(due.rooms);
        if due.memberships {
            rooms.extend(self.load_rooms().await?);
        }
        if due.pusher && self.current().await?.is_none() {
            return Ok(false);
        }
        if frontier.position <= self.cursor {
            return Ok(true);
        }
        let due_rooms = self.rooms.iter().filter(|(hint, _)| rooms.contains(hint));
        for room in Vec::from_iter(due_rooms.map(|(_, room)| room.clone())) {
            let mut after = Some(Cursor::end_of(self.cursor));
            while let Some(from) = after {
                let notifications;
                (notifications, after) = self.read_page(&frontier, &room, from).await?;
                for notification in notifications {
                    if !self.push(&notification).await? {
                        return Ok(false);
                    }
                }
            }
        }
        rooms.clear();
        self.cursor = frontier.position;
        Ok(true)
    }

    /// Waits until something is due, and stores the cursor when it is time to.
    async fn rest(&mut self) {
        while let Some(deadline) = self.save_by {
            if Instant::now() < deadline
                && timeout_at(deadline, self.watcher.wake.notified()).await.is_ok()
            {
                return;
            }
            let advance =
                AdvancePusher { id: self.id.clone(), since: self.since, cursor: self.cursor };
            let failed = self.shared.ctx.cluster.write(advance).await.is_err();
            self.save_by = failed.then(|| Instant::now() + SAVE_PUSHED_WITHIN);
        }
        self.watcher.wake.notified().await;
    }

    fn save_within(&mut self, time: Duration) {
        let deadline = Instant::now() + time;
        self.save_by = Some(self.save_by.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// The pusher's settings and their time, unless it has been deleted.
    async fn current(&self) -> Result<Option<(Value, u64)>> {
        let stored = self.shared.ctx.read(ReadPusher { id: self.id.clone() }).await?;
        let stored = stored.filter(|pusher| pusher.since == self.since);
        Ok(stored.map(|pusher| (pusher.settings.parse().unwrap_or_default(), pusher.set_ts)))
    }

    /// What to push of a room's next events, and where to go on if there are more.
    async fn read_page(
        &mut self,
        frontier: &Frontier,
        room: &OwnedRoomId,
        after: Cursor,
    ) -> Result<(Vec<Notification>, Option<Cursor>)> {
        let (shared, user) = (self.shared, &self.id.user);
        let (cluster, _turn) = (&shared.ctx.cluster, shared.reading.acquire().await);
        let standing = cluster.read(frontier, RoomOf { room: room.clone(), user: user.clone() });
        let Some(standing) = standing.await? else { return Ok((Vec::new(), None)) };
        let viewer = Viewer { user, memberships: &standing.memberships };
        let state = |keys| {
            let (room, at) = (room.clone(), frontier.position);
            let query =
                ReadState { room, at, non_members: false, members: false, keys, deleted: false };
            cluster.read(frontier, query)
        };

        let (mut events, mut next) = (Vec::new(), None);
        if viewer.first_join().is_some() {
            let (before, limit) = (Cursor::end_of(frontier.position), EVENTS_A_PAGE);
            let joined = stay_after(&standing, after.position).map(Cursor::start_of);
            let after = after.max(joined.unwrap_or(before));
            let query = ReadTimeline { room: room.clone(), after, before, backwards: false, limit };
            let page = if after < before {
                cluster.read(frontier, query).await?
            } else {
                Default::default()
            };
            next = page.entries.last().filter(|_| page.more).map(|last| last.cursor);
            let is_news = |entry: &Entry| {
                !entry.event.backfill
                    && viewer.membership_at(entry.cursor.position) == Some(Membership::Join)
                    && viewer.can_see(entry)
            };
            events.extend(page.entries.into_iter().filter(is_news).map(|entry| entry.event.event));
        }
        let is_invited = standing.memberships.last().is_some_and(|last| {
            last.value == Some(Membership::Invite) && last.position > self.cursor
        });
        if is_invited && next.is_none() {
            events.extend(state(vec![StateKey::member(user)]).await?.events);
        }
        let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
        events.retain(|event: &Arc<Event>| {
            event.sender != *user
                && event.unsigned.redacted_because.is_none()
                && now.saturating_sub(event.origin_server_ts) < STALE_AFTER_MS
        });
        if events.is_empty() {
            return Ok((Vec::new(), next));
        }

        let partition = frontier.map.partition_of(user.as_str());
        let account =
            cluster.read_partition(frontier, partition, LoadAccounts { users: vec![user.clone()] });
        let (accounts, state) = futures::try_join!(account, state(judge::keys(user, &events)))?;
        let scene = Scene {
            user: user.clone(),
            room: room.clone(),
            joined: standing.latest.value.joined,
            settings: accounts.into_iter().flatten().flat_map(|account| account.settings).collect(),
            state: state.events,
        };
        self.save_within(SAVE_SILENT_WITHIN);
        // A user's own patterns may take long.
        let judging = tokio::task::spawn_blocking(move || scene.judge(&events));
        Ok((judging.await.unwrap_or_default(), next))
    }

    /// Tries until the gateway takes or refuses it. Returns false once the pusher is gone.
    async fn push(&mut self, notification: &Notification) -> Result<bool> {
        let (ctx, mut pause) = (&self.shared.ctx, RETRY_PAUSE);
        loop {
            let Some((settings, set_ts)) = self.current().await? else { return Ok(false) };
            let url = settings["data"]["url"].as_str().unwrap_or_default();
            let body = Json::of(&notification.body(&settings, set_ts));
            let turn = self.shared.sending.acquire().await;
            let answer = ctx.peers.notify_gateway(url, &body).await;
            drop(turn);
            let outcome = if answer.is_ok() { "sent" } else { "failed" };
            metrics::counter!("halyard_pushes_total", "outcome" => outcome).increment(1);
            match answer {
                Ok(answer) => {
                    let answer: Value = serde_json::from_slice(&answer).unwrap_or_default();
                    let mut rejected = answer["rejected"].as_array().into_iter().flatten();
                    if rejected.any(|key| *key == self.id.key) {
                        ctx.cluster.write(SetPusher { id: self.id.clone(), pusher: None }).await?;
                        return Ok(false);
                    }
                    break;
                }
                // The gateway will never take this one.
                Err(halyard_model::Error::Refused { status: 400 | 413, .. }) => break,
                Err(error) => tracing::debug!(%error, user = %self.id.user, "a push failed"),
            }
            sleep(pause).await;
            pause = LONGEST_RETRY_PAUSE.min(pause * 2);
        }
        self.save_within(SAVE_PUSHED_WITHIN);
        Ok(true)
    }
}

/// The first position from `from` on at which the user is joined.
fn stay_after(standing: &MemberRoom, from: Position) -> Option<Position> {
    let changes = &standing.memberships;
    let current = changes.partition_point(|change| change.position <= from).saturating_sub(1);
    let join = changes[current..].iter().find(|change| change.value == Some(Membership::Join))?;
    Some(join.position.max(from))
}
