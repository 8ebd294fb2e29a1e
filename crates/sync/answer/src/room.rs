//! What changed in one room for one device.
//!
//! The user's own membership at the two tokens picks the section. State is the fold of the deltas
//! between them, or current state if the client has none to apply them to. It is never inferred
//! from timeline events, so side branches count and extra tips cost nothing.

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use halyard_model::{
    AccountData, Cursor, Event, MEMBER, Membership, Position, Replaced, Result, StateKey,
};
use halyard_protocol::At;
use ruma::RoomId;

use crate::{
    Few, Filter, Joined, Merged, OUTLINE, Question, RoomSource, SettingsChange, Shown, Since, Step,
    Summary, Timeline, UnreadState,
    ahead::reading_ahead,
    bundles,
    list::Item,
    moved::state_after_move,
    outside,
    paged::{owned, state_range},
    start::state_at_start,
    sticky,
};

#[derive(Debug)]
pub struct RoomUpdate<'a> {
    pub id: &'a RoomId,
    /// As [`RoomSource::memberships`].
    pub memberships: &'a [At<Option<Membership>>],
    pub section: Section,
}

#[derive(Debug)]
pub enum Section {
    Join(Contents, Joined),
    Invite(Preview),
    Knock(Preview),
    Leave(Contents),
}

/// What someone outside a room is shown of it.
#[derive(Debug)]
pub struct Preview {
    pub own_member: Arc<Shown>,
    /// Empty if `own_member` brought its own stripped state.
    pub state: Vec<Arc<Shown>>,
}

#[derive(Debug)]
pub struct Contents {
    pub timeline: Timeline,
    /// The sticky events that the timeline lacks.
    pub sticky: Vec<Arc<Event>>,
    /// Values at the end of the timeline.
    pub state: Merged<Arc<Shown>>,
    /// The rest of those, in an answer that is paged.
    pub unread: Option<Box<UnreadState>>,
    /// For each timeline event: it is a state event, and the current value of its key is neither
    /// it nor a later one of them. Applying it would corrupt a client's state.
    pub superseded: Few<bool>,
    /// If the question asks: for the keys that the other timeline events change, their values at
    /// the first of those events, unless the device holds them.
    pub state_at_start: Merged<Arc<Shown>>,
    pub account_data: Vec<AccountData>,
}

/// `None` if the device has nothing to learn. `data` is the room's changed account data.
pub(crate) async fn room_update<'a>(
    question: &Question<'_>,
    room: &'a impl RoomSource,
    data: Vec<AccountData>,
    change: SettingsChange,
) -> Result<Option<RoomUpdate<'a>>> {
    let own = question.viewer(room).memberships.last();
    let Some(own) = own.filter(|_| question.filter.allows_room(room.id())) else { return Ok(None) };
    // The past of the ignore list is not kept, so any change may have hidden or uncovered an invite.
    let is_retold = match question.since {
        Since::Nothing => false,
        Since::Position(since) => change.ignored && question.viewer(room).is_still_invited(since),
        Since::LostEpoch => true,
    };
    let section = match own.value {
        Some(Membership::Join) => {
            reading_ahead(question, room, pin!(joined(question, room, data, change))).await?
        }
        _ if is_retold || question.is_news(own.position) || question.full_state => {
            Box::pin(outside(question, room, data, is_retold)).await?
        }
        _ => None,
    };
    Ok(section.map(|section| RoomUpdate {
        id: room.id(),
        memberships: room.memberships(),
        section,
    }))
}

