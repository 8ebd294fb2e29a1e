//! Reads of a [`StateRange`] whose cost does not grow with the room.

use std::iter::successors;

use halyard_model::{CommitNo, MEMBER, Result, StateKey};
use halyard_partition::View;
use halyard_protocol::{
    deferred::{ReadMoves, ReadStateAmong, ReadStatePage, StateCursor, StateRange},
    history::State,
};
use itertools::Itertools;
use ruma::{OwnedUserId, UserId};

use super::{DELTAS, KEY_CHANGES, STATE, Slot, between, holder, row_key};
use crate::{deferring::defer, events, hide_erased, members::is_present};

/// With one more row, a page mostly needs no raised allowance.
const PAGE_BYTES: usize = 128 << 10;
/// Of a slot or a delta, besides its key.
const ROW_BYTES: usize = 256;
const MEMBERS_A_PAGE: usize = 8192;
/// A member with more changes in a range may have been present.
const MOST_CHANGES_SEARCHED: usize = 16;

/// A range in this partition's commits, and what has been found of it.
struct Found<'a> {
    view: &'a View,
    range: &'a StateRange,
    after: CommitNo,
    at: CommitNo,
    tag: Option<u64>,
    state: State,
    bytes: usize,
}

impl<'a> Found<'a> {
    fn new(view: &'a View, range: &'a StateRange, tag: Option<u64>) -> Self {
        let at = view.commit_at(range.at);
        let after = range.changed_after.map_or(at, |after| view.commit_at(after).min(at));
        Self { view, range, after, at, tag, state: State::default(), bytes: 0 }
    }

    fn slot(&self, key: &StateKey) -> Option<(CommitNo, Slot)> {
        STATE.stamped_at(self.view, row_key(&self.range.room, key), self.at)
    }

    fn is_selected(&self, key: &StateKey, (written, slot): &(CommitNo, Slot)) -> bool {
        let is_whole = if key.is_member() { self.range.members } else { self.range.non_members };
        *written > self.after || (is_whole && (self.range.deleted || !slot.deleted))
    }

    fn add(&mut self, key: StateKey, slot: Slot) {
        if slot.deleted {
            return self.state.deleted.push((key, slot.event));
        }
        let event = events::event(self.view, &self.range.room, &slot.event.id);
        self.bytes += event.bytes();
        self.state.events.push(defer(self.view, &self.range.room, event, self.tag));
    }

    fn add_if_selected(&mut self, key: &StateKey, slot: Option<(CommitNo, Slot)>) {
        if let Some((_, slot)) = slot.filter(|slot| self.is_selected(key, slot)) {
            self.add(key.clone(), slot);
        }
    }

    fn pass(&mut self, key: &StateKey) {
        self.bytes += ROW_BYTES + key.kind.len() + key.key.len();
    }

    fn add_keys(&mut self, last: Option<StateKey>) -> Option<StateCursor> {
        let StateRange { room, members, .. } = self.range;
        let last = last.map(|it| (room.clone(), it.is_member(), it.kind, it.key));
        for ((_, is_member, kind, key), slot) in
            STATE.scan_after_at(self.view, (room,), last, self.at)
        {
            if is_member && !members && self.after == self.at {
                break;
            }
            let key = StateKey { kind, key };
            self.pass(&key);
            self.add_if_selected(&key, slot);
            if self.bytes >= PAGE_BYTES {
                return Some(StateCursor::AfterKey(Some(key)));
            }
        }
        self.add_rewritten(self.after, u32::MAX)
    }

    fn add_rewritten(&mut self, commit: CommitNo, run: u32) -> Option<StateCursor> {
        let (room, at) = (&self.range.room, self.at);
        let runs = DELTAS.scan_after(self.view, (room,), Some((room.clone(), commit, run)));
        for row in runs.take_while(|row| row.key.1 <= at) {
            for delta in row.value {
                self.pass(&delta.key);
                if delta.old.map(|old| old.id) == delta.new
                    && let Some(slot) = self.slot(&delta.key)
                    && !self.is_selected(&delta.key, &slot)
                {
                    self.add(delta.key, slot.1);
                }
            }
            if self.bytes >= PAGE_BYTES {
                return Some(StateCursor::AfterDeltas(row.key.1, row.key.2));
            }
        }
        None
    }

    fn into_state(mut self) -> State {
        hide_erased(self.view, &self.range.room, &mut self.state.events);
        self.state
    }
}

pub fn read_page(view: &View, query: ReadStatePage) -> Result<(State, Option<StateCursor>)> {
    let mut found = Found::new(view, &query.range, None);
    let next = match query.from {
        StateCursor::AfterKey(last) => found.add_keys(last),
        StateCursor::AfterDeltas(commit, run) => found.add_rewritten(commit, run),
    };
    Ok((found.into_state(), next))
}

pub fn read_among(view: &View, query: ReadStateAmong) -> Result<(State, bool)> {
    let ReadStateAmong { range, keys, tag } = &query;
    let mut found = Found::new(view, range, *tag);
    for key in keys.iter().unique().take_while(|_| view.has_time()) {
        found.add_if_selected(key, found.slot(key));
    }
    let has_changed = super::last_changed(view, &range.room, found.at) > Some(found.after);
    Ok((found.into_state(), range.members || range.non_members || has_changed))
}

type Moves = (Vec<(OwnedUserId, bool)>, Option<StateKey>);

pub fn read_moves(view: &View, ReadMoves { range, after: last }: ReadMoves) -> Result<Moves> {
    let (Found { after, at, .. }, room) = (Found::new(view, &range, None), &range.room);
    let mut moves = Vec::new();
    if last.is_none() {
        let users = KEY_CHANGES.range(view, between(room, after, at)).map(|row| row.value).unique();
        let is_there = |user: &OwnedUserId| {
            is_present(holder(view, room, &StateKey::member(user), at).and_then(|it| it.membership))
        };
        moves.extend(users.filter(is_there).map(|user| (user, true)));
    }
    let last = last.map(|it| (room.clone(), true, it.kind, it.key));
    let members = STATE.scan_after_at(view, (room, true, MEMBER), last, at);
    for (count, ((.., user), slot)) in (1..).zip(members) {
        let key = StateKey::member(user);
        if let Some(newest) = slot.filter(|(written, _)| *written > after)
            && let Ok(user) = UserId::parse(&key.key)
        {
            let is_there = |slot: &Slot| !slot.deleted && is_present(slot.event.membership);
            let (stays, mut searched) = (is_there(&newest.1), 0..MOST_CHANGES_SEARCHED);
            let mut values = successors(Some(newest), |(written, _)| {
                let before = (*written > after).then(|| CommitNo(written.0 - 1))?;
                STATE.stamped_at(view, row_key(room, &key), before)
            });
            if values.any(|(_, slot)| is_there(&slot) || searched.next().is_none()) {
                moves.push((user, stays));
            }
        }
        if count == MEMBERS_A_PAGE {
            return Ok((moves, Some(key)));
        }
    }
    Ok((moves, None))
}
