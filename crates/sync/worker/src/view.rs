//! One room as one answer reads it: recent commits from memory, and anything older from the store.

use std::{
    any::Any,
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use futures::future::try_join_all;
use halyard_answer::{
    Few, List, OUTLINE, Placed, RoomSource, Selection, Shown, StateList, Step, Stretch, UserList,
    Viewer, is_present,
};
use halyard_model::{
    AccountData, Cursor, Error, Frontier, MEMBER, Membership, PartitionId, Position, ReadMark,
    Receipt, Result, RoomTotals, StateKey,
};
use halyard_protocol::{
    At, Owned, Query,
    history::{
        MemberRoom, ReadChanges, ReadHeroes, ReadReceipts, ReadState, ReadTimeline, RoomOf, RoomsOf,
    },
};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::{
    Backend,
    follow::off_thread_if_long,
    memberships::{OwnRoom, Standing},
    memo::{Fact, Key},
    recent::{Recent, Versions},
    room::Glance,
    user::User,
    worker::Shared,
};

/// Roughly the memory that a receipt or an id in a list takes.
const SMALL_ITEM: usize = 200;
const USERS_PER_READ: usize = 2048;

/// For each room, places in a list of users.
type Whereabouts = HashMap<OwnedRoomId, Vec<u32>>;

pub struct View<'a, B> {
    shared: &'a Shared<B>,
    user: &'a User,
    frontier: &'a Frontier,
    standing: Arc<Standing>,
    /// `None` for a room that the user is not in, of which the worker keeps nothing.
    followed: Option<Glance>,
}

impl<'a, B: Backend> View<'a, B> {
    /// Waits for each room's bodies up to `frontier`.
    pub async fn open_all(
        shared: &'a Shared<B>,
        user: &'a User,
        frontier: &'a Frontier,
        rooms: Vec<OwnRoom>,
    ) -> Vec<Self> {
        let mut views = Vec::with_capacity(rooms.len());
        for OwnRoom { standing, followed, .. } in rooms {
            let followed = match followed {
                Some(room) => Some(room.glance(&user.name, frontier.position).await),
                None => None,
            };
            views.push(Self { shared, user, frontier, standing, followed });
        }
        views
    }

    fn recent(&self) -> Option<&Recent> {
        self.followed.as_ref().map(|glance| &*glance.recent)
    }

    /// The end of the part of a range that only the store has, if there is such a part.
    fn stored_upto(&self, after: Position, upto: Position) -> Option<Position> {
        Some(self.recent().map_or(upto, |recent| recent.from.min(upto))).filter(|end| after < *end)
    }

    fn versions(&self, at: Position) -> Versions {
        self.recent().map_or(Versions::at(at), |recent| recent.versions(at))
    }

    fn key(&self, fact: Fact) -> Option<Key> {
        let Glance { room, recent, .. } = self.followed.as_ref()?;
        Some(Key::Room { serial: room.serial, redacted: recent.redacted, fact })
    }

    /// Reads as of the newest position, so that the reply shows every redaction that the key does.
    /// Each query names its own range.
    async fn read<Q: Query + Owned>(&self, query: Q) -> Result<Q::Reply> {
        let newest = self.shared.published.borrow().clone();
        if newest.epoch != self.frontier.epoch {
            return Err(Error::unavailable("the server was restored during this request"));
        }
        self.shared.read(&newest, query).await
    }

    fn remembered<T: Any + Send + Sync, Reading: Future<Output = Result<(Arc<T>, usize)>>>(
        &self,
        fact: Fact,
        read: impl FnOnce() -> Reading,
    ) -> impl Future<Output = Result<Arc<T>>> {
        self.shared.memo.get_or_read(self.key(fact), read)
    }

    async fn stored_step(&self, after: Position, upto: Position) -> Result<Arc<Step>> {
        let read = || async move {
            let changes = self.read(ReadChanges { room: self.room(), after, upto }).await?;
            let items = changes.deltas.len();
            let step = off_thread_if_long(items, move || Step::of_changes(upto, &changes)).await;
            let weight = step.weight();
            Ok((Arc::new(step), weight))
        };
        self.remembered(Fact::Step { after, upto }, read).await
    }

    fn state_query(&self, at: Position) -> ReadState {
        let room = self.room();
        ReadState { room, at, non_members: false, members: false, keys: Vec::new(), deleted: false }
    }

    async fn read_state(&self, query: ReadState) -> Result<(Arc<StateList>, usize)> {
        let state = self.read(query).await?;
        let deleted = state.deleted.iter().map(|(key, last)| Shown::tombstone(key, last));
        let events: Vec<_> = deleted.chain(state.events.into_iter().map(Shown::new)).collect();
        let weight = events.iter().map(|shown| shown.weight()).sum();
        Ok((off_thread_if_long(events.len(), || List::new(events)).await, weight))
    }