/// The section of a user who is not joined. With `is_retold` it is given even if it is no news.
async fn outside(
    question: &Question<'_>,
    room: &impl RoomSource,
    data: Vec<AccountData>,
    is_retold: bool,
) -> Result<Option<Section>> {
    let viewer = question.viewer(room);
    let nowhere = is_retold.then_some(At { position: Position(0), value: None });
    let Some(At { position: moved_at, value }) = viewer
        .heeded(room.inviters(), |user| question.settings.ignores_invites_of(user))
        .or(nowhere)
    else {
        return Ok(None);
    };
    let is_previewed = matches!(value, Some(Membership::Invite | Membership::Knock));
    if !(is_retold || question.is_news(moved_at) || (is_previewed && question.full_state)) {
        return Ok(None);
    }
    // The last position at which that change was still the newest.
    let next = viewer.memberships.iter().find(|next| next.position > moved_at);
    let own_at = next.filter(|_| moved_at > Position(0)).map(|next| next.position.previous());
    let own_at = own_at.unwrap_or(question.upto);
    if !is_previewed {
        return left(question, room, moved_at, own_at, data).await;
    }
    let Some(own) = own_member(question, room, own_at).await? else { return Ok(None) };
    let section = if value == Some(Membership::Invite) { Section::Invite } else { Section::Knock };
    Ok(Some(section(preview(question, room, own, moved_at).await?)))
}

async fn own_member(
    question: &Question<'_>,
    room: &impl RoomSource,
    at: Position,
) -> Result<Option<Arc<Shown>>> {
    outside::member(room, at, question.user.as_str()).await
}

async fn joined(
    question: &Question<'_>,
    room: &impl RoomSource,
    data: Vec<AccountData>,
    change: SettingsChange,
) -> Result<Option<Section>> {
    let mut stay = Stay::read(question, room, question.upto, question.upto).await?;
    stay.sticky = sticky::read(question, room, &stay.timeline, change).await?;
    let (is_whole, continues) = (stay.is_whole, stay.continues);
    let summary = match stay.state.is_empty() && stay.unread.is_none() {
        true => None,
        false => {
            Some(Box::pin(Summary::read(question, room, is_whole.then_some(&stay.state))).await?)
        }
    };
    let mut joined = Joined::read(question, room, stay.continues, summary, change).await?;
    let heroes = joined.summary.iter().flat_map(|summary| summary.heroes.iter().flatten());
    let contents = stay.into_contents(question, room, heroes.cloned().collect(), data).await?;
    if contents.is_empty()
        && let Some(since) = continues
    {
        // A redaction that arrives late is in no timeline.
        joined.is_recounted |= room.withdraws(since, question.upto).await?;
    }
    let mut is_news = is_whole || !contents.is_empty() || joined.has_news() || joined.is_recounted;
    if !is_news && let Some(since) = continues {
        let hidden = contents.timeline.hidden;
        is_news = Box::pin(joined.is_recounted_unseen(question, room, since, hidden)).await?;
    }
    Ok(is_news.then_some(Section::Join(contents, joined)))
}

/// The user's own event is the one at `own_at`.
async fn left(
    question: &Question<'_>,
    room: &impl RoomSource,
    moved_at: Position,
    own_at: Position,
    data: Vec<AccountData>,
) -> Result<Option<Section>> {
    if question.since == Since::Nothing
        && (!question.filter.wants_left_rooms || room.is_forgotten().await?)
    {
        return Ok(None);
    }
    let viewer = question.viewer(room);
    // An invite or a knock takes the place of the end of a stay, so the device may still lack that.
    let was_listed_outside = question.since.position().is_some_and(|since| {
        matches!(viewer.membership_at(since), Some(Membership::Invite | Membership::Knock))
    });
    let mut stay = match viewer.last_stay_end() {
        // The deltas of the commit that removes the user are not theirs to see.
        Some(end) if question.is_news(end) => {
            Stay::read(question, room, end.previous(), end).await?
        }
        Some(end) if was_listed_outside && question.is_news(moved_at) => {
            Stay::read(question, room, end.previous(), moved_at).await?
        }
        _ => {
            let after = moved_at.0.checked_sub(1).filter(|_| question.is_news(moved_at));
            let after = Cursor::end_of(after.map_or(moved_at, Position));
            let mut timeline = Timeline::read(question, room, after, moved_at).await?;
            timeline
                .events
                .retain(|it| it.shown.event.slot() == Some(StateKey::member(question.user)));
            Stay {
                timeline,
                sticky: Vec::new(),
                state: Merged::default(),
                unread: None,
                at: None,
                continues: None,
                is_whole: false,
            }
        }
    };
    // An ignored invite is shown as deleted, or a client would take it up.
    let own = own_member(question, room, own_at).await?.map(|own| match own.event.membership {
        Some(Membership::Invite) => {
            Shown::tombstone(&StateKey::member(question.user), &Replaced::from(&*own.event))
        }
        _ => own,
    });
    stay.state.extend(own);
    Ok(Some(Section::Leave(stay.into_contents(question, room, Vec::new(), data).await?)))
}

