//! With which other homeservers this one talks.

use std::{collections::BTreeSet, sync::Arc};

use halyard_model::{Error, Result};
use ruma::ServerName;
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