    /// Reads members together, and remembers each alone: timelines mix their senders freely.
    async fn read_members(&self, at: Position, users: &[&str]) -> Result<(Arc<StateList>, usize)> {
        let keys = users.iter().map(StateKey::member).collect();
        let read =
            self.read_state(ReadState { keys, deleted: true, ..self.state_query(at) }).await?;
        for user in users {
            let member = read.0.get((MEMBER, user)).cloned();
            if let (Some(key), Some(member)) = (self.key(Fact::Member(at, (*user).into())), member)
            {
                self.shared.memo.insert(key, member.clone(), member.weight());
            }
        }
        Ok(read)
    }

    async fn read_standing(&self) -> Result<Option<MemberRoom>> {
        let query = RoomOf { room: self.room(), user: self.user.id.clone() };
        Box::pin(self.shared.read(self.frontier, query)).await
    }

    async fn whereabouts(
        &self,
        users: &UserList,
        at: Position,
        partition: PartitionId,
    ) -> Result<Arc<Whereabouts>> {
        let read = || async move {
            let (mut found, mut places, mut weight) = (Whereabouts::new(), 0.., 0);
            for users in users.items().chunks(USERS_PER_READ) {
                let query = RoomsOf { users: users.to_vec() };
                let replies = self.shared.backend.read(self.frontier, partition, query).await?;
                for ((user, rooms), place) in users.iter().zip(replies).zip(&mut places) {
                    for room in rooms.into_iter().filter(|room| room.latest.value.encrypted) {
                        if is_present(
                            Viewer { user, memberships: &room.memberships }.membership_at(at),
                        ) {
                            found.entry(room.room).or_default().push(place);
                            weight += SMALL_ITEM;
                        }
                    }
                }
            }
            Ok((Arc::new(found), weight))
        };
        let key = Key::Whereabouts { list: users.identity(), at, partition };
        self.shared.memo.get_or_read(Some(key), read).await
    }

    fn room(&self) -> OwnedRoomId {
        self.standing.room.clone()
    }
}

