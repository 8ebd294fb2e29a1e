//! What one pusher knows of its user and their rooms, and whether that still holds.
//!
//! Each question goes to the worker's cache, and to the stores if that cannot tell: for a backlog, and
//! for a user whom it does not hold.

use std::{
    borrow::Cow,
    collections::HashSet,
    convert::identity,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use halyard_answer::{Settings, Viewer};
use halyard_model::{
    Cursor, Event, Frontier, Hint, Membership, PartitionId, Position, Result, StateKey,
};
use halyard_protocol::{
    At,
    accounts::LoadAccounts,
    history::{Entry, ReadEvent, ReadState, ReadTimeline},
    push::{ReadPusher, ReadSurroundings, ReadToPush, Surroundings},
};
use halyard_worker::{AccountToPush, Recipient, RoomToPush};
use parking_lot::Mutex;
use ruma::{OwnedRoomId, RoomId, UserId};
use tokio::{sync::OwnedSemaphorePermit, time::Instant};

use crate::{
    judge::{Known, Rules, Scene, Sight, Target},
    registry::{Due, Span, Watcher},
    shared::Shared,
};

/// Between two attempts to have the worker follow the user.
const FOLLOW_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// A room that the user is in or invited to, or was after the pusher's cursor.
pub struct Watched {
    pub room: OwnedRoomId,
    pub memberships: Vec<At<Option<Membership>>>,
}

pub struct Reader<'a> {
    pub shared: &'a Shared,
    pub watcher: &'a Arc<Watcher>,
    /// The pusher's last call took long, and then failed.
    pub has_hung: AtomicBool,
    recipient: Option<(Recipient, OwnedSemaphorePermit)>,
    follow_at: Instant,
    /// The records up to here have been taken from the registry.
    noted: Position,
    /// None of those named the user's account after this.
    account_named: Position,
    /// Nor one of their member events.
    memberships_named: Position,
    /// The pusher's. `None` until it has first been read.
    since: Option<Position>,
    /// Each with a position at which it held.
    target: Mutex<Option<At<Arc<Target>>>>,
    rules: Mutex<Option<At<Arc<Rules>>>>,
}

/// The positions after which parts of an account are known not to have changed.
struct Changed {
    settings: Position,
    pushers: Position,
}

impl<'a> Reader<'a> {
    /// From here on, no change of the user's rooms or account goes unnoted.
    pub async fn new(shared: &'a Shared, watcher: &'a Arc<Watcher>) -> Self {
        let user = Hint::of(watcher.id.user.as_str());
        let noted = shared.registry.lock().watch(watcher, HashSet::from([user])).position;
        let mut reader = Self {
            shared,
            watcher,
            has_hung: AtomicBool::new(false),
            recipient: None,
            follow_at: Instant::now(),
            noted,
            account_named: noted,
            memberships_named: noted,
            since: None,
            target: Mutex::default(),
            rules: Mutex::default(),
        };
        let _place = shared.place_to_read(reader.user().as_str()).await;
        reader.follow();
        if let Some(recipient) = reader.recipient() {
            tokio::select! {
                () = recipient.until_loaded() => {}
                _ = shared.ctx.worker.until_down(reader.user(), |_| true) => {}
            }
        }
        reader
    }

