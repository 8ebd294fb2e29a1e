//! What sign-on keeps in the stores. Nothing here is written for someone who has not logged in.

use halyard_model::{Error, Life, Session};
use ruma::{OwnedDeviceId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{
    accounts::{CheckedPassword, StartSession},
    request,
};

/// A refresh token's place among those of its session. Each use of one gives a new child of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    pub generation: u64,
    pub id: u64,
    pub parent: u64,
}

impl Lineage {
    pub fn child(self, id: u64) -> Self {
        Self { generation: self.generation + 1, id, parent: self.id }
    }

    /// Whether it is good after `used`. That one is itself, since its answer may have been lost. A
    /// generation is skipped only where a restore has lost refreshes, which must log nobody out.
    pub fn may_follow(self, used: Self) -> bool {
        self == used || self == used.child(self.id) || self.generation > used.generation + 1
    }
}

/// Notes the use of a refresh token, or refuses it. It comes in a [`Renew`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Refresh {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
    pub token_hash: [u8; 32],
    pub lineage: Lineage,
}

/// Also replaces the session's access token by [the next](halyard_model::Session::hash_in_turn). The reply
/// is that one's date. One that a refresh has only just given is given again: a client's requests each
/// refresh when they find the old one expired, and must not end each other's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Renew {
    pub user: OwnedUserId,
    /// The same for all of a session's refreshes.
    pub key: u128,
    pub ts: u64,
    pub lifetime_ms: u64,
    pub refresh: Refresh,
}
request!(Command Renew by user -> u64);
crate::ordered!(ByKey: Renew);

impl Renew {
    /// That of the access token with this date.
    pub fn secret(key: u128, expires_ts: u64) -> u128 {
        let hash = blake3::hash(&[&key.to_le_bytes()[..], &expires_ts.to_le_bytes()].concat());
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is half as long"))
    }
}

pub fn spent_refresh_token() -> Error {
    Error::refused(401, "M_UNKNOWN_TOKEN", "The refresh token has been replaced by a later one")
}

/// Gives a new session to the device that was moved in with this refresh token of Synapse's.
#[derive(Clone, Serialize, Deserialize)]
pub struct RefreshForeign {
    pub user: OwnedUserId,
    pub refresh_hash: [u8; 32],
    pub token_hash: [u8; 32],
    pub ts: u64,
}
request!(Command RefreshForeign by user -> OwnedDeviceId {
    fn ends_sessions(&self) -> bool {
        true
    }
});

/// Deletes the device that has this session, if one does.
#[derive(Clone, Serialize, Deserialize)]
pub struct Revoke {
    pub user: OwnedUserId,
    pub session: SessionOf,
}
request!(Command Revoke by user -> () {
    const AWAITS_JOBS: bool = true;

    fn ends_sessions(&self) -> bool {
        true
    }
});

#[derive(Clone, Serialize, Deserialize)]
pub enum SessionOf {
    Token { hash: [u8; 32] },
    Ticket { id: u128, expires_ts: u64 },
}

/// Tokens, by [the bridge](Life::of_bridge) that they name.
#[derive(Clone, Serialize, Deserialize)]
pub enum GotBy {
    Bridge(Life),
    /// One from Synapse, or from before format 6, does not say who got it.
    NoneOf(Vec<Life>),
}

impl GotBy {
    pub fn covers(&self, token_hash: &[u8; 32]) -> bool {
        let names = |bridge: &Life| Session::was_got_by(token_hash, *bridge);
        Session::is_open(token_hash)
            && match self {
                Self::Bridge(bridge) => names(bridge),
                Self::NoneOf(known) => !known.iter().any(names),
            }
    }
}

/// The users of a partition who have such a token that works. It looks at some users after `after`,
/// and also gives the last of those.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindBridgedSessions {
    pub bridge: GotBy,
    pub after: Option<OwnedUserId>,
}
request!(Query FindBridgedSessions -> (Vec<OwnedUserId>, Option<OwnedUserId>));

#[derive(Clone, Serialize, Deserialize)]
pub struct EndBridgedSessions {
    pub user: OwnedUserId,
    pub bridge: GotBy,
}
request!(Command EndBridgedSessions by user -> () {
    fn ends_sessions(&self) -> bool {
        true
    }
});
crate::ordered!(ByKey: EndBridgedSessions);

/// Refused unless a session could start now.
#[derive(Clone, Serialize, Deserialize)]
pub struct CheckProof {
    pub user: OwnedUserId,
    pub checked: CheckedPassword,
}
request!(Query CheckProof by user -> ());

/// Starts a session, unless the ticket has started one before.
#[derive(Clone, Serialize, Deserialize)]
pub struct RedeemTicket {
    pub user: OwnedUserId,
    pub ticket: u128,
    pub expires_ts: u64,
    pub start: StartSession,
}
request!(Command RedeemTicket by user -> ());

pub fn spent_ticket() -> Error {
    Error::forbidden("The code has been used before")
}

/// Who someone is at a provider or in the directory. Only a hash of that is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExternalId(String);

impl ExternalId {
    pub fn new(provider: &str, subject: &str) -> Self {
        let both = format!("{} {provider} {subject}", provider.len());
        Self(blake3::hash(both.as_bytes()).to_string())
    }

    /// Marks the account that sends notices. No provider has such an id.
    pub fn of_the_server() -> Self {
        Self::new("Server notices", "")
    }
}

pub fn account_of_the_server() -> Error {
    Error::forbidden("That account sends the server's notices, and nobody can act as it")
}

impl AsRef<str> for ExternalId {
    fn as_ref(&self) -> &str {
        &self.0
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLink {
    pub id: ExternalId,
}
request!(Query ReadLink by id -> Option<OwnedUserId>);

/// Lets `id` log in as `user`. The reply is whom it logs in as from now on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    pub id: ExternalId,
    pub user: OwnedUserId,
    /// Only an operator moves a link.
    pub replaces: bool,
}
request!(Command Link by id -> OwnedUserId);

/// Makes an account without a password. It is refused if the name is taken, unless by this very
/// command for the same `id`: a login that was cut off before its [`Link`] can be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateAccountFor {
    pub user: OwnedUserId,
    pub id: ExternalId,
    pub display_name: Option<String>,
}
request!(Command CreateAccountFor by user -> ());

/// Leaves what a user has decided in a browser, for a client to find within a few minutes.
#[derive(Clone, Serialize, Deserialize)]
pub struct LeaveDecision {
    /// One of a fixed few. Each write clears its shelf of what has expired.
    pub shelf: String,
    pub topic: u128,
    pub sealed: String,
    pub now_ts: u64,
    pub expires_ts: u64,
    /// Whether it takes the place of an earlier decision. If not, that refuses it.
    pub replaces: bool,
}
request!(Command LeaveDecision by shelf -> ());

/// It may have expired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDecision {
    pub shelf: String,
    pub topic: u128,
}
request!(Query ReadDecision by shelf -> Option<String>);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_holders_of_a_refresh_token_only_one_goes_on() {
        let shared = Lineage::default().child(1);
        let (own, copy) = (shared.child(2), shared.child(3));
        assert!([shared, own, copy].iter().all(|it| it.may_follow(shared)));
        assert!([shared, copy, copy.child(4)].iter().all(|it| !it.may_follow(own)));
        assert!(own.child(5).child(6).may_follow(shared), "as after a restore");
    }
}
