//! Access tokens: `hly_<shard>_<secret>_<user>`.
//!
//! The shard is in plain sight for load balancers, and the user says which partition holds the
//! session. Only the hash is stored.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use ruma::{OwnedUserId, UserId};
use sha2::{Digest, Sha256};

use crate::{Error, Result, Shard};

pub struct AccessToken {
    pub user: OwnedUserId,
    pub hash: [u8; 32],
}

impl AccessToken {
    /// The text to give the client.
    pub fn issue(user: &UserId, secret: u128) -> String {
        format!("hly_{}_{secret:032x}_{}", Shard::of(user), URL_SAFE_NO_PAD.encode(user.as_str()))
    }

    pub fn hash(text: &str) -> [u8; 32] {
        Sha256::digest(text).into()
    }

    pub fn parse(text: &str) -> Result<Self> {
        let user = || {
            let encoded = text.strip_prefix("hly_")?.splitn(3, '_').nth(2)?;
            String::from_utf8(URL_SAFE_NO_PAD.decode(encoded).ok()?).ok()?.try_into().ok()
        };
        Ok(Self { user: user().ok_or_else(Self::unknown)?, hash: Self::hash(text) })
    }

    /// Clients log out on this error, so it is only for a token known to have no session.
    pub fn unknown() -> Error {
        Error::refused(401, "M_UNKNOWN_TOKEN", "The access token is not valid")
    }
}
