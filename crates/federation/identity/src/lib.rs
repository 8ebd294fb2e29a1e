//! This server's name and signing key, and the ids of events. No IO happens here.

mod canonical;
mod event;
mod redaction;

use std::{collections::BTreeMap, sync::Arc};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair as _};
pub use canonical::{canonical, canonical_at_any_depth};
pub use event::{Object, cited_ids, ids_are_hashes, named};
pub use halyard_model::untrusted::{
    MAX_NESTING, RESERVED_KEY, breaks_parsers, defused, has_lax_numbers, nests_too_deeply,
    without_lax_numbers,
};
use halyard_model::{Error, Result, SignedEvent};
pub use redaction::{pruned, pruned_while_owed, remains};
use ruma::{
    AnyKeyName, CanonicalJsonObject, OwnedServerName, OwnedServerSigningKeyId, OwnedSigningKeyId,
    RoomVersionId, ServerName,
    room_version_rules::RoomVersionRules,
    serde::{Base64, base64::UrlSafe},
    signatures::{self, KeyPair, Signature},
};
use serde_json::{Value, json};

/// The room versions that we can take part in.
pub const ROOM_VERSIONS: [RoomVersionId; 12] = {
    use RoomVersionId::*;
    [V1, V2, V3, V4, V5, V6, V7, V8, V9, V10, V11, V12]
};

/// The spec's limit on an event's canonical JSON, signatures included.
pub const MAX_EVENT_BYTES: usize = 65_536;

/// Synapse counts what it adds to `unsigned` towards that limit, and ruma stops a byte short of it.
const MAX_OWN_EVENT_BYTES: usize = MAX_EVENT_BYTES - 128;

/// Clones share the key.
#[derive(Clone, Debug)]
pub struct Identity {
    pub server_name: OwnedServerName,
    key: Arc<SigningKey>,
}

/// In place of `ruma`'s own key pair, which is slower, since every local event is signed.
#[derive(Debug)]
pub struct SigningKey {
    id: OwnedSigningKeyId<AnyKeyName>,
    pair: Ed25519KeyPair,
}

impl KeyPair for SigningKey {
    fn sign(&self, message: &[u8]) -> Signature {
        Signature::new(self.id.clone(), self.pair.sign(message).as_ref().to_vec())
    }
}

impl Identity {
    /// The key's id comes from the key itself, so a new seed never reuses an id that other servers
    /// have cached.
    pub fn new(server_name: OwnedServerName, seed: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        let public = pair.public_key().as_ref();
        let version: String = public[..4].iter().map(|byte| format!("{byte:02x}")).collect();
        let id = format!("ed25519:{version}").try_into().expect("hex digits make a key id");
        Self { server_name, key: Arc::new(SigningKey { id, pair }) }
    }

    pub fn is_ours(&self, server: &ServerName) -> bool {
        server == self.server_name
    }

    pub fn key_pair(&self) -> &SigningKey {
        &self.key
    }

    pub fn key_id(&self) -> OwnedServerSigningKeyId {
        self.key.id.as_str().try_into().expect("hex digits make a key id")
    }

    pub fn public_key(&self) -> Base64 {
        Base64::new(self.key.pair.public_key().as_ref().to_vec())
    }

    pub fn sign_json(&self, object: &mut CanonicalJsonObject) -> Result<()> {
        signatures::sign_json(self.server_name.as_str(), &*self.key, object)
            .map_err(Error::bad_json)
    }

    /// Hashes, signs and names an event of our own.
    pub fn sign_event(&self, event: Object, rules: &RoomVersionRules) -> Result<SignedEvent> {
        let mut event = self.in_format(event, rules);
        event.add_content_hash();
        leaving_room(self.countersign(event, rules)?, 0)
    }

    /// The same, but leaves the signature to [`Self::countersign`]. The id does not cover it.
    pub fn hash_event(&self, event: Object, rules: &RoomVersionRules) -> Result<SignedEvent> {
        const FRAME: &str = r#","signatures":{"":{"":""}}"#;
        const SIGNATURE_BYTES: usize = 86;
        let mut event = self.in_format(event, rules);
        event.add_content_hash();
        let names = self.server_name.as_str().len() + self.key.id.as_str().len();
        leaving_room(named(&event, rules)?, FRAME.len() + names + SIGNATURE_BYTES)
    }

