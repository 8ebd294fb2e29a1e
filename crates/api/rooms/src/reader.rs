//! One user's view of one room, as of one position. Every room read goes through it, so that
//! membership and history visibility are judged in one place.

use std::{collections::HashSet, sync::Arc};

use futures::{Stream, TryStreamExt};
use halyard_answer::{
    PageToken, Reading, Viewer, render_event, synapse_depth, synapse_ordering, synapse_writers,
};
use halyard_http::{Ctx, not_in, state_pages};
use halyard_model::{
    Added, Cursor, Error, Event, Frontier, HISTORY_VISIBILITY, Ignored, Life, Membership, Position,
    Result, StateKey, Visibility, agreed_ms,
};
use halyard_protocol::{
    Owned, Query,
    accounts::LoadAccounts,
    deferred::{AsOf, Deferring, StateRange},
    history::{Entry, MemberRoom, ReadEvent, ReadState, RoomOf, State},
    moving::{Bearing, FindMoved},
};
use ruma::{DeviceId, EventId, OwnedDeviceId, OwnedRoomId, OwnedUserId, UserId, serde::Raw};
use tokio::sync::OnceCell;

/// Which keys of a room's state to read.
pub enum Select {
    All,
    Members,
    Keys(Vec<StateKey>),
    NonMembersAnd(Vec<StateKey>),
}

#[derive(Clone)]
pub struct Reader {
    pub ctx: Ctx,
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    /// The one that is shown its transaction ids.
    device: Option<OwnedDeviceId>,
    frontier: Arc<Frontier>,
    standing: Option<MemberRoom>,
    ignored: IgnoreList,
}

/// A user's, which is read when it is first needed. Clones share it.
pub type IgnoreList = Arc<OnceCell<Arc<Ignored>>>;

impl Reader {
    pub async fn open(ctx: Ctx, room: OwnedRoomId, user: OwnedUserId) -> Result<Self> {
        let frontier = ctx.feed.current();
        let query = RoomOf { room: room.clone(), user: user.clone() };
        let standing = ctx.cluster.read(&frontier, query).await?.filter(|room| !room.forgotten);
        Ok(Self { ctx, room, user, device: None, frontier, standing, ignored: Arc::default() })
    }

    pub fn on_device(self, device: &DeviceId, life: Life) -> Self {
        Self { device: Some(life.of(device).into_owned()), ..self }
    }

    /// For one of a request's many readers, since the list may be large.
    pub fn sharing(self, ignored: &IgnoreList) -> Self {
        Self { ignored: ignored.clone(), ..self }
    }

    /// Moves on to everything committed so far.
    pub async fn refresh(&mut self) -> Result<()> {
        self.ctx.feed.fresh().await?;
        let fresh = Self::open(self.ctx.clone(), self.room.clone(), self.user.clone()).await?;
        *self = Self { device: self.device.take(), ..fresh };
        Ok(())
    }

    pub async fn read<Q: Query + Owned>(&self, query: Q) -> Result<Q::Reply> {
        self.ctx.cluster.read(&self.frontier, query).await
    }

    pub async fn ignored_users(&self) -> Result<&Arc<Ignored>> {
        let read = async || {
            let listed = ignored_by(&self.ctx, &self.frontier, &self.user).await?;
            Ok(Arc::new(Ignored::from_iter(listed)))
        };
        self.ignored.get_or_try_init(read).await
    }

