//! Changes to one account that its devices, or the workers serving them, must learn of.

use std::collections::BTreeMap;

use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{AccessToken, Json, Result, now_ms};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccountCommit {
    pub user: OwnedUserId,
    pub changes: Vec<AccountChange>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AccountChange {
    Data(AccountData),
    ToDevice(OwnedDeviceId, ToDeviceMessage),
    KeyCounts(OwnedDeviceId, KeyCounts),
    /// A login. It replaces the device's earlier session, if there was one.
    SessionStarted(Session),
    SessionEnded(OwnedDeviceId),
    /// The user's own device or cross-signing keys changed.
    KeysChanged,
    /// An operator has locked the account, or unlocked it.
    Locked(bool),
    /// A pusher was set or deleted.
    Pushers,
    /// An operator has suspended the account, or taken that back.
    Suspended(bool),
}

impl AccountChange {
    pub fn bears_on_sessions(&self) -> bool {
        match self {
            Self::SessionStarted(_)
            | Self::SessionEnded(_)
            | Self::Locked(_)
            | Self::Suspended(_) => true,
            Self::Data(_)
            | Self::ToDevice(..)
            | Self::KeyCounts(..)
            | Self::KeysChanged
            | Self::Pushers => false,
        }
    }
}

impl AccountCommit {
    /// Whether an access token of the user's may have ceased to work.
    pub fn changes_sessions(&self) -> bool {
        self.changes.iter().any(AccountChange::bears_on_sessions)
    }
}

/// Tags, read markers, push rules and the ignore list are account data too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountData {
    pub room: Option<OwnedRoomId>,
    pub kind: String,
    pub content: Json,
}

/// The account data by which a user [blocks invites](https://spec.matrix.org/v1.18/client-server-api/#invite-permission).
pub const INVITE_PERMISSION: &str = "m.invite_permission_config";

pub fn blocks_invites(permission: &Json) -> bool {
    permission.parse::<serde_json::Value>().is_ok_and(|it| it["default_action"] == "block")
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToDeviceMessage {
    /// Grows with each message to this user, across all devices, so that a device id which is
    /// deleted and used again never repeats a number. A token's cursor is one of these.
    pub number: u64,
    /// The whole event: `type`, `sender` and `content`.
    pub event: Json,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCounts {
    pub one_time: BTreeMap<String, u32>,
    pub unused_fallback: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    pub device: OwnedDeviceId,
    pub token_hash: [u8; 32],
}

/// No token hashes to anything that starts with these.
const NO_TOKEN: &[u8; 16] = b"it has no token.";
/// Nor with these. Half of the token's hash follows them, and then the time of the session's end.
const ENDS: &[u8; 8] = b"it ends.";
const KEPT_OF_HASH: std::ops::Range<usize> = 8..24;

impl Session {
    /// Stands for a token's hash when a bridge acts as a user and names no device.
    pub const OF_NO_DEVICE: [u8; 32] = *b"a bridge that names no device...";

    /// For a device that only a bridge can act as.
    pub fn without_token(device: OwnedDeviceId, random: u128) -> Self {
        let token_hash = [*NO_TOKEN, random.to_le_bytes()].concat().try_into();
        Self { device, token_hash: token_hash.expect("each half has 16 bytes") }
    }

    /// For a session whose end is not in its token, as with one that was moved in. What stands for
    /// the token's hash holds the time, so whatever passes [`Self::check`] by does not find the session.
    pub fn hash_until(token_hash: [u8; 32], ends_ts: Option<u64>) -> [u8; 32] {
        let Some(ends_ts) = ends_ts else { return token_hash };
        let parts = [&ENDS[..], &token_hash[KEPT_OF_HASH], &ends_ts.to_le_bytes()];
        parts.concat().try_into().expect("they have 32 bytes")
    }

    /// Whether the token that hashes to `given` is that of the session, which may have ended.
    pub fn is_of(token_hash: &[u8; 32], given: &[u8; 32]) -> bool {
        token_hash == given
            || token_hash.starts_with(ENDS) && token_hash[KEPT_OF_HASH] == given[KEPT_OF_HASH]
    }

    /// Refuses unless that token opens the session now.
    pub fn check(token_hash: &[u8; 32], given: &[u8; 32]) -> Result<()> {
        let ends_ts = || u64::from_le_bytes(*token_hash.last_chunk().expect("it is longer"));
        match Self::is_of(token_hash, given) {
            true if token_hash == given || now_ms() < ends_ts() => Ok(()),
            true => Err(AccessToken::expired()),
            false => Err(AccessToken::refusal(given)),
        }
    }

    pub fn has_token(token_hash: &[u8; 32]) -> bool {
        !token_hash.starts_with(NO_TOKEN)
    }
}
