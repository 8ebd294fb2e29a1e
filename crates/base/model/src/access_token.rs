//! Access tokens: `hly_<shard>_<secret>_<user>`.
//!
//! The shard is in plain sight for load balancers, and the user says which partition holds the
//! session. Only the hash is stored. The secret may begin with a letter for its [`Holder`], and end
//! with the [`Life`] of its device. The hash covers both, so nobody can change them.
//!
//! A session that was moved in from Synapse keeps its token, which names its user too.

use std::{borrow::Cow, sync::OnceLock};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use ruma::{DeviceId, OwnedDeviceId, OwnedServerName, OwnedUserId, ServerName, UserId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Error, Result, Shard};

/// Synapse's tokens leave it out. A process is one node, and so has one name.
static SERVER_NAME: OnceLock<OwnedServerName> = OnceLock::new();
/// Starts the hash of a token that Halyard did not issue.
const FOREIGN: [u8; 8] = *b"foreign.";
/// Follows the holder's mark in a token that is [rooted](AccessToken::rooted_in). It is no hexadecimal digit.
const ROOTED: char = 'r';
/// Nor is this, which follows the secret of a token that [a bridge got](AccessToken::got_by).
const GOT_BY: char = 'g';

/// Tells a device from deleted ones that had its id, and so scopes its transaction ids. It is zero
/// for a device that cannot have had a forerunner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life(pub u64);

impl Life {
    /// Has a token say that no bridge [got](AccessToken::got_by) it.
    pub const OF_NO_BRIDGE: Self = Self(1);

    /// Keeps a bridge's transaction ids apart from those of others who act as the same user.
    pub fn of_bridge(id: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(id.as_bytes()))
    }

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

/// Whom a token was given to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    Owner,
    /// One that logged in as another user than its bot.
    Bridge,
    /// Either, since the token does not say.
    Unknown,
}

impl Holder {
    /// None is a hexadecimal digit.
    fn mark(self) -> &'static str {
        match self {
            Self::Owner => "o",
            Self::Bridge => "p",
            Self::Unknown => "",
        }
    }
}

#[derive(Clone)]
pub struct AccessToken {
    pub user: OwnedUserId,
    pub hash: [u8; 32],
    pub life: Life,
    pub holder: Holder,
    pub expires_ts: u64,
}

impl AccessToken {
    /// The `expires_ts` of a token that lasts as long as its session.
    pub const LASTING: u64 = u64::MAX;

    pub fn check_expiry(&self) -> Result<()> {
        let has_expired = self.expires_ts != Self::LASTING && self.expires_ts <= crate::now_ms();
        if has_expired { Err(Self::expired()) } else { Ok(()) }
    }

    pub fn expired() -> Error {
        Error::refused(401, "M_UNKNOWN_TOKEN", "The access token has expired")
    }

    /// The text to give the client.
    pub fn issue(user: &UserId, secret: u128) -> String {
        Self::issue_for(user, secret, Life::default(), Holder::Unknown)
    }

    pub fn issue_for(user: &UserId, secret: u128, life: Life, holder: Holder) -> String {
        Self::text(user, &format!("{secret:032x}"), life, holder)
    }

    /// A token like `text`, whose secret follows from `root` and does not give that away.
    pub fn rooted_in(text: &str, root: u128) -> Result<String> {
        let Self { user, life, holder, .. } = Self::parse(text)?;
        let hash: [u8; 32] = Sha256::digest(root.to_le_bytes()).into();
        let secret = u128::from_le_bytes(*hash.first_chunk().expect("it is half as long"));
        let rooted = Self::text(&user, &format!("{ROOTED}{secret:032x}"), life, holder);
        Ok(Self::bridge_in(text).map(|bridge| Self::got_by(&rooted, bridge)).unwrap_or(rooted))
    }

    /// Whether Halyard made it before format 6. No other token is in a refresh token without its root.
    pub fn predates_roots(text: &str) -> bool {
        let secret = text.strip_prefix("hly_").and_then(|it| it.split('_').nth(1));
        secret.is_some_and(|secret| !secret.contains([ROOTED, GOT_BY]))
    }

