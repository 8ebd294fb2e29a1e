//! One room's entry: `/sync`'s update, for all that the room's lists and subscription want.

use std::{collections::HashSet, ops::RangeInclusive, sync::Arc};

use halyard_model::{Cursor, MEMBER, Membership, Position, Receipt, Result};
use halyard_protocol::{At, history};

use super::{Claims, Dialect, ListSet, Wants, is_listed, wants::RoomExtensions};
use crate::{
    Contents, Few, Filter, Merged, Placed, Question, RoomSource, RoomUpdate, Section, Selection,
    SettingsChange, Shown, Since, Step, TypingRooms,
    list::{Item, Style},
    room::room_update,
    source::read_each,
};

const NAME: (&str, &str) = ("m.room.name", "");
const AVATAR: (&str, &str) = ("m.room.avatar", "");
/// The search for a bumping event reads so many at first, and then twice as many each time.
const EVENTS_PER_BUMP_READ: RangeInclusive<usize> = 16..=256;
/// After so many bumping events that the user ignores or may not see, the next one counts.
const MOST_BUMPS_PASSED: usize = 10_000;

/// What sliding sync says of a room besides its [`RoomUpdate`].
#[derive(Debug, Default)]
pub struct Entry {
    /// It has all that is wanted of the room, changed or not.
    pub is_whole: bool,
    /// It is whole, and a stable client may put it in the place of all that it holds of the room.
    pub(super) is_initial: bool,
    /// `None` if it was deleted.
    pub(super) membership: Option<Membership>,
    pub(super) has_joined: bool,
    pub(super) lists: ListSet,
    pub(super) wants_account_data: bool,
    /// Only the extensions have anything to say.
    pub(super) is_empty: bool,
    pub(super) bump: Option<Position>,
    /// The events, if they are new to the client, whether or not it asked for them.
    pub(super) name: Option<Arc<Shown>>,
    pub(super) avatar: Option<Arc<Shown>>,
}

/// What all entries of one answer share.
pub struct Occasion<'a> {
    pub dialect: Dialect,
    /// Its `since` is the connection's last answer, and its filter is not used.
    pub question: &'a Question<'a>,
    /// With the position of the last write of those settings.
    pub settings_change: (Position, SettingsChange),
    /// The connection may hold any room as of any answer from this one on.
    pub began: Position,
}

impl Entry {
    pub fn needs_all_account_data(&self) -> bool {
        self.is_whole && self.wants_account_data
    }
}

