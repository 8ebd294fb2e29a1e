//! The operator's servers that carry calls' sound and pictures.

use std::time::Duration;

use aws_lc_rs::hmac;
use base64::{Engine, engine::general_purpose::STANDARD};
use ruma::{UserId, api::client::voip::get_turn_server_info::v3::Response};

#[derive(Clone, Debug, Default)]
pub struct Calls {
    pub turn: Option<Turn>,
    /// MatrixRTC's, as clients are given them.
    pub transports: Vec<serde_json::Value>,
}

/// TURN servers that share a secret with us, and so check credentials without asking.
#[derive(Clone, Debug)]
pub struct Turn {
    uris: Vec<String>,
    key: hmac::Key,
}

impl Turn {
    /// A relay ends with its credentials, so they must outlast any call.
    const LIFETIME: Duration = Duration::from_secs(86_400);
    /// Clients use credentials for new calls until their `ttl` is over.
    const TTL: Duration = Duration::from_secs(3600);

    pub fn new(uris: Vec<String>, secret: &str) -> Self {
        Self { uris, key: hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, secret.as_bytes()) }
    }

    pub fn credentials(&self, user: &UserId, now_ms: u64) -> Response {
        let name = format!("{}:{user}", now_ms / 1000 + Self::LIFETIME.as_secs());
        let password = STANDARD.encode(hmac::sign(&self.key, name.as_bytes()));
        Response::new(name, password, self.uris.clone(), Self::TTL)
    }
}