    fn text(user: &UserId, secret: &str, life: Life, holder: Holder) -> String {
        let secret = life.scope(&format!("{}{secret}", holder.mark()));
        format!("hly_{}_{secret}_{}", Shard::of(user), URL_SAFE_NO_PAD.encode(user.as_str()))
    }

    pub fn hash(text: &str) -> [u8; 32] {
        let mut hash: [u8; 32] = Sha256::digest(text).into();
        if !text.starts_with("hly_") {
            hash[..FOREIGN.len()].copy_from_slice(&FOREIGN);
        } else if let Some(Life(bridge)) = Self::bridge_in(text) {
            *hash.last_chunk_mut().expect("it is longer") = bridge.to_le_bytes();
        }
        hash
    }

    /// Has a token, and the end of its hash, name [the bridge](Life::of_bridge) that it is given to.
    pub fn got_by(text: &str, Life(bridge): Life) -> String {
        let secret_ends = text.match_indices(['_', '-']).nth(2).expect("it is one of ours").0;
        let (secret, rest) = text.split_at(secret_ends);
        format!("{secret}{GOT_BY}{bridge:x}{rest}")
    }

    pub fn bridge_in(text: &str) -> Option<Life> {
        let (_, bridge) = text.split(['_', '-']).nth(2)?.split_once(GOT_BY)?;
        u64::from_str_radix(bridge, 16).ok().map(Life)
    }

    /// From now on Synapse's tokens are read as those of this server's users.
    pub fn read_foreign_for(server_name: &ServerName) {
        SERVER_NAME.get_or_init(|| server_name.to_owned());
    }

    /// The user that a token of Synapse's names: `syt_<localpart>_…`, or from before 2021 a macaroon.
    pub fn user_of_foreign(text: &str, server_name: &ServerName) -> Option<OwnedUserId> {
        let decode = |text| URL_SAFE_NO_PAD.decode(text).ok();
        let user = match text.strip_prefix("syt_") {
            Some(fields) => {
                let localpart =
                    decode(fields.split_once('_')?.0.replace('+', "-").replace('/', "_"))?;
                format!("@{}:{server_name}", str::from_utf8(&localpart).ok()?)
            }
            None => {
                let macaroon = String::from_utf8_lossy(&decode(text.to_owned())?).into_owned();
                macaroon.split_once("cid user_id = ")?.1.lines().next()?.to_owned()
            }
        };
        UserId::parse(user).ok().filter(|user| user.server_name() == server_name)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let Some(fields) = text.strip_prefix("hly_") else {
            let user = SERVER_NAME.get().and_then(|ours| Self::user_of_foreign(text, ours));
            let user = user.ok_or_else(Self::foreign)?;
            return Ok(Self {
                user,
                hash: Self::hash(text),
                life: Life::default(),
                holder: Holder::Unknown,
                expires_ts: Self::LASTING,
            });
        };
        let user = || {
            let encoded = fields.splitn(3, '_').nth(2)?;
            String::from_utf8(URL_SAFE_NO_PAD.decode(encoded).ok()?).ok()?.try_into().ok()
        };
        let secret = fields.split('_').nth(1).unwrap_or_default();
        let holder =
            [Holder::Owner, Holder::Bridge].into_iter().find(|it| secret.starts_with(it.mark()));
        let holder = holder.unwrap_or(Holder::Unknown);
        let life = || u64::from_str_radix(secret.split_once('-')?.1, 16).ok();
        let (user, life) = (user().ok_or_else(Self::unknown)?, Life(life().unwrap_or(0)));
        Ok(Self { user, hash: Self::hash(text), life, holder, expires_ts: Self::LASTING })
    }

    /// For a token that Halyard cannot have made, such as one of the server that had our name before.
    pub fn foreign() -> Error {
        Error::refused(
            401,
            "M_UNKNOWN_TOKEN",
            "The access token is not of this server. Log in again",
        )
    }

    /// For a token that has no session. A foreign one may have been left behind by a move, so its
    /// client is to keep its keys.
    pub fn refusal(hash: &[u8; 32]) -> Error {
        if hash.starts_with(&FOREIGN) { Self::foreign() } else { Self::unknown() }
    }

    /// Clients log out on this error, so it is only for a token known to have no session.
    pub fn unknown() -> Error {
        Error::refused(401, "M_UNKNOWN_TOKEN", "The access token is not valid")
    }
}