    pub fn user(&self) -> &'a UserId {
        &self.watcher.id.user
    }

    pub fn recipient(&self) -> Option<&Recipient> {
        self.recipient.as_ref().map(|it| &it.0)
    }

    /// At the start of each round.
    pub fn take_in(&mut self, due: &Due, log: &Frontier) {
        self.noted = log.position;
        if due.account {
            self.account_named = log.position;
        }
        if !due.memberships.is_empty() {
            self.memberships_named = log.position;
        }
        if due.pusher {
            self.forget_target();
        }
        self.follow();
    }

    fn follow(&mut self) {
        let (Shared { ctx, followed, .. }, now) = (self.shared, Instant::now());
        if now >= self.follow_at {
            self.follow_at = now + FOLLOW_AGAIN_AFTER;
            self.recipient = self.recipient.take().filter(|it| !it.0.is_lost()).or_else(|| {
                let place = followed.clone().try_acquire_owned().ok()?;
                Some((ctx.worker.recipient(self.user()).ok()?, place))
            });
        }
    }

    pub async fn account_in_memory(&self, log: &Frontier) -> Option<AccountToPush> {
        self.recipient()?.account(log).await
    }

    pub async fn room_in_memory(&self, log: &Frontier, room: &RoomId) -> Option<RoomToPush> {
        self.recipient()?.room(log, room).await
    }

    /// Whether a record up to `log` that has not been taken from the registry may have made `what` due.
    async fn may_be_due(&self, log: &Frontier, what: impl Fn(&Due) -> bool) -> bool {
        if log.position > self.noted {
            // The records that have brought `log` have woken the registry too.
            tokio::task::yield_now().await;
        }
        log.position > self.noted && self.shared.registry.lock().may_be_due(self.watcher, log, what)
    }

    async fn changed(&self, log: &Frontier) -> Changed {
        if let Some(account) = self.account_in_memory(log).await {
            return Changed {
                settings: account.settings_changed,
                pushers: account.pushers_changed,
            };
        }
        let is_due = self.may_be_due(log, |due| due.account).await;
        let named = if is_due { log.position } else { self.account_named };
        Changed { settings: named, pushers: named }
    }

    /// The pusher as of `log` or later, unless it has been deleted.
    pub async fn target(&self, log: &Frontier) -> Result<Option<Arc<Target>>> {
        let changed = self.changed(log).await.pushers;
        let known = self.target.lock().clone().filter(|known| known.position >= changed);
        match known {
            Some(known) => Ok(Some(known.value)),
            None => Box::pin(self.read_target(&self.shared.ctx.feed.current())).await,
        }
    }

    async fn read_target(&self, log: &Frontier) -> Result<Option<Arc<Target>>> {
        let read = self.shared.ctx.cluster.read(log, ReadPusher { id: self.watcher.id.clone() });
        let stored =
            read.await?.filter(|it| self.since.is_none_or(|since| it.pusher.since == since));
        let target = stored.map(|stored| Arc::new(Target::new(stored)));
        *self.target.lock() = target.clone().map(|value| At { position: log.position, value });
        Ok(target)
    }

    /// From then on, another pusher with the same id counts as none.
    pub async fn first_target(&mut self, log: &Frontier) -> Result<Option<Arc<Target>>> {
        let _place = self.shared.place_to_read(self.user().as_str()).await;
        let target = self.read_target(log).await?;
        self.since = target.as_ref().map(|it| it.stored.pusher.since);
        Ok(target)
    }

    /// As it was last read.
    pub fn known_target(&self) -> Option<Arc<Target>> {
        Some(self.target.lock().as_ref()?.value.clone())
    }

    /// For a change that no record tells of.
    pub fn forget_target(&self) {
        *self.target.lock() = None;
    }

    /// As of `log` or later.
    pub async fn rules(&self, log: &Frontier) -> Result<Arc<Rules>> {
        let changed = self.changed(log).await.settings;
        if let Some(known) = self.rules.lock().as_ref().filter(|it| it.position >= changed) {
            return Ok(known.value.clone());
        }
        let read = Box::pin(self.read_rules(log)).await?;
        Ok(self.rules.lock().insert(read).value.clone())
    }

    async fn read_rules(&self, log: &Frontier) -> Result<At<Arc<Rules>>> {
        let user = self.user();
        if let Some(recipient) = self.recipient()
            && let Some((account, written)) = recipient.account_with_data(log).await
        {
            let value = self.shared.rules(user, &written, account.settings)?;
            return Ok(At { position: log.position.max(account.settings_changed), value });
        }
        let _place = self.shared.place_to_read(user.as_str()).await;
        let now = self.shared.ctx.feed.current();
        let (partition, users) = (now.map.partition_of(user.as_str()), vec![user.to_owned()]);
        let found = self.shared.ctx.cluster.read_partition(&now, partition, LoadAccounts { users });
        let written = Vec::from_iter(found.await?.into_iter().flatten().flat_map(|it| it.settings));
        let mut settings = Settings::default();
        written.iter().for_each(|data| settings.take_in(user, data));
        let value = self.shared.rules(user, &written, Arc::new(settings))?;
        Ok(At { position: now.position, value })
    }

    /// The user's rooms on some partitions, as of `log` or later. Each comes with a position after which
    /// nothing in it has concerned them.
    pub async fn rooms(
        &self,
        log: &Frontier,
        is_wanted: impl Fn(PartitionId) -> bool,
    ) -> Result<Vec<At<Watched>>> {
        if let Some(recipient) = self.recipient()
            && let Some(mut rooms) = recipient.rooms(log).await
        {
            rooms.retain(|it| is_wanted(log.map.partition_of(it.value.0.as_str())));
            let watched = |At { position, value: (room, memberships) }| At {
                position,
                value: Watched { room, memberships },
            };
            return Ok(rooms.into_iter().map(watched).collect());
        }
        let (worker, user) = (&self.shared.ctx.worker, self.user());
        let read = || worker.rooms_on(user, |id| is_wanted(*id));
        let place = self.shared.place_to_read(user.as_str()).await;
        let rooms = tokio::select! {
            biased;
            // It waits among those who need that partition.
            down = worker.until_down(user, &is_wanted) => {
                drop(place);
                let _place = self.shared.reading.take(down).await;
                read().await?
            }
            rooms = read() => rooms?,
        };
        let watched = rooms.into_iter().map(|it| At {
            position: it.latest.position,
            value: Watched { room: it.room, memberships: it.memberships },
        });
        Ok(watched.collect())
    }

    /// At most about `limit` events that the user was there to see, from `after` to the end of `span`,
    /// and where the next page begins. The last page has an invite that is still open.
    pub async fn page(
        &self,
        log: &Frontier,
        Watched { room, memberships }: &Watched,
        (span, after): (Span, Cursor),
        limit: u32,
    ) -> Result<(Vec<Sight>, Option<Cursor>)> {
        let viewer = Viewer { user: self.user(), memberships }.upto(log.position);
        let joined = stay_after(viewer, after.position).map(Cursor::start_of);
        let (before, mut page) = (Cursor::end_of(span.upto), (Vec::new(), None));
        if let Some(after) = joined.map(|it| it.max(after)).filter(|after| *after < before) {
            let query = ReadTimeline { room: room.clone(), after, before, backwards: false, limit };
            let held = self.room_in_memory(log, room).await;
            page = match held.and_then(|held| page_in_memory(&held, viewer, &query)) {
                Some(page) => page,
                None => Box::pin(self.stored_page(log, viewer, query)).await?,
            };
        }
        let invite = viewer.memberships.last().filter(|last| {
            last.value == Some(Membership::Invite)
                && span.after < last.position
                && last.position <= span.upto
        });
        if let Some(invite) = invite.filter(|_| page.1.is_none()) {
            for event in Box::pin(self.stored_own_member(log, room)).await? {
                let around = self.surroundings((log, span.upto), room, invite.position, &event);
                let around = Box::pin(around).await?;
                page.0.push(Sight::stored(event, invite.position, around));
            }
        }
        Ok(page)
    }

    async fn stored_page(
        &self,
        log: &Frontier,
        viewer: Viewer<'_>,
        query: ReadTimeline,
    ) -> Result<(Vec<Sight>, Option<Cursor>)> {
        let (room, since) = (query.room.clone(), (log, query.before.position));
        let place = self.shared.place_to_read(room.as_str()).await;
        let read = self.shared.recall.read(since, room.as_str(), ReadToPush(query), identity);
        let (page, around) = &*read.await?;
        drop(place);
        let mut sights = Vec::new();
        for (entry, around) in page.entries.iter().zip(around) {
            let at = entry.cursor.position;
            if !entry.event.backfill && is_theirs(viewer, entry) {
                sights.push(Sight::stored(entry.event.event.clone(), at, around.clone()));
            }
            for event in entry.event.event.late_messages() {
                let late = self.shared.ctx.read(ReadEvent { room: room.clone(), event }).await?;
                let Some(late) = late.filter(|it| is_theirs(viewer, it)) else { continue };
                let around = self.surroundings(since, &room, at, &late.event.event).await?;
                sights.push(Sight::stored(late.event.event, at, around));
            }
        }
        Ok((sights, page.entries.last().filter(|_| page.more).map(|last| last.cursor)))
    }

    async fn surroundings(
        &self,
        since: (&Frontier, Position),
        room: &RoomId,
        at: Position,
        event: &Event,
    ) -> Result<Surroundings> {
        let _place = self.shared.place_to_read(room.as_str()).await;
        let query = ReadSurroundings { room: room.to_owned(), at, sender: event.sender.clone() };
        let read = self.shared.recall.read(since, room.as_str(), query, identity);
        Ok(Arc::unwrap_or_clone(read.await?))
    }

    /// Gives a scene as much of its room's state as is wanted.
    pub async fn complete(&self, scene: &mut Scene, wanted: Known) -> Result<()> {
        let (room, sight) = (&*scene.room, &mut scene.sight);
        if sight.known >= wanted {
            return Ok(());
        }
        if let Some(recipient) = self.recipient().filter(|_| wanted == Known::Names)
            && let Some(state) =
                Box::pin(recipient.state((room, sight.at), true, &sight.event.sender)).await
        {
            (sight.state, sight.known) = (state, wanted);
            return Ok(());
        }
        let now = self.shared.ctx.feed.current();
        let around = self.surroundings((&now, scene.read_at), room, sight.at, &sight.event);
        (sight.state, sight.known) = (Box::pin(around).await?.state, Known::All);
        Ok(())
    }

    /// The user's present member event, or none.
    pub async fn own_member(&self, log: &Frontier, room: &RoomId) -> Result<Vec<Arc<Event>>> {
        if let Some(recipient) = self.recipient()
            && let Some(own) = recipient.state((room, log.position), false, self.user()).await
        {
            return Ok(own);
        }
        self.stored_own_member(log, room).await
    }

    async fn stored_own_member(&self, log: &Frontier, room: &RoomId) -> Result<Vec<Arc<Event>>> {
        let _place = self.shared.place_to_read(room.as_str()).await;
        let (at, keys) = (self.memberships_named, vec![StateKey::member(self.user())]);
        let query = ReadState {
            room: room.to_owned(),
            at,
            non_members: false,
            members: false,
            keys,
            deleted: false,
        };
        let read = self.shared.recall.read((log, at), room.as_str(), query, |state| state.events);
        Ok(Arc::unwrap_or_clone(read.await?))
    }

    /// The scene without what has been redacted or purged up to `log`. `None` if its event has been.
    pub async fn remains<'s>(
        &self,
        log: &Frontier,
        scene: &'s Scene,
        needs: Known,
    ) -> Result<Option<Cow<'s, Scene>>> {
        let Scene { room, read_at, sight: Sight { event, at, .. }, .. } = scene;
        let may_be_gone = match self.room_in_memory(log, room).await {
            Some(held) => held.may_have_removed_after(*read_at),
            None => {
                let is_due = |due: &Due| due.rooms.0.contains_key(&Hint::of(room.as_str()));
                *read_at < self.noted || self.may_be_due(log, is_due).await
            }
        };
        if !may_be_gone {
            return Ok(Some(Cow::Borrowed(scene)));
        }
        let query = ReadEvent { room: room.clone(), event: event.id.clone() };
        let now = Box::pin(self.shared.ctx.read(query)).await?.map(|entry| entry.event.event);
        let is_there = |now: &Arc<Event>| {
            now.unsigned.redacted_because.is_none() && (!now.is_blank() || event.is_blank())
        };
        let Some(now) = now.filter(is_there) else { return Ok(None) };
        if needs == Known::Nothing {
            return Ok(Some(Cow::Borrowed(scene)));
        }
        let around = Box::pin(self.surroundings((log, log.position), room, *at, &now)).await?;
        Ok(Some(Cow::Owned(Scene { sight: Sight::stored(now, *at, around), ..scene.clone() })))
    }
}

