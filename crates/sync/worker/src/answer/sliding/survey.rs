//! Finds the rooms that a request wants, and the position up to which each has been sent.
//!
//! A connection that holds all of its lists looks only at the rooms that changed, as `/sync` does.

use std::{collections::BTreeSet, ops::Range, pin::pin, time::Duration};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use halyard_answer::{
    Few, RoomSource, Settings, SettingsChange, Since, Viewer,
    sliding::{
        Claim, Claims, Connection, Labels, ListRequest, ListState, Request, Window, is_listed,
    },
};
use halyard_budget::with_tab;
use halyard_model::{AccountData, Format, Frontier, Membership, Position, Result};
use halyard_protocol::At;

use super::ranking::{READS_AT_ONCE, Ranking};
use crate::{
    Backend,
    answer::view::View,
    cache::{
        memberships::{Memberships, OwnRoom},
        user::{Halt, User},
    },
    shared::Shared,
};

const JOINED: Option<Membership> = Some(Membership::Join);
const NEVER: Position = Position(u64::MAX);
/// A count is not worth waiting longer for a room that the user is out of, whose partition may be down.
const PATIENCE_FOR_COUNTS: Duration = Duration::from_millis(250);

pub struct Survey<'a, B> {
    pub shared: &'a Shared<B>,
    pub user: &'a User,
    pub frontier: &'a Frontier,
    pub request: &'a Request,
    pub connection: &'a Connection,
    /// The connection's last answer.
    pub since: Since,
    pub labels: &'a Labels,
    pub settings: &'a Settings,
    /// Since the last answer.
    pub settings_change: SettingsChange,
    /// Every room in range must be told whether it is a direct chat.
    pub is_relabelled: bool,
}

pub struct Wanted<'a> {
    pub own: OwnRoom,
    pub claims: Claims<'a>,
    pub is_joined: bool,
    /// `None` for a room that no list can hold.
    pub membership: Option<Membership>,
    /// The first of the user's invites, if they have had nothing but ignored ones.
    pub unheeded_since: Option<Position>,
}

impl Wanted<'_> {
    pub fn may_have_news(&self, settings_changed: Position) -> bool {
        self.claims.base().is_none_or(|base| self.own.changed.max(settings_changed) > base)
    }
}

#[derive(Default)]
pub struct Found<'a> {
    pub wanted: Vec<Wanted<'a>>,
    /// The state in which the answer leaves each list.
    pub lists: Vec<ListState>,
    /// See [`Connection::owes_removals`].
    pub owes_removals: bool,
}

