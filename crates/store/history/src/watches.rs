//! The [watches](Watch) of a room's local members: what their own push rules ask of its events.
//!
//! A job brings them from the member's account, after a join or a change of rules. They end with
//! the membership. The leader keeps them in memory as one [`Watchlist`].
//!
//! Members with the same keyword share its label. Each is counted by it only from when they set it,
//! or their counts would tell them what the others watch for.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{
    Condition, Event, Membership, Reach, Result, RoomCommit, StateKey, Traits, Watch, WatchId,
};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn};
use halyard_protocol::push::SetWatches;
use halyard_rules::{Effort, MOST_NAME_BYTES, Subject, Watchlist, display_name};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::{HistoryMemo, alerts, commit, counter, state, timeline};

/// Each with the number of the last alert that it does not apply to.
type Watches = Vec<(Watch, u64)>;

const WATCHES: Table<(OwnedRoomId, OwnedUserId), Watches> = Table::new(TableNo::RoomWatches);

/// More are read off the async threads.
const MOST_LOADED_AT_ONCE: usize = 512;
/// How far back a newcomer's watches are tried on what has come since the join.
const MOST_CAUGHT_UP: usize = 1000;

/// Reads the room's watches, unless the memo has them. If that needs time and is refused it, the
/// command is run again.
fn load<'a>(txn: &mut Txn, room: &RoomId, memo: &'a mut HistoryMemo) -> Option<&'a mut Watchlist> {
    if memo.watchlist.is_none() {
        let read = |rows: &Rows, most| {
            Vec::from_iter(WATCHES.scan(rows, (room,)).flat_map(|row| row.value).take(most))
        };
        let mut watches = read(txn, MOST_LOADED_AT_ONCE + 1);
        if watches.len() > MOST_LOADED_AT_ONCE {
            txn.need_time().ok()?;
            watches = read(txn, usize::MAX);
        }
        let list = memo.watchlist.insert(Watchlist::default());
        watches.into_iter().for_each(|(watch, _)| list.add(watch));
    }
    memo.watchlist.as_mut()
}

/// Replaces a member's watches. It must be given the same memo as [`commit`](crate::commit).
pub fn set(txn: &mut Txn, command: SetWatches, memo: &mut HistoryMemo) -> Result<()> {
    let SetWatches { room, user, watches, since_join } = command;
    txn.in_order(&[user.as_str(), "watches"])?;
    if !is_joined(txn, &room, &user) {
        return Ok(());
    }
    let (mut body, known) = (commit::empty_body(txn, &room), set_after(txn, &room, &user));
    let now = match since_join {
        true => catch_up(txn, &mut body, &user, &watches)?,
        false => body.totals.tally.notifying,
    };
    if known.keys().any(|id| watches.iter().all(|watch| watch.id != Some(*id))) {
        body.unread.unwatched_by = Some(user.clone());
    }
    let dated = watches.into_iter().map(|watch| {
        let after = watch.id.and_then(|id| known.get(&id)).map_or(now, |known| now.min(*known));
        (watch, after)
    });
    let old = WATCHES.get(txn, (&room, &user)).unwrap_or_default();
    replace(txn, (&room, &user), old, dated.collect(), memo.watchlist.as_mut());
    if !body.unread.is_empty() {
        commit::publish(txn, body.totals, body, Vec::new());
    }
    Ok(())
}

/// For each of a member's watches, the number of the last alert that it does not apply to. It may be
/// from after the horizon.
pub fn set_after(rows: &Rows, room: &RoomId, user: &UserId) -> BTreeMap<WatchId, u64> {
    let watches = WATCHES.get(rows, (room, user)).into_iter().flatten();
    watches.filter_map(|(watch, after)| Some((watch.id?, after))).collect()
}

/// For each of a room's commits. `changed` are the local users whose member events it replaces.
pub fn follow<'a>(
    txn: &mut Txn,
    room: &RoomId,
    changed: impl Iterator<Item = &'a UserId>,
    memo: &'a mut HistoryMemo,
) -> Search<'a> {
    let Some(list) = load(txn, room, memo).filter(|list| list.may_matter(Reach::All)) else {
        return Search::new(None);
    };
    for user in changed {
        if let Some(old) = WATCHES.get(txn, (room, user)) {
            replace(txn, (room, user), old.clone(), old, Some(list));
        }
    }
    Search::new(Some(list))
}

