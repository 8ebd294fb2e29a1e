//! A signed event, with the fields that the graph needs parsed once.

use std::{
    fmt,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use halyard_identity::{MAX_EVENT_BYTES, Object, cited_ids, ids_are_hashes};
use halyard_model::{Json, Membership, SignedEvent, StateKey, Sticky, Visibility, now_ms};
use halyard_protocol::rooms::Moment;
use halyard_rules::{Levels, Powers};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, UInt, UserId,
    events::TimelineEventType, room_version_rules::AuthorizationRules,
    room_version_rules::RoomVersionRules,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::value::RawValue;

pub(crate) const AUTHORISED_VIA: &str = "join_authorised_via_users_server";

/// It is stored as its signed form alone.
#[derive(Clone, Debug)]
pub struct Pdu {
    pub signed: SignedEvent,
    pub fields: Fields,
    pub membership: Option<Membership>,
    facts: OnceLock<Box<Facts>>,
}

/// What every later event's checks read in a state event. Each is parsed once, and stays with its
/// event in the leader's memo of the room.
#[derive(Clone, Debug, Default)]
struct Facts {
    levels: OnceLock<Result<Arc<Levels>, String>>,
    powers: OnceLock<Result<Powers, String>>,
    visibility: OnceLock<Visibility>,
}

/// An event's type. It prints as it was written, while ruma's enum renames some unstable types.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Kind {
    written: String,
    known: TimelineEventType,
}

impl Kind {
    pub fn as_str(&self) -> &str {
        &self.written
    }
}

impl From<String> for Kind {
    fn from(written: String) -> Self {
        Self { known: written.as_str().into(), written }
    }
}

impl From<Kind> for String {
    fn from(kind: Kind) -> Self {
        kind.written
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.written)
    }
}

impl Deref for Kind {
    type Target = TimelineEventType;

    fn deref(&self) -> &TimelineEventType {
        &self.known
    }
}

