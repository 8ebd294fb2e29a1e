//! What the link in a mail proves, and how that reaches the client which asked for the mail.
//!
//! A link is a sealed [`Grant`], so sending one stores nothing. If a client asked for it, the link also names that
//! client's [`Validation`]. Confirming the link leaves the grant there, as a [decision](crate::proofs).

use std::net::IpAddr;

use halyard_http::Services;
use halyard_model::{Era, Error, Frontier, PartitionId, Position, Result, now_ms};
use halyard_protocol::{
    accounts::{CheckedPassword, Devices, ReadCredentials, SetPassword},
    email::{Address, Listing, spent_link},
};
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use crate::{
    addresses, passwords,
    proofs::{Decision, Topic},
};

pub const LIFETIME_MS: u64 = 60 * 60_000;

/// Someone can read the mail of an address.
#[derive(Clone, Serialize, Deserialize)]
pub struct Grant {
    pub leave: Leave,
    expires_ts: u64,
    /// A loss of history may bring back the password that this has replaced.
    whole_since: Era,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Leave {
    ToAdd(Address),
    ToReset(Reset),
}

/// It ends with the password that it is to replace, and so works once. It also ends with its address.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reset {
    pub user: OwnedUserId,
    listing: Listing,
    /// A digest of that password's hash.
    replaces: u128,
    /// For the new hash, which so shows whether this link has set it, and whether that logged devices out.
    salt: u128,
}

impl Grant {
    pub fn new(services: &Services, leave: Leave) -> Self {
        Self {
            leave,
            expires_ts: now_ms() + LIFETIME_MS,
            whole_since: whole_since(&services.feed.current()),
        }
    }

    pub fn check_age(&self, log: &Frontier) -> Result<()> {
        let is_live = now_ms() < self.expires_ts && self.whole_since == whole_since(log);
        is_live.then_some(()).ok_or_else(spent_link)
    }
}

/// It changes with each restore, forced recovery and return to a copy.
fn whole_since(log: &Frontier) -> Era {
    match log.may_have_lost_after(Position(0)) {
        true => log.era_at(log.whole_since),
        false => Era(log.epoch.0),
    }
}

/// One client's wish to have one address confirmed. It takes the client's secret to name it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Validation(pub u128);

impl Validation {
    pub fn new(services: &Services, sid: &str, client_secret: &str) -> Self {
        Self(services.brief_seal().digest(&format!("mail {} {sid} {client_secret}", sid.len())))
    }

    /// Where its confirmation is kept.
    pub fn partition(self, services: &Services) -> PartitionId {
        services.cluster.partition_of(&Topic::Mail(self.0).place(services).shelf)
    }

    pub async fn confirm(self, services: &Services, grant: Grant) -> Result<()> {
        Topic::Mail(self.0).decide(services, Decision::Mailed(grant)).await
    }

    /// `None` until the link has been confirmed.
    pub async fn leave(self, services: &Services) -> Result<Option<Leave>> {
        Ok(match Topic::Mail(self.0).decision(services).await? {
            Some(Decision::Mailed(it)) if it.check_age(&services.feed.current()).is_ok() => {
                Some(it.leave)
            }
            _ => None,
        })
    }
}

impl Reset {
    /// With where to send it. `None` unless the address is that of an account with a password of its own:
    /// any other account would then outlive its entry at the provider.
    pub async fn for_address(
        services: &Services,
        typed: &Address,
    ) -> Result<Option<(Address, Self)>> {
        let Some((user, listed)) = addresses::holder(&services.cluster, typed).await? else {
            return Ok(None);
        };
        let credentials = services.read(ReadCredentials { user: user.clone() }).await?;
        Ok(credentials.and_then(|it| it.password_hash).map(|hash| {
            let replaces = services.brief_seal().digest(&hash);
            (
                listed.address.current(),
                Self { user, listing: listed.listing, replaces, salt: rand::random() },
            )
        }))
    }

    /// The password that it would replace, unless it is spent.
    pub async fn check(&self, services: &Services) -> Result<CheckedPassword> {
        let hash = self.stored(services).await?;
        let hash = hash.filter(|hash| services.brief_seal().digest(hash) == self.replaces);
        hash.map(CheckedPassword).ok_or_else(spent_link)
    }

    pub async fn redeem(
        &self,
        services: &Services,
        from: IpAddr,
        password: String,
        logs_out: bool,
    ) -> Result<()> {
        // Hashing is costly, and a repeat is a guess at the password.
        services.login_limiter.check_address(from)?;
        services.login_limiter.check(&format!("reset of {}", self.user))?;
        let hash = passwords::hash_with_salt(password, self.salt ^ u128::from(logs_out)).await?;
        match self.set(services, hash.clone(), logs_out).await {
            // A client whose answer was lost finds the very hash that it has asked for.
            Err(Error::Refused { status: 403, .. })
                if self.stored(services).await? == Some(hash) =>
            {
                services.cluster.enforce_logouts(self.user.as_str()).await
            }
            outcome => outcome,
        }
    }

    async fn stored(&self, services: &Services) -> Result<Option<String>> {
        let credentials = services.read(ReadCredentials { user: self.user.clone() }).await?;
        Ok(credentials.and_then(|it| it.password_hash))
    }

    async fn set(&self, services: &Services, password_hash: String, logs_out: bool) -> Result<()> {
        let (user, checked) = (self.user.clone(), Some(self.check(services).await?));
        let log_out = if logs_out { Devices::All } else { Devices::These(Vec::new()) };
        let set = SetPassword { user, checked, password_hash, log_out };
        addresses::set_password(&services.cluster, set, Some(self.listing)).await
    }
}