impl Occasion<'_> {
    /// Leaves out the rooms that have no news.
    pub async fn work_out<'a>(
        &self,
        rooms: &'a [(impl RoomSource, Claims<'_>)],
    ) -> Result<(Vec<RoomUpdate<'a>>, Vec<Entry>)> {
        let mut all = (Vec::new(), Vec::new());
        read_each(rooms, |(room, claims)| self.entry(room, claims), |one| all.extend(one)).await?;
        Ok(all)
    }

    async fn entry<'a>(
        &self,
        room: &'a impl RoomSource,
        claims: &Claims<'_>,
    ) -> Result<Option<(RoomUpdate<'a>, Entry)>> {
        let (last, viewer) = (self.question, self.question.viewer(room));
        let Some((first, newest)) = viewer.memberships.first().zip(viewer.memberships.last())
        else {
            return Ok(None);
        };
        let heeded = viewer.heeded(room.inviters(), |user| last.settings.ignores_invites_of(user));
        let own = heeded.clone().unwrap_or(At { position: newest.position, value: None });
        let is_joined = own.value == Some(Membership::Join);
        // A client may drop a room when it is told that its user is out.
        let told = viewer.upto(last.since.position().unwrap_or_default());
        let base = claims.base().filter(|base| !is_joined || told.has_stayed_since(*base));
        // So an invite or a knock begins it afresh, even under a subscription that was there all along.
        let base =
            base.filter(|base| !is_listed(own.value) || is_listed(viewer.membership_at(*base)));
        // It may also have been told by an answer whose `pos` it did not keep.
        let full_state = is_joined && base.is_some_and(|base| !viewer.has_stayed_since(base));
        let (changed_at, change) = self.settings_change;
        // Windows are drawn by today's ignore list, so an invite may have been sent after the base.
        let may_be_covered =
            change.ignored && is_listed(own.value) && newest.value == Some(Membership::Invite);
        let base = base.filter(|base| !may_be_covered || changed_at <= *base);
        let may_ignore_since = |position| change.ignored && position < changed_at;
        let was_told = |last| heeded.as_ref().is_none_or(|own| own.position <= last);
        let since = match (base, last.since) {
            // It has only ignored invites, and any answer before the ignoring may have sent one.
            _ if heeded.is_none()
                && may_ignore_since(first.position.max(base.unwrap_or_default())) =>
            {
                Since::LostEpoch
            }
            (Some(base), _) => Since::Position(base),
            (None, Since::Position(last)) if !is_listed(own.value) && !was_told(last) => {
                // Unlike `Nothing`, this tells of a room that the user has also forgotten.
                Since::Position(Position(0))
            }
            // Its invite may have been sent before its sender was ignored.
            (None, Since::Position(last))
                if !is_listed(own.value)
                    && may_ignore_since(last)
                    && viewer.is_still_invited(last) =>
            {
                Since::Position(last)
            }
            (None, Since::LostEpoch) => Since::LostEpoch,
            (None, _) => Since::Nothing,
        };
        let RoomExtensions { account_data, receipts, typing, sticky } = claims.extensions();
        let filter = &Filter::sliding(claims.widest_terms(), sticky);
        let (is_stable, no_typing) = (self.dialect.is_stable(), TypingRooms::default());
        let has_dropped_typing = is_stable && claims.resumes_typing(last.since.position());
        let typing_rooms = if has_dropped_typing { &no_typing } else { last.typing_rooms };
        let question = &Question { since, full_state, filter, typing_rooms, ..*last };
        let change = if question.is_news(changed_at) { change } else { SettingsChange::default() };
        let Some(mut update) = room_update(question, room, Vec::new(), change).await? else {
            return Ok(None);
        };

        // A stable client would drop what another list has been sent, and will not be sent again.
        let is_held = claims.last_held().is_some_and(|at| match is_joined {
            true => told.has_stayed_since(at),
            false => !is_listed(own.value) && own.position <= at,
        });
        let mut entry = Entry {
            is_whole: base.is_none(),
            is_initial: base.is_none() && !(is_stable && is_held),
            membership: own.value,
            has_joined: viewer.first_join().is_some(),
            lists: claims.lists,
            wants_account_data: account_data && (is_joined || is_stable),
            ..Entry::default()
        };
        match &mut update.section {
            Section::Join(contents, joined) => {
                if entry.is_whole {
                    Box::pin(self.complete(room, claims, contents)).await?;
                }
                let is_new = since.position().is_none_or(|it| !viewer.has_stayed_since(it));
                if is_new && since != Since::LostEpoch && !joined.receipts.is_empty() {
                    let all = std::mem::take(&mut joined.receipts);
                    joined.receipts =
                        Box::pin(self.first_receipts(room, claims, contents, all)).await?;
                }
                let mut named = Vec::new();
                if entry.is_whole || full_state {
                    named.extend(claims.wants().flat_map(|wants| wants.named_members()));
                } else if is_stable && claims.has_lazy_members() {
                    let events = contents.timeline.events.iter().map(|placed| &placed.shown.event);
                    let members = events.filter(|event| event.kind == MEMBER);
                    named.extend(members.filter_map(|event| event.state_key.as_deref()));
                }
                named.retain(|user| contents.state.get((MEMBER, user)).is_none());
                if !named.is_empty() {
                    contents.state.extend(Box::pin(room.members(last.upto, &named)).await?);
                }
                // Nothing ended the typing that the client showed when its user left.
                let returns = viewer.last_stay_end().is_some_and(|end| question.is_news(end));
                if typing && returns && !question.typing_rooms.has(room.id()) {
                    joined.typing.get_or_insert_default();
                }
                let counts_stay = receipts
                    && !(joined.is_recounted || contents.timeline.hidden.may_lower)
                    && joined.receipts.iter().all(|receipt| receipt.user != last.user);
                entry.is_empty = contents.is_empty()
                    && match self.dialect {
                        Dialect::Unstable => joined.has_news() && counts_stay,
                        // It has no counts.
                        Dialect::Stable => !entry.is_whole,
                    };
                if entry.is_empty && !joined.has_news() {
                    return Ok(None);
                }
                entry.bump = bump(question, room, contents).await?;
                self.keep_wanted(claims, contents, &mut entry, false);
                if contents.unread.is_some() && !entry.is_whole {
                    // Only a page would tell that one of them was redacted.
                    let outline = Box::pin(room.state(last.upto, Selection::Outline)).await?;
                    entry.name = outline.get(NAME).cloned().or(entry.name);
                    entry.avatar = outline.get(AVATAR).cloned().or(entry.avatar);
                }
            }
            Section::Leave(contents) => {
                entry.bump = Some(own.position);
                self.keep_wanted(claims, contents, &mut entry, true);
            }
            Section::Invite(_) | Section::Knock(_) => entry.bump = Some(own.position),
        }
        Ok(Some((update, entry)))
    }

    /// Clients merge a whole room into what they hold, perhaps from another connection, and fetch
    /// its members again only if it is `limited`.
    async fn complete(
        &self,
        room: &impl RoomSource,
        claims: &Claims<'_>,
        contents: &mut Contents,
    ) -> Result<()> {
        let (last, viewer) = (self.question, self.question.viewer(room));
        let was_out = |at: Position| !viewer.has_stayed_since(at);
        let held = claims.held();
        let returns = held.is_some_and(was_out) || last.since.position().is_some_and(was_out);
        let stale = if returns || !contents.timeline.limited { viewer.first_join() } else { held };
        if let Some(unread) = &mut contents.unread {
            unread.range.changed_after = unread.range.changed_after.into_iter().chain(stale).min();
            return Ok(());
        }
        let mut state = Merged::default();
        if let Some(after) = stale {
            state = Step::fold(&room.steps(after, last.upto).await?);
        }
        state.overlay(std::mem::take(&mut contents.state));
        contents.state = state;
        Ok(())
    }

    /// Of all a room's receipts, those that it brings when it comes into scope (MSC4551): the user's own,
    /// and those on its timeline. The connection may hold it already, and so is also told what has changed.
    async fn first_receipts(
        &self,
        room: &impl RoomSource,
        claims: &Claims<'_>,
        Contents { timeline, .. }: &Contents,
        mut all: Vec<Receipt>,
    ) -> Result<Vec<Receipt>> {
        let last = self.question;
        let stayed = claims.receipts_held().filter(|at| last.viewer(room).has_stayed_since(*at));
        let changed = match stayed.unwrap_or(self.began) {
            after if after < last.upto => room.receipts(after, last.upto).await?,
            _ => Vec::new(),
        };
        let shown = timeline.events.iter().map(|placed| &placed.shown.event.id);
        let shown = HashSet::<_>::from_iter(shown);
        // By key, or one that a later receipt has replaced would pass for the newest.
        let key = |it: &Receipt| (it.user.clone(), it.private, it.thread.clone());
        let wanted = all.iter().filter(|it| it.user == last.user || shown.contains(&it.event));
        let wanted = HashSet::<_>::from_iter(wanted.chain(&changed).map(key));
        all.retain(|receipt| wanted.contains(&key(receipt)));
        Ok(all)
    }

    /// Clients take a room for joined unless its entry has their own member event.
    fn keep_wanted(&self, claims: &Claims, contents: &mut Contents, entry: &mut Entry, left: bool) {
        let (user, state) = (self.question.user, &mut contents.state);
        entry.name = state.get(NAME).cloned();
        entry.avatar = state.get(AVATAR).cloned();
        if let Some(unread) = &mut contents.unread {
            unread.wants = Some(claims.wants().cloned().collect());
        }
        let own = claims.wants().flat_map(Wants::own_types).chain(left.then_some(MEMBER));
        let own: Few<_> =
            own.filter_map(|kind| state.get((kind, user.as_str()))).cloned().collect();
        let style = claims.wants().map(|wants| wants.style(user));
        let style = style.reduce(|one, other| Style::of((one, other))).unwrap_or_default();
        for layer in state.layers() {
            let allows = |it: &Arc<Shown>| claims.wants().any(|wants| wants.allows(it.key(), user));
            let left_out = layer.list().sift(style, layer.list().items().iter().map(allows));
            layer.leave_out_all(&left_out);
        }
        let lost: Few<_> = own.into_iter().filter(|own| state.get(own.key()).is_none()).collect();
        state.extend(lost);
    }
}

