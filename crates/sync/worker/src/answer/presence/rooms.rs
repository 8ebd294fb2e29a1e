//! A user's rooms as presence asks about them. It so goes by the same memberships as the rest of an answer.

use halyard_model::{MEMBER, Membership, Position};
use halyard_presence::{Outline, OwnRoom, OwnRooms, Shelf};
use halyard_protocol::Viewer;
use ruma::{OwnedUserId, RoomId};

use crate::cache::{
    memberships::{self, Memberships},
    user::User,
};

pub struct Rooms<'a> {
    pub user: &'a User,
    pub all: &'a Memberships,
}

struct Room<'a> {
    rooms: &'a Rooms<'a>,
    own: &'a memberships::OwnRoom,
}

impl OwnRooms for Rooms<'_> {
    fn edition(&self) -> u64 {
        self.user.serial
    }

    fn changed_after(&self, position: Position) -> impl Iterator<Item = impl OwnRoom> {
        self.all.among_changed(position, [].into_iter()).map(|own| Room { rooms: self, own })
    }

    fn all(&self) -> impl Iterator<Item = impl OwnRoom> {
        self.all.all().iter().map(|own| Room { rooms: self, own })
    }
}

impl OwnRoom for Room<'_> {
    fn id(&self) -> &RoomId {
        &self.own.standing.room
    }

    /// Both kinds of serial end when the worker misses a record or the log loses one.
    fn shelf(&self) -> Shelf {
        let Rooms { user, all } = self.rooms;
        match &self.own.followed {
            Some(room) => (room.serial, u32::MAX),
            None => (user.serial, all.find(self.id()).expect("it is one of them")),
        }
    }

    fn is_joined_at(&self, at: Position) -> bool {
        let (user, memberships) = (&self.rooms.user.id, &self.own.standing.memberships);
        Viewer { user, memberships }.membership_at(at) == Some(Membership::Join)
    }

    fn last_move(&self) -> Position {
        self.own.standing.memberships.last().map(|last| last.position).unwrap_or_default()
    }

    fn outline(&self, at: Position) -> Option<Outline> {
        let Some(room) = &self.own.followed else {
            return Some(Outline { since: at, counts: None });
        };
        room.if_settled(at, |recent| {
            // The state at which the recent commits begin may be older than they are.
            let is_as_then = recent.versions(recent.from).state <= at;
            let alike = if is_as_then { at.max(recent.from) } else { at };
            let counts = recent.totals(alike).map(|totals| (totals.joined, totals.invited));
            Outline { since: recent.versions(alike).state, counts }
        })
    }

    fn moves(&self, after: Position, upto: Position) -> Option<Vec<(OwnedUserId, bool)>> {
        let recent = self.own.followed.as_ref()?.recent();
        (recent.versions(recent.from).state <= after).then_some(())?;
        let written = recent.between(after, upto).flat_map(|commit| &commit.step.state);
        let members = written.flat_map(|it| it.items()).filter(|it| it.event.kind == MEMBER);
        let moves = members.filter_map(|it| {
            let is_joined = it.event.membership == Some(Membership::Join) && !it.is_tombstone();
            Some((it.event.state_key.as_deref()?.try_into().ok()?, is_joined))
        });
        Some(moves.collect())
    }
}
