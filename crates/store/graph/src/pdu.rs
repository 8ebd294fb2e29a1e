//! A signed event, with the fields that the graph needs parsed once.

use halyard_model::{Json, MEMBER, Membership, SignedEvent, StateKey};
use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedUserId,
    RoomId, UserId, events::TimelineEventType, room_version_rules::RoomVersionRules,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::value::RawValue;

/// It is stored as its signed form alone.
#[derive(Clone, Debug)]
pub struct Pdu {
    pub signed: SignedEvent,
    pub fields: Fields,
    pub membership: Option<Membership>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Fields {
    /// Absent from a version 12 create event.
    pub room_id: Option<OwnedRoomId>,
    pub sender: OwnedUserId,
    #[serde(rename = "type")]
    pub kind: TimelineEventType,
    pub state_key: Option<String>,
    pub content: Box<RawValue>,
    pub origin_server_ts: MilliSecondsSinceUnixEpoch,
    pub depth: u64,
    pub prev_events: Vec<OwnedEventId>,
    pub auth_events: Vec<OwnedEventId>,
}

impl Pdu {
    pub fn parse(signed: SignedEvent) -> serde_json::Result<Self> {
        let fields = signed.pdu.parse()?;
        let mut pdu = Self { signed, fields, membership: None };
        if pdu.fields.kind == TimelineEventType::RoomMember && pdu.fields.state_key.is_some() {
            pdu.membership = pdu.content_field("membership");
        }
        Ok(pdu)
    }

    /// Checks the format of another server's event, and drops what its signature does not cover.
    pub fn check(
        signed: &SignedEvent,
        room: &RoomId,
        rules: &RoomVersionRules,
    ) -> Result<Self, String> {
        let mut object: CanonicalJsonObject = signed.pdu.parse().map_err(|e| e.to_string())?;
        object.remove("unsigned");
        ruma_state_res::check_pdu_format(&object, &rules.event_format)?;
        if !object.get("content").is_some_and(|content| content.is_object()) {
            return Err("the event's content is not an object".into());
        }
        let pdu = Self::parse(SignedEvent { id: signed.id.clone(), pdu: Json::of(&object) })
            .map_err(|e| e.to_string())?;
        let in_room = match &pdu.fields.room_id {
            Some(claimed) => claimed == room,
            None => room.strip_sigil() == &signed.id.as_str()[1..],
        };
        if in_room { Ok(pdu) } else { Err("the event belongs to another room".into()) }
    }

    pub fn id(&self) -> &OwnedEventId {
        &self.signed.id
    }

    pub fn object(&self) -> CanonicalJsonObject {
        self.signed.pdu.parse().expect("an event in the graph is canonical JSON")
    }

    pub fn key(&self) -> Option<StateKey> {
        let key = self.fields.state_key.as_ref()?;
        Some(match self.fields.kind {
            TimelineEventType::RoomMember => StateKey::new(MEMBER, key),
            ref kind => StateKey::new(kind.to_string(), key),
        })
    }

    /// The user whose membership this event sets.
    pub fn member(&self) -> Option<&UserId> {
        self.membership.and(self.fields.state_key.as_deref()?.try_into().ok())
    }

    /// A field of the content, if it is there and well formed.
    pub fn content_field<T: de::DeserializeOwned>(&self, name: &str) -> Option<T> {
        field_of(self.fields.content.get(), name)
    }

    /// The target of a redaction.
    pub fn redacts(&self, rules: &RoomVersionRules) -> Option<OwnedEventId> {
        if self.fields.kind != TimelineEventType::RoomRedaction {
            None
        } else if rules.redaction.content_field_redacts {
            self.content_field("redacts")
        } else {
            field_of(self.signed.pdu.as_str(), "redacts")
        }
    }

    /// Parents and auth events.
    pub fn references(&self) -> impl Iterator<Item = &OwnedEventId> {
        self.fields.prev_events.iter().chain(&self.fields.auth_events)
    }

    /// What a redaction leaves of the event.
    pub fn pruned(&self, rules: &RoomVersionRules) -> Self {
        let object = ruma::canonical_json::redact(self.object(), &rules.redaction, None)
            .expect("an event in the graph has a type and a content object");
        Self::parse(SignedEvent { id: self.id().clone(), pdu: Json::of(&object) })
            .expect("redaction keeps every field that the graph needs")
    }
}

fn field_of<T: de::DeserializeOwned>(object: &str, name: &str) -> Option<T> {
    let fields: std::collections::HashMap<String, &RawValue> = serde_json::from_str(object).ok()?;
    serde_json::from_str(fields.get(name)?.get()).ok()
}

impl Serialize for Pdu {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.signed.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Pdu {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(SignedEvent::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