    /// An event for another server to complete and sign.
    pub fn template(&self, event: Object, rules: &RoomVersionRules) -> Result<SignedEvent> {
        named(&self.in_format(event, rules), rules)
    }

    /// In room versions 1 and 2 we choose the id. It is a hash all the same, so no two of our events share one.
    fn in_format(&self, mut event: Object, rules: &RoomVersionRules) -> Object {
        if ids_are_hashes(rules) {
            return event;
        }
        for name in ["prev_events", "auth_events"] {
            let cited = event.get::<Vec<Value>>(name).unwrap_or_default().into_iter();
            let paired = cited.map(|it| if it.is_string() { json!([it, {}]) } else { it });
            event.set(name, &Vec::from_iter(paired));
        }
        let hash = Base64::<UrlSafe>::new(event.content_hash().into_inner());
        event.set("event_id", &format!("${}:{}", hash.encode(), self.server_name));
        event
    }

    /// Adds our signature to an event that is already hashed: an invite for one of our users, or a
    /// restricted join that we vouch for.
    pub fn countersign(&self, mut event: Object, rules: &RoomVersionRules) -> Result<SignedEvent> {
        let signature = self.key.sign(&event.signed_text(rules)?);
        let ours = BTreeMap::from([(signature.id(), signature.base64())]);
        let mut signatures = event.child("signatures").unwrap_or_default();
        signatures.set(self.server_name.as_str(), &ours);
        event.set("signatures", &signatures);
        named(&event, rules)
    }
}

/// Refuses an event of our own that would be too large with `bytes` more.
fn leaving_room(event: SignedEvent, bytes: usize) -> Result<SignedEvent> {
    if event.pdu.as_str().len() + bytes > MAX_OWN_EVENT_BYTES {
        let message = format!("an event may have at most {MAX_OWN_EVENT_BYTES} bytes");
        return Err(Error::too_large(message));
    }
    Ok(event)
}

/// The rules of a room version that we support.
pub fn rules_of(version: &RoomVersionId) -> Result<RoomVersionRules> {
    version.rules().filter(|_| ROOM_VERSIONS.contains(version)).ok_or_else(|| {
        let message = format!("room version {version} is not supported; 1 to 12 are");
        Error::refused(400, "M_UNSUPPORTED_ROOM_VERSION", message)
    })
}

#[cfg(test)]
mod tests {
    use halyard_model::MEMBER;
    use ruma::serde::base64::Standard;

    use super::*;

    /// The key of the spec's cryptographic test vectors.
    fn spec_identity() -> Identity {
        let seed =
            Base64::<Standard>::parse("YJDBA9Xnr2sVqXD9Vj7XVUnmFZcZrlw8Md7kMW+3XA1").unwrap();
        Identity::new("domain".try_into().unwrap(), seed.as_bytes().try_into().unwrap())
    }

    #[test]
    fn signs_json_as_the_spec_does() {
        let identity = spec_identity();
        let mut object = CanonicalJsonObject::new();
        identity.sign_json(&mut object).unwrap();
        assert_eq!(
            json!(object)["signatures"]["domain"][identity.key_id().as_str()],
            "K8280/U9SSy9IVtjBuVeLr+HpOB4BQFWbg+UZaADMtTdGYI7Geitb76LTrr5QV/7Xg4ahLwYGYZzuHGZKM5ZAQ"
        );
    }