/// Only the store has the messages that came late, which go with a gap.
fn page_in_memory(
    room: &RoomToPush,
    viewer: Viewer,
    query: &ReadTimeline,
) -> Option<(Vec<Sight>, Option<Cursor>)> {
    let ReadTimeline { after, before, limit, .. } = *query;
    let is_past = after == Cursor::end_of(after.position);
    let from = if is_past { after.position } else { after.position.previous() };
    let (mut sights, mut last) = (Vec::new(), None);
    for commit in room.commits(from, before.position)? {
        (!commit.gap).then_some(())?;
        for entry in commit.timeline.iter().map(|it| &it.entry).filter(|it| it.cursor > after) {
            if sights.len() >= limit as usize {
                return Some((sights, last));
            }
            last = Some(entry.cursor);
            if !entry.event.backfill && is_theirs(viewer, entry) {
                let (event, at) = (entry.event.event.clone(), entry.cursor.position);
                sights.push(Sight::bare(event, at, commit.totals.joined));
            }
        }
    }
    Some((sights, None))
}

fn is_theirs(viewer: Viewer, entry: &Entry) -> bool {
    viewer.membership_at(entry.cursor.position) == Some(Membership::Join) && viewer.can_see(entry)
}

/// The first position from `from` on at which the user is joined.
fn stay_after(viewer: Viewer, from: Position) -> Option<Position> {
    let changes = viewer.memberships;
    let current = changes.partition_point(|change| change.position <= from).saturating_sub(1);
    let join = changes[current..].iter().find(|change| change.value == Some(Membership::Join))?;
    Some(join.position.max(from))
}
