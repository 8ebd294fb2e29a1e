//! One room as one answer reads it: recent commits from memory, and anything older from the store.

use std::{any::Any, collections::BTreeSet, ops::RangeInclusive, pin::pin, sync::Arc};

use futures::try_join;
use halyard_answer::{
    Few, ITEMS_PER_BLOCK, LONG_LIST, List, OUTLINE, Placed, RoomSource, Selection, Shown,
    StateList, Step, Stretch, UserList, Viewer, is_present, sliding::Children,
};
use halyard_budget::{deferring_tag, memory_for, refund, take_turns, with_tab};
use halyard_model::{
    AccountData, Added, CountingRules, Cursor, Error, Event, Frontier, MEMBER, Membership,
    Position, Receipt, Result, RoomTotals, StateKey, Sticky, THREADS_LISTED,
    THREADS_LISTED_UNASKED, Unread, now_ms,
};
use halyard_protocol::{
    At, Owned, Query,
    deferred::{
        Deferrable, Deferring, ReadMoves, ReadStateAmong, ReadStatePage, StateCursor, StateRange,
        shrink,
    },
    history::{
        CountUnread, HEROES_KEPT, ReadActivity, ReadChanges, ReadEvent, ReadHeroes, ReadPresent,
        ReadReceipts, ReadState, ReadSticky, ReadTimeline, RoomOf, SkipLull,
    },
    moving::{MemberChanges, ReadMemberChanges},
    relations::{Bundle, ReadBundles},
};
use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId};

use super::{elsewhere::Elsewhere, gather::Gathering};
use crate::{
    Backend,
    cache::{
        absent::Attendance,
        counting::Counted,
        memberships::{OwnRoom, Standing},
        memo::{Fact, Key, SMALL_ITEM},
        past::{Past, widen},
        recent::{Recent, Versions},
        room::Glance,
        typing::Typist,
        user::User,
    },
    offload::off_thread_if_long,
    shared::Shared,
};

/// Changed keys times readers on this worker. Fewer are all answered within some tens of milliseconds.
const MASS_CHANGE: usize = 4096;

struct LastMember {
    event: Arc<Shown>,
    current: RangeInclusive<Position>,
}

pub struct View<'a, B> {
    shared: &'a Shared<B>,
    user: &'a User,
    frontier: &'a Frontier,
    standing: Arc<Standing>,
    /// `None` for a room that none of this worker's users is in, or was a moment ago.
    followed: Option<Glance>,
    /// Not if the answer takes contents apart.
    pub may_defer: bool,
}

impl<'a, B: Backend> View<'a, B> {
    /// The position of each typist's last notice.
    pub fn typing_notices(&self) -> impl Iterator<Item = Position> {
        let list = self.followed.iter().filter_map(|glance| glance.typing.as_ref());
        list.flat_map(|list| &*list.value).map(|typist| typist.position)
    }

    /// Waits for each room's bodies up to `frontier`.
    pub async fn open_all(
        shared: &'a Shared<B>,
        user: &'a User,
        frontier: &'a Frontier,
        rooms: Few<OwnRoom>,
    ) -> Few<Self> {
        let mut views = Few::with_capacity(rooms.len());
        for OwnRoom { standing, followed, .. } in rooms {
            let as_others_follow_it = || {
                let directory = shared.directory.read();
                directory.room(&standing.room).filter(|_| directory.routed.epoch == frontier.epoch)
            };
            let followed = match followed.or_else(as_others_follow_it) {
                Some(room) => Some(room.glance(user, frontier.position).await),
                None => None,
            };
            views.push(Self { shared, user, frontier, standing, followed, may_defer: true });
        }
        views
    }

    /// The last position up to `at` at which the room's timeline or state changed. If that is before
    /// `floor`, any position before `floor` may be given instead.
    pub async fn last_active(&self, floor: Position, at: Position) -> Result<Position> {
        let at = match self.recent().map_or(Err(at), |recent| recent.last_active(at)) {
            Err(bound) if bound >= floor => bound,
            Ok(last) | Err(last) => return Ok(last),
        };
        let read = || async move {
            Ok((Arc::new(self.read(ReadActivity { room: self.room(), at }).await?), 0))
        };
        Ok(*self.remembered(Fact::Activity(at), read).await?)
    }

