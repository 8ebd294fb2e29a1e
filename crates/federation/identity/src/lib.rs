//! This server's name and signing key, and the ids of events. No IO happens here.

mod canonical;
mod redaction;
mod untrusted;

use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair as _};
pub use canonical::canonical;
use halyard_model::{Error, Json, MEMBER, Result, SignedEvent};
pub use redaction::{pruned, pruned_while_owed, remains};
use ruma::{
    AnyKeyName, CanonicalJsonObject, OwnedEventId, OwnedServerName, OwnedServerSigningKeyId,
    OwnedSigningKeyId, RoomVersionId, ServerName,
    room_version_rules::RoomVersionRules,
    serde::Base64,
    signatures::{self, JsonError, KeyPair, Signature},
};
pub use untrusted::{MAX_NESTING, RESERVED_KEY, breaks_parsers, defused, nests_too_deeply};

/// The room versions that we can take part in.
pub const ROOM_VERSIONS: [RoomVersionId; 3] =
    [RoomVersionId::V10, RoomVersionId::V11, RoomVersionId::V12];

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
        signatures::sign_json(self.server_name.as_str(), &*self.key, object).map_err(refusal)
    }

    /// Hashes, signs and names an event of our own.
    pub fn sign_event(
        &self,
        mut event: CanonicalJsonObject,
        rules: &RoomVersionRules,
    ) -> Result<SignedEvent> {
        signatures::add_content_hash_to_event(&mut event).map_err(refusal)?;
        leaving_room(self.countersign(event, rules)?, 0)
    }

    /// The same, but leaves the signature to [`Self::countersign`]. The id does not cover it.
    pub fn hash_event(
        &self,
        mut event: CanonicalJsonObject,
        rules: &RoomVersionRules,
    ) -> Result<SignedEvent> {
        const FRAME: &str = r#","signatures":{"":{"":""}}"#;
        const SIGNATURE_BYTES: usize = 86;
        signatures::add_content_hash_to_event(&mut event).map_err(refusal)?;
        let names = self.server_name.as_str().len() + self.key.id.as_str().len();
        leaving_room(named(&event, rules)?, FRAME.len() + names + SIGNATURE_BYTES)
    }

    /// Adds our signature to an event that is already hashed: an invite for one of our users, or a
    /// restricted join that we vouch for.
    pub fn countersign(
        &self,
        mut event: CanonicalJsonObject,
        rules: &RoomVersionRules,
    ) -> Result<SignedEvent> {
        let redaction = rules_for(&event, rules).redaction;
        signatures::sign_event(self.server_name.as_str(), &*self.key, &mut event, &redaction)
            .map_err(refusal)?;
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
        let message = format!("room version {version} is not supported; 10, 11 and 12 are");
        Error::refused(400, "M_UNSUPPORTED_ROOM_VERSION", message)
    })
}

/// The rules under which ruma redacts, signs and verifies this event as Synapse does.
pub fn rules_for(event: &CanonicalJsonObject, rules: &RoomVersionRules) -> RoomVersionRules {
    let of_member = |name| {
        event.get("type")?.as_str().filter(|kind| *kind == MEMBER)?;
        event.get("content")?.as_object()?.get(name)
    };
    let mut rules = rules.clone();
    // Only a join needs its authoriser's signature. Clients copy the key into bans, for one.
    rules.signatures.check_join_authorised_via_users_server &=
        of_member("membership").is_some_and(|membership| membership.as_str() == Some("join"));
    // What is no object has no `signed` to keep.
    rules.redaction.keep_room_member_third_party_invite_signed &=
        of_member("third_party_invite").is_some_and(|proof| proof.is_object());
    rules
}

pub fn event_id(event: &CanonicalJsonObject, rules: &RoomVersionRules) -> Result<OwnedEventId> {
    let hash = signatures::reference_hash(event, &rules_for(event, rules)).map_err(refusal)?;
    Ok(format!("${hash}").try_into().expect("a reference hash makes an event id"))
}

/// Pairs a finished event with its id, unless it is too large.
pub fn named(event: &CanonicalJsonObject, rules: &RoomVersionRules) -> Result<SignedEvent> {
    let pdu = Json::of(event);
    if pdu.as_str().len() > MAX_EVENT_BYTES {
        return Err(refusal(JsonError::PduTooLarge));
    }
    Ok(SignedEvent { id: event_id(event, rules)?, pdu })
}

fn refusal(error: JsonError) -> Error {
    match error {
        JsonError::PduTooLarge => {
            Error::too_large(format!("an event may have at most {MAX_EVENT_BYTES} bytes"))
        }
        error => Error::bad_json(error),
    }
}

#[cfg(test)]
mod tests {
    use ruma::serde::base64::Standard;
    use serde_json::json;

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
            serde_json::from_value::<CanonicalJsonObject>(event).unwrap()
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
            let event = serde_json::from_value(json!({"type": MEMBER, "content": content}));
            event_id(&event.unwrap(), &RoomVersionRules::V11).unwrap()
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
