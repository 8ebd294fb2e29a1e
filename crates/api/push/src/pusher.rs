//! One pusher's task: it takes what is due, has it chosen and sent, and moves its cursor.
//!
//! Only a room's own events have an order. So a round goes in turns, each of which pushes the next event
//! of several rooms together.

use std::{collections::HashSet, sync::Arc, time::Duration};

use futures::{FutureExt, future::try_join_all};
use halyard_model::{Epoch, Error, Frontier, Hint, Membership, PartitionId, Position, Result};
use halyard_protocol::push::{Badge, StoredPusher};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    badge::{Counter, PAUSE_AFTER_FAILURE, Share},
    choosing::{self, Backlog},
    cursors::Progress,
    judge::Notification,
    reader::{Reader, Watched},
    registry::{Due, DueRooms, Span, Watcher},
    sending::{LONGEST_RETRY_PAUSE, Sent, Turn},
    shared::{RETRY_PAUSE, Shared},
};

const ROOMS_AT_ONCE: usize = 16;
const EVENTS_A_PAGE: u32 = 20;
/// In the pages of all those rooms together.
const EVENTS_HELD: u32 = 64;
/// Receipts within this time share one notification of the lower counts.
const RECOUNT_WITHIN: Duration = Duration::from_secs(3);

/// A phone takes far longer to show a notification.
const GATHERING: Duration = Duration::from_millis(200);

struct Task<'a> {
    reader: Reader<'a>,
    /// Of every position here. The task starts again in the next.
    epoch: Epoch,
    /// All up to here has been pushed.
    cursor: Position,
    /// What is left up to here is in `open` or `waiting`.
    taken: Position,
    open: Vec<Backlog>,
    waiting: DueRooms,
    /// In the order of their hints.
    rooms: Vec<Room>,
    counter: Counter,
    /// What the gateway was last told, as far as this task knows.
    told: Badge,
    /// When to see whether the counts have fallen below that.
    recount_by: Option<Instant>,
    /// For when the gateway next fails to take lower counts.
    recount_pause: Duration,
}

struct Room {
    hint: Hint,
    watched: Arc<Watched>,
    /// Its last commit that has been taken is no later.
    changed: Position,
    /// While the user is joined.
    share: Option<Share>,
}

