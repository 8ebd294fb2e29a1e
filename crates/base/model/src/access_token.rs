//! Access tokens: `hly_<shard>_<secret>_<user>`.
//!
//! The shard is in plain sight for load balancers, and the user says which partition holds the
//! session. Only the hash is stored. The secret may end with the [`Life`] of its device.

use std::borrow::Cow;

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use ruma::{DeviceId, OwnedDeviceId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Error, Result, Shard};

/// Tells a device from deleted ones that had its id, and so scopes its transaction ids. It is zero
/// for a device that cannot have had a forerunner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life(pub u64);

impl Life {
    /// Makes a name that is unique to a device unique to this life of it.
    pub fn scope(self, name: &str) -> String {
        if self.0 == 0 { name.to_owned() } else { format!("{name}-{:x}", self.0) }
    }

    /// The name under which this life of `device` sends events.
    pub fn of(self, device: &DeviceId) -> Cow<'_, DeviceId> {
        match self.0 {
            0 => Cow::Borrowed(device),
            _ => Cow::Owned(OwnedDeviceId::from(self.scope(device.as_str()))),
        }
    }
}

pub struct AccessToken {
    pub user: OwnedUserId,
    pub hash: [u8; 32],
    pub life: Life,
}

impl AccessToken {
    /// The text to give the client.
    pub fn issue(user: &UserId, secret: u128) -> String {
        Self::issue_for(user, secret, Life::default())
    }

    pub fn issue_for(user: &UserId, secret: u128, life: Life) -> String {
        let secret = life.scope(&format!("{secret:032x}"));
        format!("hly_{}_{secret}_{}", Shard::of(user), URL_SAFE_NO_PAD.encode(user.as_str()))
    }

    pub fn hash(text: &str) -> [u8; 32] {
        Sha256::digest(text).into()
    }

    pub fn parse(text: &str) -> Result<Self> {
        let fields = text.strip_prefix("hly_").ok_or_else(Self::foreign)?;
        let user = || {
            let encoded = fields.splitn(3, '_').nth(2)?;
            String::from_utf8(URL_SAFE_NO_PAD.decode(encoded).ok()?).ok()?.try_into().ok()
        };
        let life = || u64::from_str_radix(text.split('_').nth(2)?.split_once('-')?.1, 16).ok();
        let (user, life) = (user().ok_or_else(Self::unknown)?, Life(life().unwrap_or(0)));
        Ok(Self { user, hash: Self::hash(text), life })
    }

    /// For a token that Halyard cannot have made, such as one of the server that had our name before.
    pub(crate) fn foreign() -> Error {
        Error::refused(
            401,
            "M_UNKNOWN_TOKEN",
            "The access token is not of this server. Log in again",
        )
    }

    /// Clients log out on this error, so it is only for a token known to have no session.
    pub fn unknown() -> Error {
        Error::refused(401, "M_UNKNOWN_TOKEN", "The access token is not valid")
    }
}