    /// The rooms of this space.
    pub async fn children(&self) -> Result<Arc<Children>> {
        let at = self.versions(self.frontier.position).non_members;
        let read = || async move {
            let children = Children::new(if self.is_paged() {
                Box::pin(self.children_in_pages(at)).await?
            } else {
                let query = ReadState { non_members: true, ..self.state_query(at) };
                Children::among(&self.read(query).await?.events).collect()
            });
            let weight = children.weight();
            Ok((Arc::new(children), weight))
        };
        self.remembered(Fact::Children(at), read).await
    }

    /// Each page takes memory only while it is searched.
    async fn children_in_pages(&self, at: Position) -> Result<BTreeSet<String>> {
        let range = StateRange { non_members: true, ..StateRange::changed(self.room(), None, at) };
        let (mut rooms, mut next) = (BTreeSet::new(), Some(StateCursor::START));
        while let Some(from) = next {
            let read = self.read(ReadStatePage { range: range.clone(), from });
            let (page, rest) = with_tab(pin!(read)).await?;
            rooms.extend(Children::among(&page.events));
            next = rest;
        }
        Ok(rooms)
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

    /// Placeholders are of one answer, and so are never shared.
    fn key(&self, fact: Fact) -> Option<Key> {
        let Glance { room, recent, .. } =
            self.followed.as_ref().filter(|_| deferring_tag().is_none())?;
        Some(Key::Room { serial: room.serial, redacted: recent.redacted, fact })
    }

    /// Reads as of the newest position, so that the reply shows every redaction that the key does.
    /// Each query names its own range.
    async fn read<Q: Query + Owned>(&self, query: Q) -> Result<Q::Reply> {
        self.shared.read(&*self.shared.newest(self.frontier.epoch)?, query).await
    }

    async fn read_events<Q: Deferrable>(&self, query: Q) -> Result<Q::Reply> {
        match deferring_tag().filter(|_| self.may_defer) {
            Some(tag) => Box::pin(self.read(Deferring { tag, query })).await,
            None => self.read(query).await,
        }
    }

    fn remembered<T: Any + Send + Sync, Reading: Future<Output = Result<(Arc<T>, usize)>>>(
        &self,
        fact: Fact,
        read: impl FnOnce() -> Reading,
    ) -> impl Future<Output = Result<Arc<T>>> {
        self.shared.memo.get_or_read(self.key(fact), read)
    }

    /// The start of the range to read for this one, if the reply will be remembered.
    fn widened(&self, after: Position, upto: Position) -> Position {
        if self.followed.is_some() && deferring_tag().is_none() {
            widen(after, upto)
        } else {
            after
        }
    }

    async fn past(&self, after: Position, upto: Position) -> Result<Arc<Past>> {
        let read = || async move {
            let past =
                Past::new(self.read_events(ReadChanges { room: self.room(), after, upto }).await?);
            let weight = past.weight();
            Ok((Arc::new(past), weight))
        };
        self.remembered(Fact::Changes { after, upto }, read).await
    }

    async fn stored_steps(&self, after: Position, upto: Position) -> Result<Few<Arc<Step>>> {
        let past = self.past(self.widened(after, upto), upto).await?;
        let mut steps = Few::new();
        for span in past.spans_after(after) {
            let past = past.clone();
            let fold = || async move {
                let step =
                    off_thread_if_long(past.count_deltas(span), move || past.step(span)).await;
                let weight = step.weight();
                Ok((Arc::new(step), weight))
            };
            steps.push(self.remembered(Fact::Step(span), fold).await?);
            tokio::task::consume_budget().await;
        }
        Ok(steps)
    }

    /// The room's totals spare nearly every room the read.
    async fn stored_sticky(&self, after: Position, upto: Position) -> Result<Vec<Arc<Event>>> {
        if self.totals(self.frontier.position).await?.sticky_until_ts <= now_ms() {
            return Ok(Vec::new());
        }
        let read = || async move {
            let events = self.read_events(ReadSticky { room: self.room(), upto }).await?;
            let weight = events.iter().map(|event| SMALL_ITEM + event.value.bytes()).sum();
            Ok((Arc::new(events), weight))
        };
        let read = self.remembered(Fact::Sticky(upto), read).await?;
        let newer = read.iter().filter(|it| it.position > after && it.value.is_still_sticky());
        Ok(newer.map(|event| event.value.clone()).collect())
    }

    fn is_mass_change(&self, steps: &[Arc<Step>]) -> bool {
        let lists = steps.iter().filter_map(|step| step.state.as_ref());
        let keys: usize = lists.map(|list| list.items().len()).sum();
        let readers = || self.followed.as_ref().map_or(1, |it| it.room.count_wakeful());
        keys > 0 && keys * readers() >= MASS_CHANGE
    }

    fn state_query(&self, at: Position) -> ReadState {
        let room = self.room();
        ReadState { room, at, non_members: false, members: false, keys: Vec::new(), deleted: false }
    }

    async fn read_state(&self, query: ReadState) -> Result<(Arc<StateList>, usize)> {
        let events = Shown::all_of(self.read_events(query).await?);
        let weight = events.iter().map(|shown| shown.weight()).sum();
        Ok((off_thread_if_long(events.len(), || List::new(events)).await, weight))
    }

    /// Reads members together, and remembers each alone: timelines mix their senders freely.
    async fn read_members(&self, at: Position, users: Vec<String>) -> Result<Arc<StateList>> {
        let keys = users.iter().map(StateKey::member).collect();
        let (read, _) =
            self.read_state(ReadState { keys, deleted: true, ..self.state_query(at) }).await?;
        self.remember_members(at, read.items());
        Ok(read)
    }

    /// Newcomers go last, so a full list lasts until one of its members changes.
    fn unchanged_heroes(&self, at: Position) -> Option<Arc<Vec<Arc<Shown>>>> {
        let last =
            self.shared.memo.get::<At<Arc<Vec<Arc<Shown>>>>>(&self.key(Fact::LastHeroes)?)?;
        let holds = last.value.iter().all(|hero| is_present(hero.event.membership))
            && self.recent()?.leaves_alone(&last.value, last.position, at);
        holds.then(|| last.value.clone())
    }

    /// For a member whose event has not changed between `since` and `upto`.
    fn remembered_member(&self, user: &str, since: Position, upto: Position) -> Option<Arc<Shown>> {
        let memo = &self.shared.memo;
        let member = memo.get(&self.key(Fact::Member(since, user.into()))?).or_else(|| {
            let last = memo.get::<LastMember>(&self.key(Fact::LastMember(user.into()))?)?;
            last.current.contains(&since).then(|| last.event.clone())
        })?;
        self.carry_forward(&member, since, upto);
        Some(member)
    }

    /// Reads of members are filed under a position that moves whenever the worker drops a change of
    /// state. This keeps one good past the changes that are known to have left it alone.
    fn carry_forward(&self, member: &Arc<Shown>, since: Position, upto: Position) {
        let (memo, changed) = (&self.shared.memo, self.versions(upto).state);
        let user = member.event.state_key.as_deref().unwrap_or_default();
        if changed > since
            && let Some(key) = self.key(Fact::LastMember(user.into()))
            && memo.get::<LastMember>(&key).is_none_or(|last| *last.current.end() < changed)
        {
            let last = LastMember { event: member.clone(), current: since..=changed };
            memo.insert(key, Arc::new(last), member.weight());
        }
    }

    fn remember_members(&self, at: Position, members: &[Arc<Shown>]) {
        for member in members {
            let user = member.event.state_key.as_deref().unwrap_or_default();
            if let Some(key) = self.key(Fact::Member(at, user.into())) {
                self.shared.memo.insert(key, member.clone(), member.weight());
            }
        }
    }

    async fn gather_members(
        &self,
        at: Position,
        users: &[&str],
    ) -> Result<(Arc<Few<Arc<Shown>>>, usize)> {
        let has_many_members =
            self.followed.as_ref().is_some_and(|glance| glance.room.has_many_members());
        let place = self.key(Fact::Gathering(at)).filter(|_| has_many_members);
        let open = || async { Ok((Arc::new(Gathering::default()), SMALL_ITEM)) };
        let gathering = self.shared.memo.get_or_read(place, open).await?;
        let read = gathering.share(users, |all| self.read_members(at, all)).await?;
        let members: Few<_> =
            users.iter().filter_map(|user| read.get((MEMBER, user)).cloned()).collect();
        let weight = members.iter().map(|member| member.weight()).sum();
        Ok((Arc::new(members), weight))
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

    fn inviters(&self) -> &[At<OwnedUserId>] {
        &self.standing.inviters
    }

    fn typing(&self) -> Option<At<impl Iterator<Item = &OwnedUserId> + Clone>> {
        let At { position, value } = self.followed.as_ref()?.typing.as_ref()?;
        Some(At { position: *position, value: value.iter().filter_map(Typist::if_still_typing) })
    }

    async fn absent_typists(&self) -> Result<Few<&OwnedUserId>> {
        let Some((glance, typing)) = self.followed.as_ref().zip(self.typing()) else {
            return Ok(Few::new());
        };
        let [mut gone, unknown] = [Attendance::Gone, Attendance::Unknown].map(|wanted| {
            Few::from_iter(typing.value.clone().filter(|user| glance.absent.get(user) == wanted))
        });
        if !unknown.is_empty() {
            let position = self.frontier.position;
            let users = Few::from_iter(unknown.iter().map(|user| user.as_str()));
            let members = Box::pin(self.members(position, &users)).await?;
            for user in unknown {
                let own =
                    members.iter().find(|it| it.event.state_key.as_deref() == Some(user.as_str()));
                let value = own.map_or(Attendance::Gone, |own| Attendance::of(own));
                glance.room.learn_attendance(user, At { position, value });
                gone.extend((value == Attendance::Gone).then_some(user));
            }
        }
        Ok(gone)
    }

    async fn steps(&self, after: Position, upto: Position) -> Result<Few<Arc<Step>>> {
        let mut steps = Few::new();
        if self.versions(upto).state_and_keys <= after {
            return Ok(steps);
        }
        if let Some(end) = self.stored_upto(after, upto) {
            steps = Box::pin(self.stored_steps(after, end)).await?;
        }
        let commits = self.recent().into_iter().flat_map(|recent| recent.between(after, upto));
        steps.extend(commits.map(|commit| &commit.step).filter(|step| !step.is_empty()).cloned());
        if self.is_mass_change(&steps) {
            take_turns(&self.shared.turns).await;
        }
        Ok(steps)
    }

    async fn timeline(&self, after: Cursor, before: Cursor, limit: usize) -> Result<Stretch> {
        if after >= before {
            return Ok(Stretch::default());
        }
        if let Some(recent) = self.recent().filter(|recent| before.position > recent.from) {
            return Ok(recent.timeline(after, before, limit));
        }
        let wide = after.min(Cursor::end_of(self.widened(after.position, before.position)));
        let read = || async move {
            let (room, after, limit) = (self.room(), wide, limit as u32);
            let page = self
                .read_events(ReadTimeline { room, after, before, backwards: true, limit })
                .await?;
            let older = page.entries.last().filter(|_| page.more).map(|entry| entry.cursor);
            let events: Few<_> = page.entries.into_iter().map(Placed::new).collect();
            let weight = events.iter().map(|placed| placed.weight()).sum();
            Ok((Arc::new(Stretch { events, older }), weight))
        };
        let read = self.remembered(Fact::Timeline { after: wide, before, limit }, read).await?;
        let events = read.events.iter().take_while(|placed| after < placed.entry.cursor);
        Ok(Stretch {
            events: events.cloned().collect(),
            older: read.older.filter(|older| after < *older),
        })
    }

    async fn skip_lull(&self, before: Cursor) -> Result<Cursor> {
        let is_in_memory = self.recent().is_some_and(|recent| before.position > recent.from);
        if is_in_memory {
            return Ok(before);
        }
        let read = || async move {
            Ok((Arc::new(self.read(SkipLull { room: self.room(), before }).await?), 0))
        };
        Ok(*self.remembered(Fact::Lull(before), read).await?)
    }

    async fn event(&self, at: Position, id: &EventId) -> Result<Option<Arc<Placed>>> {
        let read = || async move {
            let entry = self.read(ReadEvent { room: self.room(), event: id.to_owned() }).await?;
            let placed = entry.map(Placed::new);
            let weight = placed.as_ref().map_or(0, |placed| placed.weight());
            Ok((Arc::new(placed), weight))
        };
        Ok((*self.remembered(Fact::Event(at, id.to_owned()), read).await?).clone())
    }

    async fn bundles(
        &self,
        query: ReadBundles,
        most_bytes: usize,
    ) -> Result<Vec<(OwnedEventId, Bundle)>> {
        let most_bytes = Added::new(most_bytes);
        self.read(ReadBundles { most_bytes, ..query }).await
    }

    async fn receipts(&self, after: Position, upto: Position) -> Result<Vec<Receipt>> {
        let mut receipts = Vec::new();
        if let Some(upto) = self.stored_upto(after, upto) {
            let wide = self.widened(after, upto);
            let read = || async move {
                let query = ReadReceipts { room: self.room(), after: wide, upto };
                let receipts = self.read(query).await?;
                let weight = receipts.len() * SMALL_ITEM;
                Ok((Arc::new(receipts), weight))
            };
            let read = self.remembered(Fact::Receipts { after: wide, upto }, read).await?;
            // The store keeps only a user's last few, and gives the oldest for any that is gone.
            if read.iter().any(|receipt| receipt.position > self.frontier.position) {
                return Err(Error::Overloaded { retry_after_ms: 100 });
            }
            let newer = read.iter().filter(|receipt| receipt.position > after);
            receipts.extend(newer.map(|receipt| receipt.value.clone()));
        }
        let commits = self.recent().into_iter().flat_map(|recent| recent.between(after, upto));
        receipts.extend(commits.flat_map(|commit| &commit.receipts).cloned());
        Ok(receipts)
    }

    async fn sticky(&self, after: Position, upto: Position) -> Result<Vec<Arc<Event>>> {
        let recent = self.recent();
        if recent.and_then(|it| it.totals(upto)).is_some_and(|it| it.sticky_until_ts == 0) {
            return Ok(Vec::new());
        }
        let commits = || recent.into_iter().flat_map(|recent| recent.between(after, upto));
        let events = commits().flat_map(|commit| &commit.timeline).map(|it| &it.shown.event);
        let mut newest = Vec::from_iter(events.filter(|event| event.is_still_sticky()).cloned());
        let mut stored_upto = self.stored_upto(after, upto);
        // Only the store has late ones, and knows which of too many are kept.
        if commits().any(|commit| commit.has_late_sticky)
            || newest.iter().map(|event| event.bytes()).sum::<usize>() > Sticky::ROOM_BYTES
        {
            (stored_upto, newest) = (commits().last().map(|it| it.step.position), Vec::new());
        }
        let Some(end) = stored_upto else { return Ok(newest) };
        Ok([Box::pin(self.stored_sticky(after, end)).await?, newest].concat())
    }

    async fn totals(&self, at: Position) -> Result<RoomTotals> {
        if let Some(totals) = self.recent().and_then(|recent| recent.totals(at)) {
            return Ok(totals);
        }
        let at = self.stored_upto(Position(0), at).unwrap_or(at);
        Ok(self.past(at, at).await?.totals())
    }

    async fn state(&self, at: Position, selection: Selection) -> Result<Arc<StateList>> {
        // A warm initial sync of thousands of rooms would otherwise never give way.
        tokio::task::consume_budget().await;
        let versions = self.versions(at);
        let members =
            matches!(selection, Selection::All | Selection::WithDeleted { members: true });
        let at = if members { versions.state } else { versions.non_members };
        let read = || {
            let mut query = self.state_query(at);
            match selection {
                Selection::All => (query.non_members, query.members) = (true, true),
                Selection::AllButMembers => query.non_members = true,
                Selection::WithDeleted { members } => {
                    (query.non_members, query.members, query.deleted) = (true, members, true);
                }
                Selection::Outline => {
                    query.keys = OUTLINE.map(|kind| StateKey::new(kind, "")).into()
                }
            }
            self.read_state(query)
        };
        self.remembered(Fact::State(at, selection), read).await
    }

    fn is_paged(&self) -> bool {
        deferring_tag().is_some()
    }

    async fn among(
        &self,
        range: StateRange,
        keys: Vec<StateKey>,
    ) -> Result<(Arc<StateList>, bool)> {
        let tag = deferring_tag().filter(|_| self.may_defer);
        let (state, has_any) = self.read(ReadStateAmong { range, keys, tag }).await?;
        Ok((List::new(Shown::all_of(state)), has_any))
    }

    async fn to_pass_on(&self, at: Position, keys: Vec<StateKey>) -> Result<Arc<StateList>> {
        let (non_members, members, deleted) = (true, true, keys.iter().all(StateKey::is_member));
        let range = StateRange {
            non_members,
            members,
            deleted,
            ..StateRange::changed(self.room(), None, at)
        };
        let tag = deferring_tag().filter(|_| self.may_defer);
        let (mut state, _) = self.read(ReadStateAmong { range, keys, tag }).await?;
        for (event, tag) in state.events.iter_mut().zip(tag.iter().cycle()) {
            let read_bytes = event.bytes();
            shrink(Arc::make_mut(event), self.id(), *tag);
            refund(memory_for(read_bytes.saturating_sub(event.bytes())));
        }
        Ok(List::new(Shown::all_of(state)))
    }

    async fn moves(&self, after: Position, upto: Position) -> Result<Vec<(OwnedUserId, bool)>> {
        let range = StateRange::changed(self.room(), Some(after), upto);
        let (mut moves, mut after) = (Vec::new(), None);
        loop {
            let (page, next) = self.read(ReadMoves { range: range.clone(), after }).await?;
            moves.extend(page);
            if next.is_none() {
                return Ok(moves);
            }
            after = next;
        }
    }

    async fn members(&self, at: Position, users: &[&str]) -> Result<Few<Arc<Shown>>> {
        let (mut members, mut unknown, mut filed_at) = (Few::new(), Vec::new(), at);
        for &user in users {
            let known = match self.recent().map_or(Err(at), |recent| recent.member(at, user)) {
                Ok(member) => Some(member.clone()),
                Err(since) => {
                    filed_at = since;
                    self.remembered_member(user, since, at)
                }
            };
            match known {
                Some(member) => members.push(member),
                None => unknown.push(user),
            }
        }
        if !unknown.is_empty() {
            let (at, upto) = (filed_at, at);
            let fact = Fact::Members(at, unknown.iter().map(|&user| user.into()).collect());
            let key = self.key(fact);
            let gather = || self.gather_members(at, &unknown);
            let read = self.shared.memo.get_or_read(key.clone(), gather).await?;
            // Each is now remembered alone, unless some user has no event.
            if let Some(key) = key.filter(|_| read.len() == unknown.len()) {
                self.shared.memo.forget(&key, &read);
            }
            read.iter().for_each(|member| self.carry_forward(member, at, upto));
            members.extend(read.iter().cloned());
        }
        Ok(members)
    }

    async fn member_changes(&self) -> Result<Arc<Option<At<MemberChanges>>>> {
        let read = || async move {
            let changes = self.read(ReadMemberChanges { room: self.room() }).await?;
            let count = changes.as_ref().map_or(0, |it| it.value.0.len());
            Ok((Arc::new(changes), count * SMALL_ITEM))
        };
        self.remembered(Fact::MemberChanges, read).await
    }

    async fn present(&self, at: Position) -> Result<Arc<UserList>> {
        let at = self.versions(at).state;
        let read = || async move {
            let users = match self.is_paged() {
                true => {
                    let moves = self.moves(Position(0), at).await?.into_iter();
                    moves.filter_map(|(user, stays)| stays.then_some(user)).collect()
                }
                false => self.read(ReadPresent { room: self.room(), at }).await?,
            };
            let count = users.len();
            Ok((off_thread_if_long(count, || List::new(users)).await, count * SMALL_ITEM))
        };
        self.remembered(Fact::Present(at), read).await
    }

    async fn heroes(&self, at: Position) -> Result<Arc<Vec<Arc<Shown>>>> {
        let at = self.versions(at).state;
        let read = || async move {
            let heroes = match self.unchanged_heroes(at) {
                Some(heroes) => heroes,
                None => {
                    let heroes = self.read(ReadHeroes { room: self.room(), at }).await?;
                    Arc::new(heroes.into_iter().map(Shown::new).collect())
                }
            };
            self.remember_members(at, &heroes);
            let weight = heroes.iter().map(|hero| hero.weight()).sum();
            if let Some(key) = self.key(Fact::LastHeroes).filter(|_| heroes.len() == HEROES_KEPT) {
                let last = At { position: at, value: heroes.clone() };
                self.shared.memo.insert(key, Arc::new(last), weight);
            }
            Ok((heroes, weight))
        };
        self.remembered(Fact::Heroes(at), read).await
    }

    async fn unread(&self, rules: Option<Arc<CountingRules>>, by_thread: bool) -> Result<Unread> {
        let unread = match self.followed.as_ref().and_then(|glance| glance.counted.as_ref()) {
            Some(known)
                if known.rules == rules && (!by_thread || known.unread.lists_newest_threads()) =>
            {
                return Ok(known.unread.clone());
            }
            Some(known)
                if let Some(unread) =
                    known.unread.under_other_rules(known.rules.as_deref(), rules.as_deref()) =>
            {
                unread
            }
            _ => {
                let (room, user, rules) = (self.room(), self.user.id.clone(), rules.clone());
                let threads_listed =
                    if by_thread { THREADS_LISTED } else { THREADS_LISTED_UNASKED };
                let query = CountUnread { room, user, rules, threads_listed };
                Box::pin(self.shared.read(self.frontier, query)).await?
            }
        };
        if let Some(glance) = &self.followed {
            let position = self.frontier.position;
            glance.room.note_count(self.user, Counted { position, unread: unread.clone(), rules });
        }
        Ok(unread)
    }

    async fn withdraws(&self, after: Position, upto: Position) -> Result<bool> {
        if let Some(end) = self.stored_upto(after, upto)
            && Box::pin(self.past(self.widened(after, end), end)).await?.withdraws_after(after)
        {
            return Ok(true);
        }
        Ok(self.recent().is_some_and(|recent| recent.between(after, upto).any(|it| it.withdraws)))
    }

    async fn is_forgotten(&self) -> Result<bool> {
        let query = RoomOf { room: self.room(), user: self.user.id.clone() };
        Ok(Box::pin(self.shared.read(self.frontier, query)).await?.is_none_or(|own| own.forgotten))
    }

    async fn account_data(&self) -> Result<Vec<AccountData>> {
        let room = Some(self.room());
        Box::pin(self.shared.account_data(self.frontier, self.user, Position(0), room)).await
    }

    async fn still_shared(
        &self,
        users: &UserList,
        at: Position,
        tokens: [Position; 2],
    ) -> Result<Vec<usize>> {
        let Self { shared, user, frontier, .. } = *self;
        let viewer = Viewer { user: &user.id, memberships: self.memberships() };
        let has_left = viewer.membership_at(tokens[1]) != Some(Membership::Join);
        let is_lone = has_left && users.items().len() >= LONG_LIST && {
            let (before, after) = try_join!(self.totals(at.previous()), self.totals(at))?;
            let went =
                (before.joined + before.invited).saturating_sub(after.joined + after.invited);
            (went as usize) < ITEMS_PER_BLOCK
        };
        Elsewhere { shared, frontier, users, at, is_lone }
            .shared_with(user, self.id(), tokens)
            .await
    }
}
