//! Keeps the readers of an event the same when it is filed under an earlier commit.
//!
//! An audience comes as a difference from today's state, but readers lay it over the state of the
//! commit that the event is filed under.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use halyard_model::{Audience, CommitNo, Event, Membership};
use halyard_partition::{Rows, THIS_COMMIT, Txn};
use ruma::{OwnedEventId, OwnedUserId, RoomId, ServerName};

use crate::{events, late, state};

/// The local users whose member event has changed since one commit.
pub struct Rebase(BTreeMap<OwnedUserId, Moved>);

struct Moved {
    then: Option<Membership>,
    now: Option<Membership>,
    has_joined: bool,
}

impl Rebase {
    pub fn onto(rows: &Rows, server_name: &ServerName, room: &RoomId, commit: CommitNo) -> Self {
        let mut rebase = Self(BTreeMap::new());
        rebase.go_back(rows, server_name, room, THIS_COMMIT, commit);
        rebase
    }

    /// Makes a rebase onto the commit `from` into one onto the earlier `to`.
    fn go_back(
        &mut self,
        rows: &Rows,
        server_name: &ServerName,
        room: &RoomId,
        from: CommitNo,
        to: CommitNo,
    ) {
        let former = state::former_memberships(rows, room, to, from);
        let ours = Vec::from_iter(former.filter(|(user, _)| user.server_name() == server_name));
        for (user, was) in ours.into_iter().rev() {
            let user = self.0.entry(user).or_insert_with_key(|user| {
                let now = state::membership(rows, room, user);
                Moved { then: now, now, has_joined: now == Some(Membership::Join) }
            });
            user.then = was;
            user.has_joined |= was == Some(Membership::Join);
        }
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

pub struct Restated {
    /// Of the events that change, the last that a commit brought: a cache that drops that commit drops all
    /// earlier ones too.
    pub last: Option<Arc<Event>>,
    /// Sync has [passed over](late::was_passed_over) one.
    pub has_opened: bool,
}

/// Gives events of the timeline other audiences.
pub fn replace(
    txn: &mut Txn,
    server_name: &ServerName,
    room: &RoomId,
    audiences: Vec<(OwnedEventId, Audience)>,
) -> Restated {
    let listed = audiences.into_iter().filter_map(|(id, audience)| {
        Some((events::find(txn, room, &id).filter(|it| it.in_timeline)?, audience))
    });
    let mut listed = Vec::from_iter(listed);
    listed.sort_by_key(|(stored, _)| Reverse(stored.place));
    let (mut rebase, mut onto) = (Rebase(BTreeMap::new()), THIS_COMMIT);
    let mut has_opened = false;
    let changed = listed.into_iter().filter_map(|(mut stored, audience)| {
        if stored.place.commit < onto {
            rebase.go_back(txn, server_name, room, onto, stored.place.commit);
            onto = stored.place.commit;
        }
        let old = std::mem::replace(&mut stored.shown.audience, rebase.apply(audience));
        (old != stored.shown.audience).then(|| events::put(txn, room, &stored))?;
        has_opened |= late::was_passed_over(&old, &stored.shown);
        Some(stored)
    });
    let last = changed.max_by_key(|it| (it.place.index >= 0, it.place)).map(|it| it.shown.event);
    Restated { last, has_opened }
}
