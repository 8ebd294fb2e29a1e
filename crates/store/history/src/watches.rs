//! The [watches](Watch) of a room's local members: what their own push rules ask of its events.
//!
//! A job brings them from the member's account, after a join or a change of rules. They end with
//! the membership. The leader keeps them in memory as one [`Watchlist`].

use std::sync::Arc;

use halyard_model::{
    Alert, Condition, Event, Membership, Reach, Result, RoomCommit, StateKey, Traits, Watch,
};
use halyard_partition::{Rows, THIS_COMMIT, Table, TableNo, Txn};
use halyard_protocol::push::SetWatches;
use halyard_rules::{Effort, Subject, Watchlist, display_name};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::{HistoryMemo, alerts, commit, counter, state, timeline};

const WATCHES: Table<(OwnedRoomId, OwnedUserId), Vec<Watch>> = Table::new(TableNo::RoomWatches);

/// More are read off the async threads.
const MOST_LOADED_AT_ONCE: usize = 512;
/// How far back a newcomer's watches are tried on what has come since the join.
const MOST_CAUGHT_UP: usize = 1000;
/// A longer display name is not watched for, since the account's quota did not reckon with it.
const MOST_NAME_BYTES: usize = 256;

/// Reads the room's watches, unless the memo has them. If that needs time and is refused it, the
/// command is run again.
fn load<'a>(txn: &mut Txn, room: &RoomId, memo: &'a mut HistoryMemo) -> Option<&'a mut Watchlist> {
    if memo.watchlist.is_none() {
        if WATCHES.scan(txn, (room,)).flat_map(|row| row.value).nth(MOST_LOADED_AT_ONCE).is_some() {
            txn.need_time().ok()?;
        }
        let list = memo.watchlist.insert(Watchlist::default());
        WATCHES.scan(txn, (room,)).flat_map(|row| row.value).for_each(|watch| list.add(watch));
    }
    memo.watchlist.as_mut()
}

/// Replaces a member's watches. It must be given the same memo as [`commit`](crate::commit).
pub fn set(txn: &mut Txn, command: SetWatches, memo: &mut HistoryMemo) -> Result<()> {
    let SetWatches { room, user, watches, since_join } = command;
    txn.in_order(&[user.as_str(), "watches"])?;
    if since_join && is_joined(txn, &room, &user) {
        catch_up(txn, &room, &user, &watches)?;
    }
    let old = WATCHES.get(txn, (&room, &user)).unwrap_or_default();
    replace(txn, (&room, &user), old, watches, memo.watchlist.as_mut());
    Ok(())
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
    old: Vec<Watch>,
    new: Vec<Watch>,
    list: Option<&mut Watchlist>,
) {
    let new = if is_joined(txn, room, user) { with_name(txn, room, user, new) } else { Vec::new() };
    match &new[..] {
        same if *same == old => return,
        [] => WATCHES.delete(txn, (room, user)),
        _ => WATCHES.put(txn, (room, user), &new),
    }
    if let Some(list) = list {
        old.iter().for_each(|watch| list.remove(watch));
        new.into_iter().for_each(|watch| list.add(watch));
    }
}

fn is_joined(rows: &Rows, room: &RoomId, user: &UserId) -> bool {
    state::membership(rows, room, user) == Some(Membership::Join)
}

fn with_name(rows: &Rows, room: &RoomId, user: &UserId, mut watches: Vec<Watch>) -> Vec<Watch> {
    for condition in watches.iter_mut().flat_map(|watch| &mut watch.conditions) {
        if let Condition::HasDisplayName(name) = condition {
            let member = state::event_at(rows, room, &StateKey::member(user), THIS_COMMIT);
            *name = display_name(user, member.as_deref());
            if name.len() > MOST_NAME_BYTES {
                name.clear();
            }
        }
    }
    watches
}

/// Tries a newcomer's watches on the events that came before they did.
fn catch_up(txn: &mut Txn, room: &RoomId, user: &UserId, watches: &[Watch]) -> Result<()> {
    let is_join = |event: &Event| {
        event.membership == Some(Membership::Join)
            && event.state_key.as_deref() == Some(user.as_str())
    };
    if timeline::newest_first(txn, room).next().is_none_or(|last| is_join(&last.shown.event)) {
        return Ok(());
    }
    txn.need_time_for(user)?;
    let since = timeline::newest_first(txn, room).take_while(|it| !is_join(&it.shown.event));
    let since = Vec::from_iter(since.take(MOST_CAUGHT_UP));
    let mut list = Watchlist::default();
    with_name(txn, room, user, watches.to_vec()).into_iter().for_each(|watch| list.add(watch));
    let (search, mut body) = (Search::new(Some(&list)), commit::empty_body(txn, room));
    let RoomCommit { totals, unread, .. } = &mut body;
    for stored in since {
        let Some(was) = counter::alert_of(txn, room, &stored) else { continue };
        let met = search.run(txn, room, totals.joined, &stored.shown.event, Reach::Alerts);
        let watches = met.iter().filter_map(|watch| watch.id).chain(was.watches.clone()).collect();
        let is = Alert { watches, ..was.clone() };
        if is != was && !was.traits.has(Traits::REDACTED) {
            alerts::amend(txn, room, &was, &is, totals.tally.notifying);
            unread.amended.push((was, is));
        }
    }
    if body.unread.amends() {
        commit::publish(txn, body.totals, body, Vec::new());
    }
    Ok(())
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