impl<'a, B: Backend> Survey<'a, B> {
    /// `data` is the account data that was written since the last answer.
    pub async fn run(&self, data: &[At<AccountData>]) -> Result<Found<'a>, Halt> {
        let (Self { request, connection, user, .. }, upto) = (self, self.frontier.position);
        if !request.wants_rooms() {
            return Ok(Found::default());
        }
        let states = || {
            request.lists.iter().map(|list| connection.state_of(list, self.labels, self.settings))
        };
        let mut lists = Vec::from_iter(states());
        if self.settings.ignores_anyone() {
            Box::pin(self.learn_inviters(&lists)).await?;
        }
        let is_complete = |list: &ListState| {
            list.windows[..] == *self.since.position().map(Window::of_all).as_slice()
        };
        if let Some(last) = self.since.position()
            && lists.iter().all(|list| is_complete(list) && !list.must_recount)
            && !(self.settings_change.is_any() || self.is_relabelled || connection.owes_removals)
        {
            let changed = user.with_rooms(upto, |rooms| {
                let with_data = data.iter().filter_map(|data| data.value.room.as_deref());
                let checked = if connection.is_repeated_by(request) {
                    &[][..]
                } else {
                    &request.subscriptions
                };
                let new = checked.iter().filter(|it| !connection.has(it)).map(|it| &*it.room);
                (rooms.changed_since(last, with_data.chain(new)), rooms.last_forget)
            });
            let (rooms, last_forget) = changed.await?;
            // Kicks and bans are counted only among all rooms.
            let moves_out = |room| self.stay_ended(room, last) != self.stay_ended(room, upto);
            // What an invite or a knock showed of its room is erased, so a filter cannot judge it as it then did.
            let was_outside = |room| {
                matches!(self.membership(room, last), Some(Membership::Invite | Membership::Knock))
            };
            let must_recount = request.dialect.is_stable()
                && (last_forget > last || rooms.iter().any(moves_out))
                || request.lists.iter().any(|it| it.filter.reads_state())
                    && rooms.iter().any(was_outside);
            if !must_recount
                && let Some(claims) = self.among_changed(&rooms, &mut lists, last).await?
            {
                return Ok(Found {
                    wanted: self.wanted(rooms, claims),
                    lists,
                    owes_removals: false,
                });
            }
            lists = states().collect();
        }
        Box::pin(self.among_all(lists, data)).await
    }

    /// A load has only the senders of open invites. What a list held also depends on those of the
    /// invites that were open then.
    async fn learn_inviters(&self, lists: &[ListState]) -> Result<(), Halt> {
        let windows = lists.iter().flat_map(|list| &list.windows).map(|window| window.position);
        let positions = BTreeSet::from_iter(windows.chain(self.since.position()));
        let (Some(oldest), upto) = (positions.first(), self.frontier.position) else {
            return Ok(());
        };
        let unknown = |room: OwnRoom| {
            let is_unknown = |own: &At<_>| {
                own.value == Some(Membership::Invite)
                    && room.standing.inviters.iter().all(|known| known.position != own.position)
            };
            let invite =
                positions.iter().filter_map(|at| self.heeded(&room, *at)).find(is_unknown)?;
            Some((room, invite.position))
        };
        loop {
            let changed =
                self.user.with_rooms(upto, |all| all.changed_since(*oldest, [].into_iter()));
            let invites = Vec::from_iter(changed.await?.into_iter().filter_map(unknown));
            if invites.is_empty() {
                return Ok(());
            }
            for (room, position) in invites {
                let own =
                    self.open(&room).await.members(position, &[self.user.id.as_str()]).await?;
                let value = own.first().map_or(&self.user.id, |own| &own.event.sender);
                let note = |all: &mut Memberships| {
                    all.note_inviter(&room.standing.room, At { position, value: value.clone() });
                };
                self.user.with_rooms(upto, note).await?;
            }
        }
    }

    /// `None` if a list has outgrown its range.
    async fn among_changed(
        &self,
        rooms: &[OwnRoom],
        lists: &mut [ListState],
        last: Position,
    ) -> Result<Option<Few<Claims<'a>>>> {
        let mut claims = Few::from_elem(Claims::default(), rooms.len());
        for (number, (list, state)) in self.request.lists.iter().zip(lists).enumerate() {
            let before = self.held_by(list, rooms, 0..rooms.len(), last).await?;
            let now = self.held_by(list, rooms, 0..rooms.len(), self.frontier.position).await?;
            state.count = state.count + now.len() - before.len();
            if state.count > list.size {
                return Ok(None);
            }
            let departed = self.departed(list, state, rooms, &now).await?;
            let left = self.left_in(list, rooms, &departed).await?;
            now.iter().chain(&left).for_each(|place| claims[*place].lists.insert(number));
            for place in now.into_iter().chain(departed) {
                let base = before.binary_search(&place).is_ok().then_some(last);
                claims[place].add_list(Claim { wants: &list.wants, base });
            }
            state.advance(Window::of_all(self.frontier.position));
        }
        self.add_subscriptions(rooms, &mut claims);
        Ok(Some(claims))
    }

    async fn among_all(
        &self,
        mut lists: Vec<ListState>,
        data: &[At<AccountData>],
    ) -> Result<Found<'a>, Halt> {
        let upto = self.frontier.position;
        let all = self.user.with_rooms(upto, |all| (all.all().to_vec(), all.activity.clone()));
        let (rooms, known) = all.await?;
        let out_of_reach = self.out_of_reach(&rooms);
        let removals = self.removals_by_list(&rooms).await?;
        // They are all told at once, since the `pos` cannot say which have been.
        let repays = self.connection.owes_removals && out_of_reach.is_empty();
        let mut owes_removals = self.connection.owes_removals && !repays;
        let mut ranking = Ranking::new(self, &rooms, known);
        let mut claims = vec![Claims::default(); rooms.len()];
        for (number, (list, state)) in self.request.lists.iter().zip(&mut lists).enumerate() {
            let mut unplaced = self.held_by(list, &rooms, 0..rooms.len(), upto).await?;
            let removals = removals.as_ref().map(|by_list| &by_list[number]);
            state.count = unplaced.len() + removals.map_or(0, |rooms| rooms.len());
            if removals.is_none() {
                state.doubt_count();
            }
            let mut departed = self.departed(list, state, &rooms, &unplaced).await?;
            if list.filter.reads_tags() && state.windows.is_empty() {
                departed.extend(
                    self.retagged(&rooms, data).filter(|it| unplaced.binary_search(it).is_err()),
                );
            }
            let at_edges = ranking.keep_between(&mut unplaced, &list.edges).await?;
            let cutoff = match at_edges.last() {
                Some(widest) => Some(widest.cutoff),
                None => ranking.keep_most_active(&mut unplaced, list.size).await?,
            };
            let reached = state.windows.last().map(|widest| widest.cutoff);
            let span = match repays {
                true => cutoff.into_iter().chain(reached).min().map(|from| from..NEVER),
                false => cutoff.map(|from| from..reached.unwrap_or(NEVER)),
            };
            if let Some(span) = span {
                let is_due = |place: &usize| self.is_untold_in(&span, &rooms[*place]);
                let mut due: Few<_> = match removals {
                    Some(known) => known.iter().copied().filter(is_due).collect(),
                    None => (0..rooms.len()).filter(is_due).collect(),
                };
                owes_removals |= due.iter().any(|place| out_of_reach.contains(place));
                due.retain(|place| !out_of_reach.contains(place));
                if removals.is_none() {
                    due = self.removals(&rooms, due).await?;
                    due = self.passing(list, &rooms, due.into_iter(), upto).await?;
                }
                departed.extend(due);
            }
            let left = self.left_in(list, &rooms, &departed).await?;
            unplaced.iter().chain(&left).for_each(|place| claims[*place].lists.insert(number));
            unplaced.extend(departed);
            let newest = state.windows.first().map(|window| window.position);
            let mut claim = |place: usize, base: Option<Position>| {
                claims[place].has_entered |= base.is_none() || base != newest;
                claims[place].add_list(Claim { wants: &list.wants, base });
            };
            for windows in state.windows.chunks(list.edges.len().max(1)) {
                unplaced.sort_unstable();
                let inside = self.sent(list, &rooms, &ranking, &unplaced, windows).await?;
                unplaced.retain(|place| inside.binary_search(place).is_err());
                inside.into_iter().for_each(|place| claim(place, Some(windows[0].position)));
            }
            unplaced.into_iter().for_each(|place| claim(place, None));
            match cutoff {
                Some(_) if !at_edges.is_empty() => state.windows = at_edges,
                Some(cutoff) => state.advance(Window { position: upto, cutoff }),
                None => {}
            }
            tokio::task::yield_now().await;
        }
        self.add_subscriptions(&rooms, &mut claims);
        if self.request.dialect.is_stable() {
            self.add_dormant(&lists, &rooms, &ranking, &mut claims).await?;
        }
        if let Some(learnt) = ranking.into_learnt() {
            self.user.with_rooms(upto, |all| all.activity.clone_from(&learnt)).await?;
        }
        Ok(Found { wanted: self.wanted(rooms, claims), lists, owes_removals })
    }

    /// Those of the sorted `places` that the list was sent by the answer which left `windows`.
    async fn sent(
        &self,
        list: &ListRequest,
        rooms: &[OwnRoom],
        ranking: &Ranking<'_, B>,
        places: &[usize],
        windows: &[Window],
    ) -> Result<Few<usize>> {
        let at = windows[0].position;
        let mut held = self.held_by(list, rooms, places.iter().copied(), at).await?;
        if list.edges.is_empty() || held.is_empty() {
            ranking.keep_inside(&mut held, windows[0]).await?;
            return Ok(held);
        }
        let (all, mut sent) = (self.held_by(list, rooms, 0..rooms.len(), at).await?, Few::new());
        for ([start, end], skipped) in
            windows.as_chunks().0.iter().zip(list.edges.iter().step_by(2))
        {
            let (mut above, mut inside) = (all.clone(), held.clone());
            ranking.keep_inside(&mut above, *start).await?;
            // Otherwise a purge has moved a room down, which would pass for one that was sent.
            if above.len() == all.len().min(*skipped) {
                ranking.keep_inside(&mut inside, *end).await?;
                sent.extend(inside.into_iter().filter(|it| above.binary_search(it).is_err()));
            }
        }
        sent.sort_unstable();
        Ok(sent)
    }

    /// Finds the lists that hold a room which will be sent whole, and have it out of range.
    async fn add_dormant(
        &self,
        lists: &[ListState],
        rooms: &[OwnRoom],
        ranking: &Ranking<'_, B>,
        claims: &mut [Claims<'a>],
    ) -> Result<()> {
        let is_whole = |place: &usize| {
            let own = self.heeded(&rooms[*place], self.frontier.position);
            own.is_some_and(|own| own.value == JOINED && claims[*place].base() < Some(own.position))
        };
        let claimed = (0..rooms.len()).filter(|place| !claims[*place].is_empty());
        let whole = Vec::from_iter(claimed.filter(is_whole));
        let upto = self.frontier.position;
        let ended = |place: usize| {
            let own = self.heeded(&rooms[place], upto).filter(|own| !is_listed(own.value))?;
            let is_old = !claims[place].is_empty() && Some(own.position) <= self.since.position();
            is_old.then_some((place, own.position))
        };
        let ended = Vec::from_iter((0..rooms.len()).filter_map(ended));
        for (number, (list, state)) in self.request.lists.iter().zip(lists).enumerate() {
            // A kick or a ban is told once, by each list that reaches back to it.
            if !ended.is_empty()
                && let Some(widest) =
                    self.connection.state_of(list, self.labels, self.settings).windows.pop()
            {
                let reached = ended.iter().filter(|it| it.1 >= widest.cutoff).map(|it| it.0);
                for place in
                    self.passing(list, rooms, Vec::from_iter(reached).into_iter(), upto).await?
                {
                    claims[place].lists.insert(number);
                    claims[place].add_dormant(upto);
                }
            }
            let mut outside = whole.clone();
            outside.retain(|place| !claims[*place].lists.has(number));
            for windows in state.windows.chunks(list.edges.len().max(1)) {
                let inside = self.sent(list, rooms, ranking, &outside, windows).await?;
                inside.into_iter().for_each(|place| claims[place].add_dormant(windows[0].position));
            }
        }
        Ok(())
    }

    /// When the user left or was banned, if that is how they stand at `at` in a room that they once joined.
    fn stay_ended(&self, room: &OwnRoom, at: Position) -> Option<Position> {
        let own = self.heeded(room, at)?;
        let is_out = matches!(own.value, Some(Membership::Leave | Membership::Ban));
        (is_out && self.viewer(room, at).first_join().is_some()).then_some(own.position)
    }

    /// The [removals](Self::removals) that pass each list's filter, unless they cannot be read soon.
    /// Only the stable dialect lists any.
    async fn removals_by_list(&self, rooms: &[OwnRoom]) -> Result<Option<Vec<Few<usize>>>, Halt> {
        let (lists, upto) = (&self.request.lists, self.frontier.position);
        if !self.request.dialect.is_stable() || lists.is_empty() {
            return Ok(Some(vec![Few::new(); lists.len()]));
        }
        let read = async {
            let (all, mut by_list) =
                (self.removals(rooms, (0..rooms.len()).collect()).await?, Vec::new());
            for list in lists {
                by_list.push(self.passing(list, rooms, all.iter().copied(), upto).await?);
            }
            Ok(by_list)
        };
        match tokio::time::timeout(PATIENCE_FOR_COUNTS, read).await {
            Ok(Err(Halt::Failed(_))) | Err(_) => Ok(None),
            Ok(read) => read.map(Some),
        }
    }

    /// Those of `places` from which the user was kicked or banned, and which they have not forgotten.
    /// Telling a kick from a leave takes one read, and is then remembered.
    async fn removals(&self, rooms: &[OwnRoom], places: Few<usize>) -> Result<Few<usize>, Halt> {
        let (upto, mut removals, mut unknown) = (self.frontier.position, Few::new(), Vec::new());
        for place in places {
            let room = &rooms[place];
            let is_kept = room.standing.forgotten.is_none_or(|at| at > upto);
            let Some(position) = self.stay_ended(room, upto).filter(|_| is_kept) else { continue };
            match &room.standing.removal {
                _ if self.membership(room, upto) == Some(Membership::Ban) => removals.push(place),
                Some(known) if known.position == position => {
                    removals.extend(known.value.then_some(place));
                }
                _ => unknown.push((place, position)),
            }
        }
        let read = |(place, position): (usize, Position)| async move {
            let own =
                self.open(&rooms[place]).await.members(position, &[self.user.id.as_str()]).await?;
            let value = own.iter().any(|own| own.event.sender != self.user.id);
            let id = &rooms[place].standing.room;
            self.user.with_rooms(upto, |all| all.note_removal(id, At { position, value })).await?;
            Result::<_, Halt>::Ok(value.then_some(place))
        };
        let read: Vec<_> =
            stream::iter(unknown).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        removals.extend(read.into_iter().flatten());
        Ok(removals)
    }

    /// The rooms that may have a kick or a ban to tell, and whose partitions are down.
    fn out_of_reach(&self, rooms: &[OwnRoom]) -> BTreeSet<usize> {
        let (upto, map) = (self.frontier.position, &self.frontier.map);
        if !self.request.dialect.is_stable() || map.format() < Format(8) {
            return BTreeSet::new();
        }
        let is_out_of_reach = |room: &OwnRoom| {
            let own_leave = |position| Some(At { position, value: false });
            self.stay_ended(room, upto).is_some_and(|at| room.standing.removal != own_leave(at))
                && room.standing.forgotten.is_none_or(|at| at > upto)
                && self.shared.backend.is_down(map.partition_of(room.standing.room.as_str()))
        };
        (0..rooms.len()).filter(|place| is_out_of_reach(&rooms[*place])).collect()
    }

    /// Whether a stay ended in the `span` that a list has only now come to reach.
    fn is_untold_in(&self, span: &Range<Position>, room: &OwnRoom) -> bool {
        let upto = self.frontier.position;
        // Any later departure is told anyway.
        let told_after = match self.since {
            Since::Nothing => upto,
            Since::Position(last) => last,
            Since::LostEpoch => return false,
        };
        self.stay_ended(room, upto).is_some_and(|at| span.contains(&at) && at <= told_after)
    }

    /// Those of `departed` that the user is out of, and that the stable dialect still names the list for.
    async fn left_in(
        &self,
        list: &ListRequest,
        rooms: &[OwnRoom],
        departed: &[usize],
    ) -> Result<Few<usize>> {
        if departed.is_empty() || !self.request.dialect.is_stable() {
            return Ok(Few::new());
        }
        let upto = self.frontier.position;
        let is_out = |place: &usize| !is_listed(self.membership(&rooms[*place], upto));
        self.passing(list, rooms, departed.iter().copied().filter(is_out), upto).await
    }

    /// Those of `places` that the list held at `at`, whatever its range.
    async fn held_by(
        &self,
        list: &ListRequest,
        rooms: &[OwnRoom],
        places: impl Iterator<Item = usize>,
        at: Position,
    ) -> Result<Few<usize>> {
        let listed = places.filter(|place| is_listed(self.membership(&rooms[*place], at)));
        self.passing(list, rooms, listed, at).await
    }

    /// Those of `places` that passed the list's filter at `at`.
    async fn passing(
        &self,
        ListRequest { filter, .. }: &ListRequest,
        rooms: &[OwnRoom],
        places: impl Iterator<Item = usize>,
        at: Position,
    ) -> Result<Few<usize>> {
        let may_hold = |own: &OwnRoom| {
            filter.may_hold(&own.standing.room, || self.membership(own, at), self.labels)
        };
        let places: Few<_> = places.filter(|place| may_hold(&rooms[*place])).collect();
        if !filter.reads_state() {
            return Ok(places);
        }
        let judge = |place: usize| async move {
            let outside = self.heeded(&rooms[place], at).filter(|own| own.value != JOINED);
            let (view, at) =
                (self.open(&rooms[place]).await, outside.as_ref().map_or(at, |own| own.position));
            let holds = pin!(filter.holds(&view, &self.user.id, at));
            // Any server can add invites, so each takes memory only while it is judged.
            if outside.is_some() { with_tab(holds).await } else { holds.await }
        };
        Box::pin(sift(places, judge)).await
    }

    /// The rooms that are told whatever the range, because no later window may hold them: those
    /// that have fallen out of the list's filter since the last answer, and those that the user is
    /// out of. The latter pass any filter, since the client may hold a room from an earlier one.
    /// `held` are the places that the list holds now, sorted.
    async fn departed(
        &self,
        list: &ListRequest,
        state: &ListState,
        rooms: &[OwnRoom],
        held: &[usize],
    ) -> Result<Few<usize>> {
        let now = self.frontier.position;
        let last = match self.since {
            Since::Nothing => return Ok(Few::new()),
            Since::Position(last) => last,
            Since::LostEpoch => {
                let is_out = |own| self.membership(own, now) != JOINED;
                return Ok((0..rooms.len()).filter(|place| is_out(&rooms[*place])).collect());
            }
        };
        let may_be_unheeded = |room: &OwnRoom| {
            self.settings_change.ignored && self.viewer(room, now).is_still_invited(last)
        };
        let is_out = |place: &usize| {
            let (room, own) = (&rooms[*place], self.heeded(&rooms[*place], now));
            let value = own.as_ref().and_then(|own| own.value);
            match own.is_some_and(|own| own.position > last) {
                _ if is_listed(value) => value != JOINED && self.membership(room, last) == JOINED,
                is_news => is_news || may_be_unheeded(room),
            }
        };
        let changed =
            |place: &usize| rooms[*place].changed > last || may_be_unheeded(&rooms[*place]);
        let (mut departed, mut others): (Few<_>, Few<_>) =
            (0..rooms.len()).filter(changed).partition(is_out);
        others.retain(|place| !state.windows.is_empty() && held.binary_search(place).is_err());
        departed.extend(self.held_by(list, rooms, others.into_iter(), last).await?);
        Ok(departed)
    }

    /// The rooms whose tags were written, and which may so have fallen out of a list.
    fn retagged(&self, rooms: &[OwnRoom], data: &[At<AccountData>]) -> impl Iterator<Item = usize> {
        let tags = data.iter().map(|data| &data.value).filter(|data| Labels::depend_on(data));
        let written = BTreeSet::from_iter(tags.filter_map(|data| data.room.as_ref()));
        (0..rooms.len()).filter(move |place| {
            written.contains(&rooms[*place].standing.room)
                && is_listed(self.membership(&rooms[*place], self.frontier.position))
        })
    }

    fn add_subscriptions(&self, rooms: &[OwnRoom], claims: &mut [Claims<'a>]) {
        for (own, claims) in rooms.iter().zip(claims) {
            if let Some(subscription) = self.request.subscription(&own.standing.room, own.hint) {
                let base = self.since.position().filter(|_| self.connection.has(subscription));
                claims.add_subscription(Claim { wants: &subscription.wants, base });
            }
        }
    }

    fn wanted(
        &self,
        rooms: impl IntoIterator<Item = OwnRoom>,
        claims: impl IntoIterator<Item = Claims<'a>>,
    ) -> Vec<Wanted<'a>> {
        let wanted = |(own, claims): (OwnRoom, Claims<'a>)| {
            (!claims.is_empty()).then(|| {
                let heeded = self.heeded(&own, self.frontier.position);
                let first = own.standing.memberships.first().filter(|_| heeded.is_none());
                let unheeded_since = first.map(|first| first.position);
                let membership = heeded.and_then(|own| own.value).filter(|it| is_listed(Some(*it)));
                Wanted { own, claims, is_joined: membership == JOINED, membership, unheeded_since }
            })
        };
        rooms.into_iter().zip(claims).filter_map(wanted).collect()
    }

    pub async fn open(&self, room: &OwnRoom) -> View<'a, B> {
        let room = Few::from_elem(room.clone(), 1);
        View::open_all(self.shared, self.user, self.frontier, room).await.remove(0)
    }

    /// The user's last change of membership up to `at` that is no ignored invite.
    pub fn heeded(&self, room: &OwnRoom, at: Position) -> Option<At<Option<Membership>>> {
        self.viewer(room, at)
            .heeded(&room.standing.inviters, |user| self.settings.ignores_invites_of(user))
    }

    fn membership(&self, room: &OwnRoom, at: Position) -> Option<Membership> {
        self.heeded(room, at)?.value
    }

    fn viewer<'r>(&'r self, room: &'r OwnRoom, at: Position) -> Viewer<'r> {
        Viewer { user: &self.user.id, memberships: &room.standing.memberships }.upto(at)
    }
}

/// The places for which `read` finds true, in their order.
async fn sift<Reading: Future<Output = Result<bool>>>(
    places: Few<usize>,
    read: impl Fn(usize) -> Reading,
) -> Result<Few<usize>> {
    let judge = |place| read(place).map_ok(move |is_kept| is_kept.then_some(place));
    let judged = stream::iter(places).map(judge).buffered(READS_AT_ONCE);
    judged.try_filter_map(|place| async move { Ok(place) }).try_collect().await
}