pub async fn serve(shared: &Shared, watcher: &Arc<Watcher>) {
    loop {
        let outcome = Task::run(shared, watcher).await;
        watcher.set_resting(false);
        match outcome {
            Ok(false) => return,
            Ok(true) => {}
            Err(error) => {
                tracing::debug!(%error, user = %watcher.id.user, "a pusher goes back to its cursor");
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

impl<'a> Task<'a> {
    /// Returns false if there is no such pusher, and true if it went while being served.
    async fn run(shared: &'a Shared, watcher: &'a Arc<Watcher>) -> Result<bool> {
        let Some(mut task) = Box::pin(Self::start(shared, watcher)).await? else {
            watcher.with_progress(|progress| *progress = None);
            return Ok(false);
        };
        while task.round().await? {
            if task.cursor == task.taken {
                Box::pin(Turn { reader: &task.reader, badge: None }.end_failing()).await;
                task.rest().await;
            }
        }
        Ok(true)
    }

    async fn start(shared: &'a Shared, watcher: &'a Arc<Watcher>) -> Result<Option<Self>> {
        let mut reader = Reader::new(shared, watcher).await;
        let log = shared.fence().await?;
        let Some(target) = reader.first_target(&log).await? else { return Ok(None) };
        let cursor = watcher.with_progress(|known| resume(known, &target.stored, &log));
        if target.stored.epoch != Some(log.epoch) {
            shared.has_progress.notify_one();
        }
        let mut task = Self {
            reader,
            epoch: log.epoch,
            cursor,
            taken: cursor,
            open: Vec::new(),
            waiting: DueRooms::default(),
            rooms: Vec::new(),
            counter: Counter::default(),
            told: Badge::default(),
            recount_by: None,
            recount_pause: RETRY_PAUSE,
        };
        task.load_rooms(&log, &log.map.partition_ids().collect()).await?;
        Ok(Some(task))
    }

    /// Reads those of `partitions` again. Returns the rooms that were not watched before, unless they
    /// have not changed since the cursor.
    async fn load_rooms(
        &mut self,
        log: &Frontier,
        partitions: &HashSet<PartitionId>,
    ) -> Result<Vec<Hint>> {
        let Reader { shared, watcher, .. } = self.reader;
        // Since they were noted, a split may have moved some of their rooms.
        let is_due =
            |id| shared.ctx.feed.current().map.ancestry(id).any(|id| partitions.contains(&id));
        let (mut rooms, mut new) = (Vec::new(), HashSet::new());
        for read in self.reader.rooms(log, is_due).await? {
            let Some(last) = read.value.memberships.last() else { continue };
            let is_joined = last.value == Some(Membership::Join);
            if is_joined || last.value == Some(Membership::Invite) || last.position > self.cursor {
                let (hint, watched) = (Hint::of(read.value.room.as_str()), Arc::new(read.value));
                let known = self.find(hint, &watched);
                new.extend(known.is_none().then(|| watched.room.clone()));
                let share = is_joined.then(|| known.and_then(|it| it.share).unwrap_or_default());
                let changed = known.map_or(Position(0), |it| it.changed);
                rooms.push(Room { hint, watched, changed, share });
            }
        }
        self.rooms.retain(|it| !is_due(log.map.partition_of(it.watched.room.as_str())));
        self.rooms.extend(rooms);
        self.rooms.sort_unstable_by_key(|it| it.hint);
        self.rooms.shrink_to_fit();
        let hints = self.rooms.iter().map(|it| it.hint);
        let hints = hints.chain([Hint::of(watcher.id.user.as_str())]).collect();
        let unnoted = shared.registry.lock().watch(watcher, hints);
        if new.len() > 1 {
            // Only a read that follows the watching covers all that went unnoted.
            for read in self.reader.rooms(&unnoted, is_due).await? {
                if read.position <= self.cursor {
                    new.remove(&read.value.room);
                }
            }
        }
        let new = Vec::from_iter(new.iter().map(|room| Hint::of(room.as_str())));
        // This round ends before the watching began, so the next one reads them too.
        new.iter().for_each(|room| watcher.note(|due| due.add_room(*room, Span::ALL)));
        Ok(new)
    }

    fn alike(&self, hint: Hint) -> std::ops::Range<usize> {
        let first = self.rooms.partition_point(|it| it.hint < hint);
        first..first + self.rooms[first..].iter().take_while(|it| it.hint == hint).count()
    }

    fn find(&self, hint: Hint, room: &Watched) -> Option<&Room> {
        self.rooms[self.alike(hint)].iter().find(|it| it.watched.room == room.room)
    }

    /// Returns false once the pusher is gone.
    async fn round(&mut self) -> Result<bool> {
        let (mut due, log) = self.reader.shared.registry.lock().take(self.reader.watcher);
        if log.epoch != self.epoch {
            return Err(Error::unavailable("the log is in another epoch"));
        }
        self.reader.take_in(&due, &log);
        if !due.memberships.is_empty() {
            let new = Box::pin(self.load_rooms(&log, &due.memberships)).await?;
            new.into_iter().for_each(|room| due.rooms.add(room, Span::ALL));
        }
        if due.pusher && self.reader.target(&log).await?.is_none() {
            return Ok(false);
        }
        let may_fall =
            self.sift(due.rooms, &log).await || due.account || !due.memberships.is_empty();
        if may_fall && self.told.unread > 0 {
            self.recount_by.get_or_insert_with(|| Instant::now() + RECOUNT_WITHIN);
        }
        self.taken = self.taken.max(log.position);
        let has_work = !self.open.is_empty() || !self.waiting.0.is_empty();
        if !has_work {
            self.advance(self.taken);
        }
        // Boxed, so that a pusher at rest holds little memory.
        let is_recount_due = self.recount_by.is_some_and(|it| it <= Instant::now());
        Ok((!has_work || Box::pin(self.push_rooms(&log)).await?)
            && (!is_recount_due || Box::pin(self.lower_badge(&log)).await?))
    }

    /// Adds to `waiting` the spans that may hold a notification. Returns whether the counts may have fallen.
    async fn sift(&mut self, due: DueRooms, log: &Frontier) -> bool {
        if due.0.is_empty() {
            return false;
        }
        let (user, mut may_fall) = (self.reader.user(), false);
        let account = self.reader.account_in_memory(log).await;
        for (hint, Span { after, upto }) in due.0 {
            let span = Span { after: after.max(self.taken), upto: upto.min(log.position) };
            for place in self.alike(hint) {
                let Room { watched, changed, share, .. } = &mut self.rooms[place];
                *changed = span.upto;
                let held = self.reader.room_in_memory(log, &watched.room).await;
                may_fall |= share.as_mut().is_some_and(Share::note_change);
                let commits = held.as_ref().and_then(|it| it.commits(span.after, span.upto));
                let is_silent = commits.zip(account.as_ref()).is_some_and(|(mut all, account)| {
                    all.all(|it| choosing::is_silent(it, &watched.room, user, &account.settings))
                });
                if !is_silent && span.after < span.upto {
                    self.waiting.add(hint, span);
                }
            }
        }
        self.report(|progress| progress.judged = log.position);
        may_fall
    }

    /// Takes turns until nothing is left, or another room is due and could join them.
    /// Returns false once the pusher is gone.
    async fn push_rooms(&mut self, log: &Frontier) -> Result<bool> {
        for place in 0..self.open.len() {
            let Backlog { hint, room, .. } = &self.open[place];
            self.open[place].room = self.find(*hint, room).map_or(room, |it| &it.watched).clone();
        }
        loop {
            self.open_waiting();
            if self.open.is_empty() {
                self.advance(self.taken);
                (self.open, self.waiting) = Default::default();
                return Ok(true);
            }
            let limit = (EVENTS_HELD / self.open.len() as u32).clamp(1, EVENTS_A_PAGE);
            try_join_all(self.open.iter_mut().map(|it| it.refill(&self.reader, log, limit)))
                .await?;
            let turn = Vec::from_iter(self.open.iter_mut().filter_map(Backlog::pop));
            if !turn.is_empty() {
                let badge = self.badge(log).await?;
                if !self.send(turn, badge).await? {
                    return Ok(false);
                }
                self.report(|progress| progress.pushed = log.position);
            }
            self.open.retain(|it| !it.is_done());
            let left = self.open.iter().map(|it| &it.span).chain(self.waiting.0.values());
            let Some(oldest) = left.map(|span| span.after).min() else { continue };
            self.advance(oldest);
            let is_another_due = |due: &Due| {
                !due.memberships.is_empty() || due.rooms.0.keys().any(|room| !self.is_open(*room))
            };
            let has_place = self.open.len() < ROOMS_AT_ONCE
                && self.waiting.0.keys().all(|it| self.is_open(*it));
            let Reader { shared, watcher, .. } = self.reader;
            if has_place
                && oldest < self.taken
                && shared.registry.lock().may_be_due(watcher, log, is_another_due)
            {
                return Ok(true);
            }
        }
    }

    fn is_open(&self, room: Hint) -> bool {
        self.open.iter().any(|it| it.hint == room)
    }

    /// The oldest first. Rooms that have one hint share a span, and so are opened together.
    fn open_waiting(&mut self) {
        while self.open.len() < ROOMS_AT_ONCE
            && let closed = self.waiting.0.iter().filter(|it| !self.is_open(*it.0))
            && let Some((&hint, &span)) = closed.min_by_key(|it| it.1.after)
        {
            self.waiting.0.remove(&hint);
            for room in &self.rooms[self.alike(hint)] {
                let quiet_upto = if room.changed <= span.upto { self.taken } else { span.upto };
                self.open.push(Backlog::new(hint, room.watched.clone(), span, quiet_upto));
            }
        }
    }

    async fn badge(&mut self, log: &Frontier) -> Result<Option<Badge>> {
        let shares =
            self.rooms.iter_mut().filter_map(|it| Some((&*it.watched.room, it.share.as_mut()?)));
        self.counter.sum(&self.reader, log, shares.collect()).await
    }

    /// Returns false once the pusher is gone.
    async fn send(&mut self, turn: Vec<Notification>, badge: Option<Badge>) -> Result<bool> {
        let sent = Turn { reader: &self.reader, badge }.send(turn).await?;
        if sent == Sent::Told {
            self.told = badge.unwrap_or(self.told);
            self.reader.watcher.set_badge(self.told.unread > 0);
        }
        Ok(sent != Sent::PusherIsGone)
    }

    /// Tells the gateway of counts that have fallen. Returns false once the pusher is gone.
    async fn lower_badge(&mut self, log: &Frontier) -> Result<bool> {
        let badge = self.badge(log).await?;
        let is_lower = |told: Badge| badge.map(|it| it.unread < told.unread);
        if is_lower(self.told) == Some(true)
            && !self.send(vec![Notification::of_counts()], badge).await?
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

    /// Waits until something is due, and then for other pushers to go on with. One that is behind does not wait.
    async fn rest(&self) {
        self.reader.watcher.set_resting(true);
        let woken = || self.reader.watcher.wake.notified();
        if woken().now_or_never().is_some() {
            return;
        }
        match self.recount_by {
            Some(deadline) => drop(timeout_at(deadline, woken()).await),
            None => woken().await,
        }
        self.reader.shared.ctx.cluster.gather(GATHERING).await;
        // The next round takes all that has become due meanwhile.
        woken().now_or_never();
    }

    fn advance(&mut self, cursor: Position) {
        self.cursor = cursor;
        self.report(|progress| progress.cursor = progress.cursor.max(cursor));
    }

    fn report(&self, change: impl FnOnce(&mut Progress)) {
        let is_unsaved = self.reader.watcher.with_progress(|progress| {
            progress.as_mut().is_some_and(|it| (change(it), it.has_news()).1)
        });
        if is_unsaved {
            self.reader.shared.has_progress.notify_one();
        }
    }
}

/// Returns where to carry on: at the stored cursor, or where this node had got to.
fn resume(known: &mut Option<Progress>, stored: &StoredPusher, log: &Frontier) -> Position {
    let (since, is_of_this_epoch) = (stored.pusher.since, stored.epoch == Some(log.epoch));
    // A new epoch gives out again the positions after its start, which a cursor may have passed.
    let end = if is_of_this_epoch || stored.epoch.is_none() { log.position } else { log.inherited };
    let cursor = stored.pusher.cursor.min(end);
    known.take_if(|it| (it.since, it.epoch) != (since, log.epoch));
    let progress = known.get_or_insert(Progress::new(since, log.epoch, cursor, is_of_this_epoch));
    progress.cursor = progress.cursor.max(cursor).min(log.position);
    progress.cursor
}
