//! Events in the client format, and the tombstones that stand for deleted state.
//!
//! An event ends with `unsigned`, and that with what differs from one [`Reading`] to the next. So
//! all readers share the rendering of its head, and each adds a few bytes.

use std::sync::{Arc, OnceLock};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use halyard_model::{
    Event, Extra, Json, Membership, Replaced, StateKey, Sticky, Transaction, Unsigned, now_ms,
};
use halyard_protocol::history::State;
use ruma::{DeviceId, RoomId, UserId};
use serde_json::value::RawValue;

use crate::{
    body::{Block, Writer},
    json::JsonText,
};

/// A longer event is deflated once for all devices. Shorter ones deflate better together.
const SHORTEST_SHARED: usize = 4 << 10;

/// An event that is rendered at most once, however many devices it goes to.
#[derive(Debug)]
pub struct Shown {
    pub event: Arc<Event>,
    /// The event is a tombstone.
    deleted: bool,
    /// Its `m.relations`, for the one reader whose copy this is.
    bundle: Option<Json>,
    json: OnceLock<Rendered>,
}

/// The head of an event, up to the value of its `age`.
#[derive(Debug)]
enum Rendered {
    Short(Box<[u8]>),
    Long(Arc<Block>),
    /// A sticky event says how long it has left, and a tombstone has no age. Each is written whole.
    Never,
}

/// What an event's `unsigned` tells one reader, in one answer.
#[derive(Clone, Copy, Debug)]
pub struct Reading<'a> {
    /// By the clock that dates events.
    now_ms: u64,
    membership: Option<Membership>,
    transaction: Option<&'a Transaction>,
}

impl<'a> Reading<'a> {
    /// The reader's `device` is shown the transaction ids of what it has sent.
    pub fn new(event: &'a Event, user: &UserId, device: Option<&DeviceId>, now_ms: u64) -> Self {
        let transaction = device.and_then(|device| own_transaction(event, user, device));
        Self { now_ms, membership: None, transaction }
    }

    /// With the reader's [membership after the event](halyard_protocol::Viewer::membership_after).
    pub fn by(self, membership: Option<Membership>) -> Self {
        Self { membership, ..self }
    }
}

impl Shown {
    pub fn new(event: Arc<Event>) -> Arc<Self> {
        Arc::new(Self::of(event))
    }

    pub(crate) fn of(event: Arc<Event>) -> Self {
        Self { event, deleted: false, bundle: None, json: OnceLock::new() }
    }

    pub(crate) fn bundling(event: Arc<Event>, bundle: Json) -> Self {
        Self { bundle: Some(bundle), ..Self::of(event) }
    }

    /// A complete event, because stock clients cannot delete a key and break on a partial one. Its
    /// id follows from the event that was deleted, so every worker makes the same tombstone.
    pub fn tombstone(key: &StateKey, last: &Replaced) -> Arc<Self> {
        let hash = blake3::derive_key("halyard tombstone id 1", last.id.as_bytes());
        let id = format!("${}", URL_SAFE_NO_PAD.encode(hash));
        let member = key.is_member().then(|| UserId::parse(&key.key).ok()).flatten();
        let content = match key.is_member() {
            true => Json::of(&serde_json::json!({"membership": "leave"})),
            false => Json::empty_object(),
        };
        let event = Event {
            id: id.try_into().expect("a sigil and base64 make an event id"),
            // From the member themself, or clients would report a kick.
            sender: member.unwrap_or_else(|| last.sender.clone()),
            kind: key.kind.clone(),
            state_key: Some(key.key.clone()),
            origin_server_ts: last.origin_server_ts,
            content,
            membership: key.is_member().then_some(Membership::Leave),
            redacts: None,
            unsigned: Unsigned::default(),
        };
        Arc::new(Self { deleted: true, ..Self::of(Arc::new(event)) })
    }

    /// Its tombstones, and then its events.
    pub fn all_of(state: State) -> Vec<Arc<Self>> {
        let deleted = state.deleted.iter().map(|(key, last)| Self::tombstone(key, last));
        deleted.chain(state.events.into_iter().map(Self::new)).collect()
    }

    pub fn is_tombstone(&self) -> bool {
        self.deleted
    }

    /// The event in the client format, with its room's id.
    pub fn render_in(&self, room: &RoomId) -> Box<RawValue> {
        let mut out = Vec::new();
        self.write(&mut out, Some(room), None);
        into_raw(&out)
    }

    /// Roughly the memory that the event takes, with its rendering, deflated too.
    pub fn weight(&self) -> usize {
        let before =
            self.event.unsigned.prev_content.as_ref().map_or(0, |json| json.as_str().len());
        900 + 3 * (self.event.content.as_str().len() + before)
    }

    /// Writes the event for one reader. Its head is rendered only once, and goes by reference if it is long.
    #[inline]
    pub(crate) fn share(&self, out: &mut Writer, reading: Reading) {
        match self.rendered() {
            Rendered::Short(head) => out.raw(head),
            Rendered::Long(head) => out.splice(head),
            Rendered::Never => return self.write(out.text(), None, Some(reading)),
        }
        write_tail(out.text(), &self.event, reading);
    }

