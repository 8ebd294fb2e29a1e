//! A device's keys or a cross-signing key: JSON that others sign, with its signatures kept apart.
//!
//! Fields that we don't know are kept, since the signatures cover them.

use std::collections::BTreeMap;

use halyard_model::{Error, Json, Result};
use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, SigningKeyAlgorithm, UserId, serde::Base64,
    signatures::verify_canonical_json_bytes,
};
use serde::Deserialize;

use crate::check_size;

const MAX_BYTES: usize = 65_536;

type Texts = BTreeMap<String, String>;

#[derive(Clone)]
pub struct SignedKey {
    /// What the signatures cover.
    body: CanonicalJsonObject,
    public_keys: Texts,
    /// By user, then by key id.
    signatures: BTreeMap<String, Texts>,
}

impl SignedKey {
    pub fn parse(json: &Json) -> Result<Self> {
        check_size("A key", json.as_str(), MAX_BYTES)?;
        Self::decode(json).map_err(Error::bad_json)
    }

    pub fn stored(json: &Json) -> Self {
        Self::decode(json).expect("a stored key was parsed before")
    }

    fn decode(json: &Json) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Parts {
            keys: Texts,
            #[serde(default)]
            signatures: BTreeMap<String, Texts>,
        }
        let Parts { keys: public_keys, signatures } = json.parse_strictly()?;
        let mut body: CanonicalJsonObject = json.parse_strictly()?;
        body.retain(|field, _| field != "signatures" && field != "unsigned");
        Ok(Self { body, public_keys, signatures })
    }

    pub fn to_json(&self) -> Json {
        let mut object = serde_json::json!(self.body);
        object["signatures"] = serde_json::json!(self.signatures);
        Json::of(&object)
    }

    pub fn text(&self, field: &str) -> Option<&str> {
        self.body.get(field)?.as_str()
    }

    pub fn has_usage(&self, usage: &str) -> bool {
        let usages = self.body.get("usage").and_then(CanonicalJsonValue::as_array);
        usages.is_some_and(|usages| usages.iter().any(|each| each.as_str() == Some(usage)))
    }

    /// By key id.
    pub fn public_keys(&self) -> &Texts {
        &self.public_keys
    }

    /// The ids of the keys with which `user` claims to have signed it.
    pub fn signed_with(&self, user: &UserId) -> impl Iterator<Item = &String> {
        self.signatures.get(user.as_str()).into_iter().flat_map(Texts::keys)
    }

    /// As a signer that has only this one of its public keys.
    pub fn with_only(mut self, id: &str) -> Self {
        self.public_keys.retain(|other, _| other == id);
        self
    }

    /// Whether the two differ in nothing but their signatures.
    pub fn same_key(&self, other: &Self) -> bool {
        self.body == other.body
    }

    /// Equal for two that are the [same key](Self::same_key).
    pub fn digest(&self) -> u128 {
        let hash = blake3::hash(Json::of(&self.body).as_str().as_bytes());
        u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// This key, with only those signatures that `user` really made with one of `signers`.
    /// It is refused if that leaves none.
    pub fn signed_by(mut self, user: &UserId, signers: &[Self]) -> Result<Self> {
        let message = Json::of(&self.body);
        let holds = |public: &str, signature: &str| {
            let decode = |text: &str| <Base64>::parse(text).ok().map(Base64::into_inner);
            decode(public).zip(decode(signature)).is_some_and(|(public, signature)| {
                let (algorithm, message) = (SigningKeyAlgorithm::Ed25519, message.as_str());
                verify_canonical_json_bytes(&algorithm, &public, &signature, message.as_bytes())
                    .is_ok()
            })
        };
        let mut valid = self.signatures.remove(user.as_str()).unwrap_or_default();
        valid.retain(|id, signature| {
            let mut publics = signers.iter().filter_map(|signer| signer.public_keys.get(id));
            publics.any(|public| holds(public, signature))
        });
        if valid.is_empty() {
            let message = "The key has no valid signature from a key that may sign it";
            return Err(Error::refused(400, "M_INVALID_SIGNATURE", message));
        }
        self.signatures = BTreeMap::from([(user.to_string(), valid)]);
        Ok(self)
    }

    /// Refused if the key would outgrow its limit.
    pub fn add_signatures_of(&mut self, other: &Self) -> Result<()> {
        for (user, signatures) in &other.signatures {
            self.signatures.entry(user.clone()).or_default().extend(signatures.clone());
        }
        check_size("A key with its signatures", self.to_json().as_str(), MAX_BYTES)
    }
}
