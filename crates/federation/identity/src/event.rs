//! An event as servers exchange it: its text, hashes and id, in every room version.
//!
//! | Versions | An id is | An event cites others by | Numbers are |
//! |---|---|---|---|
//! | 1, 2 | `$anything:server`, in `event_id`, and that server signs too | `[id, hashes]` | any |
//! | 3 | the [reference hash], in standard base64 | id | any |
//! | 4, 5 | the same, in URL-safe base64 | id | any |
//! | from 6 | the same | id | integers of up to 53 bits |
//!
//! Ruma's tree of JSON holds only such integers, and a hash needs every digit. So an event stays
//! [canonical](crate::canonical) text here, and ruma is asked only which fields count.
//!
//! [reference hash]: https://spec.matrix.org/latest/server-server-api/#calculating-the-reference-hash-for-an-event

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use aws_lc_rs::digest::{SHA256, digest};
use halyard_model::{Error, Json, MEMBER, Result, SignedEvent};
use ruma::{
    CanonicalJsonObject, OwnedEventId, OwnedServerName,
    room_version_rules::{EventIdFormatVersion, RoomVersionRules},
    serde::{
        Base64,
        base64::{Standard, UrlSafe},
    },
    signatures::required_server_signatures_to_verify_event,
};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, IgnoredAny, SeqAccess},
};
use serde_json::{json, value::RawValue};

use crate::{
    MAX_EVENT_BYTES, canonical, has_lax_numbers, redaction::loses_only_content, without_lax_numbers,
};

/// The fields of an event, or of an object in one, each as canonical JSON.
#[derive(Clone, Debug, Default)]
pub struct Object(pub(crate) BTreeMap<String, Box<RawValue>>);

impl Object {
    pub fn parse(json: &str) -> Result<Self> {
        Self::of_canonical(canonical(json.as_bytes()).map_err(Error::bad_json)?.as_str())
    }

    /// For text that [`Self::to_json`] wrote.
    pub fn of_canonical(json: &str) -> Result<Self> {
        serde_json::from_str(json).map(Self).map_err(Error::bad_json)
    }

    /// A field, if it is there and well formed.
    pub fn get<'a, T: Deserialize<'a>>(&'a self, name: &str) -> Option<T> {
        serde_json::from_str(self.0.get(name)?.get()).ok()
    }

