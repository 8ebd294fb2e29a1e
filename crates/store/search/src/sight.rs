//! What one user may find in one room.
//!
//! [`Viewer`] judges an event that has been read from the rows. A count needs a verdict on every match,
//! so most are judged by what the index knows: their commit and their history visibility. Those for which
//! that may not be the whole story are read.

use halyard_history::{Place, searching};
use halyard_model::{Audience, CommitNo, Membership, Position};
use halyard_partition::View;
use halyard_protocol::{
    Viewer,
    history::{Entry, MemberRoom, RoomOf},
};
use ruma::{RoomId, UserId};
use rustc_hash::FxHashSet;

use crate::document::{Described, VISIBILITIES, hash};

/// A user who is or was joined to a room that is not encrypted, and has not forgotten it.
pub struct Searcher<'a> {
    view: &'a View,
    user: &'a UserId,
    standing: MemberRoom,
    /// Now, or when they last left.
    reach: Position,
}

pub struct Sight {
    /// Oldest first, from commit 0 on.
    spans: Vec<Span>,
    last: CommitNo,
    erased: FxHashSet<u64>,
}

/// The time from one of the user's changes of membership to the next.
struct Span {
    first: CommitNo,
    /// For each visibility. `None` if there may have been further changes.
    sees: Option<[bool; VISIBILITIES.len()]>,
}

impl<'a> Searcher<'a> {
    pub fn of(view: &'a View, room: &RoomId, user: &'a UserId) -> Option<Self> {
        let standing = searching::room_of(view, RoomOf { room: room.into(), user: user.into() });
        let standing = standing.ok()?.filter(|it| !it.forgotten && !it.latest.value.encrypted)?;
        let reach = match standing.membership() {
            Some(Membership::Join) => view.horizon.position,
            _ => Viewer { user, memberships: &standing.memberships }.last_stay_end()?,
        };
        Some(Self { view, user, standing, reach })
    }

    pub fn room(&self) -> &RoomId {
        &self.standing.room
    }

    fn viewer(&self) -> Viewer<'_> {
        Viewer { user: self.user, memberships: &self.standing.memberships }
    }

    pub fn sight(&self) -> Sight {
        let (viewer, changes) = (self.viewer(), &self.standing.memberships);
        let last_join = changes.iter().rfind(|it| it.value == Some(Membership::Join));
        let span = |from: Position| {
            let joins_later = last_join.is_some_and(|join| join.position > from);
            let sees = |visibility| {
                let audience = Audience { visibility, exceptions: Vec::new() };
                audience.includes(self.user, viewer.membership_at(from), joins_later)
            };
            let sees = (!viewer.may_have_forgotten(from)).then(|| VISIBILITIES.map(sees));
            Span { first: self.view.commit_at(from), sees }
        };
        let starts = [Position(0)].into_iter().chain(changes.iter().map(|it| it.position));
        Sight {
            spans: starts.map(span).collect(),
            last: self.view.commit_at(self.reach),
            erased: searching::erased_users(self.view, self.room()).map(hash).collect(),
        }
    }

    /// The event at a place, if the user may see it.
    pub fn read(&self, place: Place) -> Option<Entry> {
        let (viewer, entry) = (self.viewer(), searching::entry_at(self.view, self.room(), place)?);
        let by_state = || searching::membership_at(self.view, self.room(), self.user, place.commit);
        let sees = viewer.can_see(&entry)
            || viewer.may_have_forgotten(entry.cursor.position)
                && viewer.can_see_as(by_state(), &entry);
        sees.then_some(entry)
    }
}

impl Sight {
    /// `None` if only [reading](Searcher::read) it can tell. The audience may have an exception for the user.
    pub fn includes(&self, event: &Described, is_exception: bool) -> Option<bool> {
        let Described { place: Place { commit, .. }, sender, traits, .. } = event;
        if *commit > self.last || traits.is_message() && self.erased.contains(sender) {
            return Some(false);
        }
        let span = &self.spans[self.spans.partition_point(|it| it.first <= *commit) - 1];
        let sees = span.sees.filter(|_| !is_exception)?[traits.visibility as usize];
        (sees || !traits.is_sticky).then_some(sees)
    }
}
