//! What a bridge is owed of one commit. No IO happens here.
//!
//! A bridge is sent only a list of events, and applies each state event in it. So the list must lead
//! to the current state: it leaves out a state event that resolution has set aside, and ends with the
//! value of each key that changed without one, or with a tombstone.

use std::collections::{HashMap, HashSet};

use halyard_model::{AccountChange, AccountCommit, Delta, Event, Membership, RoomCommit, StateKey};
use halyard_protocol::bridges::{Item, Registration};
use ruma::{DeviceId, OwnedEventId, UserId};
use serde::{Deserialize, Serialize};

/// An item's fields and short ids, as JSON.
const ENVELOPE_BYTES: usize = 200;

/// It holds no content, so redaction, erasure and retention have nothing to find here.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Owed {
    pub item: Item<OwnedEventId, Mail>,
    pub bytes: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Mail {
    pub number: u64,
    /// Nobody else will read this inbox, so the message leaves it once the bridge has it.
    pub is_only_for_bridge: bool,
}

/// Whether a bridge follows a room, before and after a commit.
#[derive(Clone, Copy)]
pub struct Interest {
    pub before: bool,
    pub after: bool,
}

impl Owed {
    fn new(item: Item<OwnedEventId, Mail>, bytes: usize) -> Self {
        let mut owed = Self { item, bytes: 0 };
        owed.bytes = (ENVELOPE_BYTES + owed.owner().len() + bytes) as u32;
        owed
    }

    /// Whose command queued it.
    pub fn owner(&self) -> &str {
        match &self.item {
            Item::Event(room, _)
            | Item::Tombstone(room, ..)
            | Item::Receipt(room, _)
            | Item::KeysChanged(Some(room), _) => room.as_str(),
            Item::KeysChanged(None, user)
            | Item::ToDevice(user, ..)
            | Item::KeyCounts(user, ..) => user.as_str(),
        }
    }
}

pub fn member_of(key: &StateKey) -> Option<&UserId> {
    key.is_member().then(|| key.key.as_str().try_into().ok())?
}

pub fn of_room(bridge: &Registration, interest: Interest, commit: &RoomCommit) -> Vec<Owed> {
    let follows = interest.before || interest.after;
    if !follows && commit.deltas.is_empty() {
        return Vec::new();
    }
    let room = || commit.room.clone();
    let is_own = |key: &StateKey| member_of(key).is_some_and(|user| bridge.has_user(user));
    let event = |it: &Event| {
        let names =
            it.kind.len() + it.sender.as_str().len() + it.state_key.as_ref().map_or(0, String::len);
        Owed::new(Item::Event(room(), it.id.clone()), it.bytes() - ENVELOPE_BYTES + names)
    };
    // A delta from an event to itself is a redaction, which has an event of its own.
    let is_change =
        |it: &&Delta| it.old.as_ref().map(|it| &it.id) != it.new.as_ref().map(|it| &it.id);
    let changes = || commit.deltas.iter().filter(is_change);
    let current: HashMap<_, _> =
        changes().filter_map(|it| Some((&it.key, &it.new.as_ref()?.id))).collect();

    let (mut owed, mut reached) = (Vec::new(), HashSet::new());
    for shown in commit.timeline.iter().rev().filter(|shown| !shown.backfill) {
        let is_sent = shown.event.slot().map_or(follows, |key| {
            if current.get(&key) == Some(&&shown.event.id) {
                reached.insert(key.clone());
            }
            reached.contains(&key) && (follows || is_own(&key))
        });
        owed.extend(is_sent.then(|| event(&shown.event)));
    }
    owed.reverse();

    // A bridge that joins a room reads its state, and would take old events for new ones. One that
    // resolution brings back has no join of its own in the timeline.
    let is_back = interest.after && !reached.iter().any(is_own);
    let unshown = changes()
        .filter(|it| !reached.contains(&it.key) && (interest.before || is_back || is_own(&it.key)));
    owed.extend(unshown.filter_map(|Delta { key, old, new }| match new {
        Some(new) => Some(event(new)),
        None => {
            let bytes = ENVELOPE_BYTES + key.kind.len() + 2 * key.key.len();
            Some(Owed::new(Item::Tombstone(room(), key.clone(), old.clone()?), bytes))
        }
    }));

    if follows && bridge.wants_ephemeral {
        // Each is sent under two names.
        let visible = commit.receipts.iter().filter(|it| !it.private || bridge.has_user(&it.user));
        owed.extend(visible.map(|it| {
            Owed::new(
                Item::Receipt(room(), it.clone()),
                ENVELOPE_BYTES + 2 * it.user.as_str().len(),
            )
        }));
    }
    if follows && bridge.wants_keys && commit.totals.encrypted {
        let arrivals =
            commit.deltas.iter().filter(|it| arrives(it)).filter_map(|it| member_of(&it.key));
        let changed = commit.key_changes.iter().map(|user| &**user).chain(arrivals);
        owed.extend(
            changed.map(|user| Owed::new(Item::KeysChanged(Some(room()), user.to_owned()), 0)),
        );
    }
    owed
}

/// Their keys may have changed unheard while they were away.
fn arrives(Delta { old, new, .. }: &Delta) -> bool {
    let now = new.as_ref().and_then(|it| it.membership);
    matches!(now, Some(Membership::Join | Membership::Invite))
        && now != old.as_ref().and_then(|it| it.membership)
}

pub fn of_account(
    bridge: &Registration,
    AccountCommit { user, changes }: &AccountCommit,
    has_token: impl Fn(&DeviceId) -> bool,
) -> Vec<Owed> {
    if !bridge.has_user(user) {
        return Vec::new();
    }
    let owed = changes.iter().filter_map(|change| match change {
        AccountChange::ToDevice(device, message) if bridge.wants_ephemeral => {
            let is_only_for_bridge =
                bridge.wants_keys && bridge.reserves_user(user) && !has_token(device);
            let mail = Mail { number: message.number, is_only_for_bridge };
            let bytes = device.as_str().len() + message.event.as_str().len();
            Some(Owed::new(Item::ToDevice(user.clone(), device.clone(), mail), bytes))
        }
        AccountChange::KeyCounts(device, counts) if bridge.wants_keys => Some(Owed::new(
            Item::KeyCounts(user.clone(), device.clone(), counts.clone()),
            ENVELOPE_BYTES,
        )),
        AccountChange::KeysChanged if bridge.wants_keys => {
            Some(Owed::new(Item::KeysChanged(None, user.clone()), 0))
        }
        _ => None,
    });
    owed.collect()
}
