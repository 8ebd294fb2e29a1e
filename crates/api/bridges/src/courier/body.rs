//! A transaction as JSON. The same items give the same bytes, but for the time that a sticky event has left. No IO happens here.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_answer::{Shown, render_event};
use halyard_budget::contain;
use halyard_model::{Cursor, Event, Json, Membership, Receipt};
use halyard_protocol::bridges::{Item, Queued};
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId, RoomId};
use serde::Serialize;
use serde_json::{Value, json, value::RawValue};

/// Bridges on `aiohttp` refuse a body of this size.
const TOO_LARGE: usize = 1 << 20;

type Typing = [(OwnedRoomId, Vec<OwnedUserId>)];
type ByDevice<T> = BTreeMap<OwnedUserId, BTreeMap<OwnedDeviceId, T>>;

/// The unstable names are those of MSC4203 and MSC3202.
#[derive(Default, Serialize)]
struct Body {
    events: Vec<Box<RawValue>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    ephemeral: Vec<Value>,
    #[serde(rename = "de.sorunome.msc2409.ephemeral", skip_serializing_if = "Vec::is_empty")]
    unstable_ephemeral: Vec<Value>,
    #[serde(rename = "de.sorunome.msc2409.to_device", skip_serializing_if = "Vec::is_empty")]
    to_device: Vec<Box<RawValue>>,
    #[serde(rename = "org.matrix.msc3202.device_lists", skip_serializing_if = "Option::is_none")]
    device_lists: Option<DeviceLists>,
    #[serde(rename = "org.matrix.msc3202.device_one_time_keys_count")]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    one_time_keys: ByDevice<BTreeMap<String, u32>>,
    #[serde(rename = "org.matrix.msc3202.device_unused_fallback_key_types")]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    fallback_keys: ByDevice<Vec<String>>,
}

#[derive(Default, Serialize)]
struct DeviceLists {
    changed: BTreeSet<OwnedUserId>,
    /// Whoever comes back is listed as changed, so a bridge needs none.
    left: [OwnedUserId; 0],
}

/// `None` if there is nothing to say.
pub fn render(items: &[Queued], typing: &Typing) -> Option<Vec<u8>> {
    if typing.is_empty() && items.iter().all(|queued| queued.item.is_none()) {
        return None;
    }
    let items = || items.iter().filter_map(|queued| queued.item.clone());
    let whole = Some(write(items(), typing)).filter(|json| fits(Some(json)));
    whole.or_else(|| Some(write(items().map(without_redaction), typing)))
}

pub fn fits(json: Option<&[u8]>) -> bool {
    json.is_none_or(|json| json.len() < TOO_LARGE)
}

/// Where to end two or more items that do not fit.
pub fn cut(items: &[Queued], typing: &Typing) -> Cursor {
    let mut count = items.len() / 2;
    while count > 1 && !fits(render(&items[..count], typing).as_deref()) {
        count /= 2;
    }
    items[count - 1].cursor
}

/// So a redaction makes no event larger, and a repeat keeps its id. It has an event of its own.
fn without_redaction(mut item: Item) -> Item {
    if let Item::Event(_, event) = &mut item
        && event.unsigned.redacted_because.is_some()
    {
        Arc::make_mut(event).unsigned.redacted_because = None;
    }
    item
}

fn write(items: impl Iterator<Item = Item>, typing: &Typing) -> Vec<u8> {
    let mut body = Body::default();
    for item in items {
        // An item is added in one step, so one that meets a panic leaves nothing behind.
        if contain("bridge.item", || body.add(&item)).is_err() {
            let event = if let Item::Event(_, it) = &item { Some(it.id.as_str()) } else { None };
            tracing::error!(event, "an item for a bridge met a fault, and is not sent");
        }
    }
    for counts in body.one_time_keys.values_mut().flat_map(BTreeMap::values_mut) {
        counts.entry("signed_curve25519".into()).or_default();
    }
    for (room, users) in typing {
        body.ephemeral
            .push(json!({ "type": "m.typing", "room_id": room, "content": { "user_ids": users } }));
    }
    body.unstable_ephemeral = body.ephemeral.clone();
    serde_json::to_vec(&body).expect("its keys are text")
}

impl Body {
    fn add(&mut self, item: &Item) {
        match item {
            Item::Event(room, event) => self.events.push(room_event(room, event)),
            Item::Tombstone(room, key, last) => {
                self.events.push(Shown::tombstone(key, last).render_in(room))
            }
            Item::Receipt(room, it) => self.ephemeral.push(receipt(room, it.clone())),
            Item::KeysChanged(_, user) => {
                _ = self.device_lists.get_or_insert_default().changed.insert(user.clone())
            }
            Item::ToDevice(user, device, event) => {
                let event = event.with("to_user_id", Json::of(user));
                self.to_device.push(event.with("to_device_id", Json::of(device)).to_raw());
            }
            Item::KeyCounts(user, device, counts) => {
                let one_time = self.one_time_keys.entry(user.clone()).or_default();
                one_time.insert(device.clone(), counts.one_time.clone());
                let fallback = self.fallback_keys.entry(user.clone()).or_default();
                fallback.insert(device.clone(), counts.unused_fallback.clone());
            }
        }
    }
}

/// An invite or a knock from outside comes with what the other server has said of the room.
fn room_event(room: &RoomId, event: &Event) -> Box<RawValue> {
    let plain = render_event(event, Some(room), None);
    let Some(state) = event.unsigned.stripped_state() else { return plain };
    let name = if event.membership == Some(Membership::Knock) {
        "knock_room_state"
    } else {
        "invite_room_state"
    };
    let plain = Json::from(&*plain);
    plain.with("unsigned", Json::from(plain.get("unsigned")).with(name, state.clone())).to_raw()
}

fn receipt(room: &RoomId, Receipt { user, private, thread, event, ts }: Receipt) -> Value {
    let mut details = json!({ "ts": ts });
    if let Some(thread) = thread {
        details["thread_id"] = thread.into();
    }
    let kind = if private { "m.read.private" } else { "m.read" };
    json!({ "type": "m.receipt", "room_id": room, "content": { event: { kind: { user: details } } } })
}
