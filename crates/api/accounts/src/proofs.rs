//! How what a user did in a browser reaches their client: as a [`Ticket`] that the browser hands over,
//! or as a decision on a [`Topic`], which waits in a store until the client asks.

use halyard_http::Services;
use halyard_model::{Error, Result, now_ms};
use halyard_protocol::{
    accounts::CheckedPassword,
    sign_on::{CheckProof, ExternalId, LeaveDecision, ReadDecision, Revoke, SessionOf},
};
use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

const TICKET_LIFETIME_MS: u64 = 5 * 60_000;
pub const DEVICE_CODE_LIFETIME_MS: u64 = 15 * 60_000;
const SHELVES: u128 = 256;

/// Someone has shown that the account is theirs. A new password makes it void.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proof {
    pub user: OwnedUserId,
    pub checked: CheckedPassword,
}

impl Proof {
    /// Refuses it if the account has since been locked or closed, or has got a new password.
    pub async fn check(&self, services: &Services) -> Result<()> {
        services.read(CheckProof { user: self.user.clone(), checked: self.checked.clone() }).await
    }
}

/// A proof that can start one session.
#[derive(Serialize, Deserialize)]
pub struct Ticket {
    pub proof: Proof,
    pub(crate) id: u128,
    pub(crate) expires_ts: u64,
}

impl Ticket {
    pub fn new(proof: Proof) -> Self {
        Self { proof, id: rand::random(), expires_ts: now_ms() + TICKET_LIFETIME_MS }
    }

    pub(crate) fn has_expired(&self) -> bool {
        self.expires_ts <= now_ms()
    }

    pub fn expired() -> Error {
        Error::forbidden("The code has expired")
    }

    pub fn revocation(&self) -> Revoke {
        let session = SessionOf::Ticket { id: self.id, expires_ts: self.expires_ts };
        Revoke { user: self.proof.user.clone(), session }
    }

    /// For `m.login.token`.
    pub fn to_login_token(&self, services: &Services) -> String {
        services.brief_seal().close("login token", self)
    }

    pub(crate) fn of_login_token(services: &Services, text: &str) -> Option<Self> {
        services.brief_seal().open("login token", text)
    }
}

#[derive(Clone, Copy)]
pub enum Topic<'a> {
    /// Whether the device that shows this code may log in.
    UserCode(&'a str),
    /// Whether the request of this session of user-interactive authentication may go ahead.
    Request(&'a UserId, &'a str),
    CrossSigningReset(&'a UserId),
    /// Which name a newcomer is to get, after so many that others took first.
    Name(&'a ExternalId, usize),
    /// Whether the link of this [validation](crate::mailed::Validation) has been confirmed.
    Mail(u128),
}

#[derive(Serialize, Deserialize)]
pub enum Decision {
    Allowed(Ticket),
    Denied,
    Named(OwnedUserId),
    Mailed(crate::mailed::Grant),
}

impl Topic<'_> {
    pub(crate) fn place(self, services: &Services) -> ReadDecision {
        let topic = services.brief_seal().digest(&match self {
            Self::UserCode(code) => format!("code {code}"),
            Self::Request(user, session) => format!("request {user} {session}"),
            Self::CrossSigningReset(user) => format!("reset {user}"),
            Self::Name(id, lost) => format!("name {} {lost}", id.as_ref()),
            Self::Mail(validation) => format!("mail {validation}"),
        });
        ReadDecision { shelf: format!("decisions/{}", topic % SHELVES), topic }
    }

    pub fn ticket(self, proof: Proof) -> Ticket {
        let is_polled = matches!(self, Self::UserCode(_));
        let lifetime_ms = if is_polled { DEVICE_CODE_LIFETIME_MS } else { TICKET_LIFETIME_MS };
        Ticket { expires_ts: now_ms() + lifetime_ms, ..Ticket::new(proof) }
    }

    pub async fn decide(self, services: &Services, decision: Decision) -> Result<()> {
        let ReadDecision { shelf, topic } = self.place(services);
        let sealed = services.brief_seal().close(topic.to_le_bytes(), &decision);
        let (now_ts, replaces) = (now_ms(), !matches!(self, Self::UserCode(_) | Self::Name(..)));
        let expires_ts = now_ts
            + match self {
                // A final one must outlast what it answers, also by the clock of another worker.
                _ if !replaces => 4 * DEVICE_CODE_LIFETIME_MS,
                Self::Mail(_) => crate::mailed::LIFETIME_MS,
                _ => TICKET_LIFETIME_MS,
            };
        services
            .cluster
            .write(LeaveDecision { shelf, topic, sealed, now_ts, expires_ts, replaces })
            .await
    }

    pub async fn decision(self, services: &Services) -> Result<Option<Decision>> {
        let place = self.place(services);
        let (purpose, sealed) = (place.topic.to_le_bytes(), services.read(place).await?);
        Ok(sealed.and_then(|sealed| services.brief_seal().open(purpose, &sealed)))
    }

    /// `None` unless it has been allowed in the last few minutes.
    pub(crate) async fn approval(self, services: &Services) -> Result<Option<CheckedPassword>> {
        Ok(match self.decision(services).await? {
            Some(Decision::Allowed(ticket)) if !ticket.has_expired() => Some(ticket.proof.checked),
            _ => None,
        })
    }
}
