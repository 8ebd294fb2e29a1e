//! One pusher's task: it reads the rooms that are due, pushes, and moves its cursor.
//!
//! Each call to the gateway follows a fence, so that it heeds every removal, setting and logout. That
//! takes tens of milliseconds, and only a room's own events have an order. So a round goes in turns,
//! each of which pushes the next event of several rooms together.

use std::{
    collections::{HashSet, VecDeque},
    convert::identity,
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::try_join_all};
use halyard_answer::Viewer;
use halyard_model::{
    Cursor, Epoch, Error, Frontier, Hint, Json, Membership, PartitionId, Position, Result, StateKey,
};
use halyard_protocol::{
    At,
    accounts::LoadAccounts,
    history::{Entry, ReadEvent, ReadState, ReadTimeline},
    push::{
        AdvancePusher, Badge, DropPusher, NotePushFailing, PusherId, ReadPusher, ReadSurroundings,
        ReadToPush, StoredPusher, Surroundings,
    },
};
use halyard_rules::Effort;
use ruma::OwnedRoomId;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    badge::{PAUSE_AFTER_FAILURE, Shares},
    judge::{self, Notification, Rules, Scene},
    registry::{Due, DueRooms, Span, Watcher},
    shared::{RETRY_PAUSE, Shared},
};

const ROOMS_AT_ONCE: usize = 16;
const EVENTS_A_PAGE: u32 = 20;
/// In the pages of all those rooms together.
const EVENTS_HELD: u32 = 64;
/// A notification that has failed for so long is passed over, if its gateway takes mere counts.
const GIVE_UP_AFTER: Duration = Duration::from_secs(24 * 3600);
/// Receipts within this time share one notification of the lower counts.
const RECOUNT_WITHIN: Duration = Duration::from_secs(3);
/// How much a node that takes over may push again.
const SAVE_PUSHED_WITHIN: Duration = Duration::from_secs(2);
const SAVE_SILENT_WITHIN: Duration = Duration::from_secs(60);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(600);

struct Task<'a> {
    shared: &'a Shared,
    id: &'a PusherId,
    watcher: &'a Arc<Watcher>,
    since: Position,
    /// Of every position here. The task starts again in the next.
    epoch: Epoch,
    /// All up to here has been pushed.
    cursor: Position,
    /// What is left up to here is in `open` or `waiting`.
    taken: Position,
    open: Vec<Backlog>,
    waiting: DueRooms,
    /// Those that the user is in or invited to, or was after the cursor.
    rooms: Vec<Arc<Watched>>,
    /// The user's member events have not changed since.
    memberships_since: Position,
    /// Nor has their account.
    account_since: Position,
    /// The pusher, if it has been read since then.
    stored: Option<StoredPusher>,
    save_by: Option<Instant>,
    shares: Shares,
    /// What the gateway was last told, as far as this task knows.
    told: Badge,
    /// When to see whether the counts have fallen below that.
    recount_by: Option<Instant>,
    /// For when the gateway next fails to take lower counts.
    recount_pause: Duration,
}

struct Watched {
    hint: Hint,
    room: OwnedRoomId,
    memberships: Vec<At<Option<Membership>>>,
}

/// What is left of one span of a room.
struct Backlog {
    room: Arc<Watched>,
    waiting: VecDeque<Notification>,
    /// Where the next page begins, if there is one.
    after: Option<Cursor>,
    span: Span,
    /// It is from an earlier round, so what is due no longer has all that came since it was read.
    is_carried: bool,
}

/// Of one attempt to push.
#[derive(PartialEq)]
enum Outcome {
    Taken,
    /// It was withheld, or the gateway will never take it.
    Dropped,
    KeyRejected,
    Failed,
}