    pub fn viewer(&self) -> Viewer<'_> {
        let memberships = self.standing.as_ref().map_or(&[][..], |room| &room.memberships);
        Viewer { user: &self.user, memberships }
    }

    pub fn is_joined(&self) -> bool {
        self.standing.as_ref().and_then(MemberRoom::membership) == Some(Membership::Join)
    }

    /// The newest position that the user may read: now, or the commit that removed them.
    pub async fn reach(&self) -> Result<Position> {
        if self.is_joined()
            || self.visibility_at(self.frontier.position).await? == Visibility::WorldReadable
        {
            return Ok(self.frontier.position);
        }
        self.viewer().last_stay_end().ok_or_else(|| not_in(&self.room))
    }

    /// The state at `at`, or the newest that the user may see if that is earlier. A time that history
    /// visibility hides from them stands for their next join.
    pub async fn state(&self, at: Option<Position>, select: Select) -> Result<Vec<Arc<Event>>> {
        Ok(self.state_and_deleted(at, select).await?.events)
    }

    /// Like [`Self::state`], and also the selected keys that resolution has deleted.
    pub async fn state_and_deleted(&self, at: Option<Position>, select: Select) -> Result<State> {
        let (at, removed_at) = self.state_shown(at).await?;
        let mut state = self.read_state(at, &select).await?;
        self.show_removal(&mut state, removed_at).await?;
        Ok(state)
    }

    /// The same a page at a time. `render` is given each page.
    pub async fn state_in_pages<T, Render: Fn(&Self, State) -> T + Send + Sync>(
        self,
        at: Option<Position>,
        [non_members, members]: [bool; 2],
        render: Render,
    ) -> Result<impl Stream<Item = Result<T>> + Send + use<T, Render>> {
        let (at, removed_at) = self.state_shown(at).await?;
        let room = self.room.clone();
        let range =
            StateRange { room, at, non_members, members, deleted: true, changed_after: None };
        let pages = state_pages(self.ctx.clone(), AsOf::from(&*self.frontier), range);
        let shared = Arc::new((self, render));
        Ok(pages.and_then(move |page| {
            let shared = shared.clone();
            async move {
                let (reader, render) = &*shared;
                let mut page = reader.as_shown(at, page);
                reader.show_removal(&mut page, removed_at).await?;
                Ok(render(reader, page))
            }
        }))
    }

    /// The position whose state the user gets for `at`, and the next one if that removed them.
    async fn state_shown(&self, at: Option<Position>) -> Result<(Position, Option<Position>)> {
        let reach = self.reach().await?;
        let (viewer, mut at) = (self.viewer(), at.map_or(reach, |at| at.min(reach)));
        let ends_stay = |at| viewer.upto(at).last_stay_end() == Some(at);
        let membership = match viewer.may_have_forgotten(at) {
            true => self.membership_by_state(at).await?,
            false => viewer.membership_at(at),
        };
        if membership != Some(Membership::Join) {
            let seen = viewer.sees_state_from(at, self.visibility_at(at).await?);
            if seen == Some(at) {
                return Ok((at, None));
            }
            at = if ends_stay(at) { at } else { seen.unwrap_or(reach) };
        }
        Ok(if ends_stay(at) { (at.previous(), Some(at)) } else { (at, None) })
    }

    /// The commit that removed the user may be a merge. Of it, they see only their own removal.
    async fn show_removal(&self, state: &mut State, removed_at: Option<Position>) -> Result<()> {
        let Some(at) = removed_at else { return Ok(()) };
        let own = StateKey::member(&self.user);
        let is_own = |event: &Arc<Event>| event.slot().as_ref() == Some(&own);
        if let Some(found) = state.events.iter().position(is_own) {
            state.events.swap_remove(found);
            let removal = self.read_state(at, &Select::Keys(vec![own])).await?;
            state.events.extend(removal.events);
            state.deleted.extend(removal.deleted);
        }
        Ok(())
    }

    /// An event that the user may not see is not found, so that its existence stays private.
    pub async fn event(&self, event: &EventId) -> Result<Entry> {
        let entry =
            self.read(ReadEvent { room: self.room.clone(), event: event.to_owned() }).await?;
        match entry {
            Some(entry) if self.sees(&entry).await? => Ok(entry),
            _ => Err(Error::not_found(format!("There is no event {event} that you may see"))),
        }
    }

    /// The user's open invite, if it has this id. History visibility may hide it, and one to a room
    /// that we are not in is in no timeline. But a phone is pushed only that id, and must show it.
    pub async fn own_invite(&self, event: &EventId) -> Result<Option<Arc<Event>>> {
        if self.standing.as_ref().and_then(MemberRoom::membership) != Some(Membership::Invite) {
            return Ok(None);
        }
        let own = Select::Keys(vec![StateKey::member(&self.user)]);
        let mut state = self.read_state(self.frontier.position, &own).await?;
        Ok(state.events.pop().filter(|invite| invite.id == event))
    }

    /// Costs a read where the user [may have forgotten](Viewer::may_have_forgotten) a stay.
    pub async fn sees(&self, entry: &Entry) -> Result<bool> {
        let (viewer, position) = (self.viewer(), entry.cursor.position);
        let sees = viewer.can_see(entry);
        if sees || !viewer.may_have_forgotten(position) {
            return Ok(sees);
        }
        Ok(viewer.can_see_as(self.membership_by_state(position).await?, entry))
    }

    async fn membership_by_state(&self, at: Position) -> Result<Option<Membership>> {
        let own = Select::Keys(vec![StateKey::member(&self.user)]);
        Ok(self.read_state(at, &own).await?.events.pop().and_then(|own| own.membership))
    }

    pub fn render<T>(&self, event: &Event) -> Raw<T> {
        self.render_as(event, None)
    }

    /// With the user's membership after the event.
    pub fn render_as<T>(&self, event: &Event, membership: Option<Membership>) -> Raw<T> {
        let reading = Reading::new(event, &self.user, self.device.as_deref(), agreed_ms());
        Raw::from_json(render_event(event, Some(&self.room), Some(reading.by(membership))))
    }

    /// Some clients send a token empty instead of leaving it out. It `is_upper_bound` if what precedes
    /// it is to be read.
    pub async fn parse_token(
        &self,
        text: Option<&str>,
        is_upper_bound: bool,
    ) -> Result<Option<PageToken>> {
        let tokens = self.ctx.worker.tokens();
        let text = text.filter(|text| !text.is_empty());
        if let Some(ordering) = text.and_then(synapse_ordering) {
            let writers = text.into_iter().flat_map(synapse_writers).collect();
            let bearing = Bearing { writers, depth: text.and_then(synapse_depth), is_upper_bound };
            let bearing = Added::new(bearing);
            let find = FindMoved { room: self.room.clone(), ordering, bearing };
            let next = self.ctx.cluster.read(&self.frontier, find).await?;
            return Ok(Some(next.map_or(
                PageToken::after(Cursor::end_of(self.frontier.position)),
                PageToken::before,
            )));
        }
        text.map(|text| tokens.parse_page(text, &self.frontier)).transpose()
    }

    pub fn print_token(&self, token: PageToken) -> String {
        self.ctx.worker.tokens().print_page(token, &self.frontier)
    }

    async fn visibility_at(&self, at: Position) -> Result<Visibility> {
        let key = Select::Keys(vec![StateKey::new(HISTORY_VISIBILITY, "")]);
        let events = self.read_state(at, &key).await?.events;
        Ok(Visibility::set_by(events.first().map(|event| &**event)))
    }

    async fn read_state(&self, at: Position, select: &Select) -> Result<State> {
        let (non_members, members, keys) = match select {
            Select::All => (true, true, Vec::new()),
            Select::Members => (false, true, Vec::new()),
            Select::Keys(keys) => (false, false, keys.clone()),
            Select::NonMembersAnd(keys) => (true, false, keys.clone()),
        };
        let room = self.room.clone();
        let query = ReadState { room, at, non_members, members, keys, deleted: true };
        let state = match halyard_budget::deferring_tag() {
            Some(tag) => Box::pin(self.read(Deferring { tag, query })).await?,
            None => self.read(query).await?,
        };
        Ok(self.as_shown(at, state))
    }

    fn as_shown(&self, at: Position, mut state: State) -> State {
        // A room that is world-readable now may not have been when its state was set.
        if !self.is_joined() && self.viewer().last_stay_end().is_none_or(|end| end < at) {
            state.events = state.events.into_iter().map(Event::without_prev_content).collect();
        }
        state
    }
}

pub async fn ignored_by(
    ctx: &Ctx,
    frontier: &Frontier,
    user: &UserId,
) -> Result<HashSet<OwnedUserId>> {
    let partition = frontier.map.partition_of(user.as_str());
    let query = LoadAccounts { users: vec![user.into()] };
    let accounts = ctx.cluster.read_partition(frontier, partition, query);
    let settings = accounts.await?.into_iter().flatten().flat_map(|account| account.settings);
    let mut ignored = HashSet::new();
    for list in settings.filter(|data| data.room.is_none() && data.kind == "m.ignored_user_list") {
        // As for sync, an entry that is no user id spoils no other.
        let names = list.content.get("ignored_users").fields();
        ignored.extend(names.filter_map(|(name, _)| UserId::parse(&*name).ok()));
    }
    Ok(ignored)
}