/// The position of the newest bumping event, unless the client has been told it. A room in which the
/// user can see none, or not the last one before they came, has that of their join.
async fn bump(
    question: &Question<'_>,
    room: &impl RoomSource,
    Contents { timeline, .. }: &Contents,
) -> Result<Option<Position>> {
    let (viewer, since) = (question.viewer(room), question.since.position());
    // History that fills a gap is no news.
    let bumps = |it: &&Arc<Placed>| it.entry.cursor.index >= 0 && history::bumps(&it.shown.event);
    let is_shown = |placed: &Placed| {
        !question.settings.ignores(&placed.shown.event.sender) && viewer.can_see(&placed.entry)
    };
    // Before the user came, a hidden event ends the search, and the timeline does not show where those are.
    let arrived = viewer.memberships.first().map(|first| first.position);
    let earlier = timeline.events.partition_point(|it| Some(it.entry.cursor.position) < arrived);
    let since_arrival = &timeline.events[earlier..];
    if let Some(newest) = since_arrival.iter().filter(bumps).rfind(|it| is_shown(it)) {
        return Ok(Some(newest.entry.cursor.position));
    }
    let joined_at = viewer.memberships.last().map(|own| own.position).filter(|_| since.is_none());
    let after = since.map_or(Cursor::START, Cursor::end_of);
    let first = since_arrival.first().map(|first| first.entry.cursor);
    let mut before = Some(first.unwrap_or(Cursor::end_of(question.upto)))
        .filter(|_| timeline.limited || earlier > 0);
    let (mut count, mut passed) = (*EVENTS_PER_BUMP_READ.start(), 0);
    while let Some(cursor) = before {
        let stretch = Box::pin(room.timeline(after, cursor, count)).await?;
        for placed in stretch.events.iter().filter(bumps) {
            let position = Some(placed.entry.cursor.position);
            if is_shown(placed) || passed == MOST_BUMPS_PASSED {
                return Ok(position);
            }
            if position < arrived && !viewer.can_see(&placed.entry) {
                return Ok(joined_at);
            }
            passed += 1;
        }
        before = match stretch.older {
            Some(older) if older.index < 0 => Some(Cursor::start_of(older.position)),
            older => older,
        };
        if let Some(older) = before.filter(|_| stretch.events.len() == count) {
            count = (2 * count).min(*EVENTS_PER_BUMP_READ.end());
            before = Some(Box::pin(room.skip_lull(older)).await?);
        }
    }
    Ok(joined_at)
}
