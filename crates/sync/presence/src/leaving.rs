//! Tells a device that the members of a room which its user has left are offline.
//!
//! The table says whom that room showed, but some of them may have joined it later, and the user must not
//! learn of those. So each name is first checked against the room's state as the user left it.

use std::sync::Arc;

use halyard_model::Position;
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::{Local, Presence, Ticks, table::Table, viewing::View};

/// The end of one of a user's stays in a room.
#[derive(Clone)]
pub struct Leave {
    pub room: OwnedRoomId,
    pub position: Position,
    /// Those whom the user saw through no other room.
    pub users: Vec<OwnedUserId>,
    is_checked: bool,
    last_needed: Ticks,
}

/// Those that a device has lately needed, oldest first.
#[derive(Default)]
pub struct Leaves(Vec<Leave>);

impl Leaves {
    /// Those of which a device can be told now, if it has been told of all up to `upto`.
    fn ready_after(&self, upto: Position) -> impl Iterator<Item = &Leave> {
        self.0.iter().skip_while(move |it| it.position <= upto).take_while(|it| it.is_checked)
    }

    pub fn has_news_after(&self, upto: Position) -> bool {
        self.ready_after(upto).any(|it| !it.users.is_empty())
    }

    /// The users of whole rooms, until there are `enough`, and how far the device has then been told.
    pub fn news_after(&self, mut upto: Position, enough: usize) -> (Vec<&UserId>, Position) {
        let mut users = Vec::new();
        for leave in self.ready_after(upto) {
            if !users.is_empty() && users.len() + leave.users.len() > enough {
                break;
            }
            users.extend(leave.users.iter().map(|it| &**it));
            upto = leave.position;
        }
        (users, upto)
    }

    pub fn forget_unneeded(&mut self, now: Ticks) {
        self.0.retain(|it| now - now.min(it.last_needed) <= View::KEPT);
    }
}

impl Presence {
    /// For the leaves of which a device has yet to be told.
    pub(crate) fn note_leaves<'r>(
        &self,
        local: &Arc<Local>,
        view: &mut View,
        ends: impl Iterator<Item = (&'r RoomId, Position)>,
    ) {
        let (last_needed, was_idle) = (self.ticks(), view.leaves.0.iter().all(|it| it.is_checked));
        for (room, position) in ends {
            match view.leaves.0.binary_search_by_key(&position, |it| it.position) {
                Ok(known) => view.leaves.0[known].last_needed = last_needed,
                Err(place) => {
                    let users = self.seen_only_in(&self.table.read(), view, room);
                    let (room, is_checked) = (room.into(), users.is_empty());
                    let leave = Leave { room, position, users, is_checked, last_needed };
                    view.leaves.0.insert(place, leave);
                }
            }
        }
        if was_idle && view.leaves.0.iter().any(|it| !it.is_checked) {
            self.unchecked.lock().push_back(local.clone());
        }
    }

    fn seen_only_in(&self, table: &Table, view: &View, room: &RoomId) -> Vec<OwnedUserId> {
        let room = self.key_of_room(room);
        let all = table.shown_after(room, 0).chain(table.left_after(room, 0)).map(|it| it.1);
        all.filter(|entry| !view.sees(entry)).map(|entry| entry.user.clone()).collect()
    }

    /// Users take turns. Each must then be passed to [`Self::note_checked`].
    pub fn next_to_check(&self) -> Option<(Arc<Local>, Leave)> {
        loop {
            let local = self.unchecked.lock().pop_front()?;
            let first = |view: &View| view.leaves.0.iter().find(|it| !it.is_checked).cloned();
            let leave = local.inner.lock().view.as_ref().and_then(first);
            if let Some(leave) = leave {
                return Some((local, leave));
            }
        }
    }

    /// `known` are those of its users whom the room's state named then, or `None` if that could not be read.
    /// The user's polls are to be woken afterwards.
    pub fn note_checked(&self, local: &Arc<Local>, leave: &Leave, known: Option<Vec<OwnedUserId>>) {
        let Some(View { leaves: Leaves(leaves), .. }) = &mut local.inner.lock().view else {
            return;
        };
        if let Some((own, known)) =
            leaves.iter_mut().find(|it| it.position == leave.position).zip(known)
        {
            (own.users, own.is_checked) = (known, true);
        }
        if leaves.iter().any(|it| !it.is_checked) {
            self.unchecked.lock().push_back(local.clone());
        }
    }
}