impl<B: Backend> RoomSource for View<'_, B> {
    fn id(&self) -> &RoomId {
        &self.standing.room
    }

    fn memberships(&self) -> &[At<Option<Membership>>] {
        &self.standing.memberships
    }

    fn typing(&self) -> Option<&At<Arc<[OwnedUserId]>>> {
        self.followed.as_ref()?.typing.as_ref()
    }

    async fn steps(&self, after: Position, upto: Position) -> Result<Few<Arc<Step>>> {
        let mut steps = Few::new();
        if let Some(end) = self.stored_upto(after, upto) {
            steps.push(self.stored_step(after, end).await?);
        }
        let commits = self.recent().into_iter().flat_map(|recent| recent.between(after, upto));
        steps.extend(commits.map(|commit| &commit.step).filter(|step| !step.is_empty()).cloned());
        Ok(steps)
    }

    async fn timeline(&self, after: Cursor, before: Cursor, limit: usize) -> Result<Stretch> {
        if after >= before {
            return Ok(Stretch::default());
        }
        if let Some(recent) = self.recent().filter(|recent| before.position > recent.from) {
            return Ok(recent.timeline(after, before, limit));
        }
        let read = || async move {
            let (room, limit) = (self.room(), limit as u32);
            let page =
                self.read(ReadTimeline { room, after, before, backwards: true, limit }).await?;
            let older = page.entries.last().filter(|_| page.more).map(|entry| entry.cursor);
            let events: Few<_> = page.entries.into_iter().map(Placed::new).collect();
            let weight = events.iter().map(|placed| placed.shown.weight()).sum();
            Ok((Arc::new(Stretch { events, older }), weight))
        };
        Ok(Arc::unwrap_or_clone(
            self.remembered(Fact::Timeline { after, before, limit }, read).await?,
        ))
    }

    async fn receipts(&self, after: Position, upto: Position) -> Result<Vec<Receipt>> {
        let mut receipts = Vec::new();
        if let Some(upto) = self.stored_upto(after, upto) {
            let read = || async move {
                let receipts = self.read(ReadReceipts { room: self.room(), after, upto }).await?;
                let weight = receipts.len() * SMALL_ITEM;
                Ok((Arc::new(receipts), weight))
            };
            receipts =
                Arc::unwrap_or_clone(self.remembered(Fact::Receipts { after, upto }, read).await?);
        }
        let commits = self.recent().into_iter().flat_map(|recent| recent.between(after, upto));
        receipts.extend(commits.flat_map(|commit| &commit.receipts).cloned());
        Ok(receipts)
    }

    async fn totals(&self, at: Position) -> Result<RoomTotals> {
        if let Some(totals) = self.recent().and_then(|recent| recent.totals(at)) {
            return Ok(totals);
        }
        let at = self.stored_upto(Position(0), at).unwrap_or(at);
        Ok(self.stored_step(at, at).await?.totals)
    }

    async fn state(&self, at: Position, selection: Selection) -> Result<Arc<StateList>> {
        let versions = self.versions(at);
        let at = if selection == Selection::All { versions.state } else { versions.non_members };
        let read = || {
            let mut query = self.state_query(at);
            match selection {
                Selection::All => (query.non_members, query.members) = (true, true),
                Selection::AllButMembers => query.non_members = true,
                Selection::Outline => {
                    query.keys = OUTLINE.map(|kind| StateKey::new(kind, "")).into()
                }
            }
            self.read_state(query)
        };
        self.remembered(Fact::State(at, selection), read).await
    }

    async fn members(&self, at: Position, users: &[&str]) -> Result<Few<Arc<Shown>>> {
        let at = self.versions(at).state;
        let (mut members, mut unknown) = (Few::new(), Vec::new());
        for &user in users {
            match self.key(Fact::Member(at, user.into())).and_then(|key| self.shared.memo.get(&key))
            {
                Some(member) => members.push(member),
                None => unknown.push(user),
            }
        }
        if !unknown.is_empty() {
            let fact = Fact::Members(at, unknown.iter().map(|&user| user.into()).collect());
            let read = self.remembered(fact, || self.read_members(at, &unknown)).await?;
            members.extend(read.items().iter().cloned());
        }
        Ok(members)
    }

    async fn present(&self, at: Position) -> Result<Arc<UserList>> {
        let at = self.versions(at).state;
        let read = || async move {
            let members =
                self.read(ReadState { members: true, ..self.state_query(at) }).await?.events;
            let present = members.iter().filter(|member| is_present(member.membership));
            let users: Vec<_> = present
                .filter_map(|member| UserId::parse(member.state_key.as_deref()?).ok())
                .collect();
            let count = users.len();
            Ok((off_thread_if_long(count, || List::new(users)).await, count * SMALL_ITEM))
        };
        self.remembered(Fact::Present(at), read).await
    }

    async fn heroes(&self, at: Position) -> Result<Arc<Vec<Arc<Shown>>>> {
        let at = self.versions(at).state;
        let read = || async move {
            let heroes = self.read(ReadHeroes { room: self.room(), at }).await?;
            let heroes: Vec<_> = heroes.into_iter().map(Shown::new).collect();
            let weight = heroes.iter().map(|hero| hero.weight()).sum();
            Ok((Arc::new(heroes), weight))
        };
        self.remembered(Fact::Heroes(at), read).await
    }

    async fn read_mark(&self) -> Result<ReadMark> {
        if let Some(mark) = self.followed.as_ref().and_then(|glance| glance.read_mark) {
            return Ok(mark);
        }
        let value = self.read_standing().await?.map(|own| own.read_mark).unwrap_or_default();
        if let Some(glance) = &self.followed {
            glance
                .room
                .note_read_mark(&self.user.name, At { position: self.frontier.position, value });
        }
        Ok(value)
    }

    async fn is_forgotten(&self) -> Result<bool> {
        Ok(self.read_standing().await?.is_some_and(|own| own.forgotten))
    }

    async fn account_data(&self) -> Result<Vec<AccountData>> {
        let all = self.shared.account_data(self.frontier, self.user, Position(0));
        let mut data = Box::pin(all).await?;
        data.retain(|data| data.room.as_deref() == Some(self.id()));
        Ok(data)
    }

    async fn still_shared(
        &self,
        users: &UserList,
        at: Position,
        tokens: [Position; 2],
    ) -> Result<Vec<OwnedUserId>> {
        let is_other_joined = |own: &&Arc<Standing>| {
            let viewer = Viewer { user: &self.user.id, memberships: &own.memberships };
            own.room != self.id()
                && tokens.map(|at| viewer.membership_at(at)) == [Some(Membership::Join); 2]
        };
        let others = self.user.with_rooms(self.frontier.position, |rooms| -> Vec<_> {
            rooms.all().iter().map(|own| &own.standing).filter(is_other_joined).cloned().collect()
        });
        let others =
            others.await.map_err(|_| Error::unavailable("the account is being reloaded"))?;
        let partition_of = |own: &Arc<Standing>| self.frontier.map.partition_of(own.room.as_str());
        let partitions: BTreeSet<_> = others.iter().map(partition_of).collect();
        let reads: Vec<_> = partitions.iter().map(|id| self.whereabouts(users, at, *id)).collect();
        let found: HashMap<_, _> = partitions.iter().zip(try_join_all(reads).await?).collect();
        let places = others.iter().filter_map(|own| found[&partition_of(own)].get(&own.room));
        Ok(places.flatten().map(|place| users.items()[*place as usize].clone()).collect())
    }
}