async fn preview(
    question: &Question<'_>,
    room: &impl RoomSource,
    own_member: Arc<Shown>,
    moved_at: Position,
) -> Result<Preview> {
    let mut state = Vec::new();
    if own_member.event.unsigned.stripped_state().is_none() {
        state.extend_from_slice(outside::outline(room, moved_at).await?.items());
        if own_member.event.sender != question.user {
            state.extend(outside::member(room, moved_at, own_member.event.sender.as_str()).await?);
        }
    }
    Ok(Preview { own_member, state })
}

/// What the device is owed of the user's time as a joined member.
struct Stay {
    timeline: Timeline,
    sticky: Vec<Arc<Event>>,
    state: Merged<Arc<Shown>>,
    unread: Option<Box<UnreadState>>,
    /// The position that `state` brings the client to, if the user was joined at all.
    at: Option<Position>,
    /// The token's position, if the user was joined then.
    continues: Option<Position>,
    /// `state` includes unchanged keys.
    is_whole: bool,
}

impl Stay {
    /// State as of `at`, and the timeline up to `upto`.
    async fn read(
        question: &Question<'_>,
        room: &impl RoomSource,
        at: Position,
        upto: Position,
    ) -> Result<Self> {
        let viewer = question.viewer(room);
        let is_reset = question.since == Since::LostEpoch;
        let since = question.since.position();
        let continues =
            since.filter(|since| viewer.membership_at(*since) == Some(Membership::Join));
        let earlier_end = since.and_then(|since| viewer.upto(since).last_stay_end());
        let returns = continues.is_none() && earlier_end.is_some();

        let before_this = earlier_end.filter(|end| *end <= at);
        let after = continues.or(before_this).map_or(Cursor::START, Cursor::end_of);
        let mut timeline = Timeline::read(question, room, after, upto).await?;
        // What the device was sent while its user was out, such as a decline, does not lead up to this.
        let was_shown_out = since.is_some_and(|since| viewer.upto(since).was_ever_removed());
        timeline.limited |= is_reset || returns || (continues.is_none() && was_shown_out);
        // This may shorten the timeline, so it comes before all that goes by its events.
        if timeline.limited {
            Box::pin(bundles::attach(question, room, &mut timeline)).await?;
        }

        if let Some(ordering) = question.synapse_ordering.filter(|_| !room.is_paged())
            && let Some(state) = Box::pin(state_after_move(question, room, ordering, at)).await?
        {
            return Ok(Self {
                timeline,
                sticky: Vec::new(),
                state,
                unread: None,
                at: Some(at),
                continues,
                is_whole: true,
            });
        }
        // Clients merge full state into what they hold, so one that holds anything from an
        // earlier stay also needs every deletion and every changed member since that began.
        let may_hold_stale = viewer.first_join().filter(|_| returns || is_reset);
        let after = continues.or(may_hold_stale);
        let is_whole = continues.is_none() || question.full_state;
        let whole =
            is_whole.then(|| question.filter.selection(!question.filter.is_lazy() || is_reset));
        let (mut state, mut unread) = (Merged::default(), None);
        if room.is_paged() {
            let mut keys = owned(OUTLINE.map(|kind| (kind, "")));
            keys.extend(timeline.events.iter().filter_map(|placed| placed.shown.event.slot()));
            let (read, has_any) =
                Box::pin(room.among(state_range(room, after, at, whole), keys)).await?;
            state.overlay(read);
            unread = has_any.then(|| UnreadState::new(state_range(room, after, at, whole)));
        } else {
            if let Some(after) = after {
                state = Step::fold(&room.steps(after, at).await?);
            }
            if let Some(whole) = whole {
                state.overlay(room.state(at, whole).await?);
            }
        }
        Ok(Self { timeline, sticky: Vec::new(), state, unread, at: Some(at), continues, is_whole })
    }

