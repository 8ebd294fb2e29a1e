//! With which other homeservers this one talks.

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::{Era, Error, Frontier, Hint, Position, Result};
use ruma::{OwnedUserId, ServerName};
use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

use crate::{Owned, request};

/// Its owner. It is spelt as an account, so that workers hear of a change as they do of a logout.
pub const SERVER_POLICY: &str = "@servers:halyard.invalid";

/// Part of the disk format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerPolicy {
    /// Empty for all.
    pub allowed: BTreeSet<Pattern>,
    pub denied: BTreeSet<Pattern>,
}

/// A [plain host](plain_host), in which `*` stands for any text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pattern(String);

/// Without the port, capitals and last dot by which one machine can take many names.
pub fn plain_host(server: &ServerName) -> String {
    server.host().trim_end_matches('.').to_ascii_lowercase()
}

impl std::str::FromStr for Pattern {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim().trim_end_matches('.').to_ascii_lowercase();
        match ServerName::parse(text.replace('*', "x")) {
            Ok(name) if name.port().is_none() => Ok(Self(text)),
            Ok(_) => Err("leave out the port, since a name stands for all of its ports"),
            Err(_) => Err("give a server's name, such as example.org or '*.example.org'"),
        }
    }
}

impl Pattern {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    fn matches(&self, host: &str) -> bool {
        match self.0.rsplit_once('*') {
            Some((_, end)) => host.ends_with(end) && WildMatch::new(&self.0).matches(host),
            None => self.0 == host,
        }
    }
}

impl ServerPolicy {
    pub fn admits_all(&self) -> bool {
        self.allowed.is_empty() && self.denied.is_empty()
    }

    /// By name, and not just for want of being on the list of allowed ones.
    pub fn denies(&self, server: &ServerName) -> bool {
        let host = plain_host(server);
        self.denied.iter().any(|it| it.matches(&host))
    }

    pub fn admit(&self, server: &ServerName) -> Result<()> {
        let host = plain_host(server);
        let is_in = |list: &BTreeSet<Pattern>| list.iter().any(|it| it.matches(&host));
        match !is_in(&self.denied) && (self.allowed.is_empty() || is_in(&self.allowed)) {
            true => Ok(()),
            false => Err(Error::forbidden(format!("This server does not federate with {server}"))),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChangePolicy {
    Deny(Vec<Pattern>),
    /// Refused unless each is denied in just that spelling.
    Undeny(Vec<Pattern>),
    AllowOnly(Vec<Pattern>),
}
request!(Command ChangePolicy -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPolicy;
request!(Query ReadPolicy -> Arc<ServerPolicy>);

/// The commit that makes an edition puts this on its partition's roster. Edition 0 has empty lists.
pub fn sign_of_edition(edition: u64) -> Hint {
    Hint::of(&format!("edition {edition} of {SERVER_POLICY}"))
}

/// For workers that start while the policy's partition is down. It is the policy for as long as that
/// partition's roster lacks the next edition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PolicyCopy {
    pub edition: u64,
    pub policy: Arc<ServerPolicy>,
    pub read_at: (Era, Position),
}

impl PolicyCopy {
    /// After a loss, other lists may come to have its edition.
    pub fn is_of(&self, log: &Frontier) -> bool {
        let (era, position) = self.read_at;
        position <= log.position && log.admits(era, position) && !log.may_have_lost_after(position)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadEdition;
request!(Query ReadEdition -> (u64, Arc<ServerPolicy>));

/// With one of the [spool's keepers](crate::spool::keepers). It must still hold the copy that was read at `replaces`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepPolicyCopy {
    pub keeper: OwnedUserId,
    pub copy: PolicyCopy,
    pub replaces: Option<(Era, Position)>,
}
request!(Command KeepPolicyCopy in Bulk by keeper -> ());
crate::ordered!(ByState: KeepPolicyCopy);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPolicyCopy {
    pub keeper: OwnedUserId,
}
request!(Query ReadPolicyCopy by keeper -> Option<PolicyCopy>);

/// Asks a worker for its copy. `None` unless that holds for all that was ordered before the call.
#[derive(Clone, Serialize, Deserialize)]
pub struct BorrowPolicy;

impl halyard_wire::Message for BorrowPolicy {
    const NAME: &'static str = "moderation.BorrowPolicy";
    type Reply = Option<Arc<ServerPolicy>>;
}

impl Owned for ChangePolicy {
    fn owner(&self) -> &str {
        SERVER_POLICY
    }
}

impl Owned for ReadEdition {
    fn owner(&self) -> &str {
        SERVER_POLICY
    }
}

impl Owned for ReadPolicy {
    fn owner(&self) -> &str {
        SERVER_POLICY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_denial_wins_and_covers_every_spelling_of_a_name() {
        let list = |all: &[&str]| all.iter().map(|it| it.parse().unwrap()).collect();
        let policy = ServerPolicy {
            allowed: list(&["*.test", "[::1]"]),
            denied: list(&[" Bad.test. ", "*.bad.test"]),
        };
        let admits = |name: &str| policy.admit(name.try_into().unwrap()).is_ok();
        assert!(["good.test", "notbad.test:1", "[::1]:80"].into_iter().all(admits));
        let denied = ["bad.test", "BAD.test.", "bad.test:443", "a.b.bad.test", "good.example"];
        assert!(!denied.into_iter().any(admits));
        for text in ["", "https://bad.test", "bad.test:8448", "a.test,b.test", "@ann:bad.test"] {
            assert!(text.parse::<Pattern>().is_err(), "{text}");
        }
    }
}