    #[test]
    fn signs_and_names_events_as_ruma_does_in_every_version() {
        let identity = spec_identity();
        let content = json!({
            "membership": "join", "join_authorised_via_users_server": "@a:domain", "creator": "x",
            "third_party_invite": { "signed": { "é": 1 }, "other": 2 }, "aliases": [], "allow": [],
            "invite": 1, "ban": 2, "redacts": "$x", "join_rule": "public", "body": "\u{1}\"",
        });
        let kinds = ["member", "create", "aliases", "join_rules", "power_levels", "redaction", "x"];
        for (version, kind) in ROOM_VERSIONS.iter().flat_map(|it| kinds.map(|kind| (it, kind))) {
            let rules = version.rules().unwrap();
            let kind = format!("m.room.{kind}");
            let event = json!({ "type": kind, "content": content, "origin": "o", "other": 1 });
            let ours = identity.sign_event(serde_json::from_value(event).unwrap(), &rules).unwrap();
            let mut theirs: CanonicalJsonObject = ours.pdu.parse().unwrap();
            theirs.retain(|name, _| name != "hashes" && name != "signatures");
            let key = identity.key_pair();
            signatures::hash_and_sign_event("domain", key, &mut theirs, &rules.redaction).unwrap();
            assert_eq!(ours.pdu.as_str(), json!(theirs).to_string());
            let hash = signatures::reference_hash(&theirs, &rules).unwrap();
            assert_eq!(ours.id == format!("${hash}"), ids_are_hashes(&rules));
        }
    }

    #[test]
    fn only_old_versions_take_any_number_and_keep_its_every_digit() {
        let numbers = "[50.57,1e-07,0.9210986675838745,123456789012345678901234567890]";
        let event = format!(r#"{{"content":{{"ban":{numbers}}},"type":"m.room.power_levels"}}"#);
        let sign = |rules| spec_identity().sign_event(Object::parse(&event).unwrap(), rules);
        assert!(sign(&RoomVersionRules::V6).is_err());
        let signed: Object = sign(&RoomVersionRules::V5).unwrap().pdu.parse().unwrap();
        let pruned = pruned(&signed, &RoomVersionRules::V5).unwrap();
        assert!(pruned.to_json().as_str().contains(numbers));
        assert_eq!(pruned.is_whole(), Some(true));
    }

    #[test]
    fn leaves_room_in_an_event_for_what_other_servers_add() {
        let sign = |bytes: usize| {
            let event = json!({"type": "m", "content": {"body": "x".repeat(bytes)}});
            let event = serde_json::from_value(event).unwrap();
            spec_identity().sign_event(event, &RoomVersionRules::V11)
        };
        let largest = 65_408 - sign(0).unwrap().pdu.as_str().len();
        assert!(sign(largest).is_ok());
        assert!(matches!(sign(largest + 1), Err(Error::Refused { status: 413, .. })));
    }

    #[test]
    fn signing_later_gives_the_same_event_and_has_the_same_limit() {
        let (identity, rules) = (spec_identity(), &RoomVersionRules::V11);
        let event = |bytes: usize| {
            let event = json!({"type": "m", "content": {"body": "x".repeat(bytes)}});
            serde_json::from_value::<Object>(event).unwrap()
        };
        let largest = 65_408 - identity.sign_event(event(0), rules).unwrap().pdu.as_str().len();
        let hashed = identity.hash_event(event(largest), rules).unwrap();
        let signed = identity.sign_event(event(largest), rules).unwrap();
        assert_eq!(hashed.id, signed.id);
        assert_eq!(
            identity.countersign(hashed.pdu.parse().unwrap(), rules).unwrap().pdu,
            signed.pdu
        );
        assert!(identity.hash_event(event(largest + 1), rules).is_err());
    }

    #[test]
    fn a_third_party_invite_that_is_no_object_is_no_part_of_an_id() {
        let id = |content| {
            let event = Object::parse(&json!({"type": MEMBER, "content": content}).to_string());
            event.unwrap().event_id(&RoomVersionRules::V11).unwrap()
        };
        assert_eq!(id(json!({"third_party_invite": 7})), id(json!({})));
        assert_ne!(id(json!({"third_party_invite": {"signed": 7}})), id(json!({})));
    }

    #[test]
    fn refuses_an_event_that_its_signature_makes_too_large() {
        let event = json!({"type": "m", "content": {"body": "x".repeat(MAX_EVENT_BYTES - 100)}});
        let event = serde_json::from_value(event).unwrap();
        let error = spec_identity().sign_event(event, &RoomVersionRules::V11).unwrap_err();
        assert!(matches!(error, Error::Refused { status: 413, .. }));
    }
}
