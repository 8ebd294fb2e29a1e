//! The sessions of [user-interactive authentication][spec].
//!
//! Some clients answer a challenge with `auth` alone, and expect the server to remember the rest: a new
//! account's name and password, or that a deactivation is to erase. No node stores that. The session's id
//! is the challenged request, encrypted under a key that all nodes derive, so any of them can go on.
//!
//! A session proves nothing, and so need not expire. It only supplies the fields that a request leaves
//! out, for the endpoint and the access token that it was made for.
//!
//! [spec]: https://spec.matrix.org/v1.16/client-server-api/#user-interactive-authentication-api

use std::any::{TypeId, type_name};

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use halyard_identity::Identity;
use halyard_model::{Error, Result};
use ruma::{
    api::client::{
        account::{change_password, deactivate, register},
        device::{delete_device, delete_devices},
        keys::upload_signing_keys,
    },
    serde::JsonObject,
    signatures::KeyPair,
};
use serde_json::{Value, json};

use crate::{ApiError, Incoming, check_client_json};

/// A longer request is not remembered, and its client must repeat it.
const MOST_REMEMBERED_BYTES: usize = 8 << 10;
/// A longer body is passed on unread, since its sender is not known yet.
const MOST_READ_BYTES: usize = 64 << 10;

pub fn is_asked_by<R: 'static>() -> bool {
    [
        TypeId::of::<change_password::v3::Request>(),
        TypeId::of::<deactivate::v3::Request>(),
        TypeId::of::<delete_device::v3::Request>(),
        TypeId::of::<delete_devices::v3::Request>(),
        TypeId::of::<register::v3::Request>(),
        TypeId::of::<upload_signing_keys::v3::Request>(),
    ]
    .contains(&TypeId::of::<R>())
}

pub struct AuthSession {
    key: RandomizedNonceKey,
    /// The request but for `auth`, unless it is too long.
    fields: Option<JsonObject>,
    /// The id that the client sent, if it stands for just those fields.
    id: Option<String>,
}

impl AuthSession {
    /// Completes the request's body from the session that it names, if any.
    pub fn resume<R>(identity: &Identity, incoming: &mut Incoming) -> Result<Self> {
        let mut session = Self { key: key_for::<R>(identity, incoming), fields: None, id: None };
        if incoming.request.body().len() > MOST_READ_BYTES {
            return Ok(session);
        }
        let parsed = check_client_json(incoming.request.body()).and_then(|()| incoming.json());
        // Decoding refuses it later, after the check of the access token.
        let Ok::<JsonObject, _>(mut fields) = parsed else { return Ok(session) };
        let auth = fields.remove("auth").unwrap_or_default();
        let id = auth["session"].as_str();
        let earlier = id.and_then(|id| session.open(id));
        if id.is_some() && !matches!(earlier, Some(Some(_))) && fields.is_empty() {
            let message = match earlier {
                Some(_) => "The first request was too long to remember. Repeat it with `auth`",
                None => "The session is not one of this request's. Begin again without `auth`",
            };
            return Err(Error::refused(400, "M_MISSING_PARAM", message));
        }
        for (name, value) in earlier.iter().flatten().flatten() {
            if fields.get(name).is_none_or(Value::is_null) {
                fields.insert(name.clone(), value.clone());
            }
        }
        let fits = json!(fields).to_string().len() <= MOST_REMEMBERED_BYTES;
        session.fields = fits.then(|| fields.clone());
        session.id = id.filter(|_| earlier.as_ref() == Some(&session.fields)).map(Into::into);
        fields.insert("auth".into(), auth);
        *incoming.request.body_mut() = Value::from(fields).to_string().into();
        Ok(session)
    }

    /// Gives a challenge its `session`.
    pub fn name_in(self, mut error: ApiError) -> ApiError {
        if let ApiError::Detailed(_, challenge) = &mut error
            && challenge.get("flows").is_some()
        {
            challenge["session"] = self.id.clone().unwrap_or_else(|| self.seal()).into();
        }
        error
    }

    fn seal(&self) -> String {
        let mut sealed = json!(self.fields).to_string().into_bytes();
        let nonce = self.key.seal_in_place_append_tag(Aad::empty(), &mut sealed);
        sealed.extend(nonce.expect("a short text can be encrypted").as_ref());
        URL_SAFE_NO_PAD.encode(sealed)
    }

    /// `None` for an id that was not made with this key.
    fn open(&self, id: &str) -> Option<Option<JsonObject>> {
        let mut bytes = URL_SAFE_NO_PAD.decode(id).ok()?;
        let (sealed, nonce) = bytes.split_last_chunk_mut::<NONCE_LEN>()?;
        let text = self.key.open_in_place(Nonce::from(&*nonce), Aad::empty(), sealed).ok()?;
        serde_json::from_slice(text).ok()
    }
}

/// An Ed25519 signature is the same on every node. This one is secret, as all others are of JSON.
fn key_for<R>(identity: &Identity, incoming: &Incoming) -> RandomizedNonceKey {
    let secret = identity.key_pair().sign(type_name::<R>().as_bytes());
    let token = incoming.access_token().map(|token| token.hash).unwrap_or_default();
    let key = blake3::derive_key("halyard auth session 1", &[secret.as_bytes(), &token].concat());
    RandomizedNonceKey::new(&AES_256_GCM, &key).expect("the key has 32 bytes")
}
