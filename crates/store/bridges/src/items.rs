//! What a bridge is owed of one commit. No IO happens here.
//!
//! A bridge is sent only a list of events, and applies each state event in it. So the list must lead
//! to the current state: it leaves out a state event that resolution has set aside, and ends with the
//! value of each key that changed without one, or with a tombstone.

use std::collections::{HashMap, HashSet};

use halyard_model::{
    AccountChange, AccountCommit, Audience, Delta, Event, Extra, Json, Membership, RoomCommit,
    StateKey,
};
use halyard_protocol::bridges::{Item, Registration};
use ruma::{DeviceId, OwnedEventId, OwnedUserId, RoomId, UserId};
use serde::{Deserialize, Serialize};

use crate::sight::Sight;

/// The names of an item's fields, as JSON.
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

/// How a bridge stands to a room at one commit.
pub struct Interest {
    /// Whether it follows the room before the commit, and after.
    pub before: bool,
    pub after: bool,
    /// It has a joined user, and had none.
    pub enters: bool,
    /// How many of its users and sponsors are joined afterwards.
    pub readers: i64,
    pub sight: Sight,
}

impl Interest {
    /// Whether a device of one of its users or sponsors would be shown an event of the commit.
    fn sees(
        &self,
        bridge: &Registration,
        audience: &Audience,
        is_joined: impl Fn(&UserId) -> bool,
    ) -> bool {
        let reads = |user: &UserId| bridge.has_user(user) || self.sight.sponsors.contains(user);
        let mut usual = self.readers;
        for (user, _) in audience.exceptions.iter().filter(|(user, _)| reads(user)) {
            let after_commit = is_joined(user).then_some(Membership::Join);
            if audience.includes(user, after_commit, false) {
                return true;
            }
            usual -= i64::from(after_commit.is_some());
        }
        self.sight.sees_all || usual > 0 || audience.visibility.admits(None, false)
    }

    /// A room tells of no change of keys while the bridge is out, or before it is encrypted.
    pub fn lacks_keys(&self, bridge: &Registration, commit: &RoomCommit) -> bool {
        let encrypts = |it: &Delta| it.key.kind == "m.room.encryption" && it.key.key.is_empty();
        bridge.wants_keys
            && commit.totals.encrypted
            && (self.enters || self.after && commit.deltas.iter().any(encrypts))
    }
}

/// Others choose ids, types and keys, and one of their bytes can take six.
fn json_bytes(value: &impl Serialize) -> usize {
    Json::of(value).as_str().len()
}

impl Owed {
    /// `bytes` are those that the item only refers to.
    pub fn new(item: Item<OwnedEventId, Mail>, bytes: usize) -> Self {
        // A receipt is sent under two names, and the others repeat a user.
        let copies = match item {
            Item::Receipt(..) | Item::Tombstone(..) | Item::KeyCounts(..) => 2,
            Item::Event(..) | Item::KeysChanged(..) | Item::ToDevice(..) => 1,
        };
        Self { bytes: (ENVELOPE_BYTES + copies * json_bytes(&item) + bytes) as u32, item }
    }

    pub fn event(room: &RoomId, event: &Event) -> Self {
        let Event { id, kind, sender, state_key, redacts, unsigned, .. } = event;
        let names = json_bytes(&(kind, sender, state_key, redacts, &unsigned.replaces_state));
        let extra = match &unsigned.extra {
            Extra::PrevSender(sender) => json_bytes(sender),
            Extra::Sticky(_) => ENVELOPE_BYTES,
            Extra::None | Extra::StrippedState(_) | Extra::ShutOut => 0,
        };
        let bytes = event.bytes() - ENVELOPE_BYTES + names + extra;
        Self::new(Item::Event(room.to_owned(), id.clone()), bytes)
    }

    pub fn keys_changed(room: &RoomId, user: OwnedUserId) -> Self {
        Self::new(Item::KeysChanged(Some(room.to_owned()), user), 0)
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

pub fn of_room(
    bridge: &Registration,
    interest: &Interest,
    commit: &RoomCommit,
    is_joined: impl Fn(&UserId) -> bool,
) -> Vec<Owed> {
    let follows = interest.before || interest.after;
    if !follows && commit.deltas.is_empty() {
        return Vec::new();
    }
    let room = || commit.room.clone();
    let is_own = |key: &StateKey| member_of(key).is_some_and(|user| bridge.has_user(user));
    let event = |it: &Event| Owed::event(&commit.room, it);
    // A delta from an event to itself makes it whole, or is a redaction, which has an event of its own.
    let is_change = |it: &&Delta| match (&it.old, &it.new) {
        (Some(old), Some(new)) if old.id == new.id => new.unsigned.redacted_because.is_none(),
        _ => true,
    };
    let changes = || commit.deltas.iter().filter(is_change);
    let current: HashMap<_, _> =
        changes().filter_map(|it| Some((&it.key, &it.new.as_ref()?.id))).collect();

    // The keys whose current event comes later in the timeline, and those for which it is sent.
    let (mut owed, mut passed, mut reached) = (Vec::new(), HashSet::new(), HashSet::new());
    for shown in commit.timeline.iter().rev().filter(|it| !it.backfill && !it.event.is_hidden()) {
        let is_seen = follows && interest.sees(bridge, &shown.audience, &is_joined);
        let is_sent = shown.event.slot().map_or(is_seen, |key| {
            let is_seen = is_seen || is_own(&key);
            if current.get(&key) == Some(&&shown.event.id) {
                passed.insert(key.clone());
                reached.extend(is_seen.then(|| key.clone()));
            }
            is_seen && passed.contains(&key)
        });
        owed.extend(is_sent.then(|| event(&shown.event)));
    }
    owed.reverse();

    // A bridge that joins a room reads its state, and would take old events for new ones. One that
    // resolution brings back has no join of its own in the timeline.
    let keeps_state = interest.after && (interest.before || !reached.iter().any(is_own));
    let unshown =
        changes().filter(|it| !reached.contains(&it.key) && (keeps_state || is_own(&it.key)));
    owed.extend(unshown.filter_map(|Delta { key, old, new }| match new {
        Some(new) => Some(event(new)),
        None => Some(Owed::new(Item::Tombstone(room(), key.clone(), old.clone()?), 0)),
    }));

    if interest.after && bridge.wants_ephemeral {
        let visible = commit.receipts.iter().filter(|it| !it.private || bridge.has_user(&it.user));
        owed.extend(visible.map(|it| Owed::new(Item::Receipt(room(), it.clone()), 0)));
    }
    if interest.after
        && bridge.wants_keys
        && commit.totals.encrypted
        && !interest.lacks_keys(bridge, commit)
    {
        let arrivals =
            commit.deltas.iter().filter(|it| arrives(it)).filter_map(|it| member_of(&it.key));
        let changed = commit.key_changes.iter().map(|user| &**user).chain(arrivals);
        owed.extend(changed.map(|user| Owed::keys_changed(&commit.room, user.to_owned())));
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
        AccountChange::KeyCounts(device, counts) if bridge.wants_keys => {
            Some(Owed::new(Item::KeyCounts(user.clone(), device.clone(), counts.clone()), 0))
        }
        AccountChange::KeysChanged if bridge.wants_keys => {
            Some(Owed::new(Item::KeysChanged(None, user.clone()), 0))
        }
        _ => None,
    });
    owed.collect()
}