    fn rendered(&self) -> &Rendered {
        self.json.get_or_init(|| {
            if self.deleted || self.event.is_still_sticky() {
                return Rendered::Never;
            }
            let mut out = Vec::with_capacity(self.event.bytes());
            write_head(&mut out, &self.event, None, self.bundle.as_ref(), now_ms);
            out.field("age");
            match out.into_boxed_slice() {
                json if json.len() < SHORTEST_SHARED => Rendered::Short(json),
                json => Rendered::Long(Block::shared(json.into())),
            }
        })
    }

    /// Without a `reading`, the bytes suit any reader at any time.
    pub(crate) fn write(&self, out: &mut Vec<u8>, room: Option<&RoomId>, reading: Option<Reading>) {
        write_head(out, &self.event, room, self.bundle.as_ref(), now_ms);
        if self.deleted {
            out.field("org.halyard.deleted").raw("true");
        }
        // A tombstone was never sent, and so has no age.
        write_rest(out, &self.event, reading.filter(|_| !self.deleted));
    }
}

/// `event` in the client format. Without a `reading`, the bytes suit any reader at any time.
pub fn render_event(
    event: &Event,
    room: Option<&RoomId>,
    reading: Option<Reading>,
) -> Box<RawValue> {
    let mut out = Vec::new();
    write_head(&mut out, event, room, None, now_ms);
    write_rest(&mut out, event, reading);
    into_raw(&out)
}

/// With the time that a sticky event has left at `now_ts`.
pub(crate) fn write_at(
    out: &mut Vec<u8>,
    event: &Event,
    room: Option<&RoomId>,
    reading: Reading,
    now_ts: u64,
) {
    write_head(out, event, room, None, || now_ts);
    write_rest(out, event, Some(reading));
}

fn into_raw(event: &[u8]) -> Box<RawValue> {
    serde_json::from_slice(event).expect("an event is made of valid JSON")
}

/// The event's transaction id, if this very device sent it, or its user had it sent after a delay.
fn own_transaction<'a>(
    event: &'a Event,
    user: &UserId,
    device: &DeviceId,
) -> Option<&'a Transaction> {
    let transaction = event.unsigned.transaction.as_ref()?;
    (event.sender == user && (transaction.device == device || transaction.is_delayed()))
        .then_some(transaction)
}

fn write_transaction(out: &mut Vec<u8>, transaction: &Transaction) {
    if transaction.is_delayed() {
        out.field("delay_id").value(&transaction.id);
        out.field("org.matrix.msc4140.delay_id").value(&transaction.id);
    } else {
        out.field("transaction_id").value(&transaction.id);
    }
}

/// The little of a state event that someone outside the room is shown.
pub(crate) fn write_stripped(out: &mut Vec<u8>, event: &Event) {
    out.object(|out| write_core(out, event));
}

fn write_core(out: &mut Vec<u8>, event: &Event) {
    out.field("type").value(&event.kind);
    if let Some(key) = &event.state_key {
        out.field("state_key").value(key);
    }
    out.field("sender").value(&event.sender);
    out.field("content").raw(event.content.as_str());
}

/// Leaves the event and its `unsigned` open.
fn write_head(
    out: &mut Vec<u8>,
    event: &Event,
    room: Option<&RoomId>,
    bundle: Option<&Json>,
    now_ts: impl FnOnce() -> u64,
) {
    out.raw("{");
    write_core(out, event);
    out.field("event_id").value(&event.id);
    out.field("origin_server_ts").value(&event.origin_server_ts);
    if let Some(room) = room {
        out.field("room_id").value(room);
    }
    if let Some(target) = &event.redacts {
        out.field("redacts").value(target);
    }
    if let Some(Sticky { duration_ms, .. }) = event.sticky() {
        for name in Sticky::NAMES {
            out.field(name).object(|out| out.field("duration_ms").value(&duration_ms));
        }
    }
    out.field("unsigned").raw("{");
    if let Some(left_ms) = event.sticky().and_then(|it| it.remaining_ms(now_ts())) {
        out.field("sticky_duration_remaining_ms").value(&left_ms);
        out.field("msc4354_sticky_duration_ttl_ms").value(&left_ms);
    }
    let unsigned = &event.unsigned;
    if let Some(id) = &unsigned.replaces_state {
        out.field("replaces_state").value(id);
    }
    if let Some(content) = &unsigned.prev_content {
        out.field("prev_content").raw(content.as_str());
    }
    if let Extra::PrevSender(sender) = &unsigned.extra {
        out.field("prev_sender").value(sender);
    }
    if let Some(redaction) = &unsigned.redacted_because {
        out.field("redacted_because").raw(redaction.as_str());
    }
    if let Some(bundle) = bundle {
        out.field("m.relations").raw(bundle.as_str());
    }
}

/// Closes what [`write_head`] has left open.
fn write_rest(out: &mut Vec<u8>, event: &Event, reading: Option<Reading>) {
    match reading {
        Some(reading) => write_tail(out.field("age"), event, reading),
        None => out.raw("}}"),
    }
}

/// All that follows the name of `age`. Every event of every answer comes through here.
#[inline]
fn write_tail(out: &mut Vec<u8>, event: &Event, reading: Reading) {
    // Another server's clock may be ahead of ours.
    out.value(&reading.now_ms.saturating_sub(event.origin_server_ts));
    match reading.membership {
        Some(Membership::Join) => out.raw(r#","membership":"join""#),
        Some(other) => out.field("membership").value(&other),
        None => {}
    }
    if let Some(transaction) = reading.transaction {
        write_transaction(out, transaction);
    }
    out.raw("}}");
}
