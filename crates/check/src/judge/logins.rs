//! Judges imported accounts, and logins by OAuth: one token each, which works from the import until the logout.

use super::{Promise, Verdict};
use crate::record::{Login, NEVER};

const TOKEN_PREFIX: &str = "hly_";
const IN_USE: &str = "M_USER_IN_USE";

pub fn judge(login: &Login, verdict: &mut Verdict) {
    if login.tokens.len() > 1 || login.tokens.iter().any(|token| !token.starts_with(TOKEN_PREFIX)) {
        verdict.broken(Promise::Once, format!("an import's retry had another outcome: {login:?}"));
    }
    if login.conflicts.iter().any(|outcome| outcome != IN_USE) {
        verdict.broken(Promise::Private, format!("an import took an existing account: {login:?}"));
    }
    let (leaving, gone) = login.logout.map_or((NEVER, NEVER), |span| (span.start, span.end));
    for &(span, accepted) in &login.uses {
        if accepted && gone < span.start {
            verdict.broken(Promise::Private, format!("a token outlived its logout: {login:?}"));
        } else if accepted && span.end < login.import.start {
            verdict.broken(Promise::Private, format!("a token outlived a restore: {login:?}"));
        } else if !accepted && login.import.end <= span.start && span.end < leaving {
            verdict.broken(
                Promise::Durable,
                format!("a token was refused before its logout: {login:?}"),
            );
        }
    }
}
