//! Keeps the readers of an event the same when it is filed under an earlier commit.
//!
//! An audience comes as a difference from today's state, but readers lay it over the state of the
//! commit that the event is filed under.

use std::collections::BTreeMap;

use halyard_model::{Audience, CommitNo, Membership};
use halyard_partition::Rows;
use ruma::{OwnedUserId, RoomId, ServerName};

use crate::state;

/// The local users whose member event has changed since one commit.
pub struct Rebase(BTreeMap<OwnedUserId, Moved>);

struct Moved {
    then: Option<Membership>,
    now: Option<Membership>,
    has_joined: bool,
}

impl Rebase {
    pub fn onto(rows: &Rows, server_name: &ServerName, room: &RoomId, commit: CommitNo) -> Self {
        let mut moved = BTreeMap::new();
        let former = state::former_memberships(rows, room, commit);
        for (user, was) in former.filter(|(user, _)| user.server_name() == server_name) {
            let user = moved.entry(user).or_insert_with_key(|user| {
                let now = state::membership(rows, room, user);
                Moved { then: was, now, has_joined: now == Some(Membership::Join) }
            });
            user.has_joined |= was == Some(Membership::Join);
        }
        Self(moved)
    }

    /// For audiences that were rebased onto a later commit.
    pub fn instead_of(mut self, later: &Self) -> Self {
        for (user, moved) in &mut self.0 {
            moved.now = later.0.get(user).map_or(moved.now, |later| later.then);
        }
        self
    }

    pub fn apply(&self, Audience { visibility, exceptions }: Audience) -> Audience {
        let mut exceptions = BTreeMap::from_iter(exceptions);
        for (user, &Moved { then, now, has_joined }) in &self.0 {
            let at_event = exceptions.remove(user).unwrap_or(now);
            if visibility.admits(at_event, has_joined) != visibility.admits(then, has_joined) {
                exceptions.insert(user.clone(), at_event);
            }
        }
        Audience { visibility, exceptions: exceptions.into_iter().collect() }
    }
}
