//! One user's standing in one room over time, and the history that it lets them see.

use std::sync::Arc;

use halyard_model::{Event, MEMBER, Membership, Position, TimelineEvent, Visibility};
use ruma::{OwnedUserId, UserId};

use crate::{
    At,
    erased_users::{BEFORE_THE_MOVE, erased_copy},
    history::Entry,
};

#[derive(Clone, Copy)]
pub struct Viewer<'a> {
    pub user: &'a UserId,
    /// Each change of the user's membership in current state, oldest first.
    pub memberships: &'a [At<Option<Membership>>],
}

impl Viewer<'_> {
    /// A list of memberships with so many may lack some between its first and its second.
    pub const MOST_STAYS: usize = 128;

    /// The same viewer, knowing nothing after `position`.
    pub fn upto(self, position: Position) -> Self {
        let known = self.memberships.partition_point(|change| change.position <= position);
        Self { memberships: &self.memberships[..known], ..self }
    }

    pub fn membership_at(self, position: Position) -> Option<Membership> {
        self.upto(position).memberships.last()?.value
    }

    /// The user's membership just after an event, for its `unsigned.membership`. `None` unless it is known.
    #[inline]
    pub fn membership_after(self, entry: &Entry) -> Option<Membership> {
        let (TimelineEvent { event, audience, backfill }, position) =
            (&entry.event, entry.cursor.position);
        if event.membership.is_some() && event.state_key.as_deref() == Some(self.user.as_str()) {
            return event.membership;
        }
        let last = self.upto(position).memberships.last();
        let after_commit = last.and_then(|change| change.value);
        let at_event = audience.at_event(self.user, after_commit);
        // The audience of a late event may hold any membership that admits to it as the true one does.
        let is_recorded = at_event != after_commit && !backfill
            || (audience.visibility == Visibility::Joined && at_event == Some(Membership::Join));
        let membership = match last {
            _ if self.may_have_forgotten(position) => return None,
            _ if is_recorded => at_event,
            // Its place in the timeline says little of its state. Only the graph knows.
            _ if *backfill => return None,
            // The list does not say where in its commit a change lies.
            Some(change) if change.position == position => return None,
            _ => after_commit,
        };
        Some(membership.unwrap_or(Membership::Leave))
    }

    /// The change that says where the room goes. An ignored user's invite counts as not having
    /// happened, except that it ends a stay.
    pub fn heeded(
        self,
        inviters: &[At<OwnedUserId>],
        ignores: impl Fn(&UserId) -> bool,
    ) -> Option<At<Option<Membership>>> {
        let is_ignored = |change: &At<_>| {
            let found = inviters.binary_search_by_key(&change.position, |it| it.position);
            found.is_ok_and(|place| ignores(&inviters[place].value))
        };
        match &self.memberships[self.memberships.iter().rposition(|it| !is_ignored(it))?..] {
            [own, next, ..] if is_join(own) => Some(At { position: next.position, value: None }),
            rest => rest.first().cloned(),
        }
    }

    /// Whether a device at `since` may be wrong about an open invite, if the ignore list has changed.
    pub fn is_still_invited(self, since: Position) -> bool {
        [since, Position(u64::MAX)].map(|at| self.membership_at(at))
            == [Some(Membership::Invite); 2]
    }

    pub fn first_join(self) -> Option<Position> {
        Some(self.memberships.iter().find(|change| is_join(change))?.position)
    }

    /// Whether only the room's state can tell what the user was at `position`.
    pub fn may_have_forgotten(self, position: Position) -> bool {
        let stays = |it: Self| it.memberships.iter().filter(|change| is_join(change)).count();
        self.memberships.len() >= Self::MOST_STAYS
            && stays(self) >= Self::MOST_STAYS
            && stays(self.upto(position)) == 1
    }

    /// The commit that last ended a stay as a joined member.
    pub fn last_stay_end(self) -> Option<Position> {
        let mut pairs = self.memberships.windows(2);
        Some(pairs.rfind(|pair| is_join(&pair[0]) && !is_join(&pair[1]))?[1].position)
    }

    /// Whether the user has ever left, declined, or been kicked or banned.
    pub fn was_ever_removed(self) -> bool {
        let mut values = self.memberships.iter().map(|change| change.value);
        values.any(|value| matches!(value, Some(Membership::Leave | Membership::Ban)))
    }

    /// Whether the user was joined at `position`, and has been ever since.
    pub fn has_stayed_since(self, position: Position) -> bool {
        self.memberships.last().is_some_and(|last| is_join(last) && last.position <= position)
    }

    /// The first position from `at` on whose state the user may see, where `visibility` is the
    /// room's at `at`. Being shown an event, such as one's own ban, gives no right to its state.
    pub fn sees_state_from(self, at: Position, visibility: Visibility) -> Option<Position> {
        let mut later = self.memberships.iter().filter(|change| change.position > at);
        let next_join = later.find(|change| is_join(change)).map(|change| change.position);
        visibility.admits(self.membership_at(at), next_join.is_some()).then_some(at).or(next_join)
    }

    /// Whether the user gets only a redacted copy, not having had the event before it was erased.
    pub fn finds_erased(self, entry: &Entry) -> bool {
        if entry.erased == Some(BEFORE_THE_MOVE) {
            let after_commit = self.membership_at(entry.cursor.position);
            return entry.event.audience.at_event(self.user, after_commit)
                != Some(Membership::Join);
        }
        entry.erased.map(|position| self.upto(position)).is_some_and(|then| {
            let was_open = entry.event.audience.visibility == Visibility::WorldReadable;
            !then.can_see(entry) || (was_open && then.first_join().is_none())
        })
    }

    /// The user's copy of an event that they can see.
    pub fn copy_of(self, entry: &Entry) -> Arc<Event> {
        let event = &entry.event.event;
        if self.finds_erased(entry) { erased_copy(event) } else { event.clone() }
    }

    /// For an event at which the room's state shows a membership that the list [lacks](Self::may_have_forgotten).
    pub fn can_see_as(self, value: Option<Membership>, entry: &Entry) -> bool {
        Viewer { memberships: &[At { position: entry.cursor.position, value }], ..self }
            .can_see(entry)
    }

    /// Whether history visibility shows the user an event's time. They get a sticky event, and their own removal, without that.
    pub fn sees_time_of(self, entry: &Entry) -> bool {
        let known = self.upto(entry.cursor.position).memberships.len();
        let (earlier, later) = self.memberships.split_at(known);
        let after_commit = earlier.last().and_then(|change| change.value);
        let audience = &entry.event.audience;
        // Shared history has such an exception only if the event is listed before a stay that was over when it was written.
        // The store drops it after a later join, which a cached entry may precede.
        if audience.visibility == Visibility::Shared
            && audience.at_event(self.user, None) == Some(Membership::Leave)
        {
            return self.memberships.last().is_some_and(is_join);
        }
        audience.includes(self.user, after_commit, later.iter().any(is_join))
    }

    pub fn can_see(self, entry: &Entry) -> bool {
        let sticks = entry.erased.is_none() && entry.event.event.is_still_sticky();
        let (position, event) = (entry.cursor.position, &entry.event.event);
        // Someone who declines an invite never saw the room, but must see that they are out of it.
        let own_departure = || {
            matches!(event.membership, Some(Membership::Leave | Membership::Ban))
                && (self.upto(position).memberships.last())
                    .is_some_and(|it| it.position == position && it.value == event.membership)
                && event.kind == MEMBER
                && event.state_key.as_deref() == Some(self.user.as_str())
        };
        !(event.is_purged() || event.is_hidden()) && self.sees_time_of(entry)
            || own_departure()
            || (sticks && self.memberships.last().is_some_and(is_join))
    }
}

fn is_join(change: &At<Option<Membership>>) -> bool {
    change.value == Some(Membership::Join)
}