fn replace(
    txn: &mut Txn,
    (room, user): (&RoomId, &UserId),
    old: Watches,
    mut new: Watches,
    list: Option<&mut Watchlist>,
) {
    match is_joined(txn, room, user) {
        true => new.iter_mut().for_each(|(watch, _)| fill_in_name(txn, room, user, watch)),
        false => new.clear(),
    }
    match &new[..] {
        same if *same == old => return,
        [] => WATCHES.delete(txn, (room, user)),
        _ => WATCHES.put(txn, (room, user), &new),
    }
    if let Some(list) = list {
        old.iter().for_each(|(watch, _)| list.remove(watch));
        new.into_iter().for_each(|(watch, _)| list.add(watch));
    }
}

fn is_joined(rows: &Rows, room: &RoomId, user: &UserId) -> bool {
    state::membership(rows, room, user) == Some(Membership::Join)
}

fn fill_in_name(rows: &Rows, room: &RoomId, user: &UserId, watch: &mut Watch) {
    for condition in &mut watch.conditions {
        if let Condition::HasDisplayName(name) = condition {
            let member = state::event_at(rows, room, &StateKey::member(user), THIS_COMMIT);
            *name = display_name(user, member.as_deref());
            if name.len() > MOST_NAME_BYTES {
                name.clear();
            }
        }
    }
}

/// Tries a newcomer's watches on the events that came before they did. Returns the number of the last
/// alert before those.
fn catch_up(txn: &mut Txn, body: &mut RoomCommit, user: &UserId, watches: &[Watch]) -> Result<u64> {
    let RoomCommit { room, totals, unread, .. } = body;
    let is_join = |event: &Event| {
        event.membership == Some(Membership::Join)
            && event.state_key.as_deref() == Some(user.as_str())
    };
    let mut after = totals.tally.notifying;
    if timeline::newest_first(txn, room).next().is_none_or(|last| is_join(&last.shown.event)) {
        return Ok(after);
    }
    txn.need_time_for(user)?;
    let mut list = Watchlist::default();
    for mut watch in watches.iter().cloned() {
        fill_in_name(txn, room, user, &mut watch);
        list.add(watch);
    }
    let search = Search::new(Some(&list));
    let since = timeline::newest_first(txn, room).take_while(|it| !is_join(&it.shown.event));
    for stored in Vec::from_iter(since.take(MOST_CAUGHT_UP)) {
        let Some(was) = counter::alert_of(txn, room, &stored) else { continue };
        let met = search.run(txn, room, totals.joined, &stored.shown.event, Reach::Alerts);
        let met = Vec::from_iter(met.iter().filter_map(|watch| watch.id));
        after = was.number - 1;
        // Also if it has the label from another member's watch: only now does it count for this one.
        if !met.is_empty() && !was.traits.has(Traits::REDACTED) {
            let mut is = was.clone();
            is.watches.extend(met);
            alerts::amend(txn, room, &was, &is, totals.tally.notifying);
            unread.amended.push((was, is));
        }
    }
    Ok(after)
}

/// The room's current event of a type, with an empty state key.
pub fn state_event(rows: &Rows, room: &RoomId, kind: &str) -> Option<Arc<Event>> {
    state::event_at(rows, room, &StateKey::new(kind, ""), THIS_COMMIT)
}

/// One command's searches of a watchlist.
pub struct Search<'a> {
    list: Option<&'a Watchlist>,
    /// What they may take together on an async thread.
    brief: Effort,
}

impl<'a> Search<'a> {
    pub fn new(list: Option<&'a Watchlist>) -> Self {
        Self { list, brief: Effort::brief() }
    }

    pub fn run(
        &self,
        txn: &mut Txn,
        room: &RoomId,
        joined: u32,
        event: &Event,
        reach: Reach,
    ) -> Vec<&'a Watch> {
        let Some(list) = self.list.filter(|list| list.may_matter(reach)) else { return Vec::new() };
        let search = |rows: &Rows, effort| {
            let state = |kind: &str| state_event(rows, room, kind);
            list.search(&mut Subject::new(event, room, joined, &state, effort), reach)
        };
        let met = self.brief.spend(event.bytes()).then(|| search(txn, &self.brief));
        match met.filter(|_| !self.brief.has_run_out()) {
            Some(met) => met,
            None if txn.need_time().is_ok() => search(txn, &Effort::quick()),
            // The command is run again.
            None => Vec::new(),
        }
    }
}
