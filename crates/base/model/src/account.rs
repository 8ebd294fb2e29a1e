//! Changes to one account that its devices, or the workers serving them, must learn of.

use std::collections::BTreeMap;

use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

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
    /// The device's to-device messages up to this number are deleted. From format 7.
    Acknowledged(OwnedDeviceId, u64),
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
            | Self::Acknowledged(..)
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

/// The account data that holds the `status_msg` of a user's presence.
pub const PRESENCE_MESSAGE: &str = "org.halyard.presence";

pub fn blocks_invites(permission: &Json) -> bool {
    permission.get("default_action").is_text("block")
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
/// What the hashes of all of one session's tokens share.
const OF_SESSION: std::ops::Range<usize> = 16..24;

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

    /// As given to [`Self::hash_until`].
    pub fn ends_ts(token_hash: &[u8; 32]) -> Option<u64> {
        let last = u64::from_le_bytes(*token_hash.last_chunk().expect("it is longer"));
        token_hash.starts_with(ENDS).then_some(last)
    }

    pub fn was_got_by(token_hash: &[u8; 32], bridge: crate::Life) -> bool {
        token_hash.ends_with(&bridge.0.to_le_bytes())
    }

    /// Whether some token opens it now.
    pub fn is_open(token_hash: &[u8; 32]) -> bool {
        Self::has_token(token_hash) && Self::ends_ts(token_hash).is_none_or(|end| now_ms() < end)
    }

    /// For one of the tokens that a session has in turn. It covers the date, so nobody can extend that.
    pub fn hash_in_turn(own_hash: &[u8; 32], secret: u128, expires_ts: u64) -> [u8; 32] {
        let session = &own_hash[OF_SESSION.start..];
        let text = [session, &secret.to_le_bytes(), &expires_ts.to_le_bytes()].concat();
        let mut hash: [u8; 32] = Sha256::digest(text).into();
        hash[OF_SESSION.start..].copy_from_slice(session);
        hash
    }

    /// Tells it from the user's other sessions, however often it is refreshed.
    pub fn name(token_hash: &[u8; 32]) -> &[u8] {
        &token_hash[OF_SESSION]
    }

    /// Whether the token that hashes to `given` is one of the session's. Either may have ended.
    pub fn is_of(token_hash: &[u8; 32], given: &[u8; 32]) -> bool {
        Self::name(token_hash) == Self::name(given)
    }

    /// Refuses unless that token opens the session now.
    pub fn check(token_hash: &[u8; 32], given: &[u8; 32]) -> Result<()> {
        let is_newest = || *token_hash == Self::hash_until(*given, Self::ends_ts(token_hash));
        match Self::is_of(token_hash, given) {
            true if token_hash == given || is_newest() && Self::is_open(token_hash) => Ok(()),
            true => Err(AccessToken::expired()),
            false => Err(AccessToken::refusal(given)),
        }
    }

    pub fn has_token(token_hash: &[u8; 32]) -> bool {
        !token_hash.starts_with(NO_TOKEN)
    }
}