    /// A field that is an object.
    pub fn child(&self, name: &str) -> Option<Self> {
        self.get(name).map(Self)
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// `value` must write itself as canonical JSON, as a string, an integer or a sorted map does.
    pub fn set(&mut self, name: &str, value: &(impl Serialize + ?Sized)) {
        let value = serde_json::value::to_raw_value(value).expect("the value has a JSON form");
        self.0.insert(name.into(), value);
    }

    pub fn remove(&mut self, name: &str) -> Option<Box<RawValue>> {
        self.0.remove(name)
    }

    pub fn to_json(&self) -> Json {
        Json::of(self)
    }

    /// For ruma to read. A number that it cannot hold is null.
    pub fn to_tree(&self) -> Result<CanonicalJsonObject> {
        serde_json::from_slice(&without_lax_numbers(self.to_json().as_str().as_bytes()))
            .map_err(Error::bad_json)
    }

    fn text_without(&self, left_out: &[&str]) -> Vec<u8> {
        text_of(self.0.iter().filter(|(name, _)| !left_out.contains(&name.as_str())))
    }

    /// Refuses the numbers that a room version does not have.
    pub fn check_numbers(&self, rules: &RoomVersionRules) -> Result<()> {
        let is_lax = || self.0.values().any(|value| has_lax_numbers(value.get().as_bytes()));
        match rules.authorization.strict_canonical_json && is_lax() {
            true => Err(Error::bad_json("a number must be an integer between -2^53 and 2^53")),
            false => Ok(()),
        }
    }

    /// Refuses content that Synapse fails to store. It would drop the events that follow it too.
    pub fn check_storable(&self, rules: &RoomVersionRules) -> Result<()> {
        const LABELS: &str = "org.matrix.labels";
        let are_sound = |labels: Vec<String>| {
            let sound = BTreeSet::from_iter(labels.iter().filter(|it| !it.contains('\0')));
            sound.len() == labels.len()
        };
        if self.has(LABELS) && !self.get(LABELS).is_some_and(are_sound) {
            return Err(Error::bad_json(format!("{LABELS} must be a list of different strings")));
        }
        let is_long =
            |value: &RawValue| halyard_model::untrusted::has_long_integers(value.get().as_bytes());
        match !rules.authorization.strict_canonical_json && self.0.values().any(|it| is_long(it)) {
            true => Err(Error::bad_json("an integer must be between -2^63 and 2^63")),
            false => Ok(()),
        }
    }

    pub(crate) fn content_hash(&self) -> Base64 {
        Base64::new(sha256(&self.text_without(&["hashes", "signatures", "unsigned"])))
    }

    pub fn add_content_hash(&mut self) {
        self.set("hashes", &BTreeMap::from([("sha256", self.content_hash())]));
    }

    /// Whether it has all that its content hash covers, and so was not pruned. `None` if it has no hash.
    pub fn is_whole(&self) -> Option<bool> {
        let claimed: String = self.child("hashes")?.get("sha256")?;
        Some(Base64::<Standard>::parse(claimed).is_ok_and(|it| it == self.content_hash()))
    }

    /// What its signatures and its reference hash cover. Two copies are of one event if this is equal.
    pub fn signed_text(&self, rules: &RoomVersionRules) -> Result<Vec<u8>> {
        if loses_only_content(self) {
            let nothing: &RawValue = serde_json::from_str("{}").expect("that is JSON");
            let fields = self.0.iter().filter(|(name, _)| *name != "signatures");
            return Ok(text_of(
                fields.map(|(name, value)| (name, if name == "content" { nothing } else { value })),
            ));
        }
        let pruned = crate::pruned(self, rules);
        let pruned = pruned.ok_or_else(|| Error::bad_json("an event needs a type"))?;
        Ok(pruned.text_without(&["signatures", "unsigned"]))
    }

    pub fn event_id(&self, rules: &RoomVersionRules) -> Result<OwnedEventId> {
        let hash = match rules.event_id_format {
            EventIdFormatVersion::V1 => {
                let id = self.get::<OwnedEventId>("event_id");
                let id = id.filter(|id| id.server_name().is_some());
                return id.ok_or_else(|| Error::bad_json("`event_id` must name a server"));
            }
            EventIdFormatVersion::V2 => {
                Base64::<Standard>::new(sha256(&self.signed_text(rules)?)).encode()
            }
            _ => Base64::<UrlSafe>::new(sha256(&self.signed_text(rules)?)).encode(),
        };
        Ok(format!("${hash}").try_into().expect("a reference hash makes an event id"))
    }

    /// How an event of room version 1 or 2 cites this one.
    pub fn citation(&self, rules: &RoomVersionRules) -> Result<serde_json::Value> {
        let hash = Base64::<Standard>::new(sha256(&self.signed_text(rules)?));
        Ok(json!([self.event_id(rules)?, { "sha256": hash }]))
    }

    /// The servers that must have signed it.
    pub fn signers(&self, rules: &RoomVersionRules) -> Result<BTreeSet<OwnedServerName>> {
        let mut rules = rules.signatures.clone();
        // Only a join needs its authoriser's signature. Clients copy the key into bans, for one.
        rules.check_join_authorised_via_users_server &=
            self.member_content().is_some_and(|content| content.get("membership") == Some("join"));
        required_server_signatures_to_verify_event(&self.to_tree()?, &rules)
            .map_err(Error::bad_json)
    }

    fn member_content(&self) -> Option<Self> {
        self.get::<&str>("type").filter(|kind| *kind == MEMBER)?;
        self.child("content")
    }
}

fn text_of<'a>(fields: impl Iterator<Item = (&'a String, impl Serialize)>) -> Vec<u8> {
    let mut text = Vec::with_capacity(1024);
    serde_json::Serializer::new(&mut text).collect_map(fields).expect("its keys are strings");
    text
}

pub(crate) fn sha256(text: &[u8]) -> Vec<u8> {
    digest(&SHA256, text).as_ref().to_vec()
}

/// Whether an event's id proves its sender, its parents and its content. Otherwise the server that the
/// id names can sign two events under it.
pub fn ids_are_hashes(rules: &RoomVersionRules) -> bool {
    !rules.event_format.require_event_id
}

/// Pairs a finished event with its id, unless it is too large.
pub fn named(event: &Object, rules: &RoomVersionRules) -> Result<SignedEvent> {
    event.check_numbers(rules)?;
    let pdu = event.to_json();
    if pdu.as_str().len() > MAX_EVENT_BYTES {
        return Err(Error::too_large(format!("an event may have at most {MAX_EVENT_BYTES} bytes")));
    }
    Ok(SignedEvent { id: event.event_id(rules)?, pdu })
}

impl PartialEq for Object {
    fn eq(&self, other: &Self) -> bool {
        self.to_json() == other.to_json()
    }
}

impl Serialize for Object {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Object {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(Box::<RawValue>::deserialize(deserializer)?.get()).map_err(de::Error::custom)
    }
}

/// Reads `prev_events` or `auth_events` of any room version. As in Synapse, a hash beside an id proves nothing.
pub fn cited_ids<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<OwnedEventId>, D::Error> {
    Ok(Vec::<Cited>::deserialize(list)?.into_iter().map(|Cited(id)| id).collect())
}

struct Cited(OwnedEventId);

impl<'de> Deserialize<'de> for Cited {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(CitedVisitor).map(Self)
    }
}

struct CitedVisitor;

impl<'de> de::Visitor<'de> for CitedVisitor {
    type Value = OwnedEventId;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an event's id, alone or with its hashes")
    }

    fn visit_str<E: de::Error>(self, id: &str) -> Result<OwnedEventId, E> {
        id.try_into().map_err(E::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, pair: A) -> Result<OwnedEventId, A::Error> {
        let pair = de::value::SeqAccessDeserializer::new(pair);
        <(OwnedEventId, IgnoredAny)>::deserialize(pair).map(|(id, _)| id)
    }
}