impl PartialEq<TimelineEventType> for Kind {
    fn eq(&self, other: &TimelineEventType) -> bool {
        self.known == *other
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Fields {
    /// Absent from a version 12 create event.
    pub room_id: Option<OwnedRoomId>,
    pub sender: OwnedUserId,
    #[serde(rename = "type")]
    pub kind: Kind,
    pub state_key: Option<String>,
    pub content: Box<RawValue>,
    #[serde(deserialize_with = "not_before_1970")]
    pub origin_server_ts: MilliSecondsSinceUnixEpoch,
    pub depth: u64,
    #[serde(deserialize_with = "cited_ids")]
    pub prev_events: Vec<OwnedEventId>,
    #[serde(deserialize_with = "cited_ids")]
    pub auth_events: Vec<OwnedEventId>,
    /// A message of ours has none while no other server has needed it.
    pub signatures: Option<de::IgnoredAny>,
    sticky: Option<de::IgnoredAny>,
    msc4354_sticky: Option<de::IgnoredAny>,
}

impl Pdu {
    pub fn parse(signed: SignedEvent) -> serde_json::Result<Self> {
        let fields = signed.pdu.parse_strictly()?;
        let mut pdu = Self { signed, fields, membership: None, facts: OnceLock::new() };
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
        let mut object = Object::parse(signed.pdu.as_str()).map_err(|e| e.to_string())?;
        object.remove("unsigned");
        object.check_numbers(rules).map_err(|e| e.to_string())?;
        let json = object.to_json();
        if json.as_str().len() > MAX_EVENT_BYTES {
            return Err(format!("the event has over {MAX_EVENT_BYTES} bytes"));
        }
        // Without its content, because ruma's limit on the size is a byte short of the spec's.
        if !object.remove("content").is_some_and(|content| content.get().starts_with('{')) {
            return Err("the event's content is not an object".into());
        }
        let object = object.to_tree().map_err(|e| e.to_string())?;
        ruma_state_res::check_pdu_format(&object, &rules.event_format)?;
        let lists = ["prev_events", "auth_events"].map(|name| object[name].as_array());
        if lists.into_iter().flatten().flatten().any(|it| it.is_array() == ids_are_hashes(rules)) {
            return Err("the event cites others in the form of another room version".into());
        }
        let pdu = Self::parse(SignedEvent { id: signed.id.clone(), pdu: json })
            .map_err(|e| e.to_string())?;
        if pdu.references().any(|cited| *cited == signed.id) {
            return Err("the event cites itself".into());
        }
        let in_room = match &pdu.fields.room_id {
            Some(claimed) => claimed == room,
            None => room.strip_sigil() == &signed.id.as_str()[1..],
        };
        if in_room { Ok(pdu) } else { Err("the event belongs to another room".into()) }
    }

    pub fn id(&self) -> &OwnedEventId {
        &self.signed.id
    }

    pub fn object(&self) -> Object {
        Object::of_canonical(self.signed.pdu.as_str())
            .expect("an event in the graph is canonical JSON")
    }

    pub fn key(&self) -> Option<StateKey> {
        Some(StateKey::new(self.fields.kind.as_str(), self.fields.state_key.as_ref()?))
    }

    pub fn has_key(&self, kind: &str, key: &str) -> bool {
        self.fields.kind.as_str() == kind && self.fields.state_key.as_deref() == Some(key)
    }

    fn facts(&self) -> &Facts {
        self.facts.get_or_init(Box::default)
    }

    /// The content read as power levels.
    pub(crate) fn levels(&self, rules: &AuthorizationRules) -> Result<Arc<Levels>, String> {
        let parse = || Levels::parse(rules, self.fields.content.get()).map(Arc::new);
        self.facts().levels.get_or_init(parse).clone()
    }

    /// Those that a create event gives by itself.
    pub(crate) fn powers(&self, rules: &AuthorizationRules) -> Result<&Powers, String> {
        let parse = || Powers::new(rules, &self.fields.sender, self.fields.content.get(), None);
        self.facts().powers.get_or_init(parse).as_ref().map_err(String::clone)
    }

    /// The content read as a history visibility.
    pub(crate) fn visibility(&self) -> Visibility {
        let parse = || self.content_field("history_visibility").unwrap_or_default();
        *self.facts().visibility.get_or_init(parse)
    }

    /// The timestamp as it was signed, which resolution sorts by. It may be negative.
    pub(crate) fn signed_ts(&self) -> i64 {
        match self.fields.origin_server_ts.get().into() {
            0 => field_of(self.signed.pdu.as_str(), "origin_server_ts").unwrap_or(0),
            later => later,
        }
    }

    pub(crate) fn moment(&self) -> Moment {
        Moment {
            depth: self.fields.depth,
            origin_server_ts: self.fields.origin_server_ts.get().into(),
        }
    }

    /// The user whose membership this event sets.
    pub fn member(&self) -> Option<&UserId> {
        self.membership.and(self.fields.state_key.as_deref()?.try_into().ok())
    }

    /// Whether this is a join in another's name. The auth rules let anyone write one for the creator.
    pub(crate) fn is_forged_join(&self) -> bool {
        self.membership == Some(Membership::Join)
            && self.fields.state_key.as_deref() != Some(self.fields.sender.as_str())
    }

    /// A field of the content, if it is there and well formed.
    pub fn content_field<T: de::DeserializeOwned>(&self, name: &str) -> Option<T> {
        field_of(self.fields.content.get(), name)
    }

    /// As if it were received now. A malformed duration makes an ordinary message.
    pub(crate) fn sticky(&self) -> Option<Sticky> {
        let Fields { sticky, msc4354_sticky, state_key, origin_server_ts, .. } = &self.fields;
        sticky.or(*msc4354_sticky).filter(|_| state_key.is_none())?;
        let duration_ms = Sticky::NAMES.iter().find_map(|name| {
            let field: Box<RawValue> = field_of(self.signed.pdu.as_str(), name)?;
            field_of(field.get(), "duration_ms").filter(|ms: &UInt| *ms > UInt::MIN)
        })?;
        Some(Sticky::new(duration_ms.into(), origin_server_ts.get().into(), now_ms()))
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

    /// Newer clients read a redaction's target from its content, even in a room version that has it
    /// elsewhere. So it is copied there, over any other that the sender may have named.
    pub(crate) fn content_for_clients(&self, rules: &RoomVersionRules) -> Json {
        let content = Json::from(&*self.fields.content);
        let Some(target) = self.redacts(rules) else { return content };
        let mut content = Object::of_canonical(content.as_str()).expect("content is an object");
        content.set("redacts", &target);
        content.to_json()
    }

    /// Parents and auth events.
    pub fn references(&self) -> impl Iterator<Item = &OwnedEventId> {
        self.fields.prev_events.iter().chain(&self.fields.auth_events)
    }

    /// Whether it has all that its hash covers, and so was not pruned.
    pub(crate) fn is_whole(&self) -> bool {
        self.object().is_whole() == Some(true)
    }

    /// Whether a copy with the same id is the same event, pruned or not.
    pub(crate) fn is_same_event(&self, copy: &Self, rules: &RoomVersionRules) -> bool {
        ids_are_hashes(rules)
            || self.object().signed_text(rules) == copy.object().signed_text(rules)
    }

    /// For two copies of one event. Its id covers no signature.
    pub(crate) fn with_signatures_of(&self, copy: &Self) -> Self {
        let mut object = self.object();
        if let Some(signatures) = copy.object().remove("signatures") {
            object.set("signatures", &signatures);
        }
        Self::parse(SignedEvent { id: self.id().clone(), pdu: object.to_json() })
            .expect("no field that the graph needs has changed")
    }

    /// A redaction with nothing but its target, which pruning drops before room version 11.
    pub(crate) fn without_reason(&self, rules: &RoomVersionRules) -> Self {
        let mut object = self.pruned(rules).object();
        if let Some(target) = self.redacts(rules) {
            object.set("redacts", &target);
        }
        Self::parse(SignedEvent { id: self.id().clone(), pdu: object.to_json() })
            .expect("it has every field that the pruned event has")
    }

    /// What a redaction leaves of the event.
    pub fn pruned(&self, rules: &RoomVersionRules) -> Self {
        self.cut_to(halyard_identity::pruned(&self.object(), rules))
    }

    /// The same, with the fields of state that stay in force.
    pub(crate) fn remains(&self, rules: &RoomVersionRules) -> Self {
        self.cut_to(halyard_identity::remains(&self.object(), rules))
    }

    fn cut_to(&self, object: Option<Object>) -> Self {
        let object = object.expect("an event in the graph has a type and a content object");
        Self::parse(SignedEvent { id: self.id().clone(), pdu: object.to_json() })
            .expect("redaction keeps every field that the graph needs")
    }
}

/// Synapse takes an event with a negative timestamp, but not every client can parse one.
fn not_before_1970<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<MilliSecondsSinceUnixEpoch, D::Error> {
    let ts = i64::deserialize(deserializer)?;
    Ok(MilliSecondsSinceUnixEpoch(ts.try_into().unwrap_or_default()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_message_with_a_positive_duration_is_sticky_and_no_date_lengthens_it() {
        let sticky = |fields: &str| {
            let text = format!(
                r#"{{{fields}, "sender": "@a:b", "type": "x", "content": {{}}, "depth": 1,
                "origin_server_ts": 9007199254740991, "prev_events": [], "auth_events": []}}"#
            );
            let pdu = Json::from(&*RawValue::from_string(text).unwrap());
            Pdu::parse(SignedEvent { id: ruma::owned_event_id!("$e"), pdu }).unwrap().sticky()
        };
        for name in Sticky::NAMES {
            let longest = sticky(&format!(r#""{name}": {{"duration_ms": 9007199254740991}}"#));
            assert!(longest.unwrap().until_ts <= now_ms() + Sticky::LONGEST_MS);
        }
        for odd in ["0", "-1", "1.5", "\"1\"", "null", "1e999"] {
            assert_eq!(sticky(&format!(r#""sticky": {{"duration_ms": {odd}}}"#)), None);
            assert_eq!(sticky(&format!(r#""sticky": {odd}"#)), None);
        }
        assert_eq!(sticky(r#""state_key": "", "sticky": {"duration_ms": 1}"#), None);
    }
}
