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

use std::any::TypeId;

use halyard_model::{Error, Result, Session};
use ruma::{
    api::client::{
        account::{add_3pid, change_password, deactivate, register},
        device::{delete_device, delete_devices},
        keys::upload_signing_keys,
    },
    serde::JsonObject,
};
use serde_json::{Value, json};

use crate::{ApiError, Incoming, Seal, check_client_json};

/// A longer request is not remembered, and its client must repeat it.
const MOST_REMEMBERED_BYTES: usize = 8 << 10;
/// A longer body is passed on unread, since its sender is not known yet.
const MOST_READ_BYTES: usize = 64 << 10;

/// Each endpoint that asks for it, the word that its sessions start with, and what it does.
const ENDPOINTS: [(TypeId, &str, &str); 7] = [
    (TypeId::of::<add_3pid::v3::Request>(), "email", "add an email address to your account"),
    (TypeId::of::<change_password::v3::Request>(), "password", "change your password"),
    (TypeId::of::<deactivate::v3::Request>(), "deactivate", "close your account for good"),
    (TypeId::of::<delete_device::v3::Request>(), "device", "sign one of your devices out"),
    (TypeId::of::<delete_devices::v3::Request>(), "devices", "sign some of your devices out"),
    (TypeId::of::<register::v3::Request>(), "register", "create an account"),
    (TypeId::of::<upload_signing_keys::v3::Request>(), "keys", "reset your encryption identity"),
];

fn word_of<R: 'static>() -> Option<&'static str> {
    ENDPOINTS.iter().find(|it| it.0 == TypeId::of::<R>()).map(|it| it.1)
}

pub fn is_asked_by<R: 'static>() -> bool {
    word_of::<R>().is_some()
}

/// What a user allows by confirming this session in a browser. It is good for nothing else.
pub fn aim_of_session(id: &str) -> Option<&'static str> {
    let (word, _) = id.split_once('.')?;
    ENDPOINTS.iter().find(|it| it.1 == word).map(|it| it.2)
}

/// The id of a session that was made for the very request that has brought it. What a user has
/// confirmed in a browser holds for no other.
#[derive(Clone)]
pub struct OwnSession(Box<str>);

impl OwnSession {
    pub fn id(&self) -> &str {
        &self.0
    }
}

pub struct AuthSession<'a> {
    seal: &'a Seal,
    word: &'static str,
    /// The endpoint, its path's parameters and the access token.
    purpose: String,
    /// The request but for `auth`, unless it is too long.
    fields: Option<JsonObject>,
    /// The id that the client sent, if it stands for just those fields.
    id: Option<String>,
}

impl<'a> AuthSession<'a> {
    /// Completes the request's body from the session that it names, if any.
    pub fn resume<R: 'static>(seal: &'a Seal, incoming: &mut Incoming) -> Result<Self> {
        Self::resume_as(word_of::<R>().unwrap_or_default(), seal, incoming)
    }

    fn resume_as(word: &'static str, seal: &'a Seal, incoming: &mut Incoming) -> Result<Self> {
        let token = incoming.access_token().map(|token| token.hash).unwrap_or_default();
        // A refresh changes the rest of the hash.
        let token = Session::name(&token);
        let purpose = json!([word, incoming.path_args, token]).to_string();
        let mut session = Self { seal, word, purpose, fields: None, id: None };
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
        incoming.auth_session = session.id.as_deref().map(|id| OwnSession(id.into()));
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
        format!("{}.{}", self.word, self.seal.close(&self.purpose, &json!(self.fields).to_string()))
    }

    /// `None` for an id that was not made for this purpose.
    fn open(&self, id: &str) -> Option<Option<JsonObject>> {
        let sealed = id.strip_prefix(self.word)?.strip_prefix('.')?;
        serde_json::from_str(&self.seal.open::<String>(&self.purpose, sealed)?).ok()
    }
}