    async fn into_contents(
        mut self,
        question: &Question<'_>,
        room: &impl RoomSource,
        heroes: Vec<Arc<Shown>>,
        mut account_data: Vec<AccountData>,
    ) -> Result<Contents> {
        if let Some(at) = self.at.filter(|_| question.filter.is_lazy()) {
            self.add_members(heroes);
            let members = room.members(at, &self.members_needed(question)).await?;
            self.add_members(members);
        }
        self.unread.iter_mut().for_each(|unread| unread.settle(&self.state));
        let superseded = self.superseded();
        let mut state_at_start = self.state_at_start(question, room, &superseded).await?;
        let Filter { state: state_filter, room_data, .. } = question.filter;
        state_filter.sift_state(room.id(), &mut self.state).await;
        state_filter.sift_state(room.id(), &mut state_at_start).await;
        // Account data is sent only with a room that is listed, so earlier writes may be unsent.
        if question.since.position().is_some() && self.continues.is_none() {
            account_data = room.account_data().await?;
        }
        account_data.retain(|_| room_data.allows_room(room.id()));
        let account_data = room_data.sift(account_data).await;
        let Self { timeline, sticky, state, unread, .. } = self;
        Ok(Contents { timeline, sticky, state, unread, superseded, state_at_start, account_data })
    }

    async fn state_at_start(
        &self,
        question: &Question<'_>,
        room: &impl RoomSource,
        superseded: &[bool],
    ) -> Result<Merged<Arc<Shown>>> {
        let events = self.timeline.events.iter().zip(superseded);
        let applied = events.filter(|(_, superseded)| !**superseded).map(|(placed, _)| &**placed);
        let changes_state = applied.clone().any(|placed| placed.shown.event.state_key.is_some());
        if !(question.wants_state_at_start && changes_state && self.at.is_some()) {
            return Ok(Merged::default());
        }
        let (applied, held): (Few<_>, _) = (applied.collect(), self.continues);
        Box::pin(state_at_start(question, room, &applied, held.filter(|_| !self.is_whole))).await
    }

    fn add_members(&mut self, members: impl IntoIterator<Item = Arc<Shown>>) {
        let lacking =
            |member: &Arc<Shown>| !member.is_tombstone() && self.state.get(member.key()).is_none();
        let lacking: Few<_> = members.into_iter().filter(lacking).collect();
        self.state.extend(lacking);
    }

    /// The members that a lazy client needs to show this timeline, beyond those in `state`.
    fn members_needed<'a>(&'a self, question: &Question<'a>) -> Few<&'a str> {
        let events = self.timeline.events.iter().map(|placed| &placed.shown.event);
        let mut users: Few<_> =
            events.clone().chain(&self.sticky).map(|event| event.sender.as_str()).collect();
        if self.is_whole {
            let members = events.filter(|event| event.kind == MEMBER);
            users.extend(members.filter_map(|event| event.state_key.as_deref()));
            users.push(question.user.as_str());
        }
        users.sort_unstable();
        users.dedup();
        users.retain(|user| self.state.get((MEMBER, user)).is_none());
        users
    }

    fn superseded(&self) -> Few<bool> {
        let mut reached = BTreeSet::new();
        let newest_first = self.timeline.events.iter().rev().map(|placed| {
            let event = &placed.shown.event;
            let Some(key) = event.state_key.as_deref() else { return false };
            let key = (event.kind.as_str(), key);
            if self.state.get(key).is_some_and(|current| current.event.id == event.id) {
                reached.insert(key);
            }
            !reached.contains(&key)
        });
        let mut superseded: Few<_> = newest_first.collect();
        superseded.reverse();
        superseded
    }
}

impl Contents {
    pub(crate) fn is_empty(&self) -> bool {
        self.timeline.events.is_empty()
            && !self.timeline.limited
            && self.sticky.is_empty()
            && self.state.is_empty()
            && self.unread.is_none()
            && self.account_data.is_empty()
    }
}