pub async fn serve(shared: &Shared, id: &PusherId, watcher: &Arc<Watcher>) {
    loop {
        match Task::run(shared, id, watcher).await {
            Ok(false) => return,
            Ok(true) => {}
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
        let place = shared.place_to_read(id.user.as_str()).await;
        let log = shared.ctx.feed.fresh().await?;
        let found = shared.ctx.cluster.read(&log, ReadPusher { id: id.clone() }).await?;
        let Some(StoredPusher { pusher: stored, epoch, .. }) = found else { return Ok(false) };
        drop(place);
        let cursor = resume_at(stored.cursor, epoch, &log);
        // From here on, no change of the user's rooms or account goes unnoted.
        let noted =
            shared.registry.lock().watch(watcher, HashSet::from([Hint::of(id.user.as_str())]));
        let mut task = Self {
            shared,
            id,
            watcher,
            since: stored.since,
            epoch: log.epoch,
            cursor,
            taken: cursor,
            open: Vec::new(),
            waiting: DueRooms::default(),
            rooms: Vec::new(),
            memberships_since: noted,
            account_since: noted,
            stored: None,
            save_by: (epoch != Some(log.epoch)).then(Instant::now),
            shares: Shares::default(),
            told: Badge::default(),
            recount_by: None,
            recount_pause: RETRY_PAUSE,
        };
        let mut due = DueRooms::default();
        task.load_rooms(&log, &log.map.partition_ids().collect(), &mut due).await?;
        while task.round(&mut due).await? {
            if task.cursor == task.taken {
                task.rest().await;
            }
        }
        Ok(true)
    }

    /// Reads those of `partitions` again, and adds to `due` the rooms that were not watched before,
    /// unless they have not changed since the cursor.
    async fn load_rooms(
        &mut self,
        log: &Frontier,
        partitions: &HashSet<PartitionId>,
        due: &mut DueRooms,
    ) -> Result<()> {
        let _place = self.shared.place_to_read(self.id.user.as_str()).await;
        // Since they were noted, a split may have moved some of their rooms.
        let feed = &self.shared.ctx.feed;
        let is_due = |id| feed.current().map.ancestry(id).any(|id| partitions.contains(&id));
        let read = self.shared.ctx.worker.rooms_on(&self.id.user, |id| is_due(*id)).await?;
        let known: HashSet<_> = self.rooms.iter().map(|it| it.room.clone()).collect();
        self.rooms.retain(|it| !is_due(log.map.partition_of(it.room.as_str())));
        self.rooms.extend(read.into_iter().map(|it| {
            let hint = Hint::of(it.room.as_str());
            Arc::new(Watched { hint, room: it.room, memberships: it.memberships })
        }));
        self.rooms.retain(|room| {
            room.memberships.last().is_some_and(|last| {
                matches!(last.value, Some(Membership::Join | Membership::Invite))
                    || last.position > self.cursor
            })
        });
        let is_joined = |room: &&Arc<Watched>| {
            room.memberships.last().is_some_and(|last| last.value == Some(Membership::Join))
        };
        self.shares.set_rooms(self.rooms.iter().filter(is_joined).map(|it| &*it.room));
        let hints = self.rooms.iter().map(|it| it.hint);
        let watched = hints.chain([Hint::of(self.id.user.as_str())]).collect();
        self.shared.registry.lock().watch(self.watcher, watched);
        let mut new = Vec::from_iter(self.rooms.iter().filter(|it| !known.contains(&it.room)));
        if new.len() > 1 {
            // Only a read that follows the watching covers all that went unnoted.
            let read = self.shared.ctx.worker.rooms_on(&self.id.user, |id| is_due(*id)).await?;
            let quiet = read.iter().filter(|it| it.latest.position <= self.cursor);
            let quiet: HashSet<_> = quiet.map(|it| &it.room).collect();
            new.retain(|it| !quiet.contains(&it.room));
        }
        for room in new {
            // This round ends before the watching began, so the next one reads it too.
            due.add(room.hint, Span::ALL);
            self.watcher.note(|due| due.rooms.add(room.hint, Span::ALL));
        }
        Ok(())
    }

    /// Returns false once the pusher is gone. `rooms` keeps what is due until it has been read.
    async fn round(&mut self, rooms: &mut DueRooms) -> Result<bool> {
        let (due, frontier) = self.shared.registry.lock().take(self.watcher);
        if frontier.epoch != self.epoch {
            return Err(Error::unavailable("the log is in another epoch"));
        }
        due.rooms.0.into_iter().for_each(|(room, span)| rooms.add(room, span));
        let mut may_fall = due.account || !due.memberships.is_empty();
        if due.account {
            (self.account_since, self.stored) = (frontier.position, None);
        }
        if !due.memberships.is_empty() {
            self.memberships_since = frontier.position;
            self.load_rooms(&frontier, &due.memberships, rooms).await?;
        }
        if due.pusher && self.current().await?.is_none() {
            return Ok(false);
        }
        let due_rooms = self.rooms.iter().filter(|it| rooms.0.contains_key(&it.hint));
        due_rooms.for_each(|it| may_fall |= self.shares.note_change(&it.room));
        if may_fall && self.told.unread > 0 {
            bring_forward(&mut self.recount_by, RECOUNT_WITHIN);
        }
        if self.taken < frontier.position {
            for (room, Span { after, upto }) in rooms.0.drain() {
                self.waiting.add(
                    room,
                    Span { after: after.max(self.taken), upto: upto.min(frontier.position) },
                );
            }
            self.taken = frontier.position;
        }
        Ok(self.push_rooms(&frontier).await? && self.lower_badge(&frontier).await?)
    }

    /// Takes turns until nothing is left, or another room is due and could join them.
    /// Returns false once the pusher is gone.
    async fn push_rooms(&mut self, frontier: &Frontier) -> Result<bool> {
        for backlog in &mut self.open {
            let now = self.rooms.iter().find(|it| it.room == backlog.room.room);
            (backlog.room, backlog.is_carried) = (now.unwrap_or(&backlog.room).clone(), true);
        }
        loop {
            self.open_waiting();
            if self.open.is_empty() {
                self.cursor = self.taken;
                return Ok(true);
            }
            let mut open = std::mem::take(&mut self.open);
            let limit = (EVENTS_HELD / open.len() as u32).clamp(1, EVENTS_A_PAGE);
            let reads = open.iter_mut().map(|it| self.refill(frontier, it, limit));
            if try_join_all(reads).await?.contains(&true) {
                bring_forward(&mut self.save_by, SAVE_SILENT_WITHIN);
            }
            self.open = open;
            let turn = Vec::from_iter(self.open.iter_mut().filter_map(|it| it.waiting.pop_front()));
            if !turn.is_empty() {
                let badge = self.badge(frontier).await?;
                if !self.push(turn, badge).await? {
                    return Ok(false);
                }
            }
            self.open.retain(|it| !it.waiting.is_empty() || it.after.is_some());
            let left = self.open.iter().map(|it| &it.span).chain(self.waiting.0.values());
            let Some(oldest) = left.map(|span| span.after).min() else { continue };
            let is_another_due = |due: &Due| {
                !due.memberships.is_empty() || due.rooms.0.keys().any(|room| !self.is_open(*room))
            };
            let has_place = self.open.len() < ROOMS_AT_ONCE
                && self.waiting.0.keys().all(|it| self.is_open(*it));
            if has_place
                && oldest < self.taken
                && self.shared.registry.lock().may_be_due(self.watcher, frontier, is_another_due)
            {
                self.cursor = oldest;
                if self.save_by.is_some_and(|deadline| deadline <= Instant::now()) {
                    self.save().await;
                }
                return Ok(true);
            }
        }
    }

    fn is_open(&self, room: Hint) -> bool {
        self.open.iter().any(|it| it.room.hint == room)
    }

    /// Rooms that have one hint share a span, and so are opened together.
    fn open_waiting(&mut self) {
        if self.open.len() >= ROOMS_AT_ONCE || self.waiting.0.keys().all(|it| self.is_open(*it)) {
            return;
        }
        let (mut opened, mut watched) = (DueRooms::default(), DueRooms::default());
        for room in &self.rooms {
            let Some(&span) = self.waiting.0.get(&room.hint) else { continue };
            let has_place = self.open.len() < ROOMS_AT_ONCE && !self.is_open(room.hint);
            if has_place || opened.0.contains_key(&room.hint) {
                opened.add(room.hint, span);
                let (room, after) = (room.clone(), Some(Cursor::end_of(span.after)));
                self.open.push(Backlog {
                    room,
                    waiting: VecDeque::new(),
                    after,
                    span,
                    is_carried: false,
                });
            } else {
                watched.add(room.hint, span);
            }
        }
        self.waiting = watched;
    }

    async fn badge(&mut self, frontier: &Frontier) -> Result<Option<Badge>> {
        let rules = self.rules(frontier).await?;
        Ok(self.shares.sum(self.shared, frontier, &self.id.user, &rules).await)
    }

    /// Tells the gateway of counts that have fallen, when it is time to. Returns false once the pusher is gone.
    async fn lower_badge(&mut self, frontier: &Frontier) -> Result<bool> {
        if self.recount_by.take_if(|deadline| *deadline <= Instant::now()).is_none() {
            return Ok(true);
        }
        let badge = self.badge(frontier).await?;
        let is_lower = |told: Badge| badge.map(|it| it.unread < told.unread);
        if is_lower(self.told) == Some(true)
            && !self.push(vec![Notification::of_counts()], badge).await?
        {
            return Ok(false);
        }
        self.recount_by = match is_lower(self.told) {
            None => Some(Instant::now() + PAUSE_AFTER_FAILURE),
            Some(has_failed) => has_failed.then(|| Instant::now() + self.recount_pause),
        };
        let longer = LONGEST_RETRY_PAUSE.min(self.recount_pause * 2);
        self.recount_pause = self.recount_by.map_or(RETRY_PAUSE, |_| longer);
        Ok(true)
    }

    /// Waits until something is due, and stores the cursor when it is time to.
    async fn rest(&mut self) {
        while let Some(deadline) = self.save_by.into_iter().chain(self.recount_by).min() {
            if Instant::now() < deadline
                && timeout_at(deadline, self.watcher.wake.notified()).await.is_ok()
                || self.save_by != Some(deadline)
            {
                return;
            }
            self.save().await;
        }
        self.watcher.wake.notified().await;
    }

    async fn save(&mut self) {
        let Self { since, cursor, epoch, .. } = *self;
        let advance = AdvancePusher { id: self.id.clone(), since, cursor, epoch };
        let failed = self.shared.ctx.cluster.write(advance).await.is_err();
        self.save_by = failed.then(|| Instant::now() + SAVE_PUSHED_WITHIN);
    }

    async fn rules(&self, frontier: &Frontier) -> Result<Arc<Rules>> {
        self.rules_since(frontier, self.account_since).await
    }

    async fn rules_since(&self, frontier: &Frontier, since: Position) -> Result<Arc<Rules>> {
        let user = &self.id.user;
        let account = LoadAccounts { users: vec![user.clone()] };
        let rules = self.shared.recall.read((frontier, since), user.as_str(), account, |found| {
            let settings = found.into_iter().flatten().flat_map(|account| account.settings);
            Rules::new(user, &Vec::from_iter(settings))
        });
        rules.await
    }

    /// The pusher as it is now, unless it has been deleted.
    async fn current(&self) -> Result<Option<StoredPusher>> {
        let stored = self.shared.ctx.read(ReadPusher { id: self.id.clone() }).await?;
        Ok(stored.filter(|stored| stored.pusher.since == self.since))
    }

    /// Reads and judges the room's next page, unless some of the last still wait. Returns whether an
    /// event was judged.
    async fn refill(&self, frontier: &Frontier, backlog: &mut Backlog, limit: u32) -> Result<bool> {
        let Backlog { room, waiting, after: next, span, .. } = backlog;
        let Some(after) = next.take_if(|_| waiting.is_empty()) else { return Ok(false) };
        let (Watched { room, memberships, .. }, upto) = (&**room, span.upto);
        let (shared, user) = (self.shared, &self.id.user);
        let recall = &shared.recall;
        let place = shared.place_to_read(room.as_str()).await;
        let viewer = Viewer { user, memberships }.upto(frontier.position);
        let at = self.memberships_since;
        let own_member = || {
            let query = ReadState {
                room: room.clone(),
                at,
                non_members: false,
                members: false,
                keys: vec![StateKey::member(user)],
                deleted: false,
            };
            recall.read((frontier, at), room.as_str(), query, |state| state.events)
        };

        let mut events = Vec::new();
        let joined = stay_after(viewer, after.position).map(Cursor::start_of);
        let before = Cursor::end_of(upto);
        if let Some(after) = joined.map(|it| it.max(after)).filter(|after| *after < before) {
            let query = ReadToPush(ReadTimeline {
                room: room.clone(),
                after,
                before,
                backwards: false,
                limit,
            });
            let (page, around) =
                &*recall.read((frontier, upto), room.as_str(), query, identity).await?;
            *next = page.entries.last().filter(|_| page.more).map(|last| last.cursor);
            let is_theirs = |entry: &Entry| {
                viewer.membership_at(entry.cursor.position) == Some(Membership::Join)
                    && viewer.can_see(entry)
            };
            for (entry, around) in page.entries.iter().zip(around) {
                if !entry.event.backfill && is_theirs(entry) {
                    events.push((entry.event.event.clone(), around.clone()));
                }
                for event in entry.event.event.late_messages() {
                    let late = shared.ctx.read(ReadEvent { room: room.clone(), event }).await?;
                    let Some(late) = late.filter(is_theirs) else { continue };
                    let (at, sender) = (entry.cursor.position, late.event.event.sender.clone());
                    let query = ReadSurroundings { room: room.clone(), at, sender };
                    let around = recall.read((frontier, upto), room.as_str(), query, identity);
                    events.push((late.event.event, Arc::unwrap_or_clone(around.await?)));
                }
            }
        }
        let invite = viewer.memberships.last().filter(|last| {
            last.value == Some(Membership::Invite)
                && span.after < last.position
                && last.position <= upto
        });
        if let Some(invite) = invite.filter(|_| next.is_none()) {
            for event in own_member().await?.iter() {
                let (at, sender) = (invite.position, event.sender.clone());
                let query = ReadSurroundings { room: room.clone(), at, sender };
                let around = recall.read((frontier, upto), room.as_str(), query, identity).await?;
                events.push((event.clone(), Arc::unwrap_or_clone(around)));
            }
        }
        events.retain(|(event, _)| {
            event.sender != *user && event.unsigned.redacted_because.is_none()
        });
        if events.is_empty() {
            return Ok(false);
        }

        let (rules, own) = futures::try_join!(self.rules(frontier), own_member())?;
        let scenes = events.into_iter().map(|(event, Surroundings { joined, state })| Scene {
            event,
            user: user.clone(),
            room: room.clone(),
            joined,
            rules: rules.clone(),
            state: own.iter().chain(&state).cloned().collect(),
        });
        let scenes: Arc<[Scene]> = scenes.collect();
        drop(place);
        *waiting = self.judge(scenes).await.into();
        Ok(true)
    }

    async fn judge(&self, scenes: Arc<[Scene]>) -> Vec<Notification> {
        let (shared, user) = (self.shared, &self.id.user);
        let ways =
            [(&shared.judging, Effort::quick()), (&shared.judging_slowly, Effort::unlimited())];
        for (places, effort) in ways {
            let (place, scenes) = (places.take(user.clone()).await, scenes.clone());
            let judge = move || (judge::notifications(&scenes, &effort), drop(place)).0;
            if let Ok(Some(notifications)) = tokio::task::spawn_blocking(judge).await {
                return notifications;
            }
        }
        Vec::new()
    }

    /// Tries until each is taken, refused or given up on: all together, but one that has failed
    /// alone. No two are of one room. Returns false once the pusher is gone.
    async fn push(&mut self, mut left: Vec<Notification>, badge: Option<Badge>) -> Result<bool> {
        let mut last_pause: Option<Duration> = None;
        while !left.is_empty() {
            let tried = left.split_off(if last_pause.is_some() { left.len() - 1 } else { 0 });
            let attempts = try_join_all(tried.iter().map(|it| self.attempt(it, badge))).await?;
            let (untried, mut failing_for, mut is_taken) = (left.len(), Duration::ZERO, false);
            let (mut rejected, mut is_told) = (None, false);
            for (notification, attempt) in tried.into_iter().zip(attempts) {
                let Some((stored, outcome)) = attempt else { return Ok(false) };
                failing_for = stored.failing_for;
                is_taken |= outcome == Outcome::Taken;
                // Counts that the gateway refuses are not offered again.
                if outcome == Outcome::Dropped && notification.about.is_none() && !stored.is_locked
                {
                    is_told = true;
                }
                if outcome == Outcome::KeyRejected {
                    rejected = Some(stored.pusher.clone());
                }
                // Counts alone must not hold up the events behind them.
                if notification.about.is_some()
                    && matches!(outcome, Outcome::KeyRejected | Outcome::Failed)
                {
                    let is_at_fault = failing_for >= GIVE_UP_AFTER
                        && last_pause.is_some()
                        && !self.fails(&Notification::of_counts(), badge).await?;
                    if is_at_fault {
                        // The gateway may have returned only just now.
                        self.fails(&notification, badge).await?;
                        is_taken = true;
                    } else {
                        left.push(notification);
                    }
                }
                self.stored = Some(stored);
            }
            if let Some(rejected) = rejected {
                // If it has been set again meanwhile, it stays and is tried again.
                self.shared.ctx.cluster.write(DropPusher { id: self.id.clone(), rejected }).await?;
            }
            if is_taken || is_told {
                self.told = badge.unwrap_or(self.told);
                self.watcher.set_badge(self.told.unread > 0);
            }
            if is_taken && !std::mem::take(&mut failing_for).is_zero() {
                self.note_failing(Duration::ZERO).await;
            }
            let pause = last_pause.map_or(RETRY_PAUSE, |last| LONGEST_RETRY_PAUSE.min(last * 2));
            last_pause = (left.len() > untried).then_some(pause);
            if last_pause.is_some() {
                tokio::select! {
                    () = wait_to_retry(pause) => {}
                    () = self.until_replaced() => (last_pause, self.stored) = (None, None),
                }
                if last_pause == Some(LONGEST_RETRY_PAUSE) {
                    self.note_failing(failing_for + pause).await;
                }
            }
        }
        bring_forward(&mut self.save_by, SAVE_PUSHED_WITHIN);
        Ok(true)
    }

    async fn fails(&self, notification: &Notification, badge: Option<Badge>) -> Result<bool> {
        Ok(self.attempt(notification, badge).await?.is_none_or(|it| it.1 == Outcome::Failed))
    }

    /// Or deleted, since the last attempt.
    async fn until_replaced(&self) {
        let version = |it: &StoredPusher| (it.pusher.set_ts, it.pusher.settings.clone());
        loop {
            self.watcher.changed.notified().await;
            if self.current().await.ok().flatten().as_ref().map(version)
                != self.stored.as_ref().map(version)
            {
                return;
            }
        }
    }

    /// Also returns the pusher as it was just before. `None` if that is gone.
    async fn attempt(
        &self,
        notification: &Notification,
        badge: Option<Badge>,
    ) -> Result<Option<(StoredPusher, Outcome)>> {
        let (ctx, sending) = (&self.shared.ctx, &self.shared.sending);
        let (mut awaited, mut revised) = (None, None);
        loop {
            let notification = revised.as_ref().unwrap_or(notification);
            // Nothing waits between this and the call, so it heeds all that was acknowledged.
            let (Some(stored), is_gone, changed) = self.look_again(notification).await? else {
                return Ok(None);
            };
            let mut is_withheld = stored.is_locked || is_gone;
            if let Some(scene) = changed {
                match self.judge([scene].into()).await.pop() {
                    None => is_withheld = true,
                    judged => {
                        revised = judged;
                        continue;
                    }
                }
            }
            if is_withheld {
                count("withheld");
                return Ok(Some((stored, Outcome::Dropped)));
            }
            let settings: Value = stored.pusher.settings.parse().unwrap_or_default();
            let url = settings["data"]["url"].as_str().unwrap_or_default();
            let Some(place) = awaited.take().or_else(|| sending.take(url.into()).now_or_never())
            else {
                awaited = Some(sending.take(url.into()).await);
                continue;
            };
            let body = Json::of(&notification.body(&settings, stored.pusher.set_ts, badge));
            let answer = ctx.peers.notify_gateway(url, &body).await;
            drop(place);
            count(if answer.is_ok() { "sent" } else { "failed" });
            let outcome = match answer {
                Ok(answer) => {
                    let answer: Value = serde_json::from_slice(&answer).unwrap_or_default();
                    let mut rejected = answer["rejected"].as_array().into_iter().flatten();
                    let is_rejected = rejected.any(|key| *key == self.id.key);
                    if is_rejected { Outcome::KeyRejected } else { Outcome::Taken }
                }
                Err(Error::Refused { status: 400 | 413, .. }) => Outcome::Dropped,
                Err(error) => {
                    tracing::debug!(%error, user = %self.id.user, "a push failed");
                    Outcome::Failed
                }
            };
            return Ok(Some((stored, outcome)));
        }
    }

    /// If this is lost, giving up comes a little later, or the next success makes up for it.
    async fn note_failing(&mut self, failing_for: Duration) {
        self.stored = None;
        let note = NotePushFailing { id: self.id.clone(), since: self.since, failing_for };
        _ = self.shared.ctx.cluster.write(note).await;
    }

    /// The pusher as it is now, whether the event is gone, and its scene if the rules have changed. Each is read
    /// only if a record has named the account, or the room, since this round began.
    async fn look_again(
        &self,
        Notification { about, .. }: &Notification,
    ) -> Result<(Option<StoredPusher>, bool, Option<Scene>)> {
        let fence = self.shared.ctx.feed.fresh().await?;
        // The same batch of records has woken the registry.
        tokio::task::yield_now().await;
        let is_its =
            |backlog: &&Backlog| about.as_ref().is_some_and(|it| it.room == backlog.room.room);
        let is_carried = self.open.iter().filter(is_its).any(|it| it.is_carried);
        let is_due = |what: &dyn Fn(&Due) -> bool| {
            is_carried || self.shared.registry.lock().may_be_due(self.watcher, &fence, what)
        };
        let is_account_due = is_due(&|due| due.account);
        let in_due_room = about
            .as_ref()
            .filter(|it| is_due(&|due| due.rooms.0.contains_key(&Hint::of(it.room.as_str()))));
        let known = self.stored.clone().filter(|_| !is_account_due);
        let stored = async { if known.is_some() { Ok(known) } else { self.current().await } };
        let changed = async {
            let Some(scene) = about.as_ref().filter(|_| is_account_due) else { return Ok(None) };
            let rules = self.rules_since(&fence, fence.position).await?;
            Ok((!rules.judge_as(&scene.rules)).then(|| Scene { rules, ..scene.clone() }))
        };
        futures::try_join!(stored, self.is_gone(in_due_room), changed)
    }

    /// Whether it has been redacted or purged.
    async fn is_gone(&self, about: Option<&Scene>) -> Result<bool> {
        let Some(Scene { room, event, .. }) = about else { return Ok(false) };
        let query = ReadEvent { room: room.clone(), event: event.id.clone() };
        let now = self.shared.ctx.read(query).await?.map(|entry| entry.event.event);
        Ok(now.is_none_or(|now| {
            now.unsigned.redacted_because.is_some() || now.is_blank() && !event.is_blank()
        }))
    }
}

async fn wait_to_retry(pause: Duration) {
    fail::fail_point!("push.pause", |_| ());
    sleep(pause).await;
}

fn bring_forward(deadline: &mut Option<Instant>, within: Duration) {
    *deadline = deadline.iter().copied().chain([Instant::now() + within]).min();
}

fn count(outcome: &'static str) {
    metrics::counter!("halyard_pushes_total", "outcome" => outcome).increment(1);
}

/// A new epoch gives out again the positions after its start, which a cursor may have passed.
fn resume_at(cursor: Position, epoch: Option<Epoch>, log: &Frontier) -> Position {
    let is_of_another = epoch.is_some_and(|epoch| epoch != log.epoch);
    cursor.min(if is_of_another { log.inherited } else { log.position })
}

/// The first position from `from` on at which the user is joined.
fn stay_after(viewer: Viewer, from: Position) -> Option<Position> {
    let changes = viewer.memberships;
    let current = changes.partition_point(|change| change.position <= from).saturating_sub(1);
    let join = changes[current..].iter().find(|change| change.value == Some(Membership::Join))?;
    Some(join.position.max(from))
}
