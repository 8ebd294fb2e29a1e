//! An event as servers exchange it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedUserId,
    RoomId, UserId, events::TimelineEventType, room_version_rules::RoomVersionRules,
    signatures::reference_hash,
};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

use crate::{DUMMY_EVENT, StateKey};

#[derive(Debug, Deserialize)]
pub struct Pdu {
    #[serde(skip, default = "unhashed")]
    pub id: OwnedEventId,
    /// Absent from the create event in room version 12.
    pub room_id: Option<OwnedRoomId>,
    pub sender: OwnedUserId,
    #[serde(rename = "type")]
    pub kind: TimelineEventType,
    pub state_key: Option<String>,
    pub content: Box<RawValue>,
    pub prev_events: Vec<OwnedEventId>,
    pub auth_events: Vec<OwnedEventId>,
    pub depth: u64,
    pub origin_server_ts: MilliSecondsSinceUnixEpoch,
    #[serde(skip)]
    pub json: Box<RawValue>,
    #[serde(skip)]
    pub(super) rejected: AtomicBool,
}

fn unhashed() -> OwnedEventId {
    ruma::owned_event_id!("$unhashed")
}

impl Pdu {
    pub(super) fn new(object: &CanonicalJsonObject, rules: &RoomVersionRules) -> Result<Self> {
        let json = serde_json::value::to_raw_value(object)?;
        Self::with_id(format!("${}", reference_hash(object, rules)?).try_into()?, json)
    }

    pub(super) fn with_id(id: OwnedEventId, json: Box<RawValue>) -> Result<Self> {
        let fields: Self = serde_json::from_str(json.get())?;
        Ok(Self { id, json, ..fields })
    }

    pub(crate) fn key(&self) -> Option<StateKey> {
        Some((self.kind.to_string(), self.state_key.clone()?))
    }

    pub(crate) fn is_dummy(&self) -> bool {
        self.state_key.is_none() && self.kind == DUMMY_EVENT.into()
    }

    pub fn content(&self) -> Value {
        serde_json::from_str(self.content.get()).unwrap_or_default()
    }
}

impl PartialEq for Pdu {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl ruma_state_res::Event for Pdu {
    type Id = OwnedEventId;

    fn event_id(&self) -> &OwnedEventId {
        &self.id
    }

    fn room_id(&self) -> Option<&RoomId> {
        self.room_id.as_deref()
    }

    fn sender(&self) -> &UserId {
        &self.sender
    }

    fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        self.origin_server_ts
    }

    fn event_type(&self) -> &TimelineEventType {
        &self.kind
    }

    fn content(&self) -> &RawValue {
        &self.content
    }

    fn state_key(&self) -> Option<&str> {
        self.state_key.as_deref()
    }

    fn prev_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.prev_events.iter())
    }

    fn auth_events(&self) -> Box<dyn DoubleEndedIterator<Item = &OwnedEventId> + '_> {
        Box::new(self.auth_events.iter())
    }

    /// Only the auth rules of room versions 1 and 2 ask.
    fn redacts(&self) -> Option<&OwnedEventId> {
        None
    }

    fn rejected(&self) -> bool {
        self.rejected.load(Relaxed)
    }
}
